package report

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// Use says whether a service is called.
type Use int

// Their values are the exit codes of leasemap unused.
const (
	Unused Use = iota
	Used
	MayBeUsed
)

// HasSignOfUse reports whether an answer has a caller in its range, however doubtful.
func HasSignOfUse(a *api.EdgesAnswer) bool {
	return a.Total+len(a.Relays)+len(a.Late)+a.TotalPossible+a.TotalFailing > 0
}

// MayHideUse reports whether an answer has a warning, other than the one that every empty live list has.
func MayHideUse(a *api.EdgesAnswer) bool {
	return slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code != api.WarnLeasesPending })
}

// UseOf returns what an answer about a service's callers shows, and why.
func UseOf(a *api.EdgesAnswer) (Use, string) {
	rejected := slices.ContainsFunc(a.Failing, func(f api.Failing) bool { return f.Confirmed && !f.Uncertain })
	relayed := slices.ContainsFunc(a.Relays, func(r api.Relay) bool { return r.Confirmed })
	switch {
	case a.Total > a.Unconfirmed || rejected || relayed || len(a.Late) > 0:
		return Used, "it has a caller"
	case HasSignOfUse(a):
		return MayBeUsed, "it has an unconfirmed or possible caller"
	case slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnUnknownService }):
		return MayBeUsed, "no lease names it"
	case !a.IsFinal() && !MayHideUse(a):
		return MayBeUsed, "the range is not final"
	case len(a.Warnings) > 0 || a.WatchedSeconds == 0 || slices.ContainsFunc(a.Windows, func(w api.Window) bool { return w.Unwatched || len(w.Notices) > 0 }):
		return MayBeUsed, "a warning says that a caller could be hidden"
	}
	return Unused, "nothing called it, and the whole range is final and was watched"
}

// Use prints a verdict under a service's callers.
func (p *Page) Use(service string, use Use, why string) {
	p.heading([...]tone{strong, alarm, notice}[use], "%s %s: %s.", service, [...]string{"is UNUSED", "is IN USE", "MAY BE in use"}[use], why)
}

// Harmless tells which failed calls are expected.
type Harmless struct {
	Declared []api.ExpectedFailure
	// Outages say at which ports calls failed, which an edge does not.
	Outages []api.Outage
}

// covers reports whether a pair's calls in [from, to) all failed, and are expected to.
func (h Harmless) covers(caller, callee string, flows, failed int64, logged api.Logged, from, to time.Time) bool {
	// A request that had an error came on a connection that did not fail.
	if logged.Errors < logged.Requests || logged.Requests == 0 && failed < flows {
		return false
	}
	if slices.ContainsFunc(h.Declared, func(e api.ExpectedFailure) bool {
		return e.Port == 0 && lease.NewPattern(e.Caller).Matches(caller) && lease.NewPattern(e.Callee).Matches(callee)
	}) {
		return true
	}
	covered := false
	for _, o := range h.Outages {
		for _, v := range o.Victims {
			if o.Service != callee || v.Caller != caller {
				continue
			}
			if v.Expected == "" {
				return false
			}
			covered = covered || !v.Since.After(from) && (v.Until.IsZero() || !v.Until.Before(to))
		}
	}
	return covered
}

// Without returns an answer that lacks the callers whose calls all failed as expected.
func (h Harmless) Without(a api.EdgesAnswer) *api.EdgesAnswer {
	dropped := map[api.Pair]bool{}
	a.Edges = slices.DeleteFunc(slices.Clone(a.Edges), func(e api.Edge) bool {
		if !h.covers(e.Caller, e.Callee, e.Flows, e.Failed, e.Logged, e.FirstSeen, e.LastSeen) {
			return false
		}
		if a.Total--; !e.Confirmed {
			a.Unconfirmed--
		}
		dropped[api.Pair{Caller: e.Caller, Callee: e.Callee}] = true
		return true
	})
	a.Relays = slices.DeleteFunc(slices.Clone(a.Relays), func(r api.Relay) bool {
		return h.covers(r.Caller, r.Callee, r.Flows, r.Failed, r.Logged, a.From, a.To)
	})
	listed := len(a.Failing)
	a.Failing = slices.DeleteFunc(slices.Clone(a.Failing), func(f api.Failing) bool {
		callees := f.Targets
		if !f.Front || len(callees) == 0 {
			callees = []string{f.Callee}
		}
		return dropped[api.Pair{Caller: f.Caller, Callee: f.Callee}] || !slices.ContainsFunc(callees, func(callee string) bool {
			return !h.covers(f.Caller, callee, f.Flows, f.Failed, f.Logged, a.From, a.To)
		})
	})
	a.TotalFailing -= listed - len(a.Failing)
	return &a
}
