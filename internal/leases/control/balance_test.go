package control

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// adopt has every taker receive its slots.
func (s *scenario) adopt() {
	for _, m := range s.Moving {
		s.logs[m.To].Adopted = m.ID
	}
}

// balance lets seconds pass in which each move takes one, and checks every plan.
func (s *scenario) balance(seconds int) {
	s.Helper()
	for range seconds {
		s.adopt()
		s.run(1)
		roles, slots := map[uint16]string{}, 0
		for _, m := range s.Moving {
			if roles[m.To] != "" || roles[m.From] == "taker" || slices.ContainsFunc(m.Slots, func(slot uint16) bool { return s.Slots[slot] != m.From }) {
				s.Fatalf("the plan is %+v", s.Moving)
			}
			roles[m.From], roles[m.To], slots = "giver", "taker", slots+len(m.Slots)
		}
		if slots > maxMoveSlots {
			s.Fatalf("%d slots move at once", slots)
		}
	}
}

// loaded returns an even cluster of that many nodes, each with about 1.5M flows a second.
func loaded(t *testing.T, nodes int) *scenario {
	s, rng := newScenario(t), rand.New(rand.NewPCG(uint64(nodes), 3))
	for slot := range s.rates {
		s.rates[slot] = int64(nodes) * (1200 + rng.Int64N(600))
	}
	s.grow(nodes)
	s.balance(120)
	s.wantEven(nodes)
	return s
}

// led returns the flows a second that each node leads.
func (s *scenario) led() map[uint32]int64 {
	byNode := map[uint32]int64{}
	for slot, log := range s.Slots {
		byNode[s.leaders[log].Node] += s.rates[slot] + idleRate
	}
	return byNode
}

// wantEven checks that so many nodes lead flows, and that none leads a tenth over the mean.
func (s *scenario) wantEven(nodes int) {
	s.Helper()
	byNode, total := s.led(), int64(0)
	for _, rate := range byNode {
		total += rate
	}
	for _, rate := range byNode {
		if len(byNode) != nodes || rate*int64(nodes)*10 > total*11 {
			s.Fatalf("after %d plans the nodes lead %v", s.Moves, byNode)
		}
	}
}

// inherit has a log's lead pass to the node of another.
func (s *scenario) inherit(log, heir int) { s.leaders[log] = Load{Node: s.leaders[heir].Node} }

func TestDeadNodesFlowsAreSpreadOverTheRestByOnePlan(t *testing.T) {
	s := loaded(t, 33)
	plans, before := s.Moves, *s.Slots
	s.inherit(5, 6)
	s.balance(3)
	s.wantEven(32)
	if s.balance(60); s.Moves != plans+1 {
		t.Errorf("it took %d plans", s.Moves-plans)
	}
	for slot, log := range before {
		if log == 6 && s.Slots[slot] != 6 {
			t.Errorf("slot %d left the heir's own log, whose probes were still connected", slot)
		}
	}
}

func TestLostZonesFlowsAreSpreadAndReturn(t *testing.T) {
	s := loaded(t, 30)
	for log := 0; log < 30; log += 3 {
		s.inherit(log, log+1)
	}
	s.balance(15)
	s.wantEven(20)
	for log := 0; log < 30; log += 3 {
		s.leaders[log] = Load{Node: uint32(log + 1)}
	}
	s.balance(30)
	s.wantEven(30)
}

func TestBusyProbesAreSpreadByTheirFlowsNotTheirNumber(t *testing.T) {
	s := newScenario(t)
	for slot := 0; slot < 36; slot += 3 { // All on log 0.
		s.rates[slot] = 200_000
	}
	s.balance(30)
	s.wantEven(3)
}

func TestNodeThatSpendsMoreCPUIsGivenFewerFlowsAndThenLeftAlone(t *testing.T) {
	s := loaded(t, 5)
	s.cost = func(node uint32, rate int64) float64 {
		others := map[uint32]float64{1: 0.7, 2: 3} // One leads a shard, and one is very slow.
		return max(others[node], 0.4) + float64(rate)/3e6
	}
	s.balance(120)
	plans, led := s.Moves, s.led()
	if s.balance(120); s.Moves != plans || led[2] > led[1] || led[1] > led[3] || led[2] < 800_000 || led[3] > 2_100_000 {
		t.Errorf("after %d plans the nodes lead %v, and then came %d more", plans, led, s.Moves-plans)
	}
}

func TestNodeThatIsShortOfCPUGivesUpPartOfItsFlowsAndGetsThemBack(t *testing.T) {
	s := loaded(t, 3)
	s.capacity = map[uint32]int64{1: 800_000}
	s.cost = func(node uint32, rate int64) float64 { return float64(min(rate, cmp.Or(s.capacity[node], rate))) / 2e6 }
	s.balance(15)
	if led := s.led(); led[1] > 800_000 || led[1] < 400_000 {
		t.Errorf("the nodes lead %v", led)
	}
	s.capacity[1] = 1
	if s.balance(60); s.led()[1] < 100_000 || s.led()[1] > 400_000 {
		t.Errorf("with no CPU at all on the first, the nodes lead %v", s.led())
	}
	s.capacity = map[uint32]int64{1: 1, 2: 1, 3: 1} // All are equally far behind.
	s.cost = func(_ uint32, rate int64) float64 { return float64(rate) / 2e6 }
	s.balance(180)
	s.wantEven(3)
}

func TestOneProbeTooBusyToShareDoesNotKeepSlotsMoving(t *testing.T) {
	s := newScenario(t)
	s.rates[0] = 2_000_000
	s.balance(60)
	plans := s.Moves
	if s.balance(120); s.Moves != plans || s.Slots[0] != 0 {
		t.Errorf("%d more plans, and the busy slot is on log %d", s.Moves-plans, s.Slots[0])
	}
}

func TestShortRestartUnderALightLoadMovesNothing(t *testing.T) {
	s := newScenario(t)
	for range 5 {
		s.inherit(0, 1)
		s.balance(15)
		s.leaders[0] = Load{Node: 1}
		s.balance(5)
	}
	if s.Moves != 0 {
		t.Errorf("%d plans", s.Moves)
	}
}

func TestRefusingLogIsGivenNoSlots(t *testing.T) {
	s := loaded(t, 5)
	before := *s.Slots
	s.inherit(0, 1)
	s.logs[2].Refusing = "the disk is nearly full"
	s.balance(20)
	for slot, log := range s.Slots {
		if log == 2 && before[slot] != 2 {
			t.Fatalf("it got slot %d", slot)
		}
	}
	if *s.Slots == before {
		t.Error("nor were the others")
	}
}

func TestPlanIsVoidIfClosingWentOnSinceItWasMade(t *testing.T) {
	s := newScenario(t)
	s.probes(0, 1, 1000)
	p := &plan{Moves: []SlotMove{{ID: 1, From: 0, To: 1, Slots: []uint16{0}}}, CloseBefore: s.CloseBefore}
	s.states("a", 900)
	s.want(900, 900)
	if s.beginMoves(p); len(s.Moving) > 0 {
		t.Error("it began, though its taker may not have closed those windows")
	}
}

func TestLogAddedBeforeTheFirstTickGetsNoSlotsForFree(t *testing.T) {
	s := &scenario{TB: t, core: newCore(lease.NewTable(nil, ""))}
	s.board = newBoard(&s.state)
	s.grow(4)
	if s.sendTick(); slices.Max(s.Slots[:]) != 2 || s.Active[3] {
		t.Errorf("the active logs are %v, and the slots start %v", s.Active, s.Slots[:8])
	}
}

func TestSlotsEvenOutOverNewLogsAndClosingWaitsForEachMove(t *testing.T) {
	for _, logs := range []int{4, 7, 64} {
		t.Run(fmt.Sprint("logs=", logs), func(t *testing.T) {
			s := newScenario(t)
			s.grow(logs)
			for range 8 * logs {
				s.states("a", s.now-100)
				s.probes(0, 1, s.now)
				if s.run(1); len(s.Moving) == 0 {
					continue
				}
				moves, slots, closed := s.Moving, *s.Slots, s.CloseBefore
				s.states("a", s.now-50)
				if s.run(1); s.CloseBefore != closed || *s.Slots != slots || len(s.Moving) != len(moves) {
					t.Fatal("something changed before the slots were adopted")
				}
				s.adopt()
				if s.run(1); len(s.Moving) > 0 || slots[moves[0].Slots[0]] != moves[0].From || s.Slots[moves[0].Slots[0]] != moves[0].To {
					t.Fatalf("moves %+v did not finish", moves)
				}
			}
			counts := make([]int, logs)
			for _, log := range s.Slots {
				counts[log]++
			}
			if slices.Min(counts) != wire.Slots/logs || slices.Max(counts) > wire.Slots/logs+1 || s.FinalBefore < sec(s.now-120) {
				t.Errorf("after %d plans the slots are %v, and final is %v at %v", s.Moves, counts, s.FinalBefore.UTC(), at(s.now))
			}
		})
	}
}
