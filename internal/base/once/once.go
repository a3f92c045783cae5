// Package once makes an operator's admin command take effect at most once, and only on the state that
// its sender saw. Copies of an admin command may reach a log at any time, as from a node that was paused.
//
// The sender first has the log make an IdempotencyKey, in an entry that changes nothing. Every copy of the
// admin command carries that idempotency key, and the log's Record decides whether the copy is carried out.
package once

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// maxRecords bounds a Record. An admin command is refused if more than this many came since its idempotency key.
const maxRecords = 128

// An IdempotencyKey names one admin command, and what its sender saw.
type IdempotencyKey struct {
	// Index is that of the entry that made the idempotency key.
	Index uint64
	// Expires is by the cluster's clock.
	Expires hop.Time `cbor:",omitempty"`
	// Source is set for an admin command about a source that the log knew.
	Source Standing `cbor:",omitzero"`
	// Refusal, if set, is why the node that took this copy refuses it. The log records that,
	// so that no other copy is carried out after the sender has been told no.
	Refusal *api.Error `cbor:",omitempty"`
}

// A Record has a log's newest admin commands. It is immutable.
type Record struct {
	Records []record `cbor:",omitempty"`
	// Forgotten is the index of the newest admin command that is no longer among them.
	Forgotten uint64 `cbor:",omitempty"`
}

type record struct {
	_             struct{} `cbor:",toarray"`
	Ticket, Index uint64
	Subject       string
	Refusal       *api.Error
}

// An Entry is one copy of an admin command, as its log applies it.
type Entry struct {
	// Ticket is nil in the entries of earlier releases, which are always carried out.
	Ticket *IdempotencyKey
	Index  uint64
	// Clock is the log's reading of the cluster's clock, or 0 if it keeps none.
	Clock hop.Time
	// Subject says what the admin command is about, such as "node a".
	Subject string
}

// Once calls carryOut if e is the first copy of its admin command, and is still in time. It returns
// the record that follows, and the admin command's outcome, which is the same for every copy.
func (b Record) Once(e Entry, carryOut func() *api.Error) (Record, *api.Error) {
	t := e.Ticket
	if t == nil {
		return b, carryOut()
	}
	if i := slices.IndexFunc(b.Records, func(r record) bool { return r.Ticket == t.Index }); i >= 0 {
		return b, b.Records[i].Refusal
	}
	overtakes := func(r record) bool { return r.Subject == e.Subject && r.Index > t.Index && r.Refusal == nil }
	refusal := t.Refusal
	switch {
	case t.Index >= e.Index:
		return b, api.Errorf(api.CodeInvalid, "the ticket is not this cluster's")
	case t.Index < b.Forgotten:
		return b, api.Errorf(api.CodeConflict, "the ticket is too old to tell whether its order was carried out; look at %s", e.Subject)
	case slices.ContainsFunc(b.Records, overtakes):
		refusal = api.Errorf(api.CodeConflict, "another order about %s came first, so this one was not carried out", e.Subject)
	case refusal != nil:
	case e.Clock > t.Expires:
		refusal = ErrExpired
	default:
		refusal = carryOut()
	}
	if len(b.Records) >= maxRecords {
		b.Forgotten, b.Records = b.Records[0].Index, b.Records[1:]
	}
	b.Records = append(slices.Clip(b.Records), record{Ticket: t.Index, Index: e.Index, Subject: e.Subject, Refusal: refusal})
	return b, refusal
}

// Life is how long an idempotency key lasts.
const Life = 30 * time.Second

// ErrExpired refuses an admin command whose idempotency key has outlasted Life.
var ErrExpired = api.Errorf(api.CodeConflict, "the order's ticket is over %v old, so it was not carried out; give the order again", Life)
