package lease

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnExpiredRouteIsTakenOnlyIfItWouldChangeNothing(t *testing.T) {
	for e, moot := range map[api.Event]bool{
		routed(20, "gate", 81, ""):    true,
		routed(20, "gate", 82, ""):    true,
		routed(10, "gate", 80, "old"): true,
		routed(30, "gate", 80, ""):    false,
		routed(30, "gate", 80, "new"): false,
		routed(10, "gate", 81, "old"): false,
		routed(10, "gate", 82, "old"): false,
	} {
		for _, earlierRelease := range []bool{false, true} {
			s := newScenario(t)
			s.send(routed(20, "gate", 80, "kept"), routed(4500, "gate", 82, "later"))
			s.archive(5000)
			s.Expire(sec(4000))
			s.FirstClaims = earlierRelease
			if out, refusal := s.try(e); (refusal == nil) != (moot && !earlierRelease) || out.Added+len(out.TooLate) > 0 || len(s.routes.records) != 2 {
				t.Errorf("%+v gives %+v and %v", e, out, refusal)
			}
		}
	}
}
