package deltacodec

import (
	"slices"
	"sync"
)

//go:generate go run generate_frequencies.go

const (
	// The frequencies of a table sum to 1<<probabilityBits.
	probabilityBits = 12
	slotCount       = 1 << probabilityBits

	// Table t models differences whose mean absolute value is
	// 2^((t-unitTable)/stepsPerOctave) bins.
	stepsPerOctave = 4
	unitTable      = 34
	tableCount     = 44
	// floorTable is the narrowest table for values at or below the floor exponent.
	floorTable = tableCount - stepsPerOctave

	// shapeCount is the number of distributions, from nearly normal to heavy-tailed.
	shapeCount = len(frequencies)

	// escapeSymbol stands for a difference that its table does not list.
	escapeSymbol = -64
	// symbolCount covers the symbols from escapeSymbol to 63.
	symbolBits  = 7
	symbolCount = 1 << symbolBits
)

// A decodeEntry is symbol<<24 | (slot-firstSlot)<<12 | frequency.
type decodeTables [tableCount << probabilityBits]uint32

// An encodeEntry is firstSlot<<16 | frequency, with signBit set for an escape.
type encodeTables [tableCount << symbolBits]uint32

// tableSet holds the rANS tables of one shape.
type tableSet struct {
	decode decodeTables // The assembly kernels expect it first.
	encode encodeTables
	// search is indexed by topTable modulo stepsPerOctave.
	search [stepsPerOctave]searchTables
}

// groupTableCount is the number of tables that a group can use: table 0, and every fourth from topTable down.
const groupTableCount = 1 + tableCount/stepsPerOctave

// searchTables lets the AVX-512 kernels code the differences from -15 to 15 without a load per value.
// A table t has the index (t+3)/4. Its slots are symmetric, so only negative differences are listed.
type searchTables struct {
	// lastSlots precede those of the escape.
	lastSlots [32]uint16
	// pivots are the first slots of -3, -7 and -11.
	pivots [3][32]uint16
	// edges[i][index+q×groupTableCount] is the first slot of 1-i-4q, or 0 if the table lacks it.
	edges [5][64]uint16
}

func (t *searchTables) fillTable(index int, row []uint16) {
	firstSlots := make([]uint16, 1+symbolCount/2) // of 1, 0, -1 and so on
	for magnitude, frequency := range slices.Backward(row) {
		firstSlots[magnitude] = firstSlots[magnitude+1] + frequency
	}
	t.lastSlots[index] = firstSlots[0] + firstSlots[1] - 1
	for quarter := range 4 {
		if quarter > 0 {
			t.pivots[quarter-1][index] = firstSlots[4*quarter]
		}
		for edge := range t.edges {
			t.edges[edge][index+quarter*groupTableCount] = firstSlots[4*quarter+edge]
		}
	}
}

var tableSets [shapeCount]struct {
	once   sync.Once
	tables *tableSet
}

// getTables builds the tables of shape on first use.
func getTables(shape int) *tableSet {
	set := &tableSets[shape]
	set.once.Do(func() {
		set.tables = new(tableSet)
		for table, row := range frequencies[shape] {
			set.tables.fillTable(table, row)
			for residue := range stepsPerOctave {
				if table == 0 || table%stepsPerOctave == residue {
					set.tables.search[residue].fillTable((table+stepsPerOctave-1)/stepsPerOctave, row)
				}
			}
		}
	})
	return set.tables
}

// fillTable assigns slots to the symbols in ascending order, and the rest to
// the escape. row lists the frequencies of the differences 0, ±1, ±2 and so on.
func (s *tableSet) fillTable(table int, row []uint16) {
	slots := s.decode[table<<probabilityBits:][:slotCount]
	codes := s.encode[table<<symbolBits:][:symbolCount]
	firstSlot := uint32(0)
	assignSlots := func(symbol int, frequency uint32) (code uint32) {
		for offset := range frequency {
			slots[firstSlot+offset] = uint32(symbol)<<24 | offset<<12 | frequency
		}
		code = firstSlot<<16 | frequency
		firstSlot += frequency
		return code
	}
	for symbol := 1 - len(row); symbol < len(row); symbol++ {
		codes[symbol-escapeSymbol] = assignSlots(symbol, uint32(row[max(symbol, -symbol)]))
	}
	escapeCode := signBit | assignSlots(escapeSymbol, slotCount-firstSlot)
	for index, code := range codes {
		if code == 0 {
			codes[index] = escapeCode
		}
	}
}

// findCode returns the entry of a difference, which is that of the escape if table lacks it.
func (t *encodeTables) findCode(table uint32, difference int32) uint32 {
	return t[table<<symbolBits+min(uint32(difference-escapeSymbol), symbolCount-1)]
}
