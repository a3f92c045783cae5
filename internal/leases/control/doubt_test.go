package control

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestSourceThatMustListAloneEndsOnlyItsOwnLeases(t *testing.T) {
	for _, ended := range []bool{false, true} {
		s, promised := newScenario(t), leased(100, 1, "cart")
		promised.UntilReleased = true
		endpoint := leased(100, 4, "door")
		endpoint.Role = api.RoleGateway
		s.change(api.Declare, "b")
		s.send(api.LeaseRequest{Source: "a", CompleteBefore: at(900), Last: ended, Events: []api.Event{leased(100, 0, "db"), promised, leased(100, 2, "shared")}})
		s.send(api.LeaseRequest{Source: "b", CompleteBefore: at(900), Events: []api.Event{
			leased(100, 2, "shared"), leased(100, 3, "printer"), endpoint, {Kind: api.Route, Time: at(100), Service: "door", Port: 1, Backend: "db"},
		}})

		// A resync is begun, and the source is away again before it ends.
		first, _ := s.try(api.LeaseRequest{Source: "a", Relist: true, CompleteBefore: at(950)})
		s.send(api.LeaseRequest{Source: "a", Events: []api.Event{promised}})
		s.send(api.LeaseRequest{Source: "a", Relist: true})
		late, _ := s.try(api.LeaseRequest{Source: "a", Listed: first.RestoredAt, CompleteBefore: at(950)})
		other, _ := s.try(api.LeaseRequest{Source: "b", CompleteBefore: at(1000)})
		if !first.MustList || !late.MustList || other.MustList || !other.RestoredAt.IsZero() {
			t.Fatalf("ended %v: the answers are %+v, %+v and %+v", ended, first, late, other)
		}
		s.run(2)
		s.want(900, unset)

		s = s.startFrom(bytes.NewBuffer(snapshotOf(t, s.core)), s.now)
		s.list("a", leased(100, 0, "db"))
		s.wantHolders(899, "db", "cart", "shared", "printer", "door")
		s.wantHolders(900, "db", "", "shared", "printer", "door")
		routes := 0
		for range s.table.Routes(sec(950).Window()).All() {
			routes++
		}
		if routes != 1 || s.Listed != nil {
			t.Errorf("ended %v: %d routes are left, and the listing is %v", ended, routes, s.Listed)
		}
	}
}
