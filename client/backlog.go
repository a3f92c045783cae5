package client

import (
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A parcel is a batch that the cluster has not yet stored.
type parcel struct {
	source, run string
	seq         uint64
	flows       int
	earliest    int64
	bytes       int64

	// The batch is in data or in the spool's file, never both.
	data []byte
	file string

	number  uint64    // Its place among all parcels of the outbox.
	floor   int64     // While it waits: the earliest time in it or in any behind it.
	outcome Outcome   // Of all attempts so far.
	refused bool      // The cluster has refused it at least once.
	retryAt time.Time // While it is kept: when to try again, or zero for never.
}

func newParcel(b wire.Batch, bytes int) *parcel {
	p := &parcel{
		source: string(b.Source), run: string(b.Run), seq: b.Seq, flows: b.Flows,
		earliest: b.Earliest, bytes: int64(bytes), outcome: Outcome{Fate: Refused},
	}
	if b.Lost > 0 {
		p.earliest = 0 // The lost flows may be of any time, so progress waits for it.
	}
	return p
}

func (p *parcel) report(batch []byte, kept bool) Report {
	return Report{p.source, p.run, p.seq, p.flows, p.outcome, kept, batch}
}

// A backlog holds each parcel in one of three lists, and knows how far the flows
// before them are stored. It does no I/O.
type backlog struct {
	waiting, flying, kept []*parcel

	added uint64
	// complete is the time before which every flow is in a parcel or stored.
	complete                int64
	memoryBytes, spoolBytes int64
}

func (b *backlog) add(p *parcel) {
	b.added++
	p.number = b.added
	*b.bytesOf(p) += p.bytes
	b.wait(p)
}

func (b *backlog) wait(p *parcel) {
	p.floor = p.earliest
	for i := len(b.waiting) - 1; i >= 0 && b.waiting[i].floor > p.floor; i-- {
		b.waiting[i].floor = p.floor
	}
	b.waiting = append(b.waiting, p)
}

// launch takes the first waiting parcel.
func (b *backlog) launch() *parcel {
	p := b.waiting[0]
	b.waiting[0], b.waiting = nil, b.waiting[1:]
	b.flying = append(b.flying, p)
	return p
}

// land takes a parcel out of flight, and keeps it or forgets it.
func (b *backlog) land(p *parcel, keep bool) {
	b.flying = slices.DeleteFunc(b.flying, func(q *parcel) bool { return q == p })
	if keep {
		b.kept = append(b.kept, p)
	} else {
		b.forget(p)
	}
}

func (b *backlog) forget(p *parcel) { *b.bytesOf(p) -= p.bytes }

func (b *backlog) bytesOf(p *parcel) *int64 {
	if p.file != "" {
		return &b.spoolBytes
	}
	return &b.memoryBytes
}

// retryKept makes the kept parcels whose time has come wait again.
func (b *backlog) retryKept(now time.Time) {
	b.kept = slices.DeleteFunc(b.kept, func(p *parcel) bool {
		due := !p.retryAt.IsZero() && !p.retryAt.After(now)
		if due {
			b.wait(p)
		}
		return due
	})
}

// progress returns the time before which every flow is stored or in sending, which
// may be nil. It is 0 if the probe has none to state. A parcel that the cluster
// will never take holds nothing back.
func (b *backlog) progress(sending *parcel) int64 {
	if b.complete == 0 {
		return 0
	}
	earliest := int64(math.MaxInt64)
	if len(b.waiting) > 0 {
		earliest = b.waiting[0].floor
	}
	for _, p := range b.flying {
		if p != sending {
			earliest = min(earliest, p.earliest)
		}
	}
	for _, p := range b.kept {
		if api.CodeOf(p.outcome.Err) != api.CodeExpired {
			earliest = min(earliest, p.earliest)
		}
	}
	return max(1, min(b.complete, earliest))
}

// unanswered reports whether the cluster has yet to store or refuse a parcel, among
// the first upTo, that matches.
func (b *backlog) unanswered(upTo uint64, matches func(*parcel) bool) bool {
	open := func(p *parcel) bool { return p.number <= upTo && !p.refused && matches(p) }
	return slices.ContainsFunc(b.flying, open) || slices.ContainsFunc(b.waiting, open)
}

// refusedFlows counts the flows in parcels that the cluster has refused.
func (b *backlog) refusedFlows() (flows int) {
	for _, p := range b.all() {
		if p.refused {
			flows += p.flows
		}
	}
	return flows
}

func (b *backlog) all() []*parcel { return slices.Concat(b.kept, b.flying, b.waiting) }
