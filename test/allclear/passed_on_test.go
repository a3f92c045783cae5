package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// A chain has web call pay through lb, by the middleboxes before that.
type chain struct{ *loggedHistory }

var chainNames = []string{"web", "pay", "search", "edge", "ingress", "lb"}

func chainEnd(name string) netip.AddrPort {
	if name == "" {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address(slices.Index(chainNames, name)), 80)
}

func (c chain) connect(failed bool, path ...string) {
	for i := range len(path) - 1 {
		c.probes[0].seen = append(c.probes[0].seen, wire.FlowFrom(api.Flow{Time: c.Now(), Src: chainEnd(path[i]), Dst: chainEnd(path[i+1]), Failed: failed}))
	}
}

// fail logs an error. A line whose middlebox is its backend is a sidecar's.
func (c chain) fail(client, middlebox, backend string) {
	c.logLine(api.Request{Src: chainEnd(client), Dst: chainEnd(middlebox), Backend: chainEnd(backend), Status: 503, Upstream: "pool", Sidecar: middlebox == backend})
}

func TestErrorsFromAMiddleboxWithNoLogAreOfUnknownOrigin(t *testing.T) {
	slowtest.SkipIfShort(t)
	byIngress := func(c chain) { c.connect(false, "web", "ingress", "lb", "pay"); c.fail("web", "ingress", "lb") }
	bySidecar := func(c chain) { c.connect(false, "web", "lb", "pay"); c.fail("web", "lb", "lb") }
	for _, incident := range []struct {
		name             string
		call             func(chain)
		roots, rowsOfPay string
		warned           bool
	}{
		{"a gateway logs them", byIngress, "[pay]", "[web>pay[ingress lb]]", false},
		{"a sidecar logs them", bySidecar, "[lb]", "[]", true},
		{"their client is a middlebox", func(c chain) {
			c.connect(false, "web", "edge", "ingress", "lb", "pay")
			c.fail("edge", "ingress", "lb")
		}, "[lb]", "[]", true},
		{"the proxy has two backends", func(c chain) { bySidecar(c); c.connect(false, "lb", "search") }, "[lb]", "[]", true},
		{"the proxy's log has its backend's errors", func(c chain) { byIngress(c); c.fail("ingress", "lb", "pay") }, "[pay]", "[ingress>pay[] web>pay[ingress lb]]", false},
		{"the proxy's relays fail", func(c chain) {
			c.connect(false, "web", "ingress", "lb")
			c.connect(true, "lb", "pay")
			c.fail("web", "ingress", "lb")
		}, "[pay]", "[lb>pay[] web>pay[ingress lb]]", false},
		{"the proxy logs them as its own", func(c chain) { c.connect(false, "web", "lb", "pay"); c.fail("web", "lb", "") }, "[lb]", "[]", true},
	} {
		c := startChain(t)
		for range 3 * 180 {
			incident.call(c)
			c.Run(time.Second / 3)
		}
		var roots, rows []string
		for _, s := range answer(c.cluster, func(e *query.Engine, done func(*api.FailingAnswer, *api.Error)) { e.Failing(query.Filter{}, done) }).Services {
			roots = slices.Compact(append(roots, s.Service))
		}
		a, whole := c.edges(query.Filter{Callee: "pay"}), c.edges(query.Filter{})
		for _, f := range a.Failing {
			rows = append(rows, fmt.Sprint(f.Caller, ">", f.Callee, f.Via))
			if !f.Ongoing || !f.Confirmed || !slices.ContainsFunc(whole.Failing, func(g api.Failing) bool {
				return g.Caller == f.Caller && g.Callee == f.Callee && g.RefusedAt() == f.RefusedAt() && g.Ongoing
			}) {
				t.Errorf("%s: pay has %+v, and the whole map %+v", incident.name, f, whole.Failing)
			}
		}
		slices.Sort(rows)
		warned := slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnTargetUnknown })
		if got, want := fmt.Sprint(roots, rows, warned), fmt.Sprint(incident.roots, " ", incident.rowsOfPay, " ", incident.warned); got != want {
			t.Errorf("%s: got %s, want %s", incident.name, got, want)
		}
	}
}

func startChain(t *testing.T) chain {
	t.Helper()
	roles := map[string]api.Role{"edge": api.RoleGateway, "ingress": api.RoleGateway, "lb": api.RoleProxy}
	var leases []api.Event
	for _, name := range chainNames {
		leases = append(leases, api.Event{Service: name, Role: roles[name]})
	}
	c := chain{startLogged(t, 1, leases)}
	for _, route := range [][2]string{{"edge", "ingress"}, {"ingress", "lb"}} {
		c.send(api.Event{Kind: api.Route, Time: c.Now(), Service: route[0], Port: 80, Backend: route[1], BackendPort: 80}, 0)
	}
	return c
}
