package join

import (
	"errors"
	"maps"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// unreadable is a lease table that can't be read while it is broken.
type unreadable struct {
	handovers
	broken bool
}

func (u *unreadable) Timeline(dst []lease.Span, a netip.Addr, v lease.Position, from hop.Time) ([]lease.Span, error) {
	if u.broken {
		return dst, errors.New("the archive is damaged")
	}
	return u.handovers.Timeline(dst, a, v, from)
}

// The joiner once kept the differences that it had worked out before or during the
// failure. It then left flows on their old hop, or looked them up in an empty table.
func TestMoveIsRightAfterAFailedReadOfTheLeases(t *testing.T) {
	src, cart := wire.Addr{0, 0, 0xffff, 1}, hop.NewParty(1, hop.Plain)
	block, late := blockOf(t, []wire.Flow{{Time: 1e18, Src: src}}, 1), blockOf(t, []wire.Flow{{Time: 1e17, Src: src}}, 1)
	for name, fail := range map[string]func(*Joiner, *unreadable){
		"while it looks for changes": func(j *Joiner, u *unreadable) {
			u.broken = true
			j.findChanged(block, 0)
		},
		"in a late batch between two moves": func(j *Joiner, u *unreadable) {
			j.findChanged(block, 0)
			u.broken = true
			_ = j.CountLate(new(Tally), late.Read)
		},
	} {
		t.Run(name, func(t *testing.T) {
			leases := &unreadable{handovers: handovers{{src, lease.Span{Party: cart}}}}
			j, got := New(leases, sim.NewDisk(), "index"), map[cell]int64{}
			var tally Tally
			j.Seek(0, 5e17, 5e17)
			counted := j.Count(&tally, block)
			j.Seek(1, 5e17, 5e17)
			fail(j, leases)
			leases.broken = false
			j.Seek(1, 5e17, 5e17)
			moved := j.Move(&tally, block, 0)
			drainInto(t, got, &tally, 1)
			if want := (map[cell]int64{{block.Latest.Window(), hop.NewKey(cart, 0, 0)}: 1}); counted != nil || moved != nil || !maps.Equal(got, want) {
				t.Errorf("got %v, want %v; errors: %v, %v", got, want, counted, moved)
			}
		})
	}
}

// The emptied table once still listed its changing addresses, and the next final window
// looked them up in it.
func TestFinalTimeRisesAfterAFailedReadOfTheLeases(t *testing.T) {
	src := wire.Addr4(1)
	leases := &unreadable{handovers: handovers{{src, lease.Span{From: 6e17, Party: hop.NewParty(1, hop.Plain)}}}}
	block, late := blockOf(t, []wire.Flow{{Time: 1e18, Src: src}}, 1), blockOf(t, []wire.Flow{{Time: 1e17, Src: src}}, 1)
	j := New(leases, sim.NewDisk(), "index")
	j.Seek(1, 5e17, 5e17)
	counted := j.Count(new(Tally), block)
	leases.broken = true
	if failed := j.CountLate(new(Tally), late.Read); counted != nil || failed == nil {
		t.Fatalf("the counts gave %v and %v, want only the second to fail", counted, failed)
	}
	leases.broken = false
	j.Seek(1, 7e17, 7e17)
	if err := j.Count(new(Tally), block); err != nil {
		t.Fatal(err)
	}
}
