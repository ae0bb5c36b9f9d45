package survey

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/service/survey/surveypb"
)

// maxBurstCount bounds the trials and trains that run at the same time.
const maxBurstCount = 16

// runRound runs the probes and trials of plan. Each member takes part in one trial or train at a time, since two would share its port.
func (s *surveyor) runRound(ctx context.Context, plan locality.Plan) {
	startedAt, trials := time.Now(), slices.Clone(plan.Trials)
	for _, probe := range plan.Probes {
		trials = append(trials, locality.Trial{Steps: [][]locality.Probe{{probe}}})
	}
	attempts, ports, burstSlots := make([]locality.Attempt, len(trials)), map[string]*sync.Mutex{}, semaphore.NewWeighted(maxBurstCount)
	for _, trial := range trials {
		for _, name := range listLoadedNames(trial) {
			ports[name] = new(sync.Mutex)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxCallCount)
	// Consecutive probes of a chain share a member, so every second one starts first.
	for parity := range 2 {
		for index := parity; index < len(trials); index += 2 {
			calls.Go(func() error {
				names := listLoadedNames(trials[index])
				for _, name := range names {
					ports[name].Lock()
					defer ports[name].Unlock()
				}
				slotCount := int64(min(len(names), 1))
				if err := burstSlots.Acquire(ctx, slotCount); err != nil {
					return err
				}
				defer burstSlots.Release(slotCount)
				for _, step := range trials[index].Steps {
					attempts[index] = append(attempts[index], s.runStep(ctx, step))
				}
				return nil
			})
		}
	}
	if calls.Wait() != nil {
		return
	}
	for index, trial := range trials {
		if index < len(plan.Trials) {
			s.survey.AddAttempt(time.Now(), trial, attempts[index])
		} else {
			s.survey.AddResult(time.Now(), trial.Steps[0][0], attempts[index][0][0])
		}
	}
	s.config.Logger.Debug("survey round finished", "probe_count", len(plan.Probes), "trial_count", len(plan.Trials), "duration", time.Since(startedAt))
}

// listLoadedNames returns the members whose ports trial needs for itself, in the order in which they are locked.
func listLoadedNames(trial locality.Trial) (names []string) {
	for _, probe := range slices.Concat(trial.Steps...) {
		if probe.Kind != locality.KindHops {
			names = append(names, probe.From.Name, probe.To.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// runStep runs probes at the same time, with one call to each of their senders.
func (s *surveyor) runStep(ctx context.Context, probes []locality.Probe) []locality.Result {
	results, indexesBySender := make([]locality.Result, len(probes)), map[string][]int{}
	for index, probe := range probes {
		indexesBySender[probe.From.Name] = append(indexesBySender[probe.From.Name], index)
	}
	var calls sync.WaitGroup
	for indexes := range maps.Values(indexesBySender) {
		calls.Go(func() {
			sender, response := probes[indexes[0]].From, &surveypb.ProbeResponse{}
			request := &surveypb.ProbeRequest{Recipient: sender.Name}
			for _, index := range indexes {
				request.Probes = append(request.Probes, &surveypb.Probe{Peer: probes[index].To.Name, Kind: uint32(probes[index].Kind)})
			}
			err := s.callMember(ctx, sender, probePath, request, response)
			s.config.Logger.Debug("probes finished", "request", request, "response", response, "error", err)
			for position, index := range indexes {
				if results[index].Outcome = locality.OutcomeUnreachable; err == nil && position < len(response.GetResults()) {
					results[index] = decodeResult(probes[index].Kind, response.GetResults()[position])
				}
			}
		})
	}
	calls.Wait()
	return results
}

func decodeResult(kind locality.Kind, encoded *surveypb.Result) locality.Result {
	isTrain := kind == locality.KindTrain || kind == locality.KindLongTrain
	if encoded.GetFailure() != "" || (isTrain && encoded.GetBytesPerSecond() == 0) {
		return locality.Result{Outcome: locality.OutcomePathFailed}
	}
	return locality.Result{
		HopCount: int(encoded.GetHopCount()), RoundTrip: time.Duration(encoded.GetRoundTripMicroseconds()) * time.Microsecond,
		Train: locality.Train{BytesPerSecond: float64(encoded.GetBytesPerSecond()), IsSaturated: encoded.GetIsSaturated()},
	}
}
