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

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
	"rackswarm/internal/support/wakeup"
)

// connection is the control connection of a Client. A goroutine reads it continuously, so
// that a failure or silence also interrupts a blocked write.
type connection struct {
	conn      *transport.Conn
	callMutex sync.Mutex              // admits one outstanding request
	responses chan *uploadpb.Response // holds the response to the one outstanding request
	closed    chan struct{}           // closed once the reader has set err and exited
	err       error
	// reportedError is the failure that the origin has sent. It is set before the connection closes.
	reportedError atomic.Pointer[error]
	isSendStalled atomic.Bool
	needsHashes   wakeup.Signal
}

func dialConnection(ctx context.Context, dialer *transport.Dialer, address string, needsHashes wakeup.Signal) (*connection, error) {
	conn, err := dialer.DialStream(ctx, address, protocolName)
	if err != nil {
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
// It also does so if heartbeats arrive but sent bytes do not, as on a path that drops large packets.
func (c *connection) interruptAfterSilence(ctx context.Context) {
	for sending := (sendProgress{changeTime: time.Now()}); wakeup.Sleep(ctx, heartbeatInterval/4); {
		info := readTCPInfo(c.conn)
		if sending.isStalled(&info, time.Now()) {
			c.isSendStalled.Store(true)
		}
		if c.isSendStalled.Load() || time.Duration(info.Last_data_recv)*time.Millisecond >= silenceTimeout {
			_ = c.conn.SetReadDeadline(time.Now()) // It fails only on a closed connection.
		}
	}
}

// sendProgress follows the acknowledgments of a connection. TCP_USER_TIMEOUT would also
// end one whose receive window is closed, as it is while the origin holds a piece back.
type sendProgress struct {
	acknowledgedBytes uint64
	changeTime        time.Time
}

// isStalled reports whether bytes within the receive window have been unacknowledged for acknowledgmentTimeout.
func (p *sendProgress) isStalled(info *unix.TCPInfo, now time.Time) bool {
	if info.Unacked == 0 || info.Snd_wnd == 0 || info.Bytes_acked != p.acknowledgedBytes {
		p.acknowledgedBytes, p.changeTime = info.Bytes_acked, now
	}
	return now.Sub(p.changeTime) >= acknowledgmentTimeout
}

func (c *connection) readResponse() error {
	response := &uploadpb.Response{}
	switch err := c.conn.ReadMessage(response, maxResponseSize); {
	case c.isSendStalled.Load():
		return errSendStalled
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
			digests, _ := decodeFirstDigests(failure.GetDeletionDigests(), len(failure.GetDeletionDigests())) // An invalid list proposes nothing.
			err = &RefusedError{Message: err.Error(), DeletionDigests: digests, SpareBytes: failure.GetSpareBytes()}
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

// sendPing returns once the origin has handled every earlier request.
func (c *connection) sendPing(ctx context.Context) error {
	_, err := c.callOrigin(ctx, &uploadpb.Request{Kind: &uploadpb.Request_Ping{Ping: &uploadpb.Ping{}}}, nil)
	return err
}

// sendKeepalives returns once the connection is closed.
func (c *connection) sendKeepalives() {
	for {
		select {
		case <-time.After(keepaliveInterval):
			_ = c.sendPing(context.Background()) // A failure closes the connection.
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
