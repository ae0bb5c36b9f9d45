package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
)

// maxBatchSize bounds the ciphertext that one blocked writer holds in memory.
const maxBatchSize = 256 << 10

// batchPool keeps idle connections free of write buffers.
var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// batchingConn sits below TLS and joins its records into large socket writes.
type batchingConn struct {
	net.Conn

	tcp    net.Conn      // the socket below Conn
	source *bufio.Reader // of Conn
	reader io.Reader     // source, or a recordReader of it

	// mutex is needed because TLS also writes while it reads: alerts and key updates.
	mutex    sync.Mutex
	batch    *[]byte // nil outside batchWrites
	writeErr error
}

func (c *batchingConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *batchingConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batch == nil {
		c.send(record, nil)
	} else {
		if len(*c.batch)+len(record) > maxBatchSize {
			c.flush(nil)
		}
		*c.batch = append(*c.batch, record...)
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(record), nil
}

// batchWrites buffers what writeRecords writes, then sends it and suffix. Calls must not overlap.
func (c *batchingConn) batchWrites(suffix []byte, writeRecords func() error) error {
	c.mutex.Lock()
	c.batch, _ = batchPool.Get().(*[]byte)
	c.mutex.Unlock()

	err := writeRecords()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flush(suffix)
	batchPool.Put(c.batch)
	c.batch = nil
	if err != nil {
		return err
	}
	return c.writeErr
}

func (c *batchingConn) flush(suffix []byte) {
	c.send(*c.batch, suffix)
	*c.batch = (*c.batch)[:0]
}

// send keeps the first error, since a partly written record corrupts the TLS stream.
func (c *batchingConn) send(data, suffix []byte) {
	if direct, isDirect := c.Conn.(*directConn); isDirect && c.writeErr == nil {
		_, c.writeErr = direct.writePair(data, suffix)
		return
	}
	for _, buffer := range [][]byte{data, suffix} {
		if c.writeErr == nil && len(buffer) > 0 {
			_, c.writeErr = c.Conn.Write(buffer)
		}
	}
}
