package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"rackswarm/internal/core/events"
)

// A recovery may have lost the event of --after. The follower's file then shows where to resume.

// maxResumedBytes limits how much of the end of its file a follower reads. That is several times a tracker's log.
const maxResumedBytes = 256 << 20

// readPrintedIDs returns the IDs and the subjects of the events at the end of output, or nil unless that is a regular file with content.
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
			isPrinted[event.ID], isPrinted[events.GetSubject(event.ID)] = true, true
		}
	}
}
