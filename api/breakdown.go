package api

import "time"

// By is what an edge's flows are broken down by.
type By string

// The breakdowns.
const (
	ByWorkload By = "workload"
	ByNode     By = "node" // The machine that the workload's lease names.
	ByZone     By = "zone"
	ByVersion  By = "version"
	ByPort     By = "port"    // The destination port.
	ByAddress  By = "address" // The IP, without a port.
)

// A Breakdown shares out an edge's newest raw flows, or else its requests.
//
// Each flow log reads for about a second at most, so the shares are exact only if Flows equals EdgeFlows.
type Breakdown struct {
	By By `json:"by"`
	// Flows is how many of the edge's flows were read, and Failed how many of those failed.
	// EdgeFlows is how many it has in the whole range.
	Flows     int64 `json:"flows"`
	Failed    int64 `json:"failed"`
	EdgeFlows int64 `json:"edge_flows"`
	// Logged and EdgeRequests take the place of those three in a breakdown of requests. Its Callees are the
	// backends. It has only the requests whose log names an address of the callee.
	Logged
	EdgeRequests int64 `json:"edge_requests,omitempty"`
	// From and To are the times of the first and the last of the Flows.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	// Callers are the shares of the flows' sources, and Callees those of their destinations,
	// which are the first middlebox's if the edge has one. Both are sorted by flows, most
	// first. By port there are no Callers. The totals count the shares before the limit.
	Callers      []Share `json:"callers"`
	Callees      []Share `json:"callees"`
	TotalCallers int     `json:"total_callers"`
	TotalCallees int     `json:"total_callees"`
}

// A Share is the flows or the requests of one workload, node, zone, version, port or address.
type Share struct {
	// Key is the workload's id, the node's name, the zone, the version, the port or the IP. It is empty for
	// the flows that have none: those with no owner, or whose lease lacks that label.
	Key string `json:"key"`
	// Name is the name that a workload's lease gave it.
	Name string `json:"name,omitempty"`
	// Network is an address's, as in a Holder.
	Network string `json:"network,omitempty"`
	// Reason says why an address had no owner.
	Reason Reason `json:"reason,omitempty"`
	Flows  int64  `json:"flows"`
	Failed int64  `json:"failed"`
	Logged
	// LastSeen is the time of its last flow. Ask who owned an address at that time.
	LastSeen time.Time `json:"last_seen"`
}
