package probe

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// markFrom returns the number by which two machines know a call, given its opener's socket as it is
// between them. That of a handshake is its sequence number, which no NAT changes.
func (c *call) markFrom(opener netip.AddrPort) uint32 {
	if c.opens {
		return c.mark
	}
	ip := opener.Addr().As16()
	return crc32.ChecksumIEEE(append(ip[:], byte(opener.Port()>>8), byte(opener.Port())))
}

// onwardMark returns the mark that a call has as it leaves this machine, if that is another.
func (c *call) onwardMark() uint32 {
	if c.opens || !c.exit.IsValid() || c.exit == c.opener {
		return 0
	}
	return c.markFrom(c.exit)
}

// A testimony is what the machines that may have taken a socket's calls say of them.
type testimony struct {
	machines []api.MachineSocket
	marked   map[uint32][]sighting
}

// A sighting is a call as one of those machines saw it.
type sighting struct {
	machine int
	forward *api.PortForward
	at      time.Time
	onward  uint32
}

func (t *testimony) add(m api.MachineSocket) {
	if t.marked == nil {
		t.marked = map[uint32][]sighting{}
	}
	for i := range m.Forwards {
		for _, c := range m.Forwards[i].Calls {
			t.marked[c.Mark] = append(t.marked[c.Mark], sighting{len(t.machines), &m.Forwards[i], c.Time, c.Onward})
		}
	}
	t.machines = append(t.machines, m)
}

// through returns the time before which all have spoken.
func (t *testimony) through() time.Time {
	return slices.MinFunc(t.machines, func(a, b api.MachineSocket) int { return a.Through.Compare(b.Through) }).Through
}

func (t *testimony) isQuiet() bool {
	return len(t.machines) > 0 && t.machines[len(t.machines)-1].Quiet
}

// extraLag returns how much later than usual the machines may speak of a call. One may sample it a sweep later, and trail by another.
func (t *testimony) extraLag() (lag time.Duration) {
	if t == nil {
		return 0
	}
	for _, m := range t.machines {
		lag = max(lag, 2*(seconds(m.SweepSeconds)-DefaultSweep))
	}
	return lag
}

// isDirectAtTheRest reports whether a call's address has machines that are quiet, and others that have spoken
// since the call, and none has forwarded its socket. The address has probably moved to those others.
func (t *testimony) isDirectAtTheRest(c *call) bool {
	var rest testimony
	for _, m := range t.machines {
		if len(m.Forwards) > 0 {
			return false
		}
		if !m.Quiet {
			rest.machines = append(rest.machines, m)
		}
	}
	return len(rest.machines) > 0 && len(rest.machines) < len(t.machines) && rest.eliminate(c).way == direct
}

// A callPath is what is known of where a call went.
type callPath int

const (
	awaited callPath = iota
	// unknown says that it will never be known.
	unknown
	// direct says that no machine forwarded the socket then, and stayed that the machine kept this call.
	direct
	stayed
	forwarded
)

type finding struct {
	way     callPath
	backend netip.AddrPort
	why     string // If unknown.
	// mark, unless it is 0, is the one by which the backend's machine knows the call.
	mark uint32
}

// or adds a backend that a call may have gone to.
func (f finding) or(c *call, backend netip.AddrPort) finding {
	switch {
	case f.way != awaited && (f.way == unknown || f.backend != backend):
		return finding{way: unknown, why: "it had several, and its probe can't tell which took a call"}
	case backend == c.callee:
		return finding{way: stayed, backend: backend}
	}
	return finding{way: forwarded, backend: backend}
}

// seenBetween returns the times between which a machine saw a call's connection, if it did.
func seenBetween(c *call, m *api.MachineSocket) (from, to time.Time) {
	at, sweep := c.time(), seconds(m.SweepSeconds)
	if c.opens {
		return at.Add(-arriveWithin), at.Add(arriveWithin)
	}
	return at.Add(-2*sweep - skew), at.Add(sweep + skew)
}

// follow finds a call's own connection among those that the machines saw. If the call is a later
// sample of a connection whose handshake was followed, opened is where that went.
func (t *testimony) follow(c *call, opened netip.AddrPort) finding {
	var (
		found finding
		// One sighting of this very packet settles it. Otherwise the next sample must agree with the last.
		same, all = false, true
		marks     []uint32
	)
	for _, s := range t.marked[c.mark] {
		m := &t.machines[s.machine]
		if from, to := seenBetween(c, m); s.forward.Protocol == c.protocol && !s.at.Before(from) && !s.at.After(to) {
			found, all = found.or(c, s.forward.Backend), all && m.Through.After(to)
			marks = append(marks, s.onward)
			same = same || m.Through.After(c.time()) && (c.protocol == protoTCP || s.at.Sub(c.time()).Abs() < skew)
		}
	}
	if marks = slices.Compact(marks); len(marks) == 1 {
		found.mark = marks[0]
	}
	switch {
	case opened.IsValid() && (found.way == awaited || found.way == unknown) && t.through().After(c.time().Add(skew)):
		return finding{}.or(c, opened)
	case found.way == awaited:
		return t.eliminate(c)
	case same || all:
		return found
	}
	return finding{}
}

// eliminate follows a call that has no sighting. If a machine forwarded it, it is among the calls whose marks were dropped.
func (t *testimony) eliminate(c *call) (found finding) {
	var forwards, unseen, old bool
	for i := range t.machines {
		m := &t.machines[i]
		from, to := seenBetween(c, m)
		// A machine samples a datagram as it comes, or has done so within a sweep. An answered handshake has its last SYN's time.
		if !c.opens && c.protocol != protoTCP || c.opens && c.wasAnswered() {
			to = c.time().Add(skew)
		}
		if !m.Through.After(to) {
			return finding{}
		}
		unseen = unseen || slices.ContainsFunc(m.Unseen, func(u api.Unseen) bool {
			return !c.time().Before(u.From) && (u.Until.IsZero() || c.time().Before(u.Until))
		})
		for _, w := range m.Forwards {
			if w.Protocol != c.protocol || w.Last.Before(from) || w.First.After(to) {
				continue
			}
			forwards, old = forwards || w.Backend != c.callee, old || m.SweepSeconds == 0
			if !w.Marked {
				found = found.or(c, w.Backend)
			}
		}
	}
	switch {
	case unseen:
		return finding{way: unknown, why: "that machine's probe was not running, or has forgotten where it led"}
	case old && forwards:
		return finding{way: unknown, why: "that machine's probe is of an earlier release"}
	case found.way == forwarded && c.failed:
		return finding{way: unknown, why: "a call failed, and may not have reached that machine"}
	case found.way != awaited:
		return found
	case forwards:
		return finding{way: unknown, why: "it is forwarded, but its probe did not see a call"}
	}
	return finding{way: direct}
}

// connections has where the latest handshakes went. The other machine may never sample a connection that soon ends.
type connections struct{ young, old map[ends]connection }

type connection struct {
	opened  int64
	backend netip.AddrPort
}

func (cs *connections) begin(c *call) {
	if cs.young == nil || len(cs.young) >= maxRemembered/2 {
		cs.young, cs.old = map[ends]connection{}, cs.young
	}
	cs.young[c.dialledEnds()] = connection{opened: c.nanos}
}

// lead notes where a call went, if it is the last handshake between its ends.
func (cs *connections) lead(c *call, backend netip.AddrPort) {
	for _, m := range []map[ends]connection{cs.young, cs.old} {
		if c.opens && m[c.dialledEnds()].opened == c.nanos {
			m[c.dialledEnds()] = connection{c.nanos, backend}
		}
	}
}

// backend returns where the handshake went that a sample follows, if that is known.
func (cs *connections) backend(c *call) netip.AddrPort {
	known, found := cs.young[c.dialledEnds()]
	if !found {
		known = cs.old[c.dialledEnds()]
	}
	if c.opens || c.nanos < known.opened {
		return netip.AddrPort{}
	}
	return known.backend
}
