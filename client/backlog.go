package client

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/sendqueue"
	"github.com/leasemap/leasemap/wire"
)

// A parcel is a batch that the cluster has not yet stored.
type parcel struct {
	source, run string
	seq         uint64
	flows       int
	lost        uint64
	blind       string
	// watchingSince is its header's.
	watchingSince int64
	// Its flows are from first to latest. Progress waits at earliest, which allows for those that it reports lost.
	earliest, first, latest int64
	bytes                   int64

	// The batch is in data or in the spool's file, never both.
	data []byte
	file string
	// vouched is how far an earlier run had put all its flows in the spool, as it wrote the file.
	vouched int64
	// unreadSince is when the file first failed to be read, and givenUp says that this run tries no more.
	unreadSince time.Time
	givenUp     bool
	// unread says that the last attempt failed so.
	unread bool

	number  uint64    // Its place among all parcels of the outbox.
	outcome Outcome   // Of all attempts so far.
	refused bool      // The cluster has refused it at least once.
	retryAt time.Time // While it is kept: when to try again, or zero for never.
}

func newParcel(b wire.Batch, bytes int) *parcel {
	p := &parcel{
		source: string(b.Source), run: string(b.Run), seq: b.Seq, flows: b.Flows, lost: b.Lost, blind: string(b.Blind),
		watchingSince: b.WatchingSince,
		earliest:      b.Earliest, first: b.Earliest, latest: b.Latest, bytes: int64(bytes), outcome: Outcome{Fate: Refused},
	}
	if b.Lost > 0 || p.blind != "" {
		p.earliest = min(p.first, b.CompleteBefore) // What was missed is from after its run's progress.
	}
	return p
}

// hopeless reports whether the cluster will never take p. Only this probe has used its name, so after
// a conflict the cluster has the batch itself, or the report of its loss.
func (p *parcel) hopeless() bool {
	code := api.CodeOf(p.outcome.Err)
	return code == api.CodeExpired || code == api.CodeConflict
}

// loss is what the cluster lacks if it never stores p.
func (p *parcel) loss() loss {
	l := loss{flows: uint64(p.flows) + p.lost, since: p.earliest, blind: p.blind}
	if !p.hopeless() {
		l.first = max(cmp.Or(p.first, p.watchingSince), p.watchingSince-int64(liveWithin)) // One stray must not mark all history.
		l.dated = l.flows
	}
	return l
}

func (p *parcel) report(batch []byte, kept bool) Report {
	return Report{p.source, p.run, p.seq, p.flows, p.outcome, kept, batch}
}

// A backlog holds each parcel in its source's queue or in one of three lists, and knows how
// far the flows before them are stored. It does no I/O.
type backlog struct {
	waiting      map[string]*sendqueue.Queue[*parcel]
	flying, kept []*parcel
	// held are in line behind the parcels of an earlier run; see mustHold.
	held []*parcel
	// closing says that the kept parcels are about to be given up.
	closing bool

	added uint64
	// complete is the time before which every flow is in a parcel or stored.
	complete                int64
	memoryBytes, spoolBytes int64
	// unspooled is the earliest of the parcels that have been in memory since there last was none.
	unspooled int64
}

func (b *backlog) add(p *parcel) {
	b.added++
	p.number = b.added
	if p.file == "" && (b.memoryBytes == 0 || p.earliest < b.unspooled) {
		b.unspooled = p.earliest
	}
	*b.bytesOf(p) += p.bytes
	b.offer(p)
}

func (b *backlog) offer(p *parcel) {
	if b.mustHold(p) {
		b.held = append(b.held, p)
	} else {
		b.wait(p)
	}
}

// mustHold reports whether p would overtake an earlier run's parcels. With no progress stated the
// cluster infers it from p, and can't know that such a run has more to send.
func (b *backlog) mustHold(p *parcel) bool {
	run, busy := b.runInLine(p.source)
	return b.complete == 0 && busy && run != p.run
}

// inLine reports whether later runs must wait for p. One that the cluster refused may never go.
func (b *backlog) inLine(p *parcel) bool { return !p.refused || p.unread && !b.closing }

// runInLine returns the run whose parcels a source is sending, if any.
func (b *backlog) runInLine(source string) (run string, busy bool) {
	for _, parcels := range [][]*parcel{b.flying, b.kept} {
		if i := slices.IndexFunc(parcels, func(p *parcel) bool { return p.source == source && b.inLine(p) }); i >= 0 {
			return parcels[i].run, true
		}
	}
	if q := b.waiting[source]; q != nil {
		for p := range q.All {
			if b.inLine(p) {
				return p.run, true
			}
		}
	}
	return "", false
}

// release lets the held parcels wait that need be held no longer.
func (b *backlog) release() {
	held := b.held
	b.held = nil
	for _, p := range held {
		b.offer(p)
	}
}

func (b *backlog) wait(p *parcel) {
	if b.waiting[p.source] == nil {
		b.waiting[p.source] = new(sendqueue.Queue[*parcel])
	}
	entry := sendqueue.Entry[*parcel]{Batch: p, Bytes: int(p.bytes), Earliest: p.earliest, Latest: p.latest}
	b.waiting[p.source].Add(entry, time.Now().UnixNano())
}

// launch takes the parcel that a source is to send next of a kind, or nil.
func (b *backlog) launch(source string, kind wire.Kind) *parcel {
	p, ok := b.waiting[source].Take(kind, time.Now().UnixNano())
	if ok {
		b.flying = append(b.flying, p)
	}
	return p
}

// busy reports whether any parcel is waiting or in flight.
func (b *backlog) busy() bool {
	for _, q := range b.waiting {
		if q.Len() > 0 {
			return true
		}
	}
	return len(b.flying) > 0
}

// land takes a parcel out of flight, and keeps it or forgets it.
func (b *backlog) land(p *parcel, keep bool) {
	b.flying = slices.DeleteFunc(b.flying, func(q *parcel) bool { return q == p })
	if keep {
		b.kept = append(b.kept, p)
	} else {
		b.forget(p)
	}
	if _, busy := b.runInLine(p.source); !busy {
		b.release()
	}
}

// completeBefore says that every flow from before t is in a parcel or stored.
func (b *backlog) completeBefore(t int64) {
	if b.complete = t; t != 0 {
		b.release()
	}
}

// safe returns the time before which every flow would outlast a power cut.
func (b *backlog) safe() int64 {
	if b.memoryBytes > 0 {
		return min(b.complete, b.unspooled)
	}
	return b.complete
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
	return max(1, min(b.complete, b.earliestBut(sending)))
}

// earliestBut returns the time at which the parcels other than one hold progress.
func (b *backlog) earliestBut(sending *parcel) int64 {
	earliest := int64(math.MaxInt64)
	for _, p := range b.held {
		earliest = min(earliest, p.earliest)
	}
	for _, q := range b.waiting {
		earliest = min(earliest, q.Earliest())
	}
	for _, p := range b.flying {
		if p != sending {
			earliest = min(earliest, p.earliest)
		}
	}
	for _, p := range b.kept {
		if !p.hopeless() {
			earliest = min(earliest, p.earliest)
		}
	}
	return earliest
}

// unanswered reports whether the cluster has yet to store or refuse a parcel, among
// the first upTo, that matches.
func (b *backlog) unanswered(upTo uint64, matches func(*parcel) bool) bool {
	open := func(p *parcel) bool { return p.number <= upTo && !p.refused && matches(p) }
	for _, q := range b.waiting {
		for p := range q.All {
			if open(p) {
				return true
			}
		}
	}
	return slices.ContainsFunc(b.flying, open) || slices.ContainsFunc(b.held, open)
}

// all returns the parcels in the order that they were added.
func (b *backlog) all() []*parcel {
	all := slices.Concat(b.kept, b.flying, b.held)
	for _, q := range b.waiting {
		all = slices.AppendSeq(all, q.All)
	}
	slices.SortFunc(all, func(p, q *parcel) int { return cmp.Compare(p.number, q.number) })
	return all
}
