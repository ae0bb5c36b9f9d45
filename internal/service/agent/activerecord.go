package agent

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// getActiveRecordPath returns the file with a signed record that names the active release of channel.
func getActiveRecordPath(stateDirectory, channel string) string {
	return filepath.Join(stateDirectory, "active-"+channel+".record")
}

// findRelease returns a matching committed release of channel in stored, or nil. stored may be nil.
func findRelease(stored *record.Record, channel string, isMatch func(*record.Release) bool) *record.Release {
	state := stored.GetState().GetChannel(channel)
	releases := append(state.ListEarlierRollbacks(), state.Active, state.Staged, state.ReplacedRollback)
	for index := range state.Recent {
		releases = append(releases, &state.Recent[index])
	}
	for index := range state.EarlierCanaries {
		releases = append(releases, &state.EarlierCanaries[index].Release)
	}
	for index := range state.PastRollouts {
		releases = append(releases, &state.PastRollouts[index].Release)
	}
	for _, release := range record.ListContents(releases...) {
		if release != nil && isMatch(release) {
			return release
		}
	}
	return nil
}

// findRecord returns the last record of history for which findRelease succeeds, or nil.
func findRecord(history []*record.Entry, channel string, isMatch func(*record.Release) bool) *record.Record {
	for _, entry := range slices.Backward(history) {
		if stored := entry.Load(); findRelease(stored, channel, isMatch) != nil {
			return stored
		}
	}
	return nil
}

// loadPreservedRecord returns the record at getActiveRecordPath, or nil if that is absent or invalid.
func loadPreservedRecord(stateDirectory, channel string, verifier *record.Verifier) *record.Record {
	envelope, _ := os.ReadFile(getActiveRecordPath(stateDirectory, channel)) // An absent file fails its verification.
	preserved, _ := verifier.Verify(envelope)
	return preserved
}

// preserveActiveRecords copies a record of each active release once the newest record omits that, and so before the
// ledger prunes it, until ctx ends. A cordoned or halted server can run a release for longer than the ledger remembers.
func (r *reconciler) preserveActiveRecords(ctx context.Context, ledger *record.Ledger, trusted *credentials.Credentials) {
	stateDirectory, savedIDs := r.store.GetStateDirectory(), map[string]manifest.Digest{}
	activeIDs := r.store.ListActive() // also of the channels to which the server no longer subscribes
	var lastChannel string
	for ctx.Err() == nil {
		changed, verifier := ledger.WatchChanges(), record.NewVerifier(trusted)
		for _, planned := range r.plan.Load().channels {
			activeIDs[planned.needs.Name] = planned.linkedID
		}
		for channel, id := range activeIDs {
			isActive := func(release *record.Release) bool { return release.GetID() == id }
			if newest := ledger.GetNewest(); newest == nil || id == (manifest.Digest{}) || savedIDs[channel] == id || findRelease(newest, channel, isActive) != nil {
				continue
			}
			isPreservedFor := func(name string) bool {
				return findRelease(loadPreservedRecord(stateDirectory, name, verifier), channel, isActive) != nil
			}
			// One record names the active releases of most channels, and may have megabytes.
			path := getActiveRecordPath(stateDirectory, channel)
			if !isPreservedFor(channel) && (!isPreservedFor(lastChannel) || replaceByLink(getActiveRecordPath(stateDirectory, lastChannel), path) != nil) {
				if stored := findRecord(ledger.ListEntries(), channel, isActive); stored != nil && durable.WriteFile(path, stored.Envelope, 0o600) != nil {
					continue // The next record causes another attempt.
				}
			}
			savedIDs[channel], lastChannel = id, channel
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func replaceByLink(sourcePath, path string) error {
	_ = os.Remove(path) // os.Link reports a remaining file.
	return errors.Join(os.Link(sourcePath, path), durable.SyncDirectory(filepath.Dir(path)))
}

// findSignedRelease is findRelease for the ledger and the preserved record of channel. It changes nothing.
func findSignedRelease(stateDirectory, channel string, trusted *credentials.Credentials, isMatch func(*record.Release) bool) (*record.Release, error) {
	history, err := record.ReadEntries(filepath.Join(stateDirectory, ledgerDirectoryName), trusted)
	stored := cmp.Or(findRecord(history, channel, isMatch), loadPreservedRecord(stateDirectory, channel, record.NewVerifier(trusted)))
	return findRelease(stored, channel, isMatch), err
}
