package outage

import "github.com/leasemap/leasemap/internal/base/hop"

// A Kind says how an outage's calls went wrong.
type Kind uint8

const (
	// FailedFlows were refused or had no answer.
	FailedFlows Kind = iota
	// ClosedPort flows failed at a port at which none had been seen to succeed.
	ClosedPort
	// Refused flows failed at a middlebox that would have relayed them to the service.
	Refused
	// Errors are requests that had one.
	Errors
	// Slow requests took too long.
	Slow
	// Unrelayed calls went into a middlebox, and none came out.
	Unrelayed
)

// An Ending says how an outage ended.
type Ending uint8

// Only good calls show that a service has Recovered. An outage whose calls or sources went away is NotSeenToRecover.
// One that has Shifted goes on as another, which is far worse, or as mild as that before it.
const (
	Ongoing Ending = iota
	Recovered
	NotSeenToRecover
	Shifted
)

// An Excuse is a recorded fact that would explain a relay's silence, or some errors, with nothing wrong.
type Excuse uint8

// Its callers left as the relay stopped, the middlebox's probe stopped, the relay had not been seen to keep up in every window,
// or it is a proxy's that has since reached another service. A surplus of lesser callers' calls is TurnedAway by a middlebox that serves others, as by a rate limit.
// LateRelays came after their windows were final, so only a question can find them.
const (
	NoExcuse Excuse = iota
	CallerLeft
	ProbeStopped
	SkipsWindows
	Rerouted
	TurnedAway
	LateRelays
)

// An Outage is an interval in which calls to one service went wrong more than their usual rate and chance would give.
// Outages of one service may overlap, but no path is in two of one signal at once.
type Outage struct {
	Kind   Kind
	Ending Ending
	// It covers the windows [Since, Until). Until is zero while it goes on.
	Since, Until hop.Window
	// Found is the window that showed it to have begun at Since, with no excuse if it has none. The windows before Closed showed its end, and Closed is zero until then.
	Found, Closed hop.Window
	// UnwatchedSince is set while it goes on and its sources are missing.
	UnwatchedSince hop.Window
	// Count has all of the service's calls of that signal in those windows.
	Count
	// Recent is how many calls the service had in the outage's latest watched stretch.
	Recent int64
	// Latest has the calls that were made in that stretch, and the members' bad ones, while it goes on. Recent may be that of an earlier one.
	Latest Count `cbor:",omitzero"`
	// MostHit is the greatest part of a window's calls that the members of all the service's outages have made, while it goes on. It is 0 if not known.
	MostHit float64 `cbor:",omitempty"`
	// Released means that some of the calls went to addresses that the service last held, and
	// Unready that it had no ready workload at some time.
	Released, Unready bool
	// Isolated means that none of the service's own flows got through, in the latest window with bad calls in which it made any. The first does not count.
	Isolated bool
	// Dark means that no call has got through to the ports at which it fails, in its latest window with bad calls.
	Dark bool
	// Untried means that it goes on only because its victims have not tried for over a minute, while its ports have answered others.
	Untried bool `cbor:",omitempty"`
	// RefusedReady counts the windows in which calls have been refused since it was last unready, until they are over a minute. UnreadyNow means that it was unready in the latest, while it goes on.
	RefusedReady int  `cbor:",omitempty"`
	UnreadyNow   bool `cbor:",omitempty"`
	// Worse is the window in which it last became far worse, or 0.
	Worse hop.Window
	// Began is its first rise to the share that pages, or that of an outage that has shifted into it, or 0.
	Began hop.Window `cbor:",omitempty"`
	// Fresh means that no window has ended since the first that showed it, or that late leases may well withdraw it, and Recovering that
	// it goes on only because its good calls have yet to last long enough.
	Fresh, Recovering bool
	// Grave means that it goes on, has had the share that pages while it was not fresh, and has not since been shown to have less.
	Grave bool `cbor:",omitempty"`
	// LastGrave is the latest window in which it had that share, fresh or not, or 0.
	LastGrave hop.Window `cbor:",omitempty"`
	// Held means that it was grave, and that no settled window has shown it to end. Good calls in open ones may be those of an address's next tenant.
	Held bool
	// Declined means that its errors are those of a middlebox that tried no backend.
	Declined bool
	// Excuse is set only if the kind is Unrelayed or Errors.
	Excuse Excuse
	// Cause is set by a Trace.
	Cause `cbor:"Cause,omitzero"`
	// Victims are in the order of their paths, and then of their times.
	Victims []Victim
}

// A Record is an outage of one service, as one region has judged it from the calls that it counted.
type Record struct {
	// Region is where the service's callees are, or empty outside regions. Each region's are judged apart.
	Service, Region string
	Outage
	// Many means that the service is many programs, as a range or a machine is. Its failed calls then explain nothing.
	Many bool
	// Coarse means that some of it was judged from counts by the hour.
	Coarse bool
	// Final means that it has ended, and that the windows which showed that are final. It then never changes.
	Final bool
}

// A Victim is a path that an outage hurt. Its times lie within the outage's.
type Victim struct {
	Path
	// Count has its calls in the windows [Since, Until). Until is zero while it has not been seen to recover from an ongoing outage.
	Since, Until hop.Window
	Count
	// Recent is its weight in the outage's latest stretch. For a relay it includes the calls that it did not attempt.
	Recent Count
	// Tried has the calls that it made, if they are fewer than its weight.
	Tried Count `cbor:",omitzero"`
	// LastBad is the latest window in which its calls went wrong, until it or its relay has left the outage. It is 0 if not known.
	LastBad hop.Window `cbor:",omitempty"`
	// Ports has, in order, up to maxPorts of those at which it has had bad calls: the latest while it goes on, and no strays' beside others. It also has those that rejected calls were for.
	Ports []uint16
	// RejectedAt is the latest virtual IP or proxy at which its calls have failed, if any has.
	RejectedAt string
	// Behind means that only its middlebox's relays were seen to go wrong, so it has no bad calls of its own.
	Behind bool
	// Onward is as in its latest entries. It has its relay's RelayPort.
	Onward string
	// Released means that some of its own calls went to addresses that the service last held.
	Released bool
	// Served means that it is a relay whose middlebox's log shows no more errors than usual. Its failures are then
	// health checks, or attempts that were made again, and only the callers with more logged errors than usual are behind it.
	Served bool
	// Upstream is that of the calls that failed at RejectedAt. Each of its services has those same calls.
	Upstream uint32 `cbor:",omitempty"`
}
