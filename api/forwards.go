package api

import (
	"fmt"
	"net/netip"
	"time"
)

const (
	// ForwardsPath takes a ForwardsQuery.
	ForwardsPath = "/v1/forwards"
	// MaxForwardsAsked bounds each list of a ForwardsQuery.
	MaxForwardsAsked = 4096
	// MaxMarksAsked bounds its marks.
	MaxMarksAsked = 1 << 16
	// MarkBytes is the size of one.
	MarkBytes = 4
)

// A ForwardsQuery asks where other machines' ports have led.
type ForwardsQuery struct {
	Scope
	// Ports asks which of these any machine forwards.
	Ports []uint16 `json:"ports,omitempty"`
	// Sockets asks where the calls to these went, from Since on.
	Sockets []netip.AddrPort `json:"sockets,omitempty"`
	Since   time.Time        `json:"since,omitzero"`
	// Marks has those of the calls that it asks about, little-endian.
	Marks []byte `json:"marks,omitempty"`
}

// Check returns why the query can't be answered.
func (q *ForwardsQuery) Check() error {
	if n := max(len(q.Ports), len(q.Sockets)); n > MaxForwardsAsked {
		return fmt.Errorf("a list has %d items; the limit is %d", n, MaxForwardsAsked)
	}
	if n := len(q.Marks); n%MarkBytes != 0 || n > MaxMarksAsked*MarkBytes {
		return fmt.Errorf("marks has %d bytes; it takes %d for each of up to %d", n, MarkBytes, MaxMarksAsked)
	}
	for i, s := range q.Sockets {
		if err := checkAddress("socket", s.Addr()); err != nil {
			return fmt.Errorf("sockets[%d]: %w", i, err)
		}
	}
	return q.Scope.Check()
}

// A ForwardsAnswer has what the machines' own probes have said.
type ForwardsAnswer struct {
	// AgeSeconds and PublishedDigest are as in a ProbedAnswer.
	AgeSeconds      float64 `json:"age_seconds"`
	PublishedDigest uint32  `json:"published_digest"`
	// Stale says that the node has not been able to read that lately.
	Stale bool `json:"stale"`
	// Published has the ports asked about that some machine forwards.
	Published []uint16 `json:"published"`
	// Sockets has each that was asked about once for every machine that has forwarded it, and last for
	// each whose own address it has.
	Sockets []MachineSocket `json:"sockets"`
}

// A MachineSocket says where the calls to a port of a machine went. Forwards has all those before
// Through, but for the Unseen times. With no Through, its probe has yet to say. Quiet says that
// its progress has stood still for a while.
type MachineSocket struct {
	Socket   netip.AddrPort `json:"socket"`
	Through  time.Time      `json:"through,omitzero"`
	Quiet    bool           `json:"quiet,omitempty"`
	Unseen   []Unseen       `json:"unseen,omitempty"`
	Forwards []PortForward  `json:"forwards,omitempty"`
	// SweepSeconds is the time between its probe's samples of a busy connection. A probe of release
	// 0.4.0 gives none, and leaves out some backends.
	SweepSeconds float64 `json:"sweep_seconds,omitempty"`
}

// Unseen is a time [From, Until) of which a probe knows nothing. With no Until, it has stopped.
type Unseen struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero"`
}

// A PortForward says that calls went to Backend at the times First and Last. Backend is the socket
// itself if they were not forwarded, and is left out if it is in a network other than the asker's.
type PortForward struct {
	Protocol uint8          `json:"protocol"`
	Backend  netip.AddrPort `json:"backend,omitzero"`
	First    time.Time      `json:"first"`
	Last     time.Time      `json:"last"`
	// Marked says that the probe gave each call's mark. Calls has those that were asked about.
	Marked bool         `json:"marked,omitempty"`
	Calls  []MarkedCall `json:"calls,omitempty"`
}

// A MarkedCall is a call as the machine that took it saw it.
type MarkedCall struct {
	Mark uint32 `json:"mark"`
	// Onward is its mark on the way to the backend, if masquerade changed that.
	Onward uint32    `json:"onward,omitempty"`
	Time   time.Time `json:"time"`
}
