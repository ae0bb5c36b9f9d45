// Package transport connects the processes of a fleet over mutual TLS 1.3.
//
// A process has one listener, and ALPN selects the protocol of each connection:
// a named stream of length-delimited protobuf messages, or HTTP/1.1. No handler
// sees a connection before its peer is authenticated, and a connection is closed
// when its peer's certificate is revoked or expires.
package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/credentials"
)

// HandshakeTimeout bounds connection setup. A handshake may queue behind piece
// traffic on a saturated uplink.
const HandshakeTimeout = 15 * time.Second

// Conn is an authenticated connection. One goroutine may read while any number
// write: each Write, WriteBuffers or WriteMessage call is atomic. After a failed
// write, a timeout included, every later write fails.
type Conn struct {
	net.Conn // the TLS connection

	socket       *batchingConn
	peer         credentials.Identity
	protocol     string
	stopWatching func()
	writeMutex   sync.Mutex
	byteBuffer   [1]byte
	// refusal is set once a read has met the peer's certificate alert. The reader then closes
	// the connection, which would hide the cause from a concurrent write.
	refusal atomic.Pointer[error]
}

// performHandshake authenticates socket, and closes it on failure. wrapTLS is
// tls.Client or tls.Server.
func performHandshake(ctx context.Context, socket net.Conn, trusted *credentials.Credentials,
	wrapTLS func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
) (conn *Conn, err error) {
	defer func() {
		if err != nil {
			socket.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	batching := &batchingConn{Conn: wrapDirect(socket), tcp: socket}
	batching.readWholeRecords()
	secure := wrapTLS(batching, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, explainAlert(err)
	}
	batching.reader = batching.source
	state := secure.ConnectionState()
	peer, err := credentials.ParseIdentity(state.PeerCertificates[0])
	if err != nil {
		return nil, err
	}
	stopWatching, err := trusted.WatchRevocation(peer, func() { socket.Close() })
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: secure, socket: batching, peer: peer, protocol: state.NegotiatedProtocol, stopWatching: stopWatching}, nil
}

// GetPeer returns the identity in the peer's certificate.
func (c *Conn) GetPeer() credentials.Identity { return c.peer }

// IsOperator reports whether the peer holds operator credentials.
func (c *Conn) IsOperator() bool { return c.peer.IsOperator() }

// GetSocket returns the underlying connection, for socket options only.
func (c *Conn) GetSocket() net.Conn { return c.socket.tcp }

// Close never blocks: it sends no TLS closure alert, for which a stalled peer
// has no buffer space. Every protocol delimits its messages and so detects truncation.
func (c *Conn) Close() error {
	defer c.stopWatching() // For a requested connection, it makes the server close the socket too.
	return c.socket.Close()
}

func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		return count, nil
	}
	explained := explainAlert(err)
	if errors.Is(explained, ErrCertificateRefused) {
		c.refusal.Store(&explained)
	}
	return count, explained
}

// ReadByte implements io.ByteReader. The TLS connection buffers a whole record,
// so this rarely costs a system call.
func (c *Conn) ReadByte() (byte, error) {
	_, err := io.ReadFull(c, c.byteBuffer[:])
	return c.byteBuffer[0], err
}

func (c *Conn) Write(data []byte) (int, error) {
	if err := c.WriteBuffers(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// WriteBuffers sends buffers in order, in one system call per maxBatchSize
// bytes instead of one per 16 KiB TLS record.
func (c *Conn) WriteBuffers(buffers ...[]byte) error { return c.writeRecords(nil, buffers...) }

// writeRecords sends buffers inside TLS, and then suffix outside it.
func (c *Conn) writeRecords(suffix []byte, buffers ...[]byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.socket.batchWrites(suffix, func() error {
		for _, buffer := range buffers {
			if _, err := c.Conn.Write(buffer); err != nil {
				return err
			}
		}
		return nil
	})
	if refusal := c.refusal.Load(); refusal != nil {
		return *refusal
	}
	return err
}

// WriteMessage sends message with its length as a varint prefix.
func (c *Conn) WriteMessage(message proto.Message) error {
	encoded, err := AppendMessage(nil, message)
	if err != nil {
		return err
	}
	return c.WriteBuffers(encoded)
}

// AppendMessage appends what WriteMessage would send, for callers that batch messages.
func AppendMessage(destination []byte, message proto.Message) ([]byte, error) {
	buffer := bytes.NewBuffer(destination)
	if _, err := protodelim.MarshalTo(buffer, message); err != nil {
		return destination, fmt.Errorf("encode %T: %w", message, err)
	}
	return buffer.Bytes(), nil
}

// ReadMessage reads one message of at most maxSize bytes, which must be
// positive, and nothing beyond it. It returns io.EOF only between messages.
func (c *Conn) ReadMessage(message proto.Message, maxSize int) error {
	size, err := c.readMessageSize(maxSize)
	if err != nil {
		return err
	}
	return c.readMessageBody(message, size)
}

func (c *Conn) readMessageSize(maxSize int) (int, error) {
	size, err := binary.ReadUvarint(c)
	if err != nil {
		return 0, err
	}
	if size > uint64(maxSize) {
		return 0, &protodelim.SizeTooLargeError{Size: size, MaxSize: uint64(maxSize)}
	}
	return int(size), nil
}

func (c *Conn) readMessageBody(message proto.Message, size int) error {
	encoded := make([]byte, size)
	if _, err := io.ReadFull(c, encoded); errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	return DecodeMessage(encoded, message)
}
