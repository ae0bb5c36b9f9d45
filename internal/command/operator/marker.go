package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

const markerMode = 0o644

// historyMarker is a file in the credentials directory with a line "FLEET_ID GROUP_ID ADDRESS..." for each tracker
// group that has committed a record for it. Trackers that have lost their disks cannot tell their fleet from a new one.
// credentials.Init creates it as a durable.InodeFile, which reveals a copy from before the first command.
type historyMarker struct {
	directory string // empty if there is none
	fleetID   string
}

func (m historyMarker) getPath() string {
	return filepath.Join(m.directory, credentials.HistoryMarkerFile)
}

func (m historyMarker) readLines() []string {
	if m.directory == "" {
		return nil
	}
	content, _ := os.ReadFile(m.getPath()) // A copy of the credentials may lack the file.
	return slices.Collect(strings.Lines(string(content)))
}

func (m historyMarker) isGroupLine(line string) bool { return strings.HasPrefix(line, m.fleetID) }

// addGroup replaces the line of group. It creates no file, which would be a consent.
func (m historyMarker) addGroup(group record.TrackerGroup) {
	if _, err := os.Stat(m.getPath()); err != nil {
		return
	}
	prefix := fmt.Sprintf("%s %016x ", m.fleetID, group.ID)
	if lines, line := m.readLines(), prefix+strings.Join(group.Addresses, " ")+"\n"; m.directory != "" && !slices.Contains(lines, line) {
		others := slices.DeleteFunc(lines, func(other string) bool { return strings.HasPrefix(other, prefix) || !m.isGroupLine(other) })
		_ = durable.WriteFile(m.getPath(), []byte(line+strings.Join(others, "")), markerMode) // The directory may be read-only.
	}
}

// checkTrackersAreNew returns an error if one of the trackers has been a member of a group.
func (m historyMarker) checkTrackersAreNew(found *trackerDiscovery) error {
	for _, line := range m.readLines() {
		for _, tracker := range slices.Concat(found.answered, found.unreachable) {
			if m.isGroupLine(line) && slices.ContainsFunc(strings.Fields(line), tracker.HasAddress) {
				return fmt.Errorf("tracker %s has had records, so %w; wait until the fleet's servers have reconnected, or empty %s if this is a new fleet",
					tracker.Addresses[0], errMayHaveHistory, m.getPath())
			}
		}
	}
	return nil
}

// checkConsent returns an error unless the file lets a command other than "trackers init" form a fleet. A copy from before
// the first command never does, since it cannot tell what its original has done. Once it has a group, a server must have registered too.
func (m historyMarker) checkConsent(hasServers bool) error {
	content, err := os.ReadFile(m.getPath())
	isUnused := strings.TrimSpace(string(content)) == "" || durable.InodeFile(m.getPath()).IsOriginal()
	if m.directory != "" && (err != nil || !isUnused && (!hasServers || !slices.ContainsFunc(m.readLines(), m.isGroupLine))) {
		return fmt.Errorf("%s shows no consent to a new fleet: another copy of these keys may have been used, so %w; %s", m.getPath(), errMayHaveHistory, formationAdvice)
	}
	return nil
}
