package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"rackswarm/scenarios"
	"rackswarm/test/lab/network"
	"rackswarm/test/synthetic"
)

const fileSuffix = ".toml"

// siteLinkRateFactor is the ratio of a nominal site link to the nominal uplink.
const siteLinkRateFactor = 2

// maxRacksPerSite is the limit of the simulator. A real network has network.MaxRacksPerSite.
const maxRacksPerSite = 1000

// extraHostCount is the number of addresses that a switch reserves for the origin and the operator.
const extraHostCount = 2

// ListNames returns the names of the built-in scenarios.
func ListNames() ([]string, error) {
	var names []string
	err := fs.WalkDir(scenarios.Files, ".", func(path string, _ fs.DirEntry, err error) error {
		if name, isScenario := strings.CutSuffix(path, fileSuffix); isScenario {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

// Load reads the built-in scenario called name, or the file name if that ends in
// ".toml", or generates the network that RandomPrefix, MixPrefix or TargetPrefix and a seed name. A non-empty profile replaces the scenario's own. Each override is a TOML document.
func Load(name, profile string, overrides ...string) (*Scenario, error) {
	var own Scenario
	if err := own.applyFile(name); err != nil {
		return nil, err
	}
	loaded := &Scenario{
		Timeout:  Duration{10 * time.Minute},
		Topology: Topology{SiteGraph: "mesh", Origin: "s1", Queue: Duration{50 * time.Millisecond}, CongestionControl: "cubic"},
		Fleet:    Fleet{Distributor: "rackswarm", Trackers: 1, AgentThreads: 2, Storage: "tmpfs", MaxStall: Duration{2 * time.Second}},
		Service:  Service{Racks: []string{"*"}, Direction: DirectionIn},
		Release:  Release{Kind: "random"},
	}
	layers := []string{name}
	if profile = cmp.Or(profile, own.Profile); profile != "" {
		layers = []string{profile, name}
	}
	for _, layer := range layers {
		loaded.Steps = nil
		if err := loaded.applyFile(layer); err != nil {
			return nil, err
		}
	}
	for _, override := range overrides {
		if err := loaded.applyDocument([]byte(override)); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	loaded.Name, loaded.Profile = name, profile
	if loaded.Release.IsDelta && len(loaded.Steps) > 0 {
		loaded.convertToDelta()
	}
	for index, next := range loaded.Steps[min(1, len(loaded.Steps)):] {
		// With two copies, publish returns only at the end of the rollout, which is too late for a fault.
		if step := &loaded.Steps[index]; step.Action == "publish" && (next.Action != "wait" || next.Release != step.Release) {
			step.Copies = cmp.Or(step.Copies, 1)
		}
	}
	loaded.Topology.SiteLinkRate = cmp.Or(loaded.Topology.SiteLinkRate, siteLinkRateFactor*loaded.Topology.UplinkRate)
	if err := loaded.validate(); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	return loaded, nil
}

func (s *Scenario) applyFile(name string) error {
	generators := map[string]func(uint64){RandomPrefix: s.generateRollout, MixPrefix: s.generateMix}
	for shapeName, shape := range targetShapes {
		generators[TargetPrefix+shapeName] = func(seed uint64) { s.generateTarget(shape, seed) }
	}
	if prefix, seedText := path.Split(name); generators[prefix] != nil {
		seed, err := strconv.ParseUint(seedText, 10, 64)
		if err != nil {
			return fmt.Errorf("scenario %s: expected a seed after %s", name, prefix)
		}
		generators[prefix](seed)
		return nil
	}
	var document []byte
	var err error
	if strings.HasSuffix(name, fileSuffix) {
		document, err = os.ReadFile(name)
	} else if document, err = scenarios.Files.ReadFile(name + fileSuffix); err != nil {
		err = errors.New("expected a name that `rackswarm-lab list` prints, or a path ending in " + fileSuffix)
	}
	if err == nil {
		err = s.applyDocument(document)
	}
	if err != nil {
		return fmt.Errorf("scenario %s: %w", name, err)
	}
	return nil
}

func (s *Scenario) applyDocument(document []byte) error {
	document = bytes.TrimPrefix(document, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(document)).DisallowUnknownFields().Decode(s)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		return fmt.Errorf("unknown key %s", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		line, _ := invalid.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func (s *Scenario) validate() error {
	topology := s.Topology
	problems := []error{
		checkRange("topology.sites", topology.Sites, 1, network.MaxSiteCount),
		checkRange("topology.uplink_rate", topology.UplinkRate, 100e3, 100e9),
		checkRange("topology.site_link_rate", topology.SiteLinkRate, 100e3, 200e9),
		checkRange("topology.queue", topology.Queue.Duration, time.Millisecond, 10*time.Second),
		CheckChoice("topology.site_graph", topology.SiteGraph, "mesh", "ring", "chain", "star"),
		checkRange("topology.site_jitter in seconds", topology.SiteJitter.Seconds(), 0, 0.1),
		checkRange("topology.site_loss", topology.SiteLoss, 0, 0.5),
		checkRange("topology.connection_share", topology.ConnectionShare, 0, 10),
		checkRange("topology.host_pair_share", topology.HostPairShare, 0, 10),
		s.Service.validate(topology),
		checkRange("fleet.trackers", s.Fleet.Trackers, 1, 9),
		checkRange("fleet.agent_threads", s.Fleet.AgentThreads, 1, 1024),
		CheckChoice("fleet.storage", s.Fleet.Storage, "tmpfs", "disk"),
		checkRange("fleet.stall_share", s.Fleet.StallShare, 0, 0.9),
		checkRange("fleet.max_stall", s.Fleet.MaxStall.Duration, time.Millisecond, time.Minute),
		checkRange("release.size", s.Release.Size, 1, 1e12),
		checkRange("the number of steps", len(s.Steps), 1, 1000),
	}
	for siteIndex := range max(1, len(topology.RackCounts)) {
		problems = append(problems, checkRange("racks per site", selectCyclic(topology.RackCounts, siteIndex, topology.RacksPerSite), 1, maxRacksPerSite))
	}
	for pattern, factor := range topology.RelativeRates {
		problems = append(problems, checkRange("topology.relative_rates."+pattern, factor, 0.001, 1000))
	}
	for rackIndex := range max(1, len(topology.RackSizes)) {
		problems = append(problems, checkRange("servers per rack", topology.GetRackSize(rackIndex), 1, network.MaxHostsPerSwitch-extraHostCount))
	}
	for name, derived := range s.Derived {
		if !slices.Contains(synthetic.Changes, synthetic.Change(derived.Change)) {
			problems = append(problems, fmt.Errorf("derived.%s.change is %q: expected one of %q", name, derived.Change, synthetic.Changes))
		}
		rootName, _ := s.ListChanges(name)
		if _, isCyclic := s.Derived[rootName]; derived.Parent == "" || isCyclic {
			problems = append(problems, fmt.Errorf("derived.%s.parent is %q: expected the name of an earlier release", name, derived.Parent))
		}
	}
	return errors.Join(problems...)
}

func checkRange[T cmp.Ordered](key string, value, lowest, highest T) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s is %v: expected %v to %v", key, value, lowest, highest)
	}
	return nil
}

// CheckChoice returns an error that names key unless value is one of choices.
func CheckChoice(key, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q: expected one of %q", key, value, choices)
	}
	return nil
}
