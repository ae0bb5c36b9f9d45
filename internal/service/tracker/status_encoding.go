package tracker

import (
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

// statusEncoder keeps the encodings of the immutable parts of each node, most of which the next snapshot repeats.
type statusEncoder struct {
	previous map[statusParts][]byte
}

type statusParts struct {
	member  *trackerpb.Member
	details *trackerpb.Details
}

// writeSnapshot writes snapshot with a length prefix. It modifies snapshot.Nodes as encodeParts does.
func (e *statusEncoder) writeSnapshot(writer io.Writer, snapshot *trackerpb.Snapshot) error {
	if err := e.encodeParts(snapshot.GetNodes()); err != nil {
		return err
	}
	_, err := protodelim.MarshalTo(writer, snapshot)
	return err
}

// encodeParts replaces Member and Details of each of nodes by unknown fields with the same encoding.
func (e *statusEncoder) encodeParts(nodes []*trackerpb.NodeStatus) (err error) {
	current := make(map[statusParts][]byte, len(nodes))
	for _, status := range nodes {
		parts := statusParts{status.GetMember(), status.GetDetails()}
		encoded, isKnown := e.previous[parts]
		if !isKnown {
			if encoded, err = proto.Marshal(&trackerpb.NodeStatus{Member: parts.member, Details: parts.details}); err != nil {
				return err
			}
		}
		current[parts], status.Member, status.Details = encoded, nil, nil
		status.ProtoReflect().SetUnknown(encoded)
	}
	e.previous = current
	return nil
}
