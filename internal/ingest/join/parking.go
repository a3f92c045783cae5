package join

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// Parking needs to know only which records are in doubt. Pick copies those into batches of their own, and
// everything else is arithmetic on the rows that batches sum to. So every kind of record is parked alike.

// A Lot is some records that were parked together.
type Lot struct {
	Earliest, Latest hop.Time
	// Flows is how many of the records are in the totals of flows.
	Flows int64
	// Sources has, in order, the lease sources that put them in doubt.
	Sources []string
	// Data has their batches, and the rows that they were counted in. That of several lots may be joined.
	Data []byte
}

// A Picker collects the records of a Lot. The zero Picker is empty.
type Picker struct {
	// flows and requests are by the bytes of their batches' scopes.
	flows    map[string][]wire.Flow
	requests map[string][]wire.Request
	sources  map[string]bool
	records  int
	// last is the source that was last added.
	last string
}

// Records returns how many have been picked.
func (p *Picker) Records() int { return p.records }

// doubts reports whether some verdict on an address has a time in [from, last], and notes the sources.
func (p *Picker) doubts(spans []lease.DoubtSpan, from, last hop.Time) (found bool) {
	for i := range spans {
		if s := &spans[i]; s.From <= last && from < s.Until {
			if found = true; s.Source != p.last {
				p.sources[s.Source], p.last = true, s.Source
			}
		}
	}
	return found
}

// Pick adds to p the records in a period that have an end in doubt. After an error, p is void.
func (j *Joiner) Pick(p *Picker, batches Batches, during Period, doubt Doubt) error {
	if during = during.within(Period{doubt.Oldest(), doubt.Fixed}); during.From >= during.Until {
		return nil
	}
	if p.sources == nil {
		*p = Picker{flows: map[string][]wire.Flow{}, requests: map[string][]wire.Request{}, sources: map[string]bool{}}
	}
	j.begin()
	err := batches.During(during)(func(b *wire.Batch, within Period) bool {
		if b.Requests {
			j.doubter.use(&j.owners, doubt, j.at.position, during, api.MaxRequestSpan)
			j.pickRequests(p, b, within)
		} else {
			j.doubter.use(&j.owners, doubt, j.at.position, during, 0)
			j.pickFlows(p, b, within)
		}
		return j.owners.err == nil
	})
	return cmp.Or(err, j.owners.err)
}

func (j *Joiner) pickFlows(p *Picker, b *wire.Batch, within Period) {
	var unused parties
	d, places, at := &j.decoder, j.picked.places[:0], 0
	for flows := range d.chunks(b, within) {
		j.owners.identify(&j.owners.probe, &unused, flows, source, d.wide)
		j.owners.identify(&j.owners.probe, &unused, flows, destination, d.wide)
		for i := range flows {
			f := &flows[i]
			src, dst := j.doubter.of(f.ends[source], d.wide), j.doubter.of(f.ends[destination], d.wide)
			if len(src)+len(dst) > 0 && oneIf(p.doubts(src, f.time, f.time))|oneIf(p.doubts(dst, f.time, f.time)) != 0 {
				places = append(places, at+i)
			}
		}
		at += len(flows)
	}
	if j.picked.places = places; len(places) == 0 {
		return
	}
	j.picked.flows = d.rawFlows(j.picked.flows, b, within)
	list := p.flows[string(b.Scope)]
	for i := 0; i < len(places); i++ {
		f := j.picked.flows[places[i]]
		if f.Undirected {
			i++ // Its mirror has the same ends.
		} else {
			f.SrcPort = 0 // No count needs it, and it would take two bytes.
		}
		list, p.records = append(list, f), p.records+1
	}
	p.flows[string(b.Scope)] = list
}

func (j *Joiner) pickRequests(p *Picker, b *wire.Batch, within Period) {
	d := &j.decoder
	d.open(b, within)
	j.picked.requests = d.columns.AppendRequests(j.picked.requests[:0])
	for _, r := range j.picked.requests {
		ended, found := hop.Time(r.Time), false
		for _, ip := range [...]wire.Addr{r.Src, r.Dst, r.Backend} {
			a := address.Address{IP: address.IP(ip)}
			if d.scope.isLocal(a.IP) {
				a.Network = d.scope.network
			}
			from, last := ended-hop.Time(r.Duration+r.Precision), min(ended+hop.Time(r.Precision), ended.Window().End()-1)
			if ip == r.Backend {
				from = from.Add(-min(time.Duration(r.SilentSeconds)*time.Second, api.MaxRequestSpan))
			}
			found = ip != (wire.Addr{}) && p.doubts(j.doubter.ofAddress(&a), from, last) || found
		}
		if r.SrcPort = 0; found {
			p.requests[string(b.Scope)], p.records = append(p.requests[string(b.Scope)], r), p.records+1
		}
	}
}

// During returns those of the records that are in a period.
func (batches Batches) During(during Period) Batches {
	return func(visit func(*wire.Batch, Period) bool) error {
		return batches(func(b *wire.Batch, p Period) bool {
			p = p.within(during)
			return max(p.From, hop.Time(b.Earliest)) >= min(p.Until, hop.Time(b.Latest)+1) || visit(b, p)
		})
	}
}

// Park empties p, and returns its lot, or nil. In t it moves the lot's rows from the shelf that each window's other rows
// are on to hop.Parked.
func (j *Joiner) Park(t *Tally, p *Picker, shelf func(hop.Window) hop.Shelf) (*Lot, error) {
	picked := *p
	if *p = (Picker{}); picked.records == 0 {
		return nil, nil
	}
	var (
		encoder wire.Encoder
		data    []byte
	)
	for _, scope := range slices.Sorted(maps.Keys(picked.flows)) {
		for flows := range slices.Chunk(picked.flows[scope], api.MaxFlows) {
			data = wire.AppendFrame(data, encoder.Append(nil, wire.Header{Seq: 1, Scope: wire.Scope(scope)}, flows))
		}
	}
	for _, scope := range slices.Sorted(maps.Keys(picked.requests)) {
		for requests := range slices.Chunk(picked.requests[scope], api.MaxFlows) {
			data = wire.AppendFrame(data, encoder.AppendLog(nil, wire.Header{Seq: 1, Scope: wire.Scope(scope)}, requests))
		}
	}
	lot := &Lot{Earliest: hop.Forever, Sources: slices.Sorted(maps.Keys(picked.sources))}
	err := framed(data)(func(b *wire.Batch, _ Period) bool {
		lot.Earliest, lot.Latest = min(lot.Earliest, hop.Time(b.Earliest)), max(lot.Latest, hop.Time(b.Latest))
		lot.Flows += int64(b.Flows - b.Uncounted)
		return true
	})
	if err != nil {
		return nil, err
	}
	rows, err := j.Sum(framed(data))
	if err != nil {
		return nil, err
	}
	t.AddDeltas(rows, -1, shelf)
	t.AddDeltas(rows, 1, On(hop.Parked))
	lot.Data = packed.AppendString(packed.AppendString(nil, string(data)), string(hop.AppendDeltas(nil, rows)))
	return lot, nil
}

var errLot = errors.New("a lot of parked records is malformed")

func framed(data []byte) Batches {
	return func(visit func(*wire.Batch, Period) bool) error {
		for rest := data; len(rest) > 0; {
			if len(rest) < wire.FrameHeaderBytes || wire.FrameSize(rest) > len(rest)-wire.FrameHeaderBytes {
				return errLot
			}
			end := wire.FrameHeaderBytes + wire.FrameSize(rest)
			b, err := wire.Parse(rest[wire.FrameHeaderBytes:end])
			if rest = rest[end:]; err != nil || !visit(&b, Always) {
				return err
			}
		}
		return nil
	}
}

// Unpark takes the rows of some lots' Data off hop.Parked in t, and returns their records. It leaves out those from a time on.
func Unpark(t *Tally, data []byte, until hop.Time) (Batches, error) {
	var batches []byte
	for r := (packed.Reader{Rest: data}); len(r.Rest) > 0; {
		batches = append(batches, r.Bytes(r.Count(1))...)
		rows, err := hop.DecodeDeltas(r.Bytes(r.Count(1)))
		if err != nil || r.Failed {
			return nil, errLot
		}
		t.AddDeltas(slices.DeleteFunc(rows, func(d hop.Delta) bool { return d.Window.Start() >= until }), -1, On(hop.Parked))
	}
	return framed(batches).During(Period{Until: until}), nil
}

// Sum returns the rows of some records, for all shards together. They last until the next call.
func (j *Joiner) Sum(batches Batches) ([]hop.Delta, error) {
	if err := j.countOnce(&j.summed, batches, false); err != nil {
		j.summed = Tally{}
		return nil, err
	}
	return j.summed.Drain(hop.NewLayout(1))[0], nil
}

// SumCertain is Sum for the records in a period, with every end that is in doubt unattributed. It is slow,
// and so is the joiner from then on.
func (j *Joiner) SumCertain(batches Batches, during Period, doubt Doubt) ([]hop.Delta, error) {
	j.doubter.use(&j.owners, doubt, j.at.position, during.within(Period{Until: doubt.Fixed}), api.MaxRequestSpan)
	j.owners.givenUp, j.owners.recent = &j.doubter, hop.Forever // No end is then taken from its slot.
	defer func() { j.owners.givenUp = nil }()
	return j.Sum(batches)
}

// On puts every window's rows on one shelf.
func On(shelf hop.Shelf) func(hop.Window) hop.Shelf {
	return func(hop.Window) hop.Shelf { return shelf }
}

// AddDeltas adds some rows, times a sign, to the shelf of each one's window.
func (t *Tally) AddDeltas(deltas []hop.Delta, sign int64, shelf func(hop.Window) hop.Shelf) {
	for _, d := range deltas {
		counters := t.counters(deltaKey{window: d.Window, late: d.Late, kind: d.Kind, via: d.Via, grade: d.Grade, shelf: shelf(d.Window), split: d.Kind == hop.Flow})
		counters[0].reserve(len(d.Rows), dense)
		for i := range d.Rows {
			for m := range counters {
				if n := *d.Rows[i].Measure(m); n != 0 {
					counters[m].reserve(1, dense)
					counters[m].put([]hop.Key{d.Rows[i].Key}, sign*n)
				}
			}
		}
	}
}

// DropBefore forgets the rows of the windows before a time, but for the late ones.
func (t *Tally) DropBefore(before hop.Time) {
	maps.DeleteFunc(t.deltas, func(key deltaKey, _ *counters) bool { return !key.late && key.window.Start() < before })
	clear(t.last[:])
}
