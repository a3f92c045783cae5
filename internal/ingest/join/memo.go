package join

import "github.com/leasemap/leasemap/internal/base/hop"

// A verdict is an address's owner in the two versions of a move, during some times.
type verdict struct {
	Period
	was, is hop.Party
}

// A memo has the last few verdicts on some listed IPs, for one move. The index yields an
// address's flows together, so a busy address is looked up once for each tenant.
type memo [64]struct {
	id       addressID
	n        uint32
	verdicts [4]verdict
}

func (m *memo) reset() {
	for i := range m {
		m[i].id = noID
	}
}

func (m *memo) find(id addressID, at hop.Time) *verdict {
	set := &m[id%addressID(len(m))]
	if set.id != id {
		return nil
	}
	for i := range set.verdicts {
		if v := &set.verdicts[i]; uint64(at-v.From) < uint64(v.Until-v.From) {
			return v
		}
	}
	return nil
}

func (m *memo) add(id addressID, v verdict) {
	set := &m[id%addressID(len(m))]
	if set.id != id {
		set.id, set.verdicts = id, [len(set.verdicts)]verdict{}
	}
	set.verdicts[set.n%uint32(len(set.verdicts))] = v
	set.n++
}
