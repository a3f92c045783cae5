package observe

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/outage"
)

const unattributed = api.Unattributed

// A call is a row with its names. One of entries has its relay's path.
type call struct {
	outage.Row
	entry  outage.Entry
	signal signal
}

// A share is one service's part of an input.
type share struct {
	in    *Input
	party party
	rows  []row
	more  []call
}

// A layout turns shares into windows. Each is good until the next.
type layout struct {
	window  outage.Window
	calls   []call
	entries []outage.Entry
}

func (in *Input) path(caller, via index) outage.Path {
	return outage.Path{Caller: in.parties[caller].Service, Region: in.parties[caller].Region, Via: in.vias[via]}
}

func (in *Input) call(r *row) (c call) {
	if c.signal = r.signal; r.signal == entries {
		c.Path, c.entry = in.path(r.caller, 0), outage.Entry{Path: in.path(r.behind, r.via), Calls: r.Calls}
		if r.port > 0 {
			c.entry.Via, c.entry.Onward = splitWay(c.entry.Via, int(r.port))
		}
		c.Unwatched = !in.parties[r.caller].Sends
	} else if c.Path, c.Count, c.Port, c.Released = in.path(r.caller, r.via), r.Count, r.port, r.released; r.behind > 0 {
		c.RejectedAt = in.parties[r.behind-1].Service
	}
	c.Relay, c.RelayPort = r.relay, r.relayPort
	return c
}

// splitWay returns a way's first n stops, and those after the next as an entry's Onward.
func splitWay(way string, n int) (via, onward string) {
	stops := strings.SplitN(way, "\n", n+2)
	if len(stops) == n+2 {
		onward = "\n" + stops[n+1]
	}
	return strings.Join(stops[:min(n, len(stops))], "\n"), onward
}

func (l *layout) of(s *share) *outage.Window {
	w, in := &l.window, s.in
	*w = outage.Window{
		At: in.At, More: in.End - in.At - 1, Finality: in.judged, Partial: in.partial, Watch: in.watch, OpenPorts: w.OpenPorts[:0],
		Flows: outage.Signal{Rows: w.Flows.Rows[:0]}, Refusals: outage.Signal{Rows: w.Refusals.Rows[:0]}, Errors: outage.Signal{Rows: w.Errors.Rows[:0]},
		Unready: s.party.Unready, NoAddress: s.party.NoAddress, Sends: s.party.Sends, Reaches: s.party.Reaches, Churning: s.party.Service == unattributed,
	}
	l.entries = slices.Grow(l.entries[:0], len(s.rows)+len(s.more)) // Rows point into it.
	if len(s.more) == 0 {
		for i := range s.rows {
			c := in.call(&s.rows[i])
			l.add(&c)
		}
		return w
	}
	l.calls = append(l.calls[:0], s.more...)
	for i := range s.rows {
		l.calls = append(l.calls, in.call(&s.rows[i]))
	}
	slices.SortStableFunc(l.calls, func(a, b call) int {
		return cmp.Or(a.Compare(b.Path), cmp.Compare(a.signal, b.signal), a.entry.Compare(b.entry.Path))
	})
	for i := range l.calls {
		l.add(&l.calls[i])
	}
	return w
}

func (l *layout) add(c *call) {
	switch w := &l.window; c.signal {
	case flows:
		w.Flows.Rows = append(w.Flows.Rows, c.Row)
	case entries:
		if n := len(w.Flows.Rows); n == 0 || w.Flows.Rows[n-1].Path != c.Path {
			w.Flows.Rows = append(w.Flows.Rows, c.Row)
		}
		relay := &w.Flows.Rows[len(w.Flows.Rows)-1]
		relay.Unwatched = relay.Unwatched || c.Unwatched && relay.Calls == 0
		if n := len(relay.Behind); n > 0 && relay.Behind[n-1].Path == c.entry.Path {
			relay.Behind[n-1].Calls += c.entry.Calls
			relay.Behind[n-1].Onward += c.entry.Onward
			return
		}
		l.entries = append(l.entries, c.entry)
		relay.Behind = l.entries[len(l.entries)-len(relay.Behind)-1:]
	case refusals:
		w.Refusals.Rows = append(w.Refusals.Rows, c.Row)
	case requests:
		w.Errors.Rows = append(w.Errors.Rows, c.Row)
	default:
		w.OpenPorts = append(w.OpenPorts, c.Port)
	}
}
