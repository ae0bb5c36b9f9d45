package operator

import (
	"context"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/chunking"
)

// sourceScan hashes a directory in the background.
type sourceScan struct {
	startTime time.Time
	cancel    context.CancelFunc

	hashedBytes, totalBytes atomic.Int64

	finished chan struct{} // closed once source or err, and elapsed, are set
	elapsed  time.Duration
	source   *chunking.Source
	err      error
}

// startScan calls onFailure if the scan fails for a reason other than stop.
func startScan(ctx context.Context, directory string, options chunking.Options, onFailure func(error)) *sourceScan {
	ctx, cancel := context.WithCancel(ctx)
	scan := &sourceScan{startTime: time.Now(), cancel: cancel, finished: make(chan struct{})}
	options.OnProgress = func(hashedBytes, totalBytes int64) {
		scan.hashedBytes.Store(hashedBytes)
		scan.totalBytes.Store(totalBytes)
	}
	go func() {
		defer close(scan.finished)
		if scan.source, scan.err = chunking.ScanDirectory(ctx, directory, options); scan.err == nil {
			scan.elapsed = time.Since(scan.startTime)
			scan.totalBytes.Store(scan.source.Manifest.GetSizeBytes())
		} else if ctx.Err() == nil {
			onFailure(scan.err)
		}
	}()
	return scan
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
