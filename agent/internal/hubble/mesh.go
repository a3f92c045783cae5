package hubble

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/tools/records"
)

// A mesh picks one Cilium cluster's nodes, since in a Cluster Mesh each cluster's Relay serves those of all.
//
// Invariant: once Relay has named nodes of several clusters, the events of at most one are taken.
type mesh struct {
	// given is the cluster that was asked for, and likely is the one to take in a mesh if none was.
	given, likely string
	// own is empty until Relay has named a cluster.
	own string
	// err is set for good once it is unknown which cluster is meant.
	err error
}

// learn takes the nodes that Relay names.
func (m *mesh) learn(nodes []string) {
	var clusters []string
	for _, node := range nodes {
		if cluster := records.ClusterOf(node); cluster != "" && !slices.Contains(clusters, cluster) {
			clusters = append(clusters, cluster)
		}
	}
	switch slices.Sort(clusters); {
	case len(clusters) == 0:
	case slices.Contains(clusters, m.given):
		m.own = m.given
	case m.given == "" && slices.Contains(clusters, m.likely):
		m.own = m.likely
	case m.given == "" && len(clusters) == 1:
		m.own = clusters[0]
	default:
		m.err = fmt.Errorf("the Relay has the nodes of %s; run one follower for each Cilium cluster, and name it with --cilium-cluster", strings.Join(clusters, " and "))
	}
}

// isForeign reports whether a node is another follower's. One whose cluster has no name is not, as while that joins a mesh.
func (m *mesh) isForeign(node string) bool {
	cluster := records.ClusterOf(node)
	return m.err != nil || cluster != "" && m.own != "" && cluster != m.own
}
