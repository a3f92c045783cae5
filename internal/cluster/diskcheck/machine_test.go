package diskcheck

import (
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// rules are one opening of a node's store. Their state, messages and records must print in full.
type rules interface {
	fmt.Stringer
	step()
	answer(from roster.StoreID, q any) any
	heard(from roster.StoreID, q, a any)
	saved()
	status() status
}

type status struct {
	running bool
	floor   bool           // It votes only for a log that has the write.
	out     roster.StoreID // Whose Raft messages it drops.
}

// A ruleset starts a node's rules from its saved record, which is nil on a disk that has none.
type ruleset func(m *machine, record any) rules

// current are the rules that a node runs.
type current struct{ *protocol }

func currentRules(m *machine, saved any) rules {
	found, _ := saved.(record)
	p := newProtocol(m, found)
	if m.boot == 0 {
		p.pass()
	}
	return current{p}
}

func (c current) answer(from roster.StoreID, q any) any { return c.protocol.answer(from, q.(Question)) }
func (c current) heard(from roster.StoreID, q, a any) {
	c.protocol.heard(from, q.(Question), a.(Answer))
}
func (c current) status() status { return status{c.passed, len(c.floors) > 0, c.out} }

func (c current) String() string {
	p := *c.protocol
	p.env, p.terms = nil, nil
	return fmt.Sprint(p, p.withdrawn == nil)
}

// The three nodes hold one group, whose log either has the one write or is empty.
var (
	nodes    = []roster.StoreID{1, 2, 3}
	theGroup = roster.GroupID{Kind: 1}
	theWrite = store.Position{Term: 1, Index: 1}
)

// A disk is what would outlast a power cut.
type disk struct {
	written bool
	record  any
}

// A machine is a node around its rules, and their env.
type machine struct {
	self  roster.StoreID
	boot  uint8 // 0 for a new store.
	rules rules
	disk  disk
	queue []disk // What the disk will hold after each of the syncs to come.

	// What the present input tells the rules, and what they did.
	in     input
	asked  []envelope
	forgot bool
}

type envelope struct {
	to      roster.StoreID
	message any
}

func (m *machine) memory() disk {
	if len(m.queue) > 0 {
		return m.queue[len(m.queue)-1]
	}
	return m.disk
}

func (m *machine) witnesses() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n roster.StoreID) bool { return n == m.self })
}

func (m *machine) keepers(out roster.StoreID) ([]roster.StoreID, uint64) {
	return []roster.StoreID{1 + 2 + 3 - m.self - out}, 0
}

func (m *machine) standing(f fence) []roster.StoreID {
	keepers, _ := m.keepers(f.Out)
	return keepers
}

func (m *machine) presence(peer roster.StoreID) Presence {
	switch {
	case m.in.kind != inHear && m.in.kind != inMiss:
		return Unknown
	case m.in.kind == inMiss && peer == roster.StoreID(m.in.peer):
		return Gone
	}
	return Here
}

func (m *machine) gone() []roster.StoreID {
	return slices.DeleteFunc(slices.Clone(nodes), func(n roster.StoreID) bool { return m.presence(n) != Gone })
}

func (m *machine) last(roster.GroupID) store.Position {
	if m.memory().written {
		return theWrite
	}
	return store.Position{}
}

func (m *machine) progress() []store.Progress {
	return []store.Progress{{Group: theGroup, Last: m.last(theGroup)}}
}

func (m *machine) groups() []roster.GroupID          { return []roster.GroupID{theGroup} }
func (m *machine) newID() uint64                     { return uint64(m.in.a) }
func (m *machine) ask(to roster.StoreID, q Question) { m.asked = append(m.asked, envelope{to, q}) }
func (m *machine) forget()                           { m.forgot, m.asked = true, nil }
func (m *machine) save(r record)                     { m.write(r) }
func (m *machine) write(record any)                  { m.queue = append(m.queue, disk{m.memory().written, record}) }

// An input is one thing that happens to a node. A and b are numbers that a library gave out.
type input struct {
	kind, peer uint8
	a, b       uint16
}

const (
	inBoot     = iota // As node peer, from disk a, for the b-th time.
	inTick            // With no news of any peer.
	inHear            // A tick after hearing from both peers.
	inMiss            // A tick with peer gone. A new fence has the ID a.
	inQuestion        // Message a, from peer.
	inAnswer          // Message b, from peer, to question a.
	inWrite
	inSync
)

// A library numbers the values that it is shown, from 1, by how they print.
type library[T any] struct {
	numbers map[string]int
	values  []T
}

func (l *library[T]) number(key string, v T) int {
	if l.numbers == nil {
		l.numbers, l.values = map[string]int{}, make([]T, 1)
	}
	if l.numbers[key] == 0 {
		l.numbers[key], l.values = len(l.values), append(l.values, v)
	}
	return l.numbers[key]
}

func (l *library[T]) short(v T) uint16 {
	n := l.number(fmt.Sprintf("%+v", v), v)
	if n > 1<<16-1 {
		panic("too many values")
	}
	return uint16(n)
}

// A local is one state of a machine, with a way to it and what is known of the ways on.
type local struct {
	status
	history         []input
	disk            uint16
	written, synced bool
	queued          int
	outcomes        map[input]*outcome
}

type outcome struct {
	next   int32
	asked  []request
	answer uint16
	forgot bool
}

type request struct {
	to       uint8
	question uint16
}

// An automaton runs the rules once for each state of a machine and each input, so that the
// search, which meets them again and again, need only look them up.
type automaton struct {
	start    ruleset
	locals   library[*local]
	disks    library[disk]
	messages library[any]
}

func newAutomaton(start ruleset) *automaton {
	a := &automaton{start: start}
	a.locals.number("off", &local{outcomes: map[input]*outcome{}})
	return a
}

// off is the state from which machines boot.
const off = 1

func (a *automaton) run(from int32, in input) *outcome {
	l := a.locals.values[from]
	if o := l.outcomes[in]; o != nil {
		return o
	}
	m, o, history := new(machine), new(outcome), append(slices.Clone(l.history), in)
	for _, in := range history {
		o.answer = a.apply(m, in)
	}
	for _, e := range m.asked {
		o.asked = append(o.asked, request{uint8(e.to), a.messages.short(e.message)})
	}
	o.forgot = m.forgot
	o.next = int32(a.locals.number(fmt.Sprint(m.self, m.rules.String(), m.disk, m.queue), &local{
		m.rules.status(), history, a.disks.short(m.disk), m.memory().written, m.disk.written, len(m.queue), map[input]*outcome{},
	}))
	l.outcomes[in] = o
	return o
}

func (a *automaton) apply(m *machine, in input) (answer uint16) {
	m.in, m.asked, m.forgot = in, nil, false
	switch peer := roster.StoreID(in.peer); in.kind {
	case inBoot:
		m.self, m.disk, m.boot = peer, a.disks.values[in.a], uint8(in.b)
		m.rules = a.start(m, m.disk.record)
	case inTick, inHear, inMiss:
		m.rules.step()
	case inQuestion:
		return a.messages.short(m.rules.answer(peer, a.messages.values[in.a]))
	case inAnswer:
		m.rules.heard(peer, a.messages.values[in.a], a.messages.values[in.b])
	case inWrite:
		m.queue = append(m.queue, disk{true, m.memory().record})
	case inSync:
		isRecord := m.queue[0].written == m.disk.written
		if m.disk, m.queue = m.queue[0], m.queue[1:]; isRecord {
			m.rules.saved()
		}
	}
	return 0
}
