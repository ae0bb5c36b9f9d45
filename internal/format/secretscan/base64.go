package secretscan

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"io"
	"slices"
)

// This file finds archives that a text holds in base64, as a Kubernetes secret or an installer does.

const (
	// textWindowSize is the amount of a text that is examined at once. Consecutive windows share
	// textOverlapSize bytes, which hold an encoded signature with its line breaks.
	textWindowSize  = 8 << 10
	textOverlapSize = 2 * signatureSize
	// Wrapped base64 has lines of equal length in this range.
	minBase64LineSize, maxBase64LineSize = 32, 128
)

func isText(data []byte) bool {
	return !slices.ContainsFunc(data, func(character byte) bool { return character < '\t' })
}

func isBase64Character(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || '/' <= character && character <= '9' || character == '+'
}

// base64Run reads the characters of one value from source, without its indentation and its plain or escaped line breaks.
type base64Run struct {
	source                     io.ByteReader
	lineSize, previousLineSize int
	isEscaped, isEnded         bool
}

func (r *base64Run) Read(data []byte) (readBytes int, _ error) {
	for readBytes < len(data) && !r.isEnded {
		character, err := r.source.ReadByte()
		switch {
		case err != nil:
			r.isEnded = true
		case character == ' ', character == '\t', character == '\r', character == '\n', r.isEscaped && (character == 'n' || character == 'r'):
			if r.lineSize > 0 {
				r.isEnded = r.lineSize < max(minBase64LineSize, r.previousLineSize) || r.lineSize > maxBase64LineSize
				r.lineSize, r.previousLineSize = 0, r.lineSize
			}
		case isBase64Character(character):
			data[readBytes] = character
			readBytes++
			r.lineSize++
		default:
			r.isEnded = character != '\\'
		}
		r.isEscaped = character == '\\'
	}
	if readBytes == 0 && r.isEnded {
		return 0, io.EOF
	}
	return readBytes, nil
}

func newBase64Decoder(source io.ByteReader) io.Reader {
	return base64.NewDecoder(base64.RawStdEncoding, &base64Run{source: source})
}

// findBase64Archive returns the offset of the first value in text that decodes to an archive or to compressed data, or -1.
func findBase64Archive(text []byte) int {
	for start, end := 0, 0; end < len(text); end++ {
		if !isBase64Character(text[end]) || end > 0 && text[end-1] == '\\' {
			start = end + 1
		} else if end+1-start == minBase64LineSize {
			// Any line may start a value, since the one before it may be a digest.
			signature, _ := io.ReadAll(io.LimitReader(newBase64Decoder(bytes.NewReader(text[start:])), signatureSize)) // An error is the end of the value.
			if hasArchiveSignature(signature) {
				return start
			}
		}
	}
	return -1
}

// searchText searches each archive that stream holds in base64, and narrow lines of base64.
func (a *archiveSearch) searchText(where location, stream *bufio.Reader) {
	for a.ctx.Err() == nil {
		text, err := stream.Peek(textWindowSize)
		a.checkWrappedKey(where, text)
		switch offset := findBase64Archive(text); {
		case offset >= 0:
			_, _ = stream.Discard(offset)
			a.searchStream(where.enterMember(""), newBase64Decoder(stream))
		case err != nil:
			return
		default:
			_, _ = stream.Discard(len(text) - textOverlapSize)
		}
	}
}

// checkWrappedKey finds a key of the fleet in base64 whose lines are too short for any marker.
func (a *archiveSearch) checkWrappedKey(where location, text []byte) {
	joined := make([]byte, 0, len(text))
	for index, character := range text {
		isEscapedBreak := index > 0 && text[index-1] == '\\' && (character == 'n' || character == 'r')
		if character > ' ' && character != '\\' && !isEscapedBreak {
			joined = append(joined, character)
		}
	}
	// Joined words could match the pattern of another key.
	a.reportError(where, a.scanner.AllowSecrets().checkData(bytes.NewReader(joined), 0, joined))
}
