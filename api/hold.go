package api

import "time"

// A Hold keeps windows open for senders that the cluster has turned away, or may have.
//
// The causes are:
//
//	outage        the control log or a flow log was down; lasts as long again, up to the setting outage-pause
//	refusal       batches were refused; lasts as an outage's hold does
//	credit        a stream has waited over a second for room to send
//	absent_node   probes stopped as a node went; lasts until the setting silence after its return, or an hour
//	partition     a node's machine can't be reached, and a probe may have started beyond the cut
//	mass_silence  over 1% of the probes, and at least three, got stuck within 5 minutes
//	new_cluster   the cluster replaces another, so running probes may have backlogs
//	slot_move     probes are moving between nodes, which usually takes under a second
//	import        an import is unfinished
type Hold struct {
	Cause HoldCause `json:"cause"`
	// Of names the node, flow log or import that it is about, if any.
	Of string `json:"of,omitempty"`
	// From is the earliest flow that such a sender may have. No window becomes final from there on, and
	// earlier ones go on. An absent node's hold has none: it only prolongs the wait for the probes that stopped as the node went.
	From time.Time `json:"from,omitzero"`
	// Since is when it began, and Until about when it lapses if its cause is over. Each is left out if it is not known.
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Detail says in words what is awaited.
	Detail string `json:"detail"`
}

// A HoldCause says why there is a Hold.
type HoldCause string

// The causes.
const (
	// HoldOutage is for control or a flow log, which was down or out of touch.
	HoldOutage HoldCause = "outage"
	// HoldRefusal is for batches that were refused.
	HoldRefusal HoldCause = "refusal"
	// HoldCredit is for streams that wait for credit.
	HoldCredit HoldCause = "credit"
	// HoldAbsentNode is for known probes that may reach only a node that is silent or far behind.
	HoldAbsentNode HoldCause = "absent_node"
	// HoldPartition is for probes that may have started beyond a partition.
	HoldPartition HoldCause = "partition"
	// HoldMassSilence is for many probes that stopped together.
	HoldMassSilence HoldCause = "mass_silence"
	// HoldNewCluster is for the senders of the cluster that a new or restored one replaces.
	HoldNewCluster HoldCause = "new_cluster"
	// HoldSlotMove lasts until a flow log has stopped taking the slots that it gives away.
	HoldSlotMove HoldCause = "slot_move"
	// HoldImport is for an import that has not finished.
	HoldImport HoldCause = "import"
)

// HoldCauses lists them all.
var HoldCauses = []HoldCause{
	HoldOutage, HoldRefusal, HoldCredit, HoldAbsentNode, HoldPartition, HoldMassSilence, HoldNewCluster, HoldSlotMove, HoldImport,
}
