package runner

import (
	"reflect"
	"sync"
	"sync/atomic"

	"rackswarm/internal/core/activation/agentstate"
)

// publishedMachine is the snapshot that other goroutines read. Health checks update it directly,
// so that a disk that blocks Activator.Run keeps no server healthy.
type publishedMachine struct {
	snapshot atomic.Pointer[agentstate.Machine]

	mutex sync.Mutex // guards pendingResults and the writes of snapshot
	// pendingResults are the results of the health checks that have changed snapshot, and that the machine of Run lacks.
	pendingResults []agentstate.CheckResult
}

// replaceMachine publishes machine with the pending health checks, and reports whether the snapshot has changed.
func (p *publishedMachine) replaceMachine(machine agentstate.Machine) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applyPendingResults(&machine)
	return p.storeIfChanged(&machine)
}

// addHealthCheck applies the argument of Machine.ApplyHealthCheck, and reports whether the snapshot has changed.
func (p *publishedMachine) addHealthCheck(result agentstate.CheckResult) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	machine := *p.snapshot.Load()
	machine.ApplyHealthCheck(result)
	hasChanged := p.storeIfChanged(&machine)
	if hasChanged {
		p.pendingResults = append(p.pendingResults, result)
	}
	return hasChanged
}

// moveHealthChecks applies the pending health checks to machine, which is that of Run, and removes them.
func (p *publishedMachine) moveHealthChecks(machine *agentstate.Machine) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applyPendingResults(machine)
	p.pendingResults = nil
}

func (p *publishedMachine) applyPendingResults(machine *agentstate.Machine) {
	for _, result := range p.pendingResults {
		machine.ApplyHealthCheck(result)
	}
}

func (p *publishedMachine) storeIfChanged(machine *agentstate.Machine) bool {
	hasChanged := !reflect.DeepEqual(machine, p.snapshot.Load())
	if hasChanged {
		p.snapshot.Store(machine)
	}
	return hasChanged
}
