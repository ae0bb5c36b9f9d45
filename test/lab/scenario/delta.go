package scenario

import (
	"slices"

	"rackswarm/test/synthetic"
)

const (
	// deltaBaseName is the release that every node holds before a scenario with Release.IsDelta.
	deltaBaseName = "v0"
	// stagedBaseName is the heavy fine-tune of it that Release.HasStagedBase stages.
	stagedBaseName = "v1-checkpoint"
	// These are the sizes of a light bf16 fine-tune on the wire, with and without its base.
	deltaShare = 0.3
	plainShare = 0.66
)

// convertToDelta makes each release that is not derived a light fine-tune of the one before it,
// rolls out their base first, and scales the triggers to the shorter rollouts.
func (s *Scenario) convertToDelta() {
	s.Release.Kind = string(synthetic.KindBF16)
	if s.Derived == nil {
		s.Derived = map[string]Derived{}
	}
	parent := deltaBaseName
	preparation := []Step{{Action: "publish", Release: deltaBaseName}, {Action: "wait", Release: deltaBaseName}}
	// Offline nodes get the base too, unless the scenario begins by starting them in its own way.
	offline := s.Fleet.Offline
	staysOffline := len(offline) > 0 && s.Steps[0].Action == "start"
	if s.Release.HasStagedBase {
		s.Derived[stagedBaseName], parent = Derived{Parent: parent, Change: string(synthetic.ChangeHeavy)}, stagedBaseName
		preparation = append(preparation, Step{Action: "publish", Release: stagedBaseName, Args: []string{"--stage", "--wait"}})
	}
	for index := range s.Steps {
		step := &s.Steps[index]
		step.AtProgress *= deltaShare
		step.AfterFloors *= deltaShare
		if step.Action == "wait-traffic" {
			step.Share *= plainShare // It waits for a node with an empty disk.
		}
		if _, isDerived := s.Derived[step.Release]; step.Release != "" && !isDerived {
			s.Derived[step.Release], parent = Derived{Parent: parent, Change: string(synthetic.ChangeLight)}, step.Release
		}
	}
	if staysOffline {
		preparation[1].Except = offline
	} else if len(offline) > 0 {
		preparation = append(preparation, Step{Action: "kill", Nodes: offline})
		s.Fleet.Offline = nil
	}
	s.Steps = slices.Concat(preparation, s.Steps)
}
