package credentials

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A tracker has no node name to bind.
func TestRunningProcessIgnoresAnIdentityOfAnotherRole(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Init(directory))
	authority, err := LoadAuthority(filepath.Join(directory, OperatorDirectory), "")
	require.NoError(t, err)
	running, err := Load(filepath.Join(directory, NodeDirectory))
	require.NoError(t, err)
	expected := running.GetIdentity()
	for _, subject := range []Identity{{Role: RoleViewer}, {Role: RoleOperator, Generation: 1}, {Role: RoleNode}} {
		replaced, err := authority.ReplaceIdentity(filepath.Join(directory, NodeDirectory), subject, DefaultLifetime)
		require.NoError(t, err)
		if subject.Role == RoleNode {
			expected = replaced
		}
		require.Equal(t, expected, running.GetIdentity(), subject.Role)
	}
}

func TestRunningTrackerIgnoresTheIdentityOfAnotherNode(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Init(directory))
	authority, err := LoadAuthority(filepath.Join(directory, OperatorDirectory), "")
	require.NoError(t, err)
	nodeDirectory := filepath.Join(directory, NodeDirectory)
	replaceIdentity := func(name string) {
		_, err := authority.ReplaceIdentity(nodeDirectory, Identity{Role: RoleNode, Name: name}, DefaultLifetime)
		require.NoError(t, err)
	}
	startedShared, err := Load(nodeDirectory)
	require.NoError(t, err)
	for _, name := range []string{"server-1", "tracker-1"} {
		replaceIdentity(name)
		require.Equal(t, name, startedShared.GetIdentity().Name, "a mistaken first copy can be corrected")
	}
	startedNamed, err := Load(nodeDirectory)
	require.NoError(t, err)
	replaceIdentity("server-1")
	require.Equal(t, "tracker-1", startedNamed.GetIdentity().Name)
}
