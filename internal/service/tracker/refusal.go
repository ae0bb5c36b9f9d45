package tracker

import (
	"context"
	"time"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// refuseOtherVersion tells a node of another protocol version why it is refused, and notes that for status.
func (t *Tracker) refuseOtherVersion(ctx context.Context, conn *transport.Conn) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	if conn.GetPeer().CheckNodeRole() != nil || conn.SetDeadline(time.Now().Add(helloTimeout)) != nil {
		return
	}
	message := &trackerpb.NodeMessage{}
	release, err := t.helloBudget.ReadMessage(ctx, conn, message, maxReportSize)
	if err != nil {
		return
	}
	defer release()
	name := message.GetHello().GetMember().GetName()
	t.mutex.Lock()
	if known := t.nodes[name]; known != nil && conn.GetPeer().CheckNodeName(name) == nil {
		known.otherVersionHelloAt = time.Now()
	}
	t.mutex.Unlock()
	_ = conn.WriteMessage(&trackerpb.TrackerMessage{Refusal: transport.ErrOtherVersion.Error()}) // The node retries anyway.
}
