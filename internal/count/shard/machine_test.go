package shard

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/wire"
)

type (
	flows     = map[hop.Key]int64
	hopCounts = map[hop.Key]hop.Count
)

func TestGhostEdgeIsUnconfirmedAndGoesWithItsCorrection(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(cart, checkout): 5})
	s.advance(day+100, day+100)
	s.count(day+120, flows{direct(cart, checkout): 2, direct(search, checkout): 3})
	q := callersOf(checkout, day+100, day+130)
	s.wantEdges(s.read(q).Edges, "cart > checkout 2 provisional=2 confirmed", "search > checkout 3 provisional=3")

	s.count(day+120, flows{direct(cart, checkout): 3, direct(search, checkout): -3})
	s.wantEdges(s.read(q).Edges, "cart > checkout 5 provisional=5 confirmed")
}

func TestLookBackEndsExactlyAnHourBeforeTheRange(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day+6, flows{direct(search, checkout): 1, hop.NewKey(gateway, plain(checkout), 0): 1})
	s.count(day+7, flows{direct(cart, checkout): 1, direct(payments, checkout): 1, hop.NewKey(proxy, plain(checkout), 0): 1})
	s.advance(day+365, day+365)
	s.count(day+370, flows{direct(cart, checkout): 1, direct(search, checkout): 1})

	part := s.read(callersOf(checkout, day+7+LookBack, day+400))
	s.wantEdges(part.Edges, "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1")
	if !slices.Equal(part.Vouched, []PairPath{{Pair: NewPair(payments, checkout)}}) || !slices.Equal(part.Relayers, []hop.ServiceID{proxyID}) {
		t.Fatalf("vouched for %v with relayers %v", part.Vouched, part.Relayers)
	}
}

func TestEdgesFollowACorrectionOfTheProxysOwnHop(t *testing.T) {
	s := newScenario(t, Config{})
	ghost := hop.NewKey(proxy, plain(payments), 0)
	s.count(day, flows{hop.NewKey(plain(cart), proxy, 443): 7, hop.NewKey(proxy, plain(checkout), 0): 6, ghost: 1})
	s.wantEdges(s.read(callersOf(proxyID, day, day+1)).Edges, "cart > proxy 7 provisional=7 unresolved")

	s.count(day, flows{ghost: -1, hop.NewKey(proxy, plain(checkout), 0): 1})
	s.wantEdges(s.read(callersOf(checkout, day, day+1)).Edges, "cart > proxy > checkout 7 provisional=7")
	s.wantEdges(s.read(callersOf(proxyID, day, day+1)).Through, "cart > proxy > checkout 7 provisional=7")
}

func TestLateRowsUseTheEvidenceOfASealedWindow(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{hop.NewKey(proxy, plain(checkout), 0): 1})
	s.advance(day+12, day+12)
	late := sortedRows(flows{hop.NewKey(plain(cart), proxy, 443): 4})
	s.step(hop.Delta{Window: day, Late: true, Rows: late}, hop.Delta{Window: day + 1, Late: true, Rows: late})

	part := s.read(callersOf(Any, day, day+12))
	s.wantEdges(part.Late, "cart > proxy > checkout 4", "cart > proxy 4 unresolved")
	if len(part.Edges) != 0 || part.Totals.Flows != 1 {
		t.Fatalf("late rows got into the totals: %+v", part)
	}
}

func TestStepsApplyOnceAndInOrder(t *testing.T) {
	s := newScenario(t, Config{})
	for i, c := range []struct{ send, applied uint64 }{{2, 0}, {1, 1}, {1, 1}, {3, 1}, {2, 2}} {
		step := hop.Step{Number: c.send, Deltas: []hop.Delta{{Window: day, Rows: sortedRows(flows{direct(cart, checkout): 1})}}}
		if got := s.a.apply(step); got != c.applied {
			t.Fatalf("send %d: step %d leaves the log at %d, want %d", i, c.send, got, c.applied)
		}
	}
	s.wantEdges(s.read(callersOf(checkout, day, day+1)).Edges, "cart > checkout 2 provisional=2")
}

func TestBrokenStepsStopTheNodeBeforeItAnswers(t *testing.T) {
	for name, change := range map[string]hop.Delta{
		"a count below zero":         {Window: day + 9, Rows: sortedRows(flows{direct(cart, checkout): -1})},
		"more failed than flows":     {Window: day + 9, Rows: countedRows(hopCounts{direct(cart, checkout): {Flows: 1, Failed: 2}})},
		"a change to a final window": {Window: day, Rows: sortedRows(flows{direct(cart, checkout): 1})},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Config{})
			s.advance(day+1, day+1)
			defer func() {
				if got := fmt.Sprint(recover()); !strings.HasPrefix(got, "BUG: ") {
					t.Fatalf("recovered %s", got)
				}
			}()
			s.step(change)
		})
	}
}

func TestLaggingReplicaNeitherSealsNorCallsFinal(t *testing.T) {
	for _, settled := range []hop.Window{0, day + 60} {
		s := newScenario(t, Config{})
		s.last.Settled = settled.Start()
		s.count(day, flows{direct(cart, checkout): 1})
		s.publish(day+60, day+60) // The other replicas have applied steps that this one lacks.
		s.world.Run(time.Minute)
		part := s.read(callersOf(checkout, day, day+60))
		if part.Final != 0 || part.Settled != settled || part.Edges[0].Provisional != 1 ||
			part.Edges[0].Confirmed != (settled > 0) || s.a.Stats().HistoryFiles != 0 {
			t.Fatalf("the answer is %+v, with %+v", part, s.a.Stats())
		}
	}
}

func TestReplicaWithNoViewAppliesButWaitsToSeal(t *testing.T) {
	s := newScenario(t, Config{})
	s.view.Store(nil)
	s.count(day, flows{hop.NewKey(plain(cart), gateway, 8443): 1})
	s.last.Settled, s.last.Closed = (day + 60).Start(), (day + 60).Start()
	s.step()
	s.world.Run(time.Minute)

	s.route(1, gatewayID, 8443, checkout, 8080) // The control log catches up.
	s.advance(day+60, day+60)
	s.wantEdges(s.read(callersOf(checkout, day, day+60)).Edges, "cart > gateway > checkout 1 confirmed")
}

func sealedScenario(t *testing.T) *scenario {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(cart, checkout): 5})
	s.advance(day+6, day+6)
	return s
}

func TestDamagedOrMissingFileFailsTheReadAndIsRepaired(t *testing.T) {
	name := path.Join("shard", firstMinute)
	for fault, inflict := range map[string]func(*scenario){
		"damaged": func(s *scenario) { s.a.node.Disk.Corrupt(name, 2) },
		"missing": func(s *scenario) { _ = s.a.node.Disk.Remove(name) },
	} {
		t.Run(fault, func(t *testing.T) {
			s := sealedScenario(t)
			inflict(s)
			s.a.peer = nil
			q := callersOf(checkout, day, day+6)
			if part, err := s.a.Read(q); !errors.Is(err, replica.ErrUnavailable) {
				t.Fatalf("read %+v with error %v, on which no other replica is asked", part, err)
			}
			s.world.Run(3 * time.Second)
			s.a.peer = s.b // The first attempts found no peer.
			s.world.Run(3 * time.Second)
			s.wantEdges(s.read(q).Edges, "cart > checkout 5 confirmed")
		})
	}
}

func TestDamageThatNobodyReadsIsFoundAndRepaired(t *testing.T) {
	s := sealedScenario(t)
	s.a.node.Disk.Corrupt(path.Join("shard", firstMinute), 2)
	s.world.Run(time.Minute)
	if got, want := must(s.a.file(firstMinute)), must(s.b.file(firstMinute)); !bytes.Equal(got, want) {
		t.Fatal("the file is still damaged")
	}
}

func TestSealingGoesOnWhileARollUpWaitsForARepair(t *testing.T) {
	s := sealedScenario(t)
	s.a.node.Disk.Corrupt(path.Join("shard", firstMinute), 2)
	s.a.peer = nil
	s.count(day+70, flows{direct(cart, checkout): 1})
	s.advance(day+400, day+400)
	if stats := s.a.Stats(); stats.LiveWindows != 0 {
		t.Fatalf("sealing is stuck: %+v", stats)
	}
	s.a.peer = s.b
	s.world.Run(5 * time.Second)
	if a, b := s.a.Snapshot().Files, s.b.Snapshot().Files; !slices.Equal(a, b) {
		t.Fatalf("one replica has %v and the other %v", a, b)
	}
}

func TestFullDiskDelaysSealingAndSpillingButLosesNothing(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 1})
	s.a.node.Disk.SetCapacity(1)
	for w := range history.Minute {
		s.count(day+w, flows{direct(cart, checkout): 1, direct(search, checkout): 1})
	}
	s.advance(day+6, day+6)
	want := []string{"cart > checkout 6 confirmed", "search > checkout 6 confirmed"}
	s.wantEdges(s.read(callersOf(checkout, day, day+6)).Edges, want...)

	s.a.node.Disk.SetCapacity(0)
	s.world.Run(3 * time.Second)
	s.wantEdges(s.read(callersOf(Any, day, day+6)).Edges, want...)
	if stats := s.a.Stats(); stats.HistoryFiles != 1 || stats.LiveWindows != 0 {
		t.Fatalf("after space came back: %+v", stats)
	}
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	s := newScenario(t, Config{})
	s.a.node.Disk.FailSyncs(errors.New("I/O error"))
	s.count(day, flows{direct(cart, checkout): 5})
	s.advance(day+6, day+6)
	if err := s.a.node.Failure(); !errors.Is(err, platform.ErrSync) {
		t.Fatalf("the node's failure is %v", err)
	}
}

func TestAnHourHeldShortOfFinalStaysWithinMemory(t *testing.T) {
	const limit = 1000
	s := newScenario(t, Config{ResidentRows: limit})
	window := flows{}
	for caller := range hop.ServiceID(100) {
		window[direct(caller, checkout)] = 1
	}
	for w := range history.Hour {
		s.count(day+w, window)
		if stats := s.a.Stats(); stats.ResidentRows > limit {
			t.Fatalf("after %d windows: %+v", w, stats)
		}
	}
	s.count(day, flows{direct(cart, checkout): -1, direct(cart, payments): 1}) // The lease source is back.
	q := callersOf(Any, day, day+history.Hour)
	q.Caller = cart
	s.wantEdges(s.read(q).Edges, "cart > checkout 359 provisional=359", "cart > payments 1 provisional=1")

	s.advance(day+history.Hour, day+history.Hour)
	s.wantEdges(s.read(q).Edges, "cart > checkout 359 confirmed", "cart > payments 1 confirmed")
	if left := must(s.a.env.FS().List(s.a.scratchDir())); len(left) > 0 {
		t.Fatalf("%d spilled windows were left behind", len(left))
	}
}

func TestDamagedSpillStopsTheNodeRatherThanAnswer(t *testing.T) {
	s := newScenario(t, Config{ResidentRows: 1})
	s.count(day, flows{direct(cart, checkout): 1, direct(search, checkout): 1})
	s.a.node.Disk.Corrupt(s.a.node.Disk.Files()[0], 2)
	if part, err := s.a.Read(callersOf(checkout, day, day+1)); err == nil {
		t.Fatalf("read %+v", part)
	}
	if s.world.Run(time.Second); !errors.Is(s.a.node.Failure(), errSpill) {
		t.Fatalf("the node's failure is %v", s.a.node.Failure())
	}
}

func TestDiskBudgetDropsTheOldestHoursAndSaysSo(t *testing.T) {
	const budget = 1000
	s := newScenario(t, Config{})
	s.settings.HistoryBudget = budget
	for h := range hop.Window(20) {
		s.count(day+h*history.Hour, flows{direct(cart, checkout): 1})
	}
	end := day + 20*history.Hour
	s.advance(end, end)
	part := s.read(callersOf(checkout, day, end))
	if !part.OverBudget || part.HistoryStart <= day || s.a.node.Disk.Used() > budget {
		t.Fatalf("%d bytes on disk, and the answer %+v", s.a.node.Disk.Used(), part)
	}
	s.wantEdges(part.Edges, fmt.Sprintf("cart > checkout %d confirmed", (end-part.HistoryStart)/history.Hour))
}

func TestWindowsYearsApartCostAFewFiles(t *testing.T) {
	s := newScenario(t, Config{})
	s.settings.Retention = 50 * 365 * 24 * time.Hour
	for year := range hop.Window(5) {
		s.count(day-(5-year)*365*history.Day, flows{direct(cart, checkout): 1})
	}
	s.advance(day, day)
	s.wantEdges(s.read(callersOf(checkout, 0, day)).Edges, "cart > checkout 5 confirmed")
	if files := s.a.node.Disk.Files(); len(files) != 10 {
		t.Fatalf("want an hour and a day for each window, have %v", files)
	}
}

func TestRangeThatCutsAnOldHourIsRefused(t *testing.T) {
	s := sealedScenario(t)
	s.advance(day+3*history.Day, day+3*history.Day)
	if _, err := s.a.Read(callersOf(checkout, day+1, day+history.Hour)); !errors.Is(err, history.ErrCoarse) {
		t.Fatalf("got error %v", err)
	}
	from, to := RetentionOf(s.view.Load()).Cover((day + 1).Start(), (day + 2).Start())
	s.wantEdges(s.read(callersOf(checkout, from, to)).Edges, "cart > checkout 5 confirmed")
}

func TestSnapshotIsOfTheMomentItWasTaken(t *testing.T) {
	s := newScenario(t, Config{})
	s.count(day, flows{direct(cart, checkout): 1})
	snapshot := s.b.Snapshot()
	s.count(day, flows{direct(cart, checkout): 1})
	var data bytes.Buffer
	if err := errors.Join(snapshot.Write(&data), s.a.Restore(&data)); err != nil {
		t.Fatal(err)
	}
	s.wantEdges(s.read(callersOf(checkout, day, day+1)).Edges, "cart > checkout 1 provisional=1")
}

func TestServeAnswersAsReadDoes(t *testing.T) {
	s := sealedScenario(t)
	var part Part
	s.a.Serve(MethodRead, callersOf(checkout, day, day+6).Append(nil, compat.Newest), func(reply []byte, err error) {
		part = must(DecodePart(must(reply, err)))
	})
	s.world.Run(time.Second)
	s.wantEdges(part.Edges, "cart > checkout 5 confirmed")
}

func TestCachedAnswersFollowFlowsAddedToSettledAndLateWindows(t *testing.T) {
	s := newScenario(t, Config{})
	s.advance(day+2, day+1)
	rows := sortedRows(flows{direct(cart, checkout): 1})
	for n := 1; n <= 2; n++ {
		s.step(hop.Delta{Window: day, Late: true, Rows: rows}, hop.Delta{Window: day + 1, Rows: rows})
		part := s.read(callersOf(checkout, day, day+2))
		s.wantEdges(part.Edges, fmt.Sprintf("cart > checkout %d provisional=%[1]d confirmed", n))
		s.wantEdges(part.Late, fmt.Sprintf("cart > checkout %d", n))
	}
}

func TestLateRowsFollowRoutesThatARestartedNodeLearnsLater(t *testing.T) {
	s := sealedScenario(t)
	s.step(hop.Delta{Window: day, Late: true, Rows: sortedRows(flows{hop.NewKey(plain(cart), gateway, 443): 4})})
	s.publish(0, 0) // The shard's snapshot is ahead of this node's control log.
	s.wantEdges(s.read(callersOf(Any, day, day+6)).Late, "cart > gateway 4 unresolved")

	s.route(1, gatewayID, 443, checkout, 80)
	s.publish(day+6, day+6)
	s.wantEdges(s.read(callersOf(Any, day, day+6)).Late, "cart > gateway > checkout 4")
}

func TestNewLogMakesAnswersStaleOnlyOnceItHasSlots(t *testing.T) {
	s := newScenario(t, Config{})
	s.last.AsOf = day.End()
	s.count(day, flows{direct(cart, checkout): 1})
	s.logs = 2
	s.publish(0, 0)
	view, q := s.view.Load(), callersOf(checkout, day, day+1)
	view.Clock, view.Slots = day.End(), new([wire.Slots]uint16)
	if asOf := s.read(q).AsOf; asOf != day.End() {
		t.Errorf("a log without slots holds as_of at %v", asOf.UTC())
	}
	view.Slots[5] = 1
	if asOf := s.read(q).AsOf; asOf != 0 {
		t.Errorf("as_of is %v, though a log with a slot has sent no step", asOf.UTC())
	}
}

func TestTheLastSettledHourConfirmsThroughAStallOfAnyLength(t *testing.T) {
	for _, stall := range []hop.Window{20 * history.Minute, 70 * history.Minute, 5 * history.Hour} {
		s, settled := newScenario(t, Config{}), day+2*history.Hour
		relay := hop.NewKey(gateway, plain(checkout), 0)
		s.count(settled-LookBack-1, flows{direct(payments, checkout): 1})
		s.count(settled-LookBack, flows{direct(cart, checkout): 1, relay: 1})
		s.count(settled, flows{direct(search, checkout): 1})
		s.advance(settled, settled)
		s.count(settled+stall, flows{direct(cart, checkout): 1, direct(search, checkout): 1, direct(payments, checkout): 1, relay: 1})
		part := s.read(callersOf(checkout, settled+stall, settled+stall+1))
		s.wantEdges(append(part.Edges, part.Relays...), "cart > checkout 1 provisional=1 confirmed", "search > checkout 1 provisional=1",
			"payments > checkout 1 provisional=1", "gateway > checkout 1 provisional=1 confirmed")
	}
}
