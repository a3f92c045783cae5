package observe

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

const (
	first         = hop.Window(180_000_000)
	callersOfEach = 33
)

// A fleet is a Source with one shard. A tenth of each service's callers go through a gateway, and 2% of all flows fail.
type fleet struct {
	view  control.View
	table *lease.Table
	ids   []hop.ServiceID // The gateway's is the first.
	seed  uint64
	// share, unless nil, gives the part of a path's flows that a fault makes fail.
	share func(at hop.Window, callee, caller int) float64
	// more, unless nil, adds to each window's rows.
	more func(*shard.WindowRows)
	last shard.Part
}

func newFleet(tb testing.TB, services int, seed uint64) *fleet {
	tb.Helper()
	f := &fleet{view: control.View{Layout: hop.NewLayout(1), Settings: control.Settings{}.WithDefaults()}, table: lease.NewTable(nil, ""), seed: seed}
	var events []api.Event
	for i := range services {
		e := api.Event{Kind: api.Acquire, Time: (first - 10).Start().UTC(), Address: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), Workload: fmt.Sprint(i), Service: fmt.Sprint("service-", i)}
		if i == 0 {
			e.Role = api.RoleGateway
		} else {
			events = append(events, api.Event{Kind: api.Route, Time: e.Time, Service: "service-0", Port: uint16(i), Backend: e.Service})
		}
		events = append(events, e)
	}
	batch, err := f.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: events})
	if err != nil {
		tb.Fatal(err)
	}
	if _, refusal := f.table.Apply(1, batch, 0); refusal != nil {
		tb.Fatal(refusal)
	}
	for i := range services {
		id, _ := f.table.Service(fmt.Sprint("service-", i))
		f.ids = append(f.ids, id)
	}
	return f
}

func (f *fleet) View() *control.View                             { return &f.view }
func (f *fleet) Leases() *lease.Table                            { return f.table }
func (f *fleet) FlowSources(done func([]api.Source, *api.Error)) { done(nil, nil) }

func (f *fleet) ReadShard(_ int, q shard.Question, done func(shard.Part, error)) {
	if f.last.Reached != q.From+1 {
		at := history.Floor(q.From, q.Step)
		f.last = shard.Part{Reached: at + q.Step, Windows: []shard.WindowRows{f.rows(at)}}
		if f.more != nil {
			f.more(&f.last.Windows[0])
		}
	}
	f.last.Settled, f.last.Final = q.Settled, q.Final
	done(f.last, nil)
}

func (f *fleet) rows(at hop.Window) shard.WindowRows {
	w, random := shard.WindowRows{At: at}, rand.New(rand.NewPCG(f.seed, uint64(at)))
	gateway := hop.NewParty(f.ids[0], hop.Gateway)
	count := func(calls int, share float64) (c hop.Count) {
		for c.Flows = 0; c.Flows < int64(calls); c.Flows++ {
			if random.Float64() < share {
				c.Failed++
			}
		}
		return c
	}
	for callee := 1; callee < len(f.ids); callee++ {
		id, direct := f.ids[callee], collapse.PathID(len(w.Paths))
		plain := hop.NewParty(id, hop.Plain)
		w.Paths = append(w.Paths, collapse.Path{Callee: id, Entry: plain},
			collapse.Path{Callee: id, Entry: gateway, Port: uint16(callee), Via: collapse.NewVia(f.ids[0])},
			collapse.Path{Callee: id, Entry: plain, Port: 80, Kind: hop.Failure}, collapse.Path{Callee: id, Entry: plain, Port: 80, Kind: hop.Answered})
		w.Rows = append(w.Rows, shard.WindowRow{Path: direct, Caller: gateway, Count: count(30, 0.02)}, shard.WindowRow{Path: direct + 3, Count: hop.Count{Flows: 1}})
		for i := range callersOfEach {
			share := 0.02
			if f.share != nil {
				share += f.share(at, callee, i)
			}
			row := shard.WindowRow{Path: direct, Caller: hop.NewParty(f.ids[1+(callee+i*7)%(len(f.ids)-1)], hop.Plain), Count: count(1+200/(1+i*i), share)}
			if i%10 == 9 {
				row.Path++
			} else if row.Failed > 0 {
				w.Rows = append(w.Rows, shard.WindowRow{Path: direct + 2, Caller: row.Caller, Count: hop.Count{Flows: row.Failed, Failed: row.Failed}})
			}
			w.Rows = append(w.Rows, row)
		}
	}
	return w
}

func (f *fleet) input(tb testing.TB, at hop.Window, finality outage.Finality) (in *Input) {
	tb.Helper()
	f.view.SettledBefore, f.view.FinalBefore = at.Start(), at.Start()
	if finality >= outage.Settled {
		f.view.SettledBefore = at.End()
	}
	if finality == outage.Final {
		f.view.FinalBefore = at.End()
	}
	Read(f, func(run func()) { run() }, at, at+1, func(r Reading, err error) {
		if err != nil || len(r.Inputs) != 1 || r.Inputs[0].Finality != finality {
			tb.Fatalf("the reading is %+v, %v", r, err)
		}
		in = r.Inputs[0]
	})
	return in
}

func (f *fleet) state(tb testing.TB, windows hop.Window) (b *State) {
	tb.Helper()
	for at := first; at < first+windows; at++ {
		b = b.Step(f.input(tb, at, outage.Final))
	}
	return b
}

// faults hits each service but the gateway in its own way: all callers or one, and barely or wholly.
func faults(at hop.Window, callee, caller int) float64 {
	if at < first+20+hop.Window(callee%7) || at >= first+32 || callee%3 == 0 && caller != callee%callersOfEach {
		return 0
	}
	return []float64{0, 0.04, 0.1, 0.5, 1}[callee%5]
}

func TestTheScreenLeavesOutOnlyServicesThatAreWell(t *testing.T) {
	f := newFleet(t, 120, 1)
	f.share = faults
	final := f.state(t, 20)
	screened, found, deferred := final, 0, 0
	for at := first + 20; at < first+40; at++ {
		final, screened = final.Step(f.input(t, at, outage.Final)), screened.Step(f.input(t, at, outage.Settled))
		if got, want := screened.Ongoing(), final.Ongoing(); !reflect.DeepEqual(got, want) || len(screened.Ended()) != len(final.Ended()) {
			t.Fatalf("after %d windows the screened book has %d outages, and the final one %d", at-first, len(got), len(want))
		}
		found += len(final.Ended())
	}
	for _, s := range screened.services {
		if s.screen != nil && len(screened.deferred)-s.from == 20 {
			deferred++
		}
	}
	if found < 40 || deferred < 10 {
		t.Errorf("%d outages ended, and %d services were never judged", found, deferred)
	}
}

func TestAStateThatHasCaughtUpGoesOnAlike(t *testing.T) {
	f := newFleet(t, 60, 5)
	f.share = faults
	screened := f.state(t, 5)
	caughtUp, found := screened, 0
	for at := first + 5; at < first+40; at++ {
		in := f.input(t, at, outage.Settled)
		screened, caughtUp = screened.Step(in), caughtUp.Step(in)
		if got, want := fmt.Sprint(caughtUp.Ongoing(), caughtUp.Ended()), fmt.Sprint(screened.Ongoing(), screened.Ended()); got != want {
			t.Fatalf("after %d windows it has other outages", at-first)
		}
		if found += len(screened.Ended()); at%7 == 0 {
			caughtUp = caughtUp.CaughtUp()
		}
	}
	var got, want bytes.Buffer
	err := errors.Join(caughtUp.CaughtUp().Encode(&got, compat.Newest), screened.CaughtUp().Encode(&want, compat.Newest))
	if err != nil || found == 0 || caughtUp.Deferred() >= 7 || screened.Deferred() < 30 || !bytes.Equal(got.Bytes(), want.Bytes()) {
		t.Errorf("after %d outages the books have %d and %d bytes, with %v", found, got.Len(), want.Len(), err)
	}
}

func TestAStoredBookGoesOnAsItWouldHave(t *testing.T) {
	f := newFleet(t, 40, 2)
	f.share = faults
	var kept, stored *State
	for at := first; at < first+40; at++ {
		in := f.input(t, at, outage.Final)
		kept, stored = kept.Step(in), stored.Step(in)
		if got, want := fmt.Sprint(stored.Ongoing(), stored.Ended()), fmt.Sprint(kept.Ongoing(), kept.Ended()); got != want {
			t.Fatalf("after %d windows the stored book has other outages", at-first)
		}
		var data bytes.Buffer
		err := stored.Encode(&data, compat.Newest)
		if err == nil {
			stored, err = DecodeState(&data)
		}
		if err != nil || data.Len() > 0 || stored.End() != at+1 {
			t.Fatalf("the book came back with %v, and %d bytes over", err, data.Len())
		}
		if at == first+30 && len(kept.Ongoing()) == 0 {
			t.Fatal("no outage goes on")
		}
	}
}

func TestAProbeThatIsFarBehindIsMissingFromLaterWindows(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.view.Fleet.HoldAll = first.Start()
	for behind, missing := range map[hop.Window]bool{2: false, 400: true} {
		f.view.Clock = (first + behind).Start()
		if got := f.input(t, first+1, outage.Open).watch; len(got.Behind) > 0 != missing || len(got.Missing) > 0 {
			t.Errorf("at %d windows behind, the watch is %+v", behind, got)
		}
	}
}

func TestAScanThroughAMiddleboxIsOnePath(t *testing.T) {
	f := newFleet(t, 3, 1)
	scan := shard.WindowRows{At: first}
	for port := range uint16(1000) {
		scan.Rows = append(scan.Rows, shard.WindowRow{Path: collapse.PathID(port), Caller: hop.NewParty(f.ids[1], hop.Proxy), Count: hop.Count{Flows: 1, Failed: 1}})
		scan.Paths = append(scan.Paths, collapse.Unfollowed(hop.NewKey(0, hop.NewParty(f.ids[0], hop.Gateway), 100+port)))
	}
	f.last = shard.Part{Reached: first + 1, Windows: []shard.WindowRows{scan}}
	if got := f.state(t, 1).Ongoing(); len(got) != 1 || len(got[0].Victims) != 1 {
		t.Errorf("%.500s", fmt.Sprint(got))
	}
}

// BenchmarkWindow has one window of 9,000 services, with 300,000 paths.
func BenchmarkWindow(b *testing.B) {
	f := newFleet(b, 9000, 3)
	state, at := f.state(b, 12), first+12
	var data bytes.Buffer
	if err := state.Encode(&data, compat.Newest); err != nil {
		b.Fatal(err)
	}
	b.Run("read", func(b *testing.B) {
		b.ReportAllocs()
		for f.input(b, at, outage.Open); b.Loop(); {
			f.input(b, at, outage.Open)
		}
		b.ReportMetric(float64(data.Len()), "book-bytes")
	})
	for name, finality := range map[string]outage.Finality{"open": outage.Open, "final": outage.Final} {
		in := f.input(b, at, finality)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				state.Step(in)
			}
		})
	}
}

func TestAnHourThatWasRolledUpHalfJudgedIsNotJudgedAgain(t *testing.T) {
	const rest = first + 40
	f := newFleet(t, 3, 1)
	f.share = func(at hop.Window, callee, _ int) float64 { return float64(min(callee-1, int(max(0, first+10-at)))) }
	var state *State
	ended := 0
	for at := first; at < rest; at++ {
		state = state.Step(f.input(t, at, outage.Final))
		ended += len(state.Ended())
	}
	f.view.SettledBefore, f.view.FinalBefore = (first + 30*history.Hour).Start(), (first + 30*history.Hour).Start()
	f.view.Settings.FineRetention = time.Hour
	Read(f, func(run func()) { run() }, rest, rest+1, func(r Reading, err error) {
		if err != nil || len(r.Inputs) != 1 {
			t.Fatalf("the reading is %+v, %v", r, err)
		}
		state = stored(t, state.Step(r.Inputs[0]))
	})
	if _, lost := state.Gaps(); ended == 0 || len(state.Ongoing()) > 0 || !slices.Equal(lost, [][2]hop.Window{{rest, first + history.Hour}}) {
		t.Errorf("after %d outages it has %+v, and has lost %v", ended, state.Ongoing(), lost)
	}
}

func TestOpenWindowsNameTheServicesWhoseNewCallersFail(t *testing.T) {
	f := newFleet(t, 4, 1)
	f.share = func(_ hop.Window, callee, _ int) float64 { return float64(callee % 3 / 2) } // Some of them fail at the gateway.
	var state *State
	for at := first; at < first+5; at++ {
		state = state.Step(f.input(t, at, outage.Open))
	}
	if withheld, _ := state.Gaps(); len(state.Ongoing()) > 0 || !slices.Equal(withheld, []Withheld{{Name{Service: "service-0"}, first + 1}, {Name{Service: "service-2"}, first}}) {
		t.Errorf("it has %+v, and withholds %v", state.Ongoing(), withheld)
	}
	if withheld, _ := (*State).Step(nil, f.input(t, first, outage.Settled)).Gaps(); len(withheld) > 0 {
		t.Errorf("a settled window withholds %v", withheld)
	}
}
