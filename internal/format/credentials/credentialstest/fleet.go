// Package credentialstest creates fleet credentials for tests.
package credentialstest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
)

// Fleet is the result of `rackswarm init` in a temporary directory.
type Fleet struct {
	OperatorDirectory string
	NodeDirectory     string
	Operator          *credentials.Credentials
	Node              *credentials.Credentials
	Authority         *credentials.Authority
}

// NewFleet creates a fleet whose files are removed when the test ends.
func NewFleet(tb testing.TB) *Fleet {
	tb.Helper()
	directory := tb.TempDir()
	require.NoError(tb, credentials.Init(directory))
	fleet := &Fleet{
		OperatorDirectory: filepath.Join(directory, credentials.OperatorDirectory),
		NodeDirectory:     filepath.Join(directory, credentials.NodeDirectory),
	}
	var err error
	fleet.Operator, err = credentials.Load(fleet.OperatorDirectory)
	require.NoError(tb, err)
	fleet.Authority, err = credentials.LoadAuthority(fleet.OperatorDirectory, "")
	require.NoError(tb, err)
	fleet.Node = fleet.LoadNode(tb)
	return fleet
}

// LoadNode loads the shared node directory as a separate process would: the
// result knows none of the revocations that Fleet.Node has learned.
func (f *Fleet) LoadNode(tb testing.TB) *credentials.Credentials {
	tb.Helper()
	node, err := credentials.Load(f.NodeDirectory)
	require.NoError(tb, err)
	return node
}

// Issue returns new credentials with the role, name and generation of subject.
func (f *Fleet) Issue(tb testing.TB, subject credentials.Identity) *credentials.Credentials {
	tb.Helper()
	issued, err := f.Authority.IssueInMemory(subject, credentials.DefaultLifetime)
	require.NoError(tb, err)
	return issued
}
