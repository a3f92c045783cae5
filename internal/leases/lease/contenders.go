package lease

import (
	"cmp"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// This file applies the rule of api.Claim to one address.

// A contender is the sure or the possible time of a revision, or an ownership of the address's events.
type contender struct {
	period
	ownership
	// A backstop counts only while there is no other contender.
	sure, prevails, backstop bool
	// since is 0 unless the contender is sure and dated. It is hidden while another's since is after hiddenAfter.
	since, hiddenAfter hop.Time
	party              hop.Party
	source             sourceID
}

func contendersOf(records []record, eventOwnerships []ownership) (all []contender) {
	events, revisions := revisionsOf(records)
	for i, t := range eventOwnerships {
		c := contender{period: period{From: t.at, Until: hop.Forever}, ownership: t, sure: true, since: hop.Forever, hiddenAfter: hop.Forever}
		if i+1 < len(eventOwnerships) {
			c.Until = eventOwnerships[i+1].at
		}
		if t.owner >= 0 {
			c.since, c.party, c.source = records[t.owner].time, records[t.owner].party, records[t.owner].source
		}
		if t.unverified != 0 { // It is possible, so a claim that agrees with it is the owner.
			c.owner, c.sure, c.since, c.party = unsure, false, 0, t.unverified
		}
		if t.owner != nobody {
			all = append(all, c)
		}
	}
	displaced := newDisplacements(events, revisions)
	for _, v := range revisions {
		r := &records[v.record]
		c := contender{ownership: ownership{owner: v.record}, hiddenAfter: hop.Forever, party: r.party, source: r.source}
		switch {
		case r.is(superseded):
			continue
		case v.Yields == yieldForGood:
			v.until = min(v.until, displaced.ofTenant(v.rank(), r.tenant()))
		case v.Yields == yieldMeanwhile:
			c.hiddenAfter = v.rank()
		}
		if c.period = v.possible(); c.period != v.sure() {
			all = append(all, c)
		}
		c.backstop = v.ID == poolID && !r.addr.IsRange()
		if c.period, c.sure, c.prevails, c.since = v.sure(), true, v.Yields >= prevail || v.ID == poolID, v.Since; !c.isEmpty() {
			all = append(all, c)
		}
	}
	return all
}

// A tally sums up some contenders: the one that is preferred as the owner, and the one that is preferred
// among those for another party. One that prevails is preferred, then a sure one, and then a later one.
type tally struct{ first, rival *contender }

func (t tally) with(c *contender) tally {
	beats := func(o *contender) bool {
		return o == nil || cmp.Or(cmp.Compare(bit(c.sure)+bit(c.prevails), bit(o.sure)+bit(o.prevails)), cmp.Compare(c.since, o.since), cmp.Compare(c.owner, o.owner)) > 0
	}
	switch {
	case c == nil, c.backstop && t.first != nil && (!t.first.backstop || !beats(t.first)):
	case t.first != nil && t.first.backstop:
		t.first = c
	case beats(t.first):
		if t.first != nil && t.first.party != c.party {
			t.rival = t.first
		}
		t.first = c
	case c.party != t.first.party && beats(t.rival):
		t.rival = c
	}
	return t
}

func (t tally) plus(o tally) tally { return t.with(o.first).with(o.rival) }

func (t tally) ownership() ownership {
	switch {
	case t.first == nil:
		return ownership{owner: nobody}
	case t.first.owner == twoClaims || t.first.prevails || t.first.sure && t.rival == nil:
		return t.first.ownership
	case t.rival == nil || !t.rival.sure:
		return ownership{owner: unsure}
	case t.first.source == t.rival.source:
		return ownership{owner: twoClaims}
	}
	return ownership{owner: twoClaims, rivals: [2]sourceID{t.first.source, t.rival.source}}
}

// tallies is a binary tree over contenders, so that any number may overlap at a logarithmic cost. Its second
// half has those that hold, and each other node is the sum of its two children.
type tallies []tally

func (all tallies) set(i int, c *contender) {
	i += len(all) / 2
	for all[i] = (tally{first: c}); i > 1; i /= 2 {
		all[i/2] = all[i].plus(all[i^1])
	}
}

// from sums up the contenders from an index on.
func (all tallies) from(i int) (sum tally) {
	for low, high := len(all)/2+i, len(all); low < high; low, high = (low+1)/2, high/2 {
		sum = sum.plus(all[low]).plus(all[high-1])
	}
	return sum
}

// ownershipsWithClaims returns the ownerships of an address that has claims, given those of its events alone.
func ownershipsWithClaims(records []record, eventOwnerships []ownership) (ownerships []ownership) {
	all := contendersOf(records, eventOwnerships)
	slices.SortFunc(all, func(a, b contender) int { return cmp.Compare(a.hiddenAfter, b.hiddenAfter) })
	edges := make([]edge, 0, 2*len(all))
	for i := range all {
		edges = appendEdges(edges, i, all[i].From, all[i].Until)
	}
	sortEdges(edges)
	if len(eventOwnerships) > 0 && (len(edges) == 0 || eventOwnerships[0].at < edges[0].at) {
		ownerships = append(ownerships, eventOwnerships[0])
	}
	holding := make(tallies, 2*len(all))
	for i, e := range edges {
		if e.ends {
			holding.set(int(e.index), nil)
		} else {
			holding.set(int(e.index), &all[e.index])
		}
		if i+1 < len(edges) && edges[i+1].at == e.at {
			continue
		}
		sum := holding.from(0)
		if latest := sum.first; latest != nil {
			sum = holding.from(sort.Search(len(all), func(i int) bool { return all[i].hiddenAfter >= latest.since }))
		}
		now := sum.ownership()
		now.at = e.at
		ownerships = appendOwnership(ownerships, 0, now)
	}
	return ownerships
}
