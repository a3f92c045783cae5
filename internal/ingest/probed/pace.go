package probed

import "time"

const (
	// MinEvery is the time between a probe's queries in a small fleet, where its progress waits
	// for them. Answers warn of a probe that is 20 s behind.
	MinEvery = 10 * time.Second
	// MaxEvery is under the time for which an idle stream or HTTP connection is kept.
	MaxEvery = 80 * time.Second
	// fleetQueries is how many queries a whole fleet makes in a second. Each costs a node
	// about a tenth of a millisecond.
	fleetQueries = 250
	// Slack is how much longer than the time between queries a call may take to be judged.
	Slack = 20 * time.Second
)

// Round returns the time between a node's readings of all machines, for a time between queries.
// Probes that call or forward a published port speak that often too.
func Round(every time.Duration) time.Duration { return max(2*time.Second, every/8) }

// Every returns the time between a probe's queries. Windows wait for those, so it is short enough
// not to delay one that would otherwise be final after finalAfter.
func Every(probes int, finalAfter time.Duration) time.Duration {
	return max(MinEvery, min(time.Duration(probes)*time.Second/fleetQueries, finalAfter-Slack, MaxEvery))
}
