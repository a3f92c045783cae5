package flowlog

import (
	"testing"
	"time"
)

func TestASilenceOverMassSilenceHoldsWindowsForAllOfIt(t *testing.T) {
	c := newIncident(t, 0)
	c.view.SkipSilent = true
	c.view.Settings.Silence, c.view.Settings.MassSilence = 10*time.Minute, time.Minute
	c.send(stating(batch("away", 1), 10), saved, 5)
	c.pass(590, false)
	c.closeTo(100, 10)
	c.pass(20, false)
	c.closeTo(100, 100)
}
