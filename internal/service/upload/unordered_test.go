package upload

import (
	"context"
	"crypto"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// slowHasher is the bottleneck of a publication until isFast is set.
type slowHasher struct {
	hash.Hash

	isFast *atomic.Bool
}

func (h slowHasher) Write(data []byte) (int, error) {
	if !h.isFast.Load() {
		time.Sleep(20 * time.Millisecond)
	}
	return len(data), nil // The sum stays zero.
}

// generatedBucket has objects whose reads differ in their first bytes.
type generatedBucket []chunking.Object

func (generatedBucket) String() string { return "oci://generated" }

func (b generatedBucket) ListObjects(_ context.Context, visit func(chunking.Object) error) (err error) {
	for _, object := range b {
		err = errors.Join(err, visit(object))
	}
	return err
}

func (generatedBucket) ReadObject(_ context.Context, object chunking.Object, offset int64, data []byte) error {
	clear(data)
	copy(data, binary.BigEndian.AppendUint64([]byte(object.Key), uint64(offset)))
	return nil
}

func TestLaterFileIsUploadedWhileAnEarlierDigestLimits(t *testing.T) {
	const slowAlgorithm = crypto.RIPEMD160 // The program does not link it.
	var hasUnorderedPiece atomic.Bool
	crypto.RegisterHash(slowAlgorithm, func() hash.Hash { return slowHasher{crc32.NewIEEE(), &hasUnorderedPiece} })
	for secondSum, expectedErr := range map[byte]error{0: nil, 1: chunking.ErrDigestMismatch} {
		hasUnorderedPiece.Store(false)
		listing, err := chunking.ListBucket(t.Context(), generatedBucket{
			{Key: "a", Size: 2 * chunking.WindowSize, Digest: &chunking.ObjectDigest{Algorithm: slowAlgorithm, Sum: []byte{0, 0, 0, 0}}},
			{Key: "b", Size: chunking.WindowSize, Digest: &chunking.ObjectDigest{Algorithm: slowAlgorithm, Sum: []byte{0, 0, 0, secondSum}}},
		}, chunking.ListOptions{})
		require.NoError(t, err)
		source, err := listing.OpenSource(t.Context(), chunking.CutOptions{PieceSize: 1 << 20, HashAlgorithm: manifest.BLAKE3}, nil)
		require.NoError(t, err)
		transfer, err := NewTransfer(source)
		require.NoError(t, err)
		firstFileEnd, lastSegmentIndex := len(source.Layout.Files[0].Pieces), 0
		for index := range transfer.Draft.GetSegmentCount() {
			if _, end := transfer.Draft.GetSegmentRange(index); end == firstFileEnd {
				lastSegmentIndex = index
			}
		}
		var written sync.Map
		client := startOrigin(t, &memoryBackend{onWrite: func(index int) error {
			if index >= firstFileEnd && !wakeup.IsClosed(transfer.Reader.WatchSegment(lastSegmentIndex)) {
				hasUnorderedPiece.Store(true)
			}
			if _, isRepeated := written.Swap(index, true); isRepeated {
				return errors.New("the piece was sent twice")
			}
			return nil
		}}, t.TempDir()).dialClient(t)

		group, ctx := errgroup.WithContext(t.Context())
		group.Go(func() error { return transfer.Reader.Run(ctx) })
		group.Go(func() error { return uploadRelease(ctx, client, transfer) })
		require.ErrorIs(t, group.Wait(), expectedErr)
		require.True(t, hasUnorderedPiece.Load())
		require.Equal(t, expectedErr == nil, wakeup.IsClosed(transfer.Reader.WatchSegment(transfer.Draft.GetSegmentCount()-1)))
	}
}

func TestSegmentsAreAcceptedInAnyOrder(t *testing.T) {
	transfer := startTransfer(t, writeSource(t, 1<<20, listSeeds(4), chunking.ListOptions{}))
	draft, segments := transfer.Draft, [][]byte(nil)
	for index := range 2 {
		<-transfer.Reader.WatchSegment(index)
		segments = append(segments, draft.SignSegment(transfer.privateKey, index, transfer.Reader.GetHashes(index)))
	}
	shared := &sharedUpload{Upload: memoryUpload{&memoryBackend{}, draft}, draft: draft}
	missing, err := shared.addSegments(segments[1:], []uint32{1})
	require.NoError(t, err)
	require.Equal(t, []int{2, 3}, missing)
	for index := -1; index <= 4; index++ {
		_, err := draft.VerifyAddedPiece(index, nil)
		require.Error(t, err)
		require.Equal(t, index == 2 || index == 3, errors.Is(err, manifest.ErrHashMismatch), index)
	}
	missing, err = shared.addSegments(segments[:1], nil)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, missing, "no piece is requested twice")
	for _, indexes := range [][]uint32{{0}, {0, 0}, {1, 0}, {0, 2}} {
		_, err := shared.addSegments(segments, indexes)
		require.Error(t, err, indexes)
	}
}
