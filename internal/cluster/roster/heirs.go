package roster

import "slices"

// A burden ranks members by their work: the PerNode groups that they lead, each of
// which is most of a node's load, then their copies and other leads, which cost about alike.
type burden [2]int

func (b *burden) addLead(kind KindInfo) {
	if kind.PerNode {
		b[0]++
	} else {
		b[1]++
	}
}

// burdens goes by who last reported that it leads, and is indexed by NodeID.
func (v *View) burdens() []burden {
	burdens := make([]burden, len(v.Members)+1)
	for _, p := range v.Groups {
		burdens[p.Leader].addLead(v.Kind(p.ID.Kind))
		for _, id := range p.Replicas {
			burdens[id][1]++
		}
	}
	return burdens
}

// Heir returns the member that should lead a group if its leader fails, or zero. It is
// the voter with the least to do, counting what it would inherit from the same leader.
func (v *View) Heir(group GroupID, leader NodeID) NodeID {
	burdens := v.burdens()
	for _, perNode := range []bool{true, false} {
		for _, p := range v.Groups {
			kind := v.Kind(p.ID.Kind)
			if kind.Everywhere || kind.PerNode != perNode || (p.Leader != leader && p.ID != group) {
				continue
			}
			heir := v.lightest(p, leader, burdens)
			if p.ID == group {
				return heir
			}
			burdens[heir].addLead(kind)
		}
	}
	return 0
}

func (v *View) lightest(p Placement, except NodeID, burdens []burden) NodeID {
	var best NodeID
	for _, id := range p.Replicas {
		m := &v.Members[id-1]
		if id == except || m.Silent || m.Trouble.Slow != "" || !slices.Contains(p.Voters, m.Store) || slices.Contains(p.Lagging, m.Store) {
			continue
		}
		if id == p.Replicas[0] {
			return id // It would be handed the lead anyway.
		}
		if best == 0 || slices.Compare(burdens[id][:], burdens[best][:]) < 0 {
			best = id
		}
	}
	return best
}
