package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// silentWithin is how long a machine may be dead before it is said to be unreachable. Kubernetes waits 40 to 50 s.
const silentWithin = time.Minute

// A tenancy is one workload's stay at one address: what is known of it, and what the
// map is told.
//
// The workload may have held the address in [Earliest, Latest), which keeps others from
// owning it then. It surely held it in [From, Until), which lies within that. The two are the
// same at an end that the scheduler has dated, and cover the whole of its rounded second.
// They differ at an end that was only noticed, by the time between two snapshots.
type tenancy struct {
	Workload string `json:"workload"`
	Owner
	Name  string     `json:"name,omitempty"`
	Node  string     `json:"node,omitempty"`
	Tags  SharedTags `json:"tags,omitzero"`
	Basis Basis      `json:"basis,omitempty"`
	// Machine and Unreachable are the holder's. Doubtful is true if the holder is unreachable, or its end undated.
	Machine     bool `json:"machine,omitempty"`
	Unreachable bool `json:"unreachable,omitempty"`
	Doubtful    bool `json:"doubtful,omitempty"`
	// Listed is true while the scheduler lists the address for the workload, which it
	// may do long after the tenancy's end.
	Listed bool `json:"listed,omitempty"`
	// round has the low bits of the last one in which it was listed.
	round uint16
	// Trusted is the last time at which it was known and reachable, once it is not.
	Trusted hop.Time `json:"trusted,omitempty"`
	// Version and Selector are those of the holder's VirtualIP.
	Version  uint64 `json:"version,omitempty"`
	Selector uint64 `json:"selector,omitempty"`
	// Since is the earliest that the stay may have begun, by which the map orders it among other sources' claims.
	// A tenancy that only continues another has that one's. It is 0 if a lost state had it.
	Since hop.Time `json:"since,omitempty"`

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

	// Former has, in order, the tags that it has had before those of now, as far as any claim may yet be revised.
	Former []formerTags `json:"former,omitempty"`

	Claims []claim `json:"claims,omitempty"`
}

func (t *tenancy) lasts() bool { return t.Until == hop.Forever }

func (t *tenancy) sure(at hop.Time) bool { return Span{t.From, t.Until}.has(at) && !t.shaded(at) }

func (t *tenancy) possible(at hop.Time) bool { return Span{t.Earliest, t.Latest}.has(at) }

// extent returns a time outside which t neither claims nor contests anything.
func (t *tenancy) extent() Span { return Span{min(t.Earliest, t.From), max(t.Until, t.Latest)} }

// basis returns t's at a time. A machine that has stopped reporting was assigned its addresses until then.
func (t *tenancy) basis(at hop.Time) Basis {
	if t.Machine && t.Basis == Heard && at < t.Trusted {
		return Assigned
	}
	return t.Basis
}

// yields returns what t does at a time about another source's later claim. What is unreachable does not
// come back when that claim ends: it was most likely replaced.
func (t *tenancy) yields(at hop.Time) api.Yield {
	switch {
	case t.Unreachable && at >= t.Trusted:
		return api.YieldForGood
	case t.basis(at) == Heard:
		return api.YieldMeanwhile
	}
	return ""
}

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

// disprovedBy reports whether rival, which was assigned the address, shows that t was wrongly presumed to hold it. A workload
// may follow one whose end is yet to be reported, so an earlier rival must be known to have outlasted its start.
func (t *tenancy) disprovedBy(rival *tenancy) bool {
	if t.Machine || rival.Earliest >= t.Earliest {
		return true
	}
	return !rival.lasts() && !rival.Doubtful && rival.Until > t.From.Add(Rounding)
}

// leftBy reports whether t can't have been alive beside a rival that came at a time.
func (t *tenancy) leftBy(rival *tenancy, at hop.Time) bool {
	return t.Until <= at.Add(Rounding) || t.Node == rival.Node && t.Owner != rival.Owner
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

// meeting returns those whose extent meets a time.
func (ts tenancies) meeting(s Span) (near tenancies) {
	if s.isEmpty() {
		return nil
	}
	for _, t := range ts {
		if t.extent().meets(s) {
			near = append(near, t)
		}
	}
	return near
}

// owner returns the tenancy that surely has the address at a time, or nil.
func (ts tenancies) owner(at hop.Time) *tenancy {
	for _, t := range slices.Backward(ts) {
		if t.sure(at) && !ts.contest(t, at) {
			return t
		}
	}
	return nil
}

// claimOf returns t's claim for a time in which no tenancy changes. The owner is sure, and the others claim
// nothing. If there is no owner, each that may have had the address is possible, which keeps ranges off it.
func (ts tenancies) claimOf(t *tenancy, s Span) claim {
	switch owner := ts.owner(s.From); {
	case owner == t:
		return claim{Sure: s, Possible: s, Yields: t.yields(s.From), labelling: ts.labellingOf(t, s.From)}
	case owner == nil && t.possible(s.From):
		return claim{Possible: s, Yields: t.yields(s.From), labelling: t.labellingAt(s.From)}
	}
	return claim{}
}

// contest reports whether a workload of another service may have held t's address at a time,
// on grounds that are as good. Any are, for one that came as t's machine fell silent or later.
func (ts tenancies) contest(t *tenancy, at hop.Time) bool {
	return slices.ContainsFunc(ts, func(rival *tenancy) bool {
		agrees := rival.Workload == t.Workload || rival.Owner == t.Owner || rival.hosts(t)
		asGood := rival.Basis <= t.basis(at) || t.Unreachable && rival.Since > max(t.Since, t.Trusted.Add(-silentWithin))
		return !agrees && asGood && t.mayHaveLostTo(rival, at)
	})
}

// mayHaveLostTo reports whether rival may have held t's address at a time. One that only may have arrived by then had not, if t ran on.
func (t *tenancy) mayHaveLostTo(rival *tenancy, at hop.Time) bool {
	ran := t.From.Add(Rounding) <= at && at <= t.Proven
	return rival.possible(at) && (!ran || at >= rival.From)
}

// next returns the first time after at when a claim may change, or hop.Forever.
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
		consider(t.Earliest, t.From, t.Until, t.Latest, t.Trusted)
		for _, f := range t.Former {
			consider(f.Until)
		}
		if len(ts) > 1 || t.Shade.Until > at {
			consider(t.Shade.From, t.Shade.Until)
			consider(t.From.Add(Rounding), t.Proven+1)
		}
	}
	return next
}
