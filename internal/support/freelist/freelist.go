// Package freelist reuses large workspaces.
package freelist

import (
	"sync"
	"weak"
)

// List holds idle values until the next garbage collection. Unlike a sync.Pool, which keeps
// some per processor, it never holds more than were in use at once. The zero value is empty.
type List[T any] struct {
	mutex sync.Mutex
	idle  []weak.Pointer[T]
}

// TakeValue returns the value that was idle for the shortest time, or else the result of newValue.
func (l *List[T]) TakeValue(newValue func() *T) *T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.idle) > 0 {
		value := l.idle[len(l.idle)-1].Value()
		if l.idle = l.idle[:len(l.idle)-1]; value != nil {
			return value
		}
	}
	return newValue()
}

// ReturnValue makes value idle.
func (l *List[T]) ReturnValue(value *T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idle = append(l.idle, weak.Make(value))
}
