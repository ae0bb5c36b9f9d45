package cli

import "rackswarm/internal/format/topology"

// labelList holds the values of a repeatable --label.
type labelList []string

// Validate is called by kong after it has applied the flags.
func (l labelList) Validate() error {
	_, err := topology.ParseLabels(l...)
	return err
}

func (l labelList) getLabels() topology.Labels {
	labels, _ := topology.ParseLabels(l...) // Validate has succeeded.
	return labels
}
