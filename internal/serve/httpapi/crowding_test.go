package httpapi

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestControlHearsOfABodyThatFoundNoRoom(t *testing.T) {
	f := newFixture(t, nil)
	for path, m := range map[string]*room{"flows": f.server.flowRoom, "leases": f.server.leaseRoom} {
		for m.bytes.TryAcquire(freeBytes) {
		}
		f.want(429, "memory for request bodies", "POST /v1/"+path, strings.Repeat(" ", 4*freeBytes))
		if want := map[string]control.Crowding{"flows": control.CrowdedFlows, "leases": control.CrowdedLeases}[path]; f.node.crowded.Load() != int32(want) {
			t.Errorf("after a refusal of %s, control was told %d", path, f.node.crowded.Load())
		}
	}
}
