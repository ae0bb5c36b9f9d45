package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestReaderSeesAnIncompleteReleaseWithoutItsMark(t *testing.T) {
	const channel = record.DefaultChannel
	d := installRelease(t, openTemporaryStore(t), newMixedFixture())
	d.store.lostReleases = map[string]manifest.Digest{channel: d.id}
	d.store.UpdateIncompleteMark(channel)
	require.NoError(t, os.Remove(getSymlinkPath(d.store.directory, channel)+incompleteSuffix)) // A read-only disk does not store it.
	_, err := ResolveActive(d.store.directory, channel, "")
	require.ErrorIs(t, err, ErrIncomplete)
	require.NoError(t, checkIncompleteLock(d.store.directory, "other"))

	clear(d.store.lostReleases)
	d.store.UpdateIncompleteMark(channel)
	_, err = ResolveActive(d.store.directory, channel, "")
	require.NoError(t, err)
}
