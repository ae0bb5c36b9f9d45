package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
)

// readBootID returns rollout.Report.BootID.
func readBootID(config Config) uint64 {
	content, err := os.ReadFile(config.BootIDPath)
	if err != nil {
		config.Logger.Warn("the boot ID is unknown, so a crash of this host only restarts its bake", "error", err)
		return 0
	}
	digest := sha256.Sum256(content)
	return binary.BigEndian.Uint64(digest[:])
}
