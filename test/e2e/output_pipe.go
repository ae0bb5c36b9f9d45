package e2e

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// lockedBuffer is a buffer that a process writes while the test reads it.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// outputPipe copies the output of a process to destination. Unlike exec.Cmd.WaitDelay,
// it discards nothing that a stalled test process has yet to read when that process exits.
type outputPipe struct {
	tb             testing.TB
	destination    io.Writer
	reader, writer *os.File
	copier         sync.WaitGroup
}

func openOutputPipe(tb testing.TB, destination io.Writer) *outputPipe {
	tb.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(tb, err)
	pipe := &outputPipe{tb: tb, destination: destination, reader: reader, writer: writer}
	pipe.copier.Go(func() {
		_, err := io.Copy(destination, reader)
		assert.ErrorIs(tb, err, os.ErrDeadlineExceeded)
	})
	return pipe
}

func (p *outputPipe) interruptCopy() {
	assert.NoError(p.tb, p.reader.SetReadDeadline(time.Now()))
}

// drainAndClose copies the unread bytes. It awaits no descendant that has inherited the pipe, such as a hook.
func (p *outputPipe) drainAndClose() {
	p.interruptCopy()
	p.copier.Wait()
	deadlineErr := p.reader.SetReadDeadline(time.Time{})
	unreadBytes, countErr := unix.IoctlGetUint32(int(p.reader.Fd()), unix.TIOCINQ)
	_, copyErr := io.CopyN(p.destination, p.reader, int64(unreadBytes))
	assert.NoError(p.tb, errors.Join(deadlineErr, countErr, copyErr, p.writer.Close(), p.reader.Close()))
}
