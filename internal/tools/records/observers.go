package records

import (
	"fmt"
	"hash/maphash"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const (
	// observerSkew is how far apart two observers may date one connection. AWS's times may be a minute off.
	observerSkew = int64(time.Minute)
	// maxObserved connections and minutes take about 600 MB.
	maxObserved = 1 << 24
)

var errTooManyObserved = fmt.Errorf("the file names its observers, and has over %d connections to compare; split it by time", maxObserved)

var observerSeed = maphash.MakeSeed()

// observers counts a connection that several routers or interfaces report only from the first
// of them. It holds that one, by the hash of the connection, its outcome and its minute.
type observers map[uint64]uint64

// keepFirst removes the rows that repeat another observer's. By has the observer of each flow that names one, by its place.
func (o observers) keepFirst(scope wire.Scope, flows []wire.Flow, by map[int]uint64) []wire.Flow {
	if len(by) == 0 {
		return flows
	}
	kept := flows[:0]
	for i, f := range flows {
		if observer, named := by[i]; !named || !o.repeats(scope, f, observer) {
			kept = append(kept, f)
		}
	}
	return kept
}

func (o observers) repeats(scope wire.Scope, f wire.Flow, observer uint64) bool {
	type connection struct {
		wire.Scope
		wire.Flow
	}
	var key uint64
	minute := f.Time / observerSkew
	for _, f.Time = range [...]int64{minute - 1, minute + 1, minute} {
		key = maphash.Comparable(observerSeed, connection{scope, f})
		if first, seen := o[key]; seen && first != observer {
			return true
		}
	}
	o[key] = observer
	return false
}

// noteObserver is given the row of the flow that was added last. Without a source port, a row names no connection.
func (p *parser) noteObserver(r *row, scope wire.Scope) {
	flows := *p.flows[scope]
	if last := len(flows) - 1; flows[last].SrcPort != 0 {
		if p.observed == nil {
			p.observed = map[wire.Scope]map[int]uint64{}
		}
		if p.observed[scope] == nil {
			p.observed[scope] = map[int]uint64{}
		}
		p.observed[scope][last] = maphash.String(observerSeed, string(r.take(fieldObserver)))
	}
}
