package terminal

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScreenFitsTerminalHeight(t *testing.T) {
	screen := FormatScreen(strings.Repeat("line\n", 30), 10)
	require.Equal(t, 9, strings.Count(screen, "\n"))
	require.Contains(t, screen, "(22 more lines)")
}

func TestLineOverwritesThePreviousOneWithoutWrapping(t *testing.T) {
	require.Equal(t, "\r\x1b[K\x1b[?7lHashing\x1b[?7h", FormatLine("Hashing"))
}

func TestBarClampsFraction(t *testing.T) {
	for fraction, expected := range map[float64]string{-1: "░░░░", 0.5: "██░░", 0.99: "███░", 2: "████"} {
		require.Equal(t, expected, FormatBar(fraction, 4))
	}
}
