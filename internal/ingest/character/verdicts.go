package character

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A Question asks a Judge about the pairs that have had strays from a time on.
type Question struct {
	Caller, Callee hop.ServiceID // Or collapse.Any.
	From           hop.Time
	// Through adds the other callees' pairs that were sent to a middlebox.
	Through bool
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
	// Witnesses are given for a question about one pair.
	Witnesses []Witness
}

// A record is a callee, a firstHop, and its explained strays: 0 if it is likely real, and
// unlabelled if it has no label but shares its pair with another that may.
const (
	recordBytes = 16
	unlabelled  = math.MaxUint32
)

// Add appends a record. They must come in order of callee, caller and entry.
func (v *Verdicts) Add(caller, entry, callee hop.ServiceID, explained uint32) {
	be := binary.BigEndian
	v.Labelled = be.AppendUint32(be.AppendUint64(be.AppendUint32(v.Labelled, uint32(callee)), uint64(newFirstHop(caller, entry))), explained)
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

// Answer gives the verdicts as the evidence now stands.
func (j *Judge) Answer(q Question) Verdicts {
	v := Verdicts{Judging: j.usual != nil, Whole: max(intervalOf(q.From), j.settled) >= j.missedBefore, Restless: j.restless()}
	if q.Callee != collapse.Any && !q.Through {
		j.answer(&v, q, q.Callee, j.callees.Get(q.Callee))
		return v
	}
	for callee, c := range j.callees.All() {
		j.answer(&v, q, callee, c)
	}
	return v
}

func (j *Judge) answer(v *Verdicts, q Question, callee hop.ServiceID, c *callers) {
	if c == nil {
		return
	}
	from, to := 0, len(c.pairs)
	if q.Caller != collapse.Any {
		from, _ = slices.BinarySearch(c.firsts, newFirstHop(q.Caller, 0))
		to, _ = slices.BinarySearch(c.firsts, newFirstHop(q.Caller+1, 0))
	}
	for i := from; i < to; i++ {
		p, caller, entry := c.pairs[i], c.firsts[i].caller(), hop.ServiceID(c.firsts[i])
		if q.Through && callee != q.Callee && entry == callee || p.last < intervalOf(q.From) {
			continue
		}
		switch j.likely(p) {
		case api.LikelyReal:
			v.Add(caller, entry, callee, 0)
		case api.LikelyGhost:
			v.Add(caller, entry, callee, p.explained)
		default:
			if i > from && c.firsts[i-1].caller() == caller || i+1 < to && c.firsts[i+1].caller() == caller {
				v.Add(caller, entry, callee, unlabelled)
			}
		}
		if q.Caller != collapse.Any && q.Callee != collapse.Any && !q.Through {
			v.Witnesses = append(v.Witnesses, j.describe(p, entry)...)
		}
	}
}

func (j *Judge) describe(p *pair, entry hop.ServiceID) (list []Witness) {
	var seen []tenantID
	witnesses := p.witnesses
	if !p.real {
		witnesses = append([]witness{p.blamed}, witnesses...)
	}
	for _, w := range witnesses {
		for _, id := range w.ends {
			if id < firstTenant || slices.Contains(seen, id) {
				continue
			}
			t, since := &j.tenants[id], w.at
			if t.suspectIn(since) && t.owner != 0 {
				since = max(t.suspectFrom, j.first)
			}
			s := j.conduct(id, since)
			seen, list = append(seen, id), append(list, Witness{
				Entry: entry, Address: t.address, Owner: t.owner.Service(), Character: j.character(id, w.at),
				Since: since.start(), Usual: int64(s.usual), Unusual: int64(s.strays),
			})
		}
	}
	return list
}

// explainedShare is the least part of an edge's flows that suspects must explain. Some are
// too new to be in the notes, and some came before their address was found out.
const explainedShare = 4

// Of returns the label of so many unconfirmed flows from a caller to a callee. They were sent to
// entry, which is the callee or the first middlebox, or by any way for collapse.Any.
func (v *Verdicts) Of(caller, entry, callee hop.ServiceID, flows int64) api.Likely {
	be, pair := binary.BigEndian, uint64(callee)<<32|uint64(caller)
	at := recordBytes * sort.Search(len(v.Labelled)/recordBytes, func(i int) bool { return be.Uint64(v.Labelled[i*recordBytes:]) >= pair })
	explained, sure := int64(0), v.Whole && !v.Restless
	for record := range slices.Chunk(v.Labelled[at:], recordBytes) {
		if len(record) < recordBytes || be.Uint64(record) != pair {
			break
		}
		switch n := be.Uint32(record[12:]); {
		case entry != collapse.Any && hop.ServiceID(be.Uint32(record[8:])) != entry:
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
