package history

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fsnotify/fsnotify"
	"golang.org/x/sys/unix"
)

// CurrentLink is the name of the symlink to the active release in a data directory.
const CurrentLink = "current"

// barrierName is that of a file whose creation follows the earlier events of a directory in the queue of inotify.
const barrierName = ".recorder-barrier"

// Recorder builds a History. It observes the `current` symlinks with inotify, so
// it costs no CPU between activations.
type Recorder struct {
	trees          map[string]Tree
	verifiesAtOnce bool
	watcher        *fsnotify.Watcher
	stopped        chan struct{}
	barriers       chan struct{}

	mutex      sync.Mutex
	history    History
	servers    map[string]string // by data directory
	active     map[string]Activation
	violations []string
}

// NewRecorder starts a recorder for the releases in trees. With verifiesAtOnce,
// it hashes every release at the moment that a server switches to it.
func NewRecorder(trees map[string]Tree, verifiesAtOnce bool) (*Recorder, error) {
	watcher, err := fsnotify.NewWatcher()
	if err != nil {
		return nil, err
	}
	recorder := &Recorder{
		trees: trees, verifiesAtOnce: verifiesAtOnce, watcher: watcher, stopped: make(chan struct{}), barriers: make(chan struct{}, 1),
		history: History{Activations: map[string][]Activation{}},
		servers: map[string]string{}, active: map[string]Activation{},
	}
	go recorder.handleEvents()
	return recorder, nil
}

// Close stops observing.
func (r *Recorder) Close() error {
	err := r.watcher.Close()
	<-r.stopped
	return err
}

// Watch observes the data directory of server. A release that is already active
// there was put there by the lab, so it is not recorded as an activation.
func (r *Recorder) Watch(server, directory string) error {
	r.mutex.Lock()
	r.servers[directory] = server
	delete(r.active, server)
	if activation, err := ReadActivation(directory); err == nil {
		r.active[server] = activation
	}
	r.mutex.Unlock()
	return r.watcher.Add(directory)
}

// Unwatch stops observing directory once its earlier activations are verified, so that the lab can replace it.
func (r *Recorder) Unwatch(directory string) error {
	barrierPath := filepath.Join(directory, barrierName)
	if err := os.WriteFile(barrierPath, nil, 0o600); err != nil {
		return err
	}
	select {
	case <-r.barriers:
	case <-r.stopped:
	}
	return errors.Join(r.watcher.Remove(directory), os.Remove(barrierPath))
}

func (r *Recorder) handleEvents() {
	defer close(r.stopped)
	for {
		select {
		case err, isOpen := <-r.watcher.Errors:
			if !isOpen {
				return
			}
			r.AddViolation("the history is incomplete: %v", err)
		case event, isOpen := <-r.watcher.Events:
			if !isOpen {
				return
			}
			if filepath.Base(event.Name) == CurrentLink {
				r.handleLinkEvent(event)
			} else if filepath.Base(event.Name) == barrierName && event.Has(fsnotify.Create) {
				r.barriers <- struct{}{}
			}
		}
	}
}

func (r *Recorder) handleLinkEvent(event fsnotify.Event) {
	directory := filepath.Dir(event.Name)
	r.mutex.Lock()
	server := r.servers[directory]
	r.mutex.Unlock()
	if event.Has(fsnotify.Remove) || event.Has(fsnotify.Rename) {
		r.AddViolation("%s removed its %s symlink", server, CurrentLink)
	}
	if !event.Has(fsnotify.Create) {
		return
	}
	activation, err := ReadActivation(directory)
	if err == nil && r.verifiesAtOnce {
		err = VerifyRelease(event.Name, r.trees)
	}
	if err != nil {
		r.AddViolation("%s activated an incomplete or wrong release: %v", server, err)
		return
	}
	r.AddActivation(server, activation)
}

// ReadActivation returns the active release in directory. It takes the time from the
// symlink's ctime, which a rename sets, so the result does not depend on when the lab is scheduled.
func ReadActivation(directory string) (Activation, error) {
	link := filepath.Join(directory, CurrentLink)
	var status unix.Stat_t
	if err := unix.Lstat(link, &status); err != nil {
		return Activation{}, fmt.Errorf("lstat %s: %w", link, err)
	}
	if status.Mode&unix.S_IFMT != unix.S_IFLNK {
		return Activation{}, errors.New(link + " is not a symlink")
	}
	release, err := readMarker(link)
	return Activation{Release: release, Time: time.Unix(status.Ctim.Unix())}, err
}

// GetActive returns the latest activation of server, or the zero value.
func (r *Recorder) GetActive(server string) Activation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.active[server]
}

// AddPublication records a command that has ended.
func (r *Recorder) AddPublication(publication Publication) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Publications = append(r.history.Publications, publication)
	slices.SortFunc(r.history.Publications, func(a, b Publication) int { return a.Start.Compare(b.Start) })
}

// AddViolation records a broken promise that was observed directly.
func (r *Recorder) AddViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.violations = append(r.violations, fmt.Sprintf(format, arguments...))
}

// GetHistory returns a snapshot of the history.
func (r *Recorder) GetHistory() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return History{Publications: slices.Clone(r.history.Publications), Activations: maps.Clone(r.history.Activations)}
}

// ListViolations returns the violations observed directly, then those that History.Check finds.
func (r *Recorder) ListViolations() []string {
	return append(r.ListObservedViolations(), r.GetHistory().Check()...)
}

// AddActivation records an activation, which another machine may have observed.
// The activations of one server must be added in order of time.
func (r *Recorder) AddActivation(server string, activation Activation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.active[server] = activation
	r.history.Activations[server] = append(r.history.Activations[server], activation)
}

// ListObservedViolations is like ListViolations without History.Check, which needs the history of every machine.
func (r *Recorder) ListObservedViolations() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.violations)
}
