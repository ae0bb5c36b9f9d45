package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// applyWithoutRevisions signs the child of parent without State.Revisions, which version 3 lacks.
func (s testSigner) applyWithoutRevisions(parent *record.Record, change stateChange) *record.Record {
	s.t.Helper()
	state := s.applyChanges(parent, change).State.Clone()
	state.Revisions = nil
	child, err := record.Sign(s.operator.credentials, state)
	require.NoError(s.t, err)
	return child
}

func TestRecoveryKeepsUncontradictedCommandsOfVersion3(t *testing.T) {
	signer, common := newTestSigner(t)
	stricter := record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5}
	common = signer.applyWithoutRevisions(common, setLimits(stricter, "server1"))
	stricter.SiteLinkBitsPerSecond = 7
	minority := signer.applyWithoutRevisions(common, setLimits(stricter, "server1"))
	majority := signer.applyWithoutRevisions(common, setLimits(record.Limits{RackIngressBitsPerSecond: 9}))
	upgraded := signer.applyChanges(majority, keepState)
	require.Len(t, record.ListHeads(upgraded, minority), 2)

	actual := signer.recoverHistories(nil, upgraded, minority).State
	require.Equal(t, stricter.SiteLinkBitsPerSecond, actual.Limits.SiteLinkBitsPerSecond)
	knownissue.ExpectFailure(t, "a recovery undoes a resume, an uncordon and a raised cap of record version 3", actual.Limits == stricter && actual.IsCordoned("server1"))
}
