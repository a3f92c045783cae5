package lease

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Lag is a lease source that settling has passed over, and its own fixed time.
type Lag struct {
	_     struct{} `cbor:",toarray"`
	Name  string
	Fixed hop.Time
}

// Doubts say which owners may still change before the cluster's fixed time. They are immutable, and nil
// has none. An IP is in doubt at a time if some source's own fixed time has not passed that, and its
// scope then has the IP, or has a whole range around it with no narrower owner.
//
// Invariant: if an IP is not in doubt at a time that is fixed, no later position gives it another owner
// then, or puts it in doubt. That rests on these:
//
//  1. A source's own fixed time starts at the cluster's, and never retreats.
//  2. An address that joins a scope does so from the cluster's fixed time.
//  3. No record counts from before the fixed time of its own IP or range.
//  4. No cut takes an address further than its fixed time. So whatever arrives behind the
//     horizon finds in memory all that it can change, as any other record does.
//
// Routes and roles have no scope, and may change from Oldest on.
type Doubts struct {
	// lags are sorted by name, and scopes lie beside them.
	lags   []Lag
	scopes []*scope

	middleboxes struct {
		sync.Once
		sources map[hop.ServiceID]Lag
	}
}

// Sources returns those whose own fixed time is behind the cluster's, by name. Don't change the slice.
func (d *Doubts) Sources() []Lag {
	if d == nil {
		return nil
	}
	return d.lags
}

// Oldest returns the least of their fixed times, or hop.Forever.
func (d *Doubts) Oldest() hop.Time {
	oldest := hop.Forever
	for _, l := range d.Sources() {
		oldest = min(oldest, l.Fixed)
	}
	return oldest
}

func (d *Doubts) of(source string) *Lag {
	if i, ok := slices.BinarySearchFunc(d.Sources(), source, func(l Lag, name string) int { return strings.Compare(l.Name, name) }); ok {
		return &d.lags[i]
	}
	return nil
}

// FixedFor returns a source's own fixed time, given the cluster's.
func (d *Doubts) FixedFor(source string, fixedBefore hop.Time) hop.Time {
	if l := d.of(source); l != nil {
		return l.Fixed
	}
	return fixedBefore
}

// From returns the time before which an IP is not in doubt, or hop.Forever. It reads no lease, so it takes
// all of a whole range to be in doubt. It costs a binary search for each source.
func (d *Doubts) From(ip address.Address) hop.Time {
	from := hop.Forever
	for i, l := range d.Sources() {
		d.scopes[i].around(ip, func(p *scopePart) { from = min(from, max(l.Fixed, p.from)) })
	}
	return from
}

// fixed returns the time before which the records of exactly this IP or range are fixed, given the cluster's.
func (d *Doubts) fixed(a address.Address, fixedBefore hop.Time) hop.Time {
	for i, l := range d.Sources() {
		from, _ := d.scopes[i].has(a, false)
		fixedBefore = min(fixedBefore, max(l.Fixed, from))
	}
	return fixedBefore
}

// Doubts returns the present ones. It is for the writer. The pointer changes only as they do.
func (t *Table) Doubts() *Doubts { return t.doubts }

func (c *contents) newDoubts(lags []Lag) *Doubts {
	if len(lags) == 0 {
		return nil
	}
	d := &Doubts{lags: lags}
	for _, l := range lags {
		d.scopes = append(d.scopes, c.scopes[l.Name])
	}
	return d
}

func (t *Table) setDoubts(lags []Lag) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.doubts = t.newDoubts(lags)
}

// Fix moves the cluster's fixed time from was to before, which may be the same. Each source that is passed
// over follows only as far as its Fixed says, and they are sorted by name. It returns the conflicts in the time
// that has become fixed, and those that its releases reveal beyond the slack between two clocks.
func (t *Table) Fix(was, before hop.Time, passedOver []Lag, slack time.Duration) (conflicts, overruled []Conflict) {
	var lags []Lag
	for _, l := range passedOver {
		if l.Fixed = max(l.Fixed, t.doubts.FixedFor(l.Name, was)); l.Fixed < before {
			lags = append(lags, l)
		}
	}
	if t.doubtedBefore = before * hop.Time(bit(len(lags) > 0)); !slices.Equal(lags, t.doubts.Sources()) {
		t.setDoubts(lags)
	}
	if was == before && t.judged == t.doubts {
		return nil, nil
	}
	overruled = t.overruled(was, before, slack) // It needs the doubts that Conflicts replaces.
	return t.Conflicts(was, before), overruled
}

// fixedFor returns the time from which a batch's event counts at the earliest, given the cluster's fixed time.
func (t *Table) fixedFor(b *Batch, e *Event, fixedBefore hop.Time) hop.Time {
	l := t.doubts.of(b.Source)
	switch {
	case b.renewed && e.isLease():
		return max(b.listedAt, t.doubts.fixed(t.addressOf(b, e), fixedBefore))
	case l == nil:
		return fixedBefore
	case !e.isLease():
		return l.Fixed
	}
	from, _ := t.scopes[b.Source].has(t.addressOf(b, e), false)
	return min(fixedBefore, max(l.Fixed, from))
}

// unfixed returns the first instant from a time on that a record of an address may change. It is for
// the records that the table makes for a source, whose own fixed time may be older than the address's.
func (c *contents) unfixed(a address.Address, from hop.Time) hop.Time {
	if from >= c.doubtedBefore {
		return from
	}
	return max(from, c.doubts.fixed(a, c.doubtedBefore))
}

// horizonOf returns the time from which the archive has nothing of an address.
func (c *contents) horizonOf(a address.Address) hop.Time { return c.doubts.fixed(a, c.horizon) }

// Pins reports whether a request has an address whose records are not yet fixed as far as a time.
func (t *Table) Pins(d *Doubts, req *api.LeaseRequest, before hop.Time) bool {
	scope, local := req.Normal(), t.Network(req.Network)
	pins := func(p netip.Prefix) bool {
		return p.IsValid() && d.fixed(address.FromPrefix(local*address.Network(bit(scope.NetworkOf(p) != "")), p), before) < before
	}
	return slices.ContainsFunc(req.Events, func(e api.Event) bool { return pins(e.Range()) }) ||
		slices.ContainsFunc(req.Claims, func(c api.Claim) bool { return pins(c.Range()) })
}

// PinsBatch is Pins for the writer. With routes, any route event counts too, since none of those is thinned meanwhile.
func (t *Table) PinsBatch(b *Batch, before hop.Time, routes bool) bool {
	pins := func(e Event) bool {
		return e.isLease() && t.doubts.fixed(t.addressOf(b, &e), before) < before || routes && e.Kind == route
	}
	return t.doubts.Oldest() < before && (slices.ContainsFunc(b.Events, pins) || slices.ContainsFunc(b.Claims, func(c Claim) bool { return c.Subject.isLease() && pins(c.Subject) }))
}

// A DoubtSpan is a time in which a source may still change an IP's owner.
type DoubtSpan struct {
	From, Until hop.Time
	Source      string
}

// InDoubt calls visit for each of some IPs that is in doubt in [from, to), in no order. The spans may overlap, and
// last until visit returns. Position v must be that of d. It reads the leases only of the IPs inside a whole range,
// as OwnersOf does.
func (t *Table) InDoubt(d *Doubts, ips []address.Address, v Position, from, to hop.Time, visit func(address.Address, []DoubtSpan)) error {
	var spans []DoubtSpan
	// gather sets spans, given an IP's findings. It reports whether those can matter.
	gather := func(ip address.Address, found []finding) (ranged bool) {
		spans = spans[:0]
		for i, l := range d.Sources() {
			d.scopes[i].around(ip, func(p *scopePart) {
				span := DoubtSpan{max(from, l.Fixed, p.from), to, l.Name}
				if span.From < to && p.whole {
					spans, ranged = appendUnowned(spans, span, found, p.addr.HostBits), true
				} else if span.From < to {
					spans = append(spans, span)
				}
			})
		}
		return ranged
	}
	var inRanges []address.Address
	for _, ip := range ips {
		if gather(ip, nil) {
			inRanges = append(inRanges, ip)
		} else if len(spans) > 0 {
			visit(ip, spans)
		}
	}
	return t.searchEach(inRanges, v, from, to, func(ip address.Address, found []finding, _ []record) {
		if gather(ip, found); len(spans) > 0 {
			visit(ip, spans)
		}
	})
}

// appendUnowned appends the parts of a span in which a search for an owner gets as far as a size of range.
func appendUnowned(dst []DoubtSpan, span DoubtSpan, found []finding, hostBits uint16) []DoubtSpan {
	from, reached := span.From, true
	for _, f := range append(slices.Clip(found), finding{ownership: ownership{at: hop.Forever}}) {
		if until := min(f.at, span.Until); reached && from < until {
			dst = append(dst, DoubtSpan{from, until, span.Source})
		}
		from, reached = max(from, f.at), f.owner == nobody || f.hostBits >= hostBits
	}
	return dst
}

// MiddleboxesOf returns the proxies and gateways that the sources in doubt have leased or routed, each with the
// one of those that is furthest behind. Don't change the map. The first call for d reads all that is in memory.
func (t *Table) MiddleboxesOf(d *Doubts) map[hop.ServiceID]Lag {
	if d == nil {
		return nil
	}
	d.middleboxes.Do(func() {
		found, lags := map[hop.ServiceID]Lag{}, map[sourceID]Lag{}
		note := func(service hop.ServiceID, source sourceID) {
			if l, lagging := lags[source]; lagging && l.Fixed <= cmp.Or(found[service], l).Fixed {
				found[service] = l
			}
		}
		t.mu.RLock()
		for _, l := range d.lags {
			lags[t.sources.lookup(l.Name)] = l
		}
		for service := range t.allMiddleboxes() {
			for _, number := range t.routes.byService[service] {
				h := t.routes.ports[newPort(service, number)]
				for i := range h.events {
					note(service, h.events[i].Source)
				}
				for i := range h.claims {
					note(service, h.claims[i].Source)
				}
			}
		}
		all := t.store.freeze()
		t.mu.RUnlock()
		for e := range all.events {
			if e.party.Middlebox() {
				note(e.party.Service(), e.source)
			}
		}
		d.middleboxes.sources = found
	})
	return d.middleboxes.sources
}
