package observe

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

// A proxy whose backend is dead relays nothing, and a log then names no backend. So such calls are
// meant for wherever the same port or upstream last led, however long ago, for as long as they keep coming.

// An endpoint is a port by which calls enter, with the middleboxes that they then pass. The last of those is a proxy.
type endpoint struct {
	_     struct{} `cbor:",toarray"`
	Entry Name
	Port  uint16
	Via   string
}

func (d endpoint) compare(e endpoint) int {
	return cmp.Or(d.Entry.compare(e.Entry), cmp.Compare(d.Port, e.Port), cmp.Compare(d.Via, e.Via))
}

// A backendPath is where an endpoint led.
type backendPath struct {
	_       struct{} `cbor:",toarray"`
	Door    endpoint
	Backend Name
	By      detour
}

// A relayHop is a relay between two middleboxes, after so many stops of a way.
type relayHop struct {
	_        struct{} `cbor:",toarray"`
	From, To Name
	Port     uint16
	Stops    int
}

// A detour is the rest of a way whose proxy led to another middlebox. Via has all of the way's.
type detour struct {
	_   struct{} `cbor:",toarray"`
	Leg relayHop
	Via string
}

// A stop has a caller's flows to an endpoint whose proxy is not seen to have sent them anywhere. BoxSends means that it made some flow, and Entered that it got some.
type stop struct {
	_                 struct{} `cbor:",toarray"`
	Door              endpoint
	Box, Caller       Name
	BoxSends, Entered bool
	// Legs are how they came from their first middlebox.
	Legs []relayHop
	// At is the first stop, which may be a virtual IP.
	At string
	// Dialled has the services that it tried, which matter only if it refused all of the flows. See isOwnPort for OwnPort.
	Dialled []Name
	OwnPort bool
	Count   outage.Count
	Parked  bool
}

// An upstream is what a middlebox's log calls some backends. The Box of a sidecar's is (unattributed).
type upstream struct {
	_   struct{} `cbor:",toarray"`
	Box Name
	ID  []byte
}

func (u upstream) compare(v upstream) int {
	return cmp.Or(u.Box.compare(v.Box), bytes.Compare(u.ID, v.ID))
}

// endpoint returns that under which the upstream's backends are remembered. No other has port 0.
func (u upstream) endpoint() endpoint { return endpoint{Entry: u.Box, Via: string(u.ID)} }

type served struct {
	_        struct{} `cbor:",toarray"`
	Upstream upstream
	Backend  Name
}

// loose has the part of an input that needs earlier windows, or that later ones need.
type loose struct {
	Ways     []backendPath `cbor:",omitempty"`
	Stops    []stop        `cbor:",omitempty"`
	Served   []served      `cbor:",omitempty"`
	Unserved []unserved    `cbor:",omitempty"`
}

// sort makes the lists the same however their rows were spread over the shards.
func (l *loose) sort() {
	slices.SortFunc(l.Ways, func(a, b backendPath) int {
		return cmp.Or(a.Door.compare(b.Door), a.Backend.compare(b.Backend), cmp.Compare(a.By.Via, b.By.Via), cmp.Compare(a.By.Leg.Port, b.By.Leg.Port))
	})
	slices.SortFunc(l.Stops, func(a, b stop) int {
		return cmp.Or(a.Door.compare(b.Door), a.Caller.compare(b.Caller), cmp.Compare(a.At, b.At))
	})
	slices.SortFunc(l.Served, func(a, b served) int { return cmp.Or(a.Upstream.compare(b.Upstream), a.Backend.compare(b.Backend)) })
	slices.SortFunc(l.Unserved, func(a, b unserved) int { return cmp.Or(a.Upstream.compare(b.Upstream), a.Caller.compare(b.Caller)) })
	l.Ways = slices.Compact(l.Ways)
}

// A recentBackend has the backends of an endpoint in the last settled window that showed any, and the last hour that had calls to it.
type recentBackend struct {
	_        struct{} `cbor:",toarray"`
	Door     endpoint
	Backends []Name
	By       detour
	Hour     hop.Window
	// Next is another service that a proxy has since reached in Rerouted windows. It becomes the
	// backend once those are as many as the Seen windows, up to outage.SilentFor, that showed the present one.
	Next           Name
	Rerouted, Seen int
}

// recentBackends are never changed.
type recentBackends map[endpoint]recentBackend

// after returns the recent backends after an input.
func (old recentBackends) after(in *Input) recentBackends {
	if in.judged == outage.Open {
		return old
	}
	now, changed := history.Floor(in.At, history.Hour), map[endpoint]recentBackend{}
	old, admitted := old.admit(in.Served, now)
	for _, w := range in.Ways {
		next := recentBackend{Door: w.Door, Backends: []Name{w.Backend}, By: w.By, Hour: now, Seen: 1}
		if h, known := old.of(w.Door, in.At); known && h.Backends[0] == w.Backend {
			next.Seen = min(h.Seen+1, outage.SilentFor)
		} else if known {
			if h.Next != w.Backend {
				h.Next, h.Rerouted = w.Backend, 0
			}
			if h.Hour, h.Rerouted = now, h.Rerouted+1; h.Rerouted < h.Seen {
				next = h
			} else {
				next.Seen = h.Seen
			}
		}
		changed[w.Door] = next
	}
	for _, s := range admitted {
		d := s.Upstream.endpoint()
		changed[d] = recentBackend{Door: d, Backends: slices.Compact(append(changed[d].Backends, s.Backend)), Hour: now}
	}
	for _, s := range in.Stops {
		if h, known := old.of(s.Door, in.At); known && changed[s.Door].Backends == nil {
			h.Hour = now
			changed[s.Door] = h
		}
	}
	for i := range in.Unserved { // While an upstream has such errors it keeps its backends, even if others go on serving.
		if u, h, known := old.upstreamOf(&in.Unserved[i], in.At); known {
			d := u.endpoint()
			backends := slices.SortedFunc(slices.Values(slices.Concat(h.Backends, changed[d].Backends)), Name.compare)
			changed[d] = recentBackend{Door: d, Backends: slices.Compact(backends), Hour: now}
		}
	}
	maps.DeleteFunc(changed, func(d endpoint, h recentBackend) bool {
		return old[d].Hour == now && old[d].By == h.By &&
			old[d].Rerouted == h.Rerouted && old[d].Seen == h.Seen && old[d].Next == h.Next && slices.Equal(old[d].Backends, h.Backends)
	})
	if len(changed) == 0 {
		return old
	}
	for d := range old {
		if h, known := old.of(d, in.At); known && changed[d].Backends == nil {
			changed[d] = h
		}
	}
	return changed
}

// of returns an endpoint's recent backend, unless that has had no calls for a day.
func (old recentBackends) of(d endpoint, at hop.Window) (recentBackend, bool) {
	h, known := old[d]
	return h, known && at-h.Hour <= history.Day+history.Hour
}

// recall returns the calls that an input's loose rows add to each service.
func (old recentBackends) recall(in *Input) map[Name][]call {
	more := map[Name][]call{}
	for _, s := range in.Stops {
		h, known := old.of(s.Door, in.At)
		if !known || len(s.Dialled) > 0 && !slices.Contains(s.Dialled, cmp.Or(h.By.Leg.To, h.Backends[0])) {
			continue
		}
		own, backend := outage.Path{Caller: s.Caller.Service, Region: s.Caller.Region, Via: s.Door.Via}, h.Backends[0]
		whole := outage.Path{Caller: own.Caller, Region: own.Region, Via: cmp.Or(h.By.Via, own.Via)}
		if !s.OwnPort {
			more[backend] = append(more[backend], call{signal: refusals, Row: outage.Row{Path: whole, Count: s.Count, RejectedAt: s.At, RejectedPort: s.Door.Port, Parked: s.Parked}})
		}
		for _, l := range s.Legs { // Their entries have been counted, and lack only their end.
			entry := outage.Entry{Path: own, Onward: "\n" + backend.Service}
			entry.Via, _ = splitWay(own.Via, l.Stops)
			relay := outage.Path{Caller: l.From.Service, Region: l.From.Region, Relay: true, RelayPort: l.Port}
			more[l.To] = append(more[l.To], call{signal: entries, Row: outage.Row{Path: relay, Parked: s.Parked}, entry: entry})
		}
		if good := s.Count.Calls - s.Count.Bad; good > 0 && s.Entered && len(s.Dialled) == 0 {
			relay := outage.Row{Path: outage.Path{Caller: s.Box.Service, Region: s.Box.Region, Relay: true}, Unwatched: !s.BoxSends, Rerouted: h.Rerouted, Parked: s.Parked}
			relay.MayBeParked = in.shareOf(s.Box).party.ReachesParked
			next, entry := cmp.Or(h.By.Leg.To, backend), outage.Entry{Path: own, Calls: good}
			if relay.RelayPort = h.By.Leg.Port; next != backend {
				_, entry.Onward = splitWay(whole.Via+"\n"+backend.Service, h.By.Leg.Stops)
			}
			more[next] = append(more[next], call{signal: entries, Row: relay, entry: entry})
		}
	}
	old.recallUnserved(in, more)
	return more
}
