package observe

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

// Invariant: what the judge takes of a window, and the paths that it keeps, are bounded for each service and in all. What it gives up
// depends only on the services' sizes, so it is the same on every node, however the rows are sharded. journal/bounds-of-the-judge.md has the reasons.

// A bound limits the sizes of services.
type bound struct{ all, each int }

// pathBound is for a window's weights, and for a state's paths. It is a variable for tests.
var pathBound = bound{all: 2_000_000, each: 300_000}

// A service with fewPaths or fewer is never cut down, whatever the others have.
const fewPaths = 16

// A tally sums the sizes of services by class. Those of one class differ by less than a factor of two.
type tally [bits.UintSize + 1]int

func classOf(size int) int { return bits.Len(uint(size)) }

func (t *tally) add(size int) { t[classOf(size)] += size }

// crowded returns which sizes to cut down, if that takes away one part in so many. It takes the classes that have the most in all,
// so a mesh goes before one service that is larger than any of the mesh's.
func (t tally) crowded(within bound, oneIn int) func(size int) bool {
	surplus, cut := -within.all, [len(t)]bool{}
	for _, sum := range t {
		surplus += sum
	}
	clear(t[:classOf(fewPaths)])
	for most := slices.Max(t[:]); surplus > 0 && most > 0; most = slices.Max(t[:]) {
		class := slices.Index(t[:], most)
		cut[class], t[class], surplus = true, 0, surplus-most/oneIn
	}
	return func(size int) bool { return size > within.each || size > fewPaths && cut[classOf(size)] }
}

// crowded returns which counts of paths the next step must halve.
func (b *State) crowded() func(paths int) bool {
	var t tally
	for _, s := range b.services {
		t.add(s.State.Paths)
	}
	return t.crowded(pathBound, 2)
}

// victimBound is for the outages that go on, and for those that end together. Each view has them, and must fit in a frame. It is a variable for tests.
var victimBound = bound{all: 320_000, each: 320_000}

// nameFewer keeps some records' victims within that, and returns the time of each service for which it has summed some.
func nameFewer(records []outage.Record, end hop.Window) map[Name]Doubt {
	var t tally
	for i := range records {
		t.add(len(records[i].Victims))
	}
	crowded, doubts := t.crowded(victimBound, 1), map[Name]Doubt{}
	for i := range records {
		if r := &records[i]; crowded(len(r.Victims)) {
			name := Name{Service: r.Service, Region: r.Region}
			doubts[name] = Doubt{From: min(r.Since, cmp.Or(doubts[name].From, r.Since)), To: end}
			r.NameOnly(fewPaths)
		}
	}
	return doubts
}

// boundEnded is nameFewer for a new state's outages that have ended.
func (b *State) boundEnded() {
	doubts := nameFewer(b.ended, b.end)
	for i := 0; len(doubts) > 0 && i < len(b.services); i++ {
		if d, has := doubts[b.services[i].Name]; has {
			b.services[i].judged = b.services[i].doubting(d)
		}
	}
}

// makeRoom halves the paths of a service that is crowded, and notes whether it may have new ones.
func (t *stepping) makeRoom(s service) service {
	if t.full = false; !t.crowded(s.State.Paths) {
		return s
	}
	var state outage.State
	state, t.full = t.packer.Unpack(&s.State).Halved()
	s.judged = s.with(t.packer.Pack(&state))
	return s
}

// with returns a copy that has another state.
func (s *judged) with(state outage.Packed) *judged {
	return &judged{Name: s.Name, State: state, Trace: s.Trace, Many: s.Many, Last: s.Last, CoarseBefore: s.CoarseBefore, Doubts: s.Doubts}
}

// dearBytes is a variable for tests.
var dearBytes = 8 << 20

// IsDear reports whether the state shares so little with the one before that a chain can't keep one for each window.
func (b *State) IsDear() bool { return b != nil && b.unshared > dearBytes }

// Beyond manyServices a state forgets idle ones that hold no address, and beyond five times that any idle ones. It is a variable for tests.
var manyServices = 50_000

// idleAfter is how long a service must have had no call for that, and how often it is done.
const idleAfter = 10 * history.Minute

// forgetIdlest keeps a new state's services within bounds. It goes by the windows that have calls, since replicas cut the others differently.
func (b *State) forgetIdlest(in *Input, before *State) {
	if len(b.services) <= manyServices || in.Finality != outage.Final || in.count == 0 || before.lastCall()/idleAfter == in.At/idleAfter {
		return
	}
	var idle []*service
	for i := range b.services {
		if s := &b.services[i]; s.State.Live == nil && s.screen == nil && in.At-s.Last > idleAfter {
			idle = append(idle, s)
		}
	}
	slices.SortStableFunc(idle, func(s, t *service) int { return cmp.Compare(s.Last, t.Last) })
	left, t := len(b.services), new(stepping)
	forget := func(beyond int, may func(Name) bool) {
		for i := 0; i < len(idle) && left > beyond; i++ {
			if s := idle[i]; s.judged != nil && may(s.Name) {
				s.judged, left = nil, left-1
			}
		}
	}
	forget(manyServices, func(name Name) bool { return t.lacksAddress(in, party{Name: name, Idle: true}) })
	forget(5*manyServices, func(Name) bool { return true })
	b.services = slices.DeleteFunc(b.services, func(s service) bool { return s.judged == nil })
}

// lastCall returns the latest window in which any service had one.
func (b *State) lastCall() (last hop.Window) {
	for _, s := range b.services {
		last = max(last, s.Last)
	}
	return last
}
