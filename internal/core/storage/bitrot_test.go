package storage

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestRecentBitRotIsNotReadableUnderCurrent(t *testing.T) {
	var isBugPresent bool
	synctest.Test(t, func(t *testing.T) {
		d := installRelease(t, openTemporaryStore(t), newModelFixture(1))
		rotByte(t, d.store, d.getPath("b.bin"), 0)
		runScrubStep(t, d.store, 1)
		actual, err := os.ReadFile(d.getPath("b.bin"))
		isBugPresent = err == nil && !bytes.Equal(d.fixture.content["b.bin"], actual) && d.IsSealed()
	})
	knownissue.ExpectFailure(t, "bit rot stays readable and unreported until the throttled scrub reaches it", isBugPresent)
}

func TestBitRotInTheActiveReleaseRequiresAReload(t *testing.T) {
	d := installRelease(t, openTemporaryStore(t), newModelFixture(1))
	rotByte(t, d.store, d.getPath("b.bin"), 0)
	d.scrubContent(t.Context(), new(scrubCursor), math.MaxInt64, 0)
	require.Positive(t, d.GetOldDamageCount())
	d.complete()
	actual, err := os.ReadFile(d.getPath("b.bin"))
	require.NoError(t, err)
	require.Equal(t, d.fixture.content["b.bin"], actual)
}

func TestVerifyReadsTheDeviceBehindMappedPagesOfAJournaledFile(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	d, _ := installRottedBehindMapping(t)
	result, err := VerifyActive(t.Context(), d.store.directory, record.DefaultChannel)
	require.NoError(t, err)
	require.Len(t, result.Problems, 1)
	require.Contains(t, result.Problems[0].Reason, "1 of ")
}

func TestRereadDoesNotTrustMappedPagesOfAJournaledFile(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for name, reread := range map[string]func(*testing.T, *download){
		"switch": func(_ *testing.T, d *download) { d.RequireRehash(time.Now()) },
		"switch on a full disk": func(t *testing.T, d *download) {
			t.Helper()
			filler, err := os.Create(filepath.Join(d.store.directory, "filler"))
			require.NoError(t, err)
			defer filler.Close()
			require.ErrorIs(t, unix.Fallocate(int(filler.Fd()), 0, 0, 1<<40), unix.ENOSPC)
			d.RequireRehash(time.Now())
		},
		"lost seal": func(_ *testing.T, d *download) {
			for file := range d.files {
				d.invalidateFile(file)
			}
		},
		"scrub": func(t *testing.T, d *download) {
			t.Helper()
			for file := range d.files {
				current, _, _ := d.findSeal(file)
				d.store.seals.renew(current, current.verifiedAt-int64(maxSealAge))
			}
			d.scrubContent(t.Context(), new(scrubCursor), math.MaxInt64, minScrubAge)
		},
		"request": func(t *testing.T, d *download) {
			t.Helper()
			require.True(t, d.store.VerifyStored(t.Context(), d.getManifestDigest(), VerifyOptions{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, mapping := installRottedBehindMapping(t)
			reread(t, d)
			d.complete()
			result, err := VerifyActive(t.Context(), d.store.directory, record.DefaultChannel)
			require.NoError(t, err)
			require.Empty(t, result.Problems)
			require.NoError(t, unix.Madvise(mapping, unix.MADV_DONTNEED))
			evictFile(t, d.getPath(watchedPath))
			d.activate()
		})
	}
}

func installRottedBehindMapping(t *testing.T) (*download, []byte) {
	t.Helper()
	imagePath, f := createImage(t, "ext4"), newWatchedFixture()
	d := installRelease(t, openStore(t, mountFileSystem(t, "-o", "loop,data=journal", imagePath), Options{}), f)
	for _, flag := range []string{"--freeze", "--unfreeze"} { // This empties the journal.
		runCommand(t, "fsfreeze", flag, d.store.directory)
	}
	mapping := mapFile(t, d.getPath(watchedPath))
	require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
	corruptAllCopies(t, imagePath, f.pieces[3])
	return d, mapping
}
