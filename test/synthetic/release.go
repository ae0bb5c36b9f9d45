// Package synthetic generates releases for the lab and tests.
//
// A release is uneven, as real ones are: a few huge files among tiny ones. Its
// bytes are a function of its Spec alone. No block of it repeats, so reuse
// within a release gains nothing, and weights compress as trained ones do.
package synthetic

import "fmt"

// MinSizeBytes is the size of the smallest release.
const MinSizeBytes = 16 << 10

const configPath = "config.json"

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
	tensors      []tensor // that the data consists of, if any
	isExecutable bool
}

func (f *plannedFile) getSize() int64 {
	return int64(len(f.prefix)) + f.dataSize
}

func (f *plannedFile) getDataRange() dataRange {
	return dataRange{file: f, offset: int64(len(f.prefix)), size: f.dataSize}
}

// WriteRelease writes the release into directory, which it creates if necessary.
func WriteRelease(directory string, spec Spec) error {
	return WriteDerivedRelease(directory, spec)
}

// planRelease applies the defaults to spec and lists its files, largest first.
func planRelease(spec *Spec) ([]*plannedFile, error) {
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

	smallFiles := []*plannedFile{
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

	var files []*plannedFile
	for index := range spec.WeightFileCount {
		size := remainingBytes * getShare(index) / remainingShares
		remainingBytes, remainingShares = remainingBytes-size, remainingShares-getShare(index)
		name := fmt.Sprintf("weights/model-%05d-of-%05d", index+1, spec.WeightFileCount)
		if spec.Kind == KindRandom {
			files = append(files, &plannedFile{path: name + ".bin", dataSize: size})
			continue
		}
		files = append(files, planSafetensors(name+".safetensors", size, dataTypes[spec.Kind]))
	}
	return append(files, smallFiles...), nil
}

// formatConfig returns the configuration file, whose size is constant.
func formatConfig(seed, revision uint64) []byte {
	return fmt.Appendf(nil, "{\"model_type\": \"synthetic\", \"seed\": \"%016x\", \"revision\": \"%016x\"}\n", seed, revision)
}
