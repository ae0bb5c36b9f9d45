package storage

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// draftDownload streams a fixture as a draft with one piece per hash segment.
type draftDownload struct {
	*download

	privateKey ed25519.PrivateKey
}

// openDraftDownload opens a draft of final. Drafts with equal keySeed have equal digests.
func openDraftDownload(t testingT, store *Store, final *fixture, keySeed byte) *draftDownload {
	t.Helper()
	layout := &manifest.Manifest{EmptyDirectories: final.manifest.EmptyDirectories}
	f := &fixture{content: final.content, manifest: layout}
	for _, file := range final.manifest.Files {
		file.Pieces = slices.Clone(file.Pieces)
		for position, piece := range file.Pieces {
			file.Pieces[position] = int32(len(f.pieces))
			f.pieces, layout.Pieces = append(f.pieces, final.pieces[piece]), append(layout.Pieces, final.manifest.Pieces[piece])
		}
		layout.Files = append(layout.Files, file)
	}
	privateKey := ed25519.NewKeyFromSeed(generateBytes(keySeed, ed25519.SeedSize))
	draft, err := manifest.ParseDraft(manifest.MarshalDraft(layout, slices.Repeat([]int{1}, len(f.pieces)), privateKey.Public().(ed25519.PublicKey)))
	require.NoError(t, err)
	f.digest = draft.GetDigest()
	d := &draftDownload{download: newDownload(t, f), privateKey: privateKey}
	d.Release, err = store.OpenDraft(t.Context(), draft, d.lossSignal.Notify)
	require.NoError(t, err)
	return d
}

// learnHashes makes the pieces up to end known, and returns the reusable ones.
func (d *draftDownload) learnHashes(end int) []int {
	d.t.Helper()
	for index := len(d.draft.GetKnownHashes()); index < end; index++ {
		segment := d.draft.SignSegment(d.privateKey, index, []manifest.Digest{d.fixture.manifest.Pieces[index].Hash})
		require.NoError(d.t, d.draft.AddSegment(index, segment))
	}
	reusable, knownCount, err := d.LearnHashes(d.t.Context())
	require.NoError(d.t, err)
	require.Equal(d.t, end, knownCount)
	return reusable
}

// streamPieces learns the hashes up to end one by one, and writes each piece that is not reusable.
func (d *draftDownload) streamPieces(end int) {
	d.t.Helper()
	for index := len(d.draft.GetKnownHashes()); index < end; index++ {
		if len(d.learnHashes(index+1)) == 0 {
			d.writePieces(index, index+1)
		}
	}
}

func TestFinalReleaseTakesOverItsDraft(t *testing.T) {
	requireWatches(t)
	final := newLargeFixture(content{"a.bin": generateBytes(1, 10*largePieceSize), "b/c.bin": generateBytes(2, 10*largePieceSize), "empty": {}})
	for _, streamedCount := range []int{0, 5, 10, 15, 20} {
		store := openTemporaryStore(t)
		store.SetRetention(Retention{})
		draft := openDraftDownload(t, store, final, 1)
		draft.streamPieces(streamedCount)
		_, err := store.Activate(record.DefaultChannel, draft.Release)
		require.ErrorIs(t, err, ErrNotSealed)
		require.Empty(t, store.GetInventory().CompleteReleases)

		var d *download
		readBytes, writtenBytes := measureIO(t, func() {
			require.NoError(t, draft.Close())
			d = openDownload(t, store, final)
			d.complete()
		})
		require.Equal(t, 20-streamedCount, d.writtenCount)
		require.Less(t, readBytes, largePieceSize)
		require.Less(t, writtenBytes, (d.writtenCount+1)*largePieceSize)
		require.NoError(t, store.Collect(t.Context()))
		require.NoDirExists(t, draft.directory)
		d.activate()
	}
}

func TestDraftLinksUnchangedFilesAndCopiesChangedOnes(t *testing.T) {
	unchanged, changed := generateBytes(1, 5*testPieceSize), generateBytes(2, 5*testPieceSize)
	store := openTemporaryStore(t)
	active := installRelease(t, store, newFixture(content{"a.bin": unchanged, "b.bin": changed}))
	draft := openDraftDownload(t, store, newFixture(content{"a.bin": unchanged, "b.bin": replacePiece(changed, 1)}), 1)
	require.True(t, draft.GetHeldPieces().None())
	require.ErrorContains(t, draft.attemptPiece(0), "not verified")

	require.Equal(t, []int{0, 1, 2}, draft.learnHashes(3))
	piece, err := draft.ReadPiece(2, nil)
	require.NoError(t, err)
	require.Equal(t, draft.fixture.pieces[2], piece.GetBytes())
	require.NoFileExists(t, draft.getPath("a.bin"))

	require.Equal(t, []int{3, 4, 5, 7}, draft.learnHashes(8))
	waitUntilTrue(t, func() bool { return draft.GetDurableBytes() == 7*testPieceSize })
	require.Equal(t, mustStatFile(t, active.getPath("a.bin")), mustStatFile(t, draft.getPath("a.bin")))
	draft.learnHashes(10)
	draft.complete()
	requireTree(t, draft.directory, draft.fixture)
}

func TestDraftTakesOverGarbageBeforeItKnowsTheHashes(t *testing.T) {
	requireWatches(t)
	weights := generateBytes(1, 20*largePieceSize)
	fix := newLargeFixture(content{"model.bin": replaceLargePiece(replaceLargePiece(weights, 0), 12)})
	for name, interrupt := range map[string]func(t *testing.T, draft *draftDownload) *draftDownload{
		"uninterrupted": func(_ *testing.T, draft *draftDownload) *draftDownload { return draft },
		"restarted": func(t *testing.T, draft *draftDownload) *draftDownload {
			t.Helper()
			return openDraftDownload(t, reopenStore(t, draft.store), fix, 1)
		},
		"published again": func(t *testing.T, draft *draftDownload) *draftDownload {
			t.Helper()
			require.NoError(t, draft.Close())
			return openDraftDownload(t, draft.store, fix, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			inode := mustStatFile(t, leaveGarbage(t, store, newLargeFixture(content{"model.bin": weights}), 16).getPath("model.bin")).inode
			readBytes, _ := measureIO(t, func() {
				draft := openDraftDownload(t, store, fix, 1)
				require.NoError(t, store.Collect(t.Context()))
				draft.streamPieces(4)
				require.Equal(t, 1, draft.writtenCount)
				require.Equal(t, uint(4), draft.GetHeldPieces().Count())

				draft = interrupt(t, draft)
				draft.writtenCount = 0
				draft.streamPieces(8)
				require.Zero(t, draft.writtenCount)
				require.NoError(t, draft.Close())
				draft.store.SetRetention(Retention{})
				d := openDownload(t, draft.store, fix)
				d.complete()
				require.Equal(t, 1+4, d.writtenCount)
				require.Equal(t, inode, mustStatFile(t, d.getPath("model.bin")).inode)
				store = draft.store
			})
			require.Less(t, readBytes, 2*largePieceSize)
			requireTree(t, store.GetReleasePath(fix.digest), fix)
		})
	}
}
