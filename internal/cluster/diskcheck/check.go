// Package diskcheck finds out what a restarted node may have promised and forgotten.
//
// The marks in every frame catch most old disks, but the newest marks die in a power
// cut. So the node also asks every other holder of its groups how far it has come,
// and takes the furthest as a floor: it neither gives nor asks for a vote for a log
// below that, and never votes again in a term that a peer has seen.
//
// The rules are in protocol, with its survey and its fence. Check connects them to a node.
package diskcheck

import (
	"fmt"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// askEvery is how often a question is repeated while it has no answer that counts.
const askEvery = loop.Second / 5

// A Node is what a Check needs of the rest of its node.
type Node interface {
	// Ask puts a question to a peer. Answered is called only if an answer comes, and is told
	// who is now at that address.
	Ask(to roster.StoreID, q Question, answered func(by roster.Member, a Answer))
	Presence(roster.Member) Presence
	// Progress is this node's own answer as a witness. All that it reports is on its way to the disk.
	Progress() []store.Progress
	// LeaderOf returns whom this node's replica of a group follows, or false if it has none.
	LeaderOf(roster.GroupID) (roster.StoreID, bool)
	// Passed is called once the loop's stage has become Running.
	Passed()
}

// A Check belongs to one opening of a store, and to the loop's executor.
type Check struct {
	*loop.Loop
	node  Node
	fresh bool // The store was formatted by this process, so it can't be old.
	rules *protocol

	askedAt map[sent]loop.Tick
	epoch   int            // Answers count only in the one that they were asked for in.
	logged  roster.StoreID // The peer that the log last called out.
	// claims has the fences that peers last named in their questions.
	claims map[roster.StoreID]Claim
	// saving has the peers whose last answers did not count, since their disks had yet to take them.
	saving map[roster.StoreID]tickInterval
}

type sent struct {
	to roster.StoreID
	q  Question
}

// New returns the check of a store, which is given the record that it has saved, or nil.
func New(l *loop.Loop, node Node, fresh bool, saved []byte) (*Check, error) {
	var found record
	if saved != nil {
		if err := codec.Decode(saved, &found); err != nil {
			return nil, fmt.Errorf("read this node's fence: %w", err)
		}
	}
	c := &Check{Loop: l, node: node, fresh: fresh, askedAt: map[sent]loop.Tick{}, claims: map[roster.StoreID]Claim{}}
	c.rules, c.saving = newProtocol(c, found), map[roster.StoreID]tickInterval{}
	return c, nil
}

// Tick goes on with the check or, once it has passed, with the floors and the fence.
func (c *Check) Tick() {
	c.askAgain()
	if c.Stage != loop.Running {
		c.checkDisk()
		return
	}
	c.rules.step()
	c.askClaimants()
	if out := c.Out(); out != c.logged {
		if c.logged != 0 {
			c.Log.Info("counting a peer again", "peer", c.name(c.logged))
		}
		if c.logged = out; out != 0 {
			c.Log.Info("a peer is recorded as out, so that a restart need not wait for it", "peer", c.name(out))
		}
	}
}

// Answer is this node's part as a witness and as a keeper of fences.
func (c *Check) Answer(from roster.StoreID, q Question) Answer {
	if c.claims[from] = q.Fence; q.Fence.Out == 0 {
		delete(c.claims, from)
	}
	return c.rules.answer(from, q)
}

// askClaimants asks for the fences of those whose keeper this node is, though they are not its own:
// a node that still has a copy which its group has left out. The protocol asks only its own keepers.
func (c *Check) askClaimants() {
	own := c.rules.claim()
	if own.Out == 0 || len(c.claims) == 0 {
		return
	}
	keepers, _ := c.keepers(own.Out)
	for _, peer := range c.peersAmong(slices.Collect(maps.Keys(c.claims))) {
		if theirs := c.claims[peer]; theirs.Out == own.Out && c.rules.record.Vouched[peer] != theirs.ID && !slices.Contains(keepers, peer) {
			c.ask(peer, Question{Fence: own})
		}
	}
}

// Out returns the peer that counts in no quorum of this node's, or 0. Its messages must be dropped.
func (c *Check) Out() roster.StoreID { return c.rules.out }

// Floor returns the least log that this node may vote for in a group.
func (c *Check) Floor(g roster.GroupID) store.Position { return c.rules.floors[g] }

// ForgetFloor is for a replica that has moved away, and keeps the floor as its own position.
func (c *Check) ForgetFloor(g roster.GroupID) { delete(c.rules.floors, g) }

// Rounds returns how many rounds of the survey a witness has answered.
func (c *Check) Rounds(of roster.StoreID) int { return c.rules.survey.reports[of].round }

func (c *Check) checkDisk() {
	if c.Stage != loop.Checking || c.Stopping {
		return
	}
	if c.fresh {
		c.rules.pass()
	} else if !c.rules.passed {
		c.rules.step()
	}
	if c.rules.passed {
		c.passCheck()
	}
}

// passCheck saves the terms and starts the replicas. A start adds nothing to the log until
// now, unless it withdraws from a fence, so restarting over and over can't raise an old disk's mark.
func (c *Check) passCheck() {
	c.Stage = loop.Passing
	me, _ := c.View.Holder(c.Store.ID)
	values := []wal.Value{store.ViewValue(c.View)}
	for _, g := range c.groups() {
		term := c.rules.terms[g]
		if term == 0 {
			continue
		}
		s := c.Store.Group(g)
		if term > s.Hard.Term || s.Hard.Vote == 0 {
			// A vote for oneself keeps a forgotten vote from being cast again.
			s.Hard.Term, s.Hard.Vote = max(term, s.Hard.Term), uint64(me.Store)
		}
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

func (c *Check) name(id roster.StoreID) string {
	m, _ := c.View.Holder(id)
	return m.Name
}

// The rest is the protocol's env.

func (c *Check) witnesses() []roster.StoreID {
	var stores []roster.StoreID
	for _, p := range c.View.Groups {
		if !c.Involved(p) {
			continue
		}
		holders := c.holders(p)
		if slices.ContainsFunc(holders, c.silent) && c.voteless(p.ID) {
			holders = slices.DeleteFunc(holders, c.silent)
		}
		stores = append(stores, holders...)
	}
	if p, _ := c.View.Group(roster.Group); c.ledVoters(p.ID) == nil {
		stores = append(stores, c.holders(p)...)
	}
	return c.peersAmong(stores)
}

func (c *Check) keepers(out roster.StoreID) (stores []roster.StoreID, placed uint64) {
	for _, p := range c.shared(out) {
		stores, placed = append(stores, c.holders(p)...), max(placed, p.Changed, p.VotersSince)
	}
	return c.peersBut(out, stores), placed
}

// standing goes by a group's voters if it can. They stay while the group is placed anew. It takes the group that
// has been shared for longest, since a newcomer may not have heard of the fence, and can't begin to vouch once this node is down.
//
// Only such voters outlast a move, and only if this node has been one, or been placed there, all along. Other groups
// may be shared through a copy that this disk has and a later one dropped, and then no lifting has waited for their holders.
func (c *Check) standing(f fence) []roster.StoreID {
	var oldest, others []roster.StoreID
	moved, oldestSince := false, f.View+1
	for _, p := range c.shared(f.Out) {
		voters, since, held := c.peersBut(f.Out, p.Voters), p.VotersSince, slices.Contains(p.Voters, c.Store.ID)
		if !held {
			since, held = max(since, p.Changed), slices.Contains(c.View.Stores(p.Replicas), c.Store.ID)
		}
		if held && slices.Contains(p.Voters, f.Out) && len(voters) > 0 && p.VotersSince != 0 && since < oldestSince {
			oldest, oldestSince = voters, since
		}
		if len(voters) == 0 {
			voters = c.holders(p)
		}
		moved, others = moved || p.Changed > f.View, append(others, voters...)
	}
	if oldest != nil || moved {
		return oldest
	}
	return c.peersBut(f.Out, others)
}

// shared returns the groups that this node shares with a member's store.
func (c *Check) shared(with roster.StoreID) (groups []roster.Placement) {
	if _, member := c.View.Holder(with); !member {
		return nil
	}
	for _, p := range c.View.Groups {
		if c.Involved(p) && slices.Contains(c.holders(p), with) {
			groups = append(groups, p)
		}
	}
	return groups
}

func (c *Check) peersBut(out roster.StoreID, stores []roster.StoreID) []roster.StoreID {
	return slices.DeleteFunc(c.peersAmong(stores), func(s roster.StoreID) bool { return s == out })
}

// holders includes the learners, which may have become voters since the last report.
func (c *Check) holders(p roster.Placement) []roster.StoreID {
	return slices.Concat(p.Voters, p.Learners, c.View.Stores(p.Replicas))
}

// peersAmong returns, once each, the stores that are other members' current ones.
func (c *Check) peersAmong(stores []roster.StoreID) (peers []roster.StoreID) {
	me, _ := c.View.Holder(c.Store.ID)
	for _, m := range c.View.Members {
		if m.ID != me.ID && m.State != roster.Removed && slices.Contains(stores, m.Store) {
			peers = append(peers, m.Store)
		}
	}
	return peers
}

func (c *Check) presence(id roster.StoreID) Presence {
	m, _ := c.View.Holder(id)
	return c.node.Presence(m)
}

func (c *Check) gone() (stores []roster.StoreID) {
	for _, m := range c.View.Members {
		if m.ID != c.Self && m.State != roster.Removed && c.node.Presence(m) == Gone {
			stores = append(stores, m.Store)
		}
	}
	return stores
}

func (c *Check) groups() (ids []roster.GroupID) {
	for _, p := range c.View.Groups {
		if c.Involved(p) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (c *Check) last(g roster.GroupID) store.Position { return c.Store.Group(g).Log.Last() }
func (c *Check) progress() []store.Progress           { return c.node.Progress() }
func (c *Check) newID() uint64                        { return c.Env.Random() | 1 }
func (c *Check) forget()                              { c.epoch++ }

// ask takes the answer of a new store on the same member too. It has no positions and vouches
// for nothing, and nobody else can speak for the old one.
func (c *Check) ask(to roster.StoreID, q Question) {
	if at, ok := c.askedAt[sent{to, q}]; ok && c.Now-at < askEvery {
		return
	}
	maps.DeleteFunc(c.askedAt, func(_ sent, at loop.Tick) bool { return c.Now-at >= askEvery })
	c.askedAt[sent{to, q}] = c.Now
	name, epoch := c.name(to), c.epoch
	c.node.Ask(to, q, func(by roster.Member, a Answer) {
		if by.Name == name && c.epoch == epoch && !c.Stopping {
			c.noteSaving(to, a.Saving)
			c.rules.heard(to, q, a)
			c.checkDisk()
		}
	})
}

func (c *Check) save(r record) {
	c.node.Progress() // For the entries that Raft has yet to hand to the log.
	c.Store.WAL.Append(nil, []wal.Value{store.FenceValue(codec.Append(nil, r))}, func(wal.Mark, []wal.Location) { c.Post(c.rules.saved) })
}
