package chunking

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
)

// Subtree is a Bucket that may be a directory below others.
type Subtree interface {
	// ListEnclosingObjects returns the objects called name in the directories above, as far as the caller may
	// list those. Each key starts with one "../" for each level, and is valid for Bucket.ReadObject.
	ListEnclosingObjects(ctx context.Context, name string) ([]Object, error)
}

// checkUnlistedCheckpoints refuses a source with files of an uncommitted Orbax checkpoint, whose metadata is above the source or is excluded.
// objects has every object of the source by its path, and included the paths that are not excluded.
func (b bucketTree) checkUnlistedCheckpoints(ctx context.Context, objects map[string]Object, included pathSet) error {
	unlisted := map[string]Object{}
	for key, object := range objects {
		if name, directory := path.Base(key), path.Dir(key); name == orbaxMetadataName || name == orbaxCommitName {
			if _, isIncluded := included[key]; (!isIncluded || name == orbaxCommitName) && (directory == "." || included[directory]) {
				unlisted[key] = object
			}
		}
	}
	addEnclosing := func(name string) error {
		subtree, isSubtree := b.bucket.(Subtree)
		if !isSubtree {
			return nil
		}
		enclosing, err := subtree.ListEnclosingObjects(ctx, name)
		for _, object := range enclosing {
			unlisted[object.Key] = object
		}
		return err
	}
	if err := addEnclosing(orbaxMetadataName); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(unlisted)) {
		metadata := make([]byte, min(unlisted[key].Size, maxOrbaxMetadataSize))
		if path.Base(key) != orbaxMetadataName || len(metadata) == 0 {
			continue
		}
		if err := b.bucket.ReadObject(ctx, unlisted[key], 0, metadata); errors.Is(err, fs.ErrPermission) {
			continue // A policy may permit only the files of the release.
		} else if err != nil {
			return fmt.Errorf("read %q: %w", key, err)
		}
		if !uncommittedCheckpoint.Match(metadata) {
			continue
		}
		if err := addEnclosing(orbaxCommitName); err != nil {
			return err
		}
		if _, isCommitted := unlisted[path.Join(path.Dir(key), orbaxCommitName)]; !isCommitted {
			return fmt.Errorf("%w: %q %s", ErrIncomplete, key, checkpointDefect)
		}
	}
	return nil
}
