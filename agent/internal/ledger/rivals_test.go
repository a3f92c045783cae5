package ledger

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func isAcquire(e api.Event) bool { return e.Kind == api.Acquire }

func TestListingRepeatsAnAcquireThatAnotherSourceMayHaveEnded(t *testing.T) {
	for _, next := range []api.LeaseResponse{{ClusterID: "restored", Progress: second(40)}, {ClusterID: "new", SettledBefore: second(40)}} {
		b, line, m := newBench(t), holder("cart").at(address, Heard).started(0), &aMap{LeaseResponse: next}
		b.Answer(newMap("old").take)
		b.see(10, line)
		b.see(100, line)
		first := b.Events(isAcquire)
		b.Forget()
		b.Answer(m.take)
		b.see(101, line)
		if m.wantListed(t, "cart"); !slices.Equal(b.Events(isAcquire), first) {
			t.Errorf("%s was listed %+v, and the acquire was %+v", m.ClusterID, b.Events(isAcquire), first)
		}
	}
}

func TestRetiredSourceSaysItsRoutesAndReadinessAgain(t *testing.T) {
	b, db := newBench(t), holder("db").started(0)
	db.Readiness, b.routes = Unready, map[Listener]Backend{{"edge", 443}: {"db", 80}}
	b.see(10, db)
	b.see(100, db)
	b.answer(api.LeaseResponse{RetiredAt: second(90)})
	b.see(200, db)
	for kind, e := range map[api.EventKind]api.Event{api.Unready: b.Readiness("db", second(91)), api.Route: b.Route("edge", 443, second(91))} {
		if e.Kind != kind || !e.Time.After(second(90)) {
			t.Errorf("the last %s is %+v, which the retirement has taken back", kind, e)
		}
	}
}

func TestRemovedRouteBarsOtherSourcesOnlyWhileTheGatewayRuns(t *testing.T) {
	b, edge := newBench(t), holder("edge").started(0)
	edge.Role, b.routes = api.RoleGateway, map[Listener]Backend{{"edge", 443}: {"db", 80}}
	want := func(at float64, backend string, stands bool) {
		t.Helper()
		if e := b.Route("edge", 443, second(at)); e.Kind != api.Route || e.Backend != backend || e.UntilReleased != stands {
			t.Errorf("at %v s the route is %+v, want %q, until released: %v", at, e, backend, stands)
		}
	}
	b.see(10, edge)
	want(10, "db", true)
	b.routes = nil
	b.see(20, edge)
	b.see(30, edge)
	want(30, "", true)
	b.restart()
	b.see(40)
	want(40, "", false)

	b.routes = map[Listener]Backend{{"edge", 443}: {"db", 80}}
	b.see(50, edge.started(45))
	b.Cluster = "east"
	b.restart()
	b.see(60, edge.started(45))
	var last api.Event
	for _, r := range b.Requests() {
		for _, e := range r.Events {
			if e.Kind == api.Route && r.Source == b.Requests()[0].Source && e.Time.After(last.Time) {
				last = e
			}
		}
	}
	if want(60, "db", true); last.UntilReleased {
		t.Errorf("the source's old name still says %+v", last)
	}
}

func TestHeardAddressIsTakenBackOnceAnotherSourceHasLeftIt(t *testing.T) {
	for _, static := range []bool{false, true} {
		b, shop, m := newBench(t), holder("shop").at(address, Heard).started(0), newMap("map")
		b.Renew = static
		b.restart()
		b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
			answer, refusal := m.take(r)
			for _, ip := range r.AskVacant {
				answer.Vacant = append(answer.Vacant, api.Vacancy{Address: ip, Since: second(100)})
			}
			return answer, refusal
		})
		for at := range 4 * askEvery {
			b.see(float64(99+at), shop)
		}
		again := b.Events(func(e api.Event) bool { return isAcquire(e) && !e.Time.Before(second(100)) })
		if len(again) != 1 || !again[0].Time.Equal(second(100)) {
			t.Errorf("static %v: it acquires %+v", static, again)
		}
	}
}
