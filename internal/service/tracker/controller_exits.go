package tracker

import (
	"maps"
	"time"
)

// cleanExitRetention exceeds any usual time without a leader, in which no pass of the controller applies an exit.
const cleanExitRetention = time.Hour

// cleanExits holds the last announced exit of each node name. The membership loses it when the next process registers.
type cleanExits struct {
	byName   map[string]*cleanExit
	prunedAt time.Time
}

type cleanExit struct {
	announcedAt time.Time
	// instanceID is that of the process that has exited. successorID is that of the next one, or 0.
	instanceID, successorID uint64
}

// recordExit also drops the exits that precede cleanExitRetention.
func (c *cleanExits) recordExit(departed *session, now time.Time) {
	if c.byName == nil {
		c.byName = map[string]*cleanExit{}
	}
	if now.Sub(c.prunedAt) > cleanExitRetention {
		maps.DeleteFunc(c.byName, func(_ string, exit *cleanExit) bool { return now.Sub(exit.announcedAt) > cleanExitRetention })
		c.prunedAt = now
	}
	c.byName[departed.member.Name] = &cleanExit{announcedAt: now, instanceID: departed.report.instanceID}
	for _, other := range departed.node.sessions { // The next process's hello can overtake the announcement.
		c.recordStart(other)
	}
}

// recordStart sets report.followsCleanExit if opened belongs to the first process after an exit.
func (c *cleanExits) recordStart(opened *session) {
	exit, instanceID := c.byName[opened.member.Name], opened.report.instanceID
	if exit != nil && instanceID != exit.instanceID && (exit.successorID == 0 || exit.successorID == instanceID) {
		exit.successorID, opened.report.followsCleanExit = instanceID, true
	}
}
