package record

import (
	"fmt"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record/recordpb"
)

// Delta names the map from the ranges of a release to those of a base release. It is zero if there is none.
type Delta struct {
	BaseDigest manifest.Digest // of the base's manifest
	MapDigest  manifest.Digest
	MapSize    int64
}

func encodeDelta(delta Delta) *recordpb.Delta {
	if delta == (Delta{}) {
		return nil
	}
	return &recordpb.Delta{BaseDigest: delta.BaseDigest[:], MapDigest: delta.MapDigest[:], MapSize: delta.MapSize}
}

func decodeDelta(message *recordpb.Delta) (Delta, error) {
	if message == nil {
		return Delta{}, nil
	}
	baseDigest, mapDigest := message.GetBaseDigest(), message.GetMapDigest()
	if len(baseDigest) != len(manifest.Digest{}) || len(mapDigest) != len(manifest.Digest{}) {
		return Delta{}, fmt.Errorf("delta has digests of %d and %d bytes, expected %d", len(baseDigest), len(mapDigest), len(manifest.Digest{}))
	}
	return Delta{BaseDigest: manifest.Digest(baseDigest), MapDigest: manifest.Digest(mapDigest), MapSize: message.GetMapSize()}, nil
}
