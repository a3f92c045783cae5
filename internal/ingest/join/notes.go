package join

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/character"
	"github.com/leasemap/leasemap/wire"
)

// TakeNotes has Count write in notes, until it is called with nil.
func (j *Joiner) TakeNotes(notes *character.Notes) { j.notes = notes }

// Note takes the notes on a block that was counted without them.
func (j *Joiner) Note(notes *character.Notes, b Block) error {
	j.begin()
	j.owners.need = b.period()
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		for flows, done := range j.joinBatch(batch, p) {
			j.note(notes, flows, done)
		}
		return true
	})
	return cmp.Or(err, j.owners.err)
}

// note sorts a chunk of flows without a branch, and then writes down the few that are wanted.
func (j *Joiner) note(notes *character.Notes, flows []flow, done []joined) {
	if notes == nil {
		return
	}
	var strays, sampled [chunkFlows]uint8
	var s, u int
	var missing [chunkFlows]uint64
	for i := range done {
		missing[uint8(i)] = uint64(done[i].hop)
	}
	notes.Missing(&missing, len(done))
	for i := range done {
		stray := int(oneIf(missing[uint8(i)] != 0))
		strays[uint8(s)], sampled[uint8(u)] = uint8(i), uint8(i)
		s += stray
		u += notes.Samples() &^ stray
	}
	var ends [2]character.End
	for _, i := range sampled[:u] {
		f := &done[i]
		for e, owner := range [...]hop.Party{f.hop.Caller(), f.hop.Callee()} {
			if w := flows[i].ends[e]; w.hasID() && owner != 0 {
				notes.AddUsual(f.time, j.addressOf(w, &ends[0].Address), owner)
			}
		}
	}
	for _, i := range strays[:s] {
		for e, w := range flows[i].ends {
			ends[e] = character.End{Address: *j.addressOf(w, &ends[e].Address), Unlisted: !w.hasID()}
		}
		notes.AddStray(done[i].time, done[i].hop, &ends[source], &ends[destination])
	}
}

// addressOf returns what an end of the last chunk names. It may be put in spare.
func (j *Joiner) addressOf(w endWord, spare *address.Address) *address.Address {
	if w.hasID() {
		return j.owners.address(w.id(), spare)
	}
	return j.decoder.wide.address(w, spare)
}
