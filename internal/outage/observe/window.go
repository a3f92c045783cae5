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
	rows  packedRows
	hits  []outage.Hit
	more  []call
}

func (s *share) hasCalls() bool { return len(s.rows)+len(s.more) > 0 }

// hasSilentRelay reports whether its rows have calls for a relay that did not get through.
func (s *share) hasSilentRelay() bool {
	var through row
	for r := range s.rows.all {
		switch {
		case r.signal == flows && r.relay && r.Bad < r.Calls:
			through = *r
		case r.signal == entries && (!through.relay || through.caller != r.caller || through.relayPort != r.relayPort):
			return true
		}
	}
	return false
}

// A layout turns shares into windows. Each is good until the next.
type layout struct {
	window  outage.Window
	calls   []call
	entries []outage.Entry
	hits    []outage.Hit
}

func (in *Input) path(caller, via index) outage.Path {
	return outage.Path{Caller: in.parties[caller].Service, Region: in.parties[caller].Region, Via: in.vias[via]}
}

// call fills in that of a service's row.
func (in *Input) call(c *call, service *party, r *row) {
	if *c = (call{signal: r.signal}); r.signal != entries {
		in.describe(&c.Row, r)
		c.Declined = r.signal == requests && service.Logs
		return
	}
	c.Path, c.entry = in.path(r.caller, 0), outage.Entry{Path: in.path(r.behind, r.via), Calls: r.Calls}
	if r.port > 0 {
		c.entry.Via, c.entry.Onward = splitWay(c.entry.Via, int(r.port))
	}
	c.Unwatched, c.MayBeParked = !in.parties[r.caller].Sends, in.parties[r.caller].ReachesParked
	c.Relay, c.RelayPort, c.Parked = r.relay, r.relayPort, r.parked
}

// describe fills in an empty row from one that is not of entries.
func (in *Input) describe(own *outage.Row, r *row) {
	caller := &in.parties[r.caller]
	own.Caller, own.Region, own.Via, own.Relay, own.RelayPort = caller.Service, caller.Region, in.vias[r.via], r.relay, r.relayPort
	if own.Count, own.Port, own.Released, own.Parked = r.Count, r.port, r.released, r.parked; r.behind > 0 {
		own.RejectedAt, own.RejectedPort, own.Port = in.parties[r.behind-1].Service, r.port, 0 // A route says that the port should answer.
	}
}

// splitWay returns a way's first n stops, and those after the next as an entry's Onward.
func splitWay(way string, n int) (via, onward string) {
	stops := strings.SplitN(way, "\n", n+2)
	if len(stops) == n+2 {
		onward = "\n" + stops[n+1]
	}
	return strings.Join(stops[:min(n, len(stops))], "\n"), onward
}

// begin returns a share's window with no rows.
func (l *layout) begin(s *share) *outage.Window {
	w, in := &l.window, s.in
	*w = outage.Window{
		At: in.At, More: in.End - in.At - 1, Finality: in.judged, Partial: in.partial, Portless: in.oldFlows, Unfinalized: in.unfinalized, Watch: in.watch, OpenPorts: w.OpenPorts[:0],
		Flows: reused(w.Flows), Refusals: reused(w.Refusals), Errors: reused(w.Errors),
		Unready: s.party.Unready, NoAddress: s.party.NoAddress, Sends: s.party.Sends, Reaches: s.party.Reaches, Churning: s.party.Service == unattributed,
	}
	return w
}

func reused(s outage.Signal) outage.Signal {
	return outage.Signal{Rows: s.Rows[:0], Samples: s.Samples[:0]}
}

// screened returns a share's window for a screen. Unless earlier windows add calls, it has samples in place of rows.
func (l *layout) screened(s *share) *outage.Window {
	if len(s.more) > 0 {
		return l.of(s)
	}
	w := l.begin(s)
	if w.Finality == outage.Final && !s.hasSilentRelay() { // Only that needs a final window, and a screen passes none.
		w.Finality = outage.Settled
	}
	w.Flows.Samples = slices.Grow(w.Flows.Samples, len(s.rows)/leastRowBytes)
	var r row
	for rest := s.rows; len(rest) > 0; {
		rest = rest.next(&r)
		signal := &w.Flows
		switch r.signal {
		case entries:
			continue
		case answered:
			w.OpenPorts = append(w.OpenPorts, r.port)
			continue
		case refusals:
			signal = &w.Refusals
		case requests:
			signal, r.port = &w.Errors, 0
		default:
		}
		if r.behind > 0 {
			r.port = 0
		}
		key := outage.KeyOf(s.in.partyKeys[r.caller], s.in.viaKeys[r.via], r.relay, r.relayPort)
		signal.Samples = append(signal.Samples, outage.Sample{Key: key, Count: r.Count, Port: r.port, Released: r.released, Parked: r.parked, Relay: r.relay})
	}
	return w
}

func (l *layout) of(s *share) *outage.Window {
	w, in := l.begin(s), s.in
	l.entries, l.calls = l.entries[:0], append(l.calls[:0], s.more...)
	var c call
	for r := range s.rows.all {
		switch {
		case len(s.more) == 0 && r.signal == flows && r.behind == 0: // Nearly all are, and so are made in place.
			rows := &w.Flows.Rows
			if len(*rows) == cap(*rows) {
				*rows = slices.Grow(*rows, len(*rows))
			}
			*rows = append(*rows, outage.Row{})
			in.describe(&(*rows)[len(*rows)-1], r)
		case len(s.more) == 0:
			in.call(&c, &s.party, r)
			l.add(&c)
		default:
			in.call(&c, &s.party, r)
			l.calls = append(l.calls, c)
		}
	}
	slices.SortStableFunc(l.calls, func(a, b call) int {
		return cmp.Or(a.Compare(b.Path), cmp.Compare(a.signal, b.signal), a.entry.Compare(b.entry.Path))
	})
	for i := range l.calls {
		l.add(&l.calls[i])
	}
	if len(s.more) > 0 {
		w.Errors.Rows = withoutTakenBack(w.Errors.Rows)
	}
	return w
}

// sorted returns some hits in order.
func (l *layout) sorted(hits []outage.Hit) []outage.Hit {
	l.hits = append(l.hits[:0], hits...)
	slices.SortFunc(l.hits, func(a, b outage.Hit) int {
		return cmp.Compare(uint64(a.IP)<<32|uint64(a.Kind)<<16|uint64(a.Port), uint64(b.IP)<<32|uint64(b.Kind)<<16|uint64(b.Port))
	})
	return l.hits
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
		relay.MayBeParked = relay.MayBeParked || c.MayBeParked
		relay.Unwatched, relay.ParkedBehind = relay.Unwatched || c.Unwatched && relay.Calls == 0, relay.ParkedBehind || c.Parked
		if n := len(relay.Behind); n > 0 && relay.Behind[n-1].Path == c.entry.Path {
			relay.Behind[n-1].Calls += c.entry.Calls
			relay.Behind[n-1].Onward += c.entry.Onward
			return
		}
		l.entries = append(l.entries, c.entry) // If that moves, earlier rows keep the old one.
		relay.Behind = l.entries[len(l.entries)-len(relay.Behind)-1:]
	case refusals:
		w.Refusals.Rows = append(w.Refusals.Rows, c.Row)
	case requests:
		c.Port = 0
		w.Errors.Rows = append(w.Errors.Rows, c.Row)
	default:
		w.OpenPorts = append(w.OpenPorts, c.Port)
	}
}
