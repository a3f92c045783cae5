package api

// MaxThrough is how often a question may have the parameter through.
const MaxThrough = 100

// Stops says where paths ended though there were callers beyond. The parameter through follows them.
type Stops struct {
	// StoppedAt has ranges first and machines last. TotalStoppedAt counts them before the limit.
	StoppedAt      []Stop `json:"stopped_at,omitempty"`
	TotalStoppedAt int    `json:"total_stopped_at,omitempty"`
}

// A Stop is a name for many programs, so that its callers need not depend on what it calls.
type Stop struct {
	Service string   `json:"service"`
	Kind    StopKind `json:"kind"`
}

// A StopKind says why a name is many programs.
type StopKind string

// A range is a service that a lease gave a prefix in the time asked about, and a node is a machine's own addresses.
const (
	StopRange        StopKind = "range"
	StopNode         StopKind = "node"
	StopUnattributed StopKind = "unattributed"
)
