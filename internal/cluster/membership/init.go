package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// A Ticket is an operator's admin command to found a cluster from exactly these empty stores. Zero is none.
//
// Invariant: empty stores become a cluster only on their ticket. Only the first founder acts on it, and
// its store then belongs to that cluster. So a ticket founds at most one, however often and late it arrives.
type Ticket uint64

// ticketLasts is how long a node keeps a ticket that nobody repeats. It outlasts a greeting.
const ticketLasts = 5 * loop.Second

// Progress says how far a founding has come. Exactly one field is set.
type Progress struct {
	// Cluster is the one that the node knows of.
	Cluster uint64
	// Ticket is given while every founder is ready.
	Ticket Ticket
	// Obstacle says what the founding waits for.
	Obstacle string
}

// Init takes a ticket, unless that is zero, and says how things stand. An error needs an operator.
func (mb *Member) Init(given Ticket) (Progress, error) {
	switch {
	case mb.View != nil:
		return Progress{Cluster: mb.View.Cluster}, nil
	case mb.identity.Seed != nil:
		return Progress{Obstacle: "a restored node needs no init, and is " + mb.Waiting()}, nil
	case !mb.isFounder():
		return Progress{}, fmt.Errorf("a cluster needs at least %d nodes to keep its copies, and this node's --peers names %d", roster.Copies, len(mb.cfg.Peers))
	}
	mb.join.wanted = true
	mb.NoteTicket(given)
	switch missing := mb.missingFounders(); {
	case mb.mayBeClaimed() && mb.claim.addr != "":
		return Progress{Obstacle: "a cluster still writes to this node from " + mb.claim.addr}, nil
	case mb.mayBeClaimed():
		return Progress{Obstacle: "the node has just started, and listens for a cluster that may still have it"}, nil
	case len(missing) > 0:
		return Progress{Obstacle: "these must have run for 5 s, with empty disks and the same --peers: " + strings.Join(missing, ", ")}, nil
	case given != 0 && given != TicketOf(mb.founders()):
		return Progress{}, errors.New("a founder's disk was replaced after init began; if no cluster exists, run it again")
	}
	if _, err := roster.Found(1, mb.founders(), mb.cfg.Kinds); err != nil {
		return Progress{}, err
	}
	return Progress{Ticket: TicketOf(mb.founders())}, nil
}

// NoteTicket takes a ticket from an operator, or from the founder that was given it.
// Every founder must say anew that it is ready.
func (mb *Member) NoteTicket(t Ticket) {
	if t == 0 || mb.Stage != loop.Joining || mb.View != nil {
		return
	}
	renewed := t == mb.heldTicket()
	mb.join.wanted, mb.join.ticket, mb.join.ticketAt = true, t, mb.Now
	if !renewed {
		mb.join.founders, mb.join.askedAt = nil, 0
	}
}

// TicketFor returns what a greeting to addr passes on. The first founder passes on none, so that a ticket lapses.
func (mb *Member) TicketFor(addr string) Ticket {
	if !mb.isFounder() || mb.identity.Seed != nil || addr != mb.cfg.Peers[0] || mb.join.founders[addr].Store == mb.Store.ID {
		return 0
	}
	return mb.heldTicket()
}

// heldTicket returns the ticket that this node was given, until it lapses.
func (mb *Member) heldTicket() Ticket {
	if mb.Now-mb.join.ticketAt >= ticketLasts {
		return 0
	}
	return mb.join.ticket
}

// TicketOf returns the ticket of some founders, in any order.
func TicketOf(founders []roster.Member) Ticket {
	var sum uint64
	for _, m := range founders {
		sum += xxhash.Sum64(binary.LittleEndian.AppendUint64(nil, uint64(m.Store)))
	}
	return Ticket(sum | 1)
}
