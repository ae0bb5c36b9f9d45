package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// getMachineID returns fleetstatus.Report.MachineID.
var getMachineID = sync.OnceValue(func() uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if bootErr != nil || namespaceErr != nil {
		return 0
	}
	digest := sha256.Sum256(append(bootID, namespace...))
	return binary.BigEndian.Uint64(digest[:])
})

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
