package synthetic

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"rackswarm/internal/support/parallel"
)

// writeSize is about the amount that one worker generates and writes at once.
const writeSize = 1 << 20

// dataRange is a part of a file that receives generated data.
type dataRange struct {
	file         *plannedFile
	offset, size int64
}

// plannedWrite generates the data of a range, which does not depend on the file's path.
type plannedWrite struct {
	dataRange
	fillData func(data []byte)
}

func writeFiles(directory string, files []*plannedFile, spec Spec, stages []recipe) error {
	var unstructured []dataRange
	for _, file := range files {
		if err := createFile(filepath.Join(directory, file.path), file); err != nil {
			return err
		}
		if len(file.tensors) == 0 {
			unstructured = append(unstructured, file.getDataRange())
		}
	}
	return runWrites(directory, append(planRandomWrites(unstructured, spec.Kind, spec.Seed), planMatrixWrites(files, spec.Kind, spec.Seed, stages)...))
}

func createFile(path string, file *plannedFile) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	mode := os.FileMode(0o644)
	if file.isExecutable {
		mode = 0o755
	}
	return os.WriteFile(path, file.prefix, mode)
}

// planRandomWrites fills ranges with independent values.
func planRandomWrites(ranges []dataRange, kind Kind, seed uint64) []plannedWrite {
	var writes []plannedWrite
	for rangeIndex, target := range ranges {
		for start := int64(0); start < target.size; start += writeSize {
			part := dataRange{file: target.file, offset: target.offset + start, size: min(writeSize, target.size-start)}
			stream := uint64(rangeIndex)<<32 | uint64(start/writeSize)
			writes = append(writes, plannedWrite{part, func(data []byte) { FillBuffer(data, kind, seed, stream) }})
		}
	}
	return writes
}

// planMatrixWrites fills the tensors of files with weights that have passed through stages.
func planMatrixWrites(files []*plannedFile, kind Kind, seed uint64, stages []recipe) []plannedWrite {
	var writes []plannedWrite
	elementSize, matrixCount := dataTypes[kind].elementSize, 0
	for _, file := range files {
		offset := int64(len(file.prefix))
		for _, tensor := range file.tensors {
			weights := &matrix{index: matrixCount, columnCount: tensor.columnCount, seed: seed, stages: stages}
			rowSize, end := tensor.columnCount*elementSize, offset+tensor.elementCount*elementSize
			rowsPerWrite := max(writeSize/rowSize, 1)
			for firstRow := int64(0); offset < end; firstRow += rowsPerWrite {
				part := dataRange{file: file, offset: offset, size: min(rowsPerWrite*rowSize, end-offset)}
				writes = append(writes, plannedWrite{part, func(data []byte) { weights.fillRows(data, kind, firstRow) }})
				offset += part.size
			}
			matrixCount++
		}
	}
	return writes
}

func runWrites(directory string, writes []plannedWrite) error {
	buffers := make([][]byte, runtime.GOMAXPROCS(0))
	return parallel.RunJobs(context.Background(), len(buffers), len(writes), func(workerIndex, jobIndex int) error {
		write := writes[jobIndex]
		data := slices.Grow(buffers[workerIndex][:0], int(write.size))[:write.size]
		buffers[workerIndex] = data
		write.fillData(data)
		return writeAt(filepath.Join(directory, write.file.path), data, write.offset)
	})
}

func writeAt(path string, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Close())
}
