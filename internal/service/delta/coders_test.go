package delta

import (
	"context"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/exchange"
	"rackswarm/test/synthetic"
)

// logCallback is a writer that calls itself for each log line.
type logCallback func(line string)

func (c logCallback) Write(line []byte) (int, error) {
	c(string(line))
	return len(line), nil
}

func TestStoredMapIsOfferedOnlyAfterItsCoderIsBuilt(t *testing.T) {
	origin := startTestOrigin(t)
	planner := origin.newPlanner(t, synthetic.ChangeLight)
	compared := planner.CompareCandidates(t.Context(), []manifest.Digest{testBaseDigest})
	require.NoError(t, planner.StoreMaps(t.Context(), compared))
	base := record.DeltaBase{BaseDigest: testBaseDigest, MapDigest: compared[0].MapDigest, MapSize: compared[0].MapSize}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var service *Service
	config := origin.config
	config.Exchange = exchange.New(exchange.Config{Logger: config.Logger})
	config.Logger = slog.New(slog.NewTextHandler(logCallback(func(line string) { // on the goroutine of Run
		assert.Contains(t, line, "delta base opened")
		assert.Nil(t, service.sharedMaps[base.MapDigest].document.GetBytes(), "the map is offered before its coder")
		cancel()
	}), nil))
	service = New(config)
	releaseID := manifest.Digest{1}
	service.layouts[releaseID] = &attachedLayout{layout: planner.target.Layout, cancelCoderWait: func() {}}
	service.SetReleases(map[manifest.Digest]Release{releaseID: {Bases: []record.DeltaBase{base}, IsSeeding: true}})

	var workers sync.WaitGroup
	workers.Go(func() { assert.NoError(t, config.Exchange.Run(ctx)) })
	service.Run(ctx)
	workers.Wait()
	require.NotNil(t, service.sharedMaps[base.MapDigest].document.GetBytes())
}
