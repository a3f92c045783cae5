package flowlog

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/hop"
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
	// By shard: the last step that it has, and whether one is on its way.
	applied []uint64
	sending []bool
}

type outgoing struct {
	step
	flows int64
	since time.Duration
	parts [][]byte // By shard, and nil until the worker has made them.
}

func newDelivery(l *leader) delivery {
	delivered, shards := l.m.state.Delivered, l.m.cfg.Shards
	return delivery{l: l, delivered: delivered,
		applied: slices.Repeat([]uint64{delivered.Number}, shards), sending: make([]bool, shards)}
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
		o.parts = append(o.parts, append(header.AppendHeader(nil), encoded...))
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
	d.l.m.cfg.Cluster.SubmitToShard(shard, o.parts[shard], func(result []byte, err error) {
		pause, applied := resendAfter, uint64(0)
		if err == nil && len(result) == 8 {
			pause, applied = 0, binary.LittleEndian.Uint64(result)
		}
		d.l.after(pause, func() {
			d.sending[shard], d.applied[shard] = false, max(d.applied[shard], applied)
			d.advance()
			d.send(shard)
		})
	})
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
