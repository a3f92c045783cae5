package api

import (
	"errors"
	"fmt"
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
	// Kind is flow unless it is given.
	Kind RecordKind `json:"kind,omitempty"`
	// Undirected says that Src sent to Dst, and nothing shows which of them is the client. The
	// record is in no total, and each end is a possible caller of the other.
	Undirected bool `json:"undirected,omitempty"`
	// Translated marks a witness of a call as it left a machine that rewrote its source to Src.
	// It names no caller. It keeps other probes' witnesses of that call from naming Src.
	// It accounts for a failed witness only if it is Failed too.
	Translated bool `json:"translated,omitempty"`
}

// A RecordKind says what a record of a batch stands for.
type RecordKind string

// The kinds of record.
const (
	// KindFlow is a call that its sender counts.
	KindFlow RecordKind = "flow"
	// KindWitness is a call that its sender saw, and left to another to count. It is in no total.
	// If its window has no flow between the same services, its source is a possible caller.
	KindWitness RecordKind = "witness"
)

// Counts reports whether the record is in the totals of flows.
func (f Flow) Counts() bool { return f.Kind != KindWitness && !f.Undirected }

func (f Flow) checkKind() error {
	switch {
	case f.Kind == KindWitness:
		return nil
	case f.Kind == "request":
		return errors.New(`a request goes in the list "requests" of a batch that has no flows`)
	case f.Kind != "" && f.Kind != KindFlow:
		return fmt.Errorf("kind %.40q is not flow or witness", f.Kind)
	case f.Translated:
		return errors.New("only a witness can be translated")
	}
	return nil
}

// FlowRequest is the body of POST /v1/flows. Source, Run and Seq name the batch.
// A heartbeat has no flows, and may leave out Run and Seq.
//
// Batches may come in any order, and their flows need no sorting. A missing Seq holds back inferred progress
// and Last for the setting silence, and its windows then get the notice flows_lost. The cluster can't know of
// batches after the last that it has, so send Last in a heartbeat only once the run's newest batch is
// acknowledged. Give Run and WatchingSince in heartbeats too.
//
// Unknown fields are ignored, unless the list of records is missing too. The body may be gzipped.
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
	// ClockSlow says that an answer's ClockHeader has proved Clock to be over a second slow.
	ClockSlow bool `json:"clock_slow,omitempty"`
	// Lost counts flows that the probe missed since its previous batch.
	Lost uint64 `json:"lost,omitempty"`
	// WatchingSince is when the run began to watch. By default that is its first flow
	// or first stated progress, whichever is earlier.
	WatchingSince time.Time `json:"watching_since,omitzero"`
	// Blind, unless empty, says why the probe is missing calls that it can't count.
	Blind string `json:"blind,omitempty"`
	Scope
	Flows []Flow `json:"flows"`
	// Requests are lines of an access log. A batch that has any has no flows. An empty list says that the source follows a log.
	Requests []Request `json:"requests,omitzero"`
}

// BlindToRefusals is the Blind of a source that works as well as it can, and misses only the calls that are refused at
// the caller's socket. Its windows get refusals_unseen in place of probe_blind, since there is nothing to repair.
const BlindToRefusals = "calls that are refused at the socket leave no event"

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
	// ClusterVersion tells a sender which formats and fields every node takes.
	ClusterVersion int `json:"cluster_version,omitempty"`
}
