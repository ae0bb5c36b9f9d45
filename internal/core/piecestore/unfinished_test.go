package piecestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
)

func TestCompleteUploadIsEvictableUntilItsPublisherFinishesIt(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{}), newTestRelease(1, 2)
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: release.getDigest(), Class: retention.ClassUpload}}})
	isEvictable := func() bool { return store.measureUsage(0).ComputeReclaimable(retention.ClassUpload).Bytes > 0 }
	store.MarkUnfinished(release.getDigest())
	saveManifest(t, storeRelease(t, store, release), release)
	require.True(t, isEvictable())
	store.MarkFinishing(release.getDigest())
	require.False(t, isEvictable())
	store.MarkUnfinished(release.getDigest()) // The publisher has reconnected.
	require.False(t, isEvictable())
}
