package synthetic

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// recipe is one stage of training. It turns each value w of a matrix into
//
//	slope × w + noise × baseRMS × matrix scale × row scale × column scale × normal
//
// where the scales are log-normal with a mean square of 1. The parameters were
// fitted to a trained transformer of 3.3M parameters; see journal/synthetic-weights.md.
type recipe struct {
	slope, noise float64
	// The spreads are standard deviations of the scales' natural logarithms.
	matrixSpread, rowSpread, columnSpread float64
	// rank, unless 0, makes the normal values a product of two factors, which is
	// added to the weights as they are stored, not to those of the training job.
	rank int
	// changedShare, unless 0, makes the stage sparse: it changes that share of the stored
	// values, and the fields above are unused. See applySparseStage.
	changedShare  float64
	isReplacement bool
}

const baseRMS = 0.04

var (
	initialRecipe = recipe{slope: 0, noise: 1, matrixSpread: 0.28, rowSpread: 0.12, columnSpread: 0.12}
	recipes       = map[Change]recipe{
		ChangeLight:      {slope: 1, noise: 0.0196, matrixSpread: 0.25, rowSpread: 0.26, columnSpread: 0.14},
		ChangeHeavy:      {slope: 0.995, noise: 0.16, matrixSpread: 0.31, rowSpread: 0.19, columnSpread: 0.13},
		ChangeContinued:  {slope: 0.97, noise: 0.317, matrixSpread: 0.31, rowSpread: 0.14, columnSpread: 0.14},
		ChangeRetrained:  initialRecipe,
		ChangeCheckpoint: {slope: 1, noise: 0.00105, matrixSpread: 0.25, rowSpread: 0.26, columnSpread: 0.14},
		ChangeLoRA:       {slope: 1, noise: 0.1, matrixSpread: 0.25, rowSpread: 0.26, columnSpread: 0.14, rank: 16},

		ChangeSparseStep:   {changedShare: 0.02},
		ChangeSparseValues: {changedShare: 0.02, isReplacement: true},
	}
)

// matrix is a tensor of trained weights. Its last row may be incomplete.
type matrix struct {
	index       int // in the release
	columnCount int64
	seed        uint64
	stages      []recipe
}

// getNormalTable maps 16 uniform bits to a standard normal value (inverse transform sampling).
var getNormalTable = sync.OnceValue(func() *[1 << 16]float32 {
	var table [1 << 16]float32
	for index := range table {
		table[index] = float32(math.Sqrt2 * math.Erfinv(2*(float64(index)+0.5)/float64(len(table))-1))
	}
	return &table
})

// fillRows fills data with the rows from firstRow on. Each row is a function of
// the matrix and its number alone, so rows can be generated in any order.
func (m *matrix) fillRows(data []byte, kind Kind, firstRow int64) {
	columnScales, rightFactors := make([][]float32, len(m.stages)), make([][]float32, len(m.stages))
	for stageIndex, stage := range m.stages {
		if stage.changedShare > 0 {
			continue
		}
		random := m.newRandom(stageIndex, -1)
		for range m.columnCount {
			columnScales[stageIndex] = append(columnScales[stageIndex], float32(drawScale(random, stage.columnSpread)))
		}
		rightFactors[stageIndex] = make([]float32, int64(stage.rank)*m.columnCount)
		fillNormals(rightFactors[stageIndex], random)
	}
	values, normals := make([]float32, m.columnCount), make([]float32, m.columnCount)
	elementSize := dataTypes[kind].elementSize
	row := firstRow
	for rowData := range slices.Chunk(data, int(m.columnCount*elementSize)) {
		for stageIndex, stage := range m.stages {
			if stage.changedShare > 0 {
				continue
			}
			random := m.newRandom(stageIndex, row)
			rowScale := drawScale(random, stage.rowSpread)
			if stage.rank == 0 {
				fillNormals(normals, random)
			} else {
				fillCombination(normals, rightFactors[stageIndex], random)
				roundValues(values, kind)
			}
			m.applyStage(values, stage, rowScale, columnScales[stageIndex], normals)
		}
		encodeRow(rowData, values[:int64(len(rowData))/elementSize], kind)
		for stageIndex, stage := range m.stages {
			if stage.changedShare > 0 {
				applySparseStage(rowData, int(elementSize), stage, m.newRandom(stageIndex, row))
			}
		}
		row++
	}
}

func (m *matrix) newRandom(stageIndex int, row int64) *rand.PCG {
	// PCG streams with nearly equal seeds are correlated, so the seeds are drawn from one.
	seeder := rand.NewPCG(m.seed^uint64(stageIndex)<<56, uint64(m.index)<<40^uint64(row))
	return rand.NewPCG(seeder.Uint64(), seeder.Uint64())
}

func drawScale(random *rand.PCG, spread float64) float64 {
	return math.Exp(spread*float64(getNormalTable()[uint16(random.Uint64())]) - spread*spread)
}

func fillNormals(normals []float32, random *rand.PCG) {
	table, bits := getNormalTable(), uint64(0)
	for index := range normals {
		if bits >>= 16; index%4 == 0 {
			bits = random.Uint64()
		}
		normals[index] = table[uint16(bits)]
	}
}

// fillCombination sets normals to a random combination, of unit variance, of the rows of rightFactor.
func fillCombination(normals, rightFactor []float32, random *rand.PCG) {
	clear(normals)
	scale := float32(math.Sqrt(float64(len(normals)) / float64(len(rightFactor))))
	for factorRow := range slices.Chunk(rightFactor, len(normals)) {
		coefficient := scale * getNormalTable()[uint16(random.Uint64())]
		for index, value := range factorRow {
			normals[index] += coefficient * value
		}
	}
}

// roundValues rounds values to the precision of a 16-bit kind.
func roundValues(values []float32, kind Kind) {
	droppedBits, isRounded := map[Kind]uint32{KindBF16: 16, KindFP16: 13}[kind]
	for index := 0; isRounded && index < len(values); index++ {
		values[index] = math.Float32frombits((math.Float32bits(values[index]) + 1<<(droppedBits-1)) >> droppedBits << droppedBits)
	}
}

func (m *matrix) applyStage(values []float32, stage recipe, rowScale float64, columnScales, normals []float32) {
	// A low-discrepancy sequence gives the matrices their spread even in a small release.
	_, position := math.Modf(0.5 + float64(m.index)/math.Phi)
	matrixScale := math.Exp(stage.matrixSpread*math.Sqrt(12)*(position-0.5) - stage.matrixSpread*stage.matrixSpread)
	slope, scale := float32(stage.slope), float32(stage.noise*baseRMS*matrixScale*rowScale)
	for index, columnScale := range columnScales {
		values[index] = slope*values[index] + scale*columnScale*normals[index]
	}
}

// encodeRow rounds to the nearest value.
func encodeRow(data []byte, values []float32, kind Kind) {
	switch kind {
	case KindBF16:
		for index, value := range values {
			binary.LittleEndian.PutUint16(data[2*index:], convertToBF16(value))
		}
	case KindFP16:
		for index, value := range values {
			binary.LittleEndian.PutUint16(data[2*index:], convertToFP16(value))
		}
	case KindFP32:
		for index, value := range values {
			binary.LittleEndian.PutUint32(data[4*index:], math.Float32bits(value))
		}
	case KindFP8:
		for index, value := range values {
			data[index] = convertToFP8(value)
		}
	case KindInt8:
		for start := 0; start < len(values); start += int8GroupSize {
			quantizeGroup(data[start:], values[start:min(start+int8GroupSize, len(values))])
		}
	}
}

// int8GroupSize is the row length of the trained model, so that the delta ratio matches at any width.
const int8GroupSize = 256

func quantizeGroup(data []byte, values []float32) {
	var largestBits uint32
	for _, value := range values {
		largestBits = max(largestBits, math.Float32bits(value)&math.MaxInt32)
	}
	scale := math.MaxInt8 / math.Float32frombits(largestBits)
	for index, value := range values {
		data[index] = byte(int(value*scale+128.5) - 128)
	}
}

func convertToBF16(value float32) uint16 {
	return uint16((math.Float32bits(value) + 1<<15) >> 16)
}

// convertToFP8 returns the nearest finite e4m3 value to 512 times value.
func convertToFP8(value float32) byte {
	// Scaling also moves the exponent from the bias of float32, 127, to that of e4m3, 7.
	bits := math.Float32bits(value*0x1p-111) + 1<<19
	return byte(bits>>24&0x80 | min(bits&math.MaxInt32>>20, 0x7e))
}

// convertToFP16 requires a magnitude below the largest float16.
func convertToFP16(value float32) uint16 {
	// Scaling moves the exponent from the bias of float32, 127, to that of float16, 15.
	bits := math.Float32bits(value*0x1p-112) + 1<<12
	return uint16(bits>>16&0x8000 | bits>>13&0x7fff)
}
