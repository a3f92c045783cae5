package recompute

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Hop is flows as seen on the wire. Port is 0 unless the callee is a middlebox.
type Hop struct {
	Caller, Callee string
	Port           uint16
}

// An Edge is flows from a caller to the service that it really called.
type Edge struct {
	Caller, Callee string
	Via            Path
	Unresolved     bool
}

// A Relay is flows that a middlebox sent.
type Relay struct{ Caller, Callee string }

// A Path is a list of middleboxes, in a form that can be part of a map's key.
type Path string

// pathSeparator is a control character, so it is in no name.
const pathSeparator = "\n"

// Via returns the path through the middleboxes.
func Via(middleboxes ...string) Path { return Path(strings.Join(middleboxes, pathSeparator)) }

// Names returns the path's middleboxes.
func (p Path) Names() []string {
	if p == "" {
		return []string{}
	}
	return strings.Split(string(p), pathSeparator)
}

func (h Hop) String() string {
	if h.Port == 0 {
		return h.Caller + " -> " + h.Callee
	}
	return fmt.Sprintf("%s -> %s:%d", h.Caller, h.Callee, h.Port)
}

func (e Edge) String() string {
	s := e.Caller + " -> " + e.Callee
	if e.Via != "" {
		s += " via " + strings.Join(e.Via.Names(), ",")
	}
	if e.Unresolved {
		s += " (unresolved)"
	}
	return s
}

func (r Relay) String() string { return r.Caller + " -> " + r.Callee }

// Counts holds the flows of each hop, edge and relay, and the part of them that
// failed. A row with no failed flows is not in the Failed maps.
type Counts struct {
	Hops, FailedHops     map[Hop]int64
	Edges, FailedEdges   map[Edge]int64
	Relays, FailedRelays map[Relay]int64
	// Unmatched holds witnesses and undirected flows, which are in no total. See Possible.
	Unmatched, FailedUnmatched map[Sighting]int64
	// Requests holds the lines of access logs, which are in no total either.
	Requests, Errors map[LoggedCall]int64
	// moved has each caller's errors that an answer has taken from an edge with no middlebox, which it does not name.
	moved map[string]int64
}

// NewCounts returns counts with no rows.
func NewCounts() Counts {
	return Counts{
		map[Hop]int64{}, map[Hop]int64{}, map[Edge]int64{}, map[Edge]int64{},
		map[Relay]int64{}, map[Relay]int64{}, map[Sighting]int64{}, map[Sighting]int64{},
		map[LoggedCall]int64{}, map[LoggedCall]int64{}, nil,
	}
}

// AddHop adds flows to a hop, of which some failed.
func (c Counts) AddHop(h Hop, flows, failed int64) { addRow(c.Hops, c.FailedHops, h, flows, failed) }

// AddEdge adds flows to an edge, of which some failed.
func (c Counts) AddEdge(e Edge, flows, failed int64) {
	addRow(c.Edges, c.FailedEdges, e, flows, failed)
}

// AddRelay adds flows to a relay, of which some failed.
func (c Counts) AddRelay(r Relay, flows, failed int64) {
	addRow(c.Relays, c.FailedRelays, r, flows, failed)
}

func addRow[R Row](all, failing map[R]int64, row R, flows, failed int64) {
	all[row] += flows
	if failed != 0 {
		failing[row] += failed
	}
}

// FromAnswers returns the counts in a cluster's two answers about one range.
func FromAnswers(hops api.HopsAnswer, edges api.EdgesAnswer) Counts {
	c := NewCounts()
	c.moved = map[string]int64{}
	for _, h := range hops.Hops {
		c.AddHop(Hop{h.Caller, h.Callee, h.Port}, h.Flows, h.Failed)
	}
	for _, e := range edges.Edges {
		edge := Edge{e.Caller, e.Callee, Via(e.Via...), e.Unresolved}
		if e.NoBackend > 0 && (len(e.Via) == 0 || e.Via[0] == api.Unattributed) {
			c.moved[e.Caller] += e.NoBackend
		} else if e.NoBackend > 0 { // Their lines name only the middlebox.
			c.addLogged(LoggedCall{Edge: Edge{e.Caller, e.Via[0], "", true}}, api.Logged{Requests: e.NoBackend, Errors: e.NoBackend})
		}
		if c.addLogged(LoggedCall{Edge: edge}, api.Logged{Requests: e.Requests - e.NoBackend, Errors: e.Errors - e.NoBackend}); e.Flows > 0 || e.Requests == 0 {
			c.AddEdge(edge, e.Flows, e.Failed)
		}
	}
	for _, r := range edges.Relays {
		if c.addLogged(LoggedCall{Edge{Caller: r.Caller, Callee: r.Callee}, true}, r.Logged); r.Flows > 0 || r.Requests == 0 {
			c.AddRelay(Relay{r.Caller, r.Callee}, r.Flows, r.Failed)
		}
	}
	for _, p := range edges.PossibleCallers {
		if s := (Sighting{p.Caller, p.Callee, p.Via, p.Reason}); p.Reason == api.Witnessed || p.Reason == api.Undirected {
			if c.Unmatched[s]++; p.Failed {
				c.FailedUnmatched[s]++
			}
		}
	}
	return c
}

// Flows returns the number of flows counted.
func (c Counts) Flows() int64 {
	var total int64
	for _, flows := range c.Hops {
		total += flows
	}
	return total
}

// A Window is the counts of the event times in [Start, Start+WindowLength).
type Window struct {
	Start time.Time
	Counts
	// BeforeUpgrade says that it starts before the map's UpgradedAt.
	BeforeUpgrade bool
}

// A Result is the windows that have flows, in order.
type Result []Window

// Span returns the start of the first window and the end of the last. Both are
// zero if there is none.
func (r Result) Span() (from, to time.Time) {
	if len(r) == 0 {
		return from, to
	}
	return r[0].Start, r[len(r)-1].Start.Add(WindowLength)
}

// Total returns the sum of all windows.
func (r Result) Total() Counts { return r.Sum(r.Span()) }

// Sum returns the sum of the windows that start in [from, to).
func (r Result) Sum(from, to time.Time) Counts {
	sum := NewCounts()
	for _, w := range r {
		if !w.Start.Before(from) && w.Start.Before(to) {
			add(sum.Hops, w.Hops)
			add(sum.Edges, w.Edges)
			add(sum.Relays, w.Relays)
			add(sum.FailedHops, w.FailedHops)
			add(sum.FailedEdges, w.FailedEdges)
			add(sum.FailedRelays, w.FailedRelays)
			add(sum.Requests, w.Requests)
			add(sum.Errors, w.Errors)
			add(sum.Unmatched, w.Unmatched)
			add(sum.FailedUnmatched, w.FailedUnmatched)
		}
	}
	return sum
}

func add[K comparable](sum, rows map[K]int64) {
	for row, flows := range rows {
		sum[row] += flows
	}
}

// A Row is a hop, an edge or a relay.
type Row interface {
	comparable
	fmt.Stringer
}

// Sorted returns the rows by flows, most first, and then by name.
func Sorted[R Row](rows map[R]int64) []R {
	type ranked struct {
		row   R
		flows int64
		name  string
	}
	all := make([]ranked, 0, len(rows))
	for row, flows := range rows {
		all = append(all, ranked{row, flows, row.String()})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(cmp.Compare(b.flows, a.flows), strings.Compare(a.name, b.name)) })
	sorted := make([]R, len(all))
	for i := range all {
		sorted[i] = all[i].row
	}
	return sorted
}

// Diff returns a line for each row whose flows in got are not those in c, and for
// each whose failed flows are not.
func (c Counts) Diff(got Counts) []string {
	return slices.Concat(c.diffFlows(got), c.diffPossible(got), c.diffLogs(got))
}

func (c Counts) diffFlows(got Counts) []string {
	return slices.Concat(diff("hop", c.Hops, got.Hops), diff("edge", c.Edges, got.Edges), diff("relay", c.Relays, got.Relays),
		diff("failed flows of hop", c.FailedHops, got.FailedHops), diff("failed flows of edge", c.FailedEdges, got.FailedEdges),
		diff("failed flows of relay", c.FailedRelays, got.FailedRelays))
}

func (c Counts) diffLogs(got Counts) []string {
	got = c.withMovedBack(got)
	return slices.Concat(diff("requests of", c.Requests, got.Requests), diff("errors of", c.Errors, got.Errors))
}

// withMovedBack gives got's moved errors to their callers' direct edges that lack some. Any that are left over make a row with no callee.
func (c Counts) withMovedBack(got Counts) Counts {
	if len(got.moved) == 0 {
		return got
	}
	got.Requests, got.Errors, got.moved = maps.Clone(got.Requests), maps.Clone(got.Errors), maps.Clone(got.moved)
	for _, call := range Sorted(c.Errors) {
		if n := min(c.Errors[call]-got.Errors[call], got.moved[call.Caller]); n > 0 && call.Via == "" && !call.Relay {
			got.addLogged(call, api.Logged{Requests: n, Errors: n})
			got.moved[call.Caller] -= n
		}
	}
	for caller, n := range got.moved {
		got.addLogged(LoggedCall{Edge: Edge{Caller: caller}}, api.Logged{Requests: n, Errors: n})
	}
	return got
}

func diff[R Row](kind string, want, got map[R]int64) []string {
	var lines []string
	for row, flows := range want {
		if got[row] != flows {
			lines = append(lines, fmt.Sprintf("%s %v: recomputed %d, found %d", kind, row, flows, got[row]))
		}
	}
	for row, flows := range got {
		if _, expected := want[row]; !expected {
			lines = append(lines, fmt.Sprintf("%s %v: recomputed none, found %d", kind, row, flows))
		}
	}
	slices.Sort(lines)
	return lines
}
