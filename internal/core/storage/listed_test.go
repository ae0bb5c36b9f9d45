package storage

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// Each case reaches another of the paths that delete or overwrite the files of a closed release.
func TestListedReleaseIsDeletedOnlyAfterItsCheck(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	original := newModelFixture(1).content
	fix := newFixture(content{"a.bin": replacePiece(original["a.bin"], 20), "b.bin": original["b.bin"]})
	for name, test := range map[string]struct {
		entry         retention.Entry
		next          *fixture
		headroomBytes int64
	}{
		"eviction of a rollback release": {entry: retention.Entry{Class: retention.ClassRollback}, next: newModelFixture(3)},
		"eviction of history":            {entry: retention.Entry{Class: retention.ClassHistory}, next: newModelFixture(3)},
		"takeover by a fix":              {entry: retention.Entry{Class: retention.ClassHistory, IsSurplus: true}, next: fix},
		"surplus":                        {entry: retention.Entry{Class: retention.ClassHistory, IsSurplus: true}},
		"headroom":                       {entry: retention.Entry{Class: retention.ClassHistory}, headroomBytes: modelSize},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk(t, 2.5)
			test.entry.ID, test.entry.IsListed = disk.evictable.id, true
			policy := retention.Policy{Entries: []retention.Entry{test.entry}, CacheDeadline: time.Unix(1, 0), NextReleaseBytes: test.headroomBytes}
			if test.next != nil {
				policy.Entries = append(policy.Entries, retention.Entry{ID: test.next.digest, Class: retention.ClassPinned})
			}
			disk.SetPolicy(policy)
			for _, refusal := range []error{errors.New("no origin has it"), retention.ErrCheckPending} {
				disk.SetDeletionCheck(func(context.Context, manifest.Digest) error { return refusal })
				if require.NoError(t, disk.Collect(t.Context())); test.next != nil {
					_, err := disk.OpenRelease(t.Context(), test.next.digest, test.next.manifest, func() {})
					require.ErrorIs(t, err, ErrDiskFull)
					require.ErrorIs(t, err, refusal)
				}
				requireTree(t, disk.evictable.directory, disk.evictable.fixture)
			}
			disk.SetDeletionCheck(func(context.Context, manifest.Digest) error { return nil })
			if test.next != nil {
				installRelease(t, disk.Store, test.next)
			} else {
				require.NoError(t, disk.Collect(t.Context()))
			}
			require.NoDirExists(t, disk.evictable.directory)
		})
	}
}

func TestHistoryStaysWhileItLeavesRoomForTheNextRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDisk(t, 3.5)
	entry := retention.Entry{ID: disk.evictable.id, Class: retention.ClassHistory, IsListed: true}
	disk.SetPolicy(retention.Policy{Entries: []retention.Entry{entry}, CacheDeadline: time.Now().Add(time.Hour), NextReleaseBytes: modelSize})
	require.NoError(t, disk.Collect(t.Context()))
	requireTree(t, disk.evictable.directory, disk.evictable.fixture)
}
