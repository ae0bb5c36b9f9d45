package network

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
)

// Offsets in a frame of a tap device, which starts with a virtio header.
const (
	segmentSizeOffset = 4
	ipOffset          = 10 + ethernetHeaderBytes
	// The lab's IPv4 headers have no options.
	ipLengthOffset, ipChecksumOffset, addressesOffset = ipOffset + 2, ipOffset + 10, ipOffset + 12
	addressesBytes                                    = 8
	tcpOffset                                         = addressesOffset + addressesBytes
	sequenceOffset, tcpLengthOffset, tcpFlagsOffset   = tcpOffset + 4, tcpOffset + 12, tcpOffset + 13

	tcpFinishFlag = 1
)

// lossModel drops packets that are addressed to a rack of one site.
type lossModel struct {
	probability float64
	siteOctet   byte
}

// applyLoss calls deliver with each part of frame that survives, which it has copied.
func (m lossModel) applyLoss(frame []byte, deliver func([]byte)) {
	destination := frame[addressesOffset+4:][:4:4]
	if m.probability == 0 || destination[1] != m.siteOctet || destination[2] == 0 {
		deliver(slices.Clone(frame))
		return
	}
	dropSegments(frame, func() bool { return rand.Float64() < m.probability }, deliver)
}

// dropSegments calls isLost for each packet of frame, and deliver with a new frame for each run of the others.
// An offloaded batch thus stays one, as behind a network card that merges what it receives. Splitting every
// batch into packets costs more than a core for each Gbit/s.
func dropSegments(frame []byte, isLost func() bool, deliver func([]byte)) {
	segmentBytes := int(binary.NativeEndian.Uint16(frame[segmentSizeOffset:]))
	if segmentBytes == 0 {
		if !isLost() {
			deliver(slices.Clone(frame))
		}
		return
	}
	payloadOffset := tcpOffset + 4*int(frame[tcpLengthOffset]>>4)
	headers, payload := frame[:payloadOffset], frame[payloadOffset:]
	deliverRun := func(start, end int) {
		if start >= end {
			return
		}
		// The TCP checksum is offloaded, so no receiver checks it.
		run := slices.Concat(headers, payload[start:end])
		binary.BigEndian.PutUint32(run[sequenceOffset:], binary.BigEndian.Uint32(run[sequenceOffset:])+uint32(start))
		if end < len(payload) {
			run[tcpFlagsOffset] &^= tcpFinishFlag
		}
		updateIPHeader(run)
		deliver(run)
	}
	start := 0
	for offset := 0; offset < len(payload); offset += segmentBytes {
		if isLost() {
			deliverRun(start, offset)
			start = offset + segmentBytes
		}
	}
	deliverRun(start, len(payload))
}

// updateIPHeader sets the length and the checksum in the IPv4 header of frame.
func updateIPHeader(frame []byte) {
	binary.BigEndian.PutUint16(frame[ipLengthOffset:], uint16(len(frame)-ipOffset))
	clear(frame[ipChecksumOffset:addressesOffset])
	sum := uint32(0)
	for word := range slices.Chunk(frame[ipOffset:tcpOffset], 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(frame[ipChecksumOffset:], ^uint16(sum+sum>>16))
}
