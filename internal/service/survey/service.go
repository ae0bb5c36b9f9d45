// Package survey measures the fleet's network for package locality, and tells each member where it is.
//
// One origin is the surveyor. It asks members to probe each other, and sends a placement to those whose labels
// the results contradict. Such a member stores its placement and registers with it, so that the membership carries it.
// A surveyor keeps nothing on disk, and without one the placements stay as they are.
//
// A Service is safe for concurrent use.
package survey

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/survey/surveypb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	probePath     = "/v1/survey/probe"
	placementPath = "/v1/survey/placement"
	// maxMessageSize bounds every request and response.
	maxMessageSize = 2 * topology.MaxSiteLinkSetSize

	placementFileName = "placement"
)

// Config holds the dependencies of a Service.
type Config struct {
	Self           topology.Member
	StateDirectory string
	Dialer         *transport.Dialer
	// GetFleet returns the membership with its labels.
	GetFleet func() *topology.Fleet
	// IsPaused reports whether the operator has paused all transfers.
	IsPaused func() bool
	// TrustsLabels makes a surveyor measure nothing, and remove every placement.
	TrustsLabels bool
	// OnPlacement is called with each new placement of this node. Calls are serialized.
	OnPlacement func(topology.Placement)
	Logger      *slog.Logger
}

// Service answers a surveyor, and on an origin may be one.
type Service struct {
	config       Config
	fleetChanged wakeup.Signal

	mutex     sync.Mutex
	placement topology.Placement
}

// New returns a Service with the placement that the node has stored. Call Register, then Run.
func New(config Config) *Service {
	service := &Service{config: config, fleetChanged: wakeup.NewSignal()}
	var stored surveypb.Placement
	encoded, err := os.ReadFile(service.getPlacementPath())
	if err == nil {
		err = proto.Unmarshal(encoded, &stored)
	}
	if err == nil {
		service.placement, err = service.decodePlacement(&stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Info("stored placement ignored", "error", err)
	}
	return service
}

// Register makes the node answer a surveyor and the probes of its peers.
func (s *Service) Register(server *transport.Server, routes *http.ServeMux) {
	server.HandleStream(probeProtocol, serveProbe)
	routes.Handle("POST "+probePath, transport.NewHandler(maxMessageSize, s.handleProbes))
	routes.Handle("POST "+placementPath, transport.NewHandler(maxMessageSize, s.handlePlacement))
}

// GetPlacement returns this node's placement.
func (s *Service) GetPlacement() topology.Placement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.placement
}

// NotifyFleetChanged does not block.
func (s *Service) NotifyFleetChanged() { s.fleetChanged.Notify() }

func (s *Service) getPlacementPath() string {
	return filepath.Join(s.config.StateDirectory, placementFileName)
}

func (s *Service) handleProbes(ctx context.Context, request *surveypb.ProbeRequest) (*surveypb.ProbeResponse, error) {
	if request.GetRecipient() != s.config.Self.Name {
		return nil, transport.NewStatusError(http.StatusConflict, "recipient is %.255q, expected %q", request.GetRecipient(), s.config.Self.Name)
	}
	if len(request.GetProbes()) > locality.MaxPingCount {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%d probes exceed the limit of %d", len(request.GetProbes()), locality.MaxPingCount)
	}
	response := &surveypb.ProbeResponse{Results: make([]*surveypb.Result, len(request.GetProbes()))}
	var probes sync.WaitGroup
	for index, probe := range request.GetProbes() {
		probes.Go(func() { response.Results[index] = s.runProbe(ctx, probe) })
	}
	probes.Wait()
	return response, nil
}

// runProbe dials only an address of the node's own membership.
func (s *Service) runProbe(ctx context.Context, probe *surveypb.Probe) *surveypb.Result {
	peer, isMember := s.config.GetFleet().FindMember(probe.GetPeer())
	if !isMember {
		return &surveypb.Result{Failure: "the peer is not in the node's membership"}
	}
	result, err := measurePath(ctx, s.config.Dialer, peer.Address, locality.Kind(probe.GetKind()))
	if err != nil {
		return &surveypb.Result{Failure: err.Error()}
	}
	return &surveypb.Result{
		HopCount: uint32(result.HopCount), RoundTripMicroseconds: uint64(result.RoundTrip.Microseconds()),
		BytesPerSecond: uint64(result.BytesPerSecond), IsSaturated: result.IsSaturated,
	}
}

// handlePlacement applies a placement before it stores it, since the disk may hang and a lost one is sent again.
func (s *Service) handlePlacement(_ context.Context, request *surveypb.Placement) (*surveypb.PlacementResponse, error) {
	placement, err := s.decodePlacement(request)
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if placement == s.placement {
		return &surveypb.PlacementResponse{}, nil
	}
	s.placement = placement
	s.config.OnPlacement(placement)
	s.config.Logger.Info("placement changed", "measured_location", placement.Location.String(), "measured_site_links", placement.SiteLinks.ListLinks())
	encoded, err := proto.Marshal(request)
	if err == nil {
		err = durable.WriteFile(s.getPlacementPath(), encoded, 0o600)
	}
	if err != nil {
		s.config.Logger.Warn("placement not stored", "error", err)
	}
	return &surveypb.PlacementResponse{}, nil
}

func encodePlacement(member topology.Member, placement topology.Placement) *surveypb.Placement {
	return &surveypb.Placement{
		Name: member.Name, Site: member.Site, Rack: member.Rack,
		MeasuredSite: placement.Location.Site, MeasuredRack: placement.Location.Rack, MeasuredSiteLinks: string(placement.SiteLinks),
	}
}

// decodePlacement refuses a placement with which a tracker would refuse the node.
func (s *Service) decodePlacement(encoded *surveypb.Placement) (topology.Placement, error) {
	self := s.config.Self
	if encoded.GetName() != self.Name || (topology.Location{Site: encoded.GetSite(), Rack: encoded.GetRack()}) != self.Location {
		return topology.Placement{}, errors.New("the placement is for another node name, site or rack")
	}
	self.Measured = topology.Placement{
		Location:  topology.Location{Site: encoded.GetMeasuredSite(), Rack: encoded.GetMeasuredRack()},
		SiteLinks: topology.SiteLinkSet(encoded.GetMeasuredSiteLinks()),
	}
	if err := membership.ValidateMember(self); err != nil {
		return topology.Placement{}, err
	}
	return self.Measured, nil
}
