package shard

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A ranking keeps the first hops in the order of an answer, and sums the others.
type ranking struct {
	limit   int
	whole   []hop.ServiceID
	parties *partySet

	callers, callees collapse.Group

	first []namedHop // Up to twice the limit, in no order.
	// floor is the last of the first, as of their latest cut. Before that it has no flows.
	floor    namedHop
	exempt   []Hop
	unlisted Unlisted

	table *lease.Table // May be nil.
	names [256]struct {
		id   hop.ServiceID
		name string
	}
}

type namedHop struct {
	hop.Row
	provisional    int64
	caller, callee string
}

func (h *namedHop) compare(other *namedHop) int {
	switch {
	case h.Flows != other.Flows:
		return cmp.Compare(other.Flows, h.Flows)
	case h.Key.Caller() != other.Key.Caller():
		return strings.Compare(h.caller, other.caller)
	case h.Key.Callee() != other.Key.Callee():
		return strings.Compare(h.callee, other.callee)
	}
	return cmp.Compare(h.Key, other.Key)
}

func (h *namedHop) listed() Hop {
	return Hop{Key: h.Key, Counts: Counts{Total: hop.Total{Count: h.Count}, Provisional: h.provisional}}
}

func (r *reading) newRanking(q Question, parties *partySet) *ranking {
	return &ranking{limit: q.Limit, whole: q.Whole, parties: parties, callers: q.Callers, callees: q.Callees, table: r.routes.table}
}

// addAll adds the sum of two lists, with hops that it has not had.
func (k *ranking) addAll(final, provisional collapse.Hops) {
	k.first = bulk.Grow(k.first, min(max(final.Len(), provisional.Len()), k.limit))
	i := 0
	for j, key := range provisional.Keys {
		for ; i < final.Len() && final.Keys[i] < key; i++ {
			k.add(final.Keys[i], final.Counts[i], 0)
		}
		c := provisional.Counts[j]
		if i < final.Len() && final.Keys[i] == key {
			c = c.Plus(final.Counts[i])
			i++
		}
		k.add(key, c, provisional.Counts[j].Flows)
	}
	for ; i < final.Len(); i++ {
		k.add(final.Keys[i], final.Counts[i], 0)
	}
}

func (k *ranking) add(key hop.Key, c hop.Count, provisional int64) {
	caller, callee := key.Caller().Service(), key.Callee().Service()
	if c.Flows == 0 || !k.callers.Admits(caller) || !k.callees.Admits(callee) {
		return
	}
	k.parties.add(key.Caller())
	k.parties.add(key.Callee())
	whole := len(k.whole) > 0 && (k.isWhole(caller) || k.isWhole(callee))
	if !whole && c.Flows < k.floor.Flows {
		k.leaveOut(key, c)
		return
	}
	h := namedHop{hop.Row{Key: key, Count: c}, provisional, k.name(caller), k.name(callee)}
	switch {
	case whole || h.caller == "" || h.callee == "": // The asker may know a name that this node has yet to learn.
		k.exempt = append(k.exempt, h.listed())
	case h.compare(&k.floor) > 0:
		k.leaveOut(key, c)
	default:
		if k.first = append(k.first, h); len(k.first)/2 >= k.limit {
			k.cut()
		}
	}
}

func (k *ranking) isWhole(s hop.ServiceID) bool {
	_, found := slices.BinarySearch(k.whole, s)
	return found
}

func (k *ranking) name(s hop.ServiceID) string {
	known := &k.names[int(s)%len(k.names)]
	if (known.id != s || known.name == "") && k.table != nil {
		known.id, known.name = s, k.table.Name(s)
	}
	return known.name
}

func (k *ranking) leaveOut(key hop.Key, c hop.Count) {
	k.unlisted.Hops++
	k.unlisted.Failed += c.Failed
	k.unlisted.Count(key, c.Flows)
}

func (k *ranking) cut() {
	if len(k.first) <= k.limit {
		return
	}
	slices.SortFunc(k.first, func(a, b namedHop) int { return a.compare(&b) })
	for _, h := range k.first[k.limit:] {
		k.leaveOut(h.Key, h.Count)
	}
	k.first, k.floor = k.first[:k.limit], k.first[k.limit-1]
}

// list ends the ranking, and returns the hops that it has kept, by key.
func (k *ranking) list() []Hop {
	k.cut()
	hops := bulk.Grow(k.exempt, len(k.first))
	for i := range k.first {
		hops = append(hops, k.first[i].listed())
	}
	slices.SortFunc(hops, compareHops)
	return hops
}

// A partySet has a bit for each role of each service.
type partySet struct{ roles hop.PerService[uint8] }

func (s *partySet) add(p hop.Party) { *s.roles.At(p.Service()) |= 1 << p.Role() }

func (s *partySet) list() (parties []hop.Party) {
	for service, roles := range s.roles.All() {
		for ; roles != 0; roles &= roles - 1 {
			parties = append(parties, hop.NewParty(service, hop.Role(bits.TrailingZeros8(roles))))
		}
	}
	return parties
}
