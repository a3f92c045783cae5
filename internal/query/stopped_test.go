package query

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestASteadyCallerIsNotNewWhereverInTheRangeItsProxyStopped(t *testing.T) {
	for _, stop := range []int{240, 160} {
		n := newShop()
		giveRole(n, "lb", api.RoleProxy)
		for at := 600; at > 0; at -= 10 {
			if at > stop {
				n.Add(0, ago(at), 10, "web", "lb", "checkout")
				relayed(n, at, 10, "lb", "checkout")
			} else {
				n.Add(0, ago(at), 10, "web", "lb").Unresolved = true
			}
		}
		n.Add(0, ago(150), 100, "search", "lb").Unresolved = true
		a := changesOf(t, n, Filter{Callee: "lb"})
		var added []string
		for _, c := range append(a.New, a.Doubtful.New...) {
			added = append(added, c.Caller)
		}
		want(t, added, "[search]")
	}
}
