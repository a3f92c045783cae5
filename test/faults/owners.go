package main

import (
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"
)

// A place is an address or a prefix in one network. The shared network has no name.
type place struct {
	network string
	prefix  netip.Prefix
}

// place says what an address or a prefix means in a request from this site.
func (s site) place(text string) place {
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		address := netip.MustParseAddr(text)
		prefix = netip.PrefixFrom(address, address.BitLen())
	}
	if prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
	}
	for _, text := range s.Local {
		if local := netip.MustParsePrefix(text); local.Contains(prefix.Addr()) && local.Bits() <= prefix.Bits() {
			return place{s.Network, prefix}
		}
	}
	return place{prefix: prefix}
}

// A statement is an event as one source sent it, with its address resolved. Sending it again is a repeat.
type statement struct {
	event
	place  place
	source string
}

func (r *leaseRequest) statement(e event) statement {
	s := statement{event: e, source: r.Source}
	if e.Address != "" {
		s.place, s.Address = r.place(e.Address), ""
	}
	return s
}

// A fact is an acknowledged statement. One that came too late counts only from effective on.
type fact struct {
	statement
	effective time.Time
}

func (f *fact) countsAt(t time.Time) bool { return !f.Time.After(t) && !f.effective.After(t) }

// A claim is an acquire that holds, with all its copies.
type claim struct {
	event
	sources []string
}

// A tenure lasts from when one of a place's facts begins to count until the next does. The claims can't change within it.
type tenure struct {
	from   time.Time
	claims func() []claim
}

func tenuresOf(facts []fact) (tenures []tenure) {
	for _, f := range facts {
		from := later(f.Time, f.effective)
		tenures = append(tenures, tenure{from, sync.OnceValue(func() []claim { return claimsAt(facts, from) })})
	}
	slices.SortFunc(tenures, func(a, b tenure) int { return a.from.Compare(b.from) })
	return tenures
}

// claims gives those on a place at t, one for each workload, latest first.
func (m *model) claims(at place, t time.Time) []claim {
	tenures := m.tenures[at]
	if begun := sort.Search(len(tenures), func(i int) bool { return tenures[i].from.After(t) }); begun > 0 {
		return tenures[begun-1].claims()
	}
	return nil
}

func claimsAt(facts []fact, t time.Time) (held []claim) {
	var acquires []claim
	released := map[string]time.Time{} // Each workload's latest release.
	for i := range facts {             // Latest first, and copies together.
		switch f, n := &facts[i], len(acquires)-1; {
		case !f.countsAt(t):
		case f.Kind == "release":
			released[f.Workload] = later(released[f.Workload], f.Time)
		case n >= 0 && acquires[n].Workload == f.Workload && acquires[n].Time.Equal(f.Time):
			acquires[n].sources = append(acquires[n].sources, f.source)
			acquires[n].UntilReleased = acquires[n].UntilReleased || f.UntilReleased
		default:
			acquires = append(acquires, claim{f.event, []string{f.source}})
		}
	}
	for i, a := range acquires {
		ended := !released[a.Workload].Before(a.Time) || slices.ContainsFunc(acquires[:i], a.endedBy)
		if !ended && !slices.ContainsFunc(held, func(c claim) bool { return c.Workload == a.Workload }) {
			held = append(held, a)
		}
	}
	return held
}

func (c claim) endedBy(next claim) bool {
	sameSource := func(source string) bool { return slices.Contains(c.sources, source) }
	return next.Time.After(c.Time) && (!c.UntilReleased || slices.ContainsFunc(next.sources, sameSource))
}

// owner looks at an address, and then at each prefix that covers it, until one has a claim.
func (m *model) owner(address place, t time.Time) (service, workload string) {
	for _, bits := range m.lengths {
		prefix, err := address.prefix.Addr().Prefix(bits)
		if err != nil {
			continue
		}
		if left := m.contenders(place{address.network, prefix}, t); len(left) > 0 {
			if m.mayHaveYieldedToALostTenant(left, t) {
				return unattributed, ""
			}
			return agreedService(left, t), ""
		}
		switch claims := m.claims(place{address.network, prefix}, t); {
		case within(m.rangeless[place{address.network, prefix}], t):
			return unattributed, ""
		case len(claims) == 0:
		case len(claims) > 1 || claims[0].Service == unattributed:
			return unattributed, ""
		default:
			return claims[0].Service, claims[0].Workload
		}
	}
	return unattributed, ""
}
