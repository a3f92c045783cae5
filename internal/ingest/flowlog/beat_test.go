package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/progress"
)

func TestASlowClockIsProvedThoughItsBatchesWaitForTheBeat(t *testing.T) {
	var skew progress.Skew
	for i, waited := range []time.Duration{0, Beat, Beat / 2} {
		skew.Read(progress.Reading{Offset: -time.Minute - waited}, time.Duration(i)*time.Second, 5*time.Second)
	}
	if !skew.Slow {
		t.Errorf("the clock is not proved slow: %+v", skew)
	}
}
