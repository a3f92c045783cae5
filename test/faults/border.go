package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

// With -regions, each region runs the whole workload, with the same names and addresses as the others. Those addresses
// are in no region's ranges. Its ranges have only its border: berths that change hands every few seconds, and a gateway.
// Every region's hosts call every border, and are called from it.

const (
	berthCount     = 8
	guestCount     = 61 // The services that take berths, in every region.
	vacancyEvery   = 5  // Tenancies.
	rerouteEvery   = 35 * time.Second
	callsPerBorder = 3            // In each batch.
	allBorders     = "10.0.0.0/8" // Each region leases it, which must name no address of a peer.
	depot, store   = "b-depot", "b-store"
)

// A border belongs to the region with its number.
type border int

func (b border) region() string { return fmt.Sprint("r", int(b)) }
func (b border) source() string { return "border-" + b.region() }
func (b border) gate() string   { return "b-gate-" + b.region() }
func (b border) ranges() string { return fmt.Sprintf("10.%d.0.0/16", b+1) }

// address gives those of the berths, and then of the gate and its two backends.
func (b border) address(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(b + 1), 0, byte(i + 1)})
}

func guest(i int) string { return fmt.Sprint("b-guest", i%guestCount) }

// A tenancy follows from the time alone, so that a region's probes need no word from another's scheduler.
type tenancy struct {
	number      int
	from, until time.Time
}

func tenancyAt(berth int, at time.Time) tenancy {
	length := time.Duration(berth+1) * 700 * time.Millisecond
	from := at.Truncate(length)
	return tenancy{int(from.UnixNano() / int64(length)), from, from.Add(length)}
}

// handover gives the event that begins a tenancy.
func (b border) handover(berth int, t tenancy) event {
	workload := func(number int) string { return fmt.Sprintf("%s-%d-%d", b.region(), berth, number) }
	if t.number%vacancyEvery == 0 {
		return event{Kind: "release", Time: t.from, Address: b.address(berth).String(), Workload: workload(t.number - 1)}
	}
	return event{Kind: "acquire", Time: t.from, Address: b.address(berth).String(), Workload: workload(t.number), Service: guest(t.number + int(b))}
}

func (b border) route(at time.Time) event {
	return event{Kind: "route", Time: at, Service: b.gate(), Port: steadyPort, Backend: pick([]string{depot, store}), BackendPort: 9000}
}

// fixtures gives the leases that never end.
func (b border) fixtures(at time.Time) []event {
	lease := func(address, service, role string) event {
		return event{Kind: "acquire", Time: at, Address: address, Workload: service, Service: service, Role: role}
	}
	return []event{
		lease(allBorders, "b-outside", ""), lease(b.address(berthCount).String(), b.gate(), "gateway"),
		lease(b.address(berthCount+1).String(), depot, ""), lease(b.address(berthCount+2).String(), store, ""),
	}
}

// borderCalls makes flows in [from, to) between the hosts and every border. Each tenant talks to one host,
// so a previous tenant's edge is one that hardly any window truly has.
func (p plan) borderCalls(from, to time.Time) (flows []flow) {
	for i := range p.Regions * callsPerBorder {
		b, berth, at := border(i%p.Regions), rand.IntN(berthCount+1), from.Add(rand.N(to.Sub(from)))
		if edge := tenancyAt(berth, at).from.Add(time.Duration(rand.IntN(3) - 1)); !edge.Before(from) && edge.Before(to) {
			at = edge
		}
		near, far := hostAddress(tenancyAt(berth, at).number), b.address(berth)
		if berth < berthCount && chance(0.3) {
			near, far = far, near
		}
		flows = append(flows, flow{Time: at, Src: endpoint(near, 40000), Dst: endpoint(far, steadyPort)})
	}
	return flows
}

// A warden is the lease source of a border. It outlasts a restore of its region.
type warden struct {
	border
	*scheduler
	heard []time.Time // When its requests were acknowledged. The scheduler's mutex guards it.
}

func newWarden(b border, c *caller, lateness time.Duration) *warden {
	return &warden{border: b, scheduler: &scheduler{workload: &workload{caller: c}, name: b.source(), states: true, lateness: lateness}}
}

// begin makes the cluster wait for the warden, and returns the time that its handovers go on from.
func (w *warden) begin(ctx context.Context) time.Time {
	at := now()
	w.sent = append(w.fixtures(at), w.route(at))
	w.sendLeases(ctx, leaseRequest{Source: w.name, CompleteBefore: at, Scope: []string{w.ranges()}, Events: w.sent}, "")
	return at
}

// keep sends the handovers after a time, until ctx ends.
func (w *warden) keep(ctx context.Context, made time.Time) {
	for sleep(ctx, leasesEvery) {
		until := now()
		w.queue(made, until)
		if made = until; w.silent.Load() {
			continue
		}
		r := w.request(false)
		r.CompleteBefore = earlier(r.CompleteBefore, made)
		if answer := w.sendLeases(ctx, r, ""); answer.MustList {
			w.sendLeases(ctx, leaseRequest{Source: w.name, CompleteBefore: r.CompleteBefore, Listed: answer.RestoredAt, Events: w.remembered()}, "")
		}
		w.mu.Lock()
		w.heard = append(w.heard, now())
		w.mu.Unlock()
	}
}

// mustBeAwaited reports whether an answer is held to name the warden, which has been silent since a time.
func (w *warden) mustBeAwaited(e *entry, silenced time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	_, due := awaitedFrom(w.heard, silenced)
	return e.Status == http.StatusOK && !e.Reply.Stale && e.Sent.Sub(due) > time.Second // The record's times are a little earlier.
}

// queue has the events of (after, until] reach the warden, half of them late.
func (w *warden) queue(after, until time.Time) {
	var events []event
	for berth := range berthCount {
		for t := tenancyAt(berth, tenancyAt(berth, after).until); !t.from.After(until); t = tenancyAt(berth, t.until) {
			events = append(events, w.handover(berth, t))
		}
	}
	if at := until.Truncate(rerouteEvery); at.After(after) {
		events = append(events, w.route(at))
	}
	for _, e := range events {
		w.coming = append(w.coming, arrival{e, e.Time.Add(pick([]time.Duration{0, rand.N(w.lateness)}))})
	}
}

// remembered gives what the warden lists after a restore. It has forgotten the tenants that left before its settledBefore,
// which is where the other regions had settled. So they must keep owners that their own region no longer has.
func (w *warden) remembered() []event {
	w.sent = slices.DeleteFunc(slices.Clone(w.sent), func(e event) bool {
		for berth := range berthCount {
			if e.Address == w.address(berth).String() {
				return tenancyAt(berth, e.Time).until.Before(w.settledBefore.get())
			}
		}
		return false
	})
	return w.sent
}
