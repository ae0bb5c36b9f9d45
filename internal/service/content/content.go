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

// GetFilesID identifies the pieces of the release whose manifest or draft has digest.
func GetFilesID(digest manifest.Digest) swarm.ContentID {
	return swarm.ContentID(digest.GetContentID())
}

// GetDocumentID identifies the manifest, draft or other document that has digest.
func GetDocumentID(digest manifest.Digest) swarm.ContentID { return GetFilesID(digest) | 1 }

// GetHashesID identifies the hash segments of the draft that has digest.
func GetHashesID(digest manifest.Digest) swarm.ContentID { return GetFilesID(digest) | 2 }
