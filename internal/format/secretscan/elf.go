package secretscan

import (
	"bufio"
	"bytes"
	"debug/elf"
	"encoding/binary"
	"math"
)

// This file searches the data that is appended to a program, as in a self-extracting installer.

const elfMagic = elf.ELFMAG

// findELFEnd returns the end of the section headers, which a linker writes last, in the program with signature.
func findELFEnd(signature []byte) int64 {
	if len(signature) <= elf.EI_DATA {
		return 0
	}
	var order binary.ByteOrder = binary.LittleEndian
	if elf.Data(signature[elf.EI_DATA]) == elf.ELFDATA2MSB {
		order = binary.BigEndian
	}
	// A truncated header stays zero.
	if elf.Class(signature[elf.EI_CLASS]) == elf.ELFCLASS32 {
		var header elf.Header32
		_, _ = binary.Decode(signature, order, &header)
		return int64(header.Shoff) + int64(header.Shnum)*int64(header.Shentsize)
	}
	var header elf.Header64
	_, _ = binary.Decode(signature, order, &header)
	return int64(min(header.Shoff, math.MaxInt64/2)) + int64(header.Shnum)*int64(header.Shentsize)
}

// searchELFPayload searches each archive that follows a program in stream. Without a decoder, it is left to CheckRead like any other part of a program.
func (a *archiveSearch) searchELFPayload(where location, stream *bufio.Reader) {
	for remainingCount := maxDepth; remainingCount > 0 && a.ctx.Err() == nil; remainingCount-- {
		// A marker or padding may precede the archive.
		data, _ := stream.Peek(textWindowSize)
		offset := 0
		for ; offset < len(data); offset++ {
			// LZMA has no magic number, and a table that patchelf has appended may resemble its header.
			format := findCompression(data[offset:])
			if format != nil && format.newReader != nil && (offset == 0 || format.name != "LZMA") || bytes.HasPrefix(data[offset:], []byte(zipMagic)) || hasTarMagic(data[offset:]) {
				break
			}
		}
		if offset == len(data) {
			break
		}
		_, _ = stream.Discard(offset)
		a.searchContainer(where, stream)
	}
	a.isTruncated = false // The end of a payload is not known.
}
