package baseline_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

// A town has services of one workload each. Every one calls the next five, once a second.
type town struct {
	*querytest.Node
	usual *baseline.Usual
	hops  []hop.Key
	// logs share each address's flows.
	logs [7]*baseline.Notes
	sent int
}

const townSize = 40

func name(i int) string { return fmt.Sprint("s", i%townSize) }

func ip(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(i + 1)}) }

func newTown() *town {
	var names []string
	for i := range townSize {
		names = append(names, name(i))
	}
	w := &town{Node: querytest.New(1, names...)}
	for i := range townSize {
		for next := range 5 {
			w.hops = append(w.hops, w.hop(name(i), name(i+next+1)))
		}
	}
	w.usual = baseline.NewUsual(w.hops, querytest.Ago(100), 200, townSize)
	for i := range w.logs {
		w.logs[i] = baseline.NewNotes(w.usual, uint64(i))
	}
	return w
}

func (w *town) hop(caller, callee string) hop.Key {
	return hop.NewKey(hop.NewParty(w.ID(caller), hop.Plain), hop.NewParty(w.ID(callee), hop.Plain), 0)
}

// call notes a flow between two addresses, which the leases give to caller and callee.
func (w *town) call(at hop.Time, src, dst int, caller, callee string) {
	w.sent++
	notes, k := w.logs[w.sent%len(w.logs)], w.hop(caller, callee)
	from, to := baseline.End{Address: address.From(0, ip(src))}, baseline.End{Address: address.From(0, ip(dst))}
	if len(notes.Strays(new([256]uint8), []hop.Key{k})) > 0 {
		notes.AddStray(at, k, &from, &to)
		return
	}
	notes.AddUsual(at, &from.Address, k.Caller())
	notes.AddUsual(at, &to.Address, k.Callee())
}

// play runs the last 30 s. In the last 15, address 0 acts as service 20 does, and extra is called.
func (w *town) play(extra func(at hop.Time)) {
	for ago := 30; ago > 0; ago-- {
		at := querytest.Ago(ago)
		for i := range townSize {
			for next := range 5 {
				src, dst := i, (i+next+1)%townSize
				if ago <= 15 && src == 0 {
					dst += 20
				} else if ago <= 15 && dst == 0 {
					src -= 20
				}
				w.call(at, src, dst, name(src), name(dst))
			}
		}
		if ago <= 15 {
			extra(at)
		}
	}
}

// judge takes the logs' pages in an order that the seed draws.
func (w *town) judge(seed uint64) *baseline.Judge {
	j := baseline.NewJudge(seed)
	j.Learn(w.usual, w.hops)
	j.Seek(w.Table, 1<<40, querytest.Ago(100))
	var pages []baseline.Page
	for _, notes := range w.logs {
		pages = append(pages, notes.Pages(int64(w.sent))...)
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(pages), func(a, b int) { pages[a], pages[b] = pages[b], pages[a] })
	slices.SortStableFunc(pages, func(a, b baseline.Page) int { return int(a.Interval/4) - int(b.Interval/4) })
	for i := range pages {
		j.Take(&pages[i])
	}
	return j
}

func TestTellsNewCallersFromGhosts(t *testing.T) {
	w := newTown()
	w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(16).UTC(), Address: ip(100), Workload: "new-1", Service: "new"})
	w.play(func(at hop.Time) {
		for range 50 { // Far more than its usual flows.
			w.call(at, 10, 30, "s10", "s30")
		}
		for callee := 31; callee < 36; callee++ {
			w.call(at, 100, callee, "new", name(callee))
		}
	})
	for seed := range uint64(20) {
		v := w.judge(seed).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
		for _, c := range []struct {
			caller, callee string
			flows          int64
			whole          bool
			want           api.Likely
		}{
			{"s10", "s30", 750, true, api.LikelyReal},
			{"new", "s33", 15, true, api.LikelyReal},
			{"s0", "s22", 15, true, api.LikelyGhost},
			{"s17", "s0", 15, true, api.LikelyGhost},
			{"s0", "s22", 15, false, ""},  // A log has not been heard from.
			{"s0", "s22", 1000, true, ""}, // Most of its flows are in no notes.
			{"s5", "s25", 15, true, ""},   // There are no notes on it.
		} {
			if v.Whole = c.whole; v.Of(w.ID(c.caller), collapse.Any, w.ID(c.callee), c.flows) != c.want {
				t.Errorf("seed %d: %+v is %q", seed, c, v.Of(w.ID(c.caller), collapse.Any, w.ID(c.callee), c.flows))
			}
		}
	}
}

func TestOneFlowThatNoSuspectExplainsTakesTheGhostLabelOff(t *testing.T) {
	w := newTown()
	w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(3600).UTC(), Address: ip(100), Workload: "w-b", Service: "s0"})
	w.play(func(hop.Time) {})
	w.call(querytest.Ago(1), 100, 22, "s0", "s22")
	v := w.judge(1).Explain(baseline.Question{Caller: w.ID("s0"), Callee: w.ID("s22")})
	if v.Whole = true; v.Of(w.ID("s0"), collapse.Any, w.ID("s22"), 16) != "" {
		t.Errorf("it is likely %s", v.Of(w.ID("s0"), collapse.Any, w.ID("s22"), 16))
	}
	if len(v.Witnesses) == 0 || v.Witnesses[0].Address.IP.Netip() != ip(0) || v.Witnesses[0].Character != api.OutOfCharacter {
		t.Errorf("the evidence is %+v", v.Witnesses)
	}
}

func TestNoGhostsWhileMostCallsAreNew(t *testing.T) {
	w := newTown()
	w.play(func(at hop.Time) {
		for i := range 10 * townSize {
			src, dst := i%townSize, (i+10+i/townSize)%townSize
			w.call(at, src, dst, name(src), name(dst))
		}
	})
	v := w.judge(1).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
	if v.Whole = true; v.Of(w.ID("s5"), collapse.Any, w.ID("s15"), 15) == api.LikelyGhost {
		t.Error("a real call is likely a ghost")
	}
}

func TestGhostsOfOneBusyAddressAreLabelled(t *testing.T) {
	w := newTown()
	w.play(func(at hop.Time) { // Two thirds of all flows.
		for i := range 10 * townSize {
			w.call(at, 0, 21+i%5, "s0", name(21+i%5))
		}
	})
	v := w.judge(1).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
	if v.Whole = true; v.Of(w.ID("s0"), collapse.Any, w.ID("s22"), 1215) != api.LikelyGhost {
		t.Errorf("it is likely %q, and the fleet restless: %v", v.Of(w.ID("s0"), collapse.Any, w.ID("s22"), 1215), v.Restless)
	}
}

func TestGhostIsLabelledBesideANewPathOfItsPair(t *testing.T) {
	w := newTown()
	w.Lease(
		api.Event{Kind: api.Acquire, Time: querytest.Ago(7200).UTC(), Address: ip(100), Workload: "gw-1", Service: "gw", Role: api.RoleGateway},
		api.Event{Kind: api.Route, Time: querytest.Ago(7200).UTC(), Service: "gw", Port: 443, Backend: "s22"},
		api.Event{Kind: api.Acquire, Time: querytest.Ago(7200).UTC(), Address: ip(101), Workload: "s0-2", Service: "s0"})
	w.play(func(at hop.Time) { // The other workload of s0 goes on with its calls, and starts one through the gateway.
		for next := range 5 {
			w.call(at, 101, next+1, "s0", name(next+1))
		}
		k := hop.NewKey(hop.NewParty(w.ID("s0"), hop.Plain), hop.NewParty(w.ID("gw"), hop.Gateway), 443)
		w.logs[0].AddStray(at, k, &baseline.End{Address: address.From(0, ip(101))}, &baseline.End{Address: address.From(0, ip(100))})
	})
	v := w.judge(0).Publish().Answer(baseline.Question{Caller: w.ID("s0"), Callee: w.ID("s22")})
	v.Whole = true
	of := func(entry hop.ServiceID) api.Likely { return v.Of(w.ID("s0"), entry, w.ID("s22"), 15) }
	if got := fmt.Sprint(of(w.ID("s22")), "/", of(w.ID("gw")), "/", of(collapse.Any)); got != "ghost//" {
		t.Errorf("directly, through the gateway and by any way it is %q", got)
	}
	through := w.judge(0).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: w.ID("gw"), Through: true})
	if want := v.Labelled[len(v.Labelled)/2:]; len(want) == 0 || !bytes.Contains(through.Labelled, want) {
		t.Errorf("the gateway's ways are %x, without %x", through.Labelled, want)
	}
}

func TestNoGhostsInRangesWithStraysThatTheJudgeLacks(t *testing.T) {
	for name, lose := range map[string]func(*town, *baseline.Judge){
		"passed over": func(_ *town, j *baseline.Judge) { j.Miss(querytest.Ago(50)) },
		"too old": func(w *town, j *baseline.Judge) {
			for _, ago := range []int{-90, 50} {
				notes := baseline.NewNotes(w.usual, 0)
				notes.AddStray(querytest.Ago(ago), w.hop("s0", "s22"), &baseline.End{}, &baseline.End{})
				j.Take(&notes.Pages(1)[0])
			}
		},
		"sampled": func(w *town, j *baseline.Judge) {
			few := *w.usual
			few.StrayShare = 0.1
			notes := baseline.NewNotes(&few, 0)
			notes.AddStray(querytest.Ago(50), w.hop("s0", "s22"), &baseline.End{}, &baseline.End{})
			j.Take(&notes.Pages(1)[0])
		},
	} {
		w := newTown()
		w.play(func(hop.Time) {})
		j := w.judge(0)
		whole := func(ago int) bool {
			return j.Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any, From: querytest.Ago(ago)}).Whole
		}
		before := whole(60)
		if lose(w, j); !before || whole(60) || !whole(40) {
			t.Errorf("%s: it was whole: %v; it is with those flows: %v; and after them: %v", name, before, whole(60), whole(40))
		}
	}
}

// One in seven of s10's flows is on some unusual call or other, and one in ten of the rest is sampled.
func TestAddressThatAlwaysHasSomeStraysIsNotSuspectedByChance(t *testing.T) {
	w := newTown()
	w.usual.Every = 10
	j, random := baseline.NewJudge(0), rand.New(rand.NewPCG(1, 2))
	j.Learn(w.usual, w.hops)
	j.Seek(w.Table, 1<<40, querytest.Ago(100))
	src := baseline.End{Address: address.From(0, ip(10))}
	for ago := 90; ago > 0; ago-- {
		at, notes := querytest.Ago(ago), baseline.NewNotes(w.usual, 0)
		for i := range 30 {
			if ago > 80 && i%10 == 0 || ago <= 80 && random.IntN(10) == 0 {
				notes.AddUsual(at, &src.Address, w.hop("s10", "s11").Caller())
			}
		}
		for range 5 {
			callee := 20 + random.IntN(15)
			notes.AddStray(at, w.hop("s10", name(callee)), &src, &baseline.End{Unlisted: true})
		}
		j.Take(&notes.Pages(100)[0])
		j.Publish()
		for _, witness := range j.Explain(baseline.Question{Caller: w.ID("s10"), Callee: w.ID("s20")}).Witnesses {
			if witness.Character == api.OutOfCharacter {
				t.Fatalf("%d s ago: %+v", ago, witness)
			}
		}
	}
}

func TestLeaseFromASourcesFirstListingDoesNotMakeItsAddressRestless(t *testing.T) {
	w := newTown()
	w.Lease(
		api.Event{Kind: api.Acquire, Time: querytest.Ago(110).UTC(), Address: ip(100), Workload: "old", Service: "s3"},
		api.Event{Kind: api.Acquire, Time: querytest.Ago(40).UTC(), Address: ip(100), Workload: "s10-2", Service: "s10"})
	w.play(func(at hop.Time) {
		for next := range 5 {
			w.call(at, 100, 11+next, "s10", name(11+next))
		}
		w.call(at, 100, 30, "s10", "s30")
	})
	v := w.judge(1).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
	if got := v.Of(w.ID("s10"), collapse.Any, w.ID("s30"), 15); got != api.LikelyReal {
		t.Errorf("it is likely %q", got)
	}
}

// A quiet address of s10 goes to a busy service that makes the same calls, and a few others.
func TestAddressWhoseFlowsSurgeAsItStraysIsNotTrusted(t *testing.T) {
	for _, before := range []int{1, 100} {
		w := newTown()
		w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(3600).UTC(), Address: ip(100), Workload: "s10-2", Service: "s10"})
		for ago := 30; ago > 15; ago-- {
			for range before {
				w.call(querytest.Ago(ago), 100, 11, "s10", "s11")
			}
		}
		callee := 0
		w.play(func(at hop.Time) {
			for range 100 {
				w.call(at, 100, 11, "s10", "s11")
			}
			callee++
			w.call(at, 100, 30, "s10", "s30")
			w.call(at, 100, 31+callee%6, "s10", name(31+callee%6))
		})
		v := w.judge(1).Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
		if got := v.Of(w.ID("s10"), collapse.Any, w.ID("s30"), 15); (got == api.LikelyReal) != (before == 100) {
			t.Errorf("after %d flows a second, it is likely %q", before, got)
		}
	}
}

func TestAGhostsLabelGoesWithTheLeaseThatMovesItsFlows(t *testing.T) {
	w := newTown()
	w.play(func(hop.Time) {})
	j := w.judge(1)
	before := labelInASecond(w, j, 15)
	w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(15).UTC(), Address: ip(0), Workload: "next", Service: "s20"})
	if after := labelInASecond(w, j, 15); before != api.LikelyGhost || after != "" {
		t.Errorf("it was likely %q, and after the lease is %q", before, after)
	}
}

func TestAGhostsLabelGoesWithTheLeaseOfAnyOfItsSuspects(t *testing.T) {
	suspects := []int{0, 100, 101}
	for _, moved := range append(suspects, 102) {
		w := newTown()
		for i := 100; i <= 102; i++ {
			w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(7200).UTC(), Address: ip(i), Workload: fmt.Sprint("pod-", i), Service: "s0"})
		}
		w.play(func(at hop.Time) {
			for callee := 21; callee <= 25; callee++ {
				w.call(at, 100, callee, "s0", name(callee))
				w.call(at, 101, callee, "s0", name(callee))
				w.call(at, 102, callee+10, "s0", name(callee+10)) // It is a suspect of other pairs.
			}
		})
		j := w.judge(1)
		before := labelInASecond(w, j, 45)
		w.Lease(api.Event{Kind: api.Acquire, Time: querytest.Ago(15).UTC(), Address: ip(moved), Workload: "next", Service: "s20"})
		if after := labelInASecond(w, j, 45); before != api.LikelyGhost || (after == api.LikelyGhost) == slices.Contains(suspects, moved) {
			t.Errorf("it was likely %q, and after the lease of address %d is %q", before, moved, after)
		}
	}
}

// labelInASecond returns that of so many flows from s0 to s22.
func labelInASecond(w *town, j *baseline.Judge, flows int64) api.Likely {
	var v baseline.Verdicts
	for range 4 {
		v = j.Publish().Answer(baseline.Question{Caller: collapse.Any, Callee: collapse.Any})
	}
	return v.Of(w.ID("s0"), collapse.Any, w.ID("s22"), flows)
}
