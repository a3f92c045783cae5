package join

import (
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A tenure is what is known of one address's holders. The zero tenure knows nothing.
//
// A change makes a hole in it, and a flow in a hole has just that read from the lease
// table. So an event costs what it changes, however long the address's history is.
type tenure struct {
	// last, unless it is unknown, holds the address from since on. Most flows need no more.
	since hop.Time
	last  holder
	// newest is the address's last change.
	newest serial
	// spans is nil until a flow needs more than last. It then has last too.
	spans *timeline
}

// isSteady reports whether last is a party, and holds the address from a time on in version v.
func (t *tenure) isSteady(v version, from hop.Time) bool {
	return t.last&^vacant != 0 && t.since <= from && t.newest < v.next
}

// timeline returns all that t knows.
func (t *tenure) timeline() timeline {
	switch {
	case t.spans != nil:
		return *t.spans
	case t.last == unknown:
		return nil
	}
	return append(make(timeline, 0, 4), span{t.since, t.last})
}

func (t *tenure) keep(l timeline) {
	if t.spans == nil {
		t.spans = new(timeline)
	}
	*t.spans, t.last = l, unknown
	if len(l) > 0 {
		t.since, t.last = l[len(l)-1].from, l[len(l)-1].holder
	}
}

// forget makes a hole for p, and returns what was known of it.
func (t *tenure) forget(p Period, horizon hop.Time) timeline {
	if t.spans == nil && t.last == unknown {
		return nil
	}
	known := t.timeline().since(horizon)
	was := known.during(p)
	t.keep(known.without(p))
	return was
}

// holder returns who holds exactly a at a time from the horizon on, and some times around
// that which have the same.
func (o *owners) holder(t *tenure, a *address.Address, at hop.Time, v version) (holder, Period) {
	var c *change
	h, same, unchanged := unknown, Always, Always
	if t.newest >= v.next {
		c, unchanged = o.log.hiding(t.newest, v, at)
	}
	switch {
	case c != nil:
		h, same = c.before.at(at)
	case t.last != unknown && at >= t.since:
		h, same.From = t.last, t.since
	case t.spans != nil:
		h, same = t.spans.at(at)
	}
	switch {
	case h != unknown:
	case c != nil:
		h, same = o.readBefore(c, at, same)
	default:
		h, same = o.readHead(t, a, at, same)
	}
	return h, same.within(unchanged)
}

// readHead fills the hole in a tenure that has a time, and returns the holder then.
func (o *owners) readHead(t *tenure, a *address.Address, at hop.Time, hole Period) (holder, Period) {
	spans := o.read(a, o.log.head, at, hole)
	if spans == nil {
		return vacant, Always
	}
	if last := spans[len(spans)-1]; t.spans == nil && at >= last.from {
		t.since, t.last = last.from, last.holder
		return t.last, Period{t.since, hop.Forever}
	}
	t.keep(t.timeline().with(spans, hole.Until))
	return t.spans.at(at)
}

// readBefore does the same for what a change has hidden. It reads no more than the change
// covers, or else the times that are needed, since few blocks may be at that version.
func (o *owners) readBefore(c *change, at hop.Time, hole Period) (holder, Period) {
	wanted := c.period()
	if !wanted.has(at) {
		wanted = Period{min(at, o.need.From), max(at+1, o.need.Until)}
	}
	hole = hole.within(wanted)
	spans := o.read(&c.Address, c.At-1, at, hole)
	if spans == nil {
		return vacant, Always
	}
	c.before = c.before.with(spans, hole.Until)
	return c.before.at(at)
}

// read returns a's spans during p, from the horizon on, or from at if that has passed it
// meanwhile. They last until the next read, and are nil after a failure.
func (o *owners) read(a *address.Address, v lease.Position, at hop.Time, p Period) timeline {
	spans, err := o.leases.Spans(o.spans[:0], *a, v, max(p.From, min(at, o.leases.Horizon())), p.Until)
	if err != nil {
		o.err = err
		return nil
	}
	o.spans, o.lastRead = spans, appendSpans(o.lastRead[:0], spans)
	return o.lastRead
}
