package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

// maxUnsentBytes keeps a slow connection from taking megabytes of early pieces
// into its socket buffer while the other connections send later ones.
const maxUnsentBytes = 256 << 10

// connection is one connection of a Client. A goroutine reads it continuously, so
// that a failure or silence also interrupts a blocked write.
type connection struct {
	conn      *transport.Conn
	callMutex sync.Mutex              // admits one outstanding request
	responses chan *uploadpb.Response // holds the response to the one outstanding request
	closed    chan struct{}           // closed once the reader has set err and exited
	err       error
	// reportedError is the failure that the origin has sent. It is set before the connection closes.
	reportedError atomic.Pointer[error]
	needsHashes   wakeup.Signal
	networkTime   time.Duration // at the last readNetworkTime
}

func dialConnection(ctx context.Context, dialer *transport.Dialer, address string, needsHashes wakeup.Signal) (*connection, error) {
	conn, err := dialer.DialStream(ctx, address, protocolName)
	if err != nil {
		return nil, err
	}
	if err := conn.SetUnsentLimit(maxUnsentBytes); err != nil {
		conn.Close()
		return nil, err
	}
	c := &connection{conn: conn, responses: make(chan *uploadpb.Response, 1), closed: make(chan struct{}), needsHashes: needsHashes}
	go func() {
		defer close(c.closed)
		var watchdog sync.WaitGroup
		defer watchdog.Wait()
		reading, stopReading := context.WithCancel(context.Background())
		defer stopReading()
		watchdog.Go(func() { c.interruptAfterSilence(reading) })
		defer conn.Close()
		for c.err == nil {
			c.err = c.readResponse()
		}
	}()
	return c, nil
}

// interruptAfterSilence fails the reader once no byte has arrived for silenceTimeout. A large response may take longer than that.
func (c *connection) interruptAfterSilence(ctx context.Context) {
	for wakeup.Sleep(ctx, heartbeatInterval/4) {
		if time.Duration(c.readTCPInfo().Last_data_recv)*time.Millisecond >= silenceTimeout {
			_ = c.conn.SetReadDeadline(time.Now()) // It fails only on a closed connection.
		}
	}
}

func (c *connection) readResponse() error {
	response := &uploadpb.Response{}
	switch err := c.conn.ReadMessage(response, maxResponseSize); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("no heartbeat for %s", silenceTimeout)
	case errors.Is(err, io.EOF):
		return errors.New("connection closed")
	case err != nil:
		return err
	}
	if failure := response.GetFailure(); failure != nil {
		err := errors.New(fleetstatus.EscapeText(failure.GetMessage()))
		if !failure.GetIsTransient() {
			err = &RefusedError{Message: err.Error()}
		}
		c.reportedError.Store(&err)
		return err
	}
	if response.GetNeedsHashes() {
		c.needsHashes.Notify()
	}
	if response.GetIsHeartbeat() {
		return nil
	}
	select {
	case c.responses <- response:
		return nil
	default:
		return errors.New("received a response without a request")
	}
}

// sendRequest writes request and the payload that follows it.
func (c *connection) sendRequest(request *uploadpb.Request, payload []byte) error {
	header, err := transport.AppendMessage(nil, request)
	if err != nil {
		return err
	}
	if c.conn.WriteBuffers(header, payload) != nil {
		<-c.closed // the reader fails too, and knows the cause
		return c.err
	}
	return nil
}

// callOrigin sends request and returns its response. Cancelling ctx closes the connection.
func (c *connection) callOrigin(ctx context.Context, request *uploadpb.Request, payload []byte) (*uploadpb.Response, error) {
	defer c.closeOnCancel(ctx)()
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	if c.sendRequest(request, payload) == nil {
		select {
		case response := <-c.responses:
			return response, nil
		case <-c.closed:
		}
	}
	return nil, c.explainFailure(ctx)
}

// flushPieces returns once the origin has handled every earlier request.
func (c *connection) flushPieces(ctx context.Context) error {
	_, err := c.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Flush{Flush: &uploadpb.Flush{}}}, nil)
	return err
}

// sendKeepalives returns once the connection is closed.
func (c *connection) sendKeepalives() {
	for {
		select {
		case <-time.After(keepaliveInterval):
			_ = c.flushPieces(context.Background()) // A failure closes the connection.
		case <-c.closed:
			return
		}
	}
}

// closeOnCancel closes the connection if ctx ends before stop is called.
func (c *connection) closeOnCancel(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { c.conn.Close() })
}

// explainFailure closes the connection and returns why it failed.
func (c *connection) explainFailure(ctx context.Context) error {
	c.close()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return c.err
}

func (c *connection) close() {
	c.conn.Close()
	<-c.closed
}
