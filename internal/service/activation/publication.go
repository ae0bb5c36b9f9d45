package activation

import (
	"reflect"
	"sync"
	"sync/atomic"

	"rackswarm/internal/core/activationstate"
)

// publishedMachine is the snapshot that other goroutines read. Health checks update it directly,
// so that a disk that blocks Activator.Run keeps no server healthy.
type publishedMachine struct {
	snapshot atomic.Pointer[activationstate.Machine]

	mutex sync.Mutex // guards pendingCauses and the writes of snapshot
	// pendingCauses are the results of the health checks that have changed snapshot, and that the machine of Run lacks.
	pendingCauses []string
}

// replaceMachine publishes machine with the pending health checks, and reports whether the snapshot has changed.
func (p *publishedMachine) replaceMachine(machine activationstate.Machine) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applyPendingCauses(&machine)
	return p.storeIfChanged(&machine)
}

// addHealthCheck applies the argument of Machine.ApplyHealthCheck, and reports whether the snapshot has changed.
func (p *publishedMachine) addHealthCheck(failureCause string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	machine := *p.snapshot.Load()
	machine.ApplyHealthCheck(failureCause)
	hasChanged := p.storeIfChanged(&machine)
	if hasChanged {
		p.pendingCauses = append(p.pendingCauses, failureCause)
	}
	return hasChanged
}

// moveHealthChecks applies the pending health checks to machine, which is that of Run, and removes them.
func (p *publishedMachine) moveHealthChecks(machine *activationstate.Machine) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applyPendingCauses(machine)
	p.pendingCauses = nil
}

func (p *publishedMachine) applyPendingCauses(machine *activationstate.Machine) {
	for _, failureCause := range p.pendingCauses {
		machine.ApplyHealthCheck(failureCause)
	}
}

func (p *publishedMachine) storeIfChanged(machine *activationstate.Machine) bool {
	hasChanged := !reflect.DeepEqual(machine, p.snapshot.Load())
	if hasChanged {
		p.snapshot.Store(machine)
	}
	return hasChanged
}
