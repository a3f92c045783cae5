package observe

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// emptied has leases in which one service holds no address from a time on.
type emptied struct {
	*lease.Table
	service hop.ServiceID
	from    hop.Time
}

func (l emptied) Holding() func(hop.ServiceID, hop.Time) bool {
	return func(s hop.ServiceID, at hop.Time) bool { return s != l.service || at < l.from }
}

func TestOutageOfReleasedAddressesLastsAsLongAsTheirCallsFail(t *testing.T) {
	const release = first + 60
	for name, c := range map[string]struct {
		// The caller calls once in every so many windows, for some after the release. It has up to others failures at that port in each, to an address that nobody has held.
		every, lasts hop.Window
		others       int64
	}{
		"busy": {1, 4 * history.Hour, 0}, "rare": {18, 4 * history.Hour, 0}, "beside other failures": {1, 4 * history.Hour, 5},
		"given up soon": {1, history.Minute, 0}, "given up soon beside other failures": {1, history.Minute, 5},
	} {
		f, random := newFleet(t, 3, 1), rand.New(rand.NewPCG(1, 2))
		caller, callee, nobody := hop.NewParty(f.ids[1], hop.Plain), f.ids[2], hop.Unattributed
		path := func(to hop.ServiceID, kind hop.Kind, port uint16) collapse.Path {
			return collapse.Path{Callee: to, Entry: hop.NewParty(to, hop.Plain), Kind: kind, Port: port}
		}
		paths := []collapse.Path{path(callee, hop.Flow, 0), path(callee, hop.Answered, 80), path(callee, hop.Released, 80), path(nobody, hop.Flow, 0), path(nobody, hop.Failure, 80)}
		var (
			state *State
			ended []outage.Record
			want  outage.Outage
		)
		for at := first; at < release+6*history.Hour; at++ {
			w, failed := shard.WindowRows{At: at, Paths: paths}, random.Int64N(c.others+1)
			add := func(path collapse.PathID, flows, failed int64) {
				w.Rows = append(w.Rows, shard.WindowRow{Path: path, Caller: caller, Count: hop.Count{Flows: flows, Failed: failed}})
			}
			if at < release {
				add(0, 20, 0)
				add(1, 1, 0)
			} else if at < release+c.lasts && (at-release)%c.every == 0 {
				if failed, want.Until, want.Bad = failed+20, at+1, want.Bad+20; at.Start() < release.Start().Add(hop.ReleasedFor) {
					add(2, 20, 20)
				}
			}
			add(3, failed, failed)
			add(4, failed, failed)
			state = state.Step(NewInput(w, at+1, emptied{f.table, callee, release.Start()}, f.table.Names(), control.Regions{}))
			for _, o := range state.Ended() {
				if o.Service == "service-2" || c.others == 0 {
					ended = append(ended, o)
				}
			}
			if at%history.Hour == 0 {
				state = stored(t, state)
			}
		}
		if len(ended) != 1 || ended[0].Since != release || ended[0].Until != want.Until || !ended[0].Released || ended[0].Bad > want.Bad || c.others == 0 && ended[0].Bad != want.Bad {
			t.Errorf("%s: got %+v, want one outage from %d to %d with %d failed calls", name, ended, release, want.Until, want.Bad)
		}
	}
}

func stored(t *testing.T, state *State) *State {
	t.Helper()
	var data bytes.Buffer
	err := state.Encode(&data, compat.Newest)
	if err == nil {
		state, err = DecodeState(&data)
	}
	if err != nil {
		t.Fatal(err)
	}
	return state
}
