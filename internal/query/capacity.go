package query

import (
	"fmt"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// noteProbeCapacity adds to a status how many probes the cluster could hold without one of its nodes,
// each of which has files for maxStreams. Nodes that are down already stand for that one.
func noteProbeCapacity(s *api.Status, maxStreams int) {
	staying, down := 0, 0
	for _, n := range s.Nodes {
		if n.State == string(roster.Draining) {
			continue
		}
		if staying++; n.State == string(roster.Down) {
			down++
		}
	}
	s.ProbeCapacity = maxStreams * max(0, staying-max(down, 1))
	if probes := s.FlowSources - s.SilentSources; s.ProbeCapacity > 0 && probes > s.ProbeCapacity {
		s.Troubles = append(s.Troubles, fmt.Sprintf("with a node down, the others have open files for only %d of the %d probes: "+
			"raise each node's limit on open files, or add nodes", s.ProbeCapacity, probes))
	}
}
