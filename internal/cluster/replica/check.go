package replica

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A diskCheck finds out what a restarted node may have promised and forgotten.
//
// Marks (see Host.admit) catch most old disks, but the newest marks die in a power
// cut. So the node also asks every other holder of its groups how far it has come,
// and takes the furthest as a floor: it neither gives nor asks for a vote for a log
// below that, and never votes again in a term that a peer has seen.
//
// It asks twice. The first round fences off its earlier openings, so that none of
// their acknowledgements can count after the second round's answers. One round would miss
// an entry that a follower took after it had answered, and the leader lost before it did.
type diskCheck struct {
	witnesses map[roster.StoreID]*witness
	floors    map[GroupID]position
}

// A witness is another holder of one of this node's groups.
type witness struct {
	roster.Member
	rounds    int // Answered so far.
	askedAt   tick
	skipped   bool // By an operator.
	positions []groupPosition
	fence     *fence // What it keeps for this node.
	excusedBy *fence // What answers in its place.
}

// due reports whether the check needs the witness's own answer in a round.
func (w *witness) due(round int) bool { return !w.skipped && w.excusedBy == nil && w.rounds < round }

const checkRounds = 2

// witnesses returns who must be asked, going by the newest view. A node that holds
// nothing has promised nothing, but needs one of the roster's voters to confirm that.
func (h *Host) witnesses() (list []*witness, needAll bool) {
	me, _ := h.view.Holder(h.store.id)
	var stores []roster.StoreID
	for _, p := range h.view.Groups {
		if h.involved(p, me) {
			stores = append(stores, h.holders(p)...)
		}
	}
	if needAll = len(stores) > 0; !needAll {
		p, _ := h.view.Group(roster.Group)
		stores = p.Voters
	}
	if h.check.witnesses == nil {
		h.check.witnesses = map[roster.StoreID]*witness{}
	}
	for _, m := range h.view.Members {
		if m.ID != me.ID && m.State != roster.Removed && slices.Contains(stores, m.Store) {
			if h.check.witnesses[m.Store] == nil {
				h.check.witnesses[m.Store] = &witness{Member: m}
			}
			list = append(list, h.check.witnesses[m.Store])
		}
	}
	return list, needAll
}

func (h *Host) holders(p roster.Placement) []roster.StoreID {
	return slices.Concat(p.Voters, h.view.Stores(p.Replicas))
}

// involved reports whether this store may have voted in a group, or acknowledged its entries.
func (h *Host) involved(p roster.Placement, me roster.Member) bool {
	s := h.store.groups[p.ID]
	return p.Holds(me) || (s != nil && s.log.last().Index > 0 && !h.view.Kind(p.ID.Kind).Everywhere)
}

// awaited returns the witnesses that keep the check from finishing, and its round.
func (h *Host) awaited() ([]*witness, int) {
	list, needAll := h.witnesses()
	if !needAll && slices.ContainsFunc(list, func(w *witness) bool { return w.rounds > 0 }) {
		return nil, 0
	}
	for _, w := range list {
		if w.excusedBy == nil {
			h.excuse(w)
		}
	}
	for round := 1; round <= checkRounds; round++ {
		behind := slices.DeleteFunc(slices.Clone(list), func(w *witness) bool { return !w.due(round) })
		if len(behind) > 0 {
			return behind, round
		}
	}
	return nil, 0
}

func (h *Host) checkDisk() {
	if h.stage != checking || h.stopping {
		return
	}
	awaited, round := h.awaited()
	if len(awaited) == 0 || h.fresh {
		h.passCheck()
		return
	}
	for _, w := range awaited {
		h.question(w, func() {
			w.rounds = max(w.rounds, round)
			h.checkDisk()
		})
	}
}

// question asks a witness for its positions. A new store on the same member has
// none, and that answer counts: nobody else can speak for the old one.
func (h *Host) question(w *witness, answered func()) {
	if w.askedAt != 0 && h.now-w.askedAt < second/5 {
		return
	}
	w.askedAt = h.now
	p := h.peer(w.Store)
	h.greet(p, p.addr, greeting{Positions: true}, func(answer *welcome) {
		if answer != nil && answer.Member.Name == w.Name {
			w.positions, w.askedAt, w.fence = answer.Positions, 0, nil
			if answer.Fence != nil {
				w.fence = answer.Fence.Fence
			}
			answered()
		}
	})
}

// positions is this node's answer as a witness. Where it is sure to have no vote it
// counts only committed entries: it can't be elected, so a floor that only it could
// reach would keep the group from ever having a leader.
func (h *Host) positions() []groupPosition {
	var positions []groupPosition
	for _, s := range h.store.sortedGroups() {
		r := h.replica(s.id)
		if r != nil {
			r.advance()
		}
		last := s.reached()
		if r != nil && r.applied == r.hard.commit && !slices.Contains(r.conf.Voters, h.store.id) {
			last = r.log.position(r.hard.commit)
		}
		positions = append(positions, groupPosition{s.id, s.hard.term, last})
	}
	return positions
}

// furthest returns the highest term and log that the witnesses reported for a group.
func furthest(witnesses []*witness, g GroupID) (term uint64, last position) {
	for _, w := range witnesses {
		for _, p := range w.positions {
			if p.Group == g && !w.skipped {
				term = max(term, p.Term)
				last = slices.MaxFunc([]position{last, p.Last}, position.compare)
			}
		}
	}
	return term, last
}

// passCheck saves the terms and starts the replicas. Nothing was written to the log
// until now, so restarting over and over can't raise an old disk's mark.
func (h *Host) passCheck() {
	h.stage, h.check.floors = passing, map[GroupID]position{}
	me, _ := h.view.Holder(h.store.id)
	values := []wal.Value{viewValue(h.view)}
	witnesses, _ := h.witnesses()
	h.resumeFence(witnesses)
	for _, p := range h.view.Groups {
		term, last := furthest(witnesses, p.ID)
		if term == 0 || !h.involved(p, me) {
			continue
		}
		s := h.store.group(p.ID)
		if term > s.hard.term || s.hard.vote == 0 {
			// A vote for oneself keeps a forgotten vote from being cast again.
			s.hard.term, s.hard.vote = max(term, s.hard.term), uint64(me.Store)
		}
		h.check.floors[p.ID] = last
		values = append(values, s.hardValue())
	}
	store := h.store
	store.wal.Append(nil, values, func(wal.Mark, []wal.Location) {
		h.post(func() {
			if h.store == store && h.stage == passing {
				h.stage, h.retiredFor = running, nil
				h.log.Info("this node is a current member of the cluster", "store", fmt.Sprintf("%x", store.id))
				h.placeReplicas()
			}
		})
	})
}

// refreshFloors asks again while a replica is below its floor, which may have been
// set by entries that were never committed and have since been lost or overwritten.
func (h *Host) refreshFloors() {
	for g, floor := range h.check.floors {
		if !h.store.group(g).log.last().less(floor) {
			delete(h.check.floors, g)
		}
	}
	if !slices.ContainsFunc(h.replicas, h.belowFloor) {
		return
	}
	list, _ := h.witnesses()
	for _, w := range list {
		h.question(w, func() {
			w.rounds++
			h.lowerFloors()
		})
	}
}

func (h *Host) belowFloor(r *replica) bool { return r.log.last().less(h.check.floors[r.id]) }

func (h *Host) lowerFloors() {
	witnesses, _ := h.witnesses()
	if slices.ContainsFunc(witnesses, func(w *witness) bool { return w.due(1) }) {
		return
	}
	for g, floor := range h.check.floors {
		if _, last := furthest(witnesses, g); last.less(floor) {
			h.check.floors[g] = last
		}
	}
}

// silentWitnesses returns those whose silence keeps this node, or one of its replicas, out.
func (h *Host) silentWitnesses() []*witness {
	if h.stage == checking {
		awaited, _ := h.awaited()
		return awaited
	}
	if h.stage != running || !slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.leader == 0 && h.belowFloor(r) }) {
		return nil
	}
	list, _ := h.witnesses()
	return slices.DeleteFunc(list, func(w *witness) bool { return w.skipped || !h.suspect(h.peer(w.Store)) })
}

// Override makes this node stop waiting for the named peer to vouch for its disk or to
// record another's return, or for all silent peers if the name is empty. If the disk is in fact old, entries
// that were acknowledged can be lost. It lasts until the node restarts.
func (h *Host) Override(name string, done func(error)) {
	h.post(func() {
		silent := slices.DeleteFunc(h.silentWitnesses(), func(w *witness) bool { return name != "" && w.Name != name })
		keepers := slices.DeleteFunc(h.silentKeepers(), func(m roster.Member) bool { return name != "" && m.Name != name })
		for _, m := range keepers {
			h.log.Warn("an operator has overridden the wait to record a peer's return", "skipped", m.Name)
			h.fencing.saved[m.Store] = true
		}
		if len(silent)+len(keepers) == 0 {
			done(fmt.Errorf("%s is not waiting for %s", h.cfg.Name, cmp.Or(name, "any node")))
			return
		}
		for _, w := range silent {
			h.log.Warn("an operator has overridden the check of this disk", "skipped", w.Name)
			w.skipped = true
		}
		h.lowerFloors()
		h.checkDisk()
		done(nil)
	})
}
