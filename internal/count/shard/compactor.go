package shard

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// keepEvery is how often history is tended. No answer waits for it: a final window
	// is read from memory until its minute is sealed.
	keepEvery = time.Second
	// sealTurns spreads a node's shards over that many ticks. A minute ends for all of
	// them at once, and sealing together they would take every core for a moment. A shard
	// that is over a minute behind does not wait for its turn.
	sealTurns = 6
	// A file is built in memory, at up to minuteRowBytes or rollUpRowBytes a row. One that does not fit is put off
	// for putOffTicks, and what it is made from is read in its place.
	minuteRowBytes, rollUpRowBytes = 400, 250
	putOffTicks                    = 60
	// A node's shards take turns at
	// those of largeRows or more, and ask for theirs every turnPoll. The Kestrel load's
	// minutes have 330,000 rows in their six windows, and 750,000 in a redeploy.
	largeRows = 500_000
	turnPoll  = 50 * time.Millisecond
	// fileRowBytes is about the least that a row takes in a file, in both its orders.
	fileRowBytes = 4
	// scrubEvery is the ticks between two files that are checked. A shard has about
	// 2,300 files of 1 MB, so each is read twice a day.
	scrubEvery = 20
	// warnEvery keeps a lasting fault from filling the log.
	warnEvery = 30 * time.Second
)

// A compactor is the part of a Machine that seals, rolls up, expires, checks and repairs
// history. Each replica does all of it for itself. The group's executor decides, and one
// job at a time runs on the files executor.
type compactor struct {
	files        platform.Executor
	busy, closed bool
	hasTurn      bool
	leading      bool
	announcing   bool       // A trim is on its way into the log.
	announced    hop.Window // The furthest that this replica has applied.
	spillFailed  bool       // Since the last tick.
	ticks        int
	nextRestart  int           // The first tick at which the held windows' lastSeen may start again.
	heldStamp    uint64        // Theirs, when it last waited for them to rest.
	lateFrom     hop.Window    // Where the roll-up of late windows goes on.
	swept        [3]hop.Window // What the directory was last cleared up to.
	repairing    map[history.Span]bool
	summed       history.File // An hour that came from a peer, and is not in the catalog yet.
	resealed     history.File // Likewise a final minute, in place of its draft.
	// nextSeal, nextReseal and nextRollUp are the first ticks at which those are tried again, or 0 if the last was not put off.
	nextSeal, nextReseal, nextRollUp int
	nextWarning                      time.Duration
}

func (m *Machine) tick() {
	if m.closed {
		return
	}
	m.group.Executor().After(keepEvery, m.tick)
	m.spillFailed = false
	m.ticks++
	m.state.Load().cache.tick()
	if m.keep(); !m.busy && m.ticks%scrubEvery == 0 {
		m.scrub()
	}
	s := m.state.Load()
	m.reportUntargeted(s)
	if err := m.rollUpLate(s); err != nil {
		m.warn("can't roll up late flows", err)
		m.mend(s, err)
	}
	if !m.spillFailed {
		m.noteSpill(s, s.stow())
	}
	m.shrink(s)
}

// keep starts the next job that history needs, unless one is running.
func (m *Machine) keep() {
	view, routes, ok := m.control()
	if m.busy || !ok {
		return
	}
	s := m.state.Load()
	marks := s.currentMarks(view)
	// Sealing goes by the first window that has flows, which a spill file may not show.
	if err := cmp.Or(s.foldResolved(marks.resolved), s.uncrateFirst(RetentionOf(view).Start, marks.final)); err != nil {
		m.warn("can't tend history", err)
		m.mend(s, err)
		return
	}
	m.adoptSummed(s, min(detailStart(view), marks.resolved))
	m.expire(s, view, s.sealable(marks), marks.resolved)
	catalog, final := s.catalog, s.sealable(marks)

	// A roll-up may be waiting for a repair, and must not hold up sealing then.
	next := history.Span{Start: catalog.Sealed, Length: history.Minute}
	turns := min(m.config.Shards, sealTurns)
	sealable := next.End()+history.Minute <= final || next.End() <= final && m.ticks%turns == m.config.Shard%turns
	if (!sealable || len(m.repairing) == 0) && m.resolve(s, routes, marks.resolved) {
		return
	}
	if catalog.Drafting && !s.catalog.Drafting {
		m.keep() // The added rows that waited for the drafts must join the main ones before those are sealed.
		return
	}
	catalog = s.catalog
	span, due := catalog.NextRollUp()
	if !due {
		m.nextRollUp = 0
	}
	m.metrics.putOff.Store(m.nextSeal > 0 || m.nextReseal > 0 || m.nextRollUp > 0)
	sealable = sealable && m.ticks >= m.nextSeal
	switch {
	case due && m.ticks >= m.nextRollUp && (!sealable || len(m.repairing) == 0):
		if m.mayBuild(int(catalog.PartBytes(span) / fileRowBytes)) {
			build(m, s, &m.nextRollUp, rollUpRowBytes, func(maxRows int) (history.File, error) { return m.store.RollUp(catalog, span, maxRows) },
				func(file history.File) { s.setCatalog(s.catalog.With(file)) })
		}
	case sealable:
		m.sealNext(s, view, routes, marks)
	case len(m.repairing) == 0:
		m.keepLastSeen(s, view, routes, marks)
	}
}

// sealNext starts the job that seals the next minute.
func (m *Machine) sealNext(s *state, view *control.View, routes routing, marks marks) {
	catalog, final := s.catalog, s.sealable(marks)
	next := catalog.NextMinute()
	// A replay can outrun sealing. Minutes that would expire at once then get no files.
	add := (*history.Catalog).With
	if hour, whole := catalog.UnsealedHour(); whole && hour.End() <= min(marks.resolved, detailStart(view)) {
		next, add = hour, (*history.Catalog).WithOnly
	} else if next.End() > marks.resolved {
		s.setCatalog(catalog.DraftingFrom(marks.resolved))
		next = s.catalog.NextMinute()
	}
	if !m.mayBuild(s.live.in(next.Start, next.End()).length()) {
		return
	}
	s.mu.Lock()
	windows, others := s.live.in(next.Start, next.End()).pin(), s.uncounted.pin(collapse.AllRecords, next.Start, next.End())
	s.mu.Unlock()
	// The minute's rows are at hand, so keepLastSeen need not read them back. A shard
	// that is behind leaves that to it, to be done once.
	seen := s.seen.sealed
	if seen.to != next.Start || next.Start < catalog.Fine || next.Length != history.Minute || next.End()+history.Minute <= final {
		seen = nil
	}
	var drafter *reading
	if next.Draft != 0 {
		drafter = m.drafter(s, view, routes, marks, next)
	}
	build(m, s, &m.nextSeal, minuteRowBytes, func(maxRows int) (sealed, error) {
		defer windows.release()
		defer others.release()
		if drafter != nil {
			return drafter.sealDraft(next, windows, others, seen, maxRows)
		}
		return m.seal(next, windows, others, routes.settled, seen, maxRows)
	}, func(done sealed) {
		if s.setCatalog(add(s.catalog, done.File)); done.seen != nil {
			s.setSeen(lastSeens{sealed: done.seen})
		}
	})
}

// mayBuild reports whether a file may be built from so many rows now. If not, keep runs again soon.
func (m *Machine) mayBuild(rows int) bool {
	if rows < m.config.Env.Memory().Scale(largeRows) {
		return true
	}
	if m.hasTurn = m.config.Building.CompareAndSwap(false, true); !m.hasTurn {
		m.busy = true
		m.group.Executor().After(turnPoll, func() {
			if m.busy = false; !m.closed {
				m.keep()
			}
		})
	}
	return m.hasTurn
}

func (m *Machine) endTurn() {
	if m.hasTurn {
		m.hasTurn = false
		m.config.Building.Store(false)
	}
}

// runJob runs job on the files executor, and takes its result unless s is gone by then.
func runJob[T any](m *Machine, s *state, job func() (T, error), take func(T)) {
	m.busy = true
	m.files.Do(func() {
		result, err := job()
		m.group.Executor().Do(func() {
			m.busy = false
			m.endTurn()
			switch {
			case m.closed || s != m.state.Load():
			case err != nil:
				m.warn("can't tend history", err)
				m.mend(s, err)
			default:
				take(result)
				m.keep()
			}
		})
	})
}

// build is runJob for a file. It sets retry to the tick from which to try again if that does not fit, and else to 0.
//
// Invariant: however many pairs a span has, building its file does not run the node out of memory.
func build[T any](m *Machine, s *state, retry *int, rowBytes int64, job func(maxRows int) (T, error), take func(T)) {
	maxRows, fits := math.MaxInt, true
	if memory := m.config.Env.Memory(); memory.Limit > 0 { // Sealing frees memory, so it may always have what is spare beyond the limit.
		maxRows = RowsIn(max(memory.Limit-memory.Used, memory.Limit/4) / rowBytes)
	}
	runJob(m, s, func() (result T, err error) {
		if result, err = job(maxRows); errors.Is(err, history.ErrTooLarge) {
			fits, err = false, nil
		}
		return result, err
	}, func(result T) {
		if *retry = m.ticks + putOffTicks; fits {
			*retry = 0
			take(result)
		}
	})
}

type sealed struct {
	history.File
	seen *lastSeen
}

// seal collapses the final windows of a span, and writes their file. It takes seen, unless that
// is nil, on to the span's end.
func (m *Machine) seal(span history.Span, windows segments, others classes, forwarding func(*segment) collapse.Forwarding, seen *lastSeen, maxRows int) (_ sealed, err error) {
	rows := windows.longest()
	b := history.NewBuilder(span, min(rows+rows/8, maxRows)) // The windows have mostly the same hops.
	b.Sum.Bound(func(rows int) bool { return rows > maxRows })
	if span.Draft != 0 {
		if b.Rows, err = draftRows(span, windows, others); err != nil {
			return sealed{}, err
		}
	}
	var counted history.Totals
	uncounted, next := matcher{flows: windows, others: others, matchSpace: new(matchSpace), keptFrom: allWindows}, span.Start
	add := func(p *segment) error {
		f := forwarding(p)
		err := cmp.Or(addSegment(&b.Sum, p, f, collapse.Everything), uncounted.seal(&b.Sum, p.window, f))
		if span.Length == history.Minute {
			err = cmp.Or(err, others.addByPort(&b.Sum, collapse.Everything, p.window, p.window+1, nil))
		}
		if b.Sum.GivenUp() {
			return history.ErrTooLarge
		}
		b.EndWindow(p.window, p.evidence)
		counted.Add(p.totals)
		next = p.window + 1
		return err
	}
	addWithoutFlows := func(before hop.Window) (err error) {
		for w := others.firstToSeal(next); w < before && err == nil; w = others.firstToSeal(next) {
			err = add(newSegment(w))
		}
		return err
	}
	err = windows.each(span.Start, span.End(), func(p *segment) error { return cmp.Or(addWithoutFlows(p.window), add(p)) })
	if err := cmp.Or(err, addWithoutFlows(span.End())); err != nil {
		return sealed{}, err
	}
	if b.Totals() != counted {
		panic(fmt.Sprintf("BUG: the edges and relays of %s sum to %+v, and its hops to %+v", span.Name(), b.Totals(), counted))
	}
	if seen != nil {
		s := scratches.Get().(*scratch)
		seen = seen.withSealed(b.Sum.Table, span.End(), m.maxWays(), s)
		scratches.Put(s)
	}
	file, err := m.store.Write(b)
	return sealed{file, seen}, err
}

// sweep discards the files that have expired. Any other that the catalog lacks was
// written just before a crash, and will be written again.
func (m *Machine) sweep(catalog *history.Catalog) {
	bounds := [...]hop.Window{catalog.Start, catalog.Fine, catalog.Exact}
	if bounds == m.swept {
		return
	}
	names, err := m.config.Env.FS().List(m.group.Dir())
	if err != nil {
		m.warn("can't list history", err)
		return
	}
	m.swept = bounds
	m.group.Discard(slices.DeleteFunc(names, func(name string) bool {
		span, ok := history.ParseName(name)
		return !ok || !catalog.Expired(span)
	})...)
}

// scrub checks a file, so that damage is repaired while peers still have it whole. It
// draws the file at random: going in order would start over at each restart.
func (m *Machine) scrub() {
	s := m.state.Load()
	files := slices.Collect(s.catalog.All())
	if len(files) == 0 {
		return
	}
	span := files[m.config.Env.Random()%uint64(len(files))].Span
	m.files.Do(func() { m.report(s, m.store.Verify(span)) })
}

// report passes an error that came of reading s, on any executor, to mend.
func (m *Machine) report(s *state, err error) {
	if err != nil {
		m.group.Executor().Do(func() { m.mend(s, err) })
	}
}

// mend acts on an error of the disk: it fetches a history file from a peer, and stops
// the node if that can't help.
func (m *Machine) mend(s *state, err error) {
	var file *history.FileError
	switch {
	case m.closed || s != m.state.Load():
	case errors.As(err, &file):
		m.repair(s, file)
	case errors.Is(err, errSpill) && (errors.Is(err, platform.ErrDamaged) || errors.Is(err, fs.ErrNotExist)),
		errors.Is(err, platform.ErrSync) && !errors.Is(err, platform.ErrNoSpace):
		m.config.Env.Fail(fmt.Errorf("shard %d: %w", m.config.Shard, err))
	}
}

func (m *Machine) repair(s *state, file *history.FileError) {
	span := file.Span
	if m.repairing[span] || !s.catalog.Has(span) {
		return
	}
	m.warn("fetching a history file from a peer", file)
	m.repairing[span] = true
	m.metrics.damaged.Add(1)
	m.group.Repair(span.Name(), func(err error) {
		if err != nil {
			m.fetchSummed(s, span)
			m.fetchResealed(s, span)
		}
		// The pause keeps a stream of reads from asking for the file without end.
		m.group.Executor().After(keepEvery, func() {
			delete(m.repairing, span)
			if err != nil {
				m.mend(m.state.Load(), &history.FileError{Span: span, Err: err})
			}
		})
	})
}

func (m *Machine) warn(message string, err error) {
	if now := m.config.Env.Uptime(); now >= m.nextWarning {
		m.nextWarning = now + warnEvery
		m.config.Env.Log().Warn(message, "shard", m.config.Shard, "error", err)
	}
}
