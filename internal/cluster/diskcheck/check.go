// Package diskcheck finds out what a restarted node may have promised and forgotten.
//
// The marks in every frame catch most old disks, but the newest marks die in a power
// cut. So the node also asks every other holder of its groups how far it has come,
// and takes the furthest as a floor: it neither gives nor asks for a vote for a log
// below that, and never votes again in a term that a peer has seen.
//
// It asks twice. The first round fences off its earlier openings, so that none of
// their acknowledgements can count after the second round's answers. One round would miss
// an entry that a follower took after it had answered, and the leader lost before it did.
package diskcheck

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// A Question goes to a peer in a greeting.
type Question struct {
	Positions bool   `cbor:"3,keyasint,omitempty"`
	Fence     *Order `cbor:"5,keyasint,omitempty"`
}

// An Answer comes back in the welcome.
type Answer struct {
	Positions []store.Progress `cbor:"6,keyasint,omitempty"`
	Fence     *Order           `cbor:"7,keyasint,omitempty"` // The asker's last that is saved there.
}

// A Node is what a Check needs of the rest of its node.
type Node interface {
	// Ask puts a question to a peer. Answered is called only if an answer comes, and is told
	// who is now at that address.
	Ask(to *calls.Peer, q Question, answered func(by roster.Member, a Answer))
	// Progress is this node's own answer as a witness.
	Progress() []store.Progress
	// LeaderOf returns whom this node's replica of a group follows, or false if it has none.
	LeaderOf(roster.GroupID) (roster.StoreID, bool)
	// Passed is called once the loop's stage has become Running.
	Passed()
}

// A Check belongs to one opening of a store, and to the loop's lane.
type Check struct {
	*loop.Loop
	peers *calls.Peers
	node  Node
	fresh bool // The store was formatted by this process, so it can't be old.

	asked   map[roster.StoreID]*witness
	floors  map[roster.GroupID]store.Position
	fencing fencing
	kept    map[roster.StoreID]keptFence
}

// New returns the check of a store, which is given the fences that it has saved for peers.
func New(l *loop.Loop, peers *calls.Peers, node Node, fresh bool, fences map[roster.StoreID][]byte) (*Check, error) {
	c := &Check{
		Loop: l, peers: peers, node: node, fresh: fresh,
		asked: map[roster.StoreID]*witness{}, floors: map[roster.GroupID]store.Position{}, kept: map[roster.StoreID]keptFence{},
	}
	for id, data := range fences {
		var order Order
		if err := codec.Decode(data, &order); err != nil {
			return nil, fmt.Errorf("read a peer's fence: %w", err)
		}
		c.kept[id] = keptFence{order, order}
	}
	return c, nil
}

// Tick goes on with the check or, once it has passed, with the floors and the fence.
func (c *Check) Tick() {
	c.checkDisk()
	if c.Stage == loop.Running {
		c.tendFence()
		if c.Every(loop.Second / 2) {
			c.refreshFloors()
		}
	}
}

// Answer is this node's part as a witness and as a keeper of fences.
func (c *Check) Answer(from roster.StoreID, q Question) Answer {
	var a Answer
	if q.Positions {
		a.Positions = c.node.Progress()
	}
	if q.Fence != nil {
		c.keepFence(from, *q.Fence)
	}
	if q.Positions || q.Fence != nil {
		a.Fence = new(c.kept[from].saved)
	}
	if taken := c.kept[from].taken; q.Positions && taken.Fence != nil {
		a.Fence = &taken // It may be saved at any moment, so the asker must keep it up or lift it.
	}
	return a
}

// Floor returns the least log that this node may vote for in a group.
func (c *Check) Floor(g roster.GroupID) store.Position { return c.floors[g] }

// ForgetFloor is for a replica that has moved away, and keeps the floor as its own position.
func (c *Check) ForgetFloor(g roster.GroupID) { delete(c.floors, g) }

// Rounds returns how many rounds a witness has answered.
func (c *Check) Rounds(of roster.StoreID) int {
	if w := c.asked[of]; w != nil {
		return w.rounds
	}
	return 0
}

// A witness is another holder of one of this node's groups.
type witness struct {
	roster.Member
	rounds    int // Answered so far.
	askedAt   loop.Tick
	skipped   bool // By an operator.
	positions []store.Progress
	fence     *fence // What it keeps for this node.
	excusedBy *fence // What answers in its place.
}

// due reports whether the check needs the witness's own answer in a round.
func (w *witness) due(round int) bool { return !w.skipped && w.excusedBy == nil && w.rounds < round }

const checkRounds = 2

// witnesses returns who must be asked, going by the newest view. A node that holds
// nothing has promised nothing, but needs one of the roster's voters to confirm that.
func (c *Check) witnesses() (list []*witness, needAll bool) {
	me, _ := c.View.Holder(c.Store.ID)
	var stores []roster.StoreID
	for _, p := range c.View.Groups {
		if c.Involved(p) {
			stores = append(stores, c.holders(p)...)
		}
	}
	if needAll = len(stores) > 0; !needAll {
		p, _ := c.View.Group(roster.Group)
		stores = p.Voters
	}
	for _, m := range c.View.Members {
		if m.ID != me.ID && m.State != roster.Removed && slices.Contains(stores, m.Store) {
			if c.asked[m.Store] == nil {
				c.asked[m.Store] = &witness{Member: m}
			}
			list = append(list, c.asked[m.Store])
		}
	}
	return list, needAll
}

func (c *Check) holders(p roster.Placement) []roster.StoreID {
	return slices.Concat(p.Voters, c.View.Stores(p.Replicas))
}

// awaited returns the witnesses that keep the check from finishing, and its round.
func (c *Check) awaited() ([]*witness, int) {
	list, needAll := c.witnesses()
	if !needAll && slices.ContainsFunc(list, func(w *witness) bool { return w.rounds > 0 }) {
		return nil, 0
	}
	for _, w := range list {
		if w.excusedBy == nil {
			c.excuse(w)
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

func (c *Check) checkDisk() {
	if c.Stage != loop.Checking || c.Stopping {
		return
	}
	awaited, round := c.awaited()
	if len(awaited) == 0 || c.fresh {
		c.passCheck()
		return
	}
	for _, w := range awaited {
		c.question(w, func() {
			w.rounds = max(w.rounds, round)
			c.checkDisk()
		})
	}
}

// question asks a witness for its positions. A new store on the same member has
// none, and that answer counts: nobody else can speak for the old one.
func (c *Check) question(w *witness, answered func()) {
	if w.askedAt != 0 && c.Now-w.askedAt < loop.Second/5 {
		return
	}
	w.askedAt = c.Now
	c.node.Ask(c.peers.Get(w.Store), Question{Positions: true}, func(by roster.Member, answer Answer) {
		if by.Name == w.Name {
			w.positions, w.askedAt, w.fence = answer.Positions, 0, nil
			if answer.Fence != nil {
				w.fence = answer.Fence.Fence
			}
			answered()
		}
	})
}

// furthest returns the highest term and log that the witnesses reported for a group.
func furthest(witnesses []*witness, g roster.GroupID) (term uint64, last store.Position) {
	for _, w := range witnesses {
		for _, p := range w.positions {
			if p.Group == g && !w.skipped {
				term = max(term, p.Term)
				last = slices.MaxFunc([]store.Position{last, p.Last}, store.Position.Compare)
			}
		}
	}
	return term, last
}

// passCheck saves the terms and starts the replicas. Nothing was written to the log
// until now, so restarting over and over can't raise an old disk's mark.
func (c *Check) passCheck() {
	c.Stage = loop.Passing
	me, _ := c.View.Holder(c.Store.ID)
	values := []wal.Value{store.ViewValue(c.View)}
	witnesses, _ := c.witnesses()
	c.resumeFence(witnesses)
	for _, p := range c.View.Groups {
		term, last := furthest(witnesses, p.ID)
		if term == 0 || !c.Involved(p) {
			continue
		}
		s := c.Store.Group(p.ID)
		if term > s.Hard.Term || s.Hard.Vote == 0 {
			// A vote for oneself keeps a forgotten vote from being cast again.
			s.Hard.Term, s.Hard.Vote = max(term, s.Hard.Term), uint64(me.Store)
		}
		c.floors[p.ID] = last
		values = append(values, s.HardValue())
	}
	opened := c.Store
	opened.WAL.Append(nil, values, func(wal.Mark, []wal.Location) {
		c.Post(func() {
			if c.Store == opened && c.Stage == loop.Passing {
				c.Stage = loop.Running
				c.Log.Info("this node is a current member of the cluster", "store", fmt.Sprintf("%x", opened.ID))
				c.node.Passed()
			}
		})
	})
}

// refreshFloors asks again while a replica is below its floor, which may have been
// set by entries that were never committed and have since been lost or overwritten.
func (c *Check) refreshFloors() {
	for g, floor := range c.floors {
		if !c.Store.Group(g).Log.Last().Less(floor) {
			delete(c.floors, g)
		}
	}
	if len(c.floors) == 0 {
		return
	}
	list, _ := c.witnesses()
	for _, w := range list {
		c.question(w, func() {
			w.rounds++
			c.lowerFloors()
		})
	}
}

func (c *Check) lowerFloors() {
	witnesses, _ := c.witnesses()
	if slices.ContainsFunc(witnesses, func(w *witness) bool { return w.due(1) }) {
		return
	}
	for g, floor := range c.floors {
		if _, last := furthest(witnesses, g); last.Less(floor) {
			c.floors[g] = last
		}
	}
}
