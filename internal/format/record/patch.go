package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record/recordpb"
)

const (
	// patchPrefix is the tag and the length of recordpb.Patch.BaseDigest.
	patchPrefix = "\x72\x20"
	// matchBlockSize is the shortest range that a patch takes from a changed part of its base, in bytes.
	matchBlockSize = 16
	// maxEditCount bounds the memory of a decoded patch.
	maxEditCount = 1 << 16
)

// ErrUnknownBase reports a patch against a record that the receiver lacks.
var ErrUnknownBase = errors.New("the base of the record's patch is unknown")

// EncodePatch returns a patch that turns the envelope of base into that of r. It returns
// the envelope itself if that is no larger or base is nil, and nil if r is nil.
func (r *Record) EncodePatch(base *Record) []byte {
	if r == nil || base == nil {
		return r.GetEnvelope()
	}
	builder := patchBuilder{base: base.Envelope, target: r.Envelope}
	builder.matchRanges(part{end: r.getHeadSize()}, part{end: base.getHeadSize()})
	for _, own := range r.parts {
		if known, isFound := base.findPart(own.key); isFound && known.digest == own.digest {
			builder.addMatch(own.start, known.start, own.end-own.start)
		} else if isFound {
			builder.matchRanges(own, known)
		}
	}
	builder.edits = append(builder.edits, &recordpb.Patch_Edit{Literal: r.Envelope[builder.coveredSize:]})
	patch, err := proto.Marshal(&recordpb.Patch{BaseDigest: base.Digest[:], Edits: builder.edits})
	if err == nil && len(builder.edits) <= maxEditCount && len(patch) < len(r.Envelope) {
		return patch
	}
	return r.Envelope
}

// getHeadSize returns the number of bytes of the envelope that precede its first part.
func (r *Record) getHeadSize() int {
	if len(r.parts) == 0 {
		return len(r.Envelope)
	}
	return r.parts[0].start
}

// IsPatch reports whether a result of EncodePatch is a patch, and not an envelope.
func IsPatch(encoded []byte) bool { return bytes.HasPrefix(encoded, []byte(patchPrefix)) }

// getPatchBase returns the digest of the base if encoded is a patch, and not an envelope.
func getPatchBase(encoded []byte) (digest Digest, isPatch bool) {
	remaining, isPatch := bytes.CutPrefix(encoded, []byte(patchPrefix))
	copy(digest[:], remaining)
	return digest, isPatch
}

// ApplyPatch is the inverse of EncodePatch against one of bases, which may be nil. The result is not verified.
func ApplyPatch(encoded []byte, bases ...*Record) (envelope []byte, _ error) {
	digest, isPatch := getPatchBase(encoded)
	if !isPatch {
		return encoded, nil
	}
	index := slices.IndexFunc(bases, func(base *Record) bool { return base != nil && base.Digest == digest })
	if index < 0 {
		return nil, fmt.Errorf("%w: %w: %x", ErrInvalid, ErrUnknownBase, digest)
	}
	for remaining, fieldCount := encoded, 0; len(remaining) > 0; fieldCount++ {
		_, _, length := protowire.ConsumeField(remaining)
		if length < 0 || fieldCount > maxEditCount {
			return nil, fmt.Errorf("%w: patch is malformed, or has more than %d edits", ErrInvalid, maxEditCount)
		}
		remaining = remaining[length:]
	}
	var patch recordpb.Patch
	if err := proto.Unmarshal(encoded, &patch); err != nil {
		return nil, fmt.Errorf("%w: parse patch: %w", ErrInvalid, err)
	}
	base, ranges, size := bases[index].Envelope, make([][]byte, 0, 2*len(patch.GetEdits())), int64(0)
	for _, edit := range patch.GetEdits() {
		start, length := int64(edit.GetBaseOffset()), int64(edit.GetBaseLength())
		if start+length > int64(len(base)) {
			return nil, fmt.Errorf("%w: patch reads %d bytes at offset %d of a base of %d", ErrInvalid, length, start, len(base))
		}
		if size += int64(len(edit.GetLiteral())) + length; size > MaxEnvelopeSize {
			return nil, fmt.Errorf("%w: patched envelope exceeds the limit of %d bytes", ErrInvalid, MaxEnvelopeSize)
		}
		ranges = append(ranges, edit.GetLiteral(), base[start:start+length])
	}
	return bytes.Join(ranges, nil), nil
}

// patchBuilder covers target with edits from its start.
type patchBuilder struct {
	base, target []byte
	edits        []*recordpb.Patch_Edit
	coveredSize  int
}

// addMatch covers target up to the end of a range that equals one of base.
func (b *patchBuilder) addMatch(start, baseStart, length int) {
	end := start + length
	for start > b.coveredSize && baseStart > 0 && b.target[start-1] == b.base[baseStart-1] {
		start, baseStart = start-1, baseStart-1
	}
	if last := len(b.edits) - 1; last >= 0 && start == b.coveredSize && int(b.edits[last].GetBaseOffset()+b.edits[last].GetBaseLength()) == baseStart {
		b.edits[last].BaseLength += uint32(end - start)
	} else {
		b.edits = append(b.edits, &recordpb.Patch_Edit{Literal: b.target[b.coveredSize:start], BaseOffset: uint32(baseStart), BaseLength: uint32(end - start)})
	}
	b.coveredSize = end
}

// matchRanges adds the ranges of own that it finds in known, a part of the base. Its time is linear in their sizes.
func (b *patchBuilder) matchRanges(own, known part) {
	base := b.base[known.start:known.end]
	if len(base) < matchBlockSize {
		return
	}
	offsets := make([]int32, 2<<bits.Len(uint(len(base)/matchBlockSize))) // of blocks of base, by their hashes
	findSlot := func(data []byte) *int32 { return &offsets[xxhash.Sum64(data[:matchBlockSize])&uint64(len(offsets)-1)] }
	for offset := len(base) - matchBlockSize; offset >= 0; offset -= matchBlockSize {
		*findSlot(base[offset:]) = int32(offset)
	}
	for start := own.start; start+matchBlockSize <= own.end; start = max(start+1, b.coveredSize) {
		offset := int(*findSlot(b.target[start:]))
		if length := countCommonBytes(b.target[start:own.end], base[offset:]); length >= matchBlockSize {
			b.addMatch(start, known.start+offset, length)
		}
	}
}

// countCommonBytes returns the length of the common prefix of a and b.
func countCommonBytes(a, b []byte) (count int) {
	const wordSize = 8
	limit := min(len(a), len(b))
	for count+wordSize <= limit && binary.NativeEndian.Uint64(a[count:]) == binary.NativeEndian.Uint64(b[count:]) {
		count += wordSize
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}
