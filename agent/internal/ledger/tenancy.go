package ledger

import (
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
	// Listed is true while the scheduler lists the address for the workload, which it
	// may do long after the tenancy's end.
	Listed bool `json:"listed,omitempty"`
	// round is the last one in which it was listed.
	round uint32

	// Started is the latest Holder.Started with which it was listed.
	Started  hop.Time `json:"started,omitempty"`
	Earliest hop.Time `json:"earliest"`
	From     hop.Time `json:"from"`
	// Until and Latest are hop.Forever while it lasts, and only ever move back.
	Until  hop.Time `json:"until"`
	Latest hop.Time `json:"latest"`

	// Acquires and Releases are the times of the events that were made for it.
	Acquires []hop.Time `json:"acquires,omitempty"`
	Releases []hop.Time `json:"releases,omitempty"`
}

func (t *tenancy) lasts() bool { return t.Until == hop.Forever }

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

// owner returns the tenancy that should own the address at a time, or nil.
func (ts tenancies) owner(at hop.Time) *tenancy {
	for _, t := range ts {
		if t.From <= at && at < t.Until && !ts.contest(t, at) {
			return t
		}
	}
	return nil
}

// contest reports whether another workload may have held t's address at a time, on
// grounds that are as good. Two that name one service agree, unless the workload matters.
func (ts tenancies) contest(t *tenancy, at hop.Time) bool {
	return slices.ContainsFunc(ts, func(rival *tenancy) bool {
		agrees := rival.Workload == t.Workload || rival.Owner == t.Owner && (rival.Basis == Heard || rival.Service == api.Unattributed)
		return !agrees && rival.Basis <= t.Basis && rival.Earliest <= at && at < rival.Latest
	})
}

// leased returns the tenancy that owns the address at a time by the events made so
// far, as the cluster works it out, or nil.
func (ts tenancies) leased(at hop.Time) *tenancy {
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
			return t
		}
	}
	return nil
}

// released reports whether the workload has a release in [from, to].
func (ts tenancies) released(workload string, from, to hop.Time) bool {
	within := func(at hop.Time) bool { return from <= at && at <= to }
	return slices.ContainsFunc(ts, func(t *tenancy) bool { return t.Workload == workload && slices.ContainsFunc(t.Releases, within) })
}

// next returns the first time after at when owner or leased may change, or hop.Forever.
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
		consider(t.Acquires...)
		consider(t.Releases...)
	}
	return next
}
