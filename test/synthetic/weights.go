package synthetic

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
)

// Kind is the type of data in a release's large files.
type Kind string

// The supported kinds. All but KindRandom are Gaussian weights in safetensors files.
const (
	KindRandom Kind = "random"
	KindBF16   Kind = "bf16"
	KindFP16   Kind = "fp16"
	KindFP32   Kind = "fp32"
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
}

// Validate returns an error if the kind is not supported.
func (k Kind) Validate() error {
	if _, isKnown := dataTypes[k]; !isKnown {
		return fmt.Errorf("unknown release kind %q, expected random, bf16, fp16 or fp32", string(k))
	}
	return nil
}

// standardDeviation is typical of the weights of trained transformers.
const standardDeviation = 0.02

// quantileTable maps 16 uniform bits to the upper 16 bits of a Gaussian value
// (inverse transform sampling).
type quantileTable [1 << 16]uint16

var (
	getBF16Table = sync.OnceValue(func() *quantileTable { return buildQuantileTable(convertToBF16) })
	getFP16Table = sync.OnceValue(func() *quantileTable { return buildQuantileTable(convertToFP16) })
)

func buildQuantileTable(convert func(float64) uint16) *quantileTable {
	var table quantileTable
	for index := range table {
		probability := (float64(index) + 0.5) / float64(len(table))
		table[index] = convert(standardDeviation * math.Sqrt2 * math.Erfinv(2*probability-1))
	}
	return &table
}

func convertToBF16(value float64) uint16 {
	return uint16(math.Float32bits(float32(value)) >> 16)
}

// convertToFP16 truncates a value whose magnitude is below the largest float16.
func convertToFP16(value float64) uint16 {
	// Scaling moves the exponent from the bias of float32, 127, to that of float16, 15.
	bits := math.Float32bits(float32(value * 0x1p-112))
	return uint16(bits>>16&0x8000 | bits>>13&0x7fff)
}

// FillBuffer fills buffer with independent values of a valid kind. Equal seed
// and stream give equal bytes; any other pair gives unrelated bytes.
func FillBuffer(buffer []byte, kind Kind, seed, stream uint64) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[0:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	_, _ = rand.NewChaCha8(key).Read(buffer) // Read never fails.

	switch kind {
	case KindRandom:
	case KindBF16:
		applyQuantiles(buffer, getBF16Table(), 2)
	case KindFP16:
		applyQuantiles(buffer, getFP16Table(), 2)
	case KindFP32:
		// A float32 is a bfloat16 followed by 16 uniform mantissa bits.
		applyQuantiles(buffer, getBF16Table(), 4)
	}
}

func applyQuantiles(buffer []byte, table *quantileTable, elementSize int) {
	for end := elementSize; end <= len(buffer); end += elementSize {
		upperHalf := buffer[end-2 : end]
		binary.LittleEndian.PutUint16(upperHalf, table[binary.LittleEndian.Uint16(upperHalf)])
	}
}
