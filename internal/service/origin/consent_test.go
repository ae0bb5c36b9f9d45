package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

func TestConsentCoversNoLaterCommitOfItsContent(t *testing.T) {
	newHolding := func(channel string, sequence uint64) replica.Holding {
		return replica.Holding{Channel: channel, Release: record.Release{ManifestDigest: manifest.Digest{1}, Position: record.Position{Generation: 1, Sequence: sequence}}}
	}
	o := new(Origin)
	o.consentKeys.Store(computeConsentKey(newHolding("staging", 1)), true)
	require.True(t, o.isEvictedWithConsent(newHolding("staging", 1)))
	require.False(t, o.isEvictedWithConsent(newHolding("staging", 2)))
	require.False(t, o.isEvictedWithConsent(newHolding("prod", 1)))
}
