package flowlog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/piece"
)

const (
	// resendAfter is the pause before a step that a shard did not take is sent again.
	resendAfter = 50 * time.Millisecond
	// reportEvery is the least time between reports that bring no watermark forward.
	reportEvery = 400 * time.Millisecond
	// countAhead is how many of an earlier leader's steps are counted ahead of each shard.
	countAhead = 3
)

// delivery sends each shard its part of every step, in order. A shard ignores a step
// that it has, so a new leader starts from the first that is not known to have arrived,
// and goes on from where each shard says that it is. No shard waits for another: the parts
// of one that lags wait here.
type delivery struct {
	l *leader
	// delivered is the last step that every shard has, and queue has those after it.
	delivered step
	queue     []outgoing
	shards    []recipient
	// inherited is the last step that an earlier leader made. Those up to it are counted only
	// as a shard comes to them, so that one shard's long backlog does not hold up the rest.
	inherited uint64
	// bytes is the size of the parts and moves that the queue holds.
	bytes int
}

// A recipient is a shard, as one log's leader sees it.
type recipient struct {
	// applied is the last step that it has, or is not owed.
	applied uint64
	// sending says that a piece of the next is on its way, and taken how many it has.
	sending bool
	taken   int
	// failing says that its last entry had no answer. It then gets one step, and not all that
	// it lacks, until it has said where it is.
	failing bool
}

type outgoing struct {
	step
	// Of the shards that get the step, those from known on get no earlier one.
	known, width int
	flows        int64
	since        time.Duration
	// count starts the work on its parts, and is nil once that has begun.
	count func()
	// parts has the pieces of each shard that lacks the step, and is nil until they are made.
	parts [][][]byte
}

func (o *outgoing) counting() bool { return o.count == nil && o.parts == nil }

func sizeOf(pieces [][]byte) (bytes int) {
	for _, p := range pieces {
		bytes += cap(p)
	}
	return bytes
}

func newDelivery(l *leader) delivery {
	d := delivery{l: l, delivered: l.m.state.Delivered, inherited: l.m.state.lastStep().Number}
	if d.delivered.Number > 0 {
		d.widen(d.delivered, d.delivered.Number)
	}
	return d
}

// widen adds the shards that p goes to, if they are new, as having the given step.
func (d *delivery) widen(p step, applied uint64) {
	for len(d.shards) < cmp.Or(p.Shards, d.l.m.cfg.FoundingShards) {
		d.shards = append(d.shards, recipient{applied: applied})
	}
}

func (d *delivery) find(number uint64) *outgoing {
	if i := number - d.delivered.Number - 1; i < uint64(len(d.queue)) {
		return &d.queue[i]
	}
	return nil
}

// expect queues the next step. Its parts come from a call to ready, which count brings about
// unless it is nil.
func (d *delivery) expect(p step, flows int64, count func()) {
	known := len(d.shards)
	d.widen(p, p.Number-1)
	d.queue = append(d.queue, outgoing{step: p, known: known, width: len(d.shards), flows: flows, since: d.l.now(), count: count})
	d.bytes += sizeOf(p.Moved)
	if p.Number > d.inherited || len(d.queue) <= countAhead || known < len(d.shards) {
		d.startCount(p.Number)
	}
}

func (d *delivery) startCount(number uint64) {
	if o := d.find(number); o != nil && o.count != nil {
		count := o.count
		o.count, o.since = nil, d.l.now()
		count()
	}
}

// ready takes a step's encoded deltas, by shard. A shard past their end has none.
func (d *delivery) ready(number uint64, deltas [][]byte) {
	o := d.find(number)
	if o == nil {
		return // The shards had it from an earlier leader.
	}
	header := hop.Step{Log: d.l.m.number, Number: number, AsOf: o.AsOf, Settled: o.Settled, Closed: o.Closed, Caps: o.Caps, Epoch: o.Epoch}
	header.Move, header.Layout = o.Widens || !o.Adds && slices.ContainsFunc(o.Moved, hop.HasDeltas), d.l.layout().UpTo(o.width)
	o.parts = make([][][]byte, o.width)
	for shard := range o.width {
		if d.shards[shard].applied >= number {
			continue
		}
		encoded := hop.AppendDeltas(nil, nil)
		if header.First = shard >= o.known; shard < len(deltas) {
			encoded = deltas[shard]
		}
		o.parts[shard] = piece.Split(header.Log, append(header.AppendHeader(nil), encoded...))
		d.bytes += sizeOf(o.parts[shard])
	}
	for shard := range o.width {
		d.send(shard)
	}
}

// backlog returns the flows that wait for the worker, and the age of the oldest step that
// most shards lack. A few that lag say nothing of how fast the cluster can go.
func (d *delivery) backlog() (uncounted int64, waiting time.Duration) {
	for i := range d.queue {
		if d.queue[i].counting() {
			uncounted += d.queue[i].flows
		}
	}
	if len(d.queue) > 0 {
		if o := d.find(slices.SortedFunc(slices.Values(d.shards), byApplied)[len(d.shards)/2].applied + 1); o != nil {
			waiting = d.l.now() - o.since
		}
	}
	return uncounted, waiting
}

func (d *delivery) full() bool { return d.bytes > maxWaitingBytes || len(d.queue) > maxPending/2 }

func byApplied(a, b recipient) int { return cmp.Compare(a.applied, b.applied) }

// uncountedFor returns the longest that a step has waited for the worker, or 0.
func (d *delivery) uncountedFor() (longest time.Duration) {
	now := d.l.now()
	for i := range d.queue {
		if d.queue[i].counting() {
			longest = max(longest, now-d.queue[i].since)
		}
	}
	return longest
}

// next returns the entry that a shard is to get now, or nil: all the steps that it lacks, or
// a piece of the first.
func (d *delivery) next(shard int) []byte {
	var whole [][]byte
	for number := d.shards[shard].applied + 1; ; number++ {
		o := d.find(number)
		ready := o != nil && o.parts != nil
		switch {
		case ready && len(o.parts[shard]) == 1 && !d.shards[shard].failing:
			whole = append(whole, o.parts[shard][0])
		case len(whole) > 0:
			return piece.Bundle(whole)
		case ready:
			// If the shard has taken every piece and still lacks the step, a piece from an
			// earlier leader came in between, so they all go again.
			return o.parts[shard][d.shards[shard].taken%len(o.parts[shard])]
		default:
			return nil
		}
	}
}

func (d *delivery) send(shard int) {
	if d.shards[shard].sending {
		return
	}
	entry := d.next(shard)
	if entry == nil {
		return
	}
	d.shards[shard].sending = true
	d.l.m.cfg.Cluster.SubmitToShard(shard, entry, func(result []byte, err error) {
		if err != nil {
			d.l.after(resendAfter, func() { d.resume(shard, true) })
		} else {
			d.l.post(func() { d.stored(shard, result) })
		}
	})
}

// stored takes a shard's answer, which is its last step unless it waits for more pieces.
func (d *delivery) stored(shard int, result []byte) {
	d.shards[shard].taken++
	if len(result) == 8 {
		d.reach(shard, binary.LittleEndian.Uint64(result))
	}
	d.advance()
	d.resume(shard, false)
}

// reach frees a shard's parts up to its last step, and has the next ones made.
func (d *delivery) reach(shard int, last uint64) {
	r := &d.shards[shard]
	for ; r.applied < last; r.applied++ {
		if o := d.find(r.applied + 1); o != nil && o.parts != nil {
			d.bytes -= sizeOf(o.parts[shard])
			o.parts[shard] = nil
		}
	}
	r.taken = 0
	for ahead := range uint64(countAhead) {
		d.startCount(r.applied + 1 + ahead)
	}
}

func (d *delivery) resume(shard int, failed bool) {
	d.shards[shard].sending, d.shards[shard].failing = false, failed
	d.send(shard)
}

func (d *delivery) advance() {
	before := d.delivered
	slowest := slices.MinFunc(d.shards, byApplied)
	for len(d.queue) > 0 && d.queue[0].Number <= slowest.applied {
		d.delivered = d.queue[0].step
		d.bytes -= sizeOf(d.delivered.Moved)
		d.queue = slices.Delete(d.queue, 0, 1)
	}
	if d.delivered.Settled > before.Settled || d.delivered.Closed > before.Closed ||
		d.delivered.Number > before.Number && d.l.now()-d.l.reportedAt >= reportEvery {
		d.l.report()
	}
}
