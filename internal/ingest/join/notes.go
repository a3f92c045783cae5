package join

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/wire"
)

// TakeNotes has Count write in notes, until it is called with nil.
func (j *Joiner) TakeNotes(notes *baseline.Notes) { j.notes = notes }

// Note takes the notes on a block that was counted without them.
func (j *Joiner) Note(notes *baseline.Notes, b Block) error {
	j.begin()
	j.owners.need = b.period()
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		for flows, hops := range j.joinBatch(batch, p) {
			j.note(notes, flows, hops)
		}
		return true
	})
	return cmp.Or(err, j.owners.err)
}

// note writes down the few flows of a chunk that are wanted.
func (j *Joiner) note(notes *baseline.Notes, flows []flow, hops []hop.Key) {
	if notes == nil {
		return
	}
	var places [chunkFlows]uint8
	var ends [2]baseline.End
	strays := notes.Strays(&places, hops)
	var isStray [chunkFlows]bool
	for _, i := range strays {
		isStray[i] = true
	}
	for i := range notes.Sample(len(flows)) {
		if isStray[i] || !j.decoder.counts(i) {
			continue
		}
		for e, owner := range [...]hop.Party{hops[i].Caller(), hops[i].Callee()} {
			if w := flows[i].ends[e]; w.hasID() && owner != 0 {
				notes.AddUsual(flows[i].time, j.addressOf(w, &ends[0].Address), owner)
			}
		}
	}
	for _, i := range strays {
		if !j.decoder.counts(int(i)) {
			continue
		}
		for e, w := range flows[i].ends {
			// A copy of what has just been stored field by field would wait for those stores.
			if a := j.addressOf(w, &ends[e].Address); a != &ends[e].Address {
				ends[e].Address = *a
			}
			ends[e].Unlisted = !w.hasID()
		}
		notes.AddStray(flows[i].time, hops[i], &ends[source], &ends[destination])
	}
}

// addressOf returns what an end of the last chunk names. It may be put in spare.
func (j *Joiner) addressOf(w endWord, spare *address.Address) *address.Address {
	return j.owners.addressOf(w, j.decoder.wide, spare)
}

func (t *table) addressOf(w endWord, wide wideAddresses, spare *address.Address) *address.Address {
	if w.hasID() {
		return t.address(w.id(), spare)
	}
	return wide.address(w, spare)
}
