package probed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A Table has the ranges of all probes at one time. It is safe for concurrent use.
//
// Nearly every address that it is asked about has had a probe for long. Those of IPv4 are
// bits, which need no sorting and fit the processor's cache.
type Table struct {
	probes map[string]*Probe
	// firstSince is when the first of them began.
	firstSince hop.Time
	// recent answers for calls from steadyBy on. Few queries reach further back, so the exact
	// index is made only for them.
	steadyBy hop.Time
	recent   index
	exact    func() index
	owners   func() machineIndex
	sites    func() sites
	granted  func() []declaration
	// Elsewhere has the ranges of other regions, whose probes only those regions know. Set it before the table is shared.
	Elsewhere []netip.Prefix
}

// NewTable indexes the probes. Queries about calls from steadyBy on are the fastest.
func NewTable(probes []Probe, steadyBy hop.Time) *Table {
	t := &Table{
		probes: make(map[string]*Probe, len(probes)), firstSince: hop.Forever, steadyBy: steadyBy,
		recent: newIndex(probes, steadyBy), exact: sync.OnceValue(func() index { return newIndex(probes, 0) }),
		owners: sync.OnceValue(func() machineIndex { return newMachineIndex(probes) }),
		sites:  sync.OnceValue(func() sites { return newSites(probes) }), granted: sync.OnceValue(func() []declaration { return grant(probes) }),
	}
	for i := range probes {
		t.probes[probes[i].Source], t.firstSince = &probes[i], min(t.firstSince, probes[i].Since)
	}
	return t
}

// An index has each network by its name.
type index map[string]*network

// A network has a range either in steady or in ranges. Young also has those of the latter whose
// probes still run, and youngest has for each of its pages when the last of them began.
// So a fleet that starts together is quick to look up as soon as it has.
type network struct {
	steady, young bitmap
	youngest      map[uint16]hop.Time
	ranges
}

func newNetwork() *network { return &network{youngest: map[uint16]hop.Time{}} }

func newIndex(probes []Probe, steadyBy hop.Time) index {
	shared, pagesLeft, youngPagesLeft := newNetwork(), maxPages, maxPages
	networks := index{"": shared}
	for _, p := range probes {
		s, name := interval{p.Since, hop.Forever}, p.Machine.Network()
		if p.Stopped {
			s.until = max(p.Since, p.Reached)
		}
		if networks[name] == nil {
			networks[name] = newNetwork()
		}
		own, steady := networks[name], !p.Stopped && p.Since <= steadyBy
		for r := range p.Machine.Ranges() {
			if r.Routed {
				continue
			}
			in := shared
			if r.Local {
				in = own
			}
			if r.Until != 0 {
				in.add(r.Prefix, interval{s.since, min(s.until, max(s.since, hop.Time(r.Until)))})
				continue
			}
			if !steady || !in.steady.add(r.Prefix, &pagesLeft) {
				in.add(r.Prefix, s)
			}
			if !steady && !p.Stopped && in.young.add(r.Prefix, &youngPagesLeft) {
				block := blockOf(r.Prefix.Addr())
				in.youngest[block] = max(in.youngest[block], p.Since)
			}
		}
	}
	for _, n := range networks {
		n.sort()
	}
	return networks
}

// hasAll is true only if all of a run's addresses have had a probe since a time.
func (n *network) hasAll(block uint16, lows []byte, since hop.Time) bool {
	return n.steady[uint32(block)].hasAll(lows) || n.youngest[block] <= since && n.young[uint32(block)].hasAll(lows)
}

// Has reports whether the table has this description of a source's machine.
func (t *Table) Has(source string, m wire.Machine) bool {
	return bytes.Equal(t.Stored(source).Machine, m)
}

// Stored returns what the table has of a source, or the zero Probe.
func (t *Table) Stored(source string) Probe { return *cmp.Or(t.probes[source], &Probe{}) }

// Answer lists the exceptions among a query's addresses, which scope places.
func (t *Table) Answer(q *wire.ProbedQuery, scope api.Scope) api.ProbedAnswer {
	answer, _ := t.AnswerOwn(q, scope)
	return answer
}

// AnswerOwn is Answer, and also returns what is left for other regions to answer.
func (t *Table) AnswerOwn(q *wire.ProbedQuery, scope api.Scope) (answer api.ProbedAnswer, rest RegionQuery) {
	since, networks := hop.Time(q.Since), t.recent
	if since < t.steadyBy && q.Left.Size()+q.Reported.Size() > 0 {
		networks = t.exact()
	}
	s := newSearch(networks, scope, since)
	s.elsewhere, rest.Since = t.Elsewhere, since
	steady := interval{t.steadyBy, hop.Forever}
	guests, nested := t.owners().nested(q)
	answer = api.ProbedAnswer{
		Left:     s.exceptions(q.Left, &rest.Left, nil, func(found interval) bool { return found.since > since || found.until != hop.Forever }),
		Reported: s.exceptions(q.Reported, &rest.Reported, &steady, func(found interval) bool { return found.until > max(since, 0) }),
		Machines: slices.Concat(guests, t.owners().stoppedAmong(q.Called, scope)),
		Nested:   nested,
		Declared: t.declared(q),
	}
	return answer, rest
}

// exceptions lists the first addresses whose spans match. Those in steady ranges are
// listed with the given span, or else left out. Those of other regions go to foreign.
func (s *search) exceptions(addresses wire.Addresses, foreign *[]netip.Addr, steady *interval, match func(interval) bool) []api.ProbedAddress {
	list := []api.ProbedAddress{}
	judge := func(a netip.Addr, found interval) (room bool) {
		if found == (interval{}) && s.place(a) == 0 && holds(s.elsewhere, a) {
			*foreign = append(*foreign, a)
		} else if match(found) {
			list = append(list, found.of(a))
		}
		return len(list) < api.MaxProbedExceptions
	}
	for block, lows := range addresses.IPv4() {
		in, mixed := s.networks[s.place(fromHalves(block, 0))], s.isMixed(block)
		if steady == nil && !mixed && in.hasAll(block, lows, s.since) { // As is nearly always so.
			continue
		}
		page := in.steady[uint32(block)]
		for ; len(lows) > 0; lows = lows[2:] {
			low := binary.LittleEndian.Uint16(lows)
			a := fromHalves(block, low)
			if mixed {
				page = s.networks[s.place(a)].steady[uint32(block)]
			}
			if !page.has(low) {
				if !judge(a, s.find(a)) {
					return list
				}
			} else if steady != nil && !judge(a, *steady) {
				return list
			}
		}
	}
	for a := range addresses.IPv6() {
		if !judge(a, s.find(a)) {
			break
		}
	}
	return list
}

// A search looks up the addresses of one scope, and is fastest while they ascend.
type search struct {
	scope     api.Scope
	since     hop.Time
	networks  [2]*network // The shared one, and the scope's.
	finders   [2]finder
	elsewhere []netip.Prefix
}

func newSearch(networks index, scope api.Scope, since hop.Time) *search {
	shared, local := networks[""], cmp.Or(networks[scope.Network], &network{})
	return &search{scope: scope, since: since, networks: [2]*network{shared, local}, finders: [2]finder{{ranges: &shared.ranges}, {ranges: &local.ranges}}}
}

func (s *search) place(a netip.Addr) int {
	if len(s.scope.Local) > 0 && s.scope.NetworkOf(api.Range(a)) != "" {
		return 1
	}
	return 0
}

// find leaves out the steady ranges.
func (s *search) find(a netip.Addr) interval { return s.finders[s.place(a)].find(keyOf(a)) }

// isMixed reports whether a /16 is partly in each network.
func (s *search) isMixed(block uint16) bool {
	return slices.ContainsFunc(s.scope.Local, func(p netip.Prefix) bool {
		return p.Bits() > 16 && p.Overlaps(netip.PrefixFrom(fromHalves(block, 0), 16))
	})
}

func (s interval) of(a netip.Addr) api.ProbedAddress {
	e := api.ProbedAddress{Address: a}
	if s != (interval{}) {
		e.Since = s.since.UTC()
		if s.until != hop.Forever {
			e.Until = s.until.UTC()
		}
	}
	return e
}
