package dashboard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rolloutreport"
)

func TestChartsOmitTheTimeThatTheTrackerMissed(t *testing.T) {
	report := &rolloutreport.Report{Samples: []rolloutreport.Sample{
		{},
		{BusySeconds: 10, RackIngressBytes: 10_000},
		{BusySeconds: 29, RackIngressBytes: 10_000, IsAfterGap: true},
		{BusySeconds: 30, RackIngressBytes: 30_000, IsAfterGap: true},
		{BusySeconds: 40, RackIngressBytes: 40_000},
	}}
	charts := buildCharts(report)
	require.Equal(t, []string{"0.0,100.0 25.0,100.0 ", "75.0,100.0 100.0,100.0 "}, charts[0].Lines[0].Segments)
	require.Equal(t, []string{"0.0,100.0 25.0,0.0 ", "100.0,0.0 "}, charts[1].Lines[0].Segments)
	require.Equal(t, "1.0 kB/s", charts[1].ValueLabels[0])

	report.Samples = report.Samples[:4]
	require.Equal(t, "unknown", buildCharts(report)[1].Lines[0].LastValue)
}

func TestChartShowsNoTrafficDuringAWait(t *testing.T) {
	report := &rolloutreport.Report{Samples: []rolloutreport.Sample{{}, {BusySeconds: 10, RackIngressBytes: 10_000}, {BusySeconds: 40, RackIngressBytes: 10_000}}}
	require.Equal(t, []string{"0.0,100.0 25.0,0.0 25.0,100.0 100.0,100.0 "}, buildCharts(report)[1].Lines[0].Segments)
	report.Samples = append(report.Samples, rolloutreport.Sample{BusySeconds: 44, RackIngressBytes: 14_000})
	require.Equal(t, "800 B/s", buildCharts(report)[1].Lines[0].LastValue)
}
