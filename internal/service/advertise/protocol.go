package advertise

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/advertise/advertisepb"
	"rackswarm/internal/service/transport"
)

const (
	protocol       = "rackswarm-address/1"
	maxMessageSize = 2 << 10
	// dialBackTimeout is half of callTimeout, so that its expiry reaches the caller.
	dialBackTimeout = 4 * time.Second
	callTimeout     = 2 * dialBackTimeout
)

// Register makes server answer the checks of peers.
func (a *Advertiser) Register(server *transport.Server) {
	server.HandleStream(protocol, a.serveRequest)
}

func (a *Advertiser) serveRequest(ctx context.Context, conn *transport.Conn) {
	var request advertisepb.Request
	if conn.SetDeadline(time.Now().Add(callTimeout)) != nil || conn.ReadMessage(&request, maxMessageSize) != nil {
		return
	}
	response := &advertisepb.Response{NodeName: a.config.Self.Name}
	if request.GetAddress() != "" {
		dialed, err := a.sendRequest(ctx, request.GetAddress(), &advertisepb.Request{}, dialBackTimeout)
		if response.DialedNodeName = dialed.GetNodeName(); err != nil {
			response.DialError = fmt.Sprintf("%.200s", err)
		}
	}
	_ = conn.WriteMessage(response) // The caller asks again.
}

func (a *Advertiser) sendRequest(ctx context.Context, address string, request *advertisepb.Request, timeout time.Duration) (*advertisepb.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, err := a.config.Dialer.DialStream(ctx, address, protocol)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.WriteMessage(request); err != nil {
		return nil, err
	}
	response := new(advertisepb.Response)
	return response, conn.ReadMessage(response, maxMessageSize)
}

// requestDialBack returns why peer cannot reach this node at address, or "" if it can.
// An error means that peer gave no answer.
func (a *Advertiser) requestDialBack(ctx context.Context, peer topology.Member, address string) (failure string, err error) {
	response, err := a.sendRequest(ctx, peer.Address, &advertisepb.Request{Address: address}, callTimeout)
	switch {
	case err != nil:
		return "", err
	case response.GetNodeName() != peer.Name:
		return "", fmt.Errorf("node %.100q answers at %s", response.GetNodeName(), peer.Address)
	case response.GetDialError() != "":
		return fmt.Sprintf("%.200q", response.GetDialError()), nil
	case response.GetDialedNodeName() != a.config.Self.Name:
		return fmt.Sprintf("node %.100q answers there", response.GetDialedNodeName()), nil
	}
	return "", nil
}
