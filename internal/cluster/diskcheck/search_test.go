package diskcheck

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// The search takes three nodes through every order of these events, up to some bounds:
//
//   - A node ticks, believing anything about its peers, and one of its questions is lost, or
//     answered, or has its answer lost. A question or an answer may also be delayed past any other
//     events, restarts included, and a delayed question may arrive many times.
//   - The oldest write that a disk has been given becomes durable.
//   - A node loses power and starts again, on its disk or on any earlier image of that. Only one
//     node has an old disk at a time: until it runs, has reached its floor, and has synced.
//   - Node A, as leader, takes one write. The others take it, sync it and acknowledge it. Two
//     acknowledgements commit it, even if neither is A's own. Once A has restarted, anyone passes it on.
//
// The write is lost if it was committed, and two nodes that lack it could elect each other.
// Nothing is assumed of the marks in frames, which in a real node catch most old disks sooner.
type bounds struct {
	restarts int
	oldDisks string // The nodes whose disks may be old at some of those restarts, in order, such as "AB". B and C are alike.
	fences   int    // Put up by all nodes together.
	out      string // The nodes that may be fenced off.
	delayed  int    // Messages at a time, up to 2.
}

// unsyncedMax bounds the writes that wait for one disk.
const unsyncedMax = 3

const leader = 0

type state struct {
	nodes   [3]int32
	images  [3]uint16 // The disks that each node has had, while one may yet come back.
	delayed [2]delayed

	proposed, deposed, committed bool
	acked, counted               uint8 // A bit for each node, while the leader waits.

	old                uint8 // One more than the node with an old disk.
	restarts, oldDisks uint8
	fences             [3]uint8
}

// A delayed message is a question or, if that has been answered, its answer.
type delayed struct {
	from, to         uint8
	question, answer uint16
	unwanted         bool // The asker will ignore the answer.
}

// An event says how one state led to another.
type event struct {
	what        string
	node, other uint8
	a, b        uint16
	image       uint16
}

type search struct {
	bounds
	*automaton
	imageSets library[[]uint16]
	withImage map[[2]uint16]uint16

	seen    map[uint64]struct{} // By hash. With 10^8 states, two share one in one search of 4,000.
	states  []state             // In the order of their distance from the start.
	parents []int32
}

func newSearch(rules ruleset, b bounds) *search {
	s := &search{bounds: b, automaton: newAutomaton(rules), withImage: map[[2]uint16]uint16{}, seen: map[uint64]struct{}{}}
	s.imageSets.short(nil)
	var start state
	for n := range uint8(3) {
		s.boot(&start, n, s.disks.short(disk{}))
		s.give(&start, n, input{kind: inTick})
	}
	s.add(start, -1)
	return s
}

// find returns a shortest way to a bad state, or "". It goes no further from a state that is an end.
func (s *search) find(bad, end func(state) bool) string {
	for i := 0; i != len(s.states); i++ { // They grow meanwhile.
		from := s.states[i]
		if bad(from) {
			return s.story(i) + "."
		}
		if end(from) {
			continue
		}
		s.successors(from, func(to state, _ event) {
			if to != from && max(s.local(to, 0).queued, s.local(to, 1).queued, s.local(to, 2).queued) <= unsyncedMax {
				s.add(to, i)
			}
		})
	}
	return ""
}

// loss finds a way to lose the write.
func (s *search) loss() string { return s.find(s.lost, s.safe) }

// stuck finds a way to a state from which the nodes don't recover once the faults end.
func (s *search) stuck() string {
	tried := map[[3]int32]bool{}
	return s.find(func(st state) bool {
		known := tried[st.nodes]
		tried[st.nodes] = true
		return !known && !s.recovers(state{nodes: st.nodes, restarts: uint8(s.restarts), proposed: true, deposed: true})
	}, func(state) bool { return false })
}

var seed = maphash.MakeSeed()

func (s *search) add(st state, parent int) {
	hash := maphash.Comparable(seed, st)
	if _, ok := s.seen[hash]; !ok {
		s.seen[hash], s.states, s.parents = struct{}{}, append(s.states, st), append(s.parents, int32(parent))
	}
}

func (s *search) local(st state, n uint8) *local { return s.locals.values[st.nodes[n]] }

func (s *search) listens(st state, n, to uint8) bool {
	l := s.local(st, n)
	return l.running && l.out != roster.StoreID(to+1)
}

func (s *search) lost(st state) bool {
	forgot := func(n, other uint8) bool {
		return s.listens(st, n, other) && !s.local(st, n).written && !s.local(st, n).floor
	}
	for n := range uint8(3) {
		if other := (n + 1) % 3; st.committed && forgot(n, other) && forgot(other, n) {
			return true
		}
	}
	return false
}

// give has a node take an input.
func (s *search) give(st *state, n uint8, in input) *outcome {
	o := s.run(st.nodes[n], in)
	st.nodes[n] = o.next
	l := s.local(*st, n)
	if st.old == n+1 && l.running && !l.floor && l.queued == 0 {
		st.old = 0
	}
	for i, d := range st.delayed {
		if d.question != 0 && d.from == n && (o.forgot || in.kind == inBoot) {
			if st.delayed[i].unwanted = true; d.answer != 0 {
				st.delayed[i] = delayed{}
			}
		}
	}
	if in.kind == inSync || in.kind == inBoot {
		s.noteImage(st, n, l.disk)
	}
	return o
}

func (s *search) noteImage(st *state, n uint8, image uint16) {
	if !s.mayAge(*st) {
		st.images = [3]uint16{}
	}
	if !s.mayAge(*st) || !strings.Contains(s.oldDisks[st.oldDisks:], "ABC"[n:n+1]) {
		st.images[n] = 0
		return
	}
	key := [2]uint16{st.images[n], image}
	if s.withImage[key] == 0 {
		set := append(slices.Clone(s.imageSets.values[key[0]]), image)
		slices.Sort(set)
		s.withImage[key] = s.imageSets.short(slices.Compact(set))
	}
	st.images[n] = s.withImage[key]
}

func (s *search) boot(st *state, n uint8, image uint16) {
	st.nodes[n] = off
	s.give(st, n, input{inBoot, n + 1, image, uint16(st.restarts)})
}

func (s *search) successors(st state, each func(state, event)) {
	yield := func(to state, e event) {
		s.count(&to)
		each(to, e)
	}
	for n := range uint8(3) {
		s.tick(st, n, input{kind: inTick}, "ticks", yield)
		if l := s.local(st, n); l.running && l.out != 0 {
			s.tick(st, n, input{kind: inHear}, "hears both peers", yield)
		} else if l.running && int(st.fences[0]+st.fences[1]+st.fences[2]) < s.fences {
			next := st
			next.fences[n]++
			for _, gone := range []uint8{(n + 1) % 3, (n + 2) % 3} {
				if strings.IndexByte(s.out, 'A'+gone) >= 0 {
					s.tick(next, n, input{inMiss, gone + 1, uint16(next.fences[n]), 0}, [...]string{"misses A", "misses B", "misses C"}[gone], yield)
				}
			}
		}
		s.replicate(st, n, yield)
		s.restart(st, n, yield)
	}
	for i, d := range st.delayed {
		if d.question == 0 {
			continue
		}
		rest := st
		rest.delayed = [2]delayed{st.delayed[1-i]}
		yield(rest, event{"has a delayed message lost", d.from, d.to, d.question, d.answer, 0})
		s.deliver(rest, d, "at last", yield)
		if d.answer == 0 {
			s.deliver(st, d, "at last, and will again", yield)
		}
	}
}

func (s *search) tick(st state, n uint8, in input, what string, yield func(state, event)) {
	o := s.give(&st, n, in)
	yield(st, event{what: what, node: n, other: n})
	for _, r := range o.asked {
		d := delayed{from: n, to: r.to - 1, question: r.question}
		s.delay(st, d, event{what, n, d.to, d.question, 0, 0}, yield)
		s.deliver(st, d, what, yield)
	}
}

func (s *search) delay(st state, d delayed, e event, yield func(state, event)) {
	if i := slices.Index(st.delayed[:s.delayed], delayed{}); i >= 0 {
		st.delayed[i] = d
		e.what, e.other = "sends what is delayed", d.to
		yield(st, e)
	}
}

func (s *search) deliver(st state, d delayed, what string, yield func(state, event)) {
	if d.answer == 0 {
		d.answer = s.give(&st, d.to, input{inQuestion, d.from + 1, d.question, 0}).answer
		yield(st, event{what, d.from, d.to, d.question, 0, 0})
		if d.unwanted {
			return
		}
		s.delay(st, d, event{what, d.from, d.to, d.question, d.answer, 0}, yield)
	}
	s.give(&st, d.from, input{inAnswer, d.to + 1, d.question, d.answer})
	yield(st, event{what, d.from, d.to, d.question, d.answer, 0})
}

// replicate stands in for Raft and the disk.
func (s *search) replicate(st state, n uint8, yield func(state, event)) {
	l, waiting := s.local(st, n), !st.deposed && !st.committed
	if l.queued > 0 {
		next := st
		s.give(&next, n, input{kind: inSync})
		if waiting && !l.synced && s.local(next, n).synced {
			next.acked |= 1 << n
		}
		yield(next, event{what: "syncs", node: n, other: n})
	}
	offered := !st.proposed && n == leader && l.running
	for from := range uint8(3) {
		sender := s.local(st, from)
		offered = offered || (from == leader || st.deposed) && sender.running && sender.written && s.listens(st, n, from)
	}
	if offered && !l.written {
		next := st
		next.proposed = true
		s.give(&next, n, input{kind: inWrite})
		yield(next, event{what: "takes the write", node: n, other: n})
	}
}

// count has the leader count every acknowledgement that it will take. A later one commits no more.
func (s *search) count(st *state) {
	for n := range uint8(3) {
		if st.acked&(1<<n) != 0 && s.listens(*st, leader, n) {
			st.counted |= 1 << n
		}
	}
	if bits.OnesCount8(st.counted) >= 2 {
		st.committed, st.acked, st.counted = true, 0, 0
	}
}

// safe reports whether no rules could lose the write from here on: it can't be committed any
// more, or no disk has forgotten it and none will.
func (s *search) safe(st state) bool {
	var synced uint8
	for n := range uint8(3) {
		if s.local(st, n).synced {
			synced |= 1 << n
		}
	}
	forgotten := st.acked&^synced != 0 || st.committed && bits.OnesCount8(synced) < 2
	return st.deposed && !st.committed || !forgotten && !s.mayAge(st)
}

// mayAge reports whether the bounds allow another old disk.
func (s *search) mayAge(st state) bool {
	return int(st.oldDisks) < len(s.oldDisks) && int(st.restarts) < s.restarts
}

func (s *search) restart(st state, n uint8, yield func(state, event)) {
	if int(st.restarts) == s.restarts {
		return
	}
	st.restarts++
	if n == leader && st.proposed {
		st.deposed, st.acked, st.counted = true, 0, 0
	}
	own := s.local(st, n).disk
	if (st.old == 0 || st.old == n+1) && int(st.oldDisks) < len(s.oldDisks) && s.oldDisks[st.oldDisks] == 'A'+n {
		for _, image := range s.imageSets.values[st.images[n]] {
			if next := st; image != own {
				next.old, next.oldDisks = n+1, st.oldDisks+1
				s.boot(&next, n, image)
				yield(next, event{what: "restarts on an old disk", node: n, image: image})
			}
		}
	}
	s.boot(&st, n, own)
	yield(st, event{what: "restarts", node: n, other: n})
}

// story tells how the search came to a state.
func (s *search) story(i int) string {
	var lines []string
	for ; i > 0; i = int(s.parents[i]) {
		var e event
		s.successors(s.states[s.parents[i]], func(to state, how event) {
			if to == s.states[i] && e.what == "" {
				e = how
			}
		})
		line := fmt.Sprintf("%c %s", 'A'+e.node, e.what)
		if e.image != 0 {
			line += fmt.Sprintf(": %+v", s.disks.values[e.image])
		}
		if e.a != 0 {
			line += fmt.Sprintf(": asks %c %+v", 'A'+e.other, s.messages.values[e.a])
		}
		if e.b != 0 {
			line += fmt.Sprintf(", and is told %+v", s.messages.values[e.b])
		}
		lines = append(lines, line)
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

// recovers reports whether all nodes come to run, count each other and reach their floors.
func (s *search) recovers(st state) bool {
	for range 20 {
		well := true
		for n := range uint8(3) {
			for _, r := range s.give(&st, n, input{kind: inHear}).asked {
				answer := s.give(&st, r.to-1, input{inQuestion, n + 1, r.question, 0}).answer
				if s.give(&st, n, input{inAnswer, r.to, r.question, answer}).forgot {
					break
				}
			}
			s.replicate(st, n, func(next state, _ event) { st = next })
			well = well && s.local(st, n).status == status{running: true}
		}
		if well {
			return true
		}
	}
	return false
}
