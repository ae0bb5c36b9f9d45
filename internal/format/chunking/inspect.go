package chunking

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/support/parallel"
)

const (
	// prefixSize covers a pointer file or a credentials file whole, so that such a
	// file is refused before publication starts, although small files are sent last.
	prefixSize = 8 << 10
	// maxReferrerSize limits the shard indexes that are read, and the ONNX graphs of a base release that are read whole.
	maxReferrerSize = 32 << 20
)

// textExtensions are those of the files that a configuration fix usually changes.
var textExtensions = []string{".json", ".yaml", ".yml", ".toml", ".pbtxt", ".txt", ".md", ".py"}

// inspection is what the first bytes and the header of a file reveal.
type inspection struct {
	defect       string   // why the file is not what its name says, or empty
	shardPaths   []string // of a shard index
	holes        []byteRange
	trackedPaths []string // of a DVC pointer
	isImmutable  bool     // The source declares a digest of the file.
	// hasCommitMarker is set for the metadata of a checkpoint if its directory in the source has orbaxCommitName. That of a base release or another variant proves nothing.
	hasCommitMarker bool
	// truncationError is the ErrIncomplete of ListOptions.CheckFile, or nil.
	truncationError error
}

// inspectFiles returns the tables of the listed files, and checks that the release is complete.
func (l *Listing) inspectFiles(ctx context.Context, options CutOptions) ([]layout.Table, error) {
	tables := make([]layout.Table, len(l.files)+len(options.BaseFiles))
	inspections := make([]inspection, len(tables))
	requestSlots, prefetchSlots := semaphore.NewWeighted(2*maxReadCount), semaphore.NewWeighted(2*maxPrefetchCount)
	fileIndexes := make([]int, len(l.files))
	for index := range fileIndexes {
		fileIndexes[index] = index
	}
	batches, holes := planBatches(l, fileIndexes, func(index int) int { return index }), make([][]byteRange, len(l.files))
	err := parallel.RunJobs(ctx, l.getWorkerCount(), len(batches), func(_, batchIndex int) error {
		ctx, cancel := context.WithCancel(ctx) // The contexts of its files then contend for no shared parent.
		defer cancel()
		if err := l.probeFiles(ctx, batches[batchIndex], holes); err != nil {
			return err
		}
		return l.readFiles(ctx, batches[batchIndex], func(index int, reader *bufferedReader) (err error) {
			source := &l.files[index]
			if source.storage == storageBucket {
				defer func() { prefetchSlots.Release(int64(len(reader.prefetched))) }()
				if err := reader.prefetchZipHeaders(ctx, prefetchSlots, requestSlots); err != nil {
					return err
				}
			}
			var checkError error
			if l.options.CheckFile != nil {
				checkError = l.options.CheckFile(ctx, source.path, io.NewSectionReader(reader, 0, source.version.size))
			}
			if checkError != nil && !errors.Is(checkError, ErrIncomplete) {
				return checkError
			}
			tables[index], inspections[index], err = inspectFile(ctx, layout.File{Path: source.path, Size: source.version.size, Reader: reader})
			inspections[index].holes, inspections[index].truncationError, inspections[index].isImmutable = holes[index], checkError, source.digest != nil
			inspections[index].hasCommitMarker = l.hasCommitMarker(source.path)
			return err
		})
	})
	if err == nil {
		err = l.checkTruncatedFiles(ctx, tables, inspections)
	}
	if err != nil {
		return nil, err
	}
	mayHoldChangedData := listDataDirectories(tables[:len(l.files)], options.DeletedPaths)
	err = parallel.RunJobs(ctx, l.getWorkerCount(), len(options.BaseFiles), func(_, baseIndex int) (err error) {
		file, index := options.BaseFiles[baseIndex], len(l.files)+baseIndex
		isReferrer := isShardIndex(file.Path) || isModelPointerName(file.Path) || path.Ext(file.Path) == ".onnx" && mayHoldChangedData[path.Dir(file.Path)]
		if !isReferrer {
			file.Reader = nil
		} else if file.Reader != nil && file.Size <= maxReferrerSize {
			// The base is on another machine, so one read replaces one per tensor.
			content, err := readPrefix(file, file.Size)
			if err != nil {
				return err
			}
			file.Reader = bytes.NewReader(content)
		}
		tables[index], inspections[index], err = inspectFile(ctx, file)
		return err
	})
	if err != nil {
		return nil, err
	}
	layout.ResolveExternalTensors(tables)
	if !l.options.AllowsIncomplete {
		err = checkComplete(tables, inspections)
	}
	return tables[:len(l.files)], err
}

// listDataDirectories returns the directories above each changed or deleted file
// that could be ONNX external data. Other graphs of the base need not be read.
func listDataDirectories(tables []layout.Table, deletedPaths []string) map[string]bool {
	paths := slices.Clone(deletedPaths)
	for _, table := range tables {
		if table.Format == "" && !slices.Contains(textExtensions, path.Ext(table.Path)) {
			paths = append(paths, table.Path)
		}
	}
	directories := map[string]bool{}
	for _, filePath := range paths {
		for directory := path.Dir(path.Clean(filePath)); !directories[directory]; directory = path.Dir(directory) {
			directories[directory] = true
		}
	}
	return directories
}

// readPrefix returns up to limit bytes from the start of file.
func readPrefix(file layout.File, limit int64) ([]byte, error) {
	prefix := make([]byte, min(file.Size, limit))
	_, err := io.ReadFull(io.NewSectionReader(file.Reader, 0, file.Size), prefix)
	return prefix, err
}

func inspectFile(ctx context.Context, file layout.File) (layout.Table, inspection, error) {
	var result inspection
	if file.Reader != nil {
		limit := int64(prefixSize)
		if isShardIndex(file.Path) || path.Base(file.Path) == orbaxMetadataName {
			limit = maxReferrerSize
		} else if path.Ext(file.Path) == dvcExtension {
			limit = maxDVCPointerSize
		}
		prefix, err := readPrefix(file, limit)
		if err != nil {
			return layout.Table{}, result, err
		}
		if result.defect = findDefect(file.Path, prefix); result.defect == "" {
			if result.defect, err = findTemporaryFileDefect(ctx, file, prefix); err != nil {
				return layout.Table{}, result, err
			}
		}
		result.trackedPaths = listTrackedPaths(file.Path, prefix)
		if isShardIndex(file.Path) {
			result.shardPaths = parseShardIndex(file.Path, prefix)
		}
	}
	table, err := layout.ReadTable(ctx, file)
	return table, result, err
}

// findTemporaryFileDefect checks file under the name that a download would give it. A valid model may end
// in a date or a commit too, so one with a date, or whose format proves it complete, has no defect.
func findTemporaryFileDefect(ctx context.Context, file layout.File, prefix []byte) (string, error) {
	finalPath := getFinalPath(file.Path)
	if finalPath == file.Path {
		return "", nil
	}
	hasDate := dateSuffix.MatchString(file.Path)
	file.Path = finalPath
	table, err := layout.ReadTable(ctx, file)
	if table.IsTruncated {
		return "is an unfinished download", err
	}
	if table.Format == "" && !hasDate && hasModelHeader(finalPath) && !auxiliaryPath.MatchString(finalPath) {
		return "has the name of an unfinished download, and a format that cannot prove it complete", err
	}
	return findDefect(finalPath, prefix), err
}

// isShardIndex matches model.safetensors.index.json, and a variant such as .index.fp16.json.
func isShardIndex(filePath string) bool {
	return strings.HasSuffix(filePath, ".json") && strings.Contains(path.Base(filePath), ".index.")
}

// parseShardIndex returns the files that a Hugging Face index names, or nothing for other content.
func parseShardIndex(indexPath string, content []byte) []string {
	var index struct {
		WeightMap map[string]string `json:"weight_map"`
	}
	if json.Unmarshal(content, &index) != nil {
		return nil
	}
	shardPaths := slices.Compact(slices.Sorted(maps.Values(index.WeightMap)))
	for position, name := range shardPaths {
		shardPaths[position] = path.Join(path.Dir(indexPath), name)
	}
	return shardPaths
}
