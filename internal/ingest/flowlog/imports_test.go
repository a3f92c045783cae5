package flowlog

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func imported(seq uint64, last bool) wire.Header {
	return stating(wire.Header{Source: "import-1", Run: api.ImportRun, Seq: seq, Last: last}, 900)
}

func TestAnInterruptedImportIsAwaitedUntilItIsFinished(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(2, false), saved, 915)
	c.live(5000)
	if r := c.summarize(); c.Closed != at(900) || r.HoldLive != at(900) || len(r.Onsets) > 0 {
		t.Fatalf("closed before %v, and the report is %+v", c.Closed.UTC(), r)
	}
	c.send(imported(1, false), saved, 905)
	c.send(imported(0, true), saved)
	c.closeTo(5000, 5000)
	c.wantNotices("")
}

func TestAnImportWithARefusedBatchEndsAtOnce(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(2, false), saved, 915)
	c.send(imported(0, true), saved)
	c.closeTo(950, 950)
	c.wantNotices("flows_lost import-1 810-920")
}

func TestAnImportThatWasRetiredWithAllItsFlowsInEndsWhenItIsRunAgain(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(1, false), saved, 915)
	_ = c.changeSource(&api.SourceChange{Name: "import-1", Action: api.Retire})
	c.send(imported(0, false), saved)
	c.send(imported(1, false), duplicate, 915)
	c.send(imported(0, true), saved)
	if furthest := c.summarize().Furthest; furthest != at(920) {
		t.Errorf("windows can close only to %v", furthest.UTC())
	}
}

func TestADelayedBatchDoesNotBringBackTheHoldOfAnImportThatWasGivenUp(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(1, false), saved, 915)
	_ = c.changeSource(&api.SourceChange{Name: "import-1", Action: api.Retire})
	c.send(imported(2, false), saved, 915)
	c.send(imported(3, false), saved, 915)
	if c.live(5000); c.summarize().HoldLive == at(900) {
		t.Error("it is awaited without limit")
	}
}

func TestAnImportThatWasInterruptedBeforeTheUpgradeIsAwaited(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(2, false), saved, 915)
	c.Sources[0].Resumable = false // As release 0.4.0 stored it.
	c.adoptRules()
	if c.live(5000); c.Closed > at(900) {
		t.Errorf("closed before %v", c.Closed.UTC())
	}
}

func TestAnImportThatIsGivenUpMarksWhatItWatched(t *testing.T) {
	for last, want := range map[bool]string{false: "flows_lost import-1 900-920", true: ""} {
		c := newIncident(t, 0)
		c.send(imported(1, false), saved, 915)
		c.send(imported(0, last), saved)
		_ = c.changeSource(&api.SourceChange{Name: "import-1", Action: api.Retire})
		c.wantNotices(want)
	}
}

func TestAListingHasTheTimesOfAnImportsFlows(t *testing.T) {
	c := newIncident(t, 0)
	c.send(imported(0, false), saved)
	if stored := c.list().Sources[0].Stored; stored == nil || !stored.Newest.IsZero() {
		t.Errorf("a hold alone gives %+v", stored)
	}
	c.send(imported(1, false), saved, 915)
	if stored := c.list().Sources[0].Stored; stored == nil || !stored.From.Equal(at(900).UTC()) || !stored.Newest.Equal(at(915).UTC()) {
		t.Errorf("got %+v", stored)
	}
}
