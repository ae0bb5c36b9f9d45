package activation

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/support/wakeup"
)

const (
	attemptFileName = "attempts.pb"
	// saveRetryDelay applies after a disk error.
	saveRetryDelay = 5 * time.Second
	// maxRolloutCount bounds the rollouts of a log. Only those of records that
	// this node has yet to receive can reach it.
	maxRolloutCount = 1024
	// maxSharedCount bounds the attempts that a message carries unasked.
	maxSharedCount = 256
)

// AttemptLog holds what a node knows about the activations of the current
// releases. Merging is commutative and idempotent, so rack peers and trackers
// replicate it in any order, and a failure outlives the server that had it.
// It is safe for concurrent use.
type AttemptLog struct {
	path         string
	getState     func() record.State
	logger       *slog.Logger
	saveRequests wakeup.Signal

	mutex    sync.Mutex
	rollouts map[rolloutKey]map[string]attempt // by node name
	// succeeded holds the keys of rollouts that have succeeded; see activationpb.AttemptList.
	succeeded map[rolloutKey]bool
	// storedAt holds the time at which this process stored each attempt of rollouts.
	storedAt map[rolloutKey]map[string]time.Time
}

// OpenAttemptLog loads the log in stateDirectory. getState returns the state in the newest record.
func OpenAttemptLog(stateDirectory string, getState func() record.State, logger *slog.Logger) (*AttemptLog, error) {
	log := &AttemptLog{
		path: filepath.Join(stateDirectory, attemptFileName), getState: getState, logger: logger,
		saveRequests: wakeup.NewSignal(), rollouts: map[rolloutKey]map[string]attempt{}, succeeded: map[rolloutKey]bool{},
		storedAt: map[rolloutKey]map[string]time.Time{},
	}
	var file activationpb.AttemptFile
	if err := trackerpb.ReadFile(log.path, &file); errors.Is(err, trackerpb.ErrCorruptFile) {
		logger.Warn("activation attempts are damaged; they will be restored from other nodes", "error", err)
	} else if err != nil {
		return nil, err
	}
	log.MergeFile(&file)
	return log, nil
}

// Run saves every change until ctx ends.
func (l *AttemptLog) Run(ctx context.Context) {
	var lastError error
	for ctx.Err() == nil && l.saveRequests.Wait(ctx) {
		startedAt := time.Now()
		err := l.save()
		delay := time.Since(startedAt) // leaves the disk to others half of the time
		if err != nil {
			if lastError == nil {
				l.logger.Warn("activation attempts not saved; retrying", "error", err)
			}
			l.saveRequests.Notify()
			delay = saveRetryDelay
		}
		lastError = err
		wakeup.Sleep(ctx, delay)
	}
	if len(l.saveRequests) > 0 {
		if err := l.save(); err != nil {
			l.logger.Warn("activation attempts not saved", "error", err)
		}
	}
}

func (l *AttemptLog) save() error { return trackerpb.WriteFile(l.path, l.EncodeFile()) }

// EncodeFile returns every attempt of the log.
func (l *AttemptLog) EncodeFile() *activationpb.AttemptFile {
	file := &activationpb.AttemptFile{FormatVersion: trackerpb.FileFormatVersion}
	l.mutex.Lock()
	for key, attempts := range l.rollouts {
		list := encodeAttempts(key, slices.Collect(maps.Values(attempts)))
		list.HasSucceeded = l.succeeded[key]
		file.AttemptLists = append(file.AttemptLists, list)
	}
	l.mutex.Unlock()
	return file
}

// MergeFile merges the result of an EncodeFile into the log.
func (l *AttemptLog) MergeFile(file *activationpb.AttemptFile) {
	for _, list := range file.GetAttemptLists() {
		l.mergeList(list)
	}
}

func (l *AttemptLog) mergeList(list *activationpb.AttemptList) {
	attempts := make([]attempt, len(list.GetAttempts()))
	for index, message := range list.GetAttempts() {
		attempts[index] = decodeAttempt(message)
	}
	l.mergeAttempts(decodeRolloutKey(list), slices.DeleteFunc(attempts, func(a attempt) bool { return !a.isValid() })...)
	if key := decodeRolloutKey(list); list.GetHasSucceeded() {
		l.MarkSucceeded(key.channel, key.position)
	}
}

// MarkSucceeded records that the release at position has run on every reachable server of channel.
func (l *AttemptLog) MarkSucceeded(channel string, position record.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if key := (rolloutKey{channel: channel, position: position}); !l.succeeded[key] && (l.rollouts[key] != nil || l.addRollout(key)) {
		l.succeeded[key] = true
		l.saveRequests.Notify()
	}
}

// HasSucceeded reports whether any node has called MarkSucceeded for the release at position.
func (l *AttemptLog) HasSucceeded(channel string, position record.Position) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.succeeded[rolloutKey{channel: channel, position: position}]
}

func (l *AttemptLog) mergeAttempts(key rolloutKey, attempts ...attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if continuation, isContinued := findContinuation(l.getState(), key); isContinued {
		key, attempts = continuation, filterFailures(slices.Values(attempts))
	}
	if len(attempts) > 0 && (l.rollouts[key] != nil || l.addRollout(key)) {
		l.storeAttempts(key, attempts)
	}
}

// storeAttempts requires l.mutex.
func (l *AttemptLog) storeAttempts(key rolloutKey, attempts []attempt) {
	if l.rollouts[key] == nil {
		l.rollouts[key], l.storedAt[key] = map[string]attempt{}, map[string]time.Time{}
	}
	stored := l.rollouts[key]
	for _, a := range attempts {
		if previous, isKnown := stored[a.nodeName]; a.supersedes(previous) && (isKnown || len(stored) < membership.MaxEntryCount) {
			stored[a.nodeName], l.storedAt[key][a.nodeName] = a, time.Now()
			l.saveRequests.Notify()
		}
	}
}

// addRollout forgets the rollouts that have ended, and reports whether it has added key. It requires l.mutex.
func (l *AttemptLog) addRollout(key rolloutKey) bool {
	state := l.getState()
	l.moveContinuedFailures(state)
	hasEnded := func(key rolloutKey) bool {
		channel := state.GetChannel(key.channel)
		isEarlierCanary := slices.ContainsFunc(channel.EarlierCanaries, func(canary record.EarlierCanary) bool { return canary.Release.Position == key.position })
		return key.position.Compare(state.Position) <= 0 && !isEarlierCanary && !slices.ContainsFunc([]*record.Release{channel.Active, channel.Staged, channel.ReplacedRollback},
			func(release *record.Release) bool { return release != nil && release.Position == key.position })
	}
	maps.DeleteFunc(l.rollouts, func(key rolloutKey, _ map[string]attempt) bool { return hasEnded(key) })
	maps.DeleteFunc(l.succeeded, func(key rolloutKey, _ bool) bool { return hasEnded(key) })
	maps.DeleteFunc(l.storedAt, func(key rolloutKey, _ map[string]time.Time) bool { return hasEnded(key) })
	if hasEnded(key) || len(l.rollouts) >= maxRolloutCount || record.ValidateChannelName(key.channel) != nil {
		return false
	}
	l.storeAttempts(key, nil)
	return true
}

// markFailed replaces observed with a failure, unless its server has replaced it meanwhile.
func (l *AttemptLog) markFailed(key rolloutKey, observed attempt) {
	if l.getAttempt(key, observed.nodeName) != observed {
		return
	}
	l.logger.Warn("server went silent or restarted during its activation", "node_name", observed.nodeName, "channel", key.channel)
	observed.outcome = outcomeFailed
	l.mergeAttempts(key, observed)
}

// assertAttempt makes own, the true attempt of this server, replace whatever the
// log has for it. It reports whether the log has changed.
func (l *AttemptLog) assertAttempt(key rolloutKey, own attempt) (isChanged bool) {
	stored := l.getAttempt(key, own.nodeName)
	if own.haltClearedPosition.Compare(stored.haltClearedPosition) < 0 {
		own.haltClearedPosition = stored.haltClearedPosition
	}
	if own.revision = stored.revision; own == stored {
		return false
	}
	if !own.supersedes(stored) || stored.outcome == outcomeFailed {
		own.revision++
	}
	l.mergeAttempts(key, own)
	return l.getAttempt(key, own.nodeName) != stored
}

func (l *AttemptLog) getAttempt(key rolloutKey, nodeName string) attempt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.moveContinuedFailures(l.getState())
	return l.rollouts[key][nodeName]
}

// getStorageTime returns when this process stored the attempt of nodeName.
func (l *AttemptLog) getStorageTime(key rolloutKey, nodeName string) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.storedAt[key][nodeName]
}

// listAttempts returns the attempts that satisfy isIncluded, in no defined order.
func (l *AttemptLog) listAttempts(key rolloutKey, isIncluded func(attempt) bool) []attempt {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.moveContinuedFailures(l.getState())
	var attempts []attempt
	for _, a := range l.rollouts[key] {
		if isIncluded(a) {
			attempts = append(attempts, a)
		}
	}
	return attempts
}

// listFailures returns the failures that no clear-halt record has followed, except those of cordoned servers.
func (l *AttemptLog) listFailures(key rolloutKey) []attempt {
	state := l.getState()
	channel := state.GetChannel(key.channel)
	clearedPosition := channel.HaltClearedPosition
	if channel.ReplacedRollback != nil && channel.ReplacedRollback.Position == key.position {
		clearedPosition = record.Position{} // clear-halt concerns the active and the staged release
	}
	return l.listAttempts(key, func(a attempt) bool {
		return a.outcome == outcomeFailed && a.haltClearedPosition.Compare(clearedPosition) >= 0 && !state.IsCordoned(a.nodeName)
	})
}

func (l *AttemptLog) getHaltClearedPosition(channel string) record.Position {
	return l.getState().GetChannel(channel).HaltClearedPosition
}

// encodeShared returns what sender tells another node: its own attempt, the
// attempts that affect a halt, the unfinished ones of its rack, and its value
// for each server in request, which may be nil, or otherNames. It omits the other
// successes, which are most of the log.
func (l *AttemptLog) encodeShared(key rolloutKey, sender topology.Member, request *activationpb.ReloadMessage, otherNames ...string) *activationpb.AttemptList {
	requestedNames := map[string]bool{sender.Name: true, request.GetNodeName(): true}
	for _, name := range otherNames {
		requestedNames[name] = true
	}
	for _, message := range request.GetAttemptList().GetAttempts() {
		requestedNames[message.GetNodeName()] = true
	}
	// The order of map iteration varies, so successive messages cover a longer list.
	unaskedCount := 0
	list := encodeAttempts(key, l.listAttempts(key, func(a attempt) bool {
		if requestedNames[a.nodeName] {
			return true
		}
		if a.affectsHalt() || a.outcome == outcomeStarted && a.location == sender.Location {
			unaskedCount++
			return unaskedCount <= maxSharedCount
		}
		return false
	}))
	list.HasSucceeded = l.HasSucceeded(key.channel, key.position)
	return list
}
