package chunking

import (
	"cmp"
	"context"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"rackswarm/internal/format/chunking/layout"
)

// firstVolumeName matches the first file that split(1) makes of an archive, also if it was compressed afterwards.
// One of its groups is the last character of the counter.
var firstVolumeName = regexp.MustCompile(`(?:a(a)|\.(?:tar|tgz|zip)[._-][^/]*([01]))\.\w+$|[._a-](a)$|([01])(?:of\d+)?$`)

// checkTruncatedFiles checks each file that ends early together with its later volumes, if it has any.
func (l *Listing) checkTruncatedFiles(ctx context.Context, tables []layout.Table, inspections []inspection) error {
	indexByPath := make(map[string]int, len(l.files))
	for index := range l.files {
		indexByPath[l.files[index].path] = index
	}
	for index := range l.files {
		table, err := &tables[index], inspections[index].truncationError
		if err == nil && !table.IsTruncated {
			continue
		}
		volumeIndexes := listVolumes(table.Path, indexByPath)
		// A tar archive may be split between two members. Any other repeated header starts a separate file.
		if len(volumeIndexes) > 1 && (table.Format == "" || table.Format == "tar" && table.Size >= tables[volumeIndexes[1]].Size || table.Format != tables[volumeIndexes[1]].Format) {
			err = l.checkVolumes(ctx, volumeIndexes, table)
		}
		if err != nil && (!l.options.AllowsIncomplete || !errors.Is(err, ErrIncomplete)) {
			return l.files[index].explainError(err)
		}
	}
	return nil
}

// checkVolumes applies CheckFile to the concatenation of volumeIndexes. If that is complete, it resets firstTable, the table of the first volume.
func (l *Listing) checkVolumes(ctx context.Context, volumeIndexes []int, firstTable *layout.Table) error {
	// Each read opens a volume again, so it needs the readahead of a bucket.
	joined := &sourceFile{path: firstTable.Path, storage: storageBucket}
	for _, index := range volumeIndexes {
		joined.version.size += l.files[index].version.size
	}
	reader := &bufferedReader{readaheadLimit: maxReadahead, buffered: fileRange{file: &openFile{
		sourceFile: joined, checkRead: l.options.CheckRead,
		readFull: func(data []byte, offset int64) error { return l.readVolumes(ctx, volumeIndexes, data, offset) },
	}}}
	// A key may span two volumes of an uncompressed file.
	var boundary int64
	for _, index := range volumeIndexes {
		boundary += l.files[index].version.size
		_, _ = reader.ReadAt(make([]byte, 1), boundary) // reader.err keeps a failure.
	}
	table, err := layout.ReadTable(ctx, layout.File{Path: joined.path, Size: joined.version.size, Reader: reader})
	if err == nil && l.options.CheckFile != nil {
		err = l.options.CheckFile(ctx, joined.path, io.NewSectionReader(reader, 0, joined.version.size))
	}
	if firstTable.IsTruncated && !table.IsTruncated && table.Format == firstTable.Format {
		*firstTable = layout.Table{Path: firstTable.Path, Size: firstTable.Size}
	}
	return cmp.Or(reader.err, err)
}

// readVolumes fills data from offset in the concatenation of volumeIndexes.
func (l *Listing) readVolumes(ctx context.Context, volumeIndexes []int, data []byte, offset int64) error {
	for _, index := range volumeIndexes {
		size := l.files[index].version.size
		if count := min(size-offset, int64(len(data))); count > 0 {
			if err := l.useFile(ctx, index, func(file *openFile) error { return file.readFull(data[:count], offset) }); err != nil {
				return err
			}
			data = data[count:]
		}
		offset = max(offset-size, 0)
	}
	return nil
}

// listVolumes returns the indexes of firstPath and of the files that continue its counter without a gap.
// It returns nil if firstPath is no first volume.
func listVolumes(firstPath string, indexByPath map[string]int) (indexes []int) {
	match := firstVolumeName.FindStringSubmatchIndex(firstPath)
	if match == nil {
		return nil
	}
	counterEnd := slices.Max(match[2:])
	stem, suffix, padding := firstPath[:counterEnd], firstPath[counterEnd:], "00"
	if strings.HasSuffix(stem, "a") {
		padding = "aa"
	}
	for ; ; stem = incrementCounter(stem) {
		if _, isListed := indexByPath[stem+suffix]; !isListed {
			stem += padding // split(1) continues yz with zaaa, and 89 with 9000.
		}
		index, isListed := indexByPath[stem+suffix]
		if !isListed {
			return indexes
		}
		indexes = append(indexes, index)
	}
}

// incrementCounter returns the successor of stem, which ends in digits or in lower-case letters.
func incrementCounter(stem string) string {
	lowest, highest, carried := "a", "z", "b"
	if stem[len(stem)-1:] < lowest {
		lowest, highest, carried = "0", "9", "1"
	}
	prefix := strings.TrimRight(stem, highest)
	reset := strings.Repeat(lowest, len(stem)-len(prefix))
	if last := len(prefix) - 1; last >= 0 && lowest <= prefix[last:] && prefix[last:] < highest {
		return prefix[:last] + string(prefix[last]+1) + reset
	}
	return prefix + carried + reset
}
