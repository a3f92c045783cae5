package report

import (
	"strconv"

	"github.com/leasemap/leasemap/api"
)

// Upgrade prints the cluster's version, and those that each node's build runs.
func (p *Page) Upgrade(s *api.Status) {
	p.health(s)
	p.clusterVersion(s)
	p.section(tabulate(s.Nodes, []string{"NODE", "BUILD", ">OLDEST VERSION", ">NEWEST VERSION"}, func(n api.NodeStatus) []string {
		return []string{n.Name, n.Build, version(n.OldestVersion), version(n.NewestVersion)}
	}), "Nodes")
}

func (p *Page) clusterVersion(s *api.Status) {
	switch common := s.CommonVersion(); {
	case s.ClusterVersion == 0:
	case common > s.ClusterVersion:
		p.line(notice, `Version        %d; every node can run %d, which "leasemap upgrade finalize" switches on`, s.ClusterVersion, common)
	default:
		p.line(plain, "Version        %d", s.ClusterVersion)
	}
}

// version is empty for one that is not known.
func version(v int) string {
	if v == 0 {
		return ""
	}
	return strconv.Itoa(v)
}
