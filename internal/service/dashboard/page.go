package dashboard

import (
	"time"

	"rackswarm/internal/core/fleetstatus"
)

const (
	maxStragglerCount = 10
	maxHistoryCount   = 10
)

// page is the data of page.html.
type page struct {
	Now          time.Time
	IsRefreshing bool
	// NotReadyError replaces the whole status until the tracker has caught up.
	NotReadyError error

	Fleet               *fleetstatus.Fleet
	Summary             *fleetstatus.Summary
	States              []fleetstatus.State
	Stragglers          []fleetstatus.Straggler
	CertificateWarnings []string
	SiteLinks           []fleetstatus.Link
	History             []fleetstatus.HistoryEntry

	ingress, egress map[string]fleetstatus.Link // by "site/rack"
}

func newPage(source Source, now time.Time) *page {
	if err := source.CheckReadiness(); err != nil {
		return &page{Now: now, NotReadyError: err}
	}
	fleet := source.GetStatus()
	summary := fleetstatus.Summarize(fleet)
	history := new(fleetstatus.Snapshot).DescribeHistory(source.ListRecords(), "default").Entries
	view := &page{
		Now:                 now,
		Fleet:               fleet,
		Summary:             summary,
		States:              fleetstatus.States,
		Stragglers:          summary.Stragglers[:min(len(summary.Stragglers), maxStragglerCount)],
		CertificateWarnings: fleet.Warnings,
		History:             history[:min(len(history), maxHistoryCount)],
		ingress:             map[string]fleetstatus.Link{},
		egress:              map[string]fleetstatus.Link{},
	}
	for _, link := range fleet.Links {
		switch link.Kind {
		case fleetstatus.LinkRackIngress:
			view.ingress[link.To] = link
		case fleetstatus.LinkRackEgress:
			view.egress[link.From] = link
		case fleetstatus.LinkSite:
			view.SiteLinks = append(view.SiteLinks, link)
		}
	}
	return view
}

// GetIngress returns the traffic into rack.
func (p *page) GetIngress(rack *fleetstatus.Group) fleetstatus.Link { return p.ingress[rack.String()] }

// GetEgress returns the traffic out of rack.
func (p *page) GetEgress(rack *fleetstatus.Group) fleetstatus.Link { return p.egress[rack.String()] }
