package secretscan

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
)

// markers are the constant parts of a key. Each is ASCII of at least 2×wordSize-1
// bytes, so one of its words lies at a multiple of wordSize in any data.
var markers = append(listMarkers(derKeyPrefix, pemKeyPrefix, "PRIVATE KEY-----", "PRIVATE KEY BLOCK"), listReencodedMarkers(pemKeyPrefix)...)

// listReencodedMarkers returns text in UTF-16, and both ends of it in two levels of base64, since a line break may split one.
func listReencodedMarkers(text string) [][]byte {
	const size = 2*wordSize - 1
	listed := [][]byte{bytes.Join(bytes.Split([]byte(text), nil), []byte{0})}
	for _, encoded := range listMarkers(text)[1:] {
		for _, marker := range listMarkers(string(encoded))[1:] {
			listed = append(listed, marker[:size], marker[len(marker)-size:])
		}
	}
	return listed
}

// listMarkers returns texts, and the characters that they determine in base64, at each of its three alignments.
func listMarkers(texts ...string) (listed [][]byte) {
	for _, text := range texts {
		listed = append(listed, []byte(text))
		for start := range 3 {
			listed = append(listed, base64.StdEncoding.AppendEncode(nil, []byte(text[start:][:(len(text)-start)/3*3])))
		}
	}
	return listed
}

const wordSize = 8

// markerWords has the first wordSize words of every marker, and isMarkerWord their hashes.
// Unlike a search for each marker, one lookup per word takes the same time on any content.
var markerWords, isMarkerWord = func() (words map[[wordSize]byte]bool, table [1 << 16]bool) {
	words = map[[wordSize]byte]bool{}
	for _, marker := range markers {
		for start := range wordSize {
			words[[wordSize]byte(marker[start:])], table[hashWord(marker[start:])] = true, true
		}
	}
	return words, table
}()

func hashWord(data []byte) uint64 {
	return binary.LittleEndian.Uint64(data) * 0x9e3779b97f4a7c15 >> (64 - 16)
}

// findMarker returns the offset of the first marker from start on, or -1.
func findMarker(data []byte, start int) int {
	for index := findMarkerWord(data, min(start, len(data))); index >= 0; index = findMarkerWord(data, index+wordSize) {
		if !markerWords[[wordSize]byte(data[index:])] {
			continue
		}
		for offset := max(index-wordSize+1, start); offset <= index; offset++ {
			for _, marker := range markers {
				if data[offset] == marker[0] && bytes.HasPrefix(data[offset:], marker) {
					return offset
				}
			}
		}
	}
	return -1
}

// The range in which words are looked up has minLookupSize bytes, and doubles up to maxLookupSize while nothing is skipped.
const (
	minLookupSize = 128 + wordSize
	maxLookupSize = 64 << 10
)

// findMarkerWord returns the offset of the first word from start on that may be part of a marker, or -1. A marker is ASCII, so a run
// that skipNonASCII stops at starts at its first aligned word or 4 bytes before. In weights, such a run occurs about once in 16 KiB.
func findMarkerWord(data []byte, start int) int {
	for size := minLookupSize; start < len(data); start, size = start+size, min(2*size, maxLookupSize) {
		if previous := start - wordSize; previous >= 0 {
			if next := previous + skipNonASCII(data[previous:]); next > start {
				start, size = next, minLookupSize
			}
		}
		if index := lookUpWords(data[:min(start+size, len(data))], start); index >= 0 {
			return index
		}
	}
	return -1
}

// lookUpWords returns the offset of the first word from start on that isMarkerWord has, or -1.
func lookUpWords(data []byte, start int) int {
	isCandidate := func(word []byte) bool { return isMarkerWord[hashWord(word)] }
	remaining := data[start:]
	// Unrolling nearly doubles the rate.
	for len(remaining) >= 4*wordSize && !isCandidate(remaining) && !isCandidate(remaining[wordSize:]) &&
		!isCandidate(remaining[2*wordSize:]) && !isCandidate(remaining[3*wordSize:]) {
		remaining = remaining[4*wordSize:]
	}
	for ; len(remaining) >= wordSize; remaining = remaining[wordSize:] {
		if isCandidate(remaining) {
			return len(data) - len(remaining)
		}
	}
	return -1
}
