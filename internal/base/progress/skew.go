package progress

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A request's offset is its sender's clock less the cluster's as it arrived. That is the
// clock's error less the delay on the way, and a delay is never negative. So one offset
// ahead proves a fast clock, and one in time clears all the late ones before it. Only the
// sender can prove a slow clock: by measuring it, or by contradicting it. Failing both, a slow clock is told from
// a slow path by this: delays vary in proportion to their size, and a clock's error does not.
const (
	// Offsets are steady if steadyRequests of them, over steadyFor, agree within
	// steadyWithin, and are not near the tolerance, where a queue may hover. A batch on a
	// stream waits up to one beat of a flow log to be read, so steadyWithin must exceed that.
	steadyRequests = 3
	steadyFor      = 2 * time.Second
	steadyWithin   = 45 * time.Millisecond

	// Offsets are even if they agree within one part in evenWithin, or are all over
	// longestDelay, by which any sender has given up and sent again. Then a request in
	// time is awaited for evenFor.
	evenWithin   = 10
	longestDelay = time.Minute
	evenFor      = 30 * time.Second

	// Other offsets show a queue. They must keep coming for unevenFor, which outlasts any
	// backlog that ingest takes without refusing.
	unevenFor = 5 * time.Minute
)

// Skew is what a log knows of a source's clock. Every record that came with an offset
// beyond the tolerance is either marked, or in Doubt, or was cleared as delayed.
type Skew struct {
	_ struct{} `cbor:",toarray"`
	// Right and Slow say what was last proved of the clock, if anything.
	Right, Slow bool
	Doubt       Doubt
	// Ahead is the last offset, if that has proved the clock fast.
	Ahead time.Duration
	// SetRight is the cluster's clock as a request in time last followed the proof of a slow one. That request
	// may have overtaken others, so it does not speak for a late one with earlier records.
	SetRight hop.Time
}

// Contradicts reports whether a late request's clock is behind a record that its sender had before it read that clock.
// No delay explains that, since the clock and the record travel unchanged. A record that is still to come
// as the request arrives says nothing of the clock.
func Contradicts(clock, record, arrived hop.Time, tolerance time.Duration) bool {
	return clock > 0 && clock.Add(tolerance) < min(record, arrived) && record <= arrived.Add(tolerance)
}

// MarshalCBOR ends at Doubt, as release 0.6.0 requires, unless the rest is in use.
func (k Skew) MarshalCBOR() ([]byte, error) { return codec.EncodeGrown(&k, 3) }

// UnmarshalCBOR also reads those that end at Doubt.
func (k *Skew) UnmarshalCBOR(data []byte) error {
	type fields Skew
	return codec.DecodeGrown(data, (*fields)(k))
}

// A Doubt covers a source's last requests, which all came late by their clocks.
type Doubt struct {
	_        struct{} `cbor:",toarray"`
	Requests int
	// Least and Most bound their offsets, and FirstAt and LastAt the uptimes of their arrival.
	Least, Most     time.Duration
	FirstAt, LastAt time.Duration
	Records         Span
	// Steady and Even are the least delayed requests that agree that closely. Where they are most
	// of all, the others were only delayed on top of what the clock is slow by.
	Steady, Even floor
}

// UnmarshalCBOR also reads the doubts of earlier releases, which end at Records.
func (d *Doubt) UnmarshalCBOR(data []byte) error {
	type fields Doubt
	return codec.DecodeGrown(data, (*fields)(d))
}

// A floor is some requests whose offsets agree, and are the greatest of a doubt's.
type floor struct {
	_               struct{} `cbor:",toarray"`
	Requests        int
	Least, Most     time.Duration
	FirstAt, LastAt time.Duration
}

func (f *floor) add(offset, now, within time.Duration) {
	if f.Requests == 0 || offset-f.Least > within {
		*f = floor{Least: offset, Most: offset, FirstAt: now}
	}
	if f.Most-offset <= within {
		f.Requests, f.LastAt = f.Requests+1, now
		f.Least, f.Most = min(f.Least, offset), max(f.Most, offset)
	}
}

// mostOf reports whether the floor has three in four of a doubt's requests.
func (f *floor) mostOf(d *Doubt) bool {
	return f.Requests >= steadyRequests && 4*f.Requests >= 3*d.Requests
}

// A Reading is one request's evidence.
type Reading struct {
	Offset time.Duration
	// Stored is the cluster's clock as it was stored, or 0 if its log does not keep Ahead and SetRight.
	Stored hop.Time
	// Records has the event times to mark if the clock was off.
	Records Span
	// A Repeat may have been on its way for any time, so it can only clear a doubt.
	Repeat bool
	// HeldUp says that it seemed late at a node that had stalled. Its Offset then proves nothing,
	// and its records share the fate of those before it.
	HeldUp bool
	// Measured says that its clock is proved slow, by the cluster's clock in an answer or because it Contradicts a record.
	Measured bool
	// Replayed says that a release up to 0.4.0 stored the request. Those kept no floors.
	Replayed bool
}

// Read learns from a request that came at the uptime now, and returns the times to mark.
func (k *Skew) Read(r Reading, now, tolerance time.Duration) Span {
	slow := k.Slow || !r.Records.Empty() && r.Records.From < k.SetRight && k.SetRight != 0
	if k.Slow && !r.HeldUp && r.Offset >= -tolerance {
		k.SetRight = r.Stored
	}
	switch {
	case r.HeldUp && !r.Repeat && slow:
		return r.Records
	case r.HeldUp:
		if !r.Repeat && k.Doubt.Requests > 0 {
			k.Doubt.Records = k.Doubt.Records.Hull(r.Records)
		}
		return Span{}
	case r.Offset.Abs() <= tolerance:
		*k = Skew{Right: true, SetRight: k.SetRight}
		return Span{}
	case r.Repeat:
		return Span{}
	case r.Offset > 0:
		if *k = (Skew{SetRight: k.SetRight}); r.Stored != 0 {
			k.Ahead = r.Offset
		}
		return r.Records
	case k.Slow:
		return r.Records
	}
	d := &k.Doubt
	if k.Ahead = 0; d.Requests == 0 {
		*d = Doubt{Least: r.Offset, Most: r.Offset, FirstAt: now}
	}
	d.Requests++
	d.Least, d.Most = min(d.Least, r.Offset), max(d.Most, r.Offset)
	d.LastAt, d.Records = now, d.Records.Hull(r.Records)
	if !r.Replayed {
		d.Steady.add(r.Offset, now, steadyWithin)
		d.Even.add(r.Offset, now, -d.Most/evenWithin)
	}
	if r.Measured || d.steady(tolerance) || d.LastAt-d.FirstAt >= unevenFor {
		return k.convict()
	}
	if slow {
		return r.Records
	}
	return Span{}
}

// Review returns the times to mark if no request in time is to be awaited any longer.
// One late request says too little against a clock that was right. A source that has never
// been in time is judged as its windows close, so that a replay's are marked before they
// are final; live windows stay open for longer than evenFor.
func (k *Skew) Review(now time.Duration, closed hop.Time) Span {
	d := &k.Doubt
	if d.Requests == 0 || d.Requests == 1 && k.Right || !d.even() {
		return Span{}
	}
	closes := !k.Right && !d.Records.Empty() && d.Records.From < closed
	if closes || now-d.FirstAt >= evenFor {
		return k.convict()
	}
	return Span{}
}

func (k *Skew) convict() Span {
	records := k.Doubt.Records
	*k = Skew{Slow: true}
	return records
}

func (d *Doubt) steady(tolerance time.Duration) bool {
	all := d.Requests >= steadyRequests && d.LastAt-d.FirstAt >= steadyFor && d.Most-d.Least <= steadyWithin
	most := d.Steady.mostOf(d) && d.Steady.LastAt-d.Steady.FirstAt >= steadyFor
	return (all || most) && -d.Most > tolerance+tolerance/2
}

func (d *Doubt) even() bool {
	return d.Most-d.Least <= -d.Most/evenWithin || d.Even.mostOf(d) || -d.Most > longestDelay
}
