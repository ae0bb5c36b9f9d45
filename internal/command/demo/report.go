package demo

import (
	"fmt"
	"io"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/terminal"
)

const progressBarWidth = 12

// progressDisplay shows one progress bar per server on a terminal, and one
// line per change elsewhere.
type progressDisplay struct {
	output     io.Writer
	isTerminal bool
	previous   string
}

func (d *progressDisplay) showStatus(status *fleetstatus.Fleet) {
	var text strings.Builder
	for _, site := range status.Channels[0].Target.Children {
		for _, rack := range site.Children {
			fmt.Fprintf(&text, "  %s %4s", rack.Location, fleetstatus.FormatPercentage(rack.GetFraction()))
			if !d.isTerminal {
				continue
			}
			for _, server := range rack.Servers {
				text.WriteString("  " + terminal.FormatBar(server.GetFraction(), progressBarWidth))
			}
			text.WriteString("\n")
		}
	}
	current := strings.TrimSuffix(text.String(), "\n") + "\n"
	if current == d.previous {
		return
	}
	if d.isTerminal && d.previous != "" {
		fmt.Fprint(d.output, terminal.FormatErasure(strings.Count(d.previous, "\n")))
	}
	d.previous = current
	fmt.Fprint(d.output, current)
}

// formatResult describes a rollout whose files have been verified.
func formatResult(status *fleetstatus.Fleet, elapsed time.Duration) string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nVerified: %d servers activated %s in %.1f s, and their files match the source byte for byte.\n",
		len(status.Servers), releaseName, elapsed.Seconds())
	fmt.Fprintf(&text, "Copies of the release that entered each rack (%d with one download per server):\n", serversPerRack)
	for _, link := range status.Links {
		if link.Kind == fleetstatus.LinkRackIngress {
			fmt.Fprintf(&text, "  %s %.2f\n", link.To, link.Copies)
		}
	}
	return text.String()
}
