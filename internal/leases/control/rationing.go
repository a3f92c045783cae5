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
	// overdueAfter is how far settling is behind the clock once it is taken to be held up. More slack adds to it.
	overdueAfter = 3 * time.Minute
	// rationedLead is awaitedLead while room is rationed.
	rationedLead = time.Minute
	// dormantAfter is how long the cluster goes on writing after settling has moved, or an operator has changed something.
	dormantAfter = 30 * time.Second
	// Events that bring no progress may come before some that do. But they are taken only until, since settling
	// last moved, they have come for idleFor, or have taken idleBytes, which an agent's backlog fits in.
	idleFor   = 90 * time.Second
	idleBytes = 24 << 20
	// Settling does not wait for jobs and imports, so their events would be too late afterwards. They are
	// taken up to jobBytes, in which each request counts as a block of the disk at least.
	jobBytes   = 16 << 20
	blockBytes = 4 << 10
)

// A Ration says what may be written.
type Ration uint8

// The rations.
const (
	Unrationed Ration = iota
	// SettlingOnly refuses flows, their heartbeats, and the leases that settling does not wait for.
	SettlingOnly
	// TicksOnly also stops idle steps, while settling waits only for uptime to pass.
	TicksOnly
	// Dormant also stops ticks, so that an outage of any length takes no room.
	Dormant
)

// RationReason is for those who are refused.
const RationReason = "the disks are nearly full, and what is free is kept for settling, which waits for a lease source; see /v1/status"

// Ration is safe from any goroutine.
func (m *Machine) Ration() Ration {
	switch view := m.View(); {
	case view == nil || !m.starved() || !view.overdue() || view.settlesByFlows():
		return Unrationed
	case view.SettledBefore < view.FixedBefore || m.config.Env.Uptime() < time.Duration(m.stirredAt.Load())+dormantAfter:
		return SettlingOnly
	case view.contested() || view.imminent():
		return TicksOnly
	}
	return Dormant
}

func (v *View) overdue() bool {
	return v.SettledBefore < v.Clock.Add(-overdueAfter-max(0, v.Settings.Slack-Settings{}.WithDefaults().Slack))
}

// imminent reports whether the lease sources have sent enough for settling to move, once the pauses have run out.
func (v *View) imminent() bool {
	for i, s := range v.LeaseSources {
		if s.Contested || holdsSettling(s) && v.marks[i].reach < v.FixedBefore.Window().End() {
			return false
		}
	}
	return len(v.LeaseSources) > 0
}

func (m *Machine) starved() bool { return m.config.Starved != nil && m.config.Starved() }

// settlesByFlows reports whether the lease sources have stopped, so that settling follows the flows.
func (v *View) settlesByFlows() bool {
	return len(v.LeaseSources) > 0 && !slices.ContainsFunc(v.LeaseSources, holdsSettling)
}

func holdsSettling(s api.Source) bool {
	return s.State != api.SourceEnded && s.State != api.SourceRetired
}

// noteStir follows an entry, which changed the view from before and had an answer unless that is nil.
func (m *Machine) noteStir(before *View, data, answer []byte) {
	var r result
	switch now := m.config.Env.Uptime(); {
	case before == nil || !m.starved() || m.View().SettledBefore > before.SettledBefore:
		m.stirredAt.Store(int64(now))
		m.takenAt = now
		m.idleFor.Store(0)
		m.idleBytes.Store(0)
		m.jobBytes.Store(0)
	case answer != nil && codec.Decode(answer, &r) == nil && r.Refusal == nil:
		if e, _ := decodeEntry(data); e.Leases == nil { // It has been applied.
			m.stirredAt.Store(int64(now))
		} else if m.View().holds(e.Leases.Source) {
			m.noteTaken(before, len(data), now)
		} else {
			m.jobBytes.Add(int64(max(len(data), blockBytes)))
		}
	}
}

func (m *Machine) noteTaken(before *View, bytes int, now time.Duration) {
	kept := min(now-m.takenAt, dormantAfter)
	m.takenAt = now
	asFar := func(a, b api.Source) bool { return a.Progress.Equal(b.Progress) }
	if m.core.hadEvents && slices.EqualFunc(before.LeaseSources, m.View().LeaseSources, asFar) {
		m.idleFor.Add(int64(kept))
		m.idleBytes.Add(int64(bytes))
	}
}

func (v *View) holds(name string) bool {
	i := v.leaseSource(name)
	return i >= 0 && holdsSettling(v.LeaseSources[i])
}

func (v *View) leaseSource(name string) int {
	return slices.IndexFunc(v.LeaseSources, func(s api.Source) bool { return s.Name == name })
}

// awaited reports whether a source holds settling by its progress alone.
func awaited(s api.Source) bool { return holdsSettling(s) && !s.Contested && !s.MustList }

func repeats(req *api.LeaseRequest, s api.Source) bool {
	greets := req.CompleteBefore.IsZero() && req.Now.IsZero() && s.State != api.SourceDeclared
	return req.Records() == 0 && !req.Last && !req.Relist && !req.Open && (greets || !req.CompleteBefore.IsZero() && !req.CompleteBefore.After(s.Progress))
}

// takesFurther reports whether a request may move a source's progress.
func (v *View) takesFurther(req *api.LeaseRequest, s api.Source) bool {
	infers := func(t time.Time) bool { return !s.Stated && t.Add(-v.Settings.Slack).After(s.Progress) }
	if s.MustList {
		return !req.Listed.IsZero() || req.InEpoch() && (req.Last || !req.CompleteBefore.IsZero())
	}
	return req.Last || req.CompleteBefore.After(s.Progress) || infers(req.Now) ||
		slices.ContainsFunc(req.Events, func(e api.Event) bool { return infers(e.Time) })
}

// canWait reports whether a request of the source at a place can't bring settling any nearer now.
func (m *Machine) canWait(req *api.LeaseRequest, v *View, i int, dormant bool) bool {
	s := v.LeaseSources[i]
	spent := time.Duration(m.idleFor.Load()) > idleFor || m.idleBytes.Load() > idleBytes && !s.MustList // A listing may be larger.
	reach := hop.At(s.Progress)
	if dormant { // It takes ticks to infer progress.
		reach = v.marks[i].reach
	}
	return spent && req.Records() > 0 && !v.takesFurther(req, s) && !v.imminent() ||
		awaited(s) && (repeats(req, s) || reach >= v.FixedBefore.Add(rationedLead))
}

// rationLeases returns the refusal for a request that there is no room for, or the small entry that
// records it, or neither. While there are no ticks it needs no record: their gap is an outage for every source.
func (m *Machine) rationLeases(req *api.LeaseRequest, clock hop.Time) ([]byte, *api.Error) {
	ration, v := m.Ration(), m.View()
	if ration == Unrationed {
		return nil, nil
	}
	i := v.leaseSource(req.Source)
	staysOut := req.Last || req.EventsOnly || i >= 0 && !v.takesFurther(req, v.LeaseSources[i])
	if req.Records() > 0 && staysOut && !v.holds(req.Source) && m.jobBytes.Load() > jobBytes {
		return nil, api.Errorf(api.CodeOverloaded, "%s", RationReason)
	}
	if i < 0 {
		return nil, nil
	}
	dormant := ration == Dormant || v.contested() && clock > v.Clock.Add(outageGap)
	contested, rival := v.LeaseSources[i].Contested, v.marks[i].isRival(req)
	waits := m.canWait(req, v, i, dormant)
	switch {
	case dormant && contested && rival:
		return nil, errRival(v.marks[i].holder, req.Source)
	case dormant && !rival && (contested || waits):
		return nil, api.Errorf(api.CodeOverloaded, "%s", RationReason)
	case rival || waits:
		return entry{Leases: &leaseRequest{Source: req.Source, Instance: req.Instance, Refused: RationReason}}.encode(), nil
	}
	return nil, nil
}

// leaseMarks are what rationing needs of a source beyond its description.
type leaseMarks struct {
	retiredAt, restoredAt hop.Time
	// reach is how far it lets settling go in time, if it sends no more.
	reach hop.Time
	// holder is the instance that has its name, if one has.
	holder string
	// epoch is the one that is open, or 0.
	epoch uint64
	// mustList says that only its listing can change how it stands.
	mustList bool
}

func (m leaseMarks) isRival(req *api.LeaseRequest) bool {
	return req.Instance != "" && m.holder != "" && req.Instance != m.holder
}

func (c *core) describeMarks() []leaseMarks {
	marks := make([]leaseMarks, len(c.Sources))
	for i := range c.Sources {
		s := &c.Sources[i]
		later := s.Source
		later.Infer(hop.Forever, c.Settings.Slack)
		marks[i] = leaseMarks{retiredAt: s.RetiredAt, restoredAt: c.listingDue(s), reach: later.Progress, mustList: s.stale() && !s.Unlisted}
		marks[i].epoch = s.Epoch.current()
		if s.Order.EndsAt != 0 && !s.stale() {
			marks[i].reach = hop.Forever
		}
		if s.Holder.live(c.Uptime) {
			marks[i].holder = s.Holder.Name
		}
	}
	return marks
}

// AnswerRepeat answers, while room is rationed, a request that would change nothing. That
// takes no room. A refusal would have its sender retry it for ever, and never send the one that settling needs.
func (m *Machine) AnswerRepeat(req *api.LeaseRequest) (api.LeaseResponse, bool) {
	if m.Ration() == Unrationed || req.Relist || len(req.Probes) > 0 {
		return api.LeaseResponse{}, false
	}
	v := m.View()
	i := v.leaseSource(req.Source)
	if i < 0 || v.marks[i].isRival(req) || req.Open || req.Epoch != 0 && req.Epoch != v.marks[i].epoch {
		return api.LeaseResponse{}, false
	}
	s, marks := v.LeaseSources[i], v.marks[i]
	unheeded := marks.mustList && !s.Contested && req.Records() == 0 && !v.takesFurther(req, s)
	if repeat := awaited(s) && repeats(req, s); !repeat && !unheeded {
		return api.LeaseResponse{}, false
	}
	return api.LeaseResponse{
		SettledBefore: givenTime(v.FixedBefore), Progress: s.Progress, MustList: s.MustList, Epoch: req.Epoch,
		RetiredAt: givenTime(marks.retiredAt), RestoredAt: givenTime(marks.restoredAt),
	}, true
}
