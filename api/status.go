package api

import "time"

// Status is the answer to GET /v1/status, which is 200 whether or not the cluster
// is healthy. GET /livez and GET /readyz are about one node, and need no token.
type Status struct {
	// Healthy is true when every part has all its copies and takes writes, and no node has
	// been too busy for a question in the last 10 s. It says nothing of the sources: see Warnings for those.
	Healthy bool `json:"healthy"`
	// Problems say why the cluster is not healthy.
	Problems []string `json:"problems"`
	// Troubles are what the cluster is working around. They leave it healthy.
	Troubles []string `json:"troubles"`
	// Warnings are those that an answer about the last 5 minutes would carry, but for not_observed.
	// They also have a lease_too_late, conflicting_leases, overlapping_leases or flows_lost that older windows got in that time.
	Warnings []Warning `json:"warnings"`
	// Awaited lists the lease sources that have gone quiet or fallen behind. It only warns.
	Awaited []Awaited `json:"awaited"`
	// Node is the name of the node that answered.
	Node string `json:"node"`
	// ClusterVersion names the formats and rules in use. It is left out until the node has joined.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// Clock is the cluster's.
	Clock         time.Time `json:"clock"`
	SettledBefore time.Time `json:"settled_before"`
	FinalBefore   time.Time `json:"final_before"`
	AsOf          time.Time `json:"as_of"`
	// MatchingFrom is left out unless the cluster closed windows under release 0.5.1 or earlier. In those before it,
	// any flow or translated witness hides an undirected flow of its hop, and any translated witness a failed one.
	MatchingFrom time.Time `json:"matching_from,omitzero"`
	// ProxiesFrom is left out unless the cluster ran release 0.5.1 or earlier. In the windows before it, a proxy is
	// followed to its one callee on any port that has no route.
	ProxiesFrom time.Time `json:"proxies_from,omitzero"`
	// UpgradedAt is left out unless the cluster ran release 0.6.0 or earlier. The requests and outages before it may have been
	// counted by that release's rules. Until the upgrade is finalized, it moves with the clock.
	UpgradedAt time.Time `json:"upgraded_at,omitzero"`
	// Paused is true during the pause that follows an outage, in which no window becomes
	// final, whatever the sources do. PausedUntil is about when it ends, if that is known.
	Paused      bool      `json:"paused"`
	PausedUntil time.Time `json:"paused_until,omitzero"`
	// HoldingBack lists the sources that the watermarks wait for, furthest behind first.
	HoldingBack []Source `json:"holding_back"`
	// Flows and LateFlows count all that the cluster has acknowledged, and put in
	// the late ledger.
	Flows     uint64 `json:"flows"`
	LateFlows uint64 `json:"late_flows"`
	// FlowSources counts the probes that hold the watermarks, and SilentSources
	// those among them that have stopped.
	FlowSources   int `json:"flow_sources"`
	SilentSources int `json:"silent_sources"`
	// ProbeCapacity is how many probes the nodes have open files for with one node down. It goes by
	// the node with the lowest limit, and is left out until all have reported.
	ProbeCapacity int `json:"probe_capacity,omitempty"`
	// CorrectionLagSeconds is the age of the oldest lease change that is not yet
	// applied, and CorrectionBacklog the flows that wait to be checked against it.
	CorrectionLagSeconds float64 `json:"correction_lag_seconds"`
	CorrectionBacklog    int64   `json:"correction_backlog"`
	// Judge is left out until outages have first been judged.
	Judge *JudgeStatus `json:"judge,omitempty"`
	// AddressChurn is how many addresses changed hands in the last minute.
	AddressChurn int `json:"address_churn"`
	// Names is how many service names are within retention. A cluster holds up to 4,194,303.
	Names int `json:"names"`
	// DiskLastsSeconds is how long the fullest disk will go on taking flows, at its recent
	// rate. It is given while a lease source holds settling back, since only that frees raw flows.
	DiskLastsSeconds *float64 `json:"disk_lasts_seconds,omitempty"`

	// Region is the cluster's name, and Regions are as in GET /v1/regions. Both are left out unless it is one.
	Region  string         `json:"region,omitempty"`
	Regions []RegionStatus `json:"regions,omitempty"`

	// Parked is given while a lease source is passed over, and until its flows are counted again.
	Parked *ParkedFlows `json:"parked,omitempty"`

	// Credentials are the answering node's, if it has any.
	Credentials *Credentials `json:"credentials,omitempty"`

	Nodes  []NodeStatus  `json:"nodes"`
	Groups []GroupStatus `json:"groups"`
}

// NodeStatus is a member of the cluster, as the answering node sees it.
type NodeStatus struct {
	Name string `json:"name"`
	// Address is the HOST:PORT of its HTTP API.
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// State is its place in the cluster, such as active or draining.
	State string `json:"state"`
	Up    bool   `json:"up"`
	// Build is the release that it last said it runs, which runs the cluster versions from OldestVersion to NewestVersion.
	Build         string `json:"build,omitempty"`
	OldestVersion int    `json:"oldest_version,omitempty"`
	NewestVersion int    `json:"newest_version,omitempty"`
	// Slow is why it has given up its work to the others for a while.
	Slow string `json:"slow,omitempty"`
	// Copies counts the groups that it holds, and Leads those that it leads.
	Copies int `json:"copies"`
	Leads  int `json:"leads"`
	// CertificateExpires and CertificateIssuer are of the last certificate that it showed.
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	CertificateIssuer  string    `json:"certificate_issuer,omitempty"`
}

// Credentials describe the certificates and tokens that a node uses.
type Credentials struct {
	// Expires is when its certificate does, or the authority that is its Issuer.
	Expires time.Time `json:"expires"`
	Issuer  string    `json:"issuer"`
	// Authorities names those that it trusts.
	Authorities []string   `json:"authorities"`
	Tokens      []TokenUse `json:"tokens"`
	// ReloadError says why its files are not the ones in use.
	ReloadError string `json:"reload_error,omitempty"`
}

// A TokenUse is a token that a node takes.
type TokenUse struct {
	Role string `json:"role"`
	Name string `json:"name"`
	// LastUsed is its last request or open stream since the node started.
	LastUsed time.Time `json:"last_used,omitzero"`
}

// GroupStatus is one replicated part of the cluster.
type GroupStatus struct {
	Name string `json:"name"`
	// Leader is a node's name, or empty while there is none.
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	// Lag is how many committed entries the answering node has yet to apply, if it
	// holds a copy.
	Lag uint64 `json:"lag"`
}

// SourcesAnswer is the answer to GET /v1/sources. Its parameters are:
//
//	kind   flows or leases; the default is both
//	state  only sources in this state
//	limit  the default is 1000, and 0 means all
type SourcesAnswer struct {
	// Total counts the sources before the limit.
	Total int `json:"total"`
	// Sources lists the lease sources, then the flow sources, furthest behind first.
	Sources []Source `json:"sources"`
}

// NodeAction is what an operator does to a node.
type NodeAction string

// The actions.
const (
	// Drain moves a node's copies to the others, and leaves it a member.
	Drain NodeAction = "drain"
	// Resume undoes Drain.
	Resume NodeAction = "resume"
	// Remove takes a node out of the cluster for good.
	Remove NodeAction = "remove"
	// Override tells a restarted node to stop waiting for peers to vouch for its
	// disk. It must be sent to that node. If the disk is old, data can be lost.
	Override NodeAction = "override"
)

// NodeChange is the body of POST /v1/nodes.
type NodeChange struct {
	Name   string     `json:"name"`
	Action NodeAction `json:"action"`
	// Ticket, from POST /v1/tickets, makes the order safe to repeat. An override takes none.
	Ticket string `json:"ticket,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (c NodeChange) Check() *Error {
	switch err := CheckName("name", c.Name); {
	case err != nil:
		return Errorf(CodeInvalid, "%v", err)
	case c.Action != Drain && c.Action != Resume && c.Action != Remove && c.Action != Override:
		return Errorf(CodeInvalid, "action %q is not drain, resume, remove or override", c.Action)
	}
	return nil
}

// Done is the answer to a request that has nothing else to report. Its Status is "ok".
type Done struct {
	Status string `json:"status"`
}

// BrokenLink starts the trouble of two nodes that reach each other only through a third.
const BrokenLink = "the link between nodes"

// A JudgeStatus says how far outages have been judged.
type JudgeStatus struct {
	// AsOf is how new the counts were, and FinalBefore how far final windows have been judged.
	AsOf        time.Time `json:"as_of"`
	FinalBefore time.Time `json:"final_before,omitzero"`
	// BacklogSeconds is how much older time has yet to be judged, or to be judged again. Live windows don't wait for it.
	BacklogSeconds float64 `json:"backlog_seconds"`
	// Trouble says why the last attempt failed.
	Trouble string `json:"trouble,omitempty"`
}
