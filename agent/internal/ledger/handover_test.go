package ledger

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAddressThatLeavesItsNetworkIsNotFreeThereBeforeTheChange(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(95)
	b.see(100, cart)
	b.Cluster, b.Scope = "east", east
	b.restart()
	b.see(105, cart)
	b.wantClaimed(true, 95, 104.9) // That keeps another fleet's lease from those calls.
	b.wantClaimed(false, 94, 105)
	b.want(nobody, 90, 104, 106)
}

func TestNewNetworkGetsTheEndsOfRecentLeases(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(95, cart)
	b.see(100, cart.finished(97))
	b.Cluster, b.Scope = "east", east
	b.restart()
	b.see(105)
	b.wantAt("east", address, "cart", 91, 97)
	b.wantAt("east", address, nobody, 98, 500)
}

func TestNewNameAtAnotherMapSendsItsRoutes(t *testing.T) {
	b := newBench(t)
	b.routes = map[Listener]Backend{{"edge", 443}: {Service: "cart", Port: 80}}
	b.see(99)
	b.see(100)
	b.Forget()
	b.Cluster = "east"
	b.restart()
	b.see(105)
	if got := b.Route("edge", 443, second(105)); got.Backend != "cart" {
		t.Errorf("the route is %+v", got)
	}
}

func TestNewNameIsAwaitedBeforeTheOldOneEnds(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.Cluster = "east"
	b.restart()
	b.see(105, cart)
	opened := slices.IndexFunc(b.Requests(), func(r api.LeaseRequest) bool { return r.Source == "new-east" && r.Open })
	if ended := slices.IndexFunc(b.Requests(), func(r api.LeaseRequest) bool { return r.Last }); opened < 0 || ended < opened {
		t.Errorf("the new name opens with request %d, and the old one ends with %d", opened, ended)
	}
	b.wantNoneLate()
}

func TestListingGivesNoTimeBeforeNewSettingsToTheNewNames(t *testing.T) {
	b, cart, moves := newBench(t), holder("cart").at("192.0.2.1", Assigned).started(0), holder("moves").started(0)
	b.see(120, cart, moves)
	b.Scope, b.ServicePrefix = east, "e/"
	b.restart()
	b.see(121, cart, moves)
	b.Forget()
	b.answer(api.LeaseResponse{Progress: second(90)})
	b.see(122, cart, moves)
	if early := b.claimsBefore(110); len(early) > 0 {
		t.Errorf("these are new to the backup: %+v", early)
	}
	b.wantAt("", "192.0.2.1", "e/cart", 110)
	b.wantAt("east", address, "e/moves", 110)
}
