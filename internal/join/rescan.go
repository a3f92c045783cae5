package join

import (
	"os"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/wire"
)

// filterBits sizes the filter of changed addresses to the first-level cache.
const filterBits = 18

// A filter passes every address that was added, and few others.
type filter [1 << filterBits / 64]uint64

func (f *filter) add(a *wire.Addr) {
	bit := uint64(identify(a)) * 0x9E3779B97F4A7C15 >> (64 - filterBits)
	f[bit/64] |= 1 << (bit % 64)
}

func (f *filter) test(a *wire.Addr) uint64 {
	bit := uint64(identify(a)) * 0x9E3779B97F4A7C15 >> (64 - filterBits)
	return f[bit/64] >> (bit % 64) & 1
}

// rescan finds the flows to move by reading the log, for comparison with the index.
var rescan = os.Getenv("LEASEMAP_RESCAN") != ""

func (j *Joiner) rescan(t *Tally, b Block) error {
	var changed filter
	touched := false
	for i := range j.diff.changes {
		if c := &j.diff.changes[i]; c.touches(b) {
			changed.add(&c.addr)
			touched = true
		}
	}
	if !touched {
		return j.owners.err
	}
	return j.read(b.Read, func(batch *wire.Batch) bool {
		for w, f := range j.suspects(batch, &changed).chunks {
			is := j.attribute(f)
			j.diff.update(j.owners, j.diff.from, j.settled)
			j.correct(t.counter(w, false), f, is)
		}
		return true
	})
}

// suspects returns the batch's flows that may have a changed address at either end.
func (j *Joiner) suspects(b *wire.Batch, changed *filter) flows {
	j.open(b)
	f := flows{srcs: j.columns.Srcs(), dsts: j.columns.Dsts()}
	n := 0
	for i := range f.srcs {
		if changed.test(&f.srcs[i])|changed.test(&f.dsts[i]) == 0 {
			continue
		}
		if f.times == nil {
			f.times, f.ports = j.columns.Times(), j.columns.DstPorts()
		}
		if hop.Time(f.times[i]) >= j.diff.floor {
			f.times[n], f.srcs[n], f.dsts[n], f.ports[n] = f.times[i], f.srcs[i], f.dsts[i], f.ports[i]
			n++
		}
	}
	f.times = f.times[:n]
	return f
}
