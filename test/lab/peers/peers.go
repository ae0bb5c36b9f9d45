// Package peers holds the node processes of the distributors that the lab
// compares with rackswarm: libtorrent and plain HTTP.
//
// They coordinate through the lab's file system, which acts as an ideal tracker:
// metadata and discovery cost them no traffic. A node creates ReadyFile in its
// data directory once it has started, and then polls an announcement file, which
// the lab replaces atomically for each release.
package peers

import (
	_ "embed" // For LibtorrentScript.
)

// ReadyFile is created in a node's data directory once the node awaits announcements.
const ReadyFile = "ready"

// LibtorrentScript is a Python program that creates a torrent or runs one peer.
//
//go:embed libtorrent_peer.py
var LibtorrentScript []byte
