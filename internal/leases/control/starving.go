package control

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Only settling frees a disk that is full of flows. Control's log goes round in a few segments meanwhile, so its
// ticks, heartbeats, refusals and repeats take no room for good. New lease events do, in its snapshots, and so they have a budget.
//
// Invariant: the budget of those that settling is waiting for is spent by nobody else. So once they return, settling moves.
const (
	// overdueAfter is how far settling is behind the clock once it is taken to be held up. More slack adds to it.
	overdueAfter = 3 * time.Minute
	// starvingLead is awaitedLead while the cluster is starving.
	starvingLead = time.Minute
	// Events that bring no progress may come before some that do. Those that settling is waiting for get awaitedBytes,
	// which an agent's 200,000 revisions fit in. The 128 MiB of the reserve hold two snapshots with them and the jobs'.
	awaitedBytes = 40 << 20
	// Settling does not wait for jobs, so their events would be too late afterwards. They and all others get jobBytes.
	jobBytes = 16 << 20
)

// StarvingReason is for those who are refused.
const StarvingReason = "the disks are nearly full, and what is free is kept for settling, which waits for a lease source; see /v1/status"

// Starving reports whether some group can commit only on an exhausted disk, while settling waits for a lease
// source or an import. Flow logs then take nothing, since they keep all of their entries. It is safe from any goroutine.
func (m *Machine) Starving() bool {
	v := m.View()
	if v == nil || m.config.Starved == nil || !m.config.Starved() {
		return false
	}
	overdue := v.SettledBefore < v.Clock.Add(-overdueAfter-max(0, v.Settings.Slack-Settings{}.WithDefaults().Slack))
	return overdue && (len(v.LeaseSources) == 0 || len(v.ImportHolds) > 0 || slices.ContainsFunc(v.LeaseSources, holdsSettling))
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

// waitsFor reports whether settling can't move without a source's events. Those of a source that
// holds nothing may be an import's, if only imports keep settling from moving.
func (v *View) waitsFor(s api.Source) bool {
	next := v.FixedBefore.Window().End()
	blocks := func(s api.Source) bool { return holdsSettling(s) && !s.PassedOver && hop.At(s.Progress) < next }
	return blocks(s) || !holdsSettling(s) && v.Imports.HeldAt() < next && !slices.ContainsFunc(v.LeaseSources, blocks)
}

// stored says about how many bytes a source's request has added to the lease table.
type stored struct {
	source string
	bytes  int64
}

// newStored charges a request the share of its entry that was new.
func newStored(r *leaseRequest, entryBytes, added int) stored {
	records := len(r.Batch.Events) + len(r.Batch.Claims)
	return stored{r.Source, int64(entryBytes) * int64(min(added, records)) / int64(max(records, 1))}
}

// spend follows an entry, which changed the view from before. The budgets start again as settling moves.
func (m *Machine) spend(before *View) {
	switch last, v := m.core.stored, m.View(); {
	case before == nil || !m.Starving() || v.SettledBefore > before.SettledBefore:
		m.awaitedBytes.Store(0)
		m.jobBytes.Store(0)
	case last.bytes == 0:
	case !holdsSettling(v.leaseSource(last.source)) || v.leaseSource(last.source).Progress.Equal(before.leaseSource(last.source).Progress):
		spent, _ := m.budget(v, v.leaseSource(last.source))
		spent.Add(last.bytes)
	}
}

// budget returns what has been spent of the one that a source's events come out of, and its size.
func (m *Machine) budget(v *View, s api.Source) (*atomic.Int64, int64) {
	if v.waitsFor(s) {
		return &m.awaitedBytes, awaitedBytes
	}
	return &m.jobBytes, jobBytes
}

// starves reports whether there is no room for a request's events.
func (m *Machine) starves(req *api.LeaseRequest) bool {
	if !m.Starving() {
		return false
	}
	v := m.View()
	s := v.leaseSource(req.Source)
	bytes, most := m.budget(v, s)
	spent := bytes.Load() > most
	infers := func(t time.Time) bool { return !s.Stated && t.Add(-v.Settings.Slack).After(s.Progress) }
	further := req.CompleteBefore.After(s.Progress) || infers(req.Now) || slices.ContainsFunc(req.Events, func(e api.Event) bool { return infers(e.Time) })
	switch {
	case !holdsSettling(s):
		return spent && (req.Last || req.EventsOnly || !further)
	case s.MustList || req.Open: // Settling waits for its resync, however large.
		return false
	case hop.At(s.Progress) >= v.FixedBefore.Add(starvingLead):
		return true
	}
	return spent && !further && !req.Last
}

// StarvesImport reports whether a request would begin to import flows that there is no room for. Its
// hold would then keep settling from freeing any. A rerun only takes over the holds of the imports that it names.
func (m *Machine) StarvesImport(r *api.ImportRequest) bool {
	if r.Finish || !m.Starving() {
		return false
	}
	begun := map[string]bool{}
	for _, i := range m.View().Imports.All {
		begun[i.Name] = i.State != api.ImportAbandoned
	}
	return slices.ContainsFunc(r.Imports, func(i api.Import) bool { return i.Flows > 0 && !begun[i.Name] })
}
