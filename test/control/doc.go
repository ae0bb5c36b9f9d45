// Package control tests rollout policy in virtual time. It runs the product's three state machines, which are
// consensus.Replica, rollout.Advance and agentstate.Machine, from one seeded event queue.
//
// It models the node stream, and takes the durability of records as given, since package consensus tests that.
// The invariants are checked against what the simulated services have done, not against any report.
package control
