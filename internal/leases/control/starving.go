package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Only settling frees a disk that is full of flows. Control's log goes round in a few segments meanwhile, so its
// ticks, heartbeats and refusals take no room for good. Lease events do, in its snapshots, and so they have a budget.
const (
	// overdueAfter is how far settling is behind the clock once it is taken to be held up. More slack adds to it.
	overdueAfter = 3 * time.Minute
	// starvingLead is awaitedLead while the cluster is starving.
	starvingLead = time.Minute
	// Events that bring no progress may come before some that do. They get idleBytes, which an agent's backlog fits in,
	// and idleFor, in which no gap between requests counts for more than a third.
	idleFor   = 90 * time.Second
	idleBytes = 24 << 20
	// Settling does not wait for jobs, so their events would be too late afterwards. They get jobBytes.
	jobBytes = 16 << 20
)

// StarvingReason is for those who are refused.
const StarvingReason = "the disks are nearly full, and what is free is kept for settling, which waits for a lease source; see /v1/status"

// Starving reports whether some group can commit only on an exhausted disk, while settling waits for a lease
// source. Flow logs then take nothing, since they keep all of their entries. It is safe from any goroutine.
func (m *Machine) Starving() bool {
	v := m.View()
	if v == nil || m.config.Starved == nil || !m.config.Starved() {
		return false
	}
	overdue := v.SettledBefore < v.Clock.Add(-overdueAfter-max(0, v.Settings.Slack-Settings{}.WithDefaults().Slack))
	return overdue && (len(v.LeaseSources) == 0 || slices.ContainsFunc(v.LeaseSources, holdsSettling))
}

func holdsSettling(s api.Source) bool {
	return s.State != api.SourceEnded && s.State != api.SourceRetired
}

// leaseSource returns a source that the view lacks as one that has ended.
func (v *View) leaseSource(name string) api.Source {
	if i := slices.IndexFunc(v.LeaseSources, func(s api.Source) bool { return s.Name == name }); i >= 0 {
		return v.LeaseSources[i]
	}
	return api.Source{State: api.SourceEnded}
}

// spend follows an entry of some bytes, which changed the view from before. The budgets start again as settling moves.
func (m *Machine) spend(before *View, bytes int) {
	switch source, now := m.core.eventsOf, m.config.Env.Uptime(); {
	case before == nil || !m.Starving() || m.View().SettledBefore > before.SettledBefore:
		m.idleAt = now
		m.idleFor.Store(0)
		m.idleBytes.Store(0)
		m.jobBytes.Store(0)
	case source == "":
	case !holdsSettling(m.View().leaseSource(source)):
		m.jobBytes.Add(int64(bytes))
	case m.View().leaseSource(source).Progress.Equal(before.leaseSource(source).Progress):
		m.idleBytes.Add(int64(bytes))
		m.idleFor.Add(int64(min(now-m.idleAt, idleFor/3)))
		m.idleAt = now
	}
}

// starves reports whether there is no room for a request's events.
func (m *Machine) starves(req *api.LeaseRequest) bool {
	if !m.Starving() {
		return false
	}
	v := m.View()
	s := v.leaseSource(req.Source)
	infers := func(t time.Time) bool { return !s.Stated && t.Add(-v.Settings.Slack).After(s.Progress) }
	further := req.CompleteBefore.After(s.Progress) || infers(req.Now) || slices.ContainsFunc(req.Events, func(e api.Event) bool { return infers(e.Time) })
	switch {
	case !holdsSettling(s):
		return m.jobBytes.Load() > jobBytes && (req.Last || req.EventsOnly || !further)
	case s.MustList: // Settling waits for its listing, however large.
		return false
	case hop.At(s.Progress) >= v.FixedBefore.Add(starvingLead):
		return true
	}
	return (m.idleBytes.Load() > idleBytes || time.Duration(m.idleFor.Load()) > idleFor) && !further && !req.Last
}
