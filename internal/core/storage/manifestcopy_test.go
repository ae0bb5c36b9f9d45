package storage

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

func TestEitherCopyOfAManifestRestoresTheOther(t *testing.T) {
	for _, isStreamed := range []bool{false, true} {
		store, f := openTemporaryStore(t), newMixedFixture()
		id, documentPath := f.digest, store.getManifestPath(f.digest)
		if isStreamed {
			id = manifest.Digest{1}
			documentPath = store.getBindingPath(id)
		}
		installClosed(t, store, f.withID(id))
		for _, damage := range []func(){
			func() {},
			func() { flipByte(t, documentPath, 40) },
			func() { flipByte(t, store.getManifestCopyPath(id), 40) },
			func() { require.NoError(t, os.RemoveAll(store.manifestsDirectory)) },
			func() { require.NoError(t, os.Remove(store.getManifestCopyPath(id))) },
		} {
			damage()
			store = reopenStore(t, store)
			store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: id, ManifestDigest: f.digest, Class: retention.ClassRollback}}})
			encoded, err := store.LoadManifest(id)
			require.NoError(t, err)
			require.Equal(t, f.manifest.Marshal(), encoded)
			store.checkClosedReleases(t.Context())
			require.Contains(t, store.GetInventory().CompleteReleases, f.digest)
		}
		installRelease(t, store, newModelFixture(1))
		require.NoError(t, collectAllBut(store))
		require.NoFileExists(t, store.getManifestCopyPath(id))
	}
}

func TestScrubSavesTheSecondCopyOfAnOpenManifest(t *testing.T) {
	d := installRelease(t, openTemporaryStore(t), newMixedFixture())
	d.scrubManifest(new(scrubProgress))
	require.NoError(t, d.Close())
	flipByte(t, d.store.getManifestPath(d.id), 3)
	require.Contains(t, reopenStore(t, d.store).GetInventory().CompleteReleases, d.id)
}

func TestDeletionWaitsForAWriteOfTheMetadataOfItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTemporaryStore(t)
		previous := installClosed(t, store, newModelFixture(1))
		installRelease(t, store, newModelFixture(2))
		require.True(t, store.claimUnchangedRelease(previous.id, store.getClosedState(previous.id).openCount))
		result := make(chan error)
		go func() { result <- collectAllBut(store) }()
		synctest.Wait()
		store.endUnchangedClaim(previous.id)
		require.NoError(t, <-result)
		require.NoDirExists(t, previous.directory)
	})
}
