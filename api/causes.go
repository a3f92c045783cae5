package api

import (
	"strings"
	"time"
)

// A Cause has what an outage's failed calls have in common.
type Cause struct {
	// Deploy is set if the service got a new version in the 15 minutes before. That alone does not make it the cause.
	Deploy *OutageDeploy `json:"deploy,omitempty"`
	// Shared is set if the failures beyond the usual rate all went to one place, and the rest are within the usual share of its other calls.
	Shared *Place `json:"shared,omitempty"`
	// SharedBy counts the services whose outages began together in that place, if they are several. It is worked out on asking, and
	// Shared then has only the place that they all have, even for a service that runs nowhere else.
	SharedBy int `json:"shared_by,omitempty"`
	// PagesAs is set if it pages in one alert with those. It is that alert's service, such as "(zone b)".
	PagesAs string `json:"pages_as,omitempty"`
}

// Words says in short what is known, or is empty. It has no count, so it seldom changes during an outage.
func (c *Cause) Words() string {
	var words []string
	if c.Shared != nil {
		words = append(words, "The failures are in "+c.Shared.String()+".")
	}
	if c.Deploy != nil && c.Deploy.Confined {
		words = append(words, "The failures are on the new version "+c.Deploy.Version+".")
	} else if c.Deploy != nil {
		words = append(words, "Version "+c.Deploy.Version+" was deployed shortly before.")
	}
	return strings.Join(words, " ")
}

// A Place is a machine, a zone or a region. It has both a node and a zone if either would explain the failures.
type Place struct {
	Node   string `json:"node,omitempty"`
	Zone   string `json:"zone,omitempty"`
	Region string `json:"region,omitempty"`
}

// String returns words such as "node n1 in zone b".
func (p Place) String() string {
	var parts []string
	for _, part := range [][2]string{{"node ", p.Node}, {"zone ", p.Zone}, {"region ", p.Region}} {
		if part[1] != "" {
			parts = append(parts, part[0]+part[1])
		}
	}
	return strings.Join(parts, " in ")
}

// An OutageDeploy is a version that a service got shortly before an outage.
type OutageDeploy struct {
	Version string    `json:"version"`
	Since   time.Time `json:"since"`
	// Confined means that the failures beyond the usual rate all went to this version, while another ran too.
	Confined bool `json:"confined"`
	// Versions has the outage's failed calls by the version that they went to, most first. It leaves out those whose workload is not known.
	Versions []VersionFailures `json:"versions"`
}

// VersionFailures has no rate, since good calls are not counted by version. Workloads is the most that the version had at once.
type VersionFailures struct {
	Version   string `json:"version"`
	Failed    int64  `json:"failed"`
	Workloads int    `json:"workloads"`
}

// A Deploy is the time at which a service first had a workload of some version, after it had had another. A rollback is one too.
type Deploy struct {
	Service  string    `json:"service"`
	Version  string    `json:"version"`
	Previous string    `json:"previous"`
	Since    time.Time `json:"since"`
	Region   string    `json:"region,omitempty"`
}

// Deploys has those in a range of the services that a question names, or of all if it names none.
type Deploys struct {
	// Latest has up to 100, the latest first. TotalDeploys counts all.
	Latest       []Deploy `json:"deploys,omitempty"`
	TotalDeploys int      `json:"total_deploys,omitempty"`
}
