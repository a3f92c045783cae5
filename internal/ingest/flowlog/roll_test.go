package flowlog

import (
	"fmt"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestAFullLogRefusesOnlyNewSources(t *testing.T) {
	c := takeOver(t)
	entry := make([]byte, batchesAt)
	for i := range maxSources {
		entry = withBatch(entry, new(wire.Encoder).Append(nil, wire.Header{Source: fmt.Sprint(i), Last: true}, nil))
	}
	stampBatches(entry, at(20))
	c.commit(entry)
	c.world.Run(time.Second)
	in := &c.machine.leader.Load().intake
	for source, want := range map[string]*api.Error{"7": nil, "new": errManySources} {
		if got := in.admit(20, &wire.Batch{Source: []byte(source)}, false); got != want || in.refused != nil {
			t.Errorf("%s got %v, and the log has noted %v", source, got, in.refused)
		}
	}
}
