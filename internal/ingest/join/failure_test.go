package join

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// Nothing that was worked out while the leases could not be read may be kept.
func TestResultsAreRightAfterAFailedReadOfTheLeases(t *testing.T) {
	src, dst := wire.Addr4(1), wire.Addr4(2)
	live, late := plain(wire.Flow{Time: 1e18, Src: src, Dst: dst}), plain(wire.Flow{Time: 1e17, Src: src, Dst: dst})
	for failing, name := range []string{"count", "late count", "move"} {
		t.Run(name, func(t *testing.T) {
			leases, block := newModel(), blockOf(t, 1, live...).Block
			leases.horizon = 5e17
			leases.add(shared(dst).Widen(8), lease.Span{Party: service(1)})
			leases.add(shared(src), lease.Span{Party: service(2)})
			leases.add(shared(src), lease.Span{From: 6e17, Party: service(3)})
			j, got, want := New(leases, sim.NewDisk(), "index"), totals{}, totals{}
			for i, step := range []func(*Tally) error{
				func(tally *Tally) error { j.Seek(2, 2, 5e17); return j.Count(tally, block) },
				func(tally *Tally) error { j.Seek(2, 2, 5e17); return j.CountLate(tally, blockOf(t, 0, late...).Read) },
				func(tally *Tally) error { j.Seek(2, 3, 5e17); return j.Move(tally, block, 2) },
			} {
				leases.broken = i == failing
				if leases.broken && step(new(Tally)) == nil {
					t.Fatal("the failure was not reported")
				}
				leases.broken = false
				var tally Tally
				must(t, step(&tally))
				j.Store()
				got.drain(t, &tally, 1)
			}
			leases.join(want, live[0], false)
			leases.join(want, late[0], true)
			got.mustEqual(t, want)
			if want[row{deltaKey{window: epoch.Window()}, hop.NewKey(service(3), service(1), 0)}].Flows != 1 {
				t.Errorf("the model has %v", want)
			}
		})
	}
}
