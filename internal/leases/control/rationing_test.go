package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestABurstOfEventsWithoutProgressIsBoundedInBytes(t *testing.T) {
	g := newSoloGroup(t)
	g.live(3)
	g.machine.config.Starved = func() bool { return true }
	stuck := g.env.Now()
	g.world.Run(overdueAfter + time.Minute)
	send := func(req api.LeaseRequest) (bytes int) {
		var r result
		data, refusal := g.machine.EncodeLeases(&req, hop.At(g.env.Now()))
		if refusal != nil || codec.Decode(g.commit(data), &r) != nil || r.Refusal != nil {
			return 0
		}
		return len(data)
	}

	burst := api.LeaseRequest{Source: "a"}
	for i := range 1000 {
		e := acquired(0, fmt.Sprintf("cart-%0200d", i))[0]
		e.Time = stuck.Add(time.Duration(1+i) * time.Millisecond)
		burst.Events = append(burst.Events, e)
	}
	first := send(burst)
	taken := first
	for bytes := first; bytes > 0 && taken < 2*idleBytes; taken += bytes {
		bytes = send(burst)
	}
	if taken < idleBytes || taken > idleBytes+first {
		t.Errorf("%d bytes were taken, and the bound is %d", taken, idleBytes)
	}
	if burst.CompleteBefore = stuck.Add(time.Minute); send(burst) == 0 {
		t.Error("events with progress are refused too")
	}
}
