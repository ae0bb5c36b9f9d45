package trackerload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

const (
	siteCount    = 25
	meanRackSize = 10
	maxRackSize  = 20
	// In a rollout, one ephemeral server joins for every joinRatio servers, and one in silentRatio goes silent.
	joinRatio   = 10
	silentRatio = 50
)

// rackSizes repeat through the fleet.
var rackSizes = [...]int{2, 4, 8, 16, maxRackSize}

// Workload describes the agents.
type Workload struct {
	ServerCount            int
	DownloadTime, HookTime time.Duration
}

// Index 0 is the origin, the next ServerCount are servers, and the rest join during the rollout.
func (w *Workload) countNodes() int          { return 1 + w.ServerCount + w.ServerCount/joinRatio }
func (w *Workload) isJoining(index int) bool { return index > w.ServerCount }

// isSilent selects another position in each group of silentRatio, so that racks of every size are affected.
func (w *Workload) isSilent(index int) bool {
	return index > 0 && !w.isJoining(index) && index%silentRatio == (index/silentRatio+1)%silentRatio
}

// describeNode derives names and addresses from a hash, so that they compress no better than real ones.
func (w *Workload) describeNode(index int) topology.Member {
	hash := xxhash.Sum64String(strconv.Itoa(index))
	member := topology.Member{
		Name: fmt.Sprintf("gpu-%05d-%06x", index, hash>>40), Address: fmt.Sprintf("127.%d.%d.%d:7071", byte(hash), byte(hash>>8), byte(hash>>16)), IsOrigin: index == 0,
	}
	slot := max(index-1, 0)
	if w.isJoining(index) {
		slot = (slot - w.ServerCount) * joinRatio
	}
	const cycleSize = meanRackSize * len(rackSizes)
	rackIndex := slot / cycleSize * len(rackSizes)
	for offset := slot % cycleSize; offset >= rackSizes[rackIndex%len(rackSizes)]; rackIndex++ {
		offset -= rackSizes[rackIndex%len(rackSizes)]
	}
	racksPerSite := (w.ServerCount + meanRackSize*siteCount - 1) / (meanRackSize * siteCount)
	if member.Site = fmt.Sprintf("site%02d", rackIndex/racksPerSite); member.IsOrigin {
		member.Name = "origin"
	} else {
		member.Rack = fmt.Sprintf("r%02d", rackIndex%racksPerSite)
	}
	return member
}

// WorkerConfig is the first JSON value on the input of a worker. Each further one is a workerCommand.
type WorkerConfig struct {
	Workload

	Directory                string
	TrackerAddresses         []string
	WorkerIndex, WorkerCount int
}

type workerCommand string

const (
	commandStartOrigin  workerCommand = "start-origin"
	commandStartServers workerCommand = "start-servers"
	commandStartChurn   workerCommand = "start-churn"
)

// RunWorker runs a share of the agents until input ends. It writes one line to output once it has created them.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	decoder, config, pool, agents := json.NewDecoder(input), &WorkerConfig{}, &entryPool{}, map[int]*agent{}
	err := decoder.Decode(config)
	for index := config.WorkerIndex; err == nil && index < config.countNodes(); index += config.WorkerCount {
		agents[index], err = newAgent(ctx, config, index, pool)
	}
	if err == nil {
		_, err = fmt.Fprintln(output)
	}
	for err == nil {
		var command workerCommand
		err = decoder.Decode(&command)
		for index, selected := range agents {
			switch {
			case command == commandStartOrigin && index == 0, command == commandStartServers && index > 0 && !config.isJoining(index):
				running.Go(func() { selected.runUntilCancelled(ctx) })
			case command == commandStartChurn && config.isSilent(index):
				selected.isFrozen.Store(true)
			case command == commandStartChurn && config.isJoining(index):
				running.Go(func() {
					if wakeup.Sleep(ctx, config.DownloadTime*time.Duration((index-config.ServerCount)*joinRatio)/time.Duration(config.ServerCount)) {
						selected.runUntilCancelled(ctx)
					}
				})
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
