package manifest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/manifest/manifestpb"
)

const (
	formatVersion  = 1
	pathTerminator = "\x00"
)

// buildMessage omits PieceHashes.
func (m *Manifest) buildMessage() *manifestpb.Manifest {
	getEncodedIndex, distinctCount := m.numberDistinctPieces()
	message := &manifestpb.Manifest{Version: formatVersion, PieceSizes: make([]uint32, distinctCount), PieceIndexDeltas: make([]int32, 0, len(m.Pieces))}
	for index := range m.Pieces {
		message.PieceSizes[getEncodedIndex(int32(index))] = uint32(m.Pieces[index].Size)
	}
	var previousIndex int32
	for _, file := range m.Files {
		message.FilePaths = append(message.FilePaths, file.Path+pathTerminator...)
		message.FileIsExecutable = append(message.FileIsExecutable, file.IsExecutable)
		message.FilePieceCounts = append(message.FilePieceCounts, uint32(len(file.Pieces)))
		for _, pieceIndex := range file.Pieces {
			message.PieceIndexDeltas = append(message.PieceIndexDeltas, getEncodedIndex(pieceIndex)-previousIndex)
			previousIndex = getEncodedIndex(pieceIndex)
		}
	}
	for _, path := range m.EmptyDirectories {
		message.EmptyDirectoryPaths = append(message.EmptyDirectoryPaths, path+pathTerminator...)
	}
	return message
}

func marshalMessage(message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		// Only string fields and required fields can fail, and the message has neither.
		panic(fmt.Errorf("marshal manifest: %w", err))
	}
	return encoded
}

func checkEncodedSize(size int) error {
	if size > MaxEncodedSize {
		return fmt.Errorf("size of %d bytes is above the limit of %d", size, MaxEncodedSize)
	}
	return nil
}

func mergeMessage(encoded []byte, message proto.Message) error {
	if err := checkEncodedSize(len(encoded)); err != nil {
		return err
	}
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, message)
}

// decodeMessage takes the hashes from pieces, whose sizes it sets.
func decodeMessage(message *manifestpb.Manifest, pieces []Piece) (*Manifest, error) {
	if message.GetVersion() != formatVersion {
		return nil, fmt.Errorf("unsupported format version %d, expected %d", message.GetVersion(), formatVersion)
	}
	if len(message.ProtoReflect().GetUnknown()) > 0 {
		// Ignoring a field could produce a tree that differs from the signed one.
		return nil, fmt.Errorf("unknown field in format version %d", formatVersion)
	}

	if len(pieces) != len(message.PieceSizes) {
		return nil, fmt.Errorf("%d bytes of hashes do not match %d piece sizes", len(pieces)*sha256.Size, len(message.PieceSizes))
	}
	for index, size := range message.PieceSizes {
		pieces[index].Size = int(size)
	}
	files, err := decodeFiles(message, pieces)
	if err != nil {
		return nil, err
	}
	emptyDirectories, err := decodePaths(message.EmptyDirectoryPaths)
	if err != nil {
		return nil, err
	}
	return &Manifest{Files: files, EmptyDirectories: emptyDirectories, Pieces: pieces}, nil
}

func decodeFiles(message *manifestpb.Manifest, pieces []Piece) ([]File, error) {
	paths, err := decodePaths(message.FilePaths)
	if err != nil {
		return nil, err
	}
	if len(message.FileIsExecutable) != len(paths) || len(message.FilePieceCounts) != len(paths) {
		return nil, fmt.Errorf("%d file paths do not match %d executable flags and %d piece counts",
			len(paths), len(message.FileIsExecutable), len(message.FilePieceCounts))
	}

	// The deltas become indexes in place, and all files share that one array.
	pieceIndexes := message.PieceIndexDeltas
	for position := 1; position < len(pieceIndexes); position++ {
		pieceIndexes[position] += pieceIndexes[position-1]
	}
	files := make([]File, len(paths))
	for fileIndex, path := range paths {
		pieceCount := int(message.FilePieceCounts[fileIndex])
		if pieceCount > len(pieceIndexes) {
			return nil, fmt.Errorf("file %d has %d pieces, but only %d piece indexes remain", fileIndex, pieceCount, len(pieceIndexes))
		}
		file := File{Path: path, IsExecutable: message.FileIsExecutable[fileIndex]}
		if pieceCount > 0 {
			file.Pieces, pieceIndexes = pieceIndexes[:pieceCount:pieceCount], pieceIndexes[pieceCount:]
		}
		for _, pieceIndex := range file.Pieces {
			// Validate reports an index that is out of range.
			if pieceIndex >= 0 && int(pieceIndex) < len(pieces) {
				file.Size += int64(pieces[pieceIndex].Size)
			}
		}
		files[fileIndex] = file
	}
	if len(pieceIndexes) > 0 {
		return nil, fmt.Errorf("%d piece indexes belong to no file", len(pieceIndexes))
	}
	return files, nil
}

func decodePaths(encoded []byte) ([]string, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	if err := CheckFileCount(bytes.Count(encoded, []byte(pathTerminator))); err != nil {
		return nil, err
	}
	joined, isTerminated := strings.CutSuffix(string(encoded), pathTerminator)
	if !isTerminated {
		return nil, errors.New("last path is not terminated by a NUL byte")
	}
	return strings.Split(joined, pathTerminator), nil
}
