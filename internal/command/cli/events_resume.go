package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"rackswarm/internal/core/events"
)

// Trackers that have lost their disks record the same events in another order. So the ID
// of --after does not separate the printed events from the others, and only the follower's file does.

// maxResumedBytes limits how much of the end of its file a follower reads. That is several times a tracker's log.
const maxResumedBytes = 256 << 20

// readPrintedIDs returns the IDs of the events at the end of output, or nil unless that is a regular file with content.
func readPrintedIDs(output io.Writer) (isPrinted map[string]bool, err error) {
	appended, hasDescriptor := output.(*os.File)
	_, size, isFile := statRegularFile(output)
	if !hasDescriptor || !isFile || size == 0 {
		return nil, nil
	}
	file, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", appended.Fd())) // The shell has opened it only for writing.
	if err != nil {
		return nil, err
	}
	defer file.Close()
	isPrinted = map[string]bool{}
	lines := bufio.NewReader(io.NewSectionReader(file, max(0, size-maxResumedBytes), maxResumedBytes))
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return isPrinted, nil
		} else if err != nil {
			return nil, err
		}
		var event struct{ ID string }
		if json.Unmarshal(line, &event) == nil {
			isPrinted[event.ID] = true
		}
	}
}

// listUnprintedEvents returns those of earlier that follow a printed one, and are not printed. earlier are the retained events up to that of --after.
func listUnprintedEvents(earlier []*events.Event, isPrinted map[string]bool) (unprinted []*events.Event) {
	firstIndex := slices.IndexFunc(earlier, func(event *events.Event) bool { return isPrinted[event.ID] })
	for index := firstIndex; firstIndex >= 0 && index < len(earlier); index++ {
		event := earlier[index]
		// The follower has already checked the predecessors of a printed event, when the trackers may still have had them.
		isCheckedGap := index+1 < len(earlier) && event.IsGapBefore(earlier[index+1]) && isPrinted[earlier[index+1].ID]
		if !isPrinted[event.ID] && !isCheckedGap {
			unprinted = append(unprinted, event)
		}
	}
	return unprinted
}
