package collapse

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// It takes milliseconds. The square of the ports would take minutes.
func TestAPortScanCostsItsPortsOnce(t *testing.T) {
	cart, proxy, gateway := hop.NewParty(1, hop.Plain), hop.NewParty(2, hop.Proxy), hop.NewParty(3, hop.Gateway)
	var (
		scan, intoProxy []hop.Key
		counts          []hop.Count
	)
	last := map[hop.Key]hop.Window{}
	for port := range uint16(math.MaxUint16) {
		scan, intoProxy = append(scan, hop.NewKey(proxy, gateway, port+1)), append(intoProxy, hop.NewKey(cart, proxy, port+1))
		last[scan[port]], counts = 1, append(counts, hop.Count{Flows: 1})
	}
	recentBackends, start := NewRecentBackends(last), time.Now()
	ghost := hop.NewKey(proxy, hop.NewParty(4, hop.Plain), 0)
	for _, evidence := range [][]hop.Key{{scan[442], ghost}, append(slices.Clone(scan), ghost)} {
		f := forwarding(nil, evidence)
		f.RecentBackends = recentBackends
		var sum Sum
		sum.Reset()
		filter := Filter{Caller: Any, Callee: gateway.Service(), AnyPort: true}
		for _, keys := range f.Candidates(nil, filter) {
			sum.AddHops(2, Hops{Keys: intoProxy, Counts: counts}.In(keys), f, filter)
		}
		var flows int64
		for _, row := range sum.Rows {
			flows += row.Flows
		}
		if took := time.Since(start); flows != math.MaxUint16 || took > 20*time.Second {
			t.Fatalf("%d flows were followed to the gateway, in %v", flows, took)
		}
	}
}
