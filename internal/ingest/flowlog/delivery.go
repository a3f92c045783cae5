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
)

// delivery sends each shard its part of every step, in order. A shard ignores a step
// that it has, so a new leader simply sends all that are not known to have arrived.
type delivery struct {
	l *leader
	// delivered is the last step that every shard has, and queue has those after it.
	delivered step
	queue     []outgoing
	shards    []recipient
}

// A recipient is a shard, as one log's leader sees it.
type recipient struct {
	// applied is the last step that it has, or is not owed.
	applied uint64
	// sending says that a piece of the next is on its way, and taken how many it has.
	sending bool
	taken   int
}

type outgoing struct {
	step
	// Of the shards that get the step, those from known on get no earlier one.
	known, width int
	flows        int64
	since        time.Duration
	// parts has each shard's pieces, and is nil until the worker has made them.
	parts [][][]byte
}

func newDelivery(l *leader) delivery {
	d := delivery{l: l, delivered: l.m.state.Delivered}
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

// expect queues the next step, whose parts are yet to be made.
func (d *delivery) expect(p step, flows int64) {
	known := len(d.shards)
	d.widen(p, p.Number-1)
	d.queue = append(d.queue, outgoing{step: p, known: known, width: len(d.shards), flows: flows, since: d.l.now()})
}

// ready takes a step's encoded deltas, by shard. A shard past their end has none.
func (d *delivery) ready(number uint64, deltas [][]byte) {
	o := d.find(number)
	if o == nil {
		return // The shards had it from an earlier leader.
	}
	header := hop.Step{Log: d.l.m.number, Number: number, AsOf: o.AsOf, Settled: o.Settled, Closed: o.Closed}
	header.Move, header.Layout = o.Widens || slices.ContainsFunc(o.Moved, hop.HasDeltas), d.l.layout().UpTo(o.width)
	for shard := range o.width {
		encoded := hop.AppendDeltas(nil, nil)
		if header.First = shard >= o.known; shard < len(deltas) {
			encoded = deltas[shard]
		}
		o.parts = append(o.parts, piece.Split(header.Log, append(header.AppendHeader(nil), encoded...)))
	}
	for shard := range o.width {
		d.send(shard)
	}
}

// backlog returns the flows that wait for the worker, and the age of the oldest step
// that a shard lacks.
func (d *delivery) backlog() (uncounted int64, waiting time.Duration) {
	for _, o := range d.queue {
		if waiting = max(waiting, d.l.now()-o.since); o.parts == nil {
			uncounted += o.flows
		}
	}
	return uncounted, waiting
}

// uncountedFor returns the age of the oldest step that waits for the worker, or 0.
func (d *delivery) uncountedFor() time.Duration {
	for i := range d.queue {
		if d.queue[i].parts == nil {
			return d.l.now() - d.queue[i].since
		}
	}
	return 0
}

// next returns the entry that a shard is to get now, or nil: all the steps that it lacks, or
// a piece of the first.
func (d *delivery) next(shard int) []byte {
	var whole [][]byte
	for number := d.shards[shard].applied + 1; ; number++ {
		o := d.find(number)
		ready := o != nil && o.parts != nil
		switch {
		case ready && len(o.parts[shard]) == 1:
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
			d.l.after(resendAfter, func() { d.resume(shard) })
		} else {
			d.l.post(func() { d.stored(shard, result) })
		}
	})
}

// stored takes a shard's answer, which is its last step unless it waits for more pieces.
func (d *delivery) stored(shard int, result []byte) {
	d.shards[shard].taken++
	if len(result) == 8 {
		d.shards[shard].applied, d.shards[shard].taken = max(d.shards[shard].applied, binary.LittleEndian.Uint64(result)), 0
	}
	d.advance()
	d.resume(shard)
}

func (d *delivery) resume(shard int) {
	d.shards[shard].sending = false
	d.send(shard)
}

func (d *delivery) advance() {
	before := d.delivered
	slowest := slices.MinFunc(d.shards, func(a, b recipient) int { return cmp.Compare(a.applied, b.applied) })
	for len(d.queue) > 0 && d.queue[0].Number <= slowest.applied {
		d.delivered = d.queue[0].step
		d.queue = slices.Delete(d.queue, 0, 1)
	}
	if d.delivered.Settled > before.Settled || d.delivered.Closed > before.Closed ||
		d.delivered.Number > before.Number && d.l.now()-d.l.reportedAt >= reportEvery {
		d.l.report()
	}
}
