package query

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// newBystanders has web call checkout, beside so many other services.
func newBystanders(others int) *querytest.Node {
	names := []string{"web", "checkout", "db"}
	for i := range others {
		names = append(names, fmt.Sprint("s", i))
	}
	n := querytest.New(1, names...)
	n.Add(0, ago(200), 10, "web", "checkout")
	return n
}

func failedRecord(service string, victims ...outage.Victim) outage.Record {
	since := ago(100).Window()
	for i := range victims {
		if victims[i].Since, victims[i].Calls = since, 10; !victims[i].Behind {
			victims[i].Bad = 10
		}
	}
	return outage.Record{Service: service, Outage: outage.Outage{Kind: outage.FailedFlows, Since: since, Victims: victims}}
}

func TestAQuestionLaysOutNoOutageOfOtherPlainServices(t *testing.T) {
	cost := func(services int, f Filter) uint64 {
		n := newBystanders(1000)
		n.Records = []outage.Record{failedRecord("checkout", outage.Victim{Path: outage.Path{Caller: "web"}})}
		for i := range services {
			victims := make([]outage.Victim, 30)
			for v := range victims {
				victims[v].Caller = fmt.Sprint("s", (i+v+1)%1000)
			}
			n.Records = append(n.Records, failedRecord(fmt.Sprint("s", i), victims...))
		}
		return allocated(func() { want(t, edgesOf(t, n, f).TotalOngoing, "1") })
	}
	for _, f := range []Filter{{Callee: "checkout"}, {Caller: "web"}} {
		if few, many := cost(1, f), cost(1000, f); many > few+1<<20 {
			t.Errorf("%+v took %d bytes beside one outage, and %d beside a thousand", f, few, many)
		}
	}
}

func TestAnOutageBehindManyProxiesCostsInProportionToThem(t *testing.T) {
	cost := func(proxies int, callee string) uint64 {
		n := newBystanders(2 * proxies)
		var victims []outage.Victim
		for i := range proxies {
			pool := fmt.Sprint("s", proxies+i)
			victims = append(victims, outage.Victim{Path: outage.Path{Caller: pool, Relay: true}},
				outage.Victim{Path: outage.Path{Caller: fmt.Sprint("s", i), Via: pool}, Behind: true})
		}
		n.Records = []outage.Record{failedRecord("db", victims...)}
		var a *api.EdgesAnswer
		bytes := allocated(func() { a = edgesOf(t, n, Filter{Callee: callee}) })
		want(t, a.TotalOngoing, fmt.Sprint(map[string]int{"db": proxies}[callee]))
		return bytes
	}
	for _, callee := range []string{"checkout", "db"} {
		if few, many := cost(100, callee), cost(1000, callee); many > 20*few {
			t.Errorf("a question about %s took %d bytes with 100 proxies, and %d with 1,000", callee, few, many)
		}
	}
}

func TestAQuestionLaysOutNoVictimOfAGatewayThatCallsOnlyOthers(t *testing.T) {
	cost := func(callers int, f Filter) uint64 {
		n := newBystanders(5001)
		victims := make([]outage.Victim, callers)
		for i := range victims {
			victims[i] = outage.Victim{Path: outage.Path{Caller: fmt.Sprint("s", i), Via: "s5000"}, RejectedAt: "s5000"}
		}
		n.Records = []outage.Record{failedRecord("checkout", outage.Victim{Path: outage.Path{Caller: "web"}}), failedRecord("db", victims...)}
		n.Records[1].Kind = outage.Refused
		return allocated(func() { want(t, edgesOf(t, n, f).TotalOngoing, "1") })
	}
	for _, f := range []Filter{{Callee: "checkout"}, {Caller: "web"}} {
		if few, many := cost(1, f), cost(5000, f); many > few+2<<20 {
			t.Errorf("%+v took %d bytes beside one victim, and %d beside 5,000", f, few, many)
		}
	}
}
