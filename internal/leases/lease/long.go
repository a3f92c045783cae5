package lease

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
)

// The writer counts its work in units of about 10 ns. Where a long entry pauses depends on them, so they are part of the log's format.
const (
	scanWork    = 1
	lookWork    = 16
	rewriteWork = 256
)

// A longEntry is one that reads or changes the whole table, as ending a source does. It is a coroutine that pauses between
// partitions, and goes on at later positions, so that other entries are applied meanwhile.
//
// Invariant: while it is paused, the partitions keep their ranges, and all that is derived from its events is up to date.
type longEntry struct {
	next  func() (struct{}, bool)
	stop  func()
	pause func(struct{}) bool
	// running is false while it is paused, and while it does what must not be interrupted.
	running, paused bool
	work            int
	added           additions
	// beforePause, unless nil, stores the records that it has in hand.
	beforePause func()
}

type abandoned struct{}

// Begin runs the table's part of an entry, and reports whether that is done. If not, Continue takes it further. Meanwhile the
// writer must not move the fixed time, cut, reclaim or take a snapshot, nor apply what the paused entry's outcome depends on.
func (t *Table) Begin(at Position, entry func()) (done bool) {
	if len(t.store.list) == 1 {
		entry()
		return true
	}
	l := &longEntry{added: t.store.added}
	l.next, l.stop = iter.Pull(func(pause func(struct{}) bool) {
		defer func() {
			if failure := recover(); failure != nil && failure != (abandoned{}) {
				panic(fmt.Sprintf("%v\n%s", failure, debug.Stack())) // The caller of next would show only its own.
			}
		}()
		l.pause = pause
		entry()
	})
	t.long = l
	return t.Continue(at)
}

// Continue gives the paused entry a turn, and reports whether it is done.
func (t *Table) Continue(at Position) (done bool) {
	l, others := t.long, t.store.added
	t.store.added, t.store.resumedAt, l.running, l.work = l.added, at, true, 0
	_, l.paused = l.next()
	if l.added, l.running, t.store.added = t.store.added, false, others; !l.paused {
		t.long = nil
	}
	return !l.paused
}

// IsPaused reports whether the writer is at work on an entry other than the one that awaits Continue.
func (t *Table) IsPaused() bool { return t.long != nil && !t.long.running }

// Abandon frees a paused entry, if there is one. The table must then be restored or dropped.
func (t *Table) Abandon() {
	if l := t.long; l != nil {
		t.long = nil
		l.stop()
	}
}

// running returns the long entry if the writer is at work on it, or else nil.
func (t *Table) running() *longEntry {
	if t.long != nil && t.long.running {
		return t.long
	}
	return nil
}

func (t *Table) spend(work int) {
	if l := t.running(); l != nil {
		l.work += work
	}
}

// mayPause lets other entries go first, if this one has had its turn.
func (t *Table) mayPause() {
	l := t.running()
	if l == nil || l.work < t.PartitionEvents*rewriteWork {
		return
	}
	if l.beforePause != nil {
		l.beforePause()
	}
	if !l.pause(struct{}{}) {
		panic(abandoned{})
	}
}

// atOnce keeps the writer from pausing until it calls the result.
func (t *Table) atOnce() (end func()) {
	l := t.running()
	if l == nil {
		return func() {}
	}
	l.running = false
	return func() { l.running = true }
}

// sweep yields each partition to the writer, which may pause between them.
func (t *Table) sweep(yield func(*store) bool) {
	for _, s := range t.store.list {
		t.mayPause()
		if t.spend(len(s.events) * scanWork); !yield(s) {
			return
		}
	}
}

// sweepFor is sweep for the partitions in which some sources have claims, or else acquires. So a source costs only its own ranges.
func (t *Table) sweepFor(claims bool, sources func(sourceID) bool) iter.Seq[*store] {
	wanted := func(w writer) bool { return w.claims == claims && sources(w.source) }
	return func(yield func(*store) bool) {
		for _, s := range t.store.list {
			if len(t.store.list) > 1 && !slices.ContainsFunc(s.writers, wanted) {
				continue
			}
			t.mayPause()
			if t.spend(len(s.events) * scanWork); !yield(s) {
				return
			}
		}
	}
}

// acquiredBy is recordsWhere for the addresses at which a source has an acquire.
func (t *Table) acquiredBy(id sourceID) iter.Seq[[]record] {
	return t.recordsAmong(t.sweepFor(false, id.is), func(e *event) bool { return e.source == id && !e.is(isRelease|isClaim) })
}

func (id sourceID) is(other sourceID) bool { return id == other }

// events yields every event to the writer, which may pause between partitions.
func (t *Table) events(yield func(*event) bool) {
	for s := range t.sweep {
		for i := range s.events {
			if !yield(&s.events[i]) {
				return
			}
		}
	}
}

// recordsSince yields what the present entry has added since an extent. From the zero Extent, that is every record.
func (t *Table) recordsSince(since Extent) iter.Seq[record] {
	return func(yield func(record) bool) {
		each := func(run addedRun) bool {
			for i := run.first; i < run.end; i++ {
				if !yield(run.store.record(ref(i + 1))) {
					return false
				}
			}
			return true
		}
		if since.events == 0 {
			for s := range t.sweep {
				if t.spend(len(s.events) * lookWork); !each(addedRun{store: s, end: len(s.events)}) {
					return
				}
			}
			return
		}
		for _, run := range t.store.addedSince(since) {
			if l := t.running(); l != nil && l.paused { // Otherwise they are no more than a request has.
				t.mayPause()
				t.spend((run.end - run.first) * 4 * lookWork)
			}
			if !each(run) {
				return
			}
		}
	}
}

// SharesAcquires reports whether a batch has an acquire that a source has sent too.
func (t *Table) SharesAcquires(b *Batch, source string) bool {
	var walk pass
	id := t.sources.lookup(source)
	return slices.ContainsFunc(b.Events, func(e Event) bool {
		return e.Kind == acquire && sentBy(walk.appendCopies(nil, &t.store, new(t.record(b, &e))), func(s sourceID) bool { return s == id })
	})
}
