package roster

// A handover passes the lead of a group away from a member.
type handover struct {
	group *Placement
	from  NodeID
}

// spreadLeaders reorders replicas until no member should lead two more groups of a
// kind than one that it could pass a group on to, directly or along a chain. With a
// group per member, each then leads one.
func (pl *planner) spreadLeaders(kind Kind) {
	for moved := true; moved; {
		led := make([][]*Placement, len(pl.Members)+1)
		for i := range pl.Groups {
			if p := &pl.Groups[i]; p.ID.Kind == kind {
				led[p.Replicas[0]] = append(led[p.Replicas[0]], p)
			}
		}
		moved = false
		searched := make([]int, len(led))
		for id := 1; id < len(led) && !moved; id++ {
			moved = len(led[id]) > 1 && len(led[id]) > searched[id] && pl.shedLead(NodeID(id), led, searched)
		}
	}
}

// shedLead searches breadth first for a chain of handovers from a busy member to an
// idle one, and makes them. Searched has, for each member, the most leads for which a search
// has found no chain through it. No member with as many or fewer can find one there.
func (pl *planner) shedLead(busy NodeID, led [][]*Placement, searched []int) bool {
	via := map[NodeID]handover{busy: {}}
	for queue := []NodeID{busy}; len(queue) > 0; queue = queue[1:] {
		at := queue[0]
		if len(led[at]) <= len(led[busy])-2 {
			for ; at != busy; at = via[at].from {
				p := via[at].group
				p.Replicas = append([]NodeID{at}, without(p.Replicas, at)...)
			}
			return true
		}
		searched[at] = len(led[busy])
		for _, p := range led[at] {
			for _, id := range p.Replicas {
				if _, seen := via[id]; !seen && searched[id] < len(led[busy]) && pl.Members[id-1].State == Active {
					via[id] = handover{p, at}
					queue = append(queue, id)
				}
			}
		}
	}
	return false
}
