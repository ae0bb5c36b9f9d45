package storage

import (
	"fmt"
	"os"
	"strings"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/durable"
)

// The suffixes of files beside the symlink of a channel, where a reader of the release can see them.
const (
	wrongVariantSuffix = ".wrong-variant"
	// variantsSuffix names a file with one variant of the release on each line. The first is that of the symlink.
	variantsSuffix = ".variants"
)

var errWrongVariant = fmt.Errorf("%w for the server's labels", ErrNoActiveRelease)

// MarkWrongVariant records whether the symlink of channel names files for other hardware, which then count as no active release.
func (s *Store) MarkWrongVariant(channel string, isWrong bool) error {
	return s.storeMark(getSymlinkPath(s.directory, channel)+wrongVariantSuffix, isWrong)
}

// StoreVariants records the variant that the symlink of channel names, followed by the other variants of its release.
// names is empty for a release without variants. A failure leaves no outdated list.
func (s *Store) StoreVariants(channel string, names []string) error {
	path := getSymlinkPath(s.directory, channel) + variantsSuffix
	if len(names) == 0 {
		return s.storeMark(path, false)
	}
	err := durable.WriteFile(path, []byte(strings.Join(names, "\n")+"\n"), 0o644)
	if err != nil {
		_ = os.Remove(path) // The caller repeats the call.
	}
	return err
}

// HasOtherVariant reports whether StoreVariants has recorded a variant for channel that labels do not select.
func (s *Store) HasOtherVariant(channel string, labels topology.Labels) bool {
	return hasOtherVariant(getSymlinkPath(s.directory, channel), labels)
}

func hasOtherVariant(symlinkPath string, labels topology.Labels) bool {
	content, _ := os.ReadFile(symlinkPath + variantsSuffix) // absent without variants
	names := strings.Fields(string(content))
	selected, _ := record.SelectVariant(names, labels) // empty if labels select none
	return len(names) > 0 && selected != names[0]
}

func checkVariant(symlinkPath string) error {
	if _, err := os.Lstat(symlinkPath + wrongVariantSuffix); err == nil {
		return errWrongVariant
	}
	return nil
}
