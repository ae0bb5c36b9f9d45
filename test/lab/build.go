package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// ClockOffsetVariable holds a duration that a binary built with clock skew adds to its wall clock.
const ClockOffsetVariable = "LAB_CLOCK_OFFSET"

// skewedNow replaces time.Now. Linux has no namespace for the wall clock, and Go
// reads it without the C library, so only a rebuild can skew one process.
const skewedNow = `
var labClockOffset = func() int64 {
	text, _ := syscall.Getenv("` + ClockOffsetVariable + `")
	offset, _ := ParseDuration(text)
	return int64(offset / Second)
}()

func Now() Time {
	now := unskewedNow()
	monotonic := now.ext
	now.addSec(labClockOffset)
	now.setMono(monotonic)
	return now
}
`

// BuildProduct compiles rackswarm from the checkout that holds the working directory.
func BuildProduct(ctx context.Context, outputPath string, hasClockSkew bool) error {
	args := []string{"build", "-o", outputPath}
	if hasClockSkew {
		overlayPath, err := writeClockOverlay(ctx, outputPath)
		if err != nil {
			return fmt.Errorf("prepare a build with clock skew: %w", err)
		}
		args = append(args, "-overlay", overlayPath)
	}
	command := exec.CommandContext(ctx, "go", append(args, "rackswarm/cmd/rackswarm")...)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build rackswarm (run the lab inside the checkout, or pass --binary): %w: %s", err, output)
	}
	return nil
}

// writeClockOverlay writes a patched package time, and the overlay file that
// selects it, to files whose paths start with pathPrefix.
func writeClockOverlay(ctx context.Context, pathPrefix string) (overlayPath string, err error) {
	packageDirectory, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", "time").Output()
	if err != nil {
		return "", err
	}
	originalPath := filepath.Join(string(bytes.TrimSpace(packageDirectory)), "time.go")
	source, err := os.ReadFile(originalPath)
	if err != nil {
		return "", err
	}
	// A failed replacement declares Now twice, which the compiler reports.
	source = bytes.Replace(source, []byte("\nfunc Now() Time {"), []byte("\nfunc unskewedNow() Time {"), 1)
	source = bytes.Replace(source, []byte("\nimport ("), []byte("\nimport (\n\t\"syscall\""), 1)
	patchedPath, overlayPath := pathPrefix+".time.go", pathPrefix+".overlay.json"
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: patchedPath}})
	return overlayPath, errors.Join(err, os.WriteFile(patchedPath, append(source, skewedNow...), 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}
