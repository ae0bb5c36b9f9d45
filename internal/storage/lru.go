package storage

import "container/list"

// lruMap is a map ordered by the time of last use. It is not safe for concurrent use.
type lruMap[K comparable, V any] struct {
	elements map[K]*list.Element
	order    list.List // of lruEntry[K, V], most recently used first
}

type lruEntry[K comparable, V any] struct {
	key   K
	value V
}

// get returns the value of key and marks it as used.
func (m *lruMap[K, V]) get(key K) (value V, isPresent bool) {
	element, isPresent := m.elements[key]
	if !isPresent {
		return value, false
	}
	m.order.MoveToFront(element)
	return element.Value.(lruEntry[K, V]).value, true
}

// add inserts a key that is not in the map.
func (m *lruMap[K, V]) add(key K, value V) {
	if m.elements == nil {
		m.elements = make(map[K]*list.Element)
	}
	m.elements[key] = m.order.PushFront(lruEntry[K, V]{key, value})
}

func (m *lruMap[K, V]) remove(key K) (value V, isPresent bool) {
	element, isPresent := m.elements[key]
	if !isPresent {
		return value, false
	}
	delete(m.elements, key)
	return m.order.Remove(element).(lruEntry[K, V]).value, true
}

// removeOldest removes the least recently used entry of a map that is not empty.
func (m *lruMap[K, V]) removeOldest() (K, V) {
	entry := m.order.Remove(m.order.Back()).(lruEntry[K, V])
	delete(m.elements, entry.key)
	return entry.key, entry.value
}
