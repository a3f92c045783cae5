package observe

import (
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
)

// A rejection is a story in which a caller is served at port 8080 of service-2, and from window rejectedFrom to rejectedUntil fails at port 80 instead.
type rejection struct {
	// at is the owner of the address that it then dials. The service "front" has that one only for that time.
	at             string
	role           api.Role
	ready, deleted bool
	routedPort     uint16
	calls          int64
	want           outage.Kind
}

const rejectedFrom, rejectedUntil = first + 60, first + 90

func (c rejection) lease(t *testing.T, f *fleet) hop.Party {
	held := api.Event{Kind: api.Acquire, Time: rejectedFrom.Start().UTC(), Address: netip.MustParseAddr("10.96.0.9"), Workload: "ip", Service: c.at, Role: c.role}
	events := []api.Event{held, {Kind: api.Release, Time: rejectedUntil.Start().UTC(), Address: held.Address, Workload: "ip"}}
	if !c.ready {
		events = append(events, api.Event{Kind: api.Unready, Time: held.Time, Service: c.at})
	}
	if c.routedPort != 0 {
		events = append(events, api.Event{Kind: api.Route, Time: held.Time, Service: c.at, Port: c.routedPort, Backend: "service-2"})
	}
	batch, err := f.table.PrepareRequest(&api.LeaseRequest{Source: "scheduler", Events: events})
	if err != nil {
		t.Fatal(err)
	}
	if _, refusal := f.table.Apply(2, batch, 0); refusal != nil {
		t.Fatal(refusal)
	}
	id, _ := f.table.Service(c.at)
	return hop.NewParty(id, map[api.Role]hop.Role{api.RoleFront: hop.VirtualIP}[c.role])
}

func (c rejection) rowsIn(f *fleet, at hop.Window, dialled hop.Party) shard.WindowRows {
	w := shard.WindowRows{At: at}
	add := func(to hop.Party, kind hop.Kind, port uint16, failed int64) {
		w.Rows = append(w.Rows, shard.WindowRow{Path: collapse.PathID(len(w.Paths)), Caller: hop.NewParty(f.ids[1], hop.Plain), Count: hop.Count{Flows: c.calls, Failed: failed}})
		w.Paths = append(w.Paths, collapse.Path{Callee: to.Service(), Entry: to, Kind: kind, Port: port})
	}
	backend, nobody := hop.NewParty(f.ids[2], hop.Plain), hop.NewParty(hop.Unattributed, hop.Plain)
	switch {
	case at < rejectedFrom || at >= rejectedUntil:
		add(backend, hop.Flow, 0, 0)
		add(backend, hop.Answered, 8080, 0)
	case c.deleted:
		add(dialled, hop.Released, 80, c.calls)
		add(nobody, hop.Flow, 0, c.calls)
		add(nobody, hop.Failure, 80, c.calls)
	case dialled.KeepsPort():
		add(dialled, hop.Flow, 80, c.calls)
	default:
		add(dialled, hop.Flow, 0, c.calls)
		add(dialled, hop.Failure, 80, c.calls)
	}
	return w
}

func TestCallsThatAVirtualIPRejectsMakeAnOutageThoughItsPortWasNeverSeenToAnswer(t *testing.T) {
	for name, c := range map[string]rejection{
		"it selects nothing":             {at: "front", role: api.RoleFront, calls: 3, want: outage.FailedFlows},
		"it selects new, unready pods":   {at: "front", calls: 50, want: outage.FailedFlows},
		"it is deleted":                  {at: "service-2", ready: true, deleted: true, calls: 3, want: outage.FailedFlows},
		"it has only another port":       {at: "front", role: api.RoleFront, routedPort: 443, calls: 3, want: outage.ClosedPort},
		"nothing says that it is empty":  {at: "front", role: api.RoleFront, ready: true, calls: 3, want: outage.ClosedPort},
		"new pods get just stale checks": {at: "front", calls: 3, want: outage.ClosedPort},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 3, 1)
			dialled := c.lease(t, f)
			var state *State
			for at := first; at < rejectedUntil+40; at++ {
				state = state.Step(NewInput(c.rowsIn(f, at, dialled), at+1, f.table, f.table.Names(), control.Regions{}))
				var kinds []outage.Kind
				for _, o := range state.Ongoing() {
					if o.Service == c.at {
						kinds = append(kinds, o.Kind)
					}
				}
				if rejectedFrom+10 <= at && at < rejectedUntil && (len(kinds) != 1 || kinds[0] != c.want) {
					t.Fatalf("after %d windows the outages are of the kinds %v, want %v", at-rejectedFrom, kinds, c.want)
				} else if at >= rejectedUntil+35 && c.want == outage.FailedFlows && len(kinds) > 0 {
					t.Fatal("the outage goes on after the repair")
				}
			}
		})
	}
}
