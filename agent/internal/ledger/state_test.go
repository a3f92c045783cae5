package ledger

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestClaimsThatCannotBeOrderedLeaveTheAddressUnattributed(t *testing.T) {
	b, cart, search := newBench(t), holder("cart").started(0), holder("search")
	b.see(100, cart)
	b.see(101, cart, search)
	b.see(102, search)
	b.want("cart", 89)
	b.want(nobody, 101.5)
	b.want("search", 102)
}

func TestTwoLiveTenantsAreTwoClaims(t *testing.T) {
	b, dns, curl := newBench(t), holder("dns").started(0), holder("curl").started(20)
	curl.Node = "other"
	b.see(19, dns)
	b.see(21, dns, curl)
	b.see(41, dns, curl.finished(40))
	b.want("dns", 19.9, 41, 100)
	b.want(nobody, 20, 40.9)
	// An address with no claim at all would go to a wider range.
	if claims := b.Claims("", address, second(20)); len(claims) != 2 {
		t.Errorf("the claims are %+v", claims)
	}
	b.wantNoneLate()
}

func TestNoTimeInAStatusEndsALeaseBeforeTheStatedProgress(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(1000, cart)
	b.see(1001, cart.finished(1))
	b.want("cart", 989.9)
	b.want(nobody, 990)
	b.wantNoneLate()
}

func TestShortJobOwnsTheWholeOfItsSeconds(t *testing.T) {
	b := newBench(t)
	b.see(4)
	b.see(7, holder("migrate").started(5).finished(6))
	b.see(8, holder("blink").at("10.0.0.8", Assigned).started(7).finished(7))
	b.want(nobody, 4.9, 7)
	b.want("migrate", 5, 6, 6.9)
	b.wantAt("", "10.0.0.8", "blink", 7, 7.9)
}

func TestJobThatIsFirstSeenWaitingGetsItsFirstSecond(t *testing.T) {
	b, job := newBench(t), holder("job")
	b.see(4)
	b.see(5.8, job)
	b.see(7, job.started(5).finished(5))
	b.want("job", 5, 5.9)
	b.want(nobody, 6)
}

func TestSecondThatTwoTenantsShareGoesToNeither(t *testing.T) {
	b, first, second := newBench(t), holder("first").started(3).finished(5), holder("second").started(5)
	b.see(2)
	b.see(6, second)
	b.want("second", 5)
	b.see(8, first, second) // Its kubelet reports it later.
	b.want("first", 3, 4.9)
	b.want(nobody, 5, 5.9)
	b.want("second", 6, 100)
}

func TestExitReportedAfterTheNextTenantKeepsItsTime(t *testing.T) {
	b, old, etl := newBench(t), holder("api").started(0), holder("etl").started(60)
	for now := 1.0; now < 80; now++ {
		switch {
		case now < 60:
			b.see(now, old)
		case now < 64:
			b.see(now, old, etl)
		default:
			b.see(now, old.finished(55), etl)
		}
	}
	b.want("api", 20, 52, 55.9)
	b.want(nobody, 56, 59.9)
	b.want("etl", 60, 65)
	b.wantNoneLate()
}

func TestPodThatMovesKeepsItsOldAddressToItsExit(t *testing.T) {
	b, auth := newBench(t), holder("auth").started(0)
	moved := auth.at("10.0.0.8", Assigned).started(64)
	moved.LastRun = Span{mark(0), mark(60)}
	b.see(63, auth)
	b.see(65, moved)
	b.want("auth", 55, 60.9)
	b.want(nobody, 62)
	b.wantAt("", "10.0.0.8", nobody, 63.9)
	b.wantAt("", "10.0.0.8", "auth", 64)
}

func TestRunAtTheNewAddressSaysNothingOfTheOld(t *testing.T) {
	b, auth := newBench(t), holder("auth").started(0)
	moved := auth.at("10.0.0.8", Assigned).started(300)
	moved.LastRun = Span{mark(200), mark(290)}
	b.see(63, auth)
	b.see(310, moved)
	b.want("auth", 52)
	b.want(nobody, 64, 250)
}

func TestAddressThatAStatusOmittedComesBack(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(20, cart)
	for now := 21.0; now < 60; now += 5 { // For so long that the tenancy is forgotten.
		b.see(now, &Holder{Workload: cart.Workload, Owner: cart.Owner})
	}
	b.see(60, cart)
	b.want("cart", 60)
}

func TestPodThatWasGivenUpGetsItsAddressWhenItRunsAgain(t *testing.T) {
	b, cart, search := newBench(t), holder("cart").started(0), holder("search").started(20)
	b.see(19, cart)
	b.see(21, cart, search)
	b.see(25, cart)
	b.see(29, cart)
	b.see(31, cart.started(30))
	b.want(nobody, 26)
	b.want("cart", 30)
}

func TestWeakClaimsGiveWay(t *testing.T) {
	for basis, afterwards := range map[Basis]string{Presumed: nobody, Heard: "weak"} {
		b, weak, pod := newBench(t), holder("weak").at(address, basis), holder("pod").started(20)
		b.see(19, weak)
		b.see(21, weak, pod)
		b.see(31, weak, pod.finished(30))
		b.want("weak", 19.5)
		b.want("pod", 20, 30.5)
		b.want(afterwards, 31)
		if got := b.Owner(address, second(19.5)).Yields; got != map[Basis]api.Yield{Heard: api.YieldMeanwhile}[basis] || b.Owner(address, second(20)).Yields != "" {
			t.Errorf("a claim of basis %d yields %q, and a pod's must not yield", basis, got)
		}
	}
}

func TestHeardClaimsHoldOnlyWhileTheyAgree(t *testing.T) {
	b, tcp := newBench(t), holder("dns").at(address, Heard)
	udp := tcp.at(address, Heard)
	udp.Workload = "udp"
	b.see(10, tcp, udp)
	b.see(20, tcp, udp)
	b.see(21, tcp, udp, holder("other").at(address, Heard))
	b.want("dns", 10, 19.9)
	b.want(nobody, 21)
}

func TestServiceIsUnreadyFromItsLastReadyWorkload(t *testing.T) {
	pod := func(name string, readiness Readiness, since float64) *Holder {
		return &Holder{Workload: name, Owner: Owner{Service: "checkout"}, Readiness: readiness, ReadinessSince: mark(since)}
	}
	b := newBench(t)
	b.see(10, pod("a", Ready, 0), pod("b", Unready, 5), holder("job"))
	b.see(20, pod("a", Unready, 18), pod("b", Unready, 5))
	b.restart()
	b.see(25, pod("a", Unready, 18), pod("b", Unready, 23))
	b.see(30, pod("a", Ready, 0), pod("b", Unready, 23))
	b.see(40, pod("b", Unready, 23))
	b.see(50, pod("b", Ready, 0))
	b.see(60)
	b.see(70)
	var got string
	for _, e := range b.Events(func(e api.Event) bool { return e.Workload == "" }) {
		got += fmt.Sprint(e.Service, " ", e.Kind, " ", e.Time.Sub(second(0)).Seconds(), "; ")
	}
	const want = "checkout ready 10; checkout unready 18; checkout ready 30; checkout unready 40; checkout ready 50; checkout unready 60; "
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// A life is the truth about one tenant, and how late the scheduler learns it.
type life struct {
	name        string
	start, end  time.Time
	lag         time.Duration
	forceDelete bool
	node        string
	// seen is true if any snapshot had it.
	seen bool
}

// shown returns what the scheduler says of l at a time, in whole seconds.
func (l *life) shown(at time.Time) (*Holder, bool) {
	h := holder(l.name)
	h.Node, h.Started = l.node, hop.At(l.start.Truncate(time.Second))
	if at.After(l.end.Add(l.lag)) {
		h.Finished = hop.At(l.end.Truncate(time.Second))
	}
	return h, at.After(l.start.Add(l.lag)) && (!l.forceDelete || at.Before(l.end))
}

// touches reports whether l ran in the second that holds at.
func (l *life) touches(at time.Time) bool {
	return !at.Before(l.start.Truncate(time.Second)) && !at.Truncate(time.Second).After(l.end)
}

func TestNoTenantIsChargedForTimeThatWasNotItsOwn(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			longest := 25 * time.Second
			if seed%24 >= 12 {
				longest = 3 * time.Second
			}
			var lives []*life
			end := second(0)
			for i := range 15 {
				start := end.Add(upTo(2 * time.Second))
				end = start.Add(upTo(longest))
				lives = append(lives, &life{name: fmt.Sprint("tenant-", i), start: start, end: end, lag: upTo(testDelay - time.Second), forceDelete: random.IntN(3) == 0})
				if seed >= 24 {
					lives[i].node = fmt.Sprint(random.IntN(3))
				}
			}
			b := replay(t, lives, upTo)
			b.wantNoneLate()
			for at := second(0); at.Before(end.Add(2 * time.Second)); at = at.Add(250 * time.Millisecond) {
				rig.Check(t, checkInstant(lives, at, b.Owner(address, at).Service))
			}
		})
	}
}

// replay shows lives to a source that now and then crashes and stays away for a while.
func replay(t *testing.T, lives []*life, upTo func(time.Duration) time.Duration) *bench {
	b := newBench(t)
	for now := second(0); b.Progress().Before(lives[len(lives)-1].end); now = now.Add(upTo(4 * time.Second)) {
		if upTo(20) == 0 {
			now = now.Add(upTo(40 * time.Second))
			b.restart()
		}
		var holders []*Holder
		for _, l := range lives {
			if h, ok := l.shown(now); ok {
				holders, l.seen = append(holders, h), true
			}
		}
		rig.Check(t, b.try(now, holders...))
	}
	return b
}

// checkInstant compares an owner with the truth. An owner must have run in that very second,
// and while no other held the address, unless the scheduler never showed that other.
// A tenant whose end was reported must own each second that no other could have had.
func checkInstant(lives []*life, at time.Time, got string) error {
	for i, l := range lives {
		holds := !at.Before(l.start) && at.Before(l.end)
		if got == l.name && !l.touches(at) || got != l.name && got != nobody && holds && l.seen {
			return fmt.Errorf("at %v the owner is %s; the truth is %+v", at, got, l)
		}
		// Nobody knows when a tenant that was deleted by force let go, so the next one's
		// first second is in doubt.
		shared := false
		for j, other := range lives {
			shared = shared || j != i && other.touches(at) || j < i && other.forceDelete && at.Truncate(time.Second).Before(l.start)
		}
		if holds && !l.forceDelete && !shared && got != l.name {
			return fmt.Errorf("at %v the owner is %s, though the scheduler has told all of %+v", at, got, l)
		}
	}
	return nil
}

// BenchmarkRound compares a snapshot of Kubernetes' greatest supported size, in which
// one pod is new, and saves the result.
func BenchmarkRound(b *testing.B) {
	holders := make([]*Holder, 150_000)
	for i := range holders {
		holders[i] = holder(fmt.Sprintf("%036d", i)).at(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}).String(), Assigned).started(0)
	}
	s, state := store{dir: b.TempDir()}, newState()
	round := func() {
		state.update(Snapshot{Known: second(2), Taken: second(2), Holders: holders}, testDelay)
		if err := s.save(state); err != nil {
			b.Fatal(err)
		}
		state.unsent, holders[0].Workload = noParts(), fmt.Sprint(state.rounds)
	}
	round()
	for b.Loop() {
		round()
	}
}

func TestProgressGoesOnAfterTheDelayIsRaised(t *testing.T) {
	b := newState()
	b.update(Snapshot{Known: second(100), Taken: second(100)}, time.Second)
	for _, known := range []float64{101, 102, 102} {
		was, knew := b.Complete, b.Known
		b.update(Snapshot{Known: second(known), Taken: second(102)}, time.Minute)
		if b.Complete > was != (b.Known > knew) || b.Complete > mark(99.001) {
			t.Errorf("at %v s, progress went from %v to %v", known, was, b.Complete)
		}
	}
}
