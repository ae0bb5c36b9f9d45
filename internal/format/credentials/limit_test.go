package credentials

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

// createFullList returns an authority whose full list has the serials of subjects, which are issued with their ExpiresAt, and any name serials of revokedNames.
func createFullList(t *testing.T, subjects []Identity, revokedNames ...Identity) (authority *Authority, issuedSerials []string) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, Init(directory))
	authority, err := LoadAuthority(filepath.Join(directory, OperatorDirectory), "")
	require.NoError(t, err)
	for _, subject := range subjects {
		holderDirectory := t.TempDir()
		issued, err := authority.WriteDirectory(holderDirectory, subject, time.Until(subject.ExpiresAt))
		require.NoError(t, err)
		require.NoError(t, authority.LogCertificate(holderDirectory))
		issuedSerials = append(issuedSerials, issued.Serial)
	}
	serials := slices.Clone(issuedSerials)
	for _, holder := range revokedNames {
		serials = append(serials, holder.GetNameSerial())
	}
	for len(serials) < MaxRevokedCount {
		serials = append(serials, fmt.Sprintf("1%038x", len(serials)))
	}
	encoded, err := authority.ExtendRevocationList(serials)
	require.NoError(t, err)
	require.NoError(t, authority.StoreRevocationList(encoded))
	return authority, issuedSerials
}

func TestFullRevocationListDropsOnlyEntriesThatNodesRefuseAnyway(t *testing.T) {
	valid, expired := time.Now().Add(time.Hour), time.Now().Add(-2*clockSkewTolerance)
	authority, issued := createFullList(t, []Identity{
		{Role: RoleNode, Name: "revoked", ExpiresAt: valid},
		{Role: RoleNode, Name: "expired", ExpiresAt: expired},
		{Role: RoleNode, Name: "revoked", NameVersion: 1, ExpiresAt: valid},
		{Role: RoleNode, Name: "just expired", ExpiresAt: time.Now().Add(-time.Hour)},
		{Role: RolePublisher, Name: "ci", Channel: "default", Generation: 1, ExpiresAt: expired},
	}, Identity{Role: RoleNode, Name: "revoked"})
	for index, serial := range []string{"2", "3"} {
		encoded, err := authority.ExtendRevocationList([]string{serial})
		require.NoError(t, err)
		require.NoError(t, authority.StoreRevocationList(encoded))
		actual, err := authority.ListRevokedSerials()
		require.NoError(t, err)
		require.True(t, MayLackRevocations(actual))
		require.True(t, slices.Contains(actual, serial))
		require.Equal(t, issued[index+1:], slices.DeleteFunc(actual, func(listed string) bool { return !slices.Contains(issued, listed) }))
	}
	_, err := authority.ExtendRevocationList([]string{"4"})
	require.ErrorContains(t, err, "exceeds the limit")
}

func TestFullRevocationListAcceptsARevocation(t *testing.T) {
	authority, _ := createFullList(t, nil)
	_, err := authority.ExtendRevocationList([]string{"2"})
	if err != nil {
		require.ErrorContains(t, err, "exceeds the limit")
	}
	knownissue.ExpectFailure(t, "with 20,000 entries that may all be needed, the revocation list refuses every revocation", err != nil)
}
