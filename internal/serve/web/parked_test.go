package web_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestThePageSaysWhatASilentSourcePutsInDoubt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	playAll(t, (*fleet).writeBeforeSilence, []story{{"parked, last known and awaited", passedOverSource}})
}

// writeBeforeSilence ends two hours ago. The source "annex" leases billing, stranger and one of cart's two addresses.
func (f *fleet) writeBeforeSilence() {
	f.settled = f.settled.Add(-2 * time.Hour)
	events := []api.Event{f.deploy("checkout", api.RoleService), f.deploy("web", api.RoleService), f.deploy("cart", api.RoleService)}
	annex := netip.MustParsePrefix("10.9.0.0/16")
	f.last = annex.Addr()
	silent := []api.Event{f.deploy("billing", api.RoleService), f.deploy("stranger", api.RoleService), f.deploy("annex-cart", api.RoleService)}
	silent[2].Service = "cart"
	source := f.client.NewLeaseSource("annex")
	source.SetLeaseScope(api.LeaseScope{Prefixes: []netip.Prefix{annex}})
	_, err := source.Send(f.tb.Context(), silent, silent[0].Time) // Nothing may settle before the other source has spoken.
	check(f.tb, err)
	f.sendLeases(events...)
	_, err = source.Send(f.tb.Context(), nil, f.settled)
	check(f.tb, err)
	f.sendFlows(f.calls(10, f.settled.Add(-time.Second), "billing", "checkout", 80))
}

// keepSchedulerLive has the other lease source state progress until stop is called, so that it is never awaited too.
func (f *fleet) keepSchedulerLive() (stop func()) {
	ctx, cancel := context.WithCancel(f.tb.Context())
	var beating sync.WaitGroup
	beating.Go(func() {
		for ; ctx.Err() == nil; wait.For(ctx, time.Second/2) {
			_, _ = f.client.SendLeases(ctx, api.LeaseRequest{Source: "scheduler", CompleteBefore: time.Now()}) // The page shows a failure.
		}
	})
	return func() {
		cancel()
		beating.Wait()
	}
}

func passedOverSource(s scene) {
	before := s.past()
	s.settled = s.settled.Add(2 * time.Hour)
	calls := func(n int, caller string) []api.Flow {
		return s.calls(n, s.settled.Add(-time.Second), caller, "checkout", 80)
	}
	s.sendLeases()
	defer s.keepSchedulerLive()()
	s.sendFlows(slices.Concat(calls(30, "cart"), calls(10, "annex-cart"), calls(20, "web"), calls(10, "billing"), calls(5, "stranger")))

	page := s.open("?service=checkout")
	page.WantAll("#confirmed-callers td.subject", "cart25.0% parked", "web")
	page.WantRows("last-known-callers", "billing")
	page.WantAll("#unconfirmed-callers td.subject", "stranger100.0% parked")
	page.WantText(".warning", "the addresses of annex are parked")
	page.WantTrue(`!document.querySelector(".warnings").textContent.includes("lease source behind")`)
	page.WantText("#callees", "That will be known once the lease sources have caught up")
	page.WantAll(".health", "Flows parked")
	page.WantText(".legend", "last known")
	page.WantNothingCutOff("parked-calls")
	page.Click("#unconfirmed-callers .why")
	page.WantText(".verdict", "It has 5 parked flows")
	page.WantText("#paths", "100.0% parked")

	page.Press("s")
	page.WantAll("h1", "The nodes are healthy, but a lease source is passed over")
	page.WantText(".figure", "Flows parked25")
	page.WantText("#holding-back", "passed over")
	page.WantNothingCutOff("parked-status")

	page = s.open("?service=checkout" + before)
	page.WantAll("#confirmed-callers td.subject", "billing")
	page.WantText(".warning", "awaitedLeases are missing from annex")
}
