package outage

import (
	"cmp"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// outlastsBy is how long an outage may go on after the others of its place have ended, before it pages by itself.
const outlastsBy = 18

// A Shared says where an outage's bad calls went, and which other outages it has that in common with.
type Shared struct {
	// Site has no version. It is empty if no place is known.
	Site
	// Services counts those of its group, which are at least two, or is 0. The site then has the group's place alone.
	Services int
	// Together means that it pages with its group, and not by itself: several of them are or have been critical.
	Together bool
}

// A location is a place in one region.
type location struct {
	level        Level
	name, region string
}

// A member is an outage whose bad calls are all in a location.
type member struct {
	*Ranked
	Place
}

// weight says how much a member speaks for its place.
func (m member) weight() int {
	switch {
	case m.OneVersion || m.Unproven:
		return 0
	case m.Spared:
		return 2
	}
	return 1
}

// Share sets Shared, after Rank. A place is at fault if roots of several services began there together. Whether a root is
// critical does not matter, since that changes as it recovers, and the group would then fall apart into a page for each.
func Share(outages []Ranked) {
	candidates, roots := ownPlaces(outages)
	type group struct {
		location
		members []member
	}
	// The place with most members goes first, and of equals the narrowest. Every place is in a region, so only those count for one that prove it.
	score := func(g group) int {
		return services(slices.DeleteFunc(slices.Clone(g.members), func(m member) bool { return m.Unproven && g.level == Region }))
	}
	var groups []group
	for _, at := range slices.SortedFunc(maps.Keys(candidates), func(a, b location) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(a.name, b.name), cmp.Compare(a.region, b.region))
	}) {
		for _, members := range groupsAmong(candidates[at], roots) {
			groups = append(groups, group{at, members})
		}
	}
	slices.SortStableFunc(groups, func(a, b group) int { return score(b) - score(a) })
	for _, g := range groups {
		free := slices.DeleteFunc(g.members, func(m member) bool { return m.Shared.Services > 0 })
		for _, members := range groupsAmong(free, roots) {
			shared := Shared{Services: services(members)}
			shared.Site[g.level] = g.name
			shared.Together = failTogether(members)
			for _, m := range members {
				// One that has ended is held only by the alert that it had, and not once that is gone.
				m.Shared, m.Held = shared, m.Held && (shared.Together || m.Until == 0 || !slices.ContainsFunc(members, m.isOutlastedBy))
			}
		}
	}
}

// ownPlaces sets what each outage shows by itself. It returns the roots, and those that each location holds.
func ownPlaces(outages []Ranked) (candidates map[location][]member, roots []*Ranked) {
	candidates = map[location][]member{}
	byService := map[string][]*Ranked{}
	for i := range outages {
		if o := &outages[i]; o.Kind != ClosedPort && o.Excuse == NoExcuse {
			if byService[o.Service] = append(byService[o.Service], o); o.Root {
				roots = append(roots, o)
			}
		}
	}
	for i := range outages {
		o := &outages[i]
		o.Shared = Shared{}
		for _, p := range o.Places {
			if p.Level == Region && slices.ContainsFunc(byService[o.Service], o.isBeside) {
				continue
			}
			if p.Spared && !p.Unproven && !p.Mostly {
				o.Shared.Site[p.Level] = p.Name
			}
			if at := (location{p.Level, p.Name, o.Region}); o.Root && o.Excuse == NoExcuse {
				candidates[at] = append(candidates[at], member{o, p})
			}
		}
		if o.Shared.Site[Node]+o.Shared.Site[Zone] != "" {
			o.Shared.Site[Region] = ""
		}
	}
	return candidates, roots
}

// isBeside reports whether another outage is in another region at the same time.
func (r *Ranked) isBeside(o *Ranked) bool {
	return o.Region != r.Region && (o.Until == 0 || o.Until > r.Since) && (r.Until == 0 || r.Until > o.Since)
}

func services(members []member) int {
	names := map[string]bool{}
	for _, m := range members {
		names[m.Service] = true
	}
	return len(names)
}

func (m member) isOutlastedBy(other member) bool {
	return m.Until+outlastsBy <= max(other.LastBad, other.Until)
}

// failTogether reports whether several of a group's services are or have been critical, until about its last bad call.
// One with few calls is slow to show that it has recovered, so only a bad call shows that it has outlasted the rest.
func failTogether(members []member) bool {
	var last hop.Window
	for _, m := range members {
		last = max(last, m.LastBad, m.Until)
	}
	return services(slices.DeleteFunc(slices.Clone(members), func(m member) bool {
		return m.Until != 0 && m.Until+outlastsBy <= last || !m.Critical && m.share() < criticalShare
	})) > 1
}

// groupsAmong returns the groups among one location's members. Each begins with some that began together.
func groupsAmong(all []member, roots []*Ranked) (groups [][]member) {
	all = slices.SortedStableFunc(slices.Values(all), func(a, b member) int { return cmp.Compare(a.Since, b.Since) })
	var earlier []member
	for len(all) > 1 {
		since, n := all[0].Since, 1
		for n < len(all) && all[n].Since <= since+together {
			n++
		}
		if !blamePlace(all[:n], roots) {
			earlier, all = append(earlier, all[0]), all[1:]
			continue
		}
		group, until := slices.Clone(all[:n]), hop.Window(0)
		for _, m := range group {
			until = max(until, cmp.Or(m.Until, since+explainsAfter))
		}
		joins := func(m member) (yes bool) {
			if yes = m.follows(since, until); yes {
				group = append(group, m)
			}
			return yes
		}
		earlier, all = slices.DeleteFunc(earlier, joins), slices.DeleteFunc(all[n:], joins)
		groups = append(groups, group)
	}
	return groups
}

// follows reports whether a member joins a group of the windows [since, until) that it was not seen to begin with. A later one does
// if its own workloads elsewhere show that the place is at fault. Those in other regions don't, as they share little with it.
// A quiet one's start is unsure by about the time that it took to be found.
func (m member) follows(since, until hop.Window) bool {
	if m.Since < since {
		return m.Found > since && m.Since+explainsAfter >= since
	}
	return m.Since < min(until, since+explainsAfter) && (m.weight() == 2 && m.Level != Region || m.Since <= since+together+2*(m.Found-m.Since))
}

// seenWell returns how many services are known to be well in the members' place. Each region goes by its member that saw
// fewest, since the first to show saw the others well. A region sees only what it calls, so the one that saw most counts.
func seenWell(members []member) (most int) {
	fewest := map[string]int{}
	for _, m := range members {
		if well, has := fewest[m.CountedBy]; !has || m.Well < well {
			fewest[m.CountedBy] = m.Well
		}
	}
	for _, well := range fewest {
		most = max(most, well)
	}
	return most
}

// blamePlace reports whether some members that began together are more than a coincidence. Two services with workloads
// elsewhere are. One that runs only in the place counts for half, and then most roots of that time must be among them.
// None are if as many services are well there. But one that has failed over from a zone looks well in it, so three with workloads elsewhere always blame a zone.
func blamePlace(members []member, roots []*Ranked) bool {
	weights, weight, spared := map[string]int{}, 0, 0
	for _, m := range members {
		weights[m.Service] = max(weights[m.Service], m.weight())
	}
	for _, w := range weights {
		weight, spared = weight+w, spared+w/2
	}
	if (spared < 3 || members[0].Level != Zone) && seenWell(members) >= len(weights) {
		return false
	}
	if least := 3 + min(int(members[0].Level), 1); spared > 1 || weight < least {
		return spared > 1
	}
	all := map[string]bool{}
	for _, r := range roots {
		if members[0].Since-together <= r.Since && r.Since <= members[0].Since+together {
			all[r.Service] = true
		}
	}
	return 4*services(members) >= 3*len(all)
}
