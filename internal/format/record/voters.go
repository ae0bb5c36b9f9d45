package record

import (
	"errors"
	"fmt"

	"rackswarm/internal/format/record/recordpb"
)

// Limits of the lists of Voters.
const (
	MaxWitnessCount = 5
	MaxVoterCount   = 32 // of the origins, and of the servers
)

// Voters are the nodes that confirmed a record in the versions before the durable log. They have no effect any more, but an
// operator's attestation covers them, so a publisher's record must keep them. An operator's next command drops them.
type Voters struct {
	OriginNames, ServerNames []string
	// WitnessNames are some of those, which were reachable when they were selected.
	WitnessNames []string
}

// IsEmpty reports whether v names no origin or server, as in the first record of a fleet and in those of earlier versions.
func (v Voters) IsEmpty() bool { return len(v.OriginNames)+len(v.ServerNames) == 0 }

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
