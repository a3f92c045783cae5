package flowlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

func at(seconds int) hop.Time { return 1.8e18 + hop.Time(seconds)*1e9 }

// An incident plays entries into one log's state, which it restores from a snapshot
// before every count.
type incident struct {
	*testing.T
	*state
	index uint64
	clock int
	view  countCommand
	// version1 makes the entries those of release 0.2.0, version5 those of 0.5.0, and version6 those of 0.5.1.
	version1, version5, version6 bool
}

func newIncident(t *testing.T, log int) *incident {
	c := &incident{T: t, state: newState(log, 1), clock: 1000}
	c.view.Settings, c.view.Version = c.Settings, version
	c.pass(1, false)
	return c
}

func (c *incident) send(h wire.Header, want verdict, seconds ...int) fate {
	c.Helper()
	got := c.apply(h, seconds...)
	if got.verdict != want {
		c.Fatalf("batch %+v got verdict %d, want %d", h, got.verdict, want)
	}
	return got
}

// apply stores a batch with a flow at each of the seconds.
func (c *incident) apply(h wire.Header, seconds ...int) fate {
	var flows []wire.Flow
	for _, s := range seconds {
		flows = append(flows, wire.Flow{Time: int64(at(s))})
	}
	entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).Append(nil, h, flows))
	stampBatches(entry, at(c.clock))
	switch {
	case c.version1:
		entry[0], entry = batchesEntryV1, entry[:len(entry)-sumBytes]
	case c.version5:
		entry[0] = batchesEntryV5
	case c.version6:
		entry[0] = batchesEntryV6
	}
	c.index++
	got, _ := nextFate(c.applyBatches(c.index, entry))
	return got
}

func (c *incident) pass(seconds int, down bool) {
	restored := new(state)
	if err := codec.Decode(codec.Append(nil, c.clone()), restored); err != nil {
		c.Fatal(err)
	}
	restored.reindex()
	c.state = restored
	for range seconds {
		c.clock++
		c.view.Clock, c.view.Down, c.view.Delivered = at(c.clock), down, c.lastStep().Number
		switch {
		case c.version5:
			c.meet(commandEntryV5)
		case c.version6:
			c.meet(commandEntryV6)
		case !c.version1:
			c.meet(commandEntry)
			c.view.Version = version
		}
		c.count(&c.view)
	}
}

func (c *incident) closeTo(seconds, want int) {
	c.Helper()
	c.view.CloseBefore = at(seconds)
	if c.pass(1, false); c.Closed != at(want) {
		c.Fatalf("closed before %v, want %v", c.Closed.UTC(), at(want).UTC())
	}
}

func describe(notices []control.Notice) string {
	var lines []string
	for _, n := range notices {
		if n.Code == control.SourcesSilent && n.Onset() == n.From.Window() {
			n.Detail = ""
		}
		line := fmt.Sprintf("%s %s %d-%d %s", n.Code, n.Source, (n.From-at(0))/1e9, (n.To-at(0))/1e9, n.Detail)
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return strings.Join(lines, ", ")
}

// wantNotices compares the notices for good that the log reports.
func (c *incident) wantNotices(want string) {
	c.Helper()
	if got := describe(c.summarize().Notices); got != want {
		c.Fatalf("the notices are %q, want %q", got, want)
	}
}

func batch(source string, seq uint64) wire.Header {
	return wire.Header{Source: source, Run: "r", Seq: seq}
}

func stating(h wire.Header, seconds int) wire.Header {
	h.CompleteBefore = int64(at(seconds))
	return h
}

func TestBatchesCountOnceInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		c, r, sent := newIncident(t, 0), rand.New(rand.NewPCG(seed, 0)), map[int]bool{}
		for len(sent) < 100 {
			seq, want := 1+r.IntN(100), saved
			if sent[seq] {
				want = duplicate
			}
			c.send(batch("a", uint64(seq)), want, seq)
			sent[seq] = true
		}
		if stored := c.Sources[0].Runs[0].Stored; c.Flows != 100 || c.Open.Flows != 100 || len(stored) != 1 {
			t.Fatalf("seed %d: %d flows saved, %d to count, in stretches %v", seed, c.Flows, c.Open.Flows, stored)
		}
	}
}

func TestAReusedNameConflictsEvenAfterTheFirstBatchIsFinal(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 5)
	c.send(batch("a", 1), conflict, 6)
	c.send(stating(batch("a", 100), 50), saved, 45)
	c.view.Final = at(50)
	c.closeTo(50, 50)
	c.send(batch("a", 1), duplicate, 5)
	c.send(batch("a", 1), conflict, 55)
}

func TestInferredProgressAndLastWaitForAMissingSeq(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 135)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 3, Last: true}, saved, 300)
	c.closeTo(310, 30)
	c.send(batch("a", 2), saved, 40)
	c.closeTo(310, 310)
}

func TestOutagesNeverCountAgainstASourceAndPauseClosing(t *testing.T) {
	c := newIncident(t, 0)
	c.view.SkipSilent = true
	c.send(stating(batch("stuck", 1), 10), saved, 5)
	c.pass(200, false)
	c.pass(600, true)
	c.pass(98, false)
	if got := c.summarize(); got.Silent != 0 {
		t.Fatal("the source is silent after 298 s of uptime")
	}
	c.pass(200, false)
	if c.view.CloseBefore = at(100); c.summarize().Silent != 1 || c.Paused != 2*time.Second {
		t.Fatalf("silent: %d, paused for %v; want 1 and 2s", c.summarize().Silent, c.Paused)
	}
	if c.pass(1, false); c.Closed != 0 {
		t.Fatal("windows closed during the pause")
	}
	c.closeTo(100, 100)
}

func TestADeclaredSourceHoldsWindowsUntilItIsRetired(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 10), saved, 5)
	c.closeTo(10, 10)
	_ = c.changeSource(&api.SourceChange{Name: "b", Action: api.Declare})
	c.send(stating(batch("a", 2), 50), saved)
	c.closeTo(50, 10)
	_ = c.changeSource(&api.SourceChange{Name: "b", Action: api.Retire})
	c.closeTo(50, 50)
}

func TestWindowsSettleOnlyAfterTheirBlocksHaveMoved(t *testing.T) {
	c := newIncident(t, 0)
	c.send(batch("a", 1), saved, 15)
	c.pass(1, false)
	c.view.At = mark{Position: 7, Fixed: at(60)}
	if c.pass(1, false); c.lastStep().Settled != at(10) {
		t.Fatalf("settled before %v with a block yet to move", c.lastStep().Settled.UTC())
	}
	if c.firstNeeded() != 1 {
		t.Fatal("a block that is yet to move does not pin the log")
	}
	move := &moveCommand{To: c.view.At, Blocks: []blockAt{{First: 1, Position: lease.Position(0)}}}
	if !c.move(move) || c.move(move) || c.lastStep().Settled != at(60) {
		t.Fatalf("after the move: %+v", c.lastStep())
	}
	if c.pass(1, false); c.firstNeeded() != 0 {
		t.Fatal("a settled and delivered block still pins the log")
	}
}

func TestARetryMeetsItsOriginalAfterItsSlotHasMoved(t *testing.T) {
	giver, taker := newIncident(t, 0), newIncident(t, 1)
	giver.send(stating(batch("a", 1), 20), saved, 5)
	giver.closeTo(20, 20)
	giver.fence(&control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("a"))}})
	giver.send(batch("a", 2), misplaced, 25)
	taker.send(batch("a", 2), misplaced, 25)
	giver.closeTo(90, 20)
	taker.adopt(giver.clone().handoverWithIndex())
	taker.send(batch("a", 1), duplicate, 5)
	taker.send(batch("a", 2), late, 6)
	taker.closeTo(90, 20)
	giver.drop(1)
	giver.closeTo(90, 90)
}

func (s *state) handoverWithIndex() *handover {
	s.reindex()
	return s.handover(*s.Giving)
}

func TestLostFlowsMarkEveryWindowSinceTheSourceLastReported(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 12), saved, 5)
	c.send(wire.Header{Source: "a", Run: "r", Seq: 2, Lost: 7}, saved, 55)
	c.wantNotices("flows_lost a 10-60")
}

func withBatch(entry, data []byte) []byte {
	b, err := wire.Parse(data)
	if err != nil {
		panic(err)
	}
	return appendBatch(entry, data, &b)
}

func TestARetryIsKnownByABatchThatWasStoredWithoutItsChecksum(t *testing.T) {
	s := newState(0, 1)
	verdictOf := func(kind byte, port uint16) verdict {
		entry := withBatch(make([]byte, batchesAt), new(wire.Encoder).Append(nil, batch("a", 1), []wire.Flow{{Time: int64(at(0)), DstPort: port}}))
		if stampBatches(entry, at(0)); kind != batchesEntry {
			entry[0], entry = kind, entry[:len(entry)-sumBytes]
		}
		return s.applyBatches(1, entry)[0]
	}
	if got := []verdict{verdictOf(batchesEntryV2, 80), verdictOf(batchesEntry, 80), verdictOf(batchesEntry, 81)}; !slices.Equal(got, []verdict{saved, duplicate, conflict}) {
		t.Errorf("the verdicts are %v", got)
	}
}
