package synthetic

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
)

// applySparseStage changes stage.changedShare of the elements of an encoded row, at independent positions.
func applySparseStage(row []byte, elementSize int, stage recipe, source *rand.PCG) {
	random, elementCount := rand.New(source), len(row)/elementSize
	meanGap := -1 / math.Log1p(-stage.changedShare)
	for index := int(random.ExpFloat64() * meanGap); index < elementCount; index += 1 + int(random.ExpFloat64()*meanGap) {
		var word [4]byte
		element := row[index*elementSize:][:elementSize]
		if stage.isReplacement {
			// Another element of the row is an independent value of the same distribution.
			copy(element, row[random.IntN(elementCount)*elementSize:])
			continue
		}
		// A step is 1 last place of the stored value with a probability of 0.63, 2 with 0.23, and so on.
		copy(word[:], element)
		value, step := binary.LittleEndian.Uint32(word[:]), uint32(1+random.ExpFloat64())*(random.Uint32()&2-1)
		if (value^(value+step))>>(8*elementSize-1) != 0 {
			step = -step // The step would carry into the sign.
		}
		binary.LittleEndian.PutUint32(word[:], value+step)
		copy(element, word[:])
	}
}
