package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/support/wakeup"
)

const (
	// A stream is 16-bit audio at 16 kHz.
	frameBytes    = 3200
	frameInterval = 100 * time.Millisecond
	// maxRecordedStreamCount bounds the streams of one Load whose frames are recorded.
	maxRecordedStreamCount = 64

	uploadInterval = time.Second
	greedyBytes    = 256 << 10
)

// Load is the traffic from one host to another.
type Load struct {
	Dial func(ctx context.Context) (net.Conn, error)

	StreamBitsPerSecond, UploadBitsPerSecond float64
	GreedyFlowCount                          int
}

// Sample is one request. Its times are in microseconds, and Start counts from Recorder.Epoch.
type Sample struct {
	Start   int64 `json:"t"`
	Latency int64 `json:"l"`
}

// Samples are the completed requests, by kind.
type Samples struct {
	Frames  []Sample `json:"frames,omitempty"`
	Uploads []Sample `json:"uploads,omitempty"`
}

// ListLatencies returns, in milliseconds, the latencies of the samples that started in the interval from start to end.
func ListLatencies(samples []Sample, start, end time.Duration) (milliseconds []float64) {
	for _, sample := range samples {
		if sample.Start >= start.Microseconds() && sample.Start < end.Microseconds() {
			milliseconds = append(milliseconds, float64(sample.Latency)/1e3)
		}
	}
	return milliseconds
}

// Recorder collects the samples of any number of loads. It is safe for concurrent use.
type Recorder struct {
	Epoch time.Time

	mutex   sync.Mutex
	samples Samples
}

// GetSamples returns the samples so far.
func (r *Recorder) GetSamples() Samples {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Samples{Frames: slices.Clone(r.samples.Frames), Uploads: slices.Clone(r.samples.Uploads)}
}

// AddSamples records samples that count from the same Epoch.
func (r *Recorder) AddSamples(samples Samples) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples.Frames, r.samples.Uploads = append(r.samples.Frames, samples.Frames...), append(r.samples.Uploads, samples.Uploads...)
}

// buildSample returns the sample of a request that has just been answered.
func (r *Recorder) buildSample(start time.Time) Sample {
	return Sample{Start: start.Sub(r.Epoch).Microseconds(), Latency: time.Since(start).Microseconds()}
}

// SendRequests generates the load until ctx ends or a connection fails.
func (l Load) SendRequests(ctx context.Context, recorder *Recorder) error {
	group, groupCtx := errgroup.WithContext(ctx)
	startConnection := func(send func(net.Conn) error) {
		group.Go(func() error {
			connection, err := l.Dial(groupCtx)
			if err != nil {
				return err
			}
			defer connection.Close()
			defer context.AfterFunc(groupCtx, func() { connection.Close() })()
			return send(connection)
		})
	}
	for index := range int(math.Round(l.StreamBitsPerSecond / 8 * frameInterval.Seconds() / frameBytes)) {
		startConnection(func(connection net.Conn) error {
			return sendFrames(groupCtx, connection, func(start time.Time) {
				if index < maxRecordedStreamCount {
					recorder.AddSamples(Samples{Frames: []Sample{recorder.buildSample(start)}})
				}
			})
		})
	}
	for range l.GreedyFlowCount {
		startConnection(sendGreedily)
	}
	upload := buildRequest(int(l.UploadBitsPerSecond / 8 * uploadInterval.Seconds()))
	for delay := rand.N(uploadInterval); l.UploadBitsPerSecond > 0 && wakeup.Sleep(groupCtx, delay); delay = uploadInterval {
		start := time.Now()
		startConnection(func(connection net.Conn) error {
			err := sendRequest(connection, upload)
			if err == nil {
				recorder.AddSamples(Samples{Uploads: []Sample{recorder.buildSample(start)}})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		return fmt.Errorf("send the service's traffic: %w", err)
	}
	return nil
}

// buildRequest returns a request of sizeBytes, its length field included.
func buildRequest(sizeBytes int) []byte {
	request := make([]byte, max(sizeBytes, lengthBytes))
	binary.BigEndian.PutUint32(request, uint32(len(request)-lengthBytes))
	return request
}

// sendRequest returns once the response has arrived.
func sendRequest(connection net.Conn, request []byte) error {
	if _, err := connection.Write(request); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

// sendFrames sends one stream, and calls record with the start of each frame once it is answered.
// A frame that waits for its predecessor's response starts when it was due.
func sendFrames(ctx context.Context, connection net.Conn, record func(start time.Time)) error {
	frame := buildRequest(frameBytes)
	for due := time.Now().Add(rand.N(frameInterval)); ; due = due.Add(frameInterval) {
		start := due
		if delay := time.Until(due); delay > 0 {
			wakeup.Sleep(ctx, delay)
			start = time.Now()
		}
		if err := sendRequest(connection, frame); err != nil {
			return err
		}
		record(start)
	}
}

// sendGreedily never reads the responses, which are too few to fill a socket buffer.
func sendGreedily(connection net.Conn) error {
	for request := buildRequest(greedyBytes); ; {
		if _, err := connection.Write(request); err != nil {
			return err
		}
	}
}
