package hop

// A Grade divides the rows of Request, so that each request is in one. The zero Grade has the whole replies in access logs,
// which are most. Stored data has these numbers.
type Grade uint8

const (
	// Interrupted is set for a request that either end may have broken off.
	Interrupted Grade = 14
	// Sampled is set for spans, which may be only some of their path's calls.
	Sampled Grade = 16
)

// IsSampled reports whether the requests are spans.
func (g Grade) IsSampled() bool { return g&Sampled != 0 }
