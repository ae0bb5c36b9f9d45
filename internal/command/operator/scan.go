package operator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/chunking"
)

// sourceScan hashes a directory in the background.
type sourceScan struct {
	options   chunking.Options
	startTime time.Time
	cancel    context.CancelFunc

	hashedBytes, totalBytes atomic.Int64
	measured                chan struct{} // closed once totalBytes is set

	finished chan struct{} // closed once source or err, and elapsed, are set
	elapsed  time.Duration
	source   *chunking.Source
	err      error
}

// startScan calls onFailure if the scan fails for a reason other than stop.
func startScan(ctx context.Context, directory string, options chunking.Options, onFailure func(error)) *sourceScan {
	ctx, cancel := context.WithCancel(ctx)
	scan := &sourceScan{options: options, startTime: time.Now(), cancel: cancel, measured: make(chan struct{}), finished: make(chan struct{})}
	closeMeasured := sync.OnceFunc(func() { close(scan.measured) })
	options.OnProgress = func(hashedBytes, totalBytes int64) {
		scan.hashedBytes.Store(hashedBytes)
		scan.totalBytes.Store(totalBytes)
		closeMeasured()
	}
	go func() {
		defer close(scan.finished)
		defer closeMeasured()
		if scan.source, scan.err = chunking.ScanDirectory(ctx, directory, options); scan.err == nil {
			scan.elapsed = time.Since(scan.startTime)
			scan.totalBytes.Store(scan.source.Manifest.GetSizeBytes())
		} else if ctx.Err() == nil {
			onFailure(scan.err)
		}
	}()
	return scan
}

// hasPieceSizeOf reports whether a scan with options would select the same piece size.
func (s *sourceScan) hasPieceSizeOf(options chunking.Options) bool {
	<-s.measured
	actual, actualErr := chunking.SelectPieceSize(s.totalBytes.Load(), s.options)
	expected, expectedErr := chunking.SelectPieceSize(s.totalBytes.Load(), options)
	return actualErr == nil && expectedErr == nil && actual == expected
}

func (s *sourceScan) waitForSource() (*chunking.Source, error) {
	<-s.finished
	return s.source, s.err
}

func (s *sourceScan) stop() {
	s.cancel()
	<-s.finished
}

func (s *sourceScan) describeProgress() string {
	return "Hashing: " + describeTransfer(s.hashedBytes.Load(), s.totalBytes.Load(), s.startTime)
}
