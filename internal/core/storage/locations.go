package storage

import (
	"slices"

	"rackswarm/internal/format/manifest"
)

// This file finds where a piece can be read, by its index or its hash.

// getLocationLocked returns the zero value unless piece is held.
func (r *Release) getLocationLocked(piece int) location {
	if r.piecesAtFirstExtent.Test(uint(piece)) {
		return location{r.self, r.getFirstExtent(piece)}
	}
	return r.otherLocations.Get(piece)
}

func (r *Release) storeLocationLocked(piece int, source location) {
	isAtFirstExtent := source == location{r.self, r.getFirstExtent(piece)}
	if r.piecesAtFirstExtent.SetTo(uint(piece), isAtFirstExtent); isAtFirstExtent {
		source = location{}
	}
	r.otherLocations.Set(piece, source)
}

// locationIndex finds the stored extents of several releases by hash. It numbers the extents through all of them.
type locationIndex struct {
	releases    []*sourceRelease
	starts      []int // the number of each release's first extent
	occurrences *manifest.OccurrenceIndex
}

// newLocationIndex prefers the last of the extents that have one hash.
func newLocationIndex(releases []*sourceRelease) *locationIndex {
	i, extentCount, storedCount := &locationIndex{releases: releases}, 0, 0
	for _, source := range releases {
		i.starts = append(i.starts, extentCount)
		extentCount, storedCount = extentCount+source.getExtentCount(), storedCount+int(source.stored.Count())
	}
	i.occurrences = manifest.NewOccurrenceIndex(storedCount, func(number int) manifest.Digest {
		numbered := i.getLocation(number)
		return numbered.release.getExtentHash(numbered.index)
	})
	for position, source := range slices.Backward(releases) {
		for index := source.getExtentCount() - 1; index >= 0; index-- {
			if source.stored.Test(uint(index)) {
				i.occurrences.AddOccurrence(i.starts[position] + index)
			}
		}
	}
	return i
}

func (i *locationIndex) getLocation(number int) location {
	next, _ := slices.BinarySearch(i.starts, number+1)
	return location{i.releases[next-1], number - i.starts[next-1]}
}

// findPiece returns the indexed extent with hash, if any, and whether it is still stored.
func (i *locationIndex) findPiece(hash manifest.Digest) (found location, isStored bool) {
	number, isFound := i.occurrences.FindOccurrence(hash)
	if !isFound {
		return location{}, false
	}
	found = i.getLocation(number)
	return found, found.release.stored.Test(uint(found.index))
}
