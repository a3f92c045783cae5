package flowlog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/piece"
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
	// By shard: the last step that it has, whether a piece of one is on its way, and
	// how many pieces of the next it has taken.
	applied []uint64
	sending []bool
	taken   []int
}

type outgoing struct {
	step
	flows int64
	since time.Duration
	// parts has each shard's pieces, and is nil until the worker has made them.
	parts [][][]byte
}

func newDelivery(l *leader) delivery {
	delivered, shards := l.m.state.Delivered, l.m.cfg.Shards
	return delivery{l: l, delivered: delivered,
		applied: slices.Repeat([]uint64{delivered.Number}, shards), sending: make([]bool, shards), taken: make([]int, shards)}
}

func (d *delivery) find(number uint64) *outgoing {
	if i := number - d.delivered.Number - 1; i < uint64(len(d.queue)) {
		return &d.queue[i]
	}
	return nil
}

// expect queues the next step, whose parts are yet to be made.
func (d *delivery) expect(p step, flows int64) {
	d.queue = append(d.queue, outgoing{step: p, flows: flows, since: d.l.now()})
}

func (d *delivery) ready(number uint64, deltas [][]byte) {
	o := d.find(number)
	if o == nil {
		return // The shards had it from an earlier leader.
	}
	header := hop.Step{Log: d.l.m.number, Number: number, AsOf: o.AsOf, Settled: o.Settled, Closed: o.Closed}
	header.Move = slices.ContainsFunc(o.Moved, hop.HasDeltas)
	for _, encoded := range deltas {
		o.parts = append(o.parts, piece.Split(header.Log, append(header.AppendHeader(nil), encoded...)))
	}
	for shard := range deltas {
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

func (d *delivery) send(shard int) {
	o := d.find(d.applied[shard] + 1)
	if d.sending[shard] || o == nil || o.parts == nil {
		return
	}
	d.sending[shard] = true
	// If the shard has taken every piece and still lacks the step, a piece from an
	// earlier leader came in between, so they all go again.
	pieces := o.parts[shard]
	d.l.m.cfg.Cluster.SubmitToShard(shard, pieces[d.taken[shard]%len(pieces)], func(result []byte, err error) {
		if err != nil {
			d.l.after(resendAfter, func() { d.resume(shard) })
		} else {
			d.l.post(func() { d.stored(shard, result) })
		}
	})
}

// stored takes a shard's answer, which is its last step unless it waits for more pieces.
func (d *delivery) stored(shard int, result []byte) {
	d.taken[shard]++
	if len(result) == 8 {
		d.applied[shard], d.taken[shard] = max(d.applied[shard], binary.LittleEndian.Uint64(result)), 0
	}
	d.advance()
	d.resume(shard)
}

func (d *delivery) resume(shard int) {
	d.sending[shard] = false
	d.send(shard)
}

func (d *delivery) advance() {
	before := d.delivered
	for all := slices.Min(d.applied); len(d.queue) > 0 && d.queue[0].Number <= all; {
		d.delivered = d.queue[0].step
		d.queue = slices.Delete(d.queue, 0, 1)
	}
	if d.delivered.Settled > before.Settled || d.delivered.Closed > before.Closed ||
		d.delivered.Number > before.Number && d.l.now()-d.l.reportedAt >= reportEvery {
		d.l.report()
	}
}
