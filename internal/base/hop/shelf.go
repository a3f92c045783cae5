package hop

// A Shelf says where a shard keeps some rows. Those of every shelf are in the totals. Stored data has these numbers.
type Shelf uint8

const (
	// Main rows never change once their window has closed.
	Main Shelf = iota
	// Parked rows count the records in a flow log's parked ledger, under their last known owners.
	// They confirm nothing, and are taken back when their lease sources return.
	Parked
	// Added rows count records with fixed owners that came, or came back, after their window had closed
	// with parked records. They are positive, and join the Main rows as the window becomes final.
	Added

	shelves
)

// A Cap keeps a watermark from being published beyond a time. The zero Cap is none.
type Cap Time

// CapAt returns the cap at the window that holds t, or none for Forever.
func CapAt(t Time) Cap {
	if t == Forever {
		return 0
	}
	return Cap(max(t.Floor(), 1))
}

// CapBelow returns the cap that turns a watermark into a published one, which is no later.
func CapBelow(watermark, published Time) Cap {
	if published >= watermark {
		return 0
	}
	return CapAt(published)
}

// On returns as much of a watermark as the cap allows.
func (c Cap) On(t Time) Time {
	if c == 0 {
		return t
	}
	return min(t, Time(c).Floor())
}

// And returns the lower of two caps.
func (c Cap) And(other Cap) Cap { return CapAt(c.On(other.On(Forever))) }

// Caps turn the settled and the closed time into what is published. Inside, windows settle and close without the
// lease sources that were passed over. Outside, those that such a source can still change stay open.
type Caps struct {
	_ struct{} `cbor:",toarray"`
	// No record before Settled is parked, or will be. None before Closed will be added to any shelf.
	Settled, Closed Cap
}

// And returns the lower of each.
func (c Caps) And(other Caps) Caps {
	return Caps{Settled: c.Settled.And(other.Settled), Closed: c.Closed.And(other.Closed)}
}

// On returns the published form of the settled and the final watermark.
func (c Caps) On(settled, final Time) (Time, Time) {
	return c.Settled.On(settled), c.Settled.And(c.Closed).On(final)
}
