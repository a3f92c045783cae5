// Package outage decides when calls to a service go wrong, and whom that hurts.
//
// [Step] is a pure function of one service's last [State] and one window's counts and facts. It changes neither, so a
// caller may keep the state of each open window, and run again from the earliest one that a late lease has changed.
// [Rank] works out what pages. journal/outages.md has the reasons and the measurements.
package outage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Count has some calls, and the part of them that went wrong.
type Count struct {
	Calls int64 `cbor:"1,keyasint,omitempty"`
	Bad   int64 `cbor:"2,keyasint,omitempty"`
}

func (c Count) plus(d Count) Count  { return Count{c.Calls + d.Calls, c.Bad + d.Bad} }
func (c Count) minus(d Count) Count { return Count{c.Calls - d.Calls, c.Bad - d.Bad} }
func (c Count) halved() Count       { return Count{c.Calls / 2, c.Bad / 2} }
func (c Count) share() float64      { return float64(c.Bad) / float64(max(c.Calls, 1)) }

// A Path is one way into a service.
type Path struct {
	Caller string
	// Via has the middleboxes between the caller and the service, in order, with a newline between each two.
	Via string
	// Region is the caller's, or empty outside regions.
	Region string
	// Relay means that the caller is a middlebox, and the calls are its relays. RelayPort is 0 unless
	// the service is a middlebox too, or routes lead to several of its ports.
	Relay     bool
	RelayPort uint16
}

// Compare gives the order of rows.
func (p Path) Compare(q Path) int {
	if p.Caller != q.Caller {
		return cmp.Compare(p.Caller, q.Caller)
	}
	if p == q {
		return 0
	}
	return cmp.Or(cmp.Compare(p.Region, q.Region), cmp.Compare(p.Via, q.Via),
		cmp.Compare(packed.Bit(p.Relay), packed.Bit(q.Relay)), cmp.Compare(p.RelayPort, q.RelayPort))
}

func (p Path) clone() Path {
	p.Caller, p.Via, p.Region = strings.Clone(p.Caller), strings.Clone(p.Via), strings.Clone(p.Region)
	return p
}

// A Row has some of a path's calls in one window. A path may have several.
type Row struct {
	Path
	Count
	// Port is where the bad calls went, or 0 if that is not known. Good calls need none.
	Port uint16
	// Released means that the calls went to addresses with no owner, which this service held last.
	Released bool
	// Parked means that the calls are under their last known owners, though the window has settled without them. So are some of those Behind, if ParkedBehind.
	Parked, ParkedBehind bool
	// RejectedAt is the virtual IP or proxy at which the bad calls failed, if they did not get as far as the service.
	RejectedAt string
	// RejectedPort is the one that they were for: the service's if a virtual IP's route names it, or else the one that was dialled. It is 0 if not known.
	RejectedPort uint16
	// Upstream stands for the one in which that proxy found no backend, if its log shows that.
	Upstream uint32
	// Declined means that the bad calls are errors of a middlebox that tried no backend, and was not seen to lack one.
	Declined bool

	// Behind is set if the row is a middlebox's relay. It has the calls that went into the
	// middlebox for this service, in order. The count is zero if no attempt to relay them was seen.
	Behind []Entry
	// Unwatched means that the middlebox made no flow, so that its own probe may have been missing.
	Unwatched bool
	// MayBeParked means that its relays may be under another name, until a lease source is back.
	MayBeParked bool
	// Rerouted counts the windows in which it has reached one other service, since it last reached this one.
	Rerouted int
}

// An Entry has a path's calls into a middlebox. They have no outcome of their own.
type Entry struct {
	_ struct{} `cbor:",toarray"`
	Path
	Calls int64
	// Onward has the middleboxes and services that they were for beyond this one, with a newline before each.
	Onward string
}

// A Signal is what one kind of source saw of a service.
type Signal struct {
	// Rows are in the order of their paths.
	Rows []Row
	// Samples may stand in their place, in the same order. Only a [Screen] takes such a signal.
	Samples []Sample
}

// A Watch says which sources were missing. Nothing records which calls a source would have reported, so one that
// went missing is taken to have reported those that stopped with it.
type Watch struct {
	// Missing has, for each source that was, the window from which it has been.
	Missing []hop.Window
	// Behind has the windows that sources which only trail have reached.
	Behind []hop.Window
	// Silent has those of the sources that send nothing at all, as sound ones may for a moment. One that loses some flows is only Missing.
	Silent []hop.Window
	// Blinded has those of the probes that say that they can't see, and of a restore.
	Blinded []hop.Window
	// Stopped is the latest window in which some probe may have stopped, or 0.
	Stopped hop.Window
	// Blind means that all probes were, and Ended that the last source is on record as ended or retired.
	Blind, Ended bool
	// Logs means that a log may have been read all the same.
	Logs bool
}

// of returns the watch of one kind of calls.
func (w Watch) of(kind Kind) Watch {
	if kind == Errors && w.Logs {
		w.Blind, w.Ended = false, false
	}
	return w
}

// A source's last progress may be missingBefore windows before its last call. A quiet caller's last call may be missingAfter before that.
const missingBefore, missingAfter = 12, 30

// missesSince reports whether a probe that last reported in a window may be missing.
func (w Watch) missesSince(last hop.Window) bool { return w.hides(last) || w.Stopped >= last }

// hides reports whether calls that were last seen in a window may have gone on unseen.
func (w Watch) hides(last hop.Window) bool {
	isNear := func(from hop.Window) bool { return last-missingBefore <= from && from <= last+missingAfter }
	return w.Blind || slices.ContainsFunc(w.Missing, isNear) || slices.ContainsFunc(w.Behind, isNear)
}

// hidesVictimsOf reports whether all calls of those who last failed in a window may be out of sight.
func (w Watch) hidesVictimsOf(last hop.Window) bool {
	return w.lacksReporterOf(last) || Watch{Missing: w.Blinded}.hides(last)
}

// lacksReporterOf reports whether a silent source may have reported the calls that were last seen in a window.
func (w Watch) lacksReporterOf(last hop.Window) bool {
	return slices.ContainsFunc(w.Silent, func(from hop.Window) bool { return last <= from && from <= last+missingAfter })
}

// lostOneSince reports whether a source is silent or blind that was not so before a window.
func (w Watch) lostOneSince(last hop.Window) bool {
	isLater := func(from hop.Window) bool { return from >= last }
	return slices.ContainsFunc(w.Silent, isLater) || slices.ContainsFunc(w.Blinded, isLater)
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
	At hop.Window
	// More is how many later windows it stands for too. They are empty, or are counted as one.
	More     hop.Window
	Finality Finality
	// Portless means that it may have flows of release 0.5.1 or earlier, which kept no ports.
	Portless bool
	// Unfinalized means that release 0.6.0 may judge it too, as in an upgrade or a rollback. That dates no outage again, and an id has the start.
	Unfinalized bool
	// Partial means that it has yet to end.
	Partial bool
	// A flow is bad if it failed. Refusals has the flows into the middleboxes that lead to the service.
	// A request is bad in Errors if it had an error, and in Slow if it was slow.
	Flows, Refusals, Errors, Slow Signal
	Watch
	// OpenPorts has the ports at which a flow was seen to succeed.
	OpenPorts []uint16
	// Unready means that the service had no ready workload, and NoAddress that it held no address.
	Unready, NoAddress bool
	// Dissolved means that no flow has ever got through to it, and that it has neither calls nor an address. So is a virtual IP's own name once that has backends again.
	Dissolved bool
	// Sends means that it made some flow, and Reaches that one of them got through.
	Sends, Reaches bool
	// Churning means that its addresses may be changing hands, so that calls to them may be another service's.
	Churning bool
}
