package credentials

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestFullRevocationListAcceptsARevocation(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, Init(directory))
	authority, err := LoadAuthority(filepath.Join(directory, OperatorDirectory), "")
	require.NoError(t, err)
	serials := make([]string, MaxRevokedCount)
	for index := range serials {
		serials[index] = fmt.Sprintf("1%038x", index)
	}
	encoded, err := authority.ExtendRevocationList(serials)
	require.NoError(t, err)
	require.NoError(t, authority.StoreRevocationList(encoded))
	if _, err = authority.ExtendRevocationList([]string{"2"}); err != nil {
		require.ErrorContains(t, err, "exceeds the limit")
	}
	knownissue.ExpectFailure(t, "after 20,000 entries, the revocation list refuses every revocation", err != nil)
}
