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

// Settling waits for the source throughout, and all its leases hold.
func TestAFullTableRefusesNewsAndHasRoomToEndItAll(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, claims, relists := newFlooder(t, seed), seed&1 != 0, seed&2 != 0
			open := func(run string) {
				if f.next = (api.LeaseRequest{Source: "flood", Run: run, ReleaseOnRetire: true}); claims {
					answer, _ := f.try(api.LeaseRequest{Source: "flood", Run: run, Open: true, Clock: at(f.now)})
					f.next = api.LeaseRequest{Source: "flood", Run: run, Epoch: answer.Epoch}
				}
			}
			revise := func() {
				if claims {
					f.next.Revision++
				}
			}
			fill := func(req *api.LeaseRequest) {
				revise()
				req.CompleteBefore = at(f.now)
				for range 1 + f.rng.IntN(300) {
					if c := f.tenant(1<<16, at(f.now)); claims {
						req.Claims = append(req.Claims, api.Claim{Address: netip.PrefixFrom(c.addr, 32), Workload: c.workload, Service: "jobs", Node: "node", Sure: api.Period{From: c.from}})
					} else {
						req.Events = append(req.Events, api.Event{Kind: api.Acquire, Time: c.from, Address: c.addr, Workload: c.workload, Service: "jobs", UntilReleased: true})
					}
				}
			}
			open("a")
			fillUp := func() {
				for waited := 0; waited < 15; waited++ {
					for f.send(fill) {
						waited = 0
					}
					f.run(1)
				}
			}
			fillUp()
			if got := f.view().Unfit; !slices.Equal(got, []string{"flood"}) {
				t.Errorf("the view names %v as refused", got)
			}
			if f.memory += f.memory / 2; !f.send(fill) || len(f.view().Unfit) > 0 {
				t.Fatal("more memory did not end the wait")
			}
			fillUp()
			f.truth = f.truth[:len(f.truth)-f.next.Records()]
			f.next.Events, f.next.Claims, f.next.Revision = nil, nil, max(f.next.Revision, 1)-1

			f.run(20)
			revise()
			f.next.CompleteBefore = at(f.now)
			f.scenario.send(f.next)
			if f.run(5); claims && relists {
				open("b")
				f.next.Revision, f.next.CompleteBefore = 1, at(f.now)
				f.scenario.send(f.next)
				f.wantRoom()
			}
			f.change(api.Retire, "flood")
			f.wantRoom()
			if relists {
				restored := newCore(lease.NewTable(nil, ""))
				if err := restored.restore(bytes.NewReader(snapshotOf(t, f.core))); err != nil || restored.table.Weight() != f.table.Weight() {
					t.Fatalf("a restart took the weight from %v to %v: %v", f.table.Weight(), restored.table.Weight(), err)
				}
				f.core, f.board = restored, newBoard(&restored.state)
			}
			ended, endedAt := slices.Clone(f.truth), at(f.now+1)

			// Another source needs the room that the first had.
			f.run(2)
			f.next, claims, f.truth = api.LeaseRequest{Source: "heir"}, false, append(f.truth, make([]floodTenancy, 1<<15-len(f.truth))...)
			f.states("heir", f.now)
			for steps := 0; len(f.truth) < 1<<15+len(ended)*3/4 || f.next.Records() > 0; steps++ {
				if !f.send(fill) {
					f.states("heir", f.now)
					f.run(1)
				}
				if steps > 200 {
					t.Fatal("retiring the source made no room")
				}
				for i := range f.next.Events { // Its heartbeats don't vouch for these.
					f.next.Events[i].Time = at(f.now)
				}
			}
			f.truth = ended
			f.wantTruth()
			for _, c := range ended {
				if got := f.holder(c.addr, endedAt); got != "" {
					t.Fatalf("%s still has %v", got, c.addr)
				}
			}
		})
	}
}

// Each flood fits once its past has settled. A flow log lags now and then, so that a cut frees nothing.
func TestAFloodThatCanDrainNeverHangs(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, infers, routes := newFlooder(t, seed), seed%3 == 1, seed%3 == 2
			f.Settings.Slack = 5 * time.Second
			began, sent := f.now, 0
			fill := func(req *api.LeaseRequest) {
				when := at(began + sent) // It replays a second of the past.
				if sent++; !infers {
					req.CompleteBefore = when
				}
				for i := range 100 + f.rng.IntN(50) {
					if routes {
						req.Events = append(req.Events, api.Event{Kind: api.Route, Time: when, Service: "gateway", Port: uint16(i/2%50 + 1), Backend: fmt.Sprint("s", i%2)})
					} else {
						c := f.tenant(100, when)
						req.Events = append(req.Events, api.Event{Kind: api.Acquire, Time: c.from, Address: c.addr, Workload: c.workload, Service: "jobs"})
					}
				}
			}
			f.run(400)
			for steps := 0; sent < 300; steps++ {
				if f.send(fill) {
					continue
				}
				lags := f.rng.IntN(2) == 0
				for f.now++; lags; lags = f.rng.IntN(8) > 0 {
					for log := range f.logs {
						old := f.logs[log].OldestPosition
						r := f.nextReport(log)
						r.OldestPosition, f.logs[log].OldestPosition = old, old
						f.hear(r)
					}
				}
				if f.run(1); steps > 1500 {
					t.Fatalf("after %d requests, settling stands at %v", sent, f.SettledBefore.UTC())
				}
			}
			if f.refused == 0 {
				t.Error("nothing was refused")
			}
			if !routes {
				f.wantTruth()
			}
		})
	}
}
