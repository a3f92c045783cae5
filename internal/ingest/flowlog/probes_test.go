package flowlog

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// withLargeProbes returns a log whose probes take three pages.
func withLargeProbes() (s *state, probes int) {
	s, machine := newState(0, 1), wire.Machine(bytes.Repeat([]byte{1}, 60_000))
	probes = 5 * probesPageBytes / 2 / len(machine)
	for i := range probes {
		s.describeMachines(&describeCommand{[]Description{{Source: fmt.Sprint("probe-", i), Machine: machine}}})
	}
	return s, probes
}

// readPages calls between after each page.
func readPages(t *testing.T, s *state, between func()) (l ProbeListing) {
	for request := []byte{}; request != nil; between() {
		page := s.listProbes(string(request))
		var err error
		if request, err = l.Add(page); err != nil || len(page) > probesPageBytes+2*wire.Slots {
			t.Fatalf("a page of %d bytes gave %v", len(page), err)
		}
	}
	return l
}

func TestPagesListEachProbeOnceWhileOthersAreForgotten(t *testing.T) {
	s, probes := withLargeProbes()
	listing := readPages(t, s, func() { s.dropSources(func(src *source) bool { return src.Name == "probe-0" }) })
	all, whole := GatherProbes([]ProbeListing{listing}, 0)
	names := map[string]bool{}
	for _, p := range all {
		names[p.Source] = true
	}
	if !whole || len(all) != probes || len(names) != probes || len(listing.lists) != 3 {
		t.Errorf("%d pages had %d probes with %d names, want %d; whole: %v", len(listing.lists), len(all), len(names), probes, whole)
	}
}

func TestPagesThatASlotMoveFellBetweenAreNotTakenForAll(t *testing.T) {
	giver, _ := withLargeProbes()
	taker := newState(1, 1)
	before := readPages(t, taker, func() {})
	move := control.SlotMove{ID: 1, To: 1, Slots: []uint16{uint16(wire.Slot("probe-99"))}}
	given := readPages(t, giver, func() {
		giver.fence(&move)
		taker.adopt(giver.handover(move))
		giver.drop(move.ID)
	})
	if all, whole := GatherProbes([]ProbeListing{given, before}, 0); whole {
		t.Errorf("%d passed for all the probes", len(all))
	}
	if _, whole := GatherProbes([]ProbeListing{given, readPages(t, taker, func() {})}, 0); !whole {
		t.Error("with the taker's later listing, some are still missing")
	}
}

func TestDelayedDescriptionDoesNotReplaceALaterOneOfItsRun(t *testing.T) {
	s := newState(0, 1)
	for _, step := range []struct {
		Description
		want string
	}{
		{Description{WatchingSince: 10, Number: 2, Machine: wire.Machine("second")}, "second"},
		{Description{WatchingSince: 10, Number: 1, Machine: wire.Machine("first")}, "second"},
		{Description{WatchingSince: 5, Number: 1, Machine: wire.Machine("restarted")}, "restarted"},
	} {
		step.Source = "probe"
		if s.describeMachines(&describeCommand{[]Description{step.Description}}); string(s.Sources[0].Machine) != step.want {
			t.Fatalf("after %q the log has %q", step.Machine, s.Sources[0].Machine)
		}
	}
}

func TestDelayedDescriptionDoesNotReplaceThatOfTheNextRun(t *testing.T) {
	s := newState(0, 1)
	s.meet(commandEntry)
	say := func(since hop.Time, number uint64, machine string) string {
		s.describeMachines(&describeCommand{[]Description{{Source: "probe", WatchingSince: since, Number: number, Machine: wire.Machine(machine)}}})
		return string(s.Sources[0].Machine)
	}
	say(10, 1, "old")
	say(20, 1, "new")
	for number := range uint64(delayedDescriptions) {
		if got := say(10, 2+number, "delayed"); got != "new" {
			t.Fatalf("the log has %q", got)
		}
	}
	if got := say(10, 9, "at work"); got != "at work" {
		t.Errorf("of a run that goes on, the log has %q", got)
	}
}
