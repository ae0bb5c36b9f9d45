package tracker

import (
	"context"
	"errors"
	"time"

	"rackswarm/internal/format/trackerpb"
)

const (
	fileName = "tracker.pb"
	// saveInterval bounds what a crash loses of the link counters, and of the last report of a node that
	// stays down. The file has the membership too, until the tracker has a log.
	saveInterval = time.Second
	// saveGapPerNode extends it in a large fleet, while only reports and ephemeral entries change.
	saveGapPerNode = time.Millisecond
)

func (t *Tracker) loadState() error {
	var file trackerpb.TrackerFile
	err := trackerpb.ReadFile(t.filePath, &file)
	if err != nil && !errors.Is(err, trackerpb.ErrCorruptFile) {
		return err
	}
	table, tableError := decodeTable(file.GetMembership())
	if tableError == nil {
		tableError = t.replica.mergeTable(table)
	}
	if err := errors.Join(err, tableError); err != nil {
		t.logger.Warn("tracker state is damaged; it will be restored from the nodes", "error", err)
	}
	for _, saved := range file.GetReports() {
		loaded := &report{details: saved.GetDetails(), progress: saved.GetProgress(), activations: decodeActivations(saved.GetDetails(), nil, time.Time{})}
		t.getOrCreateNode(saved.GetName()).lastReport = loaded
		_ = t.reserveReport(loaded, reportHolder{name: saved.GetName()}, reportSize{}.withParts(nil, loaded.details, loaded.progress)) // It discards what does not fit.
	}
	t.observation.links.decode(&file)
	return nil
}

func (t *Tracker) runSaver(ctx context.Context) {
	ticker := time.NewTicker(saveInterval)
	defer ticker.Stop()
	var previousError error
	var savedAt time.Time
	var savedVersion uint64
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		t.ledger.RetryStore()
		t.mutex.Lock()
		version := t.replica.GetLastingVersion()
		t.mutex.Unlock()
		if previousError == nil && version == savedVersion && time.Since(savedAt) < t.scaleByNodeCount(saveGapPerNode) {
			continue
		}
		savedAt, savedVersion = time.Now(), version
		err := t.save()
		if err != nil && previousError == nil {
			t.logger.Error("tracker state not saved; retrying", "error", err)
		}
		previousError = err
	}
}

// save returns once every change that preceded the call is durable.
func (t *Tracker) save() error {
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	file := t.takeDirtyState()
	if file == nil {
		return nil
	}
	err := trackerpb.WriteFile(t.filePath, file)
	if err != nil {
		t.mutex.Lock()
		t.isDirty = true
		t.mutex.Unlock()
	}
	return err
}

// takeDirtyState returns the state to save, or nil if the file is up to date.
func (t *Tracker) takeDirtyState() *trackerpb.TrackerFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDirty {
		return nil
	}
	t.isDirty = false
	file := &trackerpb.TrackerFile{FormatVersion: trackerpb.FileFormatVersion}
	if view := t.group.GetView(); !view.HasLog || view.HasLostDisk {
		file.Membership = t.replica.ListChanges(0)
	}
	for name, known := range t.nodes {
		if !t.replica.IsRemoved(name) {
			file.Reports = append(file.Reports, &trackerpb.LastReport{Name: name, Details: known.lastReport.details, Progress: known.lastReport.progress})
		}
	}
	file.Links, file.Releases = t.observation.links.encode()
	return file
}
