package probed

import (
	"bytes"
	"cmp"
	"net/netip"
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
	machines map[string]wire.Machine
	// recent answers for calls from steadyBy on. Few queries reach further back, so the exact
	// index is made only for them.
	steadyBy hop.Time
	recent   index
	exact    func() index
}

// NewTable indexes the probes. Queries about calls from steadyBy on are the fastest.
func NewTable(probes []Probe, steadyBy hop.Time) *Table {
	t := &Table{
		machines: make(map[string]wire.Machine, len(probes)), steadyBy: steadyBy,
		recent: newIndex(probes, steadyBy), exact: sync.OnceValue(func() index { return newIndex(probes, 0) }),
	}
	for _, p := range probes {
		t.machines[p.Source] = p.Machine
	}
	return t
}

// An index has each network by its name.
type index map[string]*network

// A network has a range either in steady or in ranges.
type network struct {
	steady bitmap
	ranges
}

func newIndex(probes []Probe, steadyBy hop.Time) index {
	shared, pagesLeft := &network{}, maxPages
	networks := index{"": shared}
	for _, p := range probes {
		s, name := span{p.Since, hop.Forever}, p.Machine.Network()
		if p.Stopped {
			s.until = max(p.Since, p.Reached)
		}
		if networks[name] == nil {
			networks[name] = &network{}
		}
		own, steady := networks[name], !p.Stopped && p.Since <= steadyBy
		for r := range p.Machine.Ranges() {
			in := shared
			if r.Local {
				in = own
			}
			if !steady || !in.steady.add(r.Prefix, &pagesLeft) {
				in.add(r.Prefix, s)
			}
		}
	}
	for _, n := range networks {
		n.sort()
	}
	return networks
}

// Has reports whether the table has this description of a source's machine.
func (t *Table) Has(source string, m wire.Machine) bool { return bytes.Equal(t.machines[source], m) }

// Answer lists the exceptions among a query's addresses, which scope places.
func (t *Table) Answer(q *wire.ProbedQuery, scope api.Scope) api.ProbedAnswer {
	since, networks := hop.Time(q.Since), t.recent
	if since < t.steadyBy && q.Left.Len()+q.Reported.Len() > 0 {
		networks = t.exact()
	}
	shared, local := newSearch(networks[""]), newSearch(cmp.Or(networks[scope.Network], &network{}))
	spanOf := func(a netip.Addr) span {
		in := &shared
		if len(scope.Local) > 0 && scope.NetworkOf(api.Range(a)) != "" {
			in = &local
		}
		if in.steady.has(a) {
			return span{t.steadyBy, hop.Forever}
		}
		return in.find(keyOf(a))
	}
	answer := api.ProbedAnswer{Left: []api.ProbedAddress{}, Reported: []api.ProbedAddress{}}
	for a := range q.Left.All() {
		if s := spanOf(a); (s.since > since || s.until != hop.Forever) && !s.addTo(&answer.Left, a) {
			break
		}
	}
	for a := range q.Reported.All() {
		if s := spanOf(a); s.until > max(since, 0) && !s.addTo(&answer.Reported, a) {
			break
		}
	}
	return answer
}

// A search remembers where in a network the last address was.
type search struct {
	steady pager
	finder
}

func newSearch(n *network) search { return search{pager{bitmap: n.steady}, finder{ranges: &n.ranges}} }

// addTo adds an exception to a list, and reports whether that has room for more.
func (s span) addTo(list *[]api.ProbedAddress, a netip.Addr) bool {
	e := api.ProbedAddress{Address: a}
	if s != (span{}) {
		e.Since = s.since.UTC()
		if s.until != hop.Forever {
			e.Until = s.until.UTC()
		}
	}
	*list = append(*list, e)
	return len(*list) < api.MaxProbedExceptions
}
