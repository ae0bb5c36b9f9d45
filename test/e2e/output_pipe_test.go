package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// stalledWriter calls onFirstWrite during its first Write.
type stalledWriter struct {
	lockedBuffer

	onFirstWrite func()
}

func (w *stalledWriter) Write(data []byte) (int, error) {
	if w.String() == "" {
		w.onFirstWrite()
	}
	return w.lockedBuffer.Write(data)
}

func TestCaptureKeepsOutputThatIsUnreadAtItsDeadline(t *testing.T) {
	t.Parallel()
	stalled, resumed := make(chan struct{}), make(chan struct{})
	output := &stalledWriter{onFirstWrite: func() { close(stalled); <-resumed }}
	pipe := openOutputPipe(t, output)
	_, err := pipe.writer.WriteString("first ")
	require.NoError(t, err)
	<-stalled
	_, err = pipe.writer.WriteString("second")
	require.NoError(t, err)

	pipe.interruptCopy()
	close(resumed)
	pipe.drainAndClose()
	require.Equal(t, "first second", output.String())
}
