package fleetstatus

import (
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// FormatSize formats byteCount in decimal units.
func FormatSize(byteCount int64) string { return humanize.Bytes(uint64(max(byteCount, 0))) }

// FormatRate formats a rate in decimal units, and zero as "-".
func FormatRate(bytesPerSecond int64) string {
	if bytesPerSecond <= 0 {
		return "-"
	}
	return FormatSize(bytesPerSecond) + "/s"
}

// FormatBitRate formats a bandwidth cap, and zero as "unlimited".
func FormatBitRate(bitsPerSecond int64) string {
	if bitsPerSecond == 0 {
		return "unlimited"
	}
	return humanize.SI(float64(bitsPerSecond), "bit/s")
}

// FormatTimeRemaining formats Group.TimeRemaining, and zero as "-".
func FormatTimeRemaining(remaining time.Duration) string {
	if remaining <= 0 {
		return "-"
	}
	return remaining.String()
}

// FormatTime formats instant in UTC.
func FormatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02 15:04:05 UTC") }

// FormatPercentage rounds fraction down, so that only a complete download reads "100%".
func FormatPercentage(fraction float64) string { return strconv.Itoa(int(fraction*100)) + "%" }

// EscapeText replaces the non-printable runes of text with Go escape
// sequences, so that a name or reason cannot control a terminal.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}
