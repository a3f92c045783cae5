package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// sendTimeout bounds one try at sending, so that an outage shows in the log.
	sendTimeout = time.Minute
	// eventsPerSend bounds a request, at about 2 MB, and what is sent again after a failure.
	eventsPerSend = 10_000
	// repeatLogsAfter is how soon a lasting problem is logged again.
	repeatLogsAfter = time.Minute
)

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
	// Renew acquires every lease again at the start, if the map is new to the source or can't say which are vacant.
	Renew bool
	// Recall, if set, is given a function that returns the owner that a holder has on record.
	// It may be called only while a snapshot is taken.
	Recall func(recorded func(*Holder) (Owner, bool))
	// Resume, if set, is given the Cursor of the last snapshot on record, before any is taken.
	Resume func(Cursor)
	Log    *slog.Logger
}

// Run takes snapshots and sends their events until ctx ends. While look fails, no
// progress is stated. Events are on disk before they are sent.
func Run(ctx context.Context, cfg Config, look func() (Snapshot, error)) error {
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(cfg.Dir, "lock"))
	if got, err := lock.TryLock(); err != nil {
		return err
	} else if !got {
		return fmt.Errorf("another process is using %s", cfg.Dir)
	}
	defer lock.Close()
	s, err := open(cfg, look)
	if err != nil {
		return err
	}
	if cfg.Recall != nil {
		cfg.Recall(func(h *Holder) (Owner, bool) { return s.book.recorded(h) })
	}
	if cfg.Resume != nil {
		cfg.Resume(s.book.Cursor)
	}
	for {
		if err := s.step(ctx); ctx.Err() == nil {
			if s.report(err); err != nil {
				s.keepWatch()
			}
		}
		if !wait.For(ctx, cfg.Interval) {
			return nil
		}
	}
}

// A source is the shell around a book. Its Config.Source is set by its first step.
type source struct {
	Config
	store store
	book  *book
	look  func() (Snapshot, error)
	// clusterID is that of the map that answered this step's greeting.
	clusterID string
	// asked has the addresses that the greeting asked about.
	asked []netip.Prefix
	// greeted is true once a map has answered in this run, and known once one has known the source's progress.
	greeted, known bool
	// saved is false while the book has events that are not on disk.
	saved bool
	// unsavedEvents is true while keepWatch has events to save, which it does after saveAfter.
	unsavedEvents bool
	saveAfter     time.Time
	// problem is what was last logged, at loggedAt.
	problem  string
	loggedAt time.Time
}

func open(cfg Config, look func() (Snapshot, error)) (*source, error) {
	s := &source{Config: cfg, store: store{dir: cfg.Dir}, look: look}
	b, err := s.store.load()
	if err != nil {
		return nil, err
	}
	s.book = b
	b.dateRoutes()
	if b.strays = slices.Clone(b.Strays); len(b.strays) == 0 {
		b.strays = []stray{{Span: b.Strayed}}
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

func (s *source) changed() bool { return !reflect.DeepEqual(s.book.identity, s.identity()) }

// step sends what is pending, and then the events of a new snapshot.
func (s *source) step(ctx context.Context) error {
	standing, err := s.greet(ctx)
	if err != nil {
		return err
	}
	changed := s.changed()
	if !changed && hop.At(standing.Progress) > max(s.book.stated(), s.book.Floor) {
		if standing, err = s.startAfresh(ctx, standing); err != nil {
			return err
		}
	}
	// With new settings, another map is found out by the step after the handover.
	s.catchUp(standing, changed)
	// While its leases are withdrawn, progress would vouch for their absence.
	if len(s.book.pending) > 0 && !changed && s.book.Withdrawn == 0 {
		if err := s.send(ctx, s.Source); err != nil {
			return err
		}
	}
	snapshot, err := s.look()
	if err != nil {
		return err
	}
	if changed {
		if err := s.handOver(ctx, hop.At(snapshot.Taken)); err != nil {
			s.book.blind = true // The snapshot is lost.
			return err
		}
		s.book.RetiredAt = hop.At(standing.RetiredAt)
	} else if !standing.MustList && s.book.Withdrawn == 0 {
		s.heed(standing)
	}
	if s.book.Known == 0 {
		s.book.Floor = max(s.book.Floor, hop.At(standing.SettledBefore))
	}
	if !changed {
		s.book.rivals = s.askFirst(ctx, snapshot.Holders)
	}
	s.book.update(snapshot, s.Delay)
	s.saved = false
	return cmp.Or(s.send(ctx, s.Source), snapshot.Stale)
}

// catchUp adds the events that the map lacks, by what it has answered to a greeting.
func (s *source) catchUp(standing api.LeaseResponse, changed bool) {
	b, progress, started := s.book, hop.At(standing.Progress), !s.known
	restoredAt, retiredAt := hop.At(standing.RestoredAt), hop.At(standing.RetiredAt)
	if s.Renew && !s.greeted && (standing.ClusterID == "" || progress == 0) {
		b.renewAll = true
	}
	s.greeted = true
	other := !changed && b.ClusterID != standing.ClusterID
	// A cluster that knows no progress of this source is a new one, or was restored from before its start.
	lacks := b.Known != 0 && (other && b.ClusterID != "" || restoredAt != b.RestoredAt || progress == 0 && !changed)
	if lacks {
		s.Log.Warn("the cluster lacks events of this source, as after a restore; listing the leases again", "source", s.Source)
		b.listAgain(max(progress, hop.At(standing.SettledBefore)), progress != 0, started, s.Renew)
	} else if other && b.ClusterID == "" {
		b.renewRoutes(b.Complete) // Releases up to 0.4.0 stored them with no source.
	}
	s.clusterID, b.RestoredAt, s.saved = standing.ClusterID, restoredAt, s.saved && !lacks && !other
	if changed {
		return
	}
	if retiredAt != b.RetiredAt && retiredAt != 0 && b.Known != 0 {
		from := retiredAt
		if lacks {
			from = max(from, progress) // The book can't tell whether it has acted on this one before.
		}
		s.Log.Warn("this source was retired, which released its leases; acquiring them again", "source", s.Source, "from", from.UTC())
		b.withdraw(from)
		b.restate(from)
		s.saved = false
	}
	b.ClusterID, b.RetiredAt, s.known = s.clusterID, retiredAt, s.known || progress != 0
}

// greet sends a heartbeat that states nothing. It makes the cluster wait for a new
// source while that takes its first snapshot, and tells a source where it stands.
func (s *source) greet(ctx context.Context) (api.LeaseResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	if s.Source == "" {
		name, err := s.NewName(ctx)
		if err != nil {
			return api.LeaseResponse{}, err
		}
		s.Source = name
	}
	if s.book.Source == "" {
		s.book.identity = s.identity()
	}
	if s.book.Instance == "" {
		s.book.Instance = rand.Text()
		if err := s.store.save(s.book); err != nil {
			s.book.Instance = ""
			return api.LeaseResponse{}, err
		}
	}
	s.asked = s.book.toAskAbout()
	request := s.heartbeat(s.asked)
	if request.ClusterID == "" {
		s.asked = nil
	}
	return s.ask(ctx, request)
}

// startAfresh replaces a book that lacks what the source has told the cluster: its directory is
// empty, or an earlier copy. The new one starts after all that was vouched for, and its first
// snapshot is a listing, which ends the leases that it leaves out.
func (s *source) startAfresh(ctx context.Context, standing api.LeaseResponse) (api.LeaseResponse, error) {
	s.Log.Warn("the cluster knows more of this source than it does, since its directory is empty or an earlier copy; listing the leases afresh",
		"source", s.Source, "progress", standing.Progress)
	b := newBook()
	b.identity, b.Instance, b.Floor, b.renewAll = s.book.identity, s.book.Instance, hop.At(standing.Progress)+1, true
	if standing.ClusterID != "" { // A cluster of an earlier release would refuse the field.
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		defer cancel()
		var err error
		if standing, err = s.Client.SendLeases(ctx, api.LeaseRequest{Source: s.Source, Instance: b.Instance, Relist: true, Clock: time.Now()}); err != nil {
			return standing, err
		}
	}
	b.blind = true // The old book may have had the run's first snapshot.
	s.book, s.store, s.saved = b, store{dir: s.Dir}, false
	return standing, nil
}

// handOver withdraws all that was said under the book's identity, and gives it the new
// one. It is safe to repeat, and to give up for the old identity.
func (s *source) handOver(ctx context.Context, now hop.Time) error {
	b, old := s.book, s.book.identity
	s.Log.Info("the settings have changed, so the leases are released and acquired again", "old", old, "new", s.identity())
	if old.Source != s.Source {
		// A name that has ended holds settling again only once it states more.
		if err := s.sendPart(ctx, api.LeaseRequest{Source: s.Source, CompleteBefore: b.oldestPending().UTC()}, nil); err != nil {
			return err
		}
	}
	b.withdraw(b.Complete)
	b.shield(s.Scope, now)
	// These come just before the next snapshot's events, which must not tie with them.
	renamed := old.ServicePrefix != s.ServicePrefix || old.Source != s.Source
	if renamed {
		b.giveUpRoutes(now - 1)
		b.setStatuses(nil, now-1)
	}
	s.saved = false
	err := s.send(ctx, old.Source)
	switch {
	case old.Source == s.Source:
	case api.CodeOf(err) == api.CodeConflict:
		// Another agent has the old name, and goes on under it. Any source may release.
		err = s.send(ctx, s.Source)
	case err == nil:
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		defer cancel()
		_, err = s.Client.SendLeases(ctx, api.LeaseRequest{Source: old.Source, Instance: b.Instance, Last: true, Clock: time.Now()})
	}
	if err == nil {
		// The book's events are on record as made, but this network, name or map may have had none of them.
		b.identity, b.Former = s.identity(), append(b.Former, formerIdentity{old, b.Withdrawn})
		b.repeatLeases(b.Withdrawn, formerIdentity{})
		if renamed {
			b.repeatRoutes(b.Withdrawn, b.Withdrawn)
		}
	}
	return err
}

// send saves the book, and then sends its pending events and its progress.
func (s *source) send(ctx context.Context, name string) error {
	b := s.book
	if b.Stated != 0 {
		b.Stated, s.saved = 0, false
	}
	if !s.saved {
		if err := s.store.save(b); err != nil {
			return err
		}
		s.saved = true
	}
	held := api.LeaseRequest{Source: name, CompleteBefore: b.oldestPending().UTC()}
	// Rounds may be added while it waits. Those are for the next send.
	last, left := api.LeaseRequest{Source: name, CompleteBefore: b.Complete.UTC()}, len(b.pending)
	for ; left > eventsPerSend; b.pending, left = b.pending[eventsPerSend:], left-eventsPerSend {
		if err := s.sendPart(ctx, held, b.pending[:eventsPerSend]); err != nil {
			return err
		}
	}
	if b.RestoredAt != 0 {
		last.Listed = b.RestoredAt.UTC()
	}
	if err := s.sendPart(ctx, last, b.pending[:left]); err != nil {
		return err
	}
	b.pending = append([]api.Event(nil), b.pending[left:]...)
	return nil
}

func (s *source) sendPart(ctx context.Context, request api.LeaseRequest, events []api.Event) error {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	request.Scope, request.Instance, request.Clock, request.Events = s.book.Scope, s.book.Instance, time.Now(), events
	request.ClusterID, request.ReleaseOnRetire = s.clusterID, s.clusterID != "" // A cluster of an earlier release would refuse such fields.
	answer, err := s.ask(ctx, request)
	if err == nil && answer.ClusterID != s.clusterID {
		return errors.New("another cluster has answered, so the events are kept")
	}
	if api.CodeOf(err) == api.CodeExpired {
		s.book.postpone()
		s.saved = false
	}
	if late := answer.TooLate; len(late) > 0 {
		s.Log.Warn("events came after their windows had settled; if this goes on, raise --delay",
			"events", len(late), "first", events[late[0].Index])
	}
	return err
}

func (s *source) report(err error) {
	problem := ""
	if api.CodeOf(err) == api.CodeConflict {
		problem = string(api.CodeConflict) // Its message may differ each time.
	} else if err != nil {
		problem = err.Error()
	}
	if problem == s.problem && !s.loggedAt.IsZero() && (err == nil || time.Since(s.loggedAt) < repeatLogsAfter) {
		return
	}
	s.problem, s.loggedAt = problem, time.Now()
	switch {
	case err == nil:
		s.Log.Info("sending leases", "source", s.Source, "addresses", len(s.book.addresses))
	case api.CodeOf(err) == api.CodeConflict:
		s.Log.Error("another agent sends under this source's name, so these leases are refused and no window settles; "+
			"give each fleet its own --cluster or --source, or stop the other agent (after a lost --dir, this clears within a minute)", "source", s.Source, "reason", err)
	default:
		s.Log.Warn("stating no progress", "source", s.Source, "reason", err)
	}
}
