package record

import (
	"os"
	"path/filepath"

	"rackswarm/internal/support/durable"
)

// The versions before the durable log marked a ledger that may have lost records. The import of a tracker reads those marks.

// DetectRestore reports whether the ledger is a restored copy, or its newest record is damaged. It must precede any write.
func (l *Ledger) DetectRestore() (isRestored bool) {
	inodeFile := durable.InodeFile(filepath.Join(l.directory, "inode"))
	if isRestored = l.GetNewest() != nil && (inodeFile.DetectRestore() || l.HasDamagedNewest()); isRestored {
		_ = inodeFile.Invalidate() // The next record removes the evidence. After a failure, only this process knows of the loss.
	}
	return isRestored
}

// IsUnconfirmed reports whether the ledger has been empty, and has not caught up since.
func (l *Ledger) IsUnconfirmed() bool {
	_, err := os.Stat(filepath.Join(l.directory, "unconfirmed"))
	return err == nil || l.GetNewest() == nil
}
