package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// repeatLogsAfter is how soon a lasting problem is logged again.
const repeatLogsAfter = time.Minute

// Config describes a lease source.
type Config struct {
	Client *client.Client
	// Source is its name. If that is empty, it keeps the one in Dir while Cluster stays
	// the same, and otherwise takes one from NewName.
	Source, Cluster string
	NewName         func(context.Context) (string, error)
	Scope           api.Scope
	// ServicePrefix goes before the name of every service.
	ServicePrefix string
	// Dir keeps the claims across restarts.
	Dir string
	// Delay is how late the scheduler may learn of a change. Progress trails by it.
	Delay time.Duration
	// Interval is the time between snapshots.
	Interval time.Duration
	// Recall, if set, is given what is on record, before any snapshot is taken.
	Recall func(Record)
	// Resume, if set, is given the Cursor of the last snapshot on record, before any is taken.
	Resume func(Cursor)
	// Turn is nil unless the source is one of two copies.
	Turn Turn
	Log  *slog.Logger
}

// A Turn lets one of two copies of a source send.
//
// Invariant: a copy that can't do its work keeps neither the turn nor, by its requests, the source's name.
type Turn interface {
	// IsAwaited reports whether this copy has yet to get the turn.
	IsAwaited() bool
	HasLapsed() bool
	SetFit(bool)
}

var errTurnLapsed = errors.New("this copy hears nothing new and can't renew its turn, so it leaves the source's name to the other")

// Run takes snapshots and sends their claims until ctx ends. While look fails, no
// progress is stated.
func Run(ctx context.Context, cfg Config, look func() (Snapshot, error)) error {
	lock, err := spool.Lock(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := open(cfg, look)
	if err != nil {
		return err
	}
	if cfg.Recall != nil {
		cfg.Recall(Record{
			Owner:       func(h *Holder) (Owner, bool) { return s.state.recorded(h) },
			Entry:       func(roster string, a Address) Entry { return s.state.entry(roster, a.Range, a.Written) },
			Unreachable: s.state.unreachable(), Reserved: s.state.Reserved, Known: s.state.Known, PartCursor: s.state.partCursor,
		})
	}
	if cfg.Resume != nil {
		cfg.Resume(s.state.Cursor)
	}
	for {
		if err := s.step(ctx); ctx.Err() == nil {
			if s.report(err); err != nil && !errors.Is(err, errStandingBy) {
				s.keepWatch()
			}
		}
		if !wait.For(ctx, cfg.Interval) {
			return nil
		}
	}
}

// A source is the shell around a state. Its Config.Source is set by its first step.
type source struct {
	Config
	store store
	state *state
	look  func() (Snapshot, error)
	now   func() time.Time
	// sender has the epoch of the Config's identity.
	sender *client.ClaimSource
	// announced has the probes that the map has been told of in the epoch.
	announced map[api.ExpectedProbe]bool
	// labelled has the services' labels likewise.
	labelled map[string]api.Labels
	// first is the first time that the epoch's claims speak of.
	first hop.Time
	// connected is true once a map has taken progress since the start.
	connected bool
	// delivered is the last progress that one has taken.
	delivered hop.Time
	// failedSends counts those since the last that was complete.
	failedSends int
	// problem is what was last logged, at loggedAt.
	problem  string
	loggedAt time.Time
	// lacksDropped says that the map may lack claims that the state has dropped, until the resync has ended.
	lacksDropped bool
}

func open(cfg Config, look func() (Snapshot, error)) (*source, error) {
	s := &source{Config: cfg, store: store{dir: cfg.Dir}, look: look, now: time.Now}
	b, err := s.store.load()
	if err != nil {
		return nil, err
	}
	s.state = b
	if b.strays = slices.Clone(b.Strays); len(b.strays) == 0 {
		b.strays = []unseenRun{{Span: b.Strayed}}
	}
	if b.Refused != 0 {
		b.identity = identity{}
	}
	if b.Source != "" && b.Cluster == cfg.Cluster {
		s.Source = cmp.Or(cfg.Source, b.Source)
		if s.Source != b.Source {
			return nil, fmt.Errorf("%s belongs to the source %q, not %q", cfg.Dir, b.Source, s.Source)
		}
	}
	if s.Source == "" {
		return s, nil
	}
	return s, api.CheckName("source", s.Source)
}

func (s *source) identity() identity { return identity{s.Source, s.Cluster, s.Scope, s.ServicePrefix} }

func (s *source) changed() bool { return !reflect.DeepEqual(s.state.identity, s.identity()) }

// step takes a snapshot, and sends what the map lacks.
func (s *source) step(ctx context.Context) error {
	if s.Turn != nil {
		defer func() { s.Turn.SetFit(!s.store.failing) }()
		if s.Turn.IsAwaited() {
			return s.standBy()
		}
		if s.Turn.HasLapsed() && s.state.Complete <= s.delivered && s.state.Known != 0 {
			return errTurnLapsed
		}
	}
	if err := s.connect(ctx); err != nil {
		return err
	}
	snapshot, problem := Snapshot{}, error(nil)
	if s.state.backlog < maxBacklog || s.changed() {
		if snapshot, problem = s.look(); problem == nil {
			s.state.update(snapshot, s.Delay)
		}
	}
	if s.changed() {
		if problem != nil {
			return problem
		}
		if err := s.handOver(ctx, &snapshot); err != nil {
			return err
		}
	}
	err := s.send(ctx)
	if api.CodeOf(err) == api.CodeStaleEpoch {
		s.Log.Warn("the map lacks this source's claims, as after a restore or a retirement; listing the leases again", "source", s.Source, "reason", err)
		if err = s.connect(ctx); err == nil {
			err = s.send(ctx)
		}
	}
	s.forgetAnnounced()
	s.connected = s.connected || err == nil
	return cmp.Or(err, problem, snapshot.Stale)
}

// connect opens an epoch, unless one is open. The map then waits for the source, also while it takes its first snapshot.
func (s *source) connect(ctx context.Context) error {
	if s.sender == nil {
		if err := s.identify(ctx); err != nil {
			return err
		}
		s.sender = s.newSender(s.identity())
	}
	if s.sender.IsOpen() {
		return nil
	}
	if err := s.sendOldReleases(ctx); err != nil {
		return err
	}
	standing, err := s.ask(ctx, s.sender.Open)
	if b := s.state; api.CodeOf(err) == api.CodeConflict && b.Known == 0 && b.Refused == 0 {
		b.Refused = hop.At(s.now())
		return errors.Join(err, s.store.save(b))
	} else if err != nil {
		return err
	}
	progress, settled := hop.At(standing.Progress), hop.At(standing.SettledBefore)
	if b := s.state; progress > max(b.Stated, b.Floor) || progress != 0 && (b.Known == 0 || b.StoodBy != 0) {
		if b.StoodBy == 0 || !s.takeOver(progress) {
			s.startAfresh(progress)
		}
		s.sender.Relist = true
	}
	s.state.StoodBy = 0
	if progress == 0 && s.state.Forgotten == (Span{}) { // The state does not say how much of what it has dropped a map has taken, but this one lacks it all.
		s.state.Forgotten = s.state.Dropped
	}
	if s.state.Known == 0 {
		s.state.Floor = max(s.state.Floor, settled)
	}
	// A source that is started at a map that does not know it is a new one there. One that was running
	// is late, as the map has replaced its own: all its claims are sent, so the map marks the windows that lacked them.
	if s.first = 0; progress == 0 && !s.connected {
		s.first = settled
	}
	s.announced, s.labelled, s.lacksDropped = nil, nil, s.state.Dropped.Until > progress
	if !s.changed() {
		s.state.doubtForgotten(max(progress, settled))
		s.state.listAll()
	}
	return nil
}

// identify gives the source its name, and a new state its identity and instance.
func (s *source) identify(ctx context.Context) error {
	if s.Source == "" {
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		defer cancel()
		name, err := s.NewName(ctx)
		if err != nil {
			return err
		}
		s.Source = name
	}
	if s.state.Source == "" {
		s.state.identity = s.identity()
	}
	s.state.Instance = cmp.Or(s.state.Instance, rand.Text())
	return s.store.save(s.state)
}

// startAfresh replaces a state that lacks what the source has told the map: its directory is empty, or an
// earlier copy. The new state starts at the map's progress, which is where the claims that it leaves out stop being sure.
func (s *source) startAfresh(progress hop.Time) {
	s.Log.Warn("the cluster knows more of this source than it does, since its directory is empty or an earlier copy; listing the leases afresh",
		"source", s.Source, "progress", progress.UTC())
	b := newState()
	b.identity, b.Instance, b.Floor, b.lost = s.state.identity, s.state.Instance, progress, true
	b.Dropped = Span{1, progress}
	s.state, s.store = b, store{dir: s.Dir}
}

func (s *source) report(err error) {
	problem := ""
	if api.CodeOf(err) == api.CodeConflict {
		problem = string(api.CodeConflict) // Its message may differ each time.
	} else if err != nil {
		problem = err.Error()
	}
	isWell := err == nil || errors.Is(err, errStandingBy)
	if problem == s.problem && !s.loggedAt.IsZero() && (isWell || time.Since(s.loggedAt) < repeatLogsAfter) {
		return
	}
	s.problem, s.loggedAt = problem, time.Now()
	switch {
	case err == nil:
		s.Log.Info("sending leases", "source", s.Source, "addresses", len(s.state.addresses))
	case isWell:
		s.Log.Info("watching while the other copy has the turn", "addresses", len(s.state.addresses))
	case api.CodeOf(err) == api.CodeConflict:
		s.Log.Error("another agent sends under this source's name, so these leases are refused and no window settles; "+
			"give each fleet its own --cluster or --source, or stop the other agent (after a lost --dir, this clears within a minute)", "source", s.Source, "reason", err)
	default:
		s.Log.Warn("stating no progress", "source", s.Source, "reason", err)
	}
}
