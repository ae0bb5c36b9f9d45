package tracker

import (
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// changeCache decodes each record of a ledger once, unless an older one is added. It is safe for concurrent use.
type changeCache struct {
	mutex   sync.Mutex
	history []*record.Entry
	log     fleetstatus.ChangeLog // of history, and of the entries that it has dropped
	encoded []*trackerpb.Change
}

// listChanges returns the last change of each subject of the newest record.
func (c *changeCache) listChanges(ledger *record.Ledger) []*trackerpb.Change {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	history, isKnown := ledger.ListEntries(), map[*record.Entry]bool{}
	if slices.Equal(history, c.history) {
		return c.encoded
	}
	for _, entry := range c.history {
		isKnown[entry] = true
	}
	added := slices.DeleteFunc(slices.Clone(history), func(entry *record.Entry) bool { return isKnown[entry] })
	if firstIndex := len(history) - len(added); firstIndex == 0 || history[firstIndex-1] != c.history[len(c.history)-1] {
		c.log, added = fleetstatus.ChangeLog{}, history
	}
	for _, entry := range added {
		c.log.AddRecord(entry.Load())
	}
	c.history, c.encoded = history, nil
	for _, change := range c.log.Changes {
		c.encoded = append(c.encoded, &trackerpb.Change{
			Subject: change.Subject, Action: string(change.Action), Operator: change.Operator, CreatedAtUnixMilliseconds: change.CreatedAt.UnixMilli(),
		})
	}
	return c.encoded
}
