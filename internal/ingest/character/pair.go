package character

import (
	"slices"

	"github.com/leasemap/leasemap/api"
)

// A pair keeps maxWitnesses, and a few of any one interval: an address shows its character
// only after a flow, so a busy pair's newest flows alone would prove nothing.
const (
	maxWitnesses         = 16
	witnessesPerInterval = 4
)

// A witness is a stray, by the tenants at its source and its destination.
type witness struct {
	at   interval
	ends [2]tenantID
}

// A pair is the evidence on the strays from a caller to the service that they led to.
type pair struct {
	// witnesses are strays that had no suspect at either end when they were last looked at.
	witnesses []witness
	// explained counts the strays that had one, and blamed is the last of those.
	explained uint32
	blamed    witness
	last      interval
	// real is as of round.
	round uint32
	real  bool
	// concluded says that witnesses outlasted their counts. Then real is for good if it is
	// set, and the pair is never a ghost.
	concluded bool
}

func (j *Judge) explains(w witness) bool {
	return j.tenants[w.ends[0]].suspectIn(w.at) || j.tenants[w.ends[1]].suspectIn(w.at)
}

func (j *Judge) add(p *pair, w witness, weight int) {
	p.last = max(p.last, w.at)
	if j.explains(w) {
		p.explained, p.blamed = p.explained+uint32(weight), w
		return
	}
	alike := 0
	for _, other := range p.witnesses {
		if other.at == w.at {
			alike++
		}
	}
	if alike >= witnessesPerInterval {
		return
	}
	if len(p.witnesses) == maxWitnesses {
		if alike == 0 { // Once an interval is enough.
			j.weigh(p)
		}
		if p.real {
			return
		}
		p.witnesses = slices.Delete(p.witnesses, 0, len(p.witnesses)/maxWitnesses)
	}
	p.witnesses = append(p.witnesses, w)
}

// weigh brings a pair's verdict up to date.
func (j *Judge) weigh(p *pair) {
	if p.round == j.round || p.concluded && p.real {
		return
	}
	p.witnesses = slices.DeleteFunc(p.witnesses, func(w witness) bool {
		if !j.explains(w) {
			return false
		}
		p.explained, p.blamed = p.explained+1, w
		return true
	})
	if len(p.witnesses) == 0 {
		p.witnesses = nil
	}
	p.round, p.real = j.round, len(p.witnesses) > 1 && j.doubt(p.witnesses, j.trust) >= fullTrust && j.doubt(p.witnesses, j.trustByLeases) >= fullTrust
}

// doubt returns how much trust must be misplaced, at the least, for every witness to be a
// ghost's flow. Each would need an end that has changed hands, and one such address serves
// for all that share it: this is the local-ratio bound on a weighted vertex cover. So many
// addresses that are little known can make an edge real, and so can two that are well known.
func (j *Judge) doubt(witnesses []witness, trust func(tenantID, interval) int) (total int) {
	var ids [2 * maxWitnesses]tenantID
	var left [len(ids)]int
	n := 0
	for _, w := range witnesses {
		var places [2]int
		for e, id := range w.ends {
			if places[e] = slices.Index(ids[:n], id); places[e] < 0 {
				places[e], ids[n], left[n] = n, id, trust(id, w.at)
				n++
			}
		}
		spent := min(left[places[0]], left[places[1]])
		left[places[0]] -= spent
		left[places[1]] -= spent
		total += spent
	}
	return total
}

// trustByLeases is trust, unless the lease table tells against it. That costs more to read.
func (j *Judge) trustByLeases(id tenantID, i interval) int {
	if id >= firstTenant {
		if s := j.standing(&j.tenants[id], i); s == restless || s == ended {
			return 0
		}
	}
	return j.trust(id, i)
}

// conclude lets go of the witnesses before an interval, whose counts are about to be dropped.
func (j *Judge) conclude(p *pair, first interval) {
	old := func(w witness) bool { return w.at < first }
	if slices.ContainsFunc(p.witnesses, old) {
		j.weigh(p)
		p.concluded = p.concluded || slices.ContainsFunc(p.witnesses, func(w witness) bool { return old(w) && w.at >= j.settled })
		p.witnesses = slices.DeleteFunc(p.witnesses, old)
	}
	if old(p.blamed) {
		p.blamed = witness{}
	}
}

func (j *Judge) likely(p *pair) api.Likely {
	switch j.weigh(p); {
	case p.real:
		return api.LikelyReal
	case len(p.witnesses) == 0 && !p.concluded && p.explained > 0:
		return api.LikelyGhost
	}
	return ""
}
