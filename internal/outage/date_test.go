package outage_test

import (
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestADecayInStepsBeginsWithItsFirst(t *testing.T) {
	for _, steps := range []int64{3, 4, 6} {
		s := new(scene).flows(60, row("web", 100, 0))
		for step := range steps {
			s.flows(int(120/steps), row("web", 100, 10*(step+1)))
		}
		if all := s.state.Ongoing(); len(all) != 1 || len(s.ended) > 0 || all[0].Since != 61 {
			t.Errorf("%d steps from window 61 are %+v, after %+v", steps, all, s.ended)
		}
	}
}

func TestAnOutageKeepsItsStartUntilAnUpgradeIsFinalized(t *testing.T) {
	for _, unfinalized := range []bool{false, true} {
		s, starts := new(scene).flows(60, row("web", 20, 0)), map[hop.Window]bool{}
		for n := range int64(100) {
			for _, o := range s.repeat(1, outage.Window{Unfinalized: unfinalized, Flows: signal(row("web", 20, n/12))}).state.Ongoing() {
				starts[o.Since] = true
			}
		}
		if len(starts) == 0 || (len(starts) == 1) != unfinalized {
			t.Errorf("with Unfinalized %v, it has had the starts %v", unfinalized, starts)
		}
	}
}

func TestCallersThatAreShedOneAfterAnotherPage(t *testing.T) {
	s := new(scene)
	rows := []outage.Row{row("a", 100, 0), row("b", 100, 0), row("checker", 2, 0)}
	for shed, pages := range []int{0, 1, 1} {
		if shed > 0 {
			rows[shed-1].Bad, rows[shed-1].Declined = 100, true
		}
		s.repeat(20, outage.Window{Errors: outage.Signal{Rows: rows}})
		if got := paging(s.ranked("gateway")); min(len(got), 1) != pages {
			t.Errorf("with %d of two callers shed, the pages are %v", shed, got)
		}
	}
}
