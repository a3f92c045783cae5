package api

import (
	"slices"
	"time"
)

// OutagesAnswer is the answer to GET /v1/outages. Its parameters are the range and filters of /v1/edges, and:
//
//	service  the service whose calls went wrong, or a pattern; the same as callee
//	id       one outage, or the one that has taken its place; the range is then ignored
//
// A range only selects outages. It never changes their times, victims or counts.
type OutagesAnswer struct {
	Coverage
	// Outages has those that go on first, with roots before the rest, then the worse, and then the latest. Total counts them before the limit.
	Outages []Outage `json:"outages"`
	Total   int      `json:"total"`
	// Withdrawn means that the cluster has judged the id's service at that time, and has no such outage. If
	// the id is this cluster's, late leases have shown it to be none.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// ConnectionsOnly says that no access log shows any call, so that errors and slowness are not seen.
	ConnectionsOnly bool `json:"connections_only"`
}

// An OutageKind says how calls went wrong.
type OutageKind string

// Failing calls were refused, had no answer or got an error. Unrelayed ones went into a middlebox, and did not come out.
const (
	OutageFailing   OutageKind = "failing"
	OutageUnrelayed OutageKind = "unrelayed"
	OutageSlow      OutageKind = "slow"
)

// An OutageState says whether an outage can still change.
type OutageState string

// An outage is provisional until the windows that showed its end are final. A late lease may correct or withdraw it until then.
const (
	OutageProvisional OutageState = "provisional"
	OutageFinal       OutageState = "final"
)

// A Severity says whether an outage is worth a page.
type Severity string

// An outage is critical if at least 5% of its service's calls in one region go wrong.
const (
	Critical        Severity = "critical"
	SeverityWarning Severity = "warning"
)

// An Outage is an interval in which calls to one service went wrong more than its usual rate and chance would give.
type Outage struct {
	ID      string     `json:"id"`
	Service string     `json:"service"`
	Kind    OutageKind `json:"kind"`
	// Until is absent while it goes on.
	Since time.Time   `json:"since"`
	Until time.Time   `json:"until,omitzero"`
	State OutageState `json:"state"`
	// Severity, Root, Pages and CausedBy are worked out on asking. A root is an outage that no other explains, and
	// CausedBy has the services of those that do. Pages is true of a critical root that goes on, once its cause has had time to show,
	// and until its end has settled.
	Severity Severity `json:"severity"`
	Root     bool     `json:"root"`
	Pages    bool     `json:"pages"`
	CausedBy []string `json:"caused_by,omitempty"`
	// OrRoot has the services whose fault would give the same calls, if it is a root.
	OrRoot []string `json:"or_root,omitempty"`
	// MayBeRoot means that it is no root, but that its own fault would give the same calls as that of an outage in CausedBy.
	MayBeRoot bool `json:"may_be_root,omitempty"`
	// Regions has those of the callees whose calls went wrong.
	Regions []string `json:"regions"`
	// Calls and Failed count all of the service's flows in the outage's time, or its requests if ByRequests is true.
	Calls      int64 `json:"calls"`
	Failed     int64 `json:"failed"`
	ByRequests bool  `json:"by_requests,omitempty"`
	// RecentCalls and RecentFailed are those of its latest stretch, while it goes on.
	RecentCalls  int64 `json:"recent_calls,omitempty"`
	RecentFailed int64 `json:"recent_failed,omitempty"`
	// UnwatchedSince is set while it goes on and the probes or logs that showed it are missing.
	UnwatchedSince time.Time `json:"unwatched_since,omitzero"`
	// NotSeenToRecover means that it ended because its calls or their sources went away.
	NotSeenToRecover bool `json:"not_seen_to_recover,omitempty"`
	// Released means that some of the calls went to addresses that the service last held, and Unready that it had no ready workload.
	Released bool `json:"released,omitempty"`
	Unready  bool `json:"unready,omitempty"`
	// ClosedPort means that the calls went to ports at which none has been seen to succeed. They never page.
	ClosedPort bool `json:"closed_port,omitempty"`
	// Excuse, if set, is a fact that would explain an unrelayed outage, or a middlebox's errors, with nothing wrong. It then does not page.
	Excuse Excuse `json:"excuse,omitempty"`
	// Coarse means that it was judged from counts by the hour, so its times are no finer.
	Coarse bool `json:"coarse,omitempty"`
	Cause
	// Victims has those with most failed calls first. TotalVictims counts them before the limit.
	Victims      []Victim `json:"victims"`
	TotalVictims int      `json:"total_victims"`
}

// IsExpected reports whether all of its failures have been declared harmless. It is false if the limit has left out a victim.
func (o *Outage) IsExpected() bool {
	// A caller behind a middlebox has only that one's failures.
	return len(o.Victims) >= max(o.TotalVictims, 1) && slices.ContainsFunc(o.Victims, func(v Victim) bool { return v.Expected != "" }) &&
		!slices.ContainsFunc(o.Victims, func(v Victim) bool { return v.Expected == "" && v.Failed != nil })
}

// An Excuse is a recorded fact that would explain why a middlebox has stopped relaying, or returns errors.
type Excuse string

// Callers left as the relay stopped, the middlebox's probe stopped, the relay had paused before, or a proxy has since reached another service.
const (
	ExcuseCallerLeft   Excuse = "caller_left"
	ExcuseProbeStopped Excuse = "probe_stopped"
	ExcuseSkipsWindows Excuse = "skips_windows"
	ExcuseRerouted     Excuse = "rerouted"
	ExcuseTurnedAway   Excuse = "turned_away"
	ExcuseLateRelays   Excuse = "late_relays"
)

// A Victim is a caller that an outage hurt, by one path. It stays one even if it stops calling.
type Victim struct {
	Caller string   `json:"caller"`
	Via    []string `json:"via"`
	// Region is the caller's.
	Region string `json:"region,omitempty"`
	// Until is absent while the outage goes on, and the caller has not been seen to recover.
	Since time.Time `json:"since"`
	Until time.Time `json:"until,omitzero"`
	// Calls and Failed count its own time. Failed is absent behind a middlebox, unless a log shows it.
	Calls  int64  `json:"calls"`
	Failed *int64 `json:"failed,omitempty"`
	// Relay is true if the caller is a middlebox, and the calls are its relays.
	Relay bool `json:"relay,omitempty"`
	// RejectedAt is the front or proxy at which its calls failed, if they did not get as far as the service.
	RejectedAt string `json:"rejected_at,omitempty"`
	// Ports has some of those at which its calls failed: for rejected calls the service's if a virtual IP's route names it, or else the one that was dialled.
	Ports []uint16 `json:"ports,omitempty"`
	// Expected is the reason that was given, if its failures are expected. They then never page.
	Expected string `json:"expected,omitempty"`
}
