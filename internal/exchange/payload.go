package exchange

import (
	"errors"
	"fmt"
	"math/bits"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Waking a thread costs more CPU time than decrypting a packet, so the reader of
// a large piece sleeps until a batch of bytes has arrived.
const (
	minReadBatchBytes = 64 << 10
	maxReadBatchBytes = 512 << 10
	// readBatchTimeout ends the batching of a slow transfer, whose progress the
	// node must still see.
	readBatchTimeout = 150 * time.Millisecond
	// maxTLSRecordBytes is the most that a blocked TLS reader has taken from the socket.
	maxTLSRecordBytes = 17 << 10
)

// readPayload fills payload, and passes the size of each part to recordProgress.
func (c *connection) readPayload(payload []byte, recordProgress func(byteCount int)) error {
	isSlow := false
	for len(payload) > 0 {
		batchBytes := 0
		if !isSlow {
			batchBytes = selectReadBatch(len(payload))
		}
		if err := c.setReadBatch(batchBytes); err != nil {
			return fmt.Errorf("set read batch of %d bytes: %w", batchBytes, err)
		}
		byteCount, err := c.reader.Read(payload)
		if payload = payload[byteCount:]; byteCount > 0 {
			recordProgress(byteCount)
		}
		if batchBytes > 0 && errors.Is(err, os.ErrDeadlineExceeded) {
			isSlow = true
		} else if err != nil && len(payload) > 0 {
			return fmt.Errorf("read piece with %d bytes left: %w", len(payload), err)
		}
	}
	return nil
}

// selectReadBatch returns a number of bytes that the socket has yet to deliver,
// or 0 for the last part of a payload. Powers of two keep changes rare.
func selectReadBatch(remainingBytes int) int {
	expectedBytes := min(remainingBytes-maxTLSRecordBytes, maxReadBatchBytes)
	if expectedBytes < minReadBatchBytes {
		return 0
	}
	return 1 << (bits.Len(uint(expectedBytes)) - 1)
}

// setReadBatch makes the next read that blocks sleep until batchBytes are
// buffered (SO_RCVLOWAT), or fail after readBatchTimeout. Zero ends both.
func (c *connection) setReadBatch(batchBytes int) error {
	var optionErr error
	if batchBytes != c.batchBytes {
		c.batchBytes = batchBytes
		optionErr = c.setOption(unix.SOL_SOCKET, unix.SO_RCVLOWAT, max(batchBytes, 1))
	} else if batchBytes == 0 {
		return nil
	}
	var deadline time.Time
	if batchBytes > 0 {
		deadline = time.Now().Add(readBatchTimeout)
	}
	return errors.Join(optionErr, c.SetReadDeadline(deadline))
}
