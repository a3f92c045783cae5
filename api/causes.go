package api

import "strings"

// A Cause has what an outage's failed calls have in common.
type Cause struct {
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
	if c.Shared == nil {
		return ""
	}
	return "The failures are in " + c.Shared.String() + "."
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
