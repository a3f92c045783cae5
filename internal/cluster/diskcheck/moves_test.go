package diskcheck

import (
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// The search of moves has four members, or more, and two groups. It takes the real rules of one node, A,
// with a fence against its peer B, through every order of these events:
//
//   - A group is placed anew, with any member in the place of any other, up to a bound.
//   - A group takes a step towards its placement, or its leader's report reaches the roster.
//   - A opens or drops a copy, or ticks while it misses or hears B. A keeper answers it.
//   - A's disk is imaged, and later A and B commit a write that no other node has.
//
// The write is lost if A, started on that image, passes its check while B is silent. The other search has
// the orders of messages and syncs, so here they take no time, and every member vouches for a fence until
// it is asked to stop. A learns the newest view from its witnesses.
type moves struct {
	starts  [][2]set // Where the groups are at first.
	members set
	// These plant faults. One promotes a learner that the roster has not heard of.
	unlisted bool
	standing func(*Check, fence) []roster.StoreID

	checks map[scene]*Check
}

// A set has a bit for each member, or for each group.
type set uint8

const (
	nodeA, nodeB roster.StoreID = 1, 2
	bothNodes    set            = 0b11
	fourNodes    set            = 0b1111
)

func one(id roster.StoreID) set { return 1 << (id - 1) }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }

func (s set) stores() (ids []roster.StoreID) {
	for id := roster.StoreID(1); one(id) <= s; id++ {
		if s&one(id) != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

func (s set) String() string {
	var names []byte
	for _, id := range s.stores() {
		names = append(names, 'A'+byte(id-1))
	}
	return string(names)
}

// A placed group is as the roster has it.
type placed struct {
	replicas, voters, learners set
	changed, votersSince       uint8
}

// A scene is all that A's rules read: the roster, and the groups of which its disk has a copy.
type scene struct {
	groups [2]placed
	copies set
}

type world struct {
	scene
	voters [2]set // The groups' own, which the roster hears of later.
	joint  [2]set // The two of those that swap a vote in one change.
	going  [2]set // The one of them that loses it.
	moves  uint8  // That are left.

	fenced, lifting     bool
	fenceView           uint8 // 0 while there is no fence.
	vouching, withdrawn set

	imaged      bool
	imageView   uint8
	imageCopies set
	owed        set // The groups with a write that the image lacks, and only B has.
}

// bothSuffice reports whether A and B are a quorum of a group.
func (w *world) bothSuffice(i int) bool {
	return w.voters[i]&bothNodes == bothNodes && w.voters[i].size() <= roster.Copies || w.voters[i]&^w.joint[i] == bothNodes
}

// tidy numbers the views from 1, since only their order counts, and returns the next.
func (w *world) tidy() uint8 {
	views := []*uint8{&w.fenceView, &w.imageView, &w.groups[0].changed, &w.groups[0].votersSince, &w.groups[1].changed, &w.groups[1].votersSince}
	var used uint
	for _, v := range views {
		used |= 1 << *v &^ 1
	}
	for _, v := range views {
		*v = uint8(bits.OnesCount(used & (2<<*v - 1)))
	}
	return uint8(bits.OnesCount(used)) + 1
}

func (m *moves) check(s scene) *Check {
	if m.checks[s] != nil {
		return m.checks[s]
	}
	c := &Check{Loop: &loop.Loop{View: new(roster.View), Store: store.New(nodeA)}}
	for _, id := range m.members.stores() {
		c.View.Members = append(c.View.Members, roster.Member{ID: roster.NodeID(id), Store: id, Silent: id == nodeB})
	}
	for i, g := range s.groups {
		p := roster.Placement{ID: roster.GroupID{Kind: 1, N: uint16(i)}, Changed: uint64(g.changed), VotersSince: uint64(g.votersSince)}
		p.Voters, p.Learners = g.voters.stores(), g.learners.stores()
		for _, id := range g.replicas.stores() {
			p.Replicas = append(p.Replicas, roster.NodeID(id))
		}
		if c.View.Groups = append(c.View.Groups, p); s.copies&(1<<i) != 0 {
			c.Store.Group(p.ID).Log.Reset(theWrite)
		}
	}
	m.checks[s] = c
	return c
}

// A mover is A's env: a real Check, without its clock, disk and network.
type mover struct {
	*Check
	search *moves
	hearsB bool
	asked  []envelope
}

func (m *moves) start(s scene, fenceView uint8) *mover {
	var r record
	if fenceView != 0 {
		r.Fence = fence{ID: 1, Out: nodeB, View: uint64(fenceView)}
	}
	a := &mover{Check: m.check(s), search: m}
	a.rules = newProtocol(a, r)
	return a
}

func (a *mover) standing(f fence) []roster.StoreID {
	if a.search.standing != nil {
		return a.search.standing(a.Check, f)
	}
	return a.Check.standing(f)
}

func (a *mover) presence(id roster.StoreID) Presence {
	if id == nodeB && !a.hearsB {
		return Gone
	}
	return Here
}

func (a *mover) gone() []roster.StoreID {
	return slices.DeleteFunc(a.search.members.stores(), func(id roster.StoreID) bool { return a.presence(id) != Gone })
}

func (a *mover) ask(to roster.StoreID, q Question) { a.asked = append(a.asked, envelope{to, q}) }
func (a *mover) newID() uint64                     { return 1 }
func (a *mover) forget()                           {}
func (a *mover) save(record)                       {}

// passes reports whether A passes its check on the image, with answers from all but B. The first
// other voter of each group believes that it leads.
func (m *moves) passes(w world) bool {
	a := m.start(scene{w.groups, w.imageCopies}, w.imageView)
	a.rules.step()
	for ; len(a.asked) > 0 && !a.rules.passed; a.asked = a.asked[1:] {
		to, q := a.asked[0].to, a.asked[0].message.(Question)
		if to == nodeB || a.rules.survey.reports[to].round >= q.Round {
			continue
		}
		answer := Answer{Vouched: uint64((w.vouching & one(to)).size())}
		for i, voters := range w.voters {
			at := store.Progress{Group: a.View.Groups[i].ID, Term: 1}
			if slices.Index((voters&^bothNodes).stores(), to) == 0 && w.joint[i] == 0 {
				at.Voters = voters.stores()
			}
			answer.Positions = append(answer.Positions, at)
		}
		a.rules.heard(to, q, answer)
	}
	return a.rules.passed
}

// tick steps A's rules, and has each keeper that they ask to withdraw do so, or not.
func (m *moves) tick(w world, hearsB bool, yield func(world, string, ...any)) {
	a := m.start(w.scene, w.fenceView)
	if a.hearsB, a.rules.passed = hearsB, true; w.lifting {
		a.rules.withdrawn = map[roster.StoreID]bool{}
		for _, k := range w.withdrawn.stores() {
			a.rules.withdrawn[k] = true
		}
	}
	a.rules.step()
	if w.fenceView, w.lifting = uint8(a.rules.record.Fence.View), a.rules.withdrawn != nil; !w.fenced && w.fenceView != 0 {
		w.fenced, w.vouching = true, m.members&^bothNodes
	}
	if !w.lifting {
		w.withdrawn = 0
	}
	yield(w, "A ticks, hearing B: %v. Its fence is up: %v", hearsB, w.fenceView != 0)
	for _, e := range a.asked {
		if next := w; w.lifting {
			next.vouching, next.withdrawn = w.vouching&^one(e.to), w.withdrawn|one(e.to)
			yield(next, "%v stops vouching", one(e.to))
		}
	}
}

func (m *moves) successors(w world, yield func(world, string, ...any)) {
	if w.fenced && w.fenceView == 0 && w.imageView == 0 {
		return // An image without the fence is no better for one that came and went.
	}
	if w.fenceView != 0 || !w.fenced && !w.imaged {
		m.tick(w, false, yield)
		m.tick(w, true, yield)
	}
	if next := w; !w.imaged && !w.lifting {
		next.imaged, next.imageView, next.imageCopies = true, w.fenceView, w.copies
		yield(next, "A's disk is imaged")
	}
	for i, g := range w.groups {
		bit := set(1) << i
		if next := w; w.imaged && w.fenceView == 0 && w.copies&bit != 0 && w.bothSuffice(i) {
			next.owed |= bit
			yield(next, "A and B commit a write to group %d", i)
		}
		wanted := (g.replicas|g.voters|g.learners)&one(nodeA) != 0
		if next := w; wanted != (w.copies&bit != 0) && (wanted || g.voters == g.replicas && g.learners == 0) {
			next.copies ^= bit
			yield(next, "A has a copy of group %d: %v", i, wanted)
		}
		m.move(w, i, yield)
	}
}

// move stands in for the roster, and for a leader's changes of its group.
func (m *moves) move(w world, i int, yield func(world, string, ...any)) {
	g, voters, view := w.groups[i], w.voters[i], w.tidy()
	for _, from := range g.replicas.stores() {
		for _, to := range (m.members &^ g.replicas).stores() {
			if next := w; w.moves > 0 {
				next.moves--
				next.groups[i].replicas, next.groups[i].changed = g.replicas^one(from)^one(to), view
				yield(next, "group %d is placed on %v", i, next.groups[i].replicas)
			}
		}
	}
	next := w
	if next.groups[i].voters, next.groups[i].learners = voters, g.replicas&^voters; voters != g.voters {
		next.groups[i].votersSince = view
	}
	yield(next, "group %d reports", i)

	if w.joint[i] != 0 {
		next := w
		if next.voters[i], next.joint[i], next.going[i] = voters^w.going[i], 0, 0; !w.bothSuffice(i) {
			next.owed &^= 1 << i
		}
		yield(next, "group %d ends its joint change with the voters %v", i, next.voters[i])
		return
	}
	ready := g.replicas &^ voters
	if !m.unlisted {
		ready &= g.learners
	}
	if w.copies&(1<<i) == 0 {
		ready &^= one(nodeA)
	}
	for _, in := range ready.stores() {
		for _, out := range (voters &^ g.replicas).stores() {
			next := w
			next.voters[i], next.joint[i], next.going[i] = voters|one(in), one(in)|one(out), one(out)
			yield(next, "group %d swaps %v for %v in a joint change", i, one(out), one(in))
		}
	}
	changes := ready
	if voters.size() > roster.Copies {
		changes |= voters &^ g.replicas
	}
	for _, id := range changes.stores() {
		next := w
		// A third node has the write once it has helped to commit a change.
		if next.voters[i] ^= one(id); voters.size() > roster.Copies {
			next.owed &^= 1 << i
		}
		yield(next, "group %d has the voters %v", i, next.voters[i])
	}
}

// loss returns a shortest way to lose the write, or "", and how many states it went through.
func (m *moves) loss(bound uint8) (story string, states int) {
	m.checks = map[scene]*Check{}
	var queue []world
	parents := map[world]world{}
	for _, start := range m.starts {
		w := world{voters: start, moves: bound}
		for i, s := range start {
			w.groups[i], w.copies = placed{s, s, 0, 1, 1}, w.copies|(s&one(nodeA))<<i
		}
		queue, parents[w] = append(queue, w), w
	}
	for ; len(queue) > 0; queue = queue[1:] {
		from := queue[0]
		if from.owed != 0 && m.passes(from) {
			return m.story(from, parents), len(parents)
		}
		m.successors(from, func(to world, _ string, _ ...any) {
			to.tidy()
			if _, seen := parents[to]; !seen {
				queue, parents[to] = append(queue, to), from
			}
		})
	}
	return "", len(parents)
}

func (m *moves) story(w world, parents map[world]world) string {
	var lines []string
	for ; parents[w] != w; w = parents[w] {
		line := ""
		m.successors(parents[w], func(to world, format string, args ...any) {
			if to.tidy(); to == w && line == "" {
				line = fmt.Sprintf(format, args...)
			}
		})
		lines = append(lines, line)
	}
	lines = append(lines, fmt.Sprint("the groups are on ", w.voters))
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

// oneStart has both nodes in one group, and A alone in the other.
var oneStart = [][2]set{{0b0111, 0b1101}}

// everyStart leaves out those that differ only in the names of the groups, or of members other than A and B.
func everyStart(members set) (starts [][2]set) {
	for _, first := range []set{0b0111, 0b1101, 0b1110} {
		for second := range members {
			if second.size() == roster.Copies && second&bothNodes <= first&bothNodes {
				starts = append(starts, [2]set{first, second})
			}
		}
	}
	return starts
}

func TestNoOrderOfEventsLosesAWriteAcrossMoves(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := &moves{starts: oneStart, members: 1<<*moveMembers - 1}
	if thorough() {
		m.starts = everyStart(m.members)
	}
	story, states := m.loss(uint8(*moveBound))
	if story != "" {
		t.Fatalf("the write is lost after:\n%s", story)
	}
	t.Logf("%d states", states)
}

// anyUnchangedGroup let the holders of a copy that lingers vouch alone after a move.
func anyUnchangedGroup(c *Check, f fence) (stores []roster.StoreID) {
	for _, p := range c.shared(f.Out) {
		if slices.Contains(p.Voters, c.Store.ID) && slices.Contains(p.Voters, f.Out) && p.VotersSince <= f.View {
			stores = append(stores, p.Voters...)
		} else if p.Changed <= f.View {
			stores = append(stores, c.holders(p)...)
		}
	}
	return c.peersBut(f.Out, stores)
}

func TestTheSearchOfMovesFindsPlantedFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, m := range map[string]*moves{
		"a lingering copy":  {starts: oneStart, members: fourNodes, standing: anyUnchangedGroup},
		"an unlisted voter": {starts: [][2]set{{0b1101, 0b1110}}, members: fourNodes, unlisted: true},
	} {
		story, states := m.loss(2)
		if story == "" {
			t.Fatalf("%s: no loss in %d states", name, states)
		}
		t.Logf("%s: lost after %d states:\n%s", name, states, story)
	}
}

var (
	moveBound   = flag.Int("moves", 2, "how many times groups are placed anew in the search of moves")
	moveMembers = flag.Int("members", 4, "how many members the search of moves has")
)
