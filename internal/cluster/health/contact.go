// Package health answers the two questions that a node has about a peer: is it there, and is it
// much slower than the rest of us. Both come from frames that are sent anyway. The package is
// pure: it is given what was sent and heard, and the time.
package health

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/cluster/loop"
)

// Every part of a node judges a silence by these three lengths.
const (
	// LateAfter is one heartbeat. Past it, another way to the peer is sought, and requests wait for one.
	LateAfter loop.Tick = 2
	// SuspectAfter is about an election's time. From then on, calls to the peer fail.
	SuspectAfter = 12 * loop.Second / 10
	// GoneAfter is when the cluster is told.
	GoneAfter = 3 * loop.Second
)

// A Contact follows whether somebody answers. A silence counts only from the first question that
// went unanswered, so it does not matter how often one asks. The zero Contact was never heard.
type Contact struct {
	HeardAt loop.Tick
	// The first and the last question since HeardAt, or 0.
	firstAsked, lastAsked loop.Tick
}

// Ask notes that something was sent which calls for an answer.
func (c *Contact) Ask(now loop.Tick) { c.firstAsked, c.lastAsked = cmp.Or(c.firstAsked, now), now }

// Hear notes that anything came.
func (c *Contact) Hear(now loop.Tick) { *c = Contact{HeardAt: now} }

func (c *Contact) owed(now loop.Tick) loop.Tick { return now - cmp.Or(c.firstAsked, now) }

// Late reports whether an answer is overdue.
func (c *Contact) Late(now loop.Tick) bool { return c.owed(now) > LateAfter }

// Suspect reports whether it has been overdue for so long that none is expected.
func (c *Contact) Suspect(now loop.Tick) bool { return c.owed(now) >= SuspectAfter }

// Missed reports whether it is late, and somebody still wants to hear from it.
func (c *Contact) Missed(now loop.Tick) bool { return c.Late(now) && now-c.lastAsked < SuspectAfter }

// Gone reports whether nothing has come for long, asked for or not.
func (c *Contact) Gone(now loop.Tick) bool { return c.HeardAt == 0 || now-c.HeardAt >= GoneAfter }

// Answers reports whether it is known to be there.
func (c *Contact) Answers(now loop.Tick) bool { return !c.Gone(now) && !c.Suspect(now) }
