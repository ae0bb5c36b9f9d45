package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"rackswarm/internal/format/record"
)

// NewChannelMetric describes the series of one channel. Those of the default
// channel have no channel label, so a fleet without channels never sees it.
func NewChannelMetric(channel, name, help string, labels ...string) *prometheus.Desc {
	if channel == record.DefaultChannel {
		return prometheus.NewDesc(name, help, labels, nil)
	}
	return prometheus.NewDesc(name, help, labels, prometheus.Labels{"channel": channel})
}
