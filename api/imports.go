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
}
