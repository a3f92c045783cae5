package observe

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/outage"
)

// An error that had no backend is stored for the owner of the address that its client called: a middlebox, or whom a sidecar's client named.
// Invariant: it is charged once. That is to its upstream's last backends if those are known, and otherwise to that owner.

// unserved has a client's errors that had no backend. Its upstream's Box is that owner.
type unserved struct {
	_        struct{} `cbor:",toarray"`
	Upstream upstream
	Caller   Name
	Relay    bool
	Errors   int64
	Parked   bool
	// Boxless is the Box under which the upstreams of sidecars, and of proxies with no lease, are remembered.
	Boxless Name
	// Charged has the services whose rows have these errors: the owner, or the backends of its virtual IP.
	Charged []Name
}

// An erredPath has a client's errors that passed no middlebox.
type erredPath struct {
	callee hop.ServiceID
	port   uint16
	parked bool
	errors int64
}

func (b *builder) noteErred(p *collapse.Path, caller hop.Party, errors int64) {
	if errors == 0 || p.Via != "" {
		return
	}
	name, own := b.name(caller.Service()), erredPath{callee: p.Callee, port: p.Port, parked: p.Parked}
	i := slices.IndexFunc(b.erred[name], func(e erredPath) bool { return e.callee == own.callee && e.port == own.port && e.parked == own.parked })
	if i < 0 {
		i, b.erred[name] = len(b.erred[name]), append(b.erred[name], own)
	}
	b.erred[name][i].errors += errors
}

// completeUnserved fills in the rest of those rows, which must be sorted. Of a virtual IP's ports, which they lack, it takes the one with the fewest errors that will do.
func (b *builder) completeUnserved() {
	for i := range b.Unserved {
		u := &b.Unserved[i]
		called, paths := b.called[u.Upstream.Box], b.erred[u.Caller]
		u.Boxless = b.name(hop.Unattributed)
		beyond := b.table.Backends(called, b.At.Start(), b.End.Start())
		slices.SortFunc(paths, func(e, f erredPath) int {
			return cmp.Or(cmp.Compare(e.errors, f.errors), b.name(e.callee).compare(b.name(f.callee)), cmp.Compare(e.port, f.port))
		})
		at := slices.IndexFunc(paths, func(e erredPath) bool {
			return e.errors >= u.Errors && e.parked == u.Parked && (e.callee == called || slices.Contains(beyond, e.callee))
		})
		if at < 0 {
			continue
		}
		paths[at].errors -= u.Errors
		for _, s := range b.endsOf(paths[at].callee, paths[at].port) {
			u.Charged = append(u.Charged, b.name(s))
		}
	}
}

// endsOf returns the services that a request to a port counts for.
func (b *builder) endsOf(callee hop.ServiceID, port uint16) []hop.ServiceID {
	if ends := b.backends(callee, port); len(ends) > 0 {
		return ends
	}
	return []hop.ServiceID{callee}
}

// upstreamOf returns the upstream under which the backends of some errors are remembered.
func (old recentBackends) upstreamOf(u *unserved, at hop.Window) (upstream, recentBackend, bool) {
	if h, known := old.of(u.Upstream.endpoint(), at); known {
		return u.Upstream, h, true
	}
	boxless := upstream{Box: u.Boxless, ID: u.Upstream.ID}
	h, known := old.of(boxless.endpoint(), at)
	return boxless, h, known
}

// meantBy returns those of an upstream's backends that its errors were for, and whether it has served some request. While some serve, the others have no server.
func (in *Input) meantBy(u upstream, backends []Name) (meant []Name, serves bool) {
	at, serves := slices.BinarySearchFunc(in.Served, u, func(s served, u upstream) int { return s.Upstream.compare(u) })
	meant = slices.Clone(backends)
	for ; at < len(in.Served) && in.Served[at].Upstream.compare(u) == 0; at++ {
		meant = slices.DeleteFunc(meant, func(n Name) bool { return n == in.Served[at].Backend })
	}
	if len(meant) == 0 {
		return backends, serves
	}
	return meant, serves
}

// recallUnserved adds the calls that move an input's errors with no backend.
func (old recentBackends) recallUnserved(in *Input, more map[Name][]call) {
	for i := range in.Unserved {
		u := &in.Unserved[i]
		remembered, h, known := old.upstreamOf(u, in.At)
		if !known {
			continue
		}
		meant, serves := in.meantBy(remembered, h.Backends)
		own := outage.Row{Path: outage.Path{Caller: u.Caller.Service, Region: u.Caller.Region, Relay: u.Relay}, Parked: u.Parked}
		add := func(to Name, n outage.Count) {
			own.Count = n
			more[to] = append(more[to], call{signal: requests, Row: own})
		}
		charged := u.Charged
		if box := remembered.Box; box.Service != unattributed {
			own.Declined = true
			add(box, outage.Count{Bad: -u.Errors})
			if charged, own.Declined, own.RejectedAt = nil, serves, box.Service; !u.Relay {
				own.Via = box.Service
			}
		}
		for _, s := range charged {
			if !slices.Contains(meant, s) {
				add(s, outage.Count{Calls: -u.Errors, Bad: -u.Errors})
			}
		}
		own.Upstream = binary.BigEndian.Uint32(u.Upstream.ID)
		for _, s := range meant {
			if !slices.Contains(charged, s) {
				add(s, outage.Count{Calls: u.Errors, Bad: u.Errors})
			}
		}
	}
}

// withoutTakenBack leaves out the sorted rows of the paths whose requests have all gone to other services.
func withoutTakenBack(rows []outage.Row) []outage.Row {
	kept := rows[:0]
	for len(rows) > 0 {
		n, calls := 0, int64(0)
		for ; n < len(rows) && rows[n].Path == rows[0].Path; n++ {
			calls += rows[n].Calls
		}
		if calls != 0 {
			kept = append(kept, rows[:n]...)
		}
		rows = rows[n:]
	}
	return kept
}
