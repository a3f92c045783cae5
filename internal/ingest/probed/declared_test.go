package probed

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestOverlappingDeclarationsAreRefused(t *testing.T) {
	router := func(name, network, callers string, since int64) Probe {
		declared := wire.MachineRange{Prefix: netip.MustParsePrefix(callers), Local: network != "", Routed: true, Passing: true, DeclaredAt: since}
		return Probe{Source: name, Machine: wire.NewMachine(network, []wire.MachineRange{declared}), Since: 1}
	}
	stopped := router("other", "", "10.1.0.0/16", 1)
	stopped.Stopped = true
	for name, c := range map[string]struct {
		other Probe
		run   int64
		want  string
	}{
		"the other's is apart":      {router("other", "", "10.2.0.0/16", 1), 5, "[{10.2.0.0/16 false false} {10.1.1.0/24 true false}]"},
		"it is older":               {router("other", "", "10.1.0.0/16", 1), 5, "[{10.1.0.0/16 false false}]"},
		"it is newer":               {router("other", "", "10.1.0.0/16", 9), 5, "[{10.1.1.0/24 true false}]"},
		"it is in another network":  {router("other", "west", "10.1.0.0/16", 1), 5, "[{10.1.1.0/24 true false}]"},
		"its probe has stopped":     {stopped, 5, "[{10.1.1.0/24 true false}]"},
		"the asker has a later run": {stopped, 6, "[]"},
	} {
		this := router("this", "east", "10.1.1.0/24", 5)
		q := wire.ProbedQuery{Source: this.Source, WatchingSince: c.run, Machine: this.Machine, WantsDeclared: true}
		table := NewTable([]Probe{this, c.other}, 1)
		if got := fmt.Sprint(table.Answer(&q, api.Scope{}).Declared); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
		if q.WantsDeclared = false; table.Answer(&q, api.Scope{}).Declared != nil {
			t.Errorf("%s: a probe that can't read them gets ranges", name)
		}
	}
}
