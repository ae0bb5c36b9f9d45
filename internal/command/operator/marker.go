package operator

import (
	"fmt"
	"os"
	"path/filepath"

	"rackswarm/internal/support/durable"
)

// Trackers that have all lost their disks, and that no node with a record reaches, cannot
// tell their fleet from a new one. A marker file in the credentials directory lets an operator tell.
const (
	markerFileName = "fleet-started"
	markerContent  = "A command with these credentials has changed the fleet.\n"
	markerMode     = 0o644
)

func (o *Operator) getMarkerPath() string {
	return filepath.Join(o.credentials.GetDirectory(), markerFileName)
}

func (o *Operator) hasMarker() bool {
	_, err := os.Stat(o.getMarkerPath())
	return err == nil
}

// writeMarker records that the fleet has a committed record.
func (o *Operator) writeMarker() {
	if !o.hasMarker() {
		_ = durable.WriteFile(o.getMarkerPath(), []byte(markerContent), markerMode) // The directory may be read-only.
	}
}

// checkFleetIsNew returns an error if the marker shows that trackers without a group or a server have lost their records.
func (o *Operator) checkFleetIsNew() error {
	if !o.hasMarker() {
		return nil
	}
	return fmt.Errorf("the trackers lack the fleet's records, and no server has registered to supply them; "+
		"start the servers, or delete %s if this is a new fleet with the same credentials", o.getMarkerPath())
}
