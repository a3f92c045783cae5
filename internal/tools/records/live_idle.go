package records

import (
	"cmp"

	"github.com/leasemap/leasemap/wire"
)

// A Reducer remembers at least so many idle connections, and at most twice as many, at about 100 bytes each.
// One that it has forgotten is judged as in a capture that begins with its next event.
const (
	keptOpen   = 1 << 18
	keptClosed = 1 << 16
)

// idleConnections say how a Reducer has left its TCP connections, since a keepalive may come minutes later, to an address's next tenant.
// Those that had a FIN are kept apart, so that many short calls push out none that is open.
//
// Invariant: a connection is in at most one of the two, and its standing is from before all its windows that are held.
type idleConnections struct{ open, closed standings }

// recall gives a connection its standing. If no event shows its opener, as most drops don't, it also gets the one that it had.
func (c *idleConnections) recall(key connectionKey, conn *connection) {
	was := cmp.Or(c.open.of(key), c.closed.of(key))
	if conn.former = was.standing; conn.evidence == noEvidence {
		conn.evidence, conn.forward, conn.backward = was.evidence, was.forward, was.backward
	}
}

// unwatchedBefore says that events from before a time may be missing.
func (c *idleConnections) unwatchedBefore(t int64) { c.closed.first = t / reportEvery }

func (c *idleConnections) add(key connectionKey, conn *connection) {
	if key.protocol != tcp {
		return
	}
	is := datedStanding{conn.former.after(conn, conn.windows), conn.windows[len(conn.windows)-1].first / reportEvery, conn.evidence, conn.forward, conn.backward}
	to, from, limit := &c.open, &c.closed, keptOpen
	if is.closing {
		to, from, limit = from, to, keptClosed
	}
	delete(from.recent, key)
	delete(from.older, key)
	to.makeRoom(limit)
	to.recent[key] = is
}

// A savedStanding has exported fields, for gob.
type savedStanding struct {
	Flow              wire.Flow
	Pods              [2]uint32
	Closing, Closed   bool
	Window            int64
	Evidence          evidence
	Forward, Backward bool
}

func (c *idleConnections) tables() []*map[connectionKey]datedStanding {
	return []*map[connectionKey]datedStanding{&c.open.recent, &c.open.older, &c.closed.recent, &c.closed.older}
}

func (c *idleConnections) save() [][]savedStanding {
	return mapped(c.tables(), func(table *map[connectionKey]datedStanding) []savedStanding {
		saved := make([]savedStanding, 0, len(*table))
		for key, s := range *table {
			saved = append(saved, savedStanding{key.Flow, s.pods, s.closing, s.closed, s.window, s.evidence, s.forward, s.backward})
		}
		return saved
	})
}

func (c *idleConnections) load(saved [][]savedStanding) {
	tables := c.tables()
	for i := range min(len(saved), len(tables)) {
		*tables[i] = make(map[connectionKey]datedStanding, len(saved[i]))
		for _, s := range saved[i] {
			(*tables[i])[connectionKey{s.Flow, tcp}] = datedStanding{standing{s.Pods, s.Closing, s.Closed}, s.Window, s.Evidence, s.Forward, s.Backward}
		}
	}
}
