package synthetic

import (
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
)

// Change is the difference between a derived release and its parent.
type Change string

// The supported changes. None alters the size of the release.
const (
	// ChangeFix rewrites 2% of the bytes, as one unaligned range inside each weight file.
	ChangeFix Change = "fix"
	// ChangeShard rewrites the data of the last weight file, which is 2% of a release with 24.
	ChangeShard Change = "shard"
	// ChangeRename moves every weight file to another directory and name.
	ChangeRename Change = "rename"
	// ChangeConfig alters only the configuration file.
	ChangeConfig Change = "config"

	// The following train every weight further, and need a Kind other than
	// KindRandom. The relative L2 changes are 0.02, 0.17, 0.33 and 1.41.

	ChangeLight     Change = "light"
	ChangeHeavy     Change = "heavy"
	ChangeContinued Change = "continued"
	ChangeRetrained Change = "retrained"

	// ChangeCheckpoint is the last 5% of a heavy fine-tune whose learning rate decays to zero.
	ChangeCheckpoint Change = "checkpoint"
	// ChangeLoRA adds a product of rank 16 to each matrix, as stored. The relative L2 change is 0.1.
	ChangeLoRA Change = "lora"

	// The following change 2% of the stored weights, scattered over every tensor, as one step of
	// reinforcement learning does. They apply after all of the changes above.

	// ChangeSparseStep moves each of those weights by a few last places.
	ChangeSparseStep Change = "sparse-step"
	// ChangeSparseValues replaces them with unrelated values.
	ChangeSparseValues Change = "sparse-values"
)

// Changes lists the supported changes.
var Changes = []Change{
	ChangeFix, ChangeShard, ChangeRename, ChangeConfig,
	ChangeLight, ChangeHeavy, ChangeContinued, ChangeRetrained, ChangeCheckpoint, ChangeLoRA,
	ChangeSparseStep, ChangeSparseValues,
}

const fixPercent = 2

// WriteDerivedRelease writes the release that results from applying changes in
// order to the release of parent. It regenerates the parent's data, and does not need its files.
func WriteDerivedRelease(directory string, parent Spec, changes ...Change) error {
	files, err := planRelease(&parent)
	if err != nil {
		return err
	}
	weightFiles := files[:parent.WeightFileCount]
	stages := []recipe{initialRecipe}
	var rewrites [][]dataRange
	for changeIndex, change := range changes {
		switch stage, isTraining := recipes[change]; {
		case isTraining && parent.Kind == KindRandom:
			return fmt.Errorf("release change %q needs weights, but the kind is %q", change, parent.Kind)
		case isTraining:
			stages = append(stages, stage)
		case change == ChangeFix:
			rewrites = append(rewrites, planFix(weightFiles, parent.Kind, parent.Seed+uint64(changeIndex)))
		case change == ChangeShard:
			rewrites = append(rewrites, []dataRange{weightFiles[len(weightFiles)-1].getDataRange()})
		case change == ChangeRename:
			for _, file := range weightFiles {
				file.path = "renamed/final-" + path.Base(file.path)
			}
		case change == ChangeConfig:
			config := files[slices.IndexFunc(files, func(file *plannedFile) bool { return file.path == configPath })]
			config.prefix = formatConfig(parent.Seed, uint64(changeIndex+1))
		default:
			return fmt.Errorf("unknown release change %q, expected one of %q", change, Changes)
		}
	}

	err = writeFiles(directory, files, parent, stages)
	for index := 0; index < len(rewrites) && err == nil; index++ {
		err = runWrites(directory, planRandomWrites(rewrites[index], parent.Kind, ^parent.Seed-uint64(index)))
	}
	return err
}

func planFix(weightFiles []*plannedFile, kind Kind, seed uint64) []dataRange {
	random := rand.New(rand.NewPCG(seed, fixPercent))
	elementSize := dataTypes[kind].elementSize
	var ranges []dataRange
	for _, file := range weightFiles {
		elementCount := file.dataSize / elementSize
		changedCount := elementCount * fixPercent / 100
		offset := int64(len(file.prefix)) + random.Int64N(elementCount-changedCount)*elementSize
		ranges = append(ranges, dataRange{file: file, offset: offset, size: changedCount * elementSize})
	}
	return ranges
}

// GenerateWeights returns one safetensors file of sizeBytes, after the given
// changes, which must all train. Without any, it is the base of the others.
func GenerateWeights(kind Kind, sizeBytes int64, seed uint64, changes ...Change) []byte {
	stages := []recipe{initialRecipe}
	for _, change := range changes {
		stage, isTraining := recipes[change]
		if !isTraining {
			panic(fmt.Sprintf("change %q does not train weights", change))
		}
		stages = append(stages, stage)
	}
	file := planSafetensors("", sizeBytes, dataTypes[kind])
	content := slices.Concat(file.prefix, make([]byte, file.dataSize))
	for _, write := range planMatrixWrites([]*plannedFile{file}, kind, seed, stages) {
		write.fillData(content[write.offset:][:write.size])
	}
	return content
}
