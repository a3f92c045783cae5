package api

import "time"

// An import's own sources have names that start with ImportPrefix, and its flows have the run
// ImportRun. It is finished by being run again, however much later. So its flow sources are awaited
// until they end or are retired, and running it again takes up those that were retired.
const (
	ImportPrefix = "import-"
	ImportRun    = "file"
)

// ImportsPath answers a GET with an [ImportsAnswer].
const ImportsPath = "/v1/imports"

// ImportsAnswer tells an import what earlier ones have sent.
type ImportsAnswer struct {
	// Sources names the flow sources of the imports that the cluster remembers, and the lease
	// sources of those that are unfinished.
	Sources []string `json:"sources"`
	// A batch with a flow from before ExpiredBefore is refused.
	ExpiredBefore time.Time `json:"expired_before"`
	// A flow from before FinalBefore adds to no total.
	FinalBefore time.Time `json:"final_before"`
	// Stored has, by name, those of the sources that have had flows saved.
	Stored map[string]FlowTimes `json:"stored,omitempty"`
}

// FlowTimes bound the flows of an import's source.
type FlowTimes struct {
	// From is the start of its file's first window.
	From time.Time `json:"from"`
	// Newest is the time of its latest flow.
	Newest time.Time `json:"newest"`
}
