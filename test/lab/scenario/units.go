package scenario

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Rate is a link rate in bits per second, written as "20Mbit".
type Rate int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error {
	number, hasUnit := strings.CutSuffix(strings.ToLower(strings.TrimSpace(string(text))), "bit")
	bitsPerSecond, err := humanize.ParseBytes(number)
	if !hasUnit || err != nil || bitsPerSecond > math.MaxInt64 {
		return fmt.Errorf("rate %q: expected a number and a unit, such as 20Mbit", text)
	}
	*r = Rate(bitsPerSecond)
	return nil
}

// String returns the rate with a decimal prefix.
func (r Rate) String() string { return humanize.SIWithDigits(float64(r), 3, "bit") }

func (r Rate) computeDuration(sizeBytes int64) time.Duration {
	return time.Duration(8 * float64(sizeBytes) / float64(r) * float64(time.Second))
}

// Size is a number of bytes, written as "100MB" or "64KiB".
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	byteCount, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf("size %q: expected a number and a unit, such as 100MB", text)
	}
	*s = Size(byteCount)
	return nil
}

// Duration is a time.Duration written as "50ms".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(strings.TrimSpace(string(text)))
	return err
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }
