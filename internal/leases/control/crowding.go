package control

import "time"

// A Crowding says which kind of request a node has refused for want of memory for its body.
// No log sees those, but they are an outage for their senders all the same.
type Crowding uint8

// The kinds.
const (
	CrowdedFlows Crowding = iota + 1
	CrowdedLeases
)

// CrowdingEvery is how often a node reports refusals that go on.
const CrowdingEvery = refusalGap / 2

// EncodeCrowding returns the entry that reports them.
func EncodeCrowding(kind Crowding) []byte { return entry{Crowding: kind}.encode() }

// A pause follows refusals, and lasts as long again as they did.
type pause struct{ RefusedAt, PausedUntil time.Duration }

func (p pause) extended(now, limit time.Duration) pause {
	lasted := min(now-p.RefusedAt, refusalGap)
	if now >= p.PausedUntil {
		lasted = refusalGap / 2
	}
	return pause{now, min(max(p.PausedUntil, now)+2*lasted, now+limit)}
}

// crowding has the pauses of closing and of all inferred lease progress, since the senders are not known.
type crowding struct{ Flows, Leases pause }

func (c *core) crowd(kind Crowding) {
	p := &c.Crowding.Flows
	if kind == CrowdedLeases {
		p = &c.Crowding.Leases
	}
	*p = p.extended(c.Uptime, c.Settings.OutagePause)
	p.PausedUntil = max(p.PausedUntil, c.Uptime+2*refusalGap) // A refused sender may take seconds to send its body again.
}

func (p pause) holds(now time.Duration) bool { return now < p.PausedUntil }
