package character

import (
	"encoding/binary"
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
}

// Verdicts answer a Question. The zero Verdicts label nothing.
type Verdicts struct {
	// Labelled has a record for each pair with a label, in order of callee and caller.
	Labelled []byte
	// Judging says that there are settled windows to go by, and Whole that every flow log's
	// notes are up to date. Without those, a flow that no suspect explains may have been missed.
	Judging, Whole bool
	// Restless says that the fleet's calls change too fast for any pair to be called a ghost.
	Restless bool
	// Witnesses are given for a question about one pair.
	Witnesses []Witness
}

// A record is a callee, a caller, and the pair's explained strays, or 0 if it is likely real.
const recordBytes = 12

// A Witness is an address at one end of a pair's strays, and its conduct since a time.
type Witness struct {
	Address        address.Address
	Owner          hop.ServiceID
	Character      api.Character
	Since          hop.Time
	Usual, Unusual int64
}

// Answer gives the verdicts as the evidence now stands.
func (j *Judge) Answer(q Question) Verdicts {
	v := Verdicts{Judging: j.usual != nil, Restless: j.restless()}
	if q.Callee != collapse.Any {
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
		from, _ = slices.BinarySearch(c.services, q.Caller)
		to, _ = slices.BinarySearch(c.services, q.Caller+1)
	}
	for i := from; i < to; i++ {
		p, be := c.pairs[i], binary.BigEndian
		if p.last < intervalOf(q.From) {
			continue
		}
		if likely := j.likely(p); likely != "" {
			explained := p.explained
			if likely == api.LikelyReal {
				explained = 0
			}
			v.Labelled = be.AppendUint32(be.AppendUint32(be.AppendUint32(v.Labelled, uint32(callee)), uint32(c.services[i])), explained)
		}
		if q.Caller != collapse.Any && q.Callee != collapse.Any {
			v.Witnesses = j.describe(p)
		}
	}
}

func (j *Judge) describe(p *pair) (list []Witness) {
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
				Address: t.address, Owner: t.owner.Service(), Character: j.character(id, w.at),
				Since: since.start(), Usual: int64(s.usual), Unusual: int64(s.strays),
			})
		}
	}
	return list
}

// explainedShare is the least part of an edge's flows that suspects must explain. Some are
// too new to be in the notes, and some came before their address was found out.
const explainedShare = 4

// Of returns the label of an unconfirmed pair that has so many flows.
func (v *Verdicts) Of(caller, callee hop.ServiceID, flows int64) api.Likely {
	be, pair := binary.BigEndian, uint64(callee)<<32|uint64(caller)
	at := recordBytes * sort.Search(len(v.Labelled)/recordBytes, func(i int) bool { return be.Uint64(v.Labelled[i*recordBytes:]) >= pair })
	if at+recordBytes > len(v.Labelled) || be.Uint64(v.Labelled[at:]) != pair {
		return ""
	}
	switch explained := int64(be.Uint32(v.Labelled[at+8:])); {
	case explained == 0:
		return api.LikelyReal
	case v.Whole && !v.Restless && explained*explainedShare >= flows:
		return api.LikelyGhost
	}
	return ""
}
