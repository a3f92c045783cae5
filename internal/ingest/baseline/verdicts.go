package baseline

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Question asks about some pairs, for a range that begins at From.
type Question struct {
	Caller, Callee hop.ServiceID // Or collapse.Any.
	From           hop.Time
	// Through adds the other callees' pairs that were sent to a middlebox.
	Through bool
	// Witnesses asks the judge itself for the evidence on one pair.
	Witnesses bool
}

// Verdicts answer a Question. The zero Verdicts label nothing.
type Verdicts struct {
	// Labelled has the records of each pair with a label, in order.
	Labelled []byte
	// Judging says that there are settled windows to go by, and Whole that the judge has every
	// stray of the range's open windows. Without those, a flow that no suspect explains may have been missed.
	Judging, Whole bool
	// Restless says that the fleet's calls change too fast for any pair to be called a ghost.
	Restless bool
	// Witnesses are given if they were asked for.
	Witnesses []Witness
}

// A record is a pairKey and a value: 0 if the pair is likely real, one of these, or else how many
// of its strays suspects explain.
const (
	recordBytes = 16

	unlabelled = math.MaxUint32 - iota
	// forgotten replaces the record of a pair whose strays have all settled.
	forgotten
	// changed is in no record.
	changed
	maxExplained = math.MaxInt32
)

// Add appends a record. They must come in order of callee, caller and entry.
func (v *Verdicts) Add(caller, entry, callee hop.ServiceID, value uint32) {
	be := binary.BigEndian
	v.Labelled = be.AppendUint32(be.AppendUint32(be.AppendUint64(v.Labelled, endsOf(caller, callee)), uint32(entry)), value)
}

// search returns where the first record starts whose ends are no less than these.
func search(records []byte, ends uint64) int {
	return recordBytes * sort.Search(len(records)/recordBytes, func(i int) bool { return binary.BigEndian.Uint64(records[i*recordBytes:]) >= ends })
}

// A Witness is an address at one end of a pair's strays, and its conduct since a time.
type Witness struct {
	// Entry is the service that those strays were sent to.
	Entry          hop.ServiceID
	Address        address.Address
	Owner          hop.ServiceID
	Character      api.Character
	Since          hop.Time
	Usual, Unusual int64
}

// value returns what a pair's record should say.
func (j *Judge) value(p *pair) uint32 {
	switch {
	case p.last == 0:
		return forgotten
	case p.inquiry != 0 && j.inquiries[p.inquiry-1].real:
		return 0
	case p.inquiry != 0 || p.explained == 0:
		return unlabelled
	}
	return p.explained
}

// notice has a pair published again if its label has changed, or its explained strays have
// doubled. A ghost with a thousand flows so takes ten records at most.
func (j *Judge) notice(p *pair) {
	was, now := p.published, j.value(p)
	counts := was-1 < maxExplained && now-1 < maxExplained
	if was != changed && was != now && (!counts || now/2 >= was) {
		p.published, j.changed = changed, append(j.changed, p.pairKey)
	}
}

// Publish weighs the pairs that are due, and returns the labels as they then stand.
func (j *Judge) Publish() Labels {
	j.inquire()
	if j.round%roundsPerDrop == 1 {
		j.dropMoved()
	}
	slices.SortFunc(j.changed, pairKey.compare)
	v := Verdicts{Labelled: make([]byte, 0, len(j.changed)*recordBytes)}
	for keys := range slices.Chunk(slices.Compact(j.changed), chunk) {
		var homes [chunk]uint32
		for i, k := range keys {
			homes[i] = j.pairs.home(k)
		}
		platform.Prefetch(j.pairs.places, homes[:len(keys)])
		for i, k := range keys {
			p := j.pairs.findFrom(homes[i], k)
			p.published = j.value(p)
			v.Add(k.caller, k.entry, k.callee, p.published)
		}
	}
	j.changed, j.labels = nil, j.labels.after(v.Labelled, j.status())
	return j.labels
}

func (j *Judge) status() Status {
	s := Status{Judging: j.usual != nil, Restless: j.restless()}
	if j.missedBefore > j.settled {
		s.WholeFrom = j.missedBefore.start()
	}
	return s
}

// Explain gives the verdicts on one caller and callee, and their witnesses.
func (j *Judge) Explain(q Question) Verdicts {
	v := j.status().verdicts(q.From)
	var found []*pair
	for at := j.pairs.home(pairKey{caller: q.Caller, callee: q.Callee}); j.pairs.places[at].last != 0; at = j.pairs.next(at) {
		if p := &j.pairs.places[at]; p.caller == q.Caller && p.callee == q.Callee {
			found = append(found, p)
		}
	}
	slices.SortFunc(found, func(a, b *pair) int { return a.compare(b.pairKey) })
	for _, p := range found {
		v.Add(p.caller, p.entry, p.callee, j.value(p))
		v.Witnesses = append(v.Witnesses, j.describe(p)...)
	}
	return v
}

func (j *Judge) describe(p *pair) (list []Witness) {
	var seen []tenantID
	var witnesses []witness
	if j.value(p) != 0 && j.suspectIn(p.suspect, p.last) {
		witnesses = []witness{{p.last, [2]tenantID{p.suspect}}}
	}
	if p.inquiry != 0 {
		witnesses = append(witnesses, j.inquiries[p.inquiry-1].witnesses...)
	}
	for _, w := range witnesses {
		for _, id := range w.ends {
			if id < firstTenant || slices.Contains(seen, id) {
				continue
			}
			t, since := &j.tenants[id], w.at
			if j.suspectIn(id, since) && t.owner != 0 {
				since = max(j.suspectFrom[id], j.first)
			}
			s := j.conduct(id, since)
			seen, list = append(seen, id), append(list, Witness{
				Entry: p.entry, Address: t.address, Owner: t.owner.Service(), Character: j.character(id, w.at),
				Since: since.start(), Usual: int64(s.usual), Unusual: int64(s.strays),
			})
		}
	}
	return list
}

// explainedShare is the least part of an edge's flows that suspects must explain. Some are
// too new to be in the notes, and a record's count may be as little as half of the judge's.
const explainedShare = 4

// Of returns the label of so many unconfirmed flows from a caller to a callee. They were sent to
// entry, which is the callee or the first middlebox, or by any way for collapse.Any.
func (v *Verdicts) Of(caller, entry, callee hop.ServiceID, flows int64) api.Likely {
	be, pair := binary.BigEndian, endsOf(caller, callee)
	explained, sure := int64(0), v.Whole && !v.Restless
	for record := range slices.Chunk(v.Labelled[search(v.Labelled, pair):], recordBytes) {
		if len(record) < recordBytes || be.Uint64(record) != pair {
			break
		}
		switch n := be.Uint32(record[12:]); {
		case n == forgotten || entry != collapse.Any && hop.ServiceID(be.Uint32(record[8:])) != entry:
		case n == 0:
			return api.LikelyReal
		default:
			explained, sure = explained+int64(n), sure && n != unlabelled
		}
	}
	if sure && explained > 0 && explained*explainedShare >= flows {
		return api.LikelyGhost
	}
	return ""
}
