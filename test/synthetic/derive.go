package synthetic

import (
	"fmt"
	"math/rand/v2"
	"path"
)

// Change is the difference between a derived release and its parent.
type Change string

// The supported changes. None alters the size of the release.
const (
	// ChangeFix rewrites 2% of the bytes, as one unaligned range inside each weight file.
	ChangeFix Change = "fix"
	// ChangeRename moves every weight file to another directory and name.
	ChangeRename Change = "rename"
	// ChangeConfig alters only the configuration file.
	ChangeConfig Change = "config"
)

const fixPercent = 2

// WriteDerivedRelease writes the release that results from applying change to
// the release of parent. It regenerates the parent's data, and does not need its files.
func WriteDerivedRelease(directory string, parent Spec, change Change) error {
	files, err := planRelease(&parent)
	if err != nil {
		return err
	}
	weightFiles := files[:parent.WeightFileCount]
	var fixRanges []dataRange
	switch change {
	case ChangeFix:
		fixRanges = planFix(weightFiles, parent)
	case ChangeRename:
		for index := range weightFiles {
			weightFiles[index].path = "renamed/final-" + path.Base(weightFiles[index].path)
		}
	case ChangeConfig:
		for index := range files {
			if files[index].path == configPath {
				files[index].prefix = formatConfig(parent.Seed, 1)
			}
		}
	default:
		return fmt.Errorf("unknown release change %q, expected fix, rename or config", string(change))
	}

	if err := writeFiles(directory, files, parent); err != nil {
		return err
	}
	return writeRanges(directory, fixRanges, parent.Kind, ^parent.Seed)
}

func planFix(weightFiles []plannedFile, parent Spec) []dataRange {
	random := rand.New(rand.NewPCG(parent.Seed, fixPercent))
	elementSize := dataTypes[parent.Kind].elementSize
	var ranges []dataRange
	for _, file := range weightFiles {
		elementCount := file.dataSize / elementSize
		changedCount := elementCount * fixPercent / 100
		offset := int64(len(file.prefix)) + random.Int64N(elementCount-changedCount)*elementSize
		ranges = append(ranges, dataRange{path: file.path, offset: offset, size: changedCount * elementSize})
	}
	return ranges
}
