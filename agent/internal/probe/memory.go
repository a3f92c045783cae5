package probe

import "time"

// A generations holds each key for a while since it was last used, or until maxRemembered others have come. Full, it takes about 5 MB.
type generations[K comparable, V any] struct {
	young, old map[K]V
	aged       time.Time
	// forgot is set when keys go before their time, to make room.
	forgot bool
}

const maxRemembered = 25_000

func (m *generations[K, V]) put(k K, v V) {
	if m.young == nil || len(m.young) >= maxRemembered {
		m.forgot = m.forgot || len(m.old) > 0
		m.young, m.old = map[K]V{}, m.young
	}
	m.young[k] = v
}

func (m *generations[K, V]) get(k K) (V, bool) {
	if v, young := m.young[k]; young {
		return v, true
	}
	v, old := m.old[k]
	if old {
		m.put(k, v)
	}
	return v, old
}

func (m *generations[K, V]) remove(k K) {
	delete(m.young, k)
	delete(m.old, k)
}

// age forgets the keys that have not been used for between keep and twice that.
func (m *generations[K, V]) age(now time.Time, keep time.Duration) {
	if now.Sub(m.aged) >= keep {
		m.young, m.old, m.aged = map[K]V{}, m.young, now
	}
}

// A memory is a generations of keys alone.
type memory[K comparable] struct{ generations[K, struct{}] }

func (m *memory[K]) add(k K) { m.put(k, struct{}{}) }

func (m *memory[K]) has(k K) bool {
	_, found := m.get(k)
	return found
}
