package fleetstatus

import "strings"

// Limits are the caps of the fleet, where 0 is unlimited, and the commands that set them.
type Limits struct {
	RackIngressBitsPerSecond int64   `json:"rack_ingress_bits_per_second"`
	RackEgressBitsPerSecond  int64   `json:"rack_egress_bits_per_second"`
	SiteLinkBitsPerSecond    int64   `json:"site_link_bits_per_second"`
	CapsChange               *Change `json:"caps_change,omitempty"`
	PauseChange              *Change `json:"pause_change,omitempty"`
}

// DescribeLimits returns the caps in the newest record.
func (s *Snapshot) DescribeLimits() Limits {
	limits := s.State.Limits
	return Limits{
		RackIngressBitsPerSecond: limits.RackIngressBitsPerSecond, RackEgressBitsPerSecond: limits.RackEgressBitsPerSecond,
		SiteLinkBitsPerSecond: limits.SiteLinkBitsPerSecond, CapsChange: s.findChange(subjectCaps), PauseChange: s.findChange(subjectPause),
	}
}

// GetCap returns the cap of the links of kind, in bits per second.
func (l Limits) GetCap(kind LinkKind) int64 {
	return map[LinkKind]int64{LinkRackIngress: l.RackIngressBitsPerSecond, LinkRackEgress: l.RackEgressBitsPerSecond, LinkSite: l.SiteLinkBitsPerSecond}[kind]
}

// DescribeCap returns, for example, "rack ingress 500 Mbit/s".
func (l Limits) DescribeCap(kind LinkKind) string {
	return map[LinkKind]string{LinkRackIngress: "rack ingress ", LinkRackEgress: "rack egress ", LinkSite: "site link "}[kind] + FormatBitRate(l.GetCap(kind))
}

// DescribeCaps returns the caps that are set, or "".
func (l Limits) DescribeCaps() string {
	var parts []string
	for _, kind := range []LinkKind{LinkRackIngress, LinkRackEgress, LinkSite} {
		if l.GetCap(kind) > 0 {
			parts = append(parts, l.DescribeCap(kind))
		}
	}
	return strings.Join(parts, ", ")
}
