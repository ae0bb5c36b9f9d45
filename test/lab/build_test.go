package lab

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockOverlaySkewsOnlyTheWallClock(t *testing.T) {
	directory := t.TempDir()
	overlayPath, err := writeClockOverlay(t.Context(), filepath.Join(directory, "program"))
	require.NoError(t, err)
	sourcePath := filepath.Join(directory, "main.go")
	source := `package main; import "time"; func main() { now := time.Now(); println(now.Unix(), int(time.Since(now).Hours())) }`
	require.NoError(t, os.WriteFile(sourcePath, []byte(source), 0o600))

	command := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlayPath, sourcePath)
	command.Env = append(os.Environ(), "CGO_ENABLED=0", ClockOffsetVariable+"=-6h")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	var wallSeconds, elapsedHours int64
	_, err = fmt.Sscan(string(output), &wallSeconds, &elapsedHours)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(-6*time.Hour), time.Unix(wallSeconds, 0), time.Hour)
	require.Zero(t, elapsedHours)
}
