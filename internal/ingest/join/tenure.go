package join

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A holder is who holds exactly one IP or range at some time: one more than a party, or one
// of the two below.
type holder uint32

const (
	unknown holder = 0
	// vacant leaves the decision to a wider range.
	vacant holder = 1 << 31
)

func holderOf(s lease.Span) holder {
	if s.Vacant {
		return vacant
	}
	return holder(s.Party) + 1
}

func (h holder) party() hop.Party { return hop.Party(h - 1) }

// A tenure is what is known of one address's holders. The zero tenure knows nothing.
type tenure struct {
	// last, unless it is unknown, holds the address from since on. Most flows need no more.
	since hop.Time
	last  holder
	// newest is the address's last change.
	newest serial
	// spans is kept for flows that last does not cover. It may be nil.
	spans *stretch
	// reach, unless it is zero, limits a read of the lease table to 2^reach ns on either
	// side of the times that are needed.
	reach uint8
}

// isSteady reports whether last is a party, and holds the address from a time on in version v.
func (t *tenure) isSteady(v version, from hop.Time) bool {
	return t.last&^vacant != 0 && t.since <= from && t.newest < v.next
}

// forget drops what is known of the times from from on.
func (t *tenure) forget(from hop.Time) {
	t.last = unknown
	if t.spans != nil {
		t.spans.until = min(t.spans.until, from)
	}
}

// A stretch is an address's spans from the start of the first until some time.
type stretch struct {
	spans []lease.Span
	until hop.Time
}

func (s *stretch) covers(t hop.Time) bool { return s != nil && t >= s.spans[0].From && t < s.until }

// at returns the holder at a time that s covers, and a time until which that lasts.
func (s *stretch) at(t hop.Time) (holder, hop.Time) {
	spans, at := s.spans, 0
	for n := len(spans); n > 1; n -= n / 2 {
		if spans[at+n/2].From <= t {
			at += n / 2
		}
	}
	if at+1 == len(spans) {
		return holderOf(spans[at]), s.until
	}
	return holderOf(spans[at]), min(spans[at+1].From, s.until)
}

// holder returns who holds exactly a at a time from the horizon on, and a time until
// which that lasts.
func (o *owners) holder(t *tenure, a *address.Address, at hop.Time, v version) (_ holder, until hop.Time) {
	kept := &t.spans
	if t.newest >= v.next {
		kept = &o.log.oldestMissing(t.newest, v).before
	} else if t.last != unknown && at >= t.since {
		return t.last, hop.Forever
	}
	if !(*kept).covers(at) {
		read := o.read(t, a, at, v.position)
		if o.err != nil {
			return vacant, hop.Forever
		}
		if last := read.spans[len(read.spans)-1]; t.newest < v.next && read.until == hop.Forever {
			t.since, t.last = last.From, holderOf(last)
			if at >= t.since {
				t.spans = nil
				return t.last, hop.Forever
			}
		}
		*kept = &stretch{slices.Clone(read.spans), read.until}
	}
	return (*kept).at(at)
}

// An address that gives over manySpans in one read has its reach cut, to about the time
// of fewSpans. One that gives fewer than that has it raised, and past maxReach unlimited.
const (
	manySpans = 32
	fewSpans  = 4
	maxReach  = 47 // 39 hours.
)

// read returns a's spans around the times that are needed, which include at. They last
// until the next read. For most addresses it takes all that the lease table has in memory.
// For one that changes hands often, that would cost its history at every event.
func (o *owners) read(t *tenure, a *address.Address, at hop.Time, v lease.Position) stretch {
	from, until := min(at, o.leases.Horizon()), hop.Forever
	if t.reach != 0 {
		reach := hop.Time(1) << t.reach
		from, until = min(at, max(from, o.need.From-reach)), min(o.need.Until, hop.Forever-reach)+reach
	}
	spans, err := o.leases.Spans(o.spans[:0], *a, v, from, until)
	if err != nil {
		o.err = err
		return stretch{}
	}
	o.spans = spans
	if n := len(spans); n > manySpans {
		t.reach = uint8(bits.Len64(uint64(spans[n-1].From-spans[1].From) / uint64(n/fewSpans)))
	} else if n < fewSpans && t.reach != 0 {
		t.reach += 2
	}
	if t.reach > maxReach {
		t.reach = 0
	}
	return stretch{spans, until}
}

// maxPast bounds the cache of past owners to about 60 MB. It has room for all of Kestrel's
// addresses, since each may cost a read of the disk. A full cache is emptied.
const maxPast = 1 << 19

// pastOwner returns an IP's owner at a time before the horizon, and a time until which
// that lasts. The leases that decide it may be in the archive, and so not listed.
func (o *owners) pastOwner(a *address.Address, at hop.Time) (_ holder, until hop.Time) {
	s := o.past[*a]
	if !s.covers(at) {
		spans, err := o.leases.Owners(nil, *a, o.log.head, at.Floor(), o.horizon)
		if err != nil {
			o.err = err
			return holderOf(lease.Span{}), hop.Forever
		}
		if o.past == nil || len(o.past) == maxPast {
			o.past = map[address.Address]*stretch{}
		}
		s = &stretch{spans, o.horizon}
		o.past[*a] = s
	}
	return s.at(at)
}
