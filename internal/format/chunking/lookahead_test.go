package chunking

import (
	"crypto"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

const testFileSegmentCount = 32

// planShards returns the lookahead of four files of testFileSegmentCount full segments. The hasher
// of the first has consumed hashedCount segments, of which releasedCount are released.
func planShards(hashedCount, releasedCount int) *lookahead {
	source := &Source{Layout: &manifest.Manifest{}, listing: &Listing{}, windowSize: WindowSize}
	for index := range 4 {
		file := sourceFile{storage: storageBucket, digest: &ObjectDigest{Algorithm: crypto.SHA256}}
		file.version.size = testFileSegmentCount * maxSegmentSize
		source.listing.files, source.ListedBytes = append(source.listing.files, file), source.ListedBytes+file.version.size
		source.appendFile(cutFileEntry{listingIndex: index, pieces: cutFile(file.version.size, nil, 1<<20)})
	}
	l := &lookahead{windowSize: WindowSize, files: source.NewReader().largeFileDigests}
	advanceDigest(l.files[0], hashedCount, releasedCount)
	return l
}

// advanceDigest also marks every block of file as read.
func advanceDigest(file *fileDigest, hashedCount, releasedCount int) {
	for _, read := range file.blocks {
		read.digestStep.isRead.Store(true)
	}
	for index, hashed := range file.segments[:hashedCount] {
		if file.hashedCount.Add(int64(len(hashed.blocks))); index < releasedCount {
			close(hashed.released)
		}
	}
}

// countSelections returns the number of segments that l selects of each file.
func countSelections(l *lookahead) []int {
	counts := make([]int, len(l.files))
	for next := l.selectSegment(); next != nil; next = l.selectSegment() {
		for index, file := range l.files {
			if file == next.blocks[0].digestStep.digest {
				counts[index]++
			}
		}
	}
	return counts
}

func TestLookaheadAddsAFileForEachLimitingDigestWithinItsWindow(t *testing.T) {
	l := planShards(16, 16)
	require.Equal(t, []int{0, 4, 0, 0}, countSelections(l))
	advanceDigest(l.files[1], 3, 3)
	require.Equal(t, []int{0, 3, 4, 0}, countSelections(l))
	advanceDigest(l.files[2], 3, 1)
	require.Equal(t, []int{0, 0, 1, 0}, countSelections(l), "the second window is full")
}

func TestLookaheadIsIdleUnlessTheDigestLimits(t *testing.T) {
	require.Nil(t, planShards(16, 12).selectSegment(), "the upload has a backlog")
	require.Nil(t, planShards(5, 5).selectSegment(), "the hasher is in the first window")
	l := planShards(16, 16)
	l.files[0].blocks[l.files[0].hashedCount.Load()+1].digestStep.isRead.Store(false)
	require.Nil(t, l.selectSegment(), "the hasher waits for the source")
}
