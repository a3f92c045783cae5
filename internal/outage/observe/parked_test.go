package observe

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/outage"
)

// A parking is a fleet in which a gateway stops relaying to service 2, while a silent lease source keeps the windows open.
type parking struct {
	*fleet
	// moved means that the gateway calls an address in that source's scope instead.
	moved bool
}

const silentFrom, stopsAt = first + 20, first + 30

func (p parking) ReadShard(_ int, q shard.Question, done func(shard.Part, error)) {
	gateway, backend := hop.NewParty(p.ids[0], hop.Gateway), p.ids[2]
	paths := []collapse.Path{
		{Callee: backend, Entry: gateway, Port: 2, Via: collapse.NewVia(p.ids[0])},
		{Callee: backend, Entry: hop.NewParty(backend, hop.Plain)},
		{Callee: hop.Unattributed, Entry: hop.NewParty(hop.Unattributed, hop.Plain), Parked: true},
	}
	part, calls := shard.Part{Reached: q.To, Settled: q.Settled, Final: q.Final, Fixed: q.Fixed}, hop.Count{Flows: 50}
	for at := q.From; at < q.To; at++ {
		w := shard.WindowRows{At: at, Paths: paths, Rows: []shard.WindowRow{{Caller: hop.NewParty(p.ids[1], hop.Plain), Count: calls}}}
		if at < stopsAt {
			w.Rows = append(w.Rows, shard.WindowRow{Path: 1, Caller: gateway, Count: calls})
		} else if p.moved {
			w.Rows = append(w.Rows, shard.WindowRow{Path: 2, Caller: gateway, Count: calls})
		}
		part.Windows = append(part.Windows, w)
	}
	done(part, nil)
}

func TestAStoppedRelayPagesWhileOtherFlowsAreParked(t *testing.T) {
	for _, c := range []struct {
		closed       hop.Window
		moved, pages bool
	}{{stopsAt + outage.SilentFor, false, true}, {stopsAt + outage.SilentFor - 1, false, false}, {stopsAt + 20, true, false}} {
		p, now := parking{newFleet(t, 3, 1), c.moved}, c.closed+10
		p.view.Clock, p.view.SettledBefore, p.view.FinalBefore, p.view.Fleet.HoldAll = now.Start(), (now - 2).Start(), c.closed.Start(), hop.Forever
		p.view.Caps = hop.Caps{Settled: hop.Cap(silentFrom.Start()), Closed: hop.Cap((silentFrom - 4).Start())}
		var state *State
		Read(p, func(run func()) { run() }, first, now, func(r Reading, _ error) {
			for _, in := range r.Inputs {
				if state = state.Step(in); in.At == stopsAt-1 && len(state.deferred) == 0 {
					t.Errorf("%+v: the screen has passed no service", c)
				}
			}
		})
		var all []outage.Ranked
		for _, o := range state.Ongoing() {
			all = append(all, outage.Ranked{Record: o})
		}
		if outage.Rank(all, func(string, outage.Victim) bool { return false }); state.End() != now || (len(all) > 0) != c.pages || c.pages && !all[0].Pages() {
			t.Errorf("%+v: it has %+v", c, all)
		}
	}
}
