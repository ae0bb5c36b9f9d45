// Package content shares what describes a release with the swarm: its manifest or draft,
// and a draft's hash segments. Each travels as a content of its own, and so crosses each
// link once, like any other piece. Agents and origins share them alike.
//
// Every type is safe for concurrent use.
package content

import (
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
)

// GetFilesID identifies the pieces of the release with the given ID.
func GetFilesID(id manifest.Digest) swarm.ContentID {
	return swarm.ContentID(id.GetContentID())
}

// GetDocumentID identifies the manifest, draft or other document that has digest.
func GetDocumentID(digest manifest.Digest) swarm.ContentID { return GetFilesID(digest) | 1 }

// GetHashesID identifies the hash segments of the draft that has digest.
func GetHashesID(digest manifest.Digest) swarm.ContentID { return GetFilesID(digest) | 2 }

// GetReleaseDocumentID identifies the draft or manifest with digest, of the release with the given ID.
// Two releases with one manifest share no content, so their replicas start and stop independently.
func GetReleaseDocumentID(id, digest manifest.Digest) swarm.ContentID {
	if id == digest {
		return GetDocumentID(digest)
	}
	return GetFilesID(id) | 3
}
