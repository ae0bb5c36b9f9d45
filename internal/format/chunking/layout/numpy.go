package layout

import (
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const numpyMagic = "\x93NUMPY"

// numpyHeader matches the Python dictionary that NumPy writes for an array of numbers.
var numpyHeader = regexp.MustCompile(`^\{'descr': '([<>|][biufc](\d{1,2}))', 'fortran_order': (True|False), 'shape': \(([\d, ]*)\)`)

var numpyTypes = map[string]ElementType{"<f2": FP16, "<f4": FP32, "<f8": FP64, "|i1": Int8, "|u1": Uint8}

// parseNumPy returns the one unnamed tensor of a .npy file.
func parseNumPy(file *io.SectionReader) ([]Tensor, error) {
	input := newScanner(file)
	input.skipBytes(uint64(len(numpyMagic)))
	lengthSize := uint64(4)
	if version := input.readUint(2); version == 1 {
		lengthSize = 2
	}
	match := numpyHeader.FindStringSubmatch(string(input.readBytes(input.readCount(lengthSize, math.MaxUint16))))
	if input.checkCondition(match != nil); input.err != nil {
		return nil, input.err
	}

	tensor := Tensor{Type: numpyTypes[match[1]], Offset: input.offset}
	for text := range strings.FieldsSeq(strings.ReplaceAll(match[4], ",", " ")) {
		dimension, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return nil, errMalformed
		}
		tensor.Shape = append(tensor.Shape, dimension)
	}
	if isFortranOrder := match[3] == "True"; isFortranOrder {
		slices.Reverse(tensor.Shape)
	}
	elementSize, _ := strconv.ParseInt(match[2], 10, 64) // The pattern admits only digits.
	tensor.Size = countElements(tensor.Shape) * elementSize
	return []Tensor{tensor}, nil
}
