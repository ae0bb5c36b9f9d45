package deltamap

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltamap/deltamappb"
	"rackswarm/internal/support/parallel"
)

const (
	indexVersion = 1
	// targetAnchorCount sets the anchor spacing of a large release. A change of the shift
	// is located to within that spacing, and a search reads about that many bytes.
	targetAnchorCount = 1 << 15
	minAnchorSpacing  = 2 * fingerprintSpan
	// maxAnchorCount holds because an item has at most one anchor per half spacing of its size.
	maxAnchorCount = 2 * targetAnchorCount

	encodedFingerprintSize = signCount/8 + 1
	// MaxEncodedIndexSize bounds the result of Index.Marshal for a valid release, in bytes.
	MaxEncodedIndexSize = maxEncodedTablesSize + maxAnchorCount*(encodedFingerprintSize+2*binary.MaxVarintLen64)

	// ReadWorkerCount is the number of small reads in flight, which hides the latency of an object store.
	ReadWorkerCount = 32
)

// ReadFunc fills data from a file of a release. It is called concurrently.
type ReadFunc func(ctx context.Context, fileIndex int, offset int64, data []byte) error

// Index describes a release, so that a later one can be matched with it without reading it.
type Index struct {
	// Tables lists every file, in the order of the manifest.
	Tables []layout.Table

	anchors []anchor // ascending
}

// anchor is a position in a release with the fingerprint that starts there.
type anchor struct {
	fileIndex int
	offset    int64
	fingerprint
}

// computeAnchorSpacing returns the distance between anchors, in bytes. The square
// root keeps the index of a small release a small share of it.
func computeAnchorSpacing(tables []layout.Table) int64 {
	var sizeBytes int64
	for _, table := range tables {
		sizeBytes += table.Size
	}
	spacing := max(sizeBytes/targetAnchorCount, int64(math.Sqrt(float64(sizeBytes))), minAnchorSpacing)
	return (spacing/(2*signSpacing) + 1) * (2 * signSpacing)
}

// BuildIndex reads a fingerprint at the start of each large tensor or unparsed file of a
// release, and at regular distances within it.
func BuildIndex(ctx context.Context, tables []layout.Table, read ReadFunc) (*Index, error) {
	const windowSize = fingerprintSpan + signSpacing
	spacing := computeAnchorSpacing(tables)
	var anchors []anchor
	for _, item := range listItems(tables) {
		for offset := int64(0); item.Size >= spacing/2 && offset+windowSize <= item.Size; offset += spacing {
			anchors = append(anchors, anchor{fileIndex: item.fileIndex, offset: item.Offset + offset})
		}
	}
	slices.SortFunc(anchors, compareAnchors)
	var windows [ReadWorkerCount][windowSize]byte
	err := parallel.RunJobs(ctx, ReadWorkerCount, len(anchors), func(workerIndex, index int) error {
		current, window := &anchors[index], windows[workerIndex][:]
		if err := read(ctx, current.fileIndex, current.offset, window); err != nil {
			return fmt.Errorf("read offset %d of %q: %w", current.offset, tables[current.fileIndex].Path, err)
		}
		if phase, isFound := findSignPhase(window); isFound {
			current.offset, current.fingerprint = current.offset+int64(phase), computeFingerprint(window[phase:])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &Index{Tables: tables, anchors: slices.DeleteFunc(anchors, func(a anchor) bool { return !a.isDistinctive() })}, nil
}

func compareAnchors(a, b anchor) int {
	return cmp.Or(cmp.Compare(a.fileIndex, b.fileIndex), cmp.Compare(a.offset, b.offset))
}

// listAnchors returns the anchors whose fingerprints lie between start and end of a file.
func (x *Index) listAnchors(fileIndex int, start, end int64) []anchor {
	first, _ := slices.BinarySearchFunc(x.anchors, anchor{fileIndex: fileIndex, offset: start}, compareAnchors)
	last, _ := slices.BinarySearchFunc(x.anchors, anchor{fileIndex: fileIndex, offset: end - fingerprintSpan + 1}, compareAnchors)
	return x.anchors[first:max(first, last)]
}

// Marshal returns the encoded index, which takes about 1.3 MB for a release above 1 GB.
func (x *Index) Marshal() []byte {
	message := &deltamappb.Index{Version: indexVersion, Tables: encodeTables(x.Tables)}
	for _, current := range x.anchors {
		message.AnchorFileIndexes = append(message.AnchorFileIndexes, uint32(current.fileIndex))
		message.AnchorOffsets = append(message.AnchorOffsets, uint64(current.offset))
		for _, word := range current.signs {
			message.Fingerprints = binary.LittleEndian.AppendUint64(message.Fingerprints, word)
		}
		message.Fingerprints = append(message.Fingerprints, current.magnitude)
	}
	return marshalMessage(message)
}

// ParseIndex decodes an index. Its tables have only Path, Size and Tensors set.
func ParseIndex(encoded []byte) (*Index, error) {
	index, err := decodeIndex(encoded)
	if err != nil {
		return nil, fmt.Errorf("invalid tensor index: %w", err)
	}
	return index, nil
}

func decodeIndex(encoded []byte) (*Index, error) {
	var message deltamappb.Index
	if err := unmarshalMessage(encoded, MaxEncodedIndexSize, &message); err != nil {
		return nil, err
	}
	switch count := len(message.AnchorOffsets); {
	case message.Version != indexVersion:
		return nil, fmt.Errorf("unsupported format version %d, expected %d", message.Version, indexVersion)
	case count > maxAnchorCount:
		return nil, fmt.Errorf("%d anchors are above the limit of %d", count, maxAnchorCount)
	case len(message.AnchorFileIndexes) != count || len(message.Fingerprints) != count*encodedFingerprintSize:
		return nil, errors.New("columns differ in length")
	}
	tables, err := decodeTables(cmp.Or(message.Tables, new(deltamappb.Tables)))
	if err != nil {
		return nil, err
	}
	index := &Index{Tables: tables}
	for position, offset := range message.AnchorOffsets {
		current := anchor{fileIndex: int(message.AnchorFileIndexes[position]), offset: int64(min(offset, maxFileSize))}
		if current.fileIndex >= len(tables) || current.offset+fingerprintSpan > tables[current.fileIndex].Size ||
			position > 0 && compareAnchors(index.anchors[position-1], current) >= 0 {
			return nil, fmt.Errorf("anchor %d is outside its file or out of order", position)
		}
		fields := message.Fingerprints[position*encodedFingerprintSize:]
		for word := range current.signs {
			current.signs[word] = binary.LittleEndian.Uint64(fields[8*word:])
		}
		current.magnitude = fields[encodedFingerprintSize-1]
		index.anchors = append(index.anchors, current)
	}
	return index, nil
}
