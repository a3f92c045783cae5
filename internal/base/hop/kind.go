package hop

// A Kind says which records some rows count. Every kind is joined, moved, stored and sealed
// alike, and rows of different kinds never add up. Only those of Flow are in totals.
// Stored data has these numbers.
type Kind uint8

const (
	// Flow rows count calls, each once.
	Flow Kind = iota
	// Witness rows count the sightings that a probe left to another to report.
	Witness
	// Undirected rows count the sightings that don't show which end called, once in each direction.
	Undirected
	// Translated rows count the calls that are reported elsewhere, as they looked after source NAT.
	Translated
	// Request rows count the lines of a middlebox's access log, from client to backend, and
	// their errors as failed. A line with no backend goes to the middlebox.
	Request

	kinds
)

// Known reports whether this release has the kind.
func (k Kind) Known() bool { return k < kinds }

// NeedsMatch reports whether a row of the kind shows only a possible call. Such a row is
// dropped if its window has a row on the same hop of Flow or Translated.
func (k Kind) NeedsMatch() bool { return k == Witness || k == Undirected }
