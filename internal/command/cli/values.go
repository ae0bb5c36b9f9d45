package cli

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// This file holds the types of flag values. Units ignore letter case and spaces.

func normalizeQuantity(text []byte) string {
	return strings.ToLower(strings.Join(strings.Fields(string(text)), ""))
}

// releaseName is a valid release name.
type releaseName string

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *releaseName) UnmarshalText(text []byte) error {
	*n = releaseName(text)
	return record.ValidateReleaseName(string(text))
}

// duration is a non-negative time.Duration.
type duration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(normalizeQuantity(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf("invalid duration %q: expected a number with a unit, such as 30s, 40m or 1h30m", text)
	}
	*d = duration(parsed)
	return nil
}

// byteSize is a number of bytes.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler. It refuses a comma, which
// may separate either decimals or thousands.
func (s *byteSize) UnmarshalText(text []byte) error {
	parsed, err := humanize.ParseBytes(normalizeQuantity(text))
	if err != nil || parsed > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("invalid size %q: expected a number with a unit, such as 64KiB or 1.5GB", text)
	}
	*s = byteSize(parsed)
	return nil
}

// spaceReserve is either a size or a percentage of a volume.
type spaceReserve struct {
	size    byteSize
	percent int64
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *spaceReserve) UnmarshalText(text []byte) error {
	*r = spaceReserve{}
	number, isPercentage := strings.CutSuffix(strings.TrimSpace(string(text)), "%")
	if !isPercentage {
		return r.size.UnmarshalText(text)
	}
	percent, err := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
	if err != nil || percent < 0 || percent >= 100 {
		return fmt.Errorf("invalid percentage %q: expected an integer from 0%% to 99%%", text)
	}
	r.percent = percent
	return nil
}

// bitRate is in bits per second. Zero is unlimited.
type bitRate int64

const (
	unlimitedRate = "unlimited"
	minBitRate    = 1e3
	maxBitRate    = 100e12
)

// bitRatePattern omits "bps", which means bytes per second to tc and bits per second to most people.
var bitRatePattern = regexp.MustCompile(`^(\d+(?:\.\d+)?)([kmgt]?)bits?(?:/s)?$`)

var bitRateFactors = map[string]float64{"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *bitRate) UnmarshalText(text []byte) error {
	normalized := normalizeQuantity(text)
	if normalized == unlimitedRate {
		*r = 0
		return nil
	}
	match := bitRatePattern.FindStringSubmatch(normalized)
	if match == nil {
		return fmt.Errorf("invalid rate %q: expected bits per second, such as 500Mbit or 1.5Gbit, or %s", text, unlimitedRate)
	}
	number, err := strconv.ParseFloat(match[1], 64)
	rate := math.Round(number * bitRateFactors[match[2]])
	if err != nil || rate < minBitRate || rate > maxBitRate {
		return fmt.Errorf("rate %q is outside the range of %s to %s; use pause to stop transfers, or %s to remove the cap",
			text, bitRate(minBitRate), bitRate(maxBitRate), unlimitedRate)
	}
	*r = bitRate(rate)
	return nil
}

func (r bitRate) String() string { return fleetstatus.FormatBitRate(int64(r)) }

// storeIfSet copies the rate to destination, unless r is nil.
func (r *bitRate) storeIfSet(destination *int64) {
	if r != nil {
		*destination = int64(*r)
	}
}
