package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestProbesThatAreGoneLeaveWithTheirFlowsEvenInAReplay(t *testing.T) {
	c := newIncident(t, 0)
	c.view.SkipSilent = true
	ended := stating(batch("ended", 1), -19000)
	ended.Last = true
	c.send(ended, saved, -20000)
	c.send(stating(batch("vanished", 1), -19000), saved, -20000)
	c.pass(int(c.Settings.Silence.Seconds())+1, false)
	c.send(stating(batch("live", 1), 900), saved, 800)
	c.closeTo(900, 900)

	c.view.Final, c.view.Expiry = at(890), at(-18000) // Their hour may still be shown.
	c.pass(1, false)
	c.send(ended, duplicate, -20000)
	c.view.Final, c.view.Expiry = at(900), at(-10000)
	if c.pass(1, false); len(c.Sources) != 1 || c.Sources[0].Name != "live" {
		t.Errorf("%d sources are kept", len(c.Sources))
	}
}

func TestASilentProbeIsNotForgotten(t *testing.T) {
	c := newIncident(t, 0)
	c.view.Settings.DuplicateMemory = 10 * time.Minute
	c.send(stating(batch("a", 1), 1000), saved)
	c.live(5000)
	c.view.Final = c.Closed
	c.live(200)
	c.wantState(api.SourceSilent)
	c.wantNotices("sources_silent 1000-6100")
}

func TestEachSilenceKeepsItsStart(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(batch("a", 1), 1000), saved)
	c.send(stating(batch("b", 1), 1000), saved)
	c.send(stating(batch("later", 1), 1050), saved)
	c.live(5000)
	c.wantNotices("sources_silent 1000-5900, sources_silent 1050-5900")
}
