package control

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Flows that have not settled pin the write-ahead log, and with it all that is written after them.
// Only settling frees it, and settling itself has to write. So the last of a disk is kept for that.
const (
	// overdueAfter is how far settling is behind the clock once it is taken to be held up.
	overdueAfter = 3 * time.Minute
	// rationedLead is awaitedLead while room is rationed.
	rationedLead = time.Minute
	// dormantAfter is how long the cluster goes on writing after the last thing that could move settling.
	dormantAfter = 30 * time.Second
	// Events that bring no progress may come before some that do. But they are taken only until, since settling
	// last moved, they have kept the cluster writing for idleFor, or have taken idleBytes, which an agent's backlog fits in.
	idleFor   = 90 * time.Second
	idleBytes = 24 << 20
)

// A Ration says what may be written.
type Ration uint8

// The rations.
const (
	Unrationed Ration = iota
	// SettlingOnly refuses flows, their heartbeats, and the leases that settling does not wait for.
	SettlingOnly
	// Dormant also stops ticks and idle steps, so that an outage of any length takes no room.
	Dormant
)

// RationReason is for those who are refused.
const RationReason = "the disks are nearly full, and what is free is kept for settling, which waits for a lease source; see /v1/status"

// Ration is safe from any goroutine.
func (m *Machine) Ration() Ration {
	view := m.View()
	if view == nil || !m.starved() || view.SettledBefore >= view.Clock.Add(-overdueAfter) || view.settlesByFlows() {
		return Unrationed
	}
	// It takes ticks for a rival to lapse.
	contested := slices.ContainsFunc(view.LeaseSources, func(s api.Source) bool { return s.Contested })
	if contested || view.SettledBefore < view.FixedBefore || m.config.Env.Uptime() < time.Duration(m.stirredAt.Load())+dormantAfter {
		return SettlingOnly
	}
	return Dormant
}

func (m *Machine) starved() bool { return m.config.Starved != nil && m.config.Starved() }

// settlesByFlows reports whether the lease sources have ended, so that settling follows the flows.
func (v *View) settlesByFlows() bool {
	return !slices.ContainsFunc(v.LeaseSources, holdsSettling) &&
		slices.ContainsFunc(v.LeaseSources, func(s api.Source) bool { return s.State == api.SourceEnded })
}

func holdsSettling(s api.Source) bool {
	return s.State != api.SourceEnded && s.State != api.SourceRetired
}

// noteStir follows an entry of some bytes, which changed the view from before and had an answer unless that is nil.
func (m *Machine) noteStir(before *View, bytes int, answer []byte) {
	var r result
	switch now := m.config.Env.Uptime(); {
	case before == nil || !m.starved() || m.View().SettledBefore > before.SettledBefore:
		m.stirredAt.Store(int64(now))
		m.idleFor.Store(0)
		m.idleBytes.Store(0)
	case answer != nil && codec.Decode(answer, &r) == nil && r.Refusal == nil:
		kept := min(int64(now)-m.stirredAt.Swap(int64(now)), int64(dormantAfter))
		asFar := func(a, b api.Source) bool { return a.Progress.Equal(b.Progress) }
		if m.core.hadEvents && slices.EqualFunc(before.LeaseSources, m.View().LeaseSources, asFar) {
			m.idleFor.Add(kept)
			m.idleBytes.Add(int64(bytes))
		}
	}
}

// awaited returns the place of a source that holds settling by its progress alone, or -1.
func (v *View) awaited(name string) int {
	return slices.IndexFunc(v.LeaseSources, func(s api.Source) bool {
		return s.Name == name && holdsSettling(s) && !s.Contested && !s.MustList
	})
}

func repeats(req *api.LeaseRequest, s api.Source) bool {
	greets := req.CompleteBefore.IsZero() && req.Now.IsZero() && s.State != api.SourceDeclared
	return len(req.Events) == 0 && !req.Last && (greets || !req.CompleteBefore.IsZero() && !req.CompleteBefore.After(s.Progress))
}

// takesFurther reports whether a request may move a source's progress.
func (v *View) takesFurther(req *api.LeaseRequest, s api.Source) bool {
	infers := func(t time.Time) bool { return !s.Stated && t.Add(-v.Settings.Slack).After(s.Progress) }
	if s.MustList {
		return !req.Listed.IsZero()
	}
	return req.Last || req.CompleteBefore.After(s.Progress) || infers(req.Now) ||
		slices.ContainsFunc(req.Events, func(e api.Event) bool { return infers(e.Time) })
}

// canWait reports whether a request can't bring settling any nearer now.
func (m *Machine) canWait(req *api.LeaseRequest) bool {
	v := m.View()
	i := slices.IndexFunc(v.LeaseSources, func(s api.Source) bool { return s.Name == req.Source })
	if i < 0 {
		return false
	}
	s := v.LeaseSources[i]
	spent := time.Duration(m.idleFor.Load()) > idleFor || m.idleBytes.Load() > idleBytes && !s.MustList // A listing may be larger.
	return spent && len(req.Events) > 0 && !v.takesFurther(req, s) ||
		v.awaited(s.Name) >= 0 && (repeats(req, s) || hop.At(s.Progress) >= v.FixedBefore.Add(rationedLead))
}

// leaseMarks are the parts of a source's answers that its progress does not change.
type leaseMarks struct{ retiredAt, restoredAt hop.Time }

func (c *core) describeMarks() []leaseMarks {
	marks := make([]leaseMarks, len(c.Sources))
	for i := range c.Sources {
		marks[i] = leaseMarks{c.Sources[i].RetiredAt, c.listingDue(&c.Sources[i])}
	}
	return marks
}

// AnswerRepeat answers, while room is rationed, a request that only repeats its source's progress, or says nothing. That
// takes no room. A refusal would have its sender retry it for ever, and never send the one that settling needs.
func (m *Machine) AnswerRepeat(req *api.LeaseRequest) (api.LeaseResponse, bool) {
	if m.Ration() == Unrationed || req.Relist {
		return api.LeaseResponse{}, false
	}
	v := m.View()
	i := v.awaited(req.Source)
	if i < 0 || !repeats(req, v.LeaseSources[i]) {
		return api.LeaseResponse{}, false
	}
	return api.LeaseResponse{
		SettledBefore: givenTime(v.FixedBefore), Progress: v.LeaseSources[i].Progress,
		RetiredAt: givenTime(v.marks[i].retiredAt), RestoredAt: givenTime(v.marks[i].restoredAt),
	}, true
}
