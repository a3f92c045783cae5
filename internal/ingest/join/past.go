package join

import (
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

const (
	// The cache of past owners is emptied at maxPast addresses or maxPastSpans spans, which each take
	// about 60 MB. It has room for all of Kestrel's addresses, since each may cost a read of the disk.
	maxPast      = 1 << 19
	maxPastSpans = 1 << 22
	// pastAhead is how far past the flows in hand their owners are kept, for the rest of a backlog.
	pastAhead = time.Hour
)

// pastOwner returns an IP's owner at a time before the horizon, and some times around that
// which have the same. The leases that decide it may be in the archive, and so not listed.
func (o *owners) pastOwner(a *address.Address, at hop.Time) (holder, Period) {
	if h, same := o.past[*a].at(at); h != unknown {
		return h, same
	}
	o.makeRoomInPast(1)
	if o.readPast([]address.Address{*a}, Period{at, max(at+1, o.need.Until)}); o.err != nil {
		return holderOf(lease.Span{}), Always
	}
	return o.past[*a].at(at)
}

// makeRoomInPast reports whether it emptied the cache.
func (o *owners) makeRoomInPast(addresses int) bool {
	full := len(o.past)+addresses > maxPast || o.pastSpans > maxPastSpans
	if full || o.past == nil {
		o.past, o.pastSpans = map[address.Address]timeline{}, 0
	}
	return full
}

// readPast caches the owners of some sorted IPs during p, as far as that is before the horizon.
func (o *owners) readPast(ips []address.Address, p Period) {
	until := min(o.horizon, min(o.horizon, p.Until).Add(pastAhead))
	err := o.leases.OwnersOf(ips, o.log.head, p.From.Floor(), until, func(a address.Address, spans []lease.Span) {
		o.pastSpans += len(spans) + 1 - len(o.past[a])
		o.past[a] = append(appendSpans(make(timeline, 0, len(spans)+1), spans), span{from: until})
	})
	if err != nil {
		o.err = err
	}
}

// fetchPast caches the owners of the flows that are before the horizon. That reads each file
// of the archive about once, where pastOwner would for each address. It returns false, and does
// nothing, if the cache can't hold them all. It uses the decoder.
func (j *Joiner) fetchPast(batches Batches) bool {
	o, missing, times, cached := &j.owners, map[address.Address]bool{}, Period{From: hop.Forever}, false
	err := batches(func(b *wire.Batch, p Period) bool {
		if p.Until = min(p.Until, o.horizon); max(p.From, hop.Time(b.Earliest)) >= p.Until {
			return true
		}
		var narrow address.Address
		need := func(ends []endWord, at hop.Time) {
			for _, end := range ends {
				a := j.decoder.wide.address(end, &narrow)
				if h, _ := o.past[*a].at(at); h != unknown {
					cached = true
					continue
				}
				missing[*a] = true
			}
		}
		for requests := range j.decoder.requests(b, p) {
			for i := range requests {
				r := &requests[i]
				need(r.ends[:], r.from)
				times = Period{min(times.From, r.from), max(times.Until, r.last+1)}
			}
		}
		for flows := range j.decoder.chunks(b, p) {
			for i := range flows {
				need(flows[i].ends[:], flows[i].time)
			}
			times = Period{min(times.From, flows[0].time), max(times.Until, flows[len(flows)-1].time+1)}
		}
		return len(missing) <= maxPast
	})
	switch {
	case err != nil || len(missing) == 0: // Counting meets the same error.
	case len(missing) > maxPast:
		return false
	case o.makeRoomInPast(len(missing)) && cached:
		return j.fetchPast(batches)
	default:
		o.readPast(slices.SortedFunc(maps.Keys(missing), address.Address.Compare), times)
	}
	return true
}

// withPast returns the batches, and sees to it that their past owners are cached as each is visited.
func (j *Joiner) withPast(batches Batches) Batches {
	if j.decoder.reset(); j.fetchPast(batches) {
		return batches
	}
	return func(visit func(*wire.Batch, Period) bool) error {
		return batches(func(b *wire.Batch, p Period) bool {
			j.fetchPast(func(one func(*wire.Batch, Period) bool) error {
				one(b, p)
				return nil
			})
			return visit(b, p)
		})
	}
}
