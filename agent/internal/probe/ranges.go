package probe

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// stateFor is how long a range stays stated after its last call, for the others to ask about.
const stateFor = 2 * (probed.MaxEvery + probed.Slack)

// statedRanges has the ranges whose calls this probe counts, as other machines see those calls. It is safe for concurrent use.
type statedRanges struct {
	// changed gets a token when the cluster should hear of them soon.
	changed chan<- struct{}

	mu      sync.Mutex
	machine *machine
	// used has when each last had a call, and departed when each former range of the guests was found gone.
	used, departed map[netip.Prefix]time.Time
	// ports has the link of each stated guest that has no route of its own, as on a bridge with a network card.
	ports map[netip.Prefix]uint32
	// unrouted has all such guests, stated or not. One with a probe stays for as long as its link does.
	unrouted map[netip.Addr]unroutedGuest
}

type unroutedGuest struct {
	link   uint32
	called time.Time
}

// setMachine notes which ranges have left the machine. Their addresses may go to one that has no probe.
func (s *statedRanges) setMachine(m *machine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, has := time.Now(), make(map[netip.Prefix]bool, len(m.guests))
	for _, p := range m.guests {
		has[p] = true
		s.signalEnd(p)
		delete(s.departed, p)
	}
	maps.DeleteFunc(s.departed, func(p netip.Prefix, gone time.Time) bool { return s.used[p].IsZero() && now.Sub(gone) > stateFor })
	for _, p := range s.machine.guests {
		if !has[p] {
			s.departed[p] = now
			s.signalEnd(p)
		}
	}
	for p, link := range s.ports {
		if _, linked := m.bridgeOf[link]; !linked {
			delete(s.ports, p)
			s.departed[p] = now
			s.signalEnd(p)
		}
	}
	if !slices.Equal(m.own, s.machine.own) {
		signal(s.changed)
	}
	s.machine = m
}

// endOf returns the time from which a stated range's calls are not this probe's, or 0.
func (s *statedRanges) endOf(p netip.Prefix) int64 {
	gone, used := s.departed[p], s.used[p]
	if gone.IsZero() || used.IsZero() {
		return 0
	}
	return max(gone.UnixNano(), used.UnixNano()) + int64(arriveWithin)
}

// signalEnd hurries the next query if a range has an end, which is changing.
func (s *statedRanges) signalEnd(p netip.Prefix) {
	if s.endOf(p) != 0 {
		signal(s.changed)
	}
}

// stateGuest is state for a guest that a link leads to. If it has no route, it is the machine's for as long as that link is.
func (s *statedRanges) stateGuest(guest netip.Addr, link uint32, m *machine) {
	if routed := m.guestRange(guest); routed.IsValid() {
		s.state(routed)
		return
	}
	p := api.Range(guest)
	s.state(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch _, linked := s.machine.bridgeOf[link]; {
	case link == 0 || s.used[p].IsZero():
	case linked:
		s.ports[p] = link
		delete(s.departed, p)
	case s.ports[p] == 0 && s.departed[p].IsZero():
		s.departed[p] = time.Now()
	}
}

// noteGuest takes any call of a guest that a link leads to. The cluster says whether it has a probe only if the description has its address.
func (s *statedRanges) noteGuest(guest netip.Addr, link uint32, m *machine) {
	if link == 0 || m.guestRange(guest).IsValid() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, found := s.unrouted[guest]; !found {
		if len(s.unrouted) >= wire.MaxMachineRanges {
			return
		}
		signal(s.changed)
	}
	s.unrouted[guest] = unroutedGuest{link, time.Now()}
}

func (s *statedRanges) currentMachine() *machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.machine
}

// state notes that this probe has counted a call of a range.
func (s *statedRanges) state(p netip.Prefix) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, found := s.used[p]; !found {
		if len(s.used) >= wire.MaxMachineRanges || slices.Contains(s.machine.own, p) {
			return
		}
		signal(s.changed)
	}
	s.used[p] = time.Now()
	s.signalEnd(p)
}

// expire drops the ranges that have had no call for stateFor.
func (s *statedRanges) expire(now time.Time, hasProbe func(guest netip.Addr) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.unrouted, func(a netip.Addr, g unroutedGuest) bool {
		_, linked := s.machine.bridgeOf[g.link]
		return now.Sub(g.called) > stateFor && (!linked || !hasProbe(a))
	})
	maps.DeleteFunc(s.used, func(_ netip.Prefix, used time.Time) bool { return now.Sub(used) > stateFor })
	maps.DeleteFunc(s.ports, func(p netip.Prefix, _ uint32) bool { return s.used[p].IsZero() })
}

// describe lists the machine's own addresses, the stated ranges, those that it asks to count for and the other routes to guests, as far as they fit.
func (s *statedRanges) describe(scope api.Scope, declared ...wire.MachineRange) wire.Machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	var list []wire.MachineRange
	room := wire.MaxMachineRanges
	add := func(r wire.MachineRange) {
		if room--; r.Until != 0 || r.DeclaredAt != 0 {
			room--
		}
		if r.Local = scope.NetworkOf(r.Prefix) != ""; room >= 0 {
			list = append(list, r)
		}
	}
	for _, p := range s.machine.own {
		add(wire.MachineRange{Prefix: p, Own: true, Heeds: true})
	}
	for _, p := range slices.SortedFunc(maps.Keys(s.used), netip.Prefix.Compare) {
		add(wire.MachineRange{Prefix: p, Until: s.endOf(p)})
	}
	for _, r := range declared {
		add(r)
	}
	routed := slices.Concat(s.machine.guests, s.machine.behindGuests)
	for guest, g := range s.unrouted {
		if _, linked := s.machine.bridgeOf[g.link]; linked {
			routed = append(routed, api.Range(guest))
		}
	}
	for _, p := range slices.SortedFunc(slices.Values(routed), netip.Prefix.Compare) {
		if s.used[p].IsZero() {
			add(wire.MachineRange{Prefix: p, Routed: true})
		}
	}
	return wire.NewMachine(scope.Network, list)
}
