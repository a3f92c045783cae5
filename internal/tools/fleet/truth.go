package fleet

import (
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A rowHash stands for a row of an answer, without its count.
type rowHash uint64

func hashRow(fields ...string) rowHash {
	row := make([]byte, 0, 128)
	for _, field := range fields {
		row = append(append(row, field...), 0)
	}
	return rowHash(xxhash.Sum64(row))
}

func hashHop(h api.Hop) rowHash { return hashRow("hop", h.Caller, h.Callee, strconv.Itoa(int(h.Port))) }

func hashRelay(r api.Relay) rowHash { return hashRow("relay", r.Caller, r.Callee) }

func hashEdge(e api.Edge) rowHash {
	return hashRow(append([]string{"edge", e.Caller, e.Callee, strconv.FormatBool(e.Unresolved)}, e.Via...)...)
}

// proxySuffix ends the name of every proxy, and of no other service.
const proxySuffix = "-lb"

// hashRefused returns the row that a digest has for the failed calls into a proxy. An answer has them on the edge beyond
// it only if it accepted another of that hop in the window, which no sum of batches can tell.
func hashRefused(caller, proxy string) rowHash {
	return hashEdge(api.Edge{Caller: caller, Callee: proxy, Unresolved: true})
}

// setRows makes c count as a direct call between two services that are not middleboxes.
func (c *call) setRows(caller, callee string) {
	c.hop, c.path = hashHop(api.Hop{Caller: caller, Callee: callee}), hashEdge(api.Edge{Caller: caller, Callee: callee})
}

// A Sum condenses rows: their flows, and each row's hash times its counts, modulo 2⁶⁴.
// Sums add up in any order and grouping, and one flow on a wrong row changes them.
type Sum struct {
	Flows int64  `json:"n"`
	Hash  uint64 `json:"h,string"`
}

func (s *Sum) add(row rowHash, flows, failed int64) {
	s.Flows += flows
	s.Hash += uint64(row)*uint64(flows) + bits.RotateLeft64(uint64(row), 32)*uint64(failed)
}

func (s Sum) plus(t Sum) Sum { return Sum{s.Flows + t.Flows, s.Hash + t.Hash} }

// A Digest condenses one window.
type Digest struct {
	Hops   Sum `json:"hops"`
	Edges  Sum `json:"edges"`
	Relays Sum `json:"relays"`
}

// Plus returns the digest of both's rows.
func (d Digest) Plus(e Digest) Digest {
	return Digest{d.Hops.plus(e.Hops), d.Edges.plus(e.Edges), d.Relays.plus(e.Relays)}
}

func (d *Digest) count(c *call, failed int64) {
	d.Hops.add(c.hop, 1, failed)
	switch {
	case c.relayed:
		d.Relays.add(c.path, 1, failed)
	case failed > 0 && c.refused != 0:
		d.Edges.add(c.refused, 1, failed)
	default:
		d.Edges.add(c.path, 1, failed)
	}
}

// AddHop adds a row as a cluster reports it.
func (d *Digest) AddHop(h api.Hop) { d.Hops.add(hashHop(h), h.Flows, h.Failed) }

// AddRelay does the same for a relay.
func (d *Digest) AddRelay(r api.Relay) { d.Relays.add(hashRelay(r), r.Flows, r.Failed) }

// AddEdge does the same for an edge.
func (d *Digest) AddEdge(e api.Edge) {
	if entry := append(slices.Clip(e.Via), e.Callee)[0]; strings.HasSuffix(entry, proxySuffix) {
		d.Edges.add(hashRefused(e.Caller, entry), e.Failed, e.Failed)
		e.Flows, e.Failed = e.Flows-e.Failed, 0
	}
	d.Edges.add(hashEdge(e), e.Flows, e.Failed)
}

// DigestOf condenses a window as a cluster reports it.
func DigestOf(hops []api.Hop, edges []api.Edge, relays []api.Relay) (d Digest) {
	for _, h := range hops {
		d.AddHop(h)
	}
	for _, e := range edges {
		d.AddEdge(e)
	}
	for _, r := range relays {
		d.AddRelay(r)
	}
	return d
}

// Truth is what each window must hold once it is final.
type Truth map[hop.Window]Digest

// Add adds the truth of other batches.
func (t Truth) Add(other Truth) {
	for window, d := range other {
		t.add(window, d)
	}
}

func (t Truth) add(window hop.Window, d Digest) {
	t[window] = t[window].Plus(d)
}

// RealEdges returns a test of whether the fleet may make an edge's call by that
// path during a plan. An edge that fails it is false, whatever was acknowledged.
func (w *World) RealEdges(p *Plan) func(api.Edge) bool {
	paths := make(map[rowHash]bool, len(w.calls))
	refused := map[rowHash]bool{}
	for _, c := range w.calls {
		if refused[c.refused] = true; !c.drifts || w.shape.Drift == 0 {
			paths[c.path] = true
			continue
		}
		for t := p.Start; t.Before(p.End().Add(w.shape.Drift)); t = t.Add(w.shape.Drift) {
			now := c
			w.takeOver(&now, min(t.UnixNano(), p.End().UnixNano()))
			paths[now.path] = true
		}
	}
	return func(e api.Edge) bool {
		e.Caller, _, _ = strings.Cut(e.Caller, lifeSeparator)
		return paths[hashEdge(e)] || e.Failed == e.Flows && refused[hashEdge(e)] || isCanary(e)
	}
}
