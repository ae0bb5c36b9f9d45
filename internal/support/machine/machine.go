// Package machine identifies the machine of a process.
package machine

import (
	"crypto/sha256"
	"encoding/binary"
	"os"
	"sync"
)

// GetID returns a value that the processes of one kernel and network namespace share, or 0 if it is unknown.
var GetID = sync.OnceValue(func() uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if bootErr != nil || namespaceErr != nil {
		return 0
	}
	digest := sha256.Sum256(append(bootID, namespace...))
	return binary.BigEndian.Uint64(digest[:])
})
