package api

import (
	"net/netip"
	"time"
)

// MaxFlows is the most flows in one batch.
const MaxFlows = 100_000

// A Flow says that at Time, packets were seen on a connection that Src opened to Dst.
type Flow struct {
	Time time.Time      `json:"time"`
	Src  netip.AddrPort `json:"src"`
	Dst  netip.AddrPort `json:"dst"`
	// Failed says that the attempt was refused, or that a TCP handshake had no answer
	// in 3 s. The probe also marks a DNS query with no answer in 3 s. Other UDP with no
	// reply is not failed.
	Failed bool `json:"failed,omitempty"`
}

// FlowRequest is the body of POST /v1/flows. Source, Run and Seq name the batch.
// A heartbeat has no flows, and may leave out Run and Seq.
type FlowRequest struct {
	Source string `json:"source"`
	Run    string `json:"run,omitempty"`
	Seq    uint64 `json:"seq,omitempty"`
	// CompleteBefore says that every earlier flow of the source is in this
	// request or already acknowledged.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	// Last says that the source is complete to the end of its newest window, and
	// ends its hold on the watermarks.
	Last bool `json:"last,omitempty"`
	// Clock is the sender's clock as it sends this attempt.
	Clock time.Time `json:"clock,omitzero"`
	// Lost counts flows that the probe missed since its previous batch.
	Lost uint64 `json:"lost,omitempty"`
	// WatchingSince is when the run began to watch. By default that is its first flow
	// or first stated progress, whichever is earlier.
	WatchingSince time.Time `json:"watching_since,omitzero"`
	// Blind, unless empty, says why the probe is missing calls that it can't count.
	Blind string `json:"blind,omitempty"`
	Scope
	Flows []Flow `json:"flows"`
}

// A Verdict says where a stored batch went.
type Verdict string

// The verdicts. Saved and Duplicate acknowledge the whole batch.
const (
	Saved     Verdict = "saved"
	Duplicate Verdict = "duplicate"
	Late      Verdict = "late"
)

// FlowResponse is the answer to POST /v1/flows.
type FlowResponse struct {
	Status Verdict `json:"status"`
	// ClosedBefore goes with Late. The batch's flows from before it are in the late
	// ledger, and the others are acknowledged.
	ClosedBefore time.Time `json:"closed_before,omitzero"`
}

// Routing is the answer to GET /v1/routing. Any node takes any batch, but one that
// goes straight to the leader of its source's log saves a hop.
type Routing struct {
	// Slots gives the log of each slot.
	Slots []uint16 `json:"slots"`
	// Leaders gives the HOST:PORT of each log's leader, or "" while it has none.
	Leaders []string `json:"leaders"`
	// Nodes gives the HOST:PORT of every node.
	Nodes []string `json:"nodes"`
	// ClusterID differs for each founding and each restore.
	ClusterID string `json:"cluster_id,omitempty"`
}
