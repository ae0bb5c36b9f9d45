package synthetic

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
)

// Kind is the type of data in a release's large files.
type Kind string

// The supported kinds. All but KindRandom are weights in safetensors files.
const (
	KindRandom Kind = "random"
	KindBF16   Kind = "bf16"
	KindFP16   Kind = "fp16"
	KindFP32   Kind = "fp32"
	// KindInt8 is scaled to the full range in groups. The scales are not stored.
	KindInt8 Kind = "int8"
	// KindFP8 is e4m3, with one scale that is not stored.
	KindFP8 Kind = "fp8"
)

// dataType describes how a Kind is stored.
type dataType struct {
	safetensorsName string // Empty for KindRandom.
	elementSize     int64
}

var dataTypes = map[Kind]dataType{
	KindRandom: {"", 1},
	KindBF16:   {"BF16", 2},
	KindFP16:   {"F16", 2},
	KindFP32:   {"F32", 4},
	KindInt8:   {"I8", 1},
	KindFP8:    {"F8_E4M3", 1},
}

// Validate returns an error if the kind is not supported.
func (k Kind) Validate() error {
	if _, isKnown := dataTypes[k]; !isKnown {
		return fmt.Errorf("unknown release kind %q, expected random, bf16, fp16, fp32, fp8 or int8", string(k))
	}
	return nil
}

// standardDeviation is typical of the weights of trained transformers.
const standardDeviation = 0.02

// fillRowLength is the number of values that FillBuffer encodes at once.
const fillRowLength = 1024

// FillBuffer fills buffer with independent Gaussian values of a valid kind. Equal seed
// and stream give equal bytes; any other pair gives unrelated bytes.
func FillBuffer(buffer []byte, kind Kind, seed, stream uint64) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[0:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	random := rand.NewChaCha8(key)
	_, _ = random.Read(buffer) // Read never fails.
	if kind == KindRandom {
		return
	}
	elementSize, normals := int(dataTypes[kind].elementSize), getNormalTable()
	values := make([]float32, fillRowLength)
	for row := range slices.Chunk(buffer, fillRowLength*elementSize) {
		values := values[:len(row)/elementSize]
		for index := range values {
			// The second term fills the mantissa, for which the table is too coarse.
			bits := random.Uint64()
			values[index] = standardDeviation * (normals[uint16(bits)] + normals[uint16(bits>>16)]/1024)
		}
		encodeRow(row, values, kind)
	}
}
