package control

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A floodTenancy is the truth about one workload, which holds its address until the next one comes.
type floodTenancy struct {
	addr     netip.Addr
	workload string
	from     time.Time
}

// A flooder sends its requests in order, and each until it is taken.
type flooder struct {
	*scenario
	rng     *rand.Rand
	next    api.LeaseRequest
	truth   []floodTenancy
	refused int
	// claims says what its leases are sent as.
	claims bool
}

// send tries one request, with a new one if the last was taken. It reports whether it was.
func (f *flooder) send(fill func(*api.LeaseRequest)) bool {
	f.Helper()
	if f.next.Records() == 0 {
		fill(&f.next)
	}
	answer, refusal := f.try(f.next)
	switch {
	case refusal != nil && refusal.Code != api.CodeOverloaded || len(answer.TooLate)+len(answer.TooLateClaims) > 0:
		f.Fatalf("a request got %v, and was too late for %v", refusal, answer.TooLate)
	case refusal != nil:
		f.refused++
	default:
		f.next.Events, f.next.Claims = nil, nil
	}
	f.wantRoom()
	return refusal == nil
}

func (f *flooder) wantRoom() {
	f.Helper()
	if w := f.table.Weight(); w.All > f.memory*3/4 {
		f.Fatalf("the table has %d bytes of %d", w.All, f.memory)
	}
}

// tenant returns a new one, on one of some addresses.
func (f *flooder) tenant(addresses int, when time.Time) floodTenancy {
	n := len(f.truth)
	i := n % addresses
	f.truth = append(f.truth, floodTenancy{netip.AddrFrom4([4]byte{10, 1, byte(i >> 8), byte(i)}), fmt.Sprintf("w%d-%0*d", n, f.rng.IntN(40), 0), when.Add(time.Duration(n))})
	return f.truth[n]
}

func (f *flooder) holder(addr netip.Addr, when time.Time) string {
	h, err := f.table.Holder(address.From(address.Shared, addr), hop.At(when))
	if err != nil {
		f.Fatal(err)
	}
	return h.Workload
}

func (f *flooder) wantTruth() {
	f.Helper()
	for range 200 {
		if want := f.truth[f.rng.IntN(len(f.truth))]; f.holder(want.addr, want.from) != want.workload {
			f.Fatalf("%v was %s's at %v, and the table says %q", want.addr, want.workload, want.from, f.holder(want.addr, want.from))
		}
	}
}

func newFlooder(t *testing.T, seed uint64) *flooder {
	f := &flooder{scenario: newScenario(t), rng: rand.New(rand.NewPCG(seed, 0)), next: api.LeaseRequest{Source: "flood"}}
	f.memory = smallMemory / 2
	return f
}

func (f *flooder) open(run string) {
	if f.next = (api.LeaseRequest{Source: "flood", Run: run, ReleaseOnRetire: true}); f.claims {
		answer, _ := f.try(api.LeaseRequest{Source: "flood", Run: run, Open: true, Clock: at(f.now)})
		f.next = api.LeaseRequest{Source: "flood", Run: run, Epoch: answer.Epoch}
	}
}

// heartbeat states progress, which must be taken.
func (f *flooder) heartbeat() {
	if f.next.CompleteBefore = at(f.now); f.claims {
		f.next.Revision++
	}
	f.scenario.send(f.next)
}

// lasting fills a request with leases of new addresses.
func (f *flooder) lasting(req *api.LeaseRequest) {
	if req.CompleteBefore = at(f.now); f.claims {
		req.Revision++
	}
	for range 1 + f.rng.IntN(300) {
		if c := f.tenant(1<<16, at(f.now)); f.claims {
			req.Claims = append(req.Claims, api.Claim{Address: netip.PrefixFrom(c.addr, 32), Workload: c.workload, Service: "jobs", Node: "node", Sure: api.Period{From: c.from}})
		} else {
			req.Events = append(req.Events, api.Event{Kind: api.Acquire, Time: c.from, Address: c.addr, Workload: c.workload, Service: "jobs", UntilReleased: true})
		}
	}
}

// fillUp sends those until one has waited for 15 s.
func (f *flooder) fillUp() {
	for waited := 0; waited < 15; waited++ {
		for f.send(f.lasting) {
			waited = 0
		}
		f.run(1)
	}
}

// giveUp forgets the request that is being refused.
func (f *flooder) giveUp() {
	f.truth = f.truth[:len(f.truth)-f.next.Records()]
	f.next.Events, f.next.Claims, f.next.Revision = nil, nil, max(f.next.Revision, 1)-1
}

func (f *flooder) restart() {
	restored := newCore(lease.NewTable(nil, ""))
	if err := restored.restore(bytes.NewReader(snapshotOf(f, f.core))); err != nil || restored.table.Weight() != f.table.Weight() {
		f.Fatalf("a restart took the weight from %v to %v: %v", f.table.Weight(), restored.table.Weight(), err)
	}
	f.core, f.board = restored, newBoard(&restored.state)
}

// inherit has another source send three quarters as many leases, for which it needs the room that the first had.
func (f *flooder) inherit() {
	count := len(f.truth)
	f.next, f.claims = api.LeaseRequest{Source: "heir"}, false
	f.states("heir", f.now)
	for steps := 0; len(f.truth) < count+count*3/4; steps++ {
		if !f.send(f.lasting) {
			f.giveUp()
			f.run(1)
			f.states("heir", f.now)
		}
		if steps > 200 {
			f.Fatal("retiring the source made no room")
		}
	}
}

// Settling waits for the source throughout, and all its leases hold.
func TestAFullTableRefusesNewsAndHasRoomToEndItAll(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFlooder(t, seed)
			f.claims = seed&1 != 0
			f.open("a")
			f.fillUp()
			if got := f.view().Unfit; !slices.Equal(got, []string{"flood"}) {
				t.Errorf("the view names %v as refused", got)
			}
			if f.memory += f.memory / 2; !f.send(f.lasting) || len(f.view().Unfit) > 0 {
				t.Fatal("more memory did not end the wait")
			}
			f.fillUp()
			f.giveUp()
			f.heartbeat()
			if f.run(5); seed&3 == 3 { // A resync leaves them all out.
				f.open("b")
				f.heartbeat()
				f.wantRoom()
			}
			f.change(api.Retire, "flood")
			f.wantRoom()
			f.restart()
			ended, endedAt := slices.Clone(f.truth), at(f.now+1)
			f.run(2)
			f.inherit()
			f.restart()
			f.wantTruth()
			for _, c := range ended[len(ended)-200:] {
				if got := f.holder(c.addr, endedAt); got != "" {
					t.Fatalf("%s still has %v", got, c.addr)
				}
			}
		})
	}
}

// replayed returns the events of a second: handovers, or the two routes of each of some ports.
func (f *flooder) replayed(when time.Time, routes bool) (events []api.Event) {
	for i := range 100 + f.rng.IntN(50) {
		if routes {
			events = append(events, api.Event{Kind: api.Route, Time: when, Service: "gateway", Port: uint16(i/2%50 + 1), Backend: fmt.Sprint("s", i%2)})
		} else {
			c := f.tenant(100, when)
			events = append(events, api.Event{Kind: api.Acquire, Time: c.from, Address: c.addr, Workload: c.workload, Service: "jobs"})
		}
	}
	return events
}

// lag lets the flow logs settle, as they stay at an old position. A cut then frees nothing.
func (f *flooder) lag() {
	for log := range f.logs {
		old := f.logs[log].OldestPosition
		r := f.nextReport(log)
		r.OldestPosition, f.logs[log].OldestPosition = old, old
		f.hear(r)
	}
}

// replay returns what fills each request with the next second of the past, and counts those.
func (f *flooder) replay(infers, routes bool, sent *int) func(*api.LeaseRequest) {
	began := f.now
	f.Settings.Slack = 5 * time.Second
	f.run(400)
	return func(req *api.LeaseRequest) {
		if req.Events = f.replayed(at(began+*sent), routes); !infers {
			req.CompleteBefore = at(began + *sent)
		}
		*sent++
	}
}

// wantTaken retries the waiting request for up to 20 s.
func (f *flooder) wantTaken() {
	f.Helper()
	for range 20 {
		if f.run(1); f.send(nil) {
			f.wantTruth()
			return
		}
	}
	f.Fatalf("the request is still refused, and settling stands at %v", f.SettledBefore.UTC())
}

func TestRetriesAtAFullTableLetProgressBeInferredUpToTheirEvents(t *testing.T) {
	f, sent := newFlooder(t, 1), 0
	fill := f.replay(true, false, &sent)
	f.send(fill)
	f.run(2)
	f.commit(entry{Leases: &leaseRequest{Source: "flood", Refused: "it is ahead"}}.encode()) // That pauses its progress.
	for more := true; more; {
		more = f.send(fill)
	}
	f.scenario.send(api.LeaseRequest{Source: "flood", Now: at(f.now)}) // It overtakes the refused request.
	f.wantTaken()
}

func TestACutThatALaggingFlowLogMadeUselessIsMadeAgain(t *testing.T) {
	f, sent := newFlooder(t, 1), 0
	fill := f.replay(false, false, &sent)
	for len(f.view().Unfit) == 0 && f.refused < 1000 {
		if !f.send(fill) {
			f.now++
			f.lag()
		}
	}
	f.wantTaken()
}

// Each replay fits once its past has settled.
func TestAFloodThatCanDrainNeverHangs(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, routes, sent := newFlooder(t, seed), seed%3 == 2, 0
			fill := f.replay(seed%3 == 1, routes, &sent)
			for sent < 300 && f.refused < 1200 {
				if !f.send(fill) {
					for f.now++; f.rng.IntN(4) > 0; {
						f.lag()
					}
					f.run(1)
				}
			}
			if f.refused == 0 || sent < 300 {
				t.Fatalf("%d requests were sent and %d refused, and settling stands at %v", sent, f.refused, f.SettledBefore.UTC())
			}
			if !routes {
				f.wantTruth()
			}
		})
	}
}

func TestAListingThatLeavesOutAFullTableTakesNoMoreThanItsNeed(t *testing.T) {
	f := newFlooder(t, 0)
	f.open("a")
	f.fillUp()
	need, restored := f.table.Weight().Need, f.restoreAt(unset, f.now+10)
	restored.list("flood")
	if w := restored.table.Weight(); w.All > need || w.All < need*3/4 {
		t.Errorf("a table that needed %d bytes has %d", need, w.All)
	}
}

func TestAListingThatLeavesOutVeryManyLeasesHasOneGapForTheirUnknownEnds(t *testing.T) {
	const many = 10_001
	s := emptyCluster(t, 1000, "file", "sched")
	s.listClaims("file", 900, staticLines()...)
	events := []api.Event{leased(100, 0, "cart")}
	for i := range many - 1 {
		events = append(events, floods["addresses"](i, at(100)))
	}
	s.send(api.LeaseRequest{Source: "sched", Events: events, CompleteBefore: at(900)})
	before := s.table.Records()
	s.send(api.LeaseRequest{Source: "sched", Relist: true})
	s.list("sched")
	if added := s.table.Records() - before; added > many+10 {
		t.Errorf("ending %d leases has added %d records", many, added)
	}
	s.wantHolders(899, "cart")
	s.wantHolders(950, "")
	s.wantHolders(1001, "office")
}
