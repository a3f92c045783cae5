package query

import (
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestStatusWarnsOfProbesThatWouldNotFitWithANodeDown(t *testing.T) {
	for _, c := range []struct {
		states                         string
		each, probes, silent, capacity int
		warns                          bool
	}{
		{"active active active", 100, 200, 0, 200, false},
		{"active active active", 100, 201, 0, 200, true},
		{"active active active", 100, 300, 100, 200, false},
		{"active active down", 100, 200, 0, 200, false},
		{"active active active down down", 100, 301, 0, 300, true},
		{"active active active draining", 100, 201, 0, 200, true},
		{"active active active", 0, 201, 0, 0, false},
	} {
		s := api.Status{FlowSources: c.probes, SilentSources: c.silent}
		for state := range strings.FieldsSeq(c.states) {
			s.Nodes = append(s.Nodes, api.NodeStatus{State: state})
		}
		if noteProbeCapacity(&s, c.each); s.ProbeCapacity != c.capacity || (len(s.Troubles) > 0) != c.warns {
			t.Errorf("%+v: the capacity is %d, with %q", c, s.ProbeCapacity, s.Troubles)
		}
	}
}
