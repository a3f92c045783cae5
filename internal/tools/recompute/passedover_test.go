package recompute

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestALeaseEndsWithTheLastOfItsPassedOverSources(t *testing.T) {
	for want, retired := range map[bool][]string{true: {"a"}, false: {"a", "b"}} {
		m, lease := New(), api.Event{Kind: api.Acquire, Time: at("0"), Address: netip.MustParseAddr("10.0.0.8"), Workload: "cart-1", Service: "cart"}
		m.AddEventFrom("a", api.Scope{}, lease, time.Time{})
		m.AddEventFrom("b", api.Scope{}, lease, time.Time{})
		for _, source := range retired {
			m.RetirePassedOver(source, at("1"))
		}
		if holds := m.Holders(at("2"))["cart"]; holds != want {
			t.Errorf("with %v retired, the lease holds: %v", retired, holds)
		}
	}
}
