package operator

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/terminal"
)

const (
	terminalRedrawInterval = 200 * time.Millisecond
	plainLineInterval      = 5 * time.Second
)

// progressPrinter writes permanent lines and one status line. A terminal has its
// status line redrawn; any other writer receives it periodically as plain text.
// It is safe for concurrent use. Write errors are ignored.
type progressPrinter struct {
	mutex      sync.Mutex
	writer     io.Writer
	isTerminal bool
	warnings   []string
}

func newProgressPrinter(writer io.Writer) *progressPrinter {
	return &progressPrinter{writer: writer, isTerminal: terminal.IsTerminal(writer)}
}

// printLinef writes a permanent line.
func (p *progressPrinter) printLinef(format string, args ...any) {
	p.eraseStatus()
	p.writeText(fleetstatus.EscapeText(fmt.Sprintf(format, args...)) + "\n")
}

// warnf writes a warning as a permanent line, and keeps it for ListWarnings.
func (p *progressPrinter) warnf(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	p.mutex.Lock()
	isRepeated := slices.Contains(p.warnings, text)
	if !isRepeated {
		p.warnings = append(p.warnings, text)
	}
	p.mutex.Unlock()
	if !isRepeated {
		p.printLinef("Warning: %s.", text)
	}
}

// ListWarnings returns the distinct warnings that the Operator has printed.
func (o *Operator) ListWarnings() []string {
	o.progress.mutex.Lock()
	defer o.progress.mutex.Unlock()
	return slices.Clone(o.progress.warnings)
}

// showStatus shows the result of describe, unless it is empty, until stop is called.
func (p *progressPrinter) showStatus(describe func() string) (stop func()) {
	interval := plainLineInterval
	if p.isTerminal {
		interval = terminalRedrawInterval
	}
	stopped := make(chan struct{})
	var drawing sync.WaitGroup
	drawing.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				p.drawStatus(fleetstatus.EscapeText(describe()))
			case <-stopped:
				p.eraseStatus()
				return
			}
		}
	})
	return func() {
		close(stopped)
		drawing.Wait()
	}
}

func (p *progressPrinter) drawStatus(status string) {
	if p.isTerminal {
		p.writeText(terminal.FormatLine(status))
	} else if status != "" {
		p.writeText(status + "\n")
	}
}

func (p *progressPrinter) eraseStatus() {
	if p.isTerminal {
		p.writeText(terminal.FormatLine(""))
	}
}

func (p *progressPrinter) writeText(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = io.WriteString(p.writer, text)
}

// describeTransfer returns, for example, "1.2 GB of 5.0 GB (24%), 610 MB/s".
func describeTransfer(doneBytes, totalBytes int64, startTime time.Time) string {
	return fmt.Sprintf("%s of %s (%d%%), %s/s", fleetstatus.FormatSize(doneBytes), fleetstatus.FormatSize(totalBytes),
		doneBytes*100/max(totalBytes, 1), fleetstatus.FormatSize(int64(float64(doneBytes)/time.Since(startTime).Seconds())))
}
