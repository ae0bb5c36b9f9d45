// Package swarm decides which piece each node fetches from which peer.
package swarm

import (
	"math/rand/v2"
	"time"

	"rackswarm/internal/topology"
)

// Policy selects how pieces cross racks.
type Policy string

// The policies.
const (
	PolicyLeases Policy = "leases"
	PolicyTrees  Policy = "trees"
	PolicyRandom Policy = "random"
)

// Config configures a Node.
type Config struct {
	Self   topology.Member
	Policy Policy
	Random *rand.Rand
}

// Node is the swarm state of one agent or origin. It is not safe for concurrent use.
type Node struct{ config Config }

// NewNode returns a node that shares no content yet.
func NewNode(config Config) *Node { return &Node{config: config} }

// HandleEvent applies event. The returned slice is valid until the next call.
func (n *Node) HandleEvent(now time.Time, event Event) []Action { return nil }

// NextDeadline returns when the caller must deliver the next TimerFired.
func (n *Node) NextDeadline() time.Time { return time.Time{} }

// IsScheduler reports whether this node holds its site's scheduler duty.
func (n *Node) IsScheduler() bool { return false }

// ExplainStall returns why the download of id makes no progress, or "".
func (n *Node) ExplainStall(now time.Time, id ContentID) string { return "" }
