package replica

import (
	"iter"

	"rackswarm/internal/format/record"
)

// IterateCommitted yields every committed release of channel that the node remembers, newest first.
// Any goroutine may call it, and none may modify a release.
func (s *Set) IterateCommitted(channel string) iter.Seq[*record.Release] {
	return func(yield func(*record.Release) bool) {
		for _, entry := range s.list.Load().byChannel[channel] {
			if !entry.isUpload && !yield(&entry.Release) {
				return
			}
		}
	}
}
