package storage

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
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
	for index := len(d.draft.GetKnownPieces()); index < end; index++ {
		segment := d.draft.SignSegment(d.privateKey, index, []manifest.Digest{d.fixture.manifest.Pieces[index].Hash})
		require.NoError(d.t, d.draft.AddSegment(index, segment))
	}
	reusable, knownCount, err := d.AddHashes(d.t.Context(), end)
	require.NoError(d.t, err)
	require.Equal(d.t, end, knownCount)
	return reusable
}

// streamPieces learns the hashes up to end one by one, and writes each piece that is not reusable.
func (d *draftDownload) streamPieces(end int) {
	d.t.Helper()
	for index := len(d.draft.GetKnownPieces()); index < end; index++ {
		if len(d.learnHashes(index+1)) == 0 {
			d.writePieces(index, index+1)
		}
	}
}

func TestDraftBecomesTheReleaseWithoutReadingOrFetchingAgain(t *testing.T) {
	requireWatches(t)
	final := newLargeFixture(content{"a.bin": generateBytes(1, 10*largePieceSize), "b/c.bin": generateBytes(2, 10*largePieceSize), "empty": {}})
	for name, commitDraft := range map[string]func(t *testing.T, draft *draftDownload) *download{
		"while open": func(t *testing.T, draft *draftDownload) *download {
			t.Helper()
			draft.learnHashes(20)
			require.NoError(t, draft.SetManifest(final.manifest))
			return draft.download
		},
		"during a restart": func(t *testing.T, draft *draftDownload) *download {
			t.Helper()
			return openDownload(t, reopenStore(t, draft.store), final.withID(draft.id))
		},
		"under another ID": func(t *testing.T, draft *draftDownload) *download {
			t.Helper()
			require.NoError(t, draft.Close())
			return openDownload(t, draft.store, final)
		},
	} {
		for _, streamedCount := range []int{0, 5, 10, 15, 20} {
			t.Run(fmt.Sprint(name, "/", streamedCount), func(t *testing.T) {
				store := openTemporaryStore(t)
				store.SetPolicy(retention.Policy{})
				draft := openDraftDownload(t, store, final, 1)
				draft.streamPieces(streamedCount)
				_, err := store.Activate(record.DefaultChannel, draft.Release)
				require.ErrorIs(t, err, ErrNotSealed)
				require.Empty(t, store.GetInventory().CompleteReleases)

				var d *download
				draft.writtenCount = 0
				readBytes, writtenBytes := measureIO(t, func() {
					d = commitDraft(t, draft)
					d.complete()
				})
				require.Equal(t, 20-streamedCount, d.writtenCount)
				require.Less(t, readBytes, largePieceSize)
				require.Less(t, writtenBytes, (d.writtenCount+1)*largePieceSize)
				d.activate()
				require.NoError(t, collectAllBut(d.store))
				requireOnlyRelease(t, reopenStore(t, d.store), d.id, final)
			})
		}
	}
}

// withID returns f as the release that the draft with the given digest has become.
func (f *fixture) withID(id manifest.Digest) *fixture {
	streamed := *f
	streamed.digest = id
	return &streamed
}

func requireOnlyRelease(t *testing.T, store *Store, id manifest.Digest, f *fixture) {
	t.Helper()
	ids, err := store.ListReleases()
	require.NoError(t, err)
	require.Equal(t, []manifest.Digest{id}, ids)
	require.Equal(t, []manifest.Digest{f.digest}, store.GetInventory().CompleteReleases)
	verification, err := VerifyActive(t.Context(), store.directory, record.DefaultChannel)
	require.NoError(t, err)
	require.Equal(t, []any{id, f.digest, 0}, []any{verification.ID, verification.Digest, len(verification.Problems)})
	reader, err := store.OpenReader(f.digest)
	require.NoError(t, err)
	require.True(t, reader.GetHeldPieces().All())
}

func TestDraftDownloadsEqualPiecesOnce(t *testing.T) {
	weights, files := generateBytes(1, 3*testPieceSize), content{"last.bin": generateBytes(2, 9)}
	for index := range 8 {
		files[fmt.Sprint(index)] = weights
	}
	final := newFixture(files)
	for _, initialCount := range []int{0, 25} {
		draft := openDraftDownload(t, openTemporaryStore(t), final, 1)
		require.Error(t, draft.SetManifest(final.manifest), "the draft lacks hashes")
		if draft.learnHashes(initialCount); initialCount > 0 {
			draft.writePieces(21, 25)
		}
		draft.streamPieces(25)
		require.Error(t, draft.SetManifest(newMixedFixture().manifest))
		require.NoError(t, draft.SetManifest(final.manifest))
		draft.activate()
		require.Equal(t, 4, draft.writtenCount)

		reader, err := draft.store.OpenReader(final.digest)
		require.NoError(t, err)
		piece, err := reader.ReadPiece(3, nil)
		require.NoError(t, err)
		require.Equal(t, final.pieces[3], piece.GetBytes(), "a reader numbers the pieces like the manifest")
	}
}

func TestReleaseResumesOnlyTheMatchingBytesThatItsDraftTookOver(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	leaveGarbage(t, store, newFixture(content{"model.bin": weights}), 16)
	fix := newFixture(content{"model.bin": replacePiece(weights, 12)})
	draft := openDraftDownload(t, store, fix, 1)
	draft.streamPieces(4)
	d := installRelease(t, reopenStore(t, store), fix.withID(draft.id))
	require.Equal(t, 1+4, d.writtenCount)
	require.Zero(t, d.GetDamagedPieceCount())
}

func TestDraftReusesPiecesAsItsHashesArrive(t *testing.T) {
	unchanged, changed := generateBytes(1, 5*testPieceSize), generateBytes(2, 5*testPieceSize)
	store := openTemporaryStore(t)
	installRelease(t, store, newFixture(content{"a.bin": unchanged, "b.bin": changed}))
	draft := openDraftDownload(t, store, newFixture(content{"a.bin": unchanged, "b.bin": replacePiece(changed, 1)}), 1)
	require.True(t, draft.GetHeldPieces().None())
	require.ErrorContains(t, draft.attemptPiece(0), "not verified")

	require.Equal(t, []int{0, 1, 2}, draft.learnHashes(3))
	piece, err := draft.ReadPiece(2, nil)
	require.NoError(t, err)
	require.Equal(t, draft.fixture.pieces[2], piece.GetBytes())

	require.Equal(t, []int{3, 4, 5, 7}, draft.learnHashes(8))
	waitUntilTrue(t, func() bool { return draft.GetDurableBytes() == 7*testPieceSize })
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
				draft.store.SetPolicy(newPolicy(retention.ClassPinned))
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

func TestManifestOfADraftIsSharedAndKeepsItsEncodedPieceIndexes(t *testing.T) {
	weights, store := generateBytes(1, 2*testPieceSize), openTemporaryStore(t)
	final := newFixture(content{"a": weights, "b": weights, "c": generateBytes(2, 2*testPieceSize)})
	draft := openDraftDownload(t, store, final, 1)
	draft.streamPieces(6)
	built, err := draft.draft.GetManifest()
	require.NoError(t, err)
	require.NoError(t, draft.SetManifest(built))
	draft.activate()
	require.NoError(t, draft.Close())

	require.Equal(t, slices.Repeat([]bool{true}, 4), store.ListStoredPieces(final.digest))
	reader, err := store.OpenReader(final.digest)
	require.NoError(t, err)
	require.Same(t, built, reader.GetManifest())
	reader = reader.DeduplicatePieces()
	require.EqualValues(t, 4, reader.GetHeldPieces().Count())
	for index, expected := range final.pieces {
		actual, err := reader.ReadPiece(index, nil)
		require.NoError(t, err)
		require.Equal(t, expected, actual.GetBytes())
	}

	require.NoError(t, os.Truncate(store.getBindingPath(draft.id), 50))
	_, err = store.OpenReader(final.digest)
	require.ErrorIs(t, err, fs.ErrNotExist, "the shared manifest hides no damage to the stored one")
	runtime.KeepAlive(reader)
}
