package record

import (
	"fmt"
	"slices"
)

// MaxCordonCount limits State.CordonedNames.
const MaxCordonCount = 4096

// IsCordoned reports whether nodeName is in CordonedNames.
func (s State) IsCordoned(nodeName string) bool {
	_, isCordoned := slices.BinarySearch(s.CordonedNames, nodeName)
	return isCordoned
}

// MergeNames returns the distinct values of lists in ascending order, as CordonedNames and TrackerGroup.Addresses require.
func MergeNames(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func validateCordons(names []string) error {
	if len(names) > MaxCordonCount {
		return fmt.Errorf("%d cordoned servers exceed the limit of %d", len(names), MaxCordonCount)
	}
	for index, name := range names {
		if err := validateText("cordoned server", name); err != nil {
			return err
		}
		if index > 0 && name <= names[index-1] {
			return fmt.Errorf("cordoned servers %q and %q are not distinct and in ascending order", names[index-1], name)
		}
	}
	return nil
}
