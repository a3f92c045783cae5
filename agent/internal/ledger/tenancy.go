package ledger

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A tenancy is one workload's stay at one address: what is known of it, and what the
// cluster has been told.
//
// The workload may have held the address in [Earliest, Latest), which keeps others from
// owning it then. It lays claim to [From, Until), which lies within that. The two are the
// same at an end that the scheduler has dated, and cover the whole of its rounded second.
// They differ at an end that was only noticed, by the time between two snapshots.
type tenancy struct {
	Workload string `json:"workload"`
	Owner
	Name  string `json:"name,omitempty"`
	Node  string `json:"node,omitempty"`
	Basis Basis  `json:"basis,omitempty"`
	// Machine is the holder's. Doubtful is true if the holder is unreachable, or its end undated.
	Machine  bool `json:"machine,omitempty"`
	Doubtful bool `json:"doubtful,omitempty"`
	// Displaced says that another source has taken the address over. Its acquires are then not sent, until it is vacant.
	Displaced bool `json:"displaced,omitempty"`
	// Listed is true while the scheduler lists the address for the workload, which it
	// may do long after the tenancy's end.
	Listed bool `json:"listed,omitempty"`
	// round has the low bits of the last one in which it was listed.
	round uint16
	// Trusted is the last time at which it was known and reachable, once it is not.
	Trusted hop.Time `json:"trusted,omitempty"`
	// Fell is the last time at which a machine's Basis was known to be Assigned, once it is not.
	Fell hop.Time `json:"fell,omitempty"`
	// Version and Selector are those of the holder's Front.
	Version  uint64 `json:"version,omitempty"`
	Selector uint64 `json:"selector,omitempty"`
	// yielded is when it last gave way to another source, by a release that is not on record.
	yielded hop.Time
	// tookBack is the time of its last acquire of an address that another source had left.
	tookBack hop.Time
	// Rivalled is a time from which another source has claimed the address too, by the map's answers.
	Rivalled hop.Time `json:"rivalled,omitempty"`

	// Started is the latest Holder.Started with which it was listed.
	Started hop.Time `json:"started,omitempty"`
	// Proven is the last time at which it is known to have run here. A run that
	// began later may have had another address.
	Proven   hop.Time `json:"proven,omitempty"`
	Earliest hop.Time `json:"earliest"`
	From     hop.Time `json:"from"`
	// Until and Latest are hop.Forever while it lasts, and only ever move back.
	Until  hop.Time `json:"until"`
	Latest hop.Time `json:"latest"`
	// Shade is a time in which a stray may have had the address.
	Shade Span `json:"shade,omitzero"`

	// Acquires and Releases are the times of the events that were made for it.
	Acquires []hop.Time `json:"acquires,omitempty"`
	Releases []hop.Time `json:"releases,omitempty"`
}

func (t *tenancy) lasts() bool { return t.Until == hop.Forever }

func (t *tenancy) claims(at hop.Time) bool { return t.From <= at && at < t.Until && !t.shaded(at) }

func (t *tenancy) acquire() api.Event {
	return api.Event{
		Kind: api.Acquire, Workload: t.Workload, Service: t.Service, Role: t.Role, Name: t.Name, Node: t.Node, UntilReleased: t.Basis != Heard,
	}
}

func (t *tenancy) release() api.Event { return api.Event{Kind: api.Release, Workload: t.Workload} }

// hosts reports whether t is the machine that other runs on.
func (t *tenancy) hosts(other *tenancy) bool { return t.Machine && t.Node == other.Node }

// succeeded returns when rival took the address over from t, if its arrival shows that t had
// gone. A scheduler lists an address until it hears of the workload's end, which from a dead
// machine is never. But two workloads that are both heard from may both be alive, unless they
// are of different services on one machine, which hands no address out twice.
func (t *tenancy) succeeded(rival *tenancy) (at hop.Time, ok bool) {
	if at = rival.Started; rival.Machine {
		at = rival.From
	}
	return at, (t.Doubtful || t.leftBy(rival, at)) && !t.Machine && !rival.hosts(t) && at > cmp.Or(t.Started, t.From)
}

// leftBy reports whether t can't have been alive beside a rival that came at a time.
func (t *tenancy) leftBy(rival *tenancy, at hop.Time) bool {
	return t.Until <= at.Add(Rounding) || t.Node == rival.Node && t.Owner != rival.Owner
}

// isPast reports whether t can have no bearing on any time from complete on.
func (t *tenancy) isPast(complete hop.Time) bool {
	recent := func(at hop.Time) bool { return at >= complete }
	return !t.Listed && t.Latest < complete && !slices.ContainsFunc(t.Acquires, recent) && !slices.ContainsFunc(t.Releases, recent)
}

// tenancies are those of one address, oldest record first.
type tenancies []*tenancy

// listed returns the workload's tenancy that the scheduler still lists, or nil.
func (ts tenancies) listed(workload string) *tenancy {
	for _, t := range ts {
		if t.Listed && t.Workload == workload {
			return t
		}
	}
	return nil
}

// claims returns the tenancies that should be leased the address at a time: its owner, or
// several that claim it at once, or none.
func (ts tenancies) claims(at hop.Time) (claims tenancies) {
	for _, t := range slices.Backward(ts) {
		switch {
		case !t.claims(at):
		case !ts.contest(t, at):
			return tenancies{t}
		case !slices.ContainsFunc(claims, func(other *tenancy) bool { return other.Workload == t.Workload }):
			claims = append(claims, t)
		}
	}
	if len(claims) < 2 {
		return nil
	}
	return claims
}

// contest reports whether a workload of another service may have held t's address at a time,
// on grounds that are as good. One that only may have arrived by then had not, if t ran on.
func (ts tenancies) contest(t *tenancy, at hop.Time) bool {
	ran := t.From.Add(Rounding) <= at && at <= t.Proven
	basis := t.Basis
	if at < t.Fell {
		basis = Assigned
	}
	return slices.ContainsFunc(ts, func(rival *tenancy) bool {
		agrees := rival.Workload == t.Workload || rival.Owner == t.Owner || rival.hosts(t)
		return !agrees && rival.Basis <= basis && rival.Earliest <= at && at < rival.Latest && (!ran || at >= rival.From)
	})
}

// leased returns the tenancies that hold the address at a time by the events made so
// far, as the cluster works it out.
func (ts tenancies) leased(at hop.Time) (holding tenancies) {
	var newest hop.Time
	for _, t := range ts {
		for _, acquired := range t.Acquires {
			if acquired <= at {
				newest = max(newest, acquired)
			}
		}
	}
	for _, t := range ts {
		if slices.Contains(t.Acquires, newest) && !ts.released(t.Workload, newest, at) {
			holding = append(holding, t)
		}
	}
	return holding
}

// released reports whether the workload has a release in [from, to].
func (ts tenancies) released(workload string, from, to hop.Time) bool {
	within := func(at hop.Time) bool { return from <= at && at <= to }
	return slices.ContainsFunc(ts, func(t *tenancy) bool { return t.Workload == workload && slices.ContainsFunc(t.Releases, within) })
}

// next returns the first time after at when claims or leased may change, or hop.Forever.
func (ts tenancies) next(at hop.Time) hop.Time {
	next := hop.Forever
	consider := func(times ...hop.Time) {
		for _, t := range times {
			if t > at {
				next = min(next, t)
			}
		}
	}
	for _, t := range ts {
		consider(t.Earliest, t.From, t.Until, t.Latest)
		if len(ts) > 1 || t.Shade.Until > at {
			consider(t.Shade.From, t.Shade.Until)
			consider(t.From.Add(Rounding), t.Proven+1)
		}
		if t.Fell > at && ts.contest(t, t.Fell) {
			consider(t.Fell)
		}
		consider(t.Acquires...)
		consider(t.Releases...)
	}
	return next
}
