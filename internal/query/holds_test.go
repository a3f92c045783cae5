package query

import (
	"fmt"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestStatusNamesTheHoldForAPartitionWhileItKeepsWindowsOpen(t *testing.T) {
	n := newShop()
	n.Control.Fleet.HoldLive = hop.Forever
	stopped := control.Hold{Cause: api.HoldAbsentNode, Of: "stopped", From: hop.Forever, CutAt: n.Control.Clock}
	for from, named := range map[hop.Time]bool{1: true, hop.Forever: false} {
		n.Control.CloseBefore, n.Control.FixedBefore = ago(120).Floor(), ago(60).Floor()
		n.Control.Holds = control.Holds{stopped, {Cause: api.HoldPartition, Of: "off", From: from}}
		s := ask(t, engineOf(n).Status)
		said := fmt.Sprint(s.Troubles)
		if strings.Contains(said, "since the machine of off can't be reached") != named || strings.Contains(said, "stopped") {
			t.Errorf("with a hold from %d, the troubles are %s", from, said)
		}
		if first := s.Holds[0]; (first.Of == "off" && first.From.Equal(ago(120).Floor().UTC())) != named || s.Holds[len(s.Holds)-1].Of != "stopped" {
			t.Errorf("with a hold from %d, the holds are %+v", from, s.Holds)
		}
	}
}
