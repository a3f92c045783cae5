package query

import (
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAMiddleboxIsNoRootIfFailuresBeyondItExplainAllItsErrors(t *testing.T) {
	failed := func(caller, callee string) api.Failing {
		return api.Failing{Caller: caller, Callee: callee, Confirmed: true, Ongoing: true}
	}
	returned := func(caller, callee string) api.Failing {
		row := failed(caller, callee)
		row.ByRequests, row.Uncertain, row.Via = true, true, []string{"lb"}
		return row
	}
	for _, c := range []struct {
		rows  []api.Failing
		roots string
	}{
		{[]api.Failing{returned("web", "pay")}, "[lb]"},
		{[]api.Failing{returned("web", "pay"), failed("pay", "db")}, "[db]"},
		{[]api.Failing{returned("web", "pay"), failed("job", "pay")}, "[pay]"},
		{[]api.Failing{returned("web", "cart"), returned("cart", "pay"), failed("pay", "db")}, "[db]"},
		{[]api.Failing{returned("cart", "pay"), returned("pay", "cart")}, "[lb]"},
		{[]api.Failing{returned("web", "pay"), returned("web", "cart"), failed("pay", "db")}, "[db lb]"},
		{[]api.Failing{returned("web", "pay"), returned("web", "lb"), failed("pay", "db")}, "[db lb]"},
		{[]api.Failing{returned("web", "pay"), failed("web", "lb"), failed("pay", "db")}, "[db lb]"},
	} {
		var roots []string
		for _, s := range failingServices(c.rows, len(c.rows), nil, nil) {
			if s.Root {
				roots = append(roots, s.Service)
			}
		}
		want(t, roots, c.roots)
	}
}
