package piecelink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/flowcontrol"
)

// receiver joins blocks into payloads.
type receiver struct {
	mutex      sync.Mutex
	assemblies map[uint64]*assembly // by payload ID
}

// assembly is a payload that is arriving. Blocks that overlap leave a gap, which fails the caller's authentication.
type assembly struct {
	Incoming

	header []byte
	// claimedBytes counts the blocks that have started. It never exceeds the size, so nothing writes to a finished Buffer.
	claimedBytes, receivedBytes int
}

func (l *Link) readFrames(ctx context.Context, c *connection) error {
	for received := new(frame); ; {
		if err := received.readFrom(c.frames); err != nil {
			return err
		}
		if err := l.handleFrame(ctx, c, received); err != nil {
			return err
		}
	}
}

func (l *Link) handleFrame(ctx context.Context, c *connection, received *frame) error {
	switch kind := received.kind; {
	case kind == kindBlock && l.handlers.OpenPayload != nil:
		return l.receiveBlock(ctx, c, received)
	case c.role != roleMessages:
	case kind == kindMessage && l.handlers.HandleMessage != nil:
		return l.handlers.HandleMessage(received.data)
	case kind == kindProbe:
		return l.outbox.addProbe()
	case kind == kindProbeResponse:
		sender := flowcontrol.SenderState{StarvedTime: time.Duration(received.fields[1]), WindowBytes: int(received.fields[2]), LossBytes: int(received.fields[3])}
		return l.recordProbeResponse(c.GetArrivalTime(), time.Duration(received.fields[0]), sender)
	case kind == kindConnectionCount:
		return l.setSendCount(received.fields[0])
	}
	return fmt.Errorf("frame of kind %d is unexpected on a connection of role %d", received.kind, c.role)
}

func (l *Link) receiveBlock(ctx context.Context, c *connection, announcement *frame) error {
	payload, destination, err := l.claimBlock(announcement)
	if err != nil {
		return err
	}
	for rest := destination; len(rest) > 0; {
		byteCount, err := c.ciphertexts.Read(rest)
		if rest = rest[byteCount:]; err != nil && len(rest) > 0 {
			return fmt.Errorf("read a block with %d bytes left: %w", len(rest), err)
		}
		l.receivedBytes.Add(int64(byteCount))
		l.updateWindow(c)
	}
	r := &l.receiver
	r.mutex.Lock()
	payload.receivedBytes += len(destination)
	isComplete := payload.receivedBytes == len(payload.Buffer)
	if isComplete {
		delete(r.assemblies, announcement.fields[0])
	}
	r.mutex.Unlock()
	if !isComplete {
		return nil
	}
	return payload.Finish(ctx, payload.header)
}

// claimBlock returns the payload of the announced block, and the part of its buffer that the block fills.
func (l *Link) claimBlock(announcement *frame) (payload *assembly, destination []byte, err error) {
	id, sizeBytes, offset, length := announcement.fields[0], announcement.fields[1], announcement.fields[2], announcement.fields[3]
	if sizeBytes > MaxPayloadBytes || offset >= sizeBytes || length == 0 || length > sizeBytes-offset || len(announcement.data) > MaxHeaderBytes {
		return nil, nil, fmt.Errorf("block of %d bytes at offset %d, with a header of %d, is invalid for a payload of %d", length, offset, len(announcement.data), sizeBytes)
	}
	r := &l.receiver
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if payload = r.assemblies[id]; payload == nil {
		incoming, err := l.handlers.OpenPayload(id, int(sizeBytes))
		if err != nil {
			return nil, nil, err
		}
		payload = &assembly{Incoming: incoming}
		r.assemblies[id] = payload
	}
	if payload.claimedBytes += int(length); len(payload.Buffer) != int(sizeBytes) || payload.claimedBytes > len(payload.Buffer) {
		return nil, nil, errors.New("blocks disagree about the size of their payload")
	}
	if offset == 0 {
		payload.header = slices.Clone(announcement.data)
	}
	return payload, payload.Buffer[offset:][:length], nil
}

// abortAssemblies is called after the readers have ended.
func (r *receiver) abortAssemblies() {
	for _, payload := range r.assemblies {
		payload.Abort()
	}
}
