// Package synthetic generates releases for the lab and tests.
//
// A release is uneven, as real ones are: a few huge files among tiny ones. Its
// bytes are a function of its Spec alone. No block of it repeats, so reuse
// within a release gains nothing, and weights compress as Gaussian values do.
package synthetic

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"rackswarm/internal/support/parallel"
)

// MinSizeBytes is the size of the smallest release.
const MinSizeBytes = 16 << 10

const (
	configPath = "config.json"
	// writeSize is the amount that one worker generates and writes at once.
	writeSize = 1 << 20
)

// Spec describes a release.
type Spec struct {
	// SizeBytes is the exact sum of the file sizes.
	SizeBytes int64
	Seed      uint64
	// Kind defaults to KindRandom.
	Kind Kind
	// WeightFileCount is the number of large files, 4 by default. Each is about
	// half the size of the preceding one, down to a sixteenth of the first.
	WeightFileCount int
}

// plannedFile is a file that consists of a literal prefix and generated data.
type plannedFile struct {
	path         string
	prefix       []byte
	dataSize     int64
	isExecutable bool
}

func (f *plannedFile) getSize() int64 {
	return int64(len(f.prefix)) + f.dataSize
}

// WriteRelease writes the release into directory, which it creates if necessary.
func WriteRelease(directory string, spec Spec) error {
	files, err := planRelease(&spec)
	if err != nil {
		return err
	}
	return writeFiles(directory, files, spec)
}

// planRelease applies the defaults to spec and lists its files, largest first.
func planRelease(spec *Spec) ([]plannedFile, error) {
	if spec.Kind == "" {
		spec.Kind = KindRandom
	}
	if spec.WeightFileCount == 0 {
		spec.WeightFileCount = 4
	}
	if err := spec.Kind.Validate(); err != nil {
		return nil, err
	}
	if spec.WeightFileCount < 0 || spec.SizeBytes < MinSizeBytes*int64((spec.WeightFileCount+3)/4) {
		return nil, fmt.Errorf("cannot generate %d weight files in %d bytes: every 4 files need at least %d bytes",
			spec.WeightFileCount, spec.SizeBytes, MinSizeBytes)
	}

	smallFiles := []plannedFile{
		{path: "tokenizer/vocabulary.bin", dataSize: spec.SizeBytes / 1000},
		{path: configPath, prefix: formatConfig(spec.Seed, 0)},
		{path: "bin/warm-up.sh", prefix: []byte("#!/bin/sh\necho ready\n"), isExecutable: true},
		{path: "docs/modèle de langue.txt", prefix: fmt.Appendf(nil, "Generated from seed %d.\n", spec.Seed)},
		{path: "tokenizer/added_tokens.txt"},
	}
	remainingBytes := spec.SizeBytes
	for _, file := range smallFiles {
		remainingBytes -= file.getSize()
	}
	getShare := func(index int) int64 { return max(int64(16)>>index, 1) }
	var remainingShares int64
	for index := range spec.WeightFileCount {
		remainingShares += getShare(index)
	}

	var files []plannedFile
	for index := range spec.WeightFileCount {
		size := remainingBytes * getShare(index) / remainingShares
		remainingBytes, remainingShares = remainingBytes-size, remainingShares-getShare(index)
		name := fmt.Sprintf("weights/model-%05d-of-%05d", index+1, spec.WeightFileCount)
		if spec.Kind == KindRandom {
			files = append(files, plannedFile{path: name + ".bin", dataSize: size})
			continue
		}
		header := buildSafetensorsHeader(size, dataTypes[spec.Kind])
		files = append(files, plannedFile{path: name + ".safetensors", prefix: header, dataSize: size - int64(len(header))})
	}
	return append(files, smallFiles...), nil
}

// formatConfig returns the configuration file, whose size is constant.
func formatConfig(seed, revision uint64) []byte {
	return fmt.Appendf(nil, "{\"model_type\": \"synthetic\", \"seed\": \"%016x\", \"revision\": \"%016x\"}\n", seed, revision)
}

func writeFiles(directory string, files []plannedFile, spec Spec) error {
	var ranges []dataRange
	for _, file := range files {
		if err := createFile(filepath.Join(directory, file.path), &file); err != nil {
			return err
		}
		ranges = append(ranges, dataRange{path: file.path, offset: int64(len(file.prefix)), size: file.dataSize})
	}
	return writeRanges(directory, ranges, spec.Kind, spec.Seed)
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

// dataRange is a part of a file that receives generated data.
type dataRange struct {
	path         string
	offset, size int64
}

// writeRanges fills ranges of existing files, in parallel within each range too.
// The data of a range depends on its index and not on its path.
func writeRanges(directory string, ranges []dataRange, kind Kind, seed uint64) error {
	type job struct {
		dataRange

		stream uint64
	}
	var jobs []job
	for rangeIndex, target := range ranges {
		for start := int64(0); start < target.size; start += writeSize {
			part := dataRange{path: target.path, offset: target.offset + start, size: min(writeSize, target.size-start)}
			jobs = append(jobs, job{part, uint64(rangeIndex)<<32 | uint64(start/writeSize)})
		}
	}
	buffers := make([][]byte, runtime.GOMAXPROCS(0))
	return parallel.RunJobs(context.Background(), len(buffers), len(jobs), func(workerIndex, jobIndex int) error {
		part := jobs[jobIndex]
		data := slices.Grow(buffers[workerIndex][:0], int(part.size))[:part.size]
		buffers[workerIndex] = data
		FillBuffer(data, kind, seed, part.stream)
		return writeAt(filepath.Join(directory, part.path), data, part.offset)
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
