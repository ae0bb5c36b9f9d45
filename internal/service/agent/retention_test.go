package agent

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
)

// computeDigests returns the digests that newRelease gives to names.
func computeDigests(names ...string) (digests []manifest.Digest) {
	for _, name := range names {
		digests = append(digests, newRelease(name, 0).ManifestDigest)
	}
	return digests
}

// newTestChannel returns the plan of channel for a server whose last good release is
// lastGood, and that retains the releases called retained, of which it runs the first.
func newTestChannel(channel record.Channel, lastGood string, retained ...string) channelPlan {
	var status activation.Status
	if digests := computeDigests(retained...); len(digests) > 0 {
		status = activation.Status{ManifestDigest: digests[0], LinkedDigest: digests[0], LastGoodDigest: computeDigests(lastGood)[0], RetainedDigests: digests}
	}
	return newChannelPlan("", channel, topology.Member{}, status)
}

func TestComputeRetention(t *testing.T) {
	v2, v3, v4 := newRelease("v2", 2), newRelease("v3", 3), newRelease("v4", 4)
	for name, test := range map[string]struct {
		channels                                             []channelPlan
		isPaused                                             bool
		expectedKeep, expectedEvictable, expectedProvisional []string
	}{
		"rollout": {
			channels:     []channelPlan{newTestChannel(record.Channel{Active: v3}, "v2", "v2", "v1")},
			expectedKeep: []string{"v2", "v3"}, expectedEvictable: []string{"v1"},
		},
		"failed hooks": {
			channels:     []channelPlan{newTestChannel(record.Channel{Active: v3}, "v1", "v3")},
			expectedKeep: []string{"v1", "v3"},
		},
		"upload": {
			channels:     []channelPlan{newTestChannel(record.Channel{Active: v2, Staged: v3, Uploading: v4}, "v2", "v2", "v1")},
			expectedKeep: []string{"v2", "v3", "v4"}, expectedEvictable: []string{"v1"}, expectedProvisional: []string{"v4"},
		},
		"paused rollout evicts no rollback target": {
			channels: []channelPlan{newTestChannel(record.Channel{Active: v3}, "v2", "v2", "v1")}, isPaused: true,
			expectedKeep: []string{"v2", "v3"}, expectedEvictable: []string{"v1"}, expectedProvisional: []string{"v3"},
		},
		"upload that another channel has committed": {
			channels:     []channelPlan{newTestChannel(record.Channel{Uploading: v2}, ""), newTestChannel(record.Channel{Active: v2}, "")},
			expectedKeep: []string{"v2"},
		},
		"every channel's previous release outranks older ones": {
			channels:     []channelPlan{newTestChannel(record.Channel{}, "a3", "a3", "a2", "a1"), newTestChannel(record.Channel{}, "b3", "b3", "b2", "a3")},
			expectedKeep: []string{"a3", "b3"}, expectedEvictable: []string{"a2", "b2", "a1"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			current := plan{channels: test.channels, state: record.State{Limits: record.Limits{IsPaused: test.isPaused}}}
			actual := current.computeRetention()
			require.Subset(t, actual.Keep, computeDigests(test.expectedKeep...))
			require.Subset(t, computeDigests(test.expectedKeep...), actual.Keep)
			require.Equal(t, computeDigests(test.expectedEvictable...), actual.Evictable)
			require.ElementsMatch(t, computeDigests(test.expectedProvisional...), actual.Provisional)
		})
	}
}

func TestSelectModes(t *testing.T) {
	v2, v3, other := newRelease("v2", 2), newRelease("v3", 3), newRelease("other", 4)
	rollout := newTestChannel(record.Channel{Active: v2, Uploading: v3}, "v1", "v1")
	for name, test := range map[string]struct {
		channels    []channelPlan
		sealedNames []string
		isPaused    bool
		expected    map[string]replicaMode
	}{
		"one download at a time": {
			channels: []channelPlan{rollout},
			expected: map[string]replicaMode{"v1": modeDownload, "v2": modeDownload, "v3": modeDeferred},
		},
		"next download": {
			channels: []channelPlan{rollout}, sealedNames: []string{"v2"},
			expected: map[string]replicaMode{"v1": modeDownload, "v2": modeDownload, "v3": modeDownload},
		},
		"channels do not wait for each other": {
			channels: []channelPlan{rollout, newTestChannel(record.Channel{Active: other}, "")},
			expected: map[string]replicaMode{"v1": modeDownload, "v2": modeDownload, "v3": modeDeferred, "other": modeDownload},
		},
		"shared content takes the higher mode": {
			channels: []channelPlan{newTestChannel(record.Channel{Active: v3}, ""), rollout},
			expected: map[string]replicaMode{"v1": modeDownload, "v2": modeDownload, "v3": modeDownload},
		},
		"pause stops all but a rollback and repairs": {
			channels: []channelPlan{rollout, newTestChannel(record.Channel{Active: newRollback("other", 5)}, "")}, isPaused: true,
			expected: map[string]replicaMode{"v1": modeDownload, "v2": modePaused, "v3": modeIdle, "other": modeDownload},
		},
	} {
		t.Run(name, func(t *testing.T) {
			expected := map[manifest.Digest]replicaMode{}
			for releaseName, mode := range test.expected {
				expected[computeDigests(releaseName)[0]] = mode
			}
			current := plan{channels: test.channels, state: record.State{Limits: record.Limits{IsPaused: test.isPaused}}}
			require.Equal(t, expected, current.selectModes(func(digest manifest.Digest) replicaStatus {
				return replicaStatus{wasSealed: slices.Contains(computeDigests(test.sealedNames...), digest)}
			}))
		})
	}
}

func TestCollectionWaitsForEveryAttemptThatMayTakeOverGarbage(t *testing.T) {
	for name, test := range map[string]struct {
		status   replicaStatus
		expected bool
	}{
		"before the first attempt":  {replicaStatus{mode: modeDownload}, true},
		"paused before the attempt": {replicaStatus{mode: modePaused}, true},
		"deferred":                  {replicaStatus{mode: modeDeferred}, false},
		"open":                      {replicaStatus{mode: modeDownload, release: new(storage.Release), retryCount: 1}, false},
		"invalid manifest":          {replicaStatus{mode: modeDownload, manifestError: os.ErrInvalid, retryCount: 1}, false},
		"did not fit":               {replicaStatus{mode: modeDownload, openError: storage.ErrDiskFull, retryCount: 1, failedRetryCount: 1}, false},
		"did not fit before the retention changed": {replicaStatus{mode: modeDownload, openError: storage.ErrDiskFull, retryCount: 2, failedRetryCount: 1}, true},
	} {
		require.Equal(t, test.expected, test.status.isOpening(), name)
	}
}
