package roster

import (
	"cmp"
	"slices"
)

const (
	// wideCopies is how many members vote in a group that is everywhere, once there are that many.
	wideCopies = 5
	// arrivalsMax bounds the copies on their way to one member, so that catching them
	// up leaves room on its network and disk. Further moves wait their turn.
	arrivalsMax = 2
)

// A planner takes one view a step towards the ideal: every copy on an active member,
// in as many zones as possible, and each kind's copies and leaders evenly spread.
// Its slices are indexed by NodeID.
type planner struct {
	*View
	rules    Rules
	spare    []NodeID // Members that may be given a copy.
	active   int
	total    []int
	ofKind   map[Kind][]int
	arrivals []int
	burdens  []burden // As they were before this step.
	// shortlists has the result of shortlist for some kinds, until a copy is assigned.
	shortlists map[Kind][]NodeID
}

// place is run after every command, so each finished move starts the next.
func (v *View) place(rules Rules) {
	n := len(v.Members) + 1
	pl := planner{View: v, rules: rules, total: make([]int, n), arrivals: make([]int, n), ofKind: map[Kind][]int{}, burdens: make([]burden, n)}
	pl.shortlists = map[Kind][]NodeID{}
	if rules >= mindLeaders {
		pl.burdens = v.burdens()
	}
	for _, m := range v.Members {
		if m.State == Active {
			pl.active++
		}
		if pl.serving(m.ID) {
			pl.spare = append(pl.spare, m.ID)
		}
	}
	for _, kind := range v.Kinds {
		pl.ofKind[kind.Kind] = make([]int, n)
	}
	for _, p := range v.Groups {
		pl.tally(p, 1)
	}
	pl.grow()
	pl.placeWide()
	pl.each(pl.repair)
	pl.each(pl.turnBack)
	// A silent member may be about to need repairs, and those go first.
	if len(pl.spare) == pl.active {
		pl.each(pl.improve)
	}
	for _, kind := range v.Kinds {
		if !kind.Everywhere {
			pl.spreadLeaders(kind.Kind)
		}
	}
	for i := range v.Groups {
		if p := &v.Groups[i]; rules >= mindMajorities && p.VotersSince == 0 {
			p.VotersSince = v.Index
		}
	}
}

func (pl *planner) serving(id NodeID) bool {
	m := &pl.Members[id-1]
	return m.State == Active && !m.Silent
}

// fullness is zero for a member that has room for a copy.
func (pl *planner) fullness(id NodeID) int {
	if pl.rules < mindDisks {
		return 0
	}
	trouble := &pl.Members[id-1].Trouble
	if trouble.Unwritable != "" {
		return int(DiskExhausted)
	}
	return int(trouble.Disk)
}

// tally adds a group's copies to the members' loads, or takes them off.
func (pl *planner) tally(p Placement, sign int) {
	clear(pl.shortlists)
	for _, id := range p.Replicas {
		pl.total[id] += sign
		pl.ofKind[p.ID.Kind][id] += sign
		if !slices.Contains(p.Voters, pl.Members[id-1].Store) {
			pl.arrivals[id] += sign
		}
	}
}

// each calls f for the groups that are not everywhere.
func (pl *planner) each(f func(*Placement)) {
	for i := range pl.Groups {
		if p := &pl.Groups[i]; !pl.Kind(p.ID.Kind).Everywhere {
			f(p)
		}
	}
}

func (pl *planner) assign(p *Placement, replicas []NodeID) {
	pl.tally(*p, -1)
	p.Replicas, p.Changed = replicas, pl.Index
	pl.tally(*p, 1)
}

// grow makes the groups that are missing: all at founding, and later one of each
// PerNode kind for each new member. It waits for a silent zone that they would need.
func (pl *planner) grow() {
	if pl.rules >= mindDisks && !pl.CanSpareAZone() && pl.inEnoughZones(true) {
		return
	}
	for i := range pl.Kinds {
		kind := &pl.Kinds[i]
		want := max(kind.Founding, kind.Wanted)
		if kind.PerNode {
			want = max(want, len(pl.spare))
		}
		for ; kind.Count < want && len(pl.spare) >= Copies; kind.Count++ {
			p := Placement{ID: GroupID{kind.Kind, uint16(kind.Count)}, Changed: pl.Index}
			if kind.Everywhere {
				p.Replicas = pl.wideReplicas()
			} else {
				p.Replicas = pl.fill(kind.Kind, nil, Copies)
			}
			p.Founders = pl.Stores(p.Replicas)
			p.Voters = slices.Sorted(slices.Values(p.Founders))
			at, _ := pl.groupIndex(p.ID)
			pl.Groups = slices.Insert(pl.Groups, at, p)
			pl.tally(p, 1)
		}
	}
}

// fill adds the best spare members to replicas until there are n, if it can.
func (pl *planner) fill(kind Kind, replicas []NodeID, n int) []NodeID {
	for len(replicas) < n {
		id := pl.best(kind, replicas)
		if id == 0 {
			break
		}
		replicas = append(replicas, id)
	}
	return replicas
}

// best returns the spare member that best adds to the given copies, or zero.
func (pl *planner) best(kind Kind, others []NodeID) NodeID {
	var best NodeID
	least := len(others) + 1
	for _, id := range pl.shortlist(kind) {
		if crowding := pl.crowding(id, others); crowding < least && !slices.Contains(others, id) {
			best, least = id, crowding
		}
		if least == 0 {
			break
		}
	}
	return best
}

// shortlist returns the least loaded spare members of each zone, the lightest of those with room first. It has more
// of a zone than a group has other copies, so the best member for any group is among them.
func (pl *planner) shortlist(kind Kind) []NodeID {
	if list, ok := pl.shortlists[kind]; ok {
		return list
	}
	load, list, inZone := pl.ofKind[kind], slices.Clone(pl.spare), map[string]int{}
	slices.SortFunc(list, func(a, b NodeID) int {
		return cmp.Or(pl.fullness(a)-pl.fullness(b), load[a]-load[b], max(1, pl.burdens[a][0])-max(1, pl.burdens[b][0]), pl.total[a]-pl.total[b], cmp.Compare(a, b))
	})
	pl.shortlists[kind] = slices.DeleteFunc(list, func(id NodeID) bool {
		zone := pl.Members[id-1].Zone
		inZone[zone]++
		return inZone[zone] > wideCopies
	})
	return pl.shortlists[kind]
}

// crowding counts the others that share a member's zone. A member without one shares with nobody.
func (pl *planner) crowding(id NodeID, others []NodeID) int {
	n := 0
	if zone := pl.Members[id-1].Zone; zone != "" {
		for _, other := range others {
			if other != id && pl.Members[other-1].Zone == zone {
				n++
			}
		}
	}
	return n
}

// wideReplicas returns the voters for the groups that are everywhere. They all share
// them, so that one frame carries the heartbeats of all.
func (pl *planner) wideReplicas() []NodeID {
	n := Copies
	if pl.active >= wideCopies && (pl.rules < mindMajorities || !pl.lopsided()) {
		n = wideCopies
	}
	current, _ := pl.Group(Group)
	kept := slices.DeleteFunc(slices.Clone(current.Replicas), func(id NodeID) bool { return pl.Members[id-1].State != Active })
	for len(kept) > n {
		kept = without(kept, pl.mostCrowded(kept))
	}
	if kept = pl.fill(Group.Kind, kept, n); len(kept) < n {
		return current.Replicas
	}
	for _, id := range kept {
		blocked := func(p Placement) bool { return pl.blocked(p, id) && pl.Kind(p.ID.Kind).Everywhere }
		if rest := without(kept, id); slices.ContainsFunc(pl.Groups, blocked) {
			if to := pl.best(Group.Kind, rest); pl.relieves(to, id, rest) {
				kept = append(without(kept, id), to)
			}
		}
	}
	if !pl.Settled(current) && !pl.barred(current, kept) {
		return kept
	}
	return pl.spreadOne(Group.Kind, kept)
}

// spreadOne returns the replicas with the most crowded one in a better zone, if there is one.
func (pl *planner) spreadOne(kind Kind, replicas []NodeID) []NodeID {
	crowded := pl.mostCrowded(replicas)
	rest := without(replicas, crowded)
	if to := pl.best(kind, rest); to != 0 && pl.crowding(to, rest) < pl.crowding(crowded, rest) {
		return append(rest, to)
	}
	return replicas
}

// barred reports whether a group will not move to the given replicas, since that would make a zone vital.
func (pl *planner) barred(p Placement, replicas []NodeID) bool {
	most := 1 + pl.crowding(pl.mostCrowded(replicas), replicas)
	return pl.rules >= mindDisks && 2*most >= len(replicas) && pl.MustStaySpread(p.Voters)
}

// turnBack places a group anew if its move is barred. It heeds no arrivalsMax, since barred moves could wait for each other's places.
func (pl *planner) turnBack(p *Placement) {
	for pl.barred(*p, p.Replicas) {
		replicas := pl.spreadOne(p.ID.Kind, p.Replicas)
		if slices.Equal(replicas, p.Replicas) {
			return
		}
		pl.assign(p, replicas)
	}
}

// lopsided reports whether one zone would have most of wideCopies votes, though none need have most of Copies.
func (pl *planner) lopsided() bool {
	in := map[string]int{}
	zones, seats := 0, 0
	for _, m := range pl.Members {
		if m.State != Active {
			continue
		}
		if m.Zone == "" || in[m.Zone] == 0 {
			zones++
		}
		if m.Zone == "" || in[m.Zone] < wideCopies/2 {
			seats++
		}
		in[m.Zone]++
	}
	return zones >= Copies && seats < wideCopies
}

// mostCrowded returns the last of the replicas that share their zone with most others.
func (pl *planner) mostCrowded(replicas []NodeID) NodeID {
	worst := replicas[0]
	for _, id := range replicas {
		if pl.crowding(id, replicas) >= pl.crowding(worst, replicas) {
			worst = id
		}
	}
	return worst
}

// replaceWhereSpread returns a group's replicas with successors for those that are not active, as far as no zone becomes vital.
func (pl *planner) replaceWhereSpread(p Placement) []NodeID {
	replicas := p.Replicas
	for _, from := range p.Replicas {
		if pl.Members[from-1].State == Active {
			continue
		}
		if next := pl.fill(p.ID.Kind, without(replicas, from), len(replicas)); len(next) == len(replicas) && !pl.barred(p, next) {
			replicas = next
		}
	}
	return replicas
}

func (pl *planner) placeWide() {
	replicas := pl.wideReplicas()
	if current, _ := pl.Group(Group); pl.barred(current, replicas) && !pl.barred(current, current.Replicas) {
		replicas = pl.replaceWhereSpread(current)
	}
	for i := range pl.Groups {
		if p := &pl.Groups[i]; pl.Kind(p.ID.Kind).Everywhere && !slices.Equal(p.Replicas, replicas) {
			pl.assign(p, replicas)
		}
	}
}

// blocked reports whether a member's copy of a group has yet to arrive, and its disk can't take it.
func (pl *planner) blocked(p Placement, id NodeID) bool {
	return pl.fullness(id) == int(DiskExhausted) && !slices.Contains(p.Voters, pl.Members[id-1].Store)
}

// relieves reports whether a member has room for a blocked one's copy, and does as well for the zones.
func (pl *planner) relieves(to, from NodeID, rest []NodeID) bool {
	return to != 0 && pl.fullness(to) == 0 && pl.crowding(to, rest) <= pl.crowding(from, rest)
}

// repair moves a group's copies off members that are down, draining or removed, and those that can't arrive on a full disk.
func (pl *planner) repair(p *Placement) {
	gone := func(id NodeID) bool { return pl.Members[id-1].State != Active }
	blocked := func(id NodeID) bool { return pl.blocked(*p, id) }
	if !slices.ContainsFunc(p.Replicas, gone) && !slices.ContainsFunc(p.Replicas, blocked) {
		return
	}
	// No move could begin, and a stopped voter could not renew its fence for it.
	if pl.rules >= mindMajorities && pl.liveVoters(*p) <= len(p.Voters)/2 {
		return
	}
	for _, from := range p.Replicas {
		if !gone(from) && !blocked(from) {
			continue
		}
		rest := without(p.Replicas, from)
		if to := pl.best(p.ID.Kind, rest); gone(from) || pl.relieves(to, from, rest) {
			pl.move(p, from, to)
		}
	}
}

// improve moves one copy of a settled group, if that spreads it over more zones or
// evens out its kind's load. Every such move lowers a bounded sum, so they end.
func (pl *planner) improve(p *Placement) {
	if !pl.Settled(*p) {
		return
	}
	load := pl.ofKind[p.ID.Kind]
	var from, to NodeID
	most := [2]int{0, 1} // A move must gain more than this: a difference of one only swaps places.
	for _, id := range slices.Backward(p.Replicas) {
		rest := without(p.Replicas, id)
		if candidate := pl.best(p.ID.Kind, rest); candidate != 0 && candidate != id && pl.fullness(candidate) == 0 {
			gain := [2]int{pl.crowding(id, rest) - pl.crowding(candidate, rest), load[id] - load[candidate]}
			if slices.Compare(gain[:], most[:]) > 0 {
				from, to, most = id, candidate, gain
			}
		}
	}
	pl.move(p, from, to)
}

func (pl *planner) move(p *Placement, from, to NodeID) {
	if to == 0 || pl.arrivals[to] >= arrivalsMax {
		return
	}
	rest := without(p.Replicas, from)
	if pl.barred(*p, append(slices.Clip(rest), to)) && !pl.barred(*p, p.Replicas) {
		return
	}
	// A change of leader is costly, so one that stood in for the first replica succeeds it.
	if pl.rules >= mindLeaders && from == p.Replicas[0] && slices.Contains(rest, p.Leader) {
		rest = append([]NodeID{p.Leader}, without(rest, p.Leader)...)
	}
	pl.assign(p, append(rest, to))
}

func without(ids []NodeID, id NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(other NodeID) bool { return other == id })
}
