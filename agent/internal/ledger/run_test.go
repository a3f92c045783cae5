package ledger

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

var east = api.Scope{Network: "east", Local: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}}

func TestClaimsSurviveACrashBeforeTheyAreAcknowledged(t *testing.T) {
	b := newBench(t)
	b.see(10, holder("cart").started(0))
	b.refuse(api.CodeForbidden, hasClaims)
	if b.try(second(20)) == nil {
		t.Fatal("the failure was not reported")
	}
	b.Answer(nil)
	b.restart()
	b.see(30)
	b.want("cart", 9)
	b.want(nobody, 10)
}

func (b *bench) claimsBefore(n float64) []api.Claim {
	return b.Sent(func(c api.Claim) bool { return !c.Possible.IsZero() && c.Possible.From.Before(second(n)) })
}

func TestFirstListingStartsAfterWhatHasSettled(t *testing.T) {
	b := newBench(t)
	b.answer(api.LeaseResponse{SettledBefore: second(100)})
	unready := holder("cart").started(0)
	unready.Readiness, unready.ReadinessSince = Unready, mark(50)
	b.see(104, unready, holder("job").at("10.0.0.8", Assigned).started(1).finished(2))
	b.see(105, unready, holder("late").at("10.0.0.9", Assigned).started(97))
	b.want("cart", 100)
	b.wantAt("", "10.0.0.9", "late", 100)
	if early := b.Events(func(e api.Event) bool { return e.Time.Before(second(100)) }); len(early)+len(b.claimsBefore(100)) > 0 {
		t.Errorf("these are too late: %+v, %+v", early, b.claimsBefore(100))
	}
	if want := second(105).Add(-testDelay); !b.Progress().Equal(want) {
		t.Errorf("progress is at %v, want it to move on from the start, to %v", b.Progress(), want)
	}
}

func TestInstanceAndNameOutlastARestart(t *testing.T) {
	b := newBench(t)
	b.see(10)
	b.NewName = nil
	b.restart()
	b.see(11)
	first := b.Requests()[0]
	if first.Instance == "" || slices.ContainsFunc(b.Requests(), func(r api.LeaseRequest) bool { return r.Instance != first.Instance || r.Source != "new-" }) {
		t.Errorf("the requests differ in source or instance: %+v", b.Requests())
	}
	other := newBench(t)
	other.see(10)
	if other.Requests()[0].Instance == first.Instance {
		t.Error("two directories have one instance")
	}
}

func TestRefusedInstanceSaysWhatToSet(t *testing.T) {
	b := newBench(t)
	b.refuse(api.CodeConflict, func(api.LeaseRequest) bool { return true })
	if b.try(second(10), holder("cart").started(0)) == nil {
		t.Fatal("the refusal was not reported")
	}
	b.wantLogged("give each fleet its own --cluster")

	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		if r.Source == "new-" {
			return api.LeaseResponse{}, api.Errorf(api.CodeConflict, "refused")
		}
		return api.LeaseResponse{SettledBefore: second(15)}, nil
	})
	b.Cluster = "east"
	b.restart()
	b.see(20, holder("cart").started(0))
	b.want(nobody, 14)
	b.want("cart", 15)
}

func TestASourceThatWasRefusedItsNameAnswersForThatTimeUnderAnother(t *testing.T) {
	b, line := newBench(t), holder("db").at(address, Heard)
	b.refuse(api.CodeConflict, func(r api.LeaseRequest) bool { return r.Source == "first" })
	b.Source = "first"
	b.restart()
	b.source.now = func() time.Time { return second(10) }
	if b.try(second(10), line) == nil {
		t.Fatal("it was not refused")
	}
	b.Source = "second"
	b.restart()
	b.see(30, line)
	b.wantClaimed(false, 9)
	b.wantClaimed(true, 10, 29)
	b.want("db", 30)
}

func TestNewSettingsMoveEveryLease(t *testing.T) {
	b, cart, dead := newBench(t), holder("cart").started(0), holder("dead").at("192.0.2.1", Assigned)
	cart.Readiness, b.routes = Ready, map[Listener]Backend{{"edge", 443}: {Service: "cart", Port: 80}}
	b.see(10, cart, dead, holder("gone").at("10.0.0.8", Assigned).started(0))
	b.see(100, cart, dead, holder("gone").at("10.0.0.8", Assigned).started(0))
	dead.Owner, dead.Unsure = Owner{Service: "fallback"}, true
	b.Cluster, b.Scope, b.ServicePrefix = "east", east, "e/"
	b.restart()
	b.see(120, cart, dead)

	b.want("cart", 89)
	b.want(nobody, 90, 200)
	b.wantAt("east", address, "e/cart", 90.1, 200)
	b.wantAt("", "192.0.2.1", "e/dead", 90.1, 200)
	b.wantAt("", "10.0.0.8", nobody, 200)
	b.wantAt("east", "10.0.0.8", "e/gone", 99)
	b.wantAt("east", "10.0.0.8", nobody, 100)
	b.wantNoneLate()
	if before, now := b.Route("edge", 443, second(120)), b.Route("e/edge", 443, second(120)); before.Backend != "" || now.Backend != "e/cart" {
		t.Errorf("the routes are %+v and %+v", before, now)
	}
	if before, now := b.Readiness("cart", second(120)), b.Readiness("e/cart", second(120)); before.Kind != api.Unready || now.Kind != api.Ready {
		t.Errorf("the old name is %s, and the new one %s", before.Kind, now.Kind)
	}
	// The old name lets go of the watermarks only once the new one holds them.
	requests := b.Requests()
	ended := slices.IndexFunc(requests, func(r api.LeaseRequest) bool { return r.Source == "new-" && r.Last })
	if begun := slices.IndexFunc(requests, func(r api.LeaseRequest) bool { return r.Source == "new-east" }); begun < 0 || ended < begun {
		t.Errorf("the new source begins with request %d, and the old one ends with %d", begun, ended)
	}
}

func TestChangeOfSettingsMayBeCutShortAndUndone(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.Source, b.Cluster, b.Scope = "renamed", "east", east
	b.restart()
	b.refuse(api.CodeForbidden, func(r api.LeaseRequest) bool { return r.Last })
	if b.try(second(101), cart) == nil {
		t.Fatal("the failure was not reported")
	}
	b.want(nobody, 95)
	b.Source, b.Cluster, b.Scope = "", "", api.Scope{}
	b.restart()
	b.see(102, cart)
	b.see(103, cart)
	b.want("cart", 95, 200)
}

func TestSourceThatSharedItsNameLeavesItToTheOther(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.refuse(api.CodeConflict, func(r api.LeaseRequest) bool { return r.Source == "new-" })
	b.Cluster, b.Scope = "east", east
	b.restart()
	b.see(101, cart)
	b.wantLogged("retire it if no agent uses it") // Its claims are the other instance's to end.
	b.wantAt("east", address, "cart", 95)
}

func TestSourceWithALostDirectoryCoversItsDowntime(t *testing.T) {
	b, cart, kept := newBench(t), holder("cart").started(0), holder("kept").at("10.0.0.8", Assigned).started(0)
	b.see(95, cart, kept)
	b.see(100, cart) // This releases kept at 95 s, which the next directory won't know.
	b.answer(api.LeaseResponse{SettledBefore: second(90), Progress: b.Progress()})
	b.Dir = t.TempDir()
	b.restart()
	b.see(200, holder("search").started(150), kept)
	b.want("search", 150)
	b.wantAt("", "10.0.0.8", "kept", 200)
	b.wantLogged("its directory is empty")
	b.wantNoneLate()
}

func TestSourceListsAgainWhatARestoreHasLost(t *testing.T) {
	b, db, job := newBench(t), holder("db").at("10.0.0.8", Assigned).started(0), holder("new-job").started(150)
	db.Readiness, b.routes = Ready, map[Listener]Backend{{"edge", 443}: {Service: "old-job", Port: 80}}
	b.see(100, db, holder("old-job").started(0))
	b.see(140, db)
	b.routes = map[Listener]Backend{{"edge", 443}: {Service: "new-job", Port: 80}}
	b.see(160, db, job)
	b.see(200, db, job)

	// The cluster ends whatever is not listed, so only the resync is looked at.
	b.Forget()
	restored := api.LeaseResponse{Progress: second(90)}
	b.Answer(func(r api.LeaseRequest) (api.LeaseResponse, *api.Error) {
		if hasClaims(r) {
			return restored, api.Errorf(api.CodeForbidden, "refused")
		}
		return restored, nil
	})
	if b.try(second(220), db, job) == nil {
		t.Fatal("the failure was not reported")
	}
	b.answer(restored)
	b.restart()
	b.see(221, db, job)
	b.want(nobody, 100, 149)
	b.want("new-job", 150, 300)
	b.wantAt("", "10.0.0.8", "db", 90, 300)
	if old, now := b.Route("edge", 443, second(150)), b.Route("edge", 443, second(160)); old.Backend != "" || now.Backend != "new-job" || b.Readiness("db", second(300)).Kind != api.Ready {
		t.Errorf("the routes are %+v and %+v, or db is not ready", old, now)
	}
	listed := slices.IndexFunc(b.Requests(), func(r api.LeaseRequest) bool { return !r.CompleteBefore.IsZero() })
	if listed < 0 || slices.ContainsFunc(b.Requests()[listed+1:], hasClaims) {
		t.Errorf("the listing does not end with request %d of %+v", listed, b.Requests())
	}
}

func TestSourceListsAgainToAClusterThatDoesNotKnowIt(t *testing.T) {
	b, cart := newBench(t), holder("cart").started(0)
	b.see(100, cart)
	b.Forget()
	b.answer(api.LeaseResponse{SettledBefore: second(150)})
	b.see(200, cart)
	b.want("cart", 149, 150, 300) // The cluster marks the windows that have settled without it.
}

func TestProbesAreAnnouncedOnceInEachEpoch(t *testing.T) {
	b, probes := newBench(t), []api.ExpectedProbe{{Source: "probe-a"}}
	want := func(announced int) {
		t.Helper()
		b.source.look = func() (Snapshot, error) { return Snapshot{Known: second(1), Taken: second(1), Probes: probes}, nil }
		err := b.source.step(t.Context())
		var got []api.ExpectedProbe
		for _, r := range b.Requests() {
			got = append(got, r.Probes...)
		}
		if err != nil || len(got) != announced {
			t.Errorf("it has announced %+v, want %d; %v", got, announced, err)
		}
	}
	want(1)
	probes = append(probes, api.ExpectedProbe{Source: "probe-b"})
	want(2)
	b.Forget()
	want(2)
}

func TestListingAfterARestoreMakesNoClaimYounger(t *testing.T) {
	for _, next := range []api.LeaseResponse{{Progress: second(40)}, {SettledBefore: second(40)}} {
		b, line, edge := newBench(t), holder("cart").at(address, Heard).started(0), gateway("edge-1", "10.0.0.8", "cart").started(0)
		b.routes = edgeTo("cart")
		b.seeEach(10, 100, line, edge)
		said := func() (claims []api.Claim) {
			return slices.Concat(b.Claims("", address, second(99)), b.Routes("edge", 443, second(99)))
		}
		first := said()
		b.Forget()
		b.answer(next)
		if b.see(100, line, edge); len(first) != 2 || !reflect.DeepEqual(said(), first) {
			t.Errorf("it lists %+v, and had said %+v", said(), first)
		}
	}
}

func TestPartsShrinkUntilTheyGetThrough(t *testing.T) {
	b, holders := newBench(t), make([]*Holder, 400)
	for i := range holders {
		holders[i] = holder(fmt.Sprint("w", i)).at(fmt.Sprintf("10.0.%d.%d", i/200, i%200), Assigned)
	}
	b.refuse(api.CodeForbidden, func(r api.LeaseRequest) bool { return len(r.Claims) == len(holders) })
	for range maxHalvings {
		if b.try(second(100), holders...) == nil {
			t.Fatal("the whole was taken")
		}
	}
	b.see(101, holders...)
}

type turn struct{ awaited, lapsed, fit bool }

func (t *turn) IsAwaited() bool { return t.awaited }
func (t *turn) HasLapsed() bool { return t.lapsed }
func (t *turn) SetFit(fit bool) { t.fit = fit }

func TestACopyWhoseTurnHasLapsedSendsOnlyWhileItHasNews(t *testing.T) {
	b, own, cart := newBench(t), new(turn), holder("cart").started(0)
	b.Turn = own
	b.restart()
	b.see(20, cart)
	own.lapsed = true
	sent := len(b.Requests())
	for range 3 {
		if b.try(second(20), cart) != nil {
			b.source.keepWatch()
		}
	}
	if len(b.Requests()) > sent {
		t.Errorf("it keeps the name by %+v", b.Requests()[sent:])
	}
	for at := range 3 { // Only its turn is out of reach.
		if b.try(second(float64(21+at)), cart) != nil {
			b.source.keepWatch()
		}
	}
	if !b.Progress().After(second(20).Add(-testDelay)) {
		t.Errorf("its progress stands at %v", b.Progress())
	}
}

func TestACopyWhoseTurnHasLapsedSendsWhatTheMapHasNotTaken(t *testing.T) {
	b, own, cart := newBench(t), new(turn), holder("cart").started(0)
	b.Turn = own
	b.restart()
	b.see(20)
	b.source.state.update(Snapshot{Known: second(30), Taken: second(30), Holders: []*Holder{cart.started(25)}}, testDelay)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if b.source.send(ended) == nil {
		t.Fatal("the send got through")
	}
	own.lapsed = true
	b.see(30, cart.started(25))
	b.want("cart", 27)
}

func TestACopyThatCannotSaveIsUnfitForItsTurn(t *testing.T) {
	b, own := newBench(t), new(turn)
	b.Turn = own
	b.restart()
	b.see(20)
	fit, dir := own.fit, b.source.store.dir
	b.source.store.dir = filepath.Join(dir, logFile, "nowhere")
	if b.try(second(21)) == nil || !fit || own.fit {
		t.Errorf("it was fit: %v, and is: %v", fit, own.fit)
	}
	b.source.store.dir = dir
	if b.see(22); !own.fit {
		t.Error("it stays unfit")
	}
}
