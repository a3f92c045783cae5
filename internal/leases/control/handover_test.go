package control

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

func TestWhatHasYieldedForGoodDoesNotComeBackByASourcesSilence(t *testing.T) {
	job, cart := claimed(100, 0, "job"), claimed(610, 0, "cart")
	job.Yields, cart.Sure.Until = api.YieldForGood, at(950)
	for name, silence := range map[string]func(*scenario){
		"left out": func(s *scenario) {
			s.listClaims("east", 605)
			s.listClaims("east", 900)
			s.wantHolders(700, "") // Cart may have held it, so it is no range's.
		},
		"retired": func(s *scenario) { s.change(api.Retire, "east") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.listClaims("east", 605, cart)
			s.listClaims("west", 900, append(staticLines(), job)...)
			silence(s)
			s.wantHolders(607, "job")
			s.wantHolders(960, "office")
		})
	}
}

func TestAReleaseRevealsThatTwoSourcesHeldOneAddress(t *testing.T) {
	type sent struct {
		source string
		api.Event
	}
	cart, job, moved := leased(100, 0, "cart"), leased(200, 0, "job"), leased(200, 0, "cart-2")
	moved.Service = "cart"
	overlap := []Notice{{Code: OverlappingLeases, Source: "east", Detail: "west", From: sec(200), To: sec(500)}}
	for name, c := range map[string]struct {
		events []sent
		want   []Notice
	}{
		"overlap":              {[]sent{{"east", job}, {"west", releaseOf(cart, 500)}}, overlap},
		"inside":               {[]sent{{"east", job}, {"east", releaseOf(job, 300)}, {"west", releaseOf(cart, 500)}, {"west", releaseOf(cart, 600)}}, overlap},
		"no release":           {[]sent{{"east", job}}, nil},
		"clocks":               {[]sent{{"east", job}, {"west", releaseOf(cart, 201)}}, nil},
		"one source":           {[]sent{{"west", job}, {"east", leased(700, 0, "next")}, {"west", releaseOf(cart, 500)}}, nil},
		"both saw the acquire": {[]sent{{"west", job}, {"east", job}, {"west", releaseOf(cart, 500)}}, nil},
		"both saw the lease":   {[]sent{{"east", cart}, {"east", job}, {"west", releaseOf(cart, 500)}}, nil},
		"one service":          {[]sent{{"east", moved}, {"west", releaseOf(cart, 500)}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(10) {
				s, rng := newScenario(t), rand.New(rand.NewPCG(seed, 4))
				s.change(api.Declare, "east")
				s.change(api.Declare, "west")
				events := append([]sent{{"west", cart}}, c.events...)
				for progress := 150; progress < 900; progress += 100 {
					for _, i := range rng.Perm(len(events)) {
						if e := events[i]; e.Time.Before(at(progress)) || rng.IntN(3) == 0 {
							s.sendOnly(e.source, e.Event)
						}
					}
					s.states("east", progress)
					s.states("west", progress)
				}
				s.wantNotices(c.want...)
			}
		})
	}
}

func TestATenantThatIsListedAnewDoesNotYieldToItself(t *testing.T) {
	s, again := newScenario(t), claimed(605, 0, "cart")
	again.ID, again.Since, again.Yields = "again", time.Time{}, api.YieldForGood
	s.listClaims("east", 605, claimed(610, 0, "cart"))
	s.listClaims("east", 900, again)
	s.wantHolders(s.now, "cart")

	m := recompute.New()
	m.AddClaimFrom("east", api.Scope{}, claimed(610, 0, "cart"), time.Time{})
	m.OpenEpoch("east")
	m.AddClaimFrom("east", api.Scope{}, again, time.Time{})
	m.EndResync("east", at(605), at(s.now), time.Time{})
	if got := m.Claims("", host(0), at(s.now)); len(got) != 1 {
		t.Errorf("a recomputation has %v", got)
	}
}

func TestAListingsOwnReleaseRevealsNoOverlap(t *testing.T) {
	s := newScenario(t)
	s.states("east", 150)
	s.send(api.LeaseRequest{Source: "west", CompleteBefore: at(500), Events: []api.Event{leased(150, 0, "cart")}})
	s.send(api.LeaseRequest{Source: "west", Relist: true})
	s.list("west")
	s = s.startFrom(bytes.NewBuffer(snapshotOf(s, s.core)), s.now)
	s.send(api.LeaseRequest{Source: "east", CompleteBefore: at(900), Events: []api.Event{leased(200, 0, "job")}})
	s.wantHolders(300, "job")
	s.wantNotices()
}
