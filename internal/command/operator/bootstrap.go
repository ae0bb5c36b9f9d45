package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

const (
	// The first command polls for nodes at nodePollInterval, until only bootstrapTimeout remains.
	nodePollInterval = 250 * time.Millisecond
	bootstrapTimeout = 2 * time.Second

	formationAdvice = "wait until the fleet's servers have connected, or in a new fleet run `rackswarm trackers init`"
)

var errMayHaveHistory = errors.New("the fleet may have a history that the trackers have lost")

func newTrackerGroup(addresses []string) record.TrackerGroup {
	return record.TrackerGroup{ID: 1 + rand.Uint64N(math.MaxUint64), Addresses: addresses}
}

// formation is a request to form the tracker group.
type formation struct {
	// isExplicit is set for "trackers init". Any other command needs the consent of the history marker.
	isExplicit bool
	fleetName  string // empty for the name that the trackers have pinned, or else a generated one
}

// InitGroup forms the tracker group of a new fleet called fleetName, which may be empty, unless
// the trackers have that fleet's group. It returns a committed record of the fleet.
func (o *Operator) InitGroup(ctx context.Context, fleetName string) (committed *record.Record, isFormed bool, err error) {
	if isFormed, err = o.runFormation(ctx, time.Now().Add(commandTimeout), formation{isExplicit: true, fleetName: fleetName}); err != nil {
		return nil, false, fmt.Errorf("%w: cannot form the tracker group: %w", ErrUnchanged, err)
	}
	committed, err = o.issueRecord(ctx, func(next *record.State) error {
		if fleetName != "" && fleetName != next.FleetName {
			return fmt.Errorf("%w: --fleet is %q, but the trackers belong to %s", ErrUnchanged, fleetName, next.DescribeFleet())
		}
		return keepState(next)
	})
	return committed, isFormed, err
}

// formGroup returns once the fleet has a tracker group.
func (o *Operator) formGroup(ctx context.Context, deadline time.Time) error {
	_, err := o.runFormation(ctx, deadline, formation{})
	return err
}

func (o *Operator) runFormation(ctx context.Context, deadline time.Time, request formation) (isFormed bool, err error) {
	found, err := o.discoverFirstMembers(ctx, request)
	for errors.Is(err, errMayHaveHistory) && time.Until(deadline) > bootstrapTimeout && wakeup.Sleep(ctx, nodePollInterval) {
		found, err = o.discoverFirstMembers(ctx, request)
	}
	if err != nil || found.newest.HasGroup() {
		return false, err
	}
	addresses := found.selectAddresses(slices.Concat(found.answered, found.unreachable)...)
	child, err := o.signChange(ctx, found.newest, func(next *record.State) error {
		next.Action, next.Trackers = record.ActionFormGroup, newTrackerGroup(addresses)
		next.FleetName = cmp.Or(found.fleetNames...)
		return nil
	})
	if err != nil {
		return false, err
	}
	// A majority has just answered. On long paths, the founding and its election need a timeout of their own.
	receipt, err := o.trackers.SubmitProvisional(ctx, found.newest, child, commandTimeout)
	if err != nil || !receipt.IsCommitted {
		return false, err
	}
	o.progress.printLinef("Formed the tracker group: %s.", strings.Join(addresses, ", "))
	if !request.isExplicit && !found.hasServers() && found.newest == nil {
		o.progress.warnf("no server has registered, so this starts a new history; if the fleet has one, start its servers and run `rackswarm trackers recover`")
	}
	return true, nil
}

// discoverFirstMembers returns an error unless the trackers have a group, or may form one. The command must
// list every tracker that a node lists, so that no other command can form a second group from the rest.
func (o *Operator) discoverFirstMembers(ctx context.Context, request formation) (*trackerDiscovery, error) {
	found, err := discoverTrackers(ctx, o.trackers)
	if err != nil || found.newest.HasGroup() {
		return found, err
	}
	if request.fleetName != "" {
		found.fleetNames = record.MergeNames(found.fleetNames, []string{request.fleetName})
	}
	if len(found.fleetNames) > 1 {
		return nil, fmt.Errorf("the --fleet flags of the command, the trackers and their nodes differ: %q", found.fleetNames)
	}
	if abandoned := found.listAbandonedStrays(ctx); len(abandoned) > 0 {
		return nil, fmt.Errorf("a node has the history of the trackers %q, which do not answer; if that is this fleet's, run `rackswarm trackers recover`, "+
			"and otherwise correct the node's --tracker flags", abandoned[0].State.Trackers.Addresses)
	}
	if unlisted := found.listUnlisted(func(tracker *trackerclient.DiscoveredTracker) []string { return tracker.ConfiguredAddresses }); len(unlisted) > 0 {
		return nil, fmt.Errorf("the nodes also list other trackers, and the first command needs them all; add `--tracker %s`, or correct the nodes' --tracker flags",
			strings.Join(unlisted, " --tracker "))
	}
	// Without a server, only an unreachable tracker could tell a new fleet from one that has lost the other disks.
	memberCount := len(found.answered) + len(found.unreachable)
	requiredCount := memberCount
	if found.hasServers() {
		requiredCount = memberCount/2 + 1
	}
	if len(found.answered) < requiredCount {
		return nil, fmt.Errorf("--tracker names %d trackers, of which %d must answer: %w", memberCount, requiredCount, found.joinConnectionErrors())
	}
	if found.newest != nil { // a version 1 record
		return found, nil
	}
	return found, o.checkFleetIsNew(ctx, found, request)
}

func (d *trackerDiscovery) hasServers() bool {
	return slices.ContainsFunc(d.answered, func(tracker *trackerclient.DiscoveredTracker) bool { return tracker.Head.ServerCount > 0 })
}

// CanFormGroup reports whether the trackers have no group, and any command that changes the fleet would form it.
func (o *Operator) CanFormGroup(ctx context.Context) bool {
	found, err := o.discoverFirstMembers(ctx, formation{})
	return err == nil && !found.newest.HasGroup()
}

// checkFleetIsNew returns an error unless a node reports that it has no record, and
// nothing shows that one exists. Trackers without a record may have lost their disks.
func (o *Operator) checkFleetIsNew(ctx context.Context, found *trackerDiscovery, request formation) error {
	if err := record.CheckFormationSigner(o.credentials.GetIdentity()); err != nil {
		return fmt.Errorf("%w, and %w; %s with the directory that `rackswarm init` wrote", err, errMayHaveHistory, formationAdvice)
	}
	if len(found.fleetNames) > 0 && !request.isExplicit {
		return fmt.Errorf("the trackers have no record of fleet %q, so %w; %s", found.fleetNames[0], errMayHaveHistory, formationAdvice)
	}
	if err := o.marker.checkTrackersAreNew(found); err != nil {
		return err
	}
	if generation := o.credentials.GetIdentity().Generation; generation > 1 {
		return fmt.Errorf("the signing key of generation %d is from a key rotation, so %w; start the fleet's servers, or run `rackswarm init` for a new fleet",
			generation, errMayHaveHistory)
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	var absent []string
	for _, node := range snapshot.Nodes {
		role := "server"
		if node.IsOrigin {
			role = "origin"
		}
		description := fmt.Sprintf("%s %q at %s", role, node.Name, node.Address)
		if position := node.Report.RecordPosition; position != (record.Position{}) {
			return fmt.Errorf("%s has reported record %s, so %w; start it, or run `rackswarm remove-node` if its disk is lost", description, position, errMayHaveHistory)
		}
		if !node.IsReachable {
			absent = append(absent, description+" is unreachable")
		}
	}
	// Only a node that was connected at the discovery has shown which trackers it lists.
	isConnected := func(tracker *trackerclient.DiscoveredTracker) bool { return len(tracker.ConfiguredAddresses) > 0 }
	if len(absent) < len(snapshot.Nodes) && slices.ContainsFunc(found.answered, isConnected) {
		if request.isExplicit {
			return nil
		}
		return o.marker.checkConsent(found.hasServers())
	}
	return fmt.Errorf("%s, so %w; start the fleet's servers, or in a new fleet an origin",
		cmp.Or(fleetstatus.JoinNames(absent, statusNameCount), "no origin has registered, nor any server"), errMayHaveHistory)
}

// upgradeState completes next, the state of a child of parent, from the trackers' history: with the names of
// version 1 records, in the order of publication, and with the ancestors that a version 2 parent does not name.
func (o *Operator) upgradeState(ctx context.Context, parent *record.Record, next *record.State) error {
	if parent == nil || !parent.PredatesVersion4 {
		return nil
	}
	history, err := o.trackers.ListRecords(ctx)
	ancestors := []*record.Record{parent}
	for _, stored := range slices.Backward(history) {
		if ancestors[len(ancestors)-1].Includes(stored) {
			ancestors = append(ancestors, stored)
		}
	}
	markOnlyStaged(next, ancestors)
	markRemovedChannels(next, ancestors)
	if len(parent.State.Lineage) == 0 {
		next.Lineage = record.NewLineage(ancestors...)
	}
	next.Names = bindVersion1Names(next.Names, slices.DeleteFunc(ancestors, (*record.Record).HasGroup))
	return err
}

// bindVersion1Names puts the names of ancestors, which are in descending order, at the start of names.
// Cordons need them in the order of publication, which versions 2 and 3 reversed.
func bindVersion1Names(names record.NameTable, ancestors []*record.Record) record.NameTable {
	var releases []record.Release
	for _, ancestor := range ancestors {
		releases = append(releases, ancestor.State.GetChannel(record.DefaultChannel).Recent...)
	}
	var ordered record.NameTable
	for index, release := range releases {
		names, ordered = names.Bind(record.DefaultChannel, release), ordered.Bind(record.DefaultChannel, releases[len(releases)-1-index])
	}
	return names.SortLike(ordered)
}
