package probe

import "time"

// A memory holds each key for a while since it was last seen, or until maxRemembered
// others have come. Full, it takes about 5 MB.
type memory[K comparable] struct {
	young, old map[K]struct{}
	aged       time.Time
	// forgot is set when keys go before their time, to make room.
	forgot bool
}

const maxRemembered = 25_000

func (m *memory[K]) add(k K) {
	if m.young == nil || len(m.young) >= maxRemembered {
		m.forgot = m.forgot || len(m.old) > 0
		m.young, m.old = map[K]struct{}{}, m.young
	}
	m.young[k] = struct{}{}
}

func (m *memory[K]) has(k K) bool {
	if _, young := m.young[k]; young {
		return true
	}
	_, old := m.old[k]
	if old {
		m.add(k)
	}
	return old
}

func (m *memory[K]) remove(k K) {
	delete(m.young, k)
	delete(m.old, k)
}

// age forgets the keys that have not been seen for between keep and twice that.
func (m *memory[K]) age(now time.Time, keep time.Duration) {
	if now.Sub(m.aged) >= keep {
		m.young, m.old, m.aged = map[K]struct{}{}, m.young, now
	}
}
