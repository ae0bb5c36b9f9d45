// Package terminal detects a terminal and formats the text that redraws it.
package terminal

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// ECMA-48 and DEC control sequences.
const (
	moveHome        = "\x1b[H"
	eraseToLineEnd  = "\x1b[K"
	eraseBelow      = "\x1b[J"
	disableWrapping = "\x1b[?7l"
	enableWrapping  = "\x1b[?7h"
)

// GetHeight returns the number of rows of output, or 0 if it cannot be redrawn.
func GetHeight(output io.Writer) int {
	file, isFile := output.(*os.File)
	if !isFile || os.Getenv("TERM") == "dumb" {
		return 0
	}
	_, height, err := term.GetSize(int(file.Fd()))
	if err != nil {
		return 0
	}
	return height
}

// IsTerminal reports whether output can be redrawn.
func IsTerminal(output io.Writer) bool { return GetHeight(output) > 0 }

// FormatLine overwrites the current line with text, truncated to the width of the terminal.
func FormatLine(text string) string {
	return "\r" + eraseToLineEnd + disableWrapping + text + enableWrapping
}

// FormatErasure erases the last lineCount complete lines.
func FormatErasure(lineCount int) string { return fmt.Sprintf("\x1b[%dF", lineCount) + eraseBelow }

// FormatScreen overwrites the screen with the lines of text that fit. Clearing it first would flicker.
func FormatScreen(text string, height int) string {
	lines := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
	if visibleCount := max(height-2, 0); len(lines) > visibleCount+1 {
		lines = append(lines[:visibleCount], fmt.Sprintf("(%d more lines)", len(lines)-visibleCount))
	}
	return moveHome + disableWrapping + strings.Join(lines, eraseToLineEnd+"\n") + eraseToLineEnd + "\n" + enableWrapping + eraseBelow
}

// FormatBar returns a progress bar of width cells for fraction, which is clamped to the range of 0 to 1.
func FormatBar(fraction float64, width int) string {
	filledWidth := min(max(int(fraction*float64(width)), 0), width)
	return strings.Repeat("█", filledWidth) + strings.Repeat("░", width-filledWidth)
}
