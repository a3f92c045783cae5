// Package outage decides when calls to a service go wrong, and whom that hurts.
//
// [Step] is a pure function of one service's last [State] and one window's counts and facts. It changes neither, so a
// caller may keep the state of each open window, and run again from the earliest one that a late lease has changed.
// [Rank] works out what pages. journal/outages.md has the reasons and the measurements.
package outage

import (
	"cmp"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Count has some calls, and the part of them that went wrong.
type Count struct{ Calls, Bad int64 }

func (c Count) plus(d Count) Count  { return Count{c.Calls + d.Calls, c.Bad + d.Bad} }
func (c Count) minus(d Count) Count { return Count{c.Calls - d.Calls, c.Bad - d.Bad} }
func (c Count) share() float64      { return float64(c.Bad) / float64(max(c.Calls, 1)) }

// A Path is one way into a service.
type Path struct {
	Caller string
	// Via has the middleboxes between the caller and the service, in order, with a newline between each two.
	Via string
	// Region is the caller's, or empty outside regions.
	Region string
	// Relay means that the caller is a middlebox, and the calls are its relays.
	Relay bool
}

// Compare gives the order of rows.
func (p Path) Compare(q Path) int {
	if p.Caller != q.Caller {
		return cmp.Compare(p.Caller, q.Caller)
	}
	if p == q {
		return 0
	}
	order := cmp.Or(cmp.Compare(p.Via, q.Via), cmp.Compare(p.Region, q.Region))
	if order == 0 && q.Relay {
		return -1
	}
	return cmp.Or(order, 1)
}

// A Row has some of a path's calls in one window. A path may have several.
type Row struct {
	Path
	Count
	// Port is where the bad calls went, or 0 if that is not known. Good calls need none.
	Port uint16
	// Released means that the calls went to addresses with no owner, which this service held last.
	Released bool
	// RejectedAt is the front or proxy at which the bad calls failed, if they did not get as far as the service.
	RejectedAt string

	// Behind is set if the row is a middlebox's relay. It has the calls that went into the
	// middlebox for this service, in order. The count is zero if no attempt to relay them was seen.
	Behind []Entry
	// Unwatched means that the middlebox's own probe was missing.
	Unwatched bool
}

// An Entry has a path's calls into a middlebox. They have no outcome of their own.
type Entry struct {
	Path
	Calls int64
}

// A Signal is what one kind of source saw of a service.
type Signal struct {
	// Rows are in the order of their paths.
	Rows []Row
	// Unwatched means that a source that had reported calls to the service was missing, and Ended that all such have ended or been retired.
	Unwatched, Ended bool
}

// A Finality says what may still change in a window.
type Finality uint8

// Owners may change in an Open window, more calls may come to a Settled one, and a Final one never changes.
const (
	Open Finality = iota
	Settled
	Final
)

// A Window has all that is known of one service in one window.
type Window struct {
	At       hop.Window
	Finality Finality
	// A flow is bad if it failed. A request is bad in Errors if it had an error, and in Slow if it was slow.
	Flows, Errors, Slow Signal
	// OpenPorts has the ports at which a flow was seen to succeed.
	OpenPorts []uint16
	// Unready means that the service had no ready workload, and NoAddress that it held no address.
	Unready, NoAddress bool
	// Churning means that its addresses may be changing hands, so that calls to them may be another service's.
	Churning bool
}
