package record

import (
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
)

// Limits of the lists of Voters.
const (
	MaxWitnessCount = 5
	MaxVoterCount   = 32 // of the origins, and of the servers
)

// Voters are the nodes that count when a record is confirmed, and when a process that has restarted
// looks for the newest. Package witness has the rules. Each list is immutable, distinct and in ascending order.
type Voters struct {
	OriginNames, ServerNames []string
	// WitnessNames are some of those, which were reachable when they were selected.
	WitnessNames []string
}

// IsEmpty reports whether v names no origin or server, as in the first record of a fleet and in those of earlier versions.
func (v Voters) IsEmpty() bool { return len(v.OriginNames)+len(v.ServerNames) == 0 }

// HasName reports whether v names an origin or a server called name.
func (v Voters) HasName(name string) bool {
	_, isOrigin := slices.BinarySearch(v.OriginNames, name)
	_, isServer := slices.BinarySearch(v.ServerNames, name)
	return isOrigin || isServer
}

// Equal reports whether v and other have the same lists.
func (v Voters) Equal(other Voters) bool {
	return slices.Equal(v.OriginNames, other.OriginNames) && slices.Equal(v.ServerNames, other.ServerNames) && slices.Equal(v.WitnessNames, other.WitnessNames)
}

// OmitNames returns v without names.
func (v Voters) OmitNames(names []string) Voters {
	omit := func(list []string) []string {
		return slices.DeleteFunc(slices.Clone(list), func(name string) bool { return slices.Contains(names, name) })
	}
	return Voters{OriginNames: omit(v.OriginNames), ServerNames: omit(v.ServerNames), WitnessNames: omit(v.WitnessNames)}
}

// EncodeVoters converts voters for use in a protobuf message. It returns nil if they are empty.
func EncodeVoters(voters Voters) *recordpb.Voters {
	if voters.IsEmpty() {
		return nil
	}
	return &recordpb.Voters{OriginNames: voters.OriginNames, ServerNames: voters.ServerNames, WitnessNames: voters.WitnessNames}
}

// DecodeVoters is the inverse of EncodeVoters.
func DecodeVoters(message *recordpb.Voters) Voters {
	return Voters{OriginNames: message.GetOriginNames(), ServerNames: message.GetServerNames(), WitnessNames: message.GetWitnessNames()}
}

func (v Voters) validate() error {
	return errors.Join(validateNodeNames("voter", v.OriginNames, MaxVoterCount), validateNodeNames("voter", v.ServerNames, MaxVoterCount),
		validateNodeNames("witness", v.WitnessNames, MaxWitnessCount))
}

func validateNodeNames(field string, names []string, maxCount int) error {
	if len(names) > maxCount {
		return fmt.Errorf("%d %s names exceed the limit of %d", len(names), field, maxCount)
	}
	for index, name := range names {
		if name == "" || index > 0 && name <= names[index-1] {
			return fmt.Errorf("%s %.255q is empty, repeated or out of order", field, name)
		}
		if err := validateText(field, name); err != nil {
			return err
		}
	}
	return nil
}
