package client

import (
	"time"

	"github.com/leasemap/leasemap/api"
)

// A Fate says what became of a batch.
type Fate string

// The fates.
const (
	Saved     Fate = Fate(api.Saved)     // Acknowledged: it counts once.
	Duplicate Fate = Fate(api.Duplicate) // Acknowledged by an earlier attempt: it counts once.
	Late      Fate = Fate(api.Late)      // Some flows are in the late ledger. See Outcome.ClosedBefore.
	Refused   Fate = "refused"           // Nothing was saved.
	Unknown   Fate = "unknown"           // It counts whole or not at all. Sending it again is safe.
)

// Acknowledged reports whether the whole batch counts in its windows' totals.
func (f Fate) Acknowledged() bool { return f == Saved || f == Duplicate }

// Stored reports whether the cluster surely holds the batch.
func (f Fate) Stored() bool { return f.Acknowledged() || f == Late }

// An Outcome is the end of the attempts to send one batch.
type Outcome struct {
	Fate Fate
	// Err says why the batch was not stored. A refusal by the cluster is an [*api.Error].
	Err error
	// Attempts counts the tries, and Overloads those of them answered with 429.
	Attempts, Overloads int
	// ClosedBefore goes with Late. The batch's flows from before it are in the late
	// ledger, apart from their windows' totals, and the others count once.
	ClosedBefore time.Time
}

func overloaded(err error) bool { return api.CodeOf(err) == api.CodeOverloaded }

// aboutContent reports whether the cluster refused a batch for what it holds, so
// that other batches may still get through.
func aboutContent(err error) bool {
	switch api.CodeOf(err) {
	case api.CodeInvalid, api.CodeTooLarge, api.CodeConflict, api.CodeFutureTime, api.CodeExpired:
		return true
	}
	return false
}
