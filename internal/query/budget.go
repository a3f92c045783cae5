package query

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/count/shard"
)

const (
	// MaxTime is how long a question may go on reading.
	MaxTime = 18 * time.Second

	// A row takes about rowBytes while it is read and merged, a link of the whole graph linkBytes,
	// and a row that is listed listedBytes more, as a value and as JSON.
	rowBytes, linkBytes, listedBytes = 450, 200, 600
	// An intended path that a rejected call may have been meant to take costs about intendedPathBytes while it is judged.
	intendedPathBytes = 1000
	// readAtOnce is how many shards may be working on one question's rows at a time.
	readAtOnce = 3
)

var (
	errTooLarge = errors.New("the answer is too large for the memory that is free, or took another node too long")
	errTooSlow  = errors.New("the answer took too long")
)

// A Budget bounds one question's time and memory. Once it is over, the question reads no more and its
// answer must be dropped. A nil Budget has no bounds.
type Budget struct {
	// Busy says that questions compete for the cores, so that this one makes do with older shared readings.
	Busy bool

	engine   *Engine
	left     func() bool
	deadline time.Time
	// spare is the memory that was free as it began. All budgets under way share that.
	spare int64
	limit int64
	// scrapes means that it is for the scrape that pages. Overdue has the regions that are no longer waited for.
	scrapes bool
	overdue *sync.Map

	mu          sync.Mutex
	rows, bytes int64
	why         atomic.Pointer[error]
}

// Begin starts the budget of a question with a limit on its lists. Left, unless nil, reports whether
// nobody waits for the answer any more.
func (e *Engine) Begin(limit int, left func() bool) *Budget {
	t := &Budget{engine: e, left: left, deadline: e.cfg.Now().Add(MaxTime), spare: math.MaxInt64, limit: int64(limit), overdue: new(sync.Map)}
	if limit == 0 {
		t.limit = math.MaxInt64
	}
	if e.cfg.Memory != nil {
		t.spare = e.cfg.Memory().Spare()
	}
	return t
}

// Refusal returns why the question has no answer, or nil.
func (t *Budget) Refusal() *api.Error {
	why := t.why.Load()
	if why == nil {
		return nil
	}
	code := api.CodeOverloaded
	if errors.Is(*why, errTooSlow) {
		code = api.CodeUnavailable
	}
	return api.Errorf(code, "%v; ask about fewer services or a shorter range, or for fewer rows", *why)
}

// End frees the budget's memory for others.
func (t *Budget) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.engine.held.Add(-t.bytes)
	t.bytes, t.rows = 0, -1
}

// forAll begins the budget of a reading that other questions may share, so it outlasts t's asker.
func (t *Budget) forAll() *Budget {
	if t == nil {
		return nil
	}
	return &Budget{engine: t.engine, deadline: t.engine.cfg.Now().Add(MaxTime), spare: t.spare, overdue: t.overdue}
}

// since returns how far the engine's clock has gone on, or 0 for a nil Budget.
func (t *Budget) since(then time.Time) time.Duration {
	if t == nil {
		return 0
	}
	now, _ := t.engine.now()
	return now.Sub(then)
}

// note ends the budget if some data is missing for the sake of a bound.
func (t *Budget) note(why error) {
	for _, bound := range [...]error{errTooLarge, errTooSlow} {
		if t != nil && errors.Is(why, bound) {
			t.why.CompareAndSwap(nil, new(bound))
		}
	}
}

// over returns why the question must read no more, or nil.
func (t *Budget) over() error {
	if t == nil {
		return nil
	}
	if t.left != nil && t.left() || t.engine.cfg.Now().After(t.deadline) {
		t.note(errTooSlow)
	}
	if why := t.why.Load(); why != nil {
		return *why
	}
	return nil
}

// bound has a shard keep to the budget.
func (t *Budget) bound(q *shard.Question) {
	if t != nil {
		q.MaxRows = shard.RowsIn((max(0, t.spare) - t.engine.held.Load()) / rowBytes / readAtOnce)
		q.Left = func() bool { return t.over() != nil }
	}
}

// take charges the budget for a part that replaces another, and returns why it can't be had, or nil.
func (t *Budget) take(part, old *shard.Part) error {
	if part.GivenUp {
		t.note(errTooLarge)
	}
	return t.charge(rowsOf(part)-rowsOf(old), int64(len(part.Links)-len(old.Links))*linkBytes)
}

// charge adds some rows and some other bytes to the budget, and returns why the question must stop, or nil.
func (t *Budget) charge(rows, bytes int64) error {
	if err := t.over(); t == nil || err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rows < 0 { // Its asker has stopped waiting.
		t.note(errTooSlow)
		return errTooSlow
	}
	more := rows*rowBytes + bytes + (min(t.rows+rows, t.limit)-min(t.rows, t.limit))*listedBytes
	t.rows, t.bytes = t.rows+rows, t.bytes+more
	if held := t.engine.held.Add(more); held > t.spare && t.bytes > shard.LeastRows*rowBytes {
		t.note(errTooLarge)
		return errTooLarge
	}
	return nil
}

// affords charges the reading's budget for a copy of some candidates. Once that is refused the reading is partial, and judges no more.
func (r *reading) affords(all candidates) bool {
	var intendedPaths int64
	for i := range all {
		intendedPaths += int64(len(all[i].intendedPaths))
	}
	err := r.budget.charge(0, max(0, intendedPaths-1)*intendedPathBytes) // A row's own charge covers one.
	r.miss(err)
	return err == nil
}

// goesOn reports whether anybody can still use the answer. Work between two reads must ask, if it can be long.
func (r *reading) goesOn() bool { return r.affords(nil) }

func rowsOf(p *shard.Part) int64 {
	small := len(p.Earlier) + len(p.EarlierRelays) + len(p.Vouched) + len(p.VouchedRelays)
	unmatched := len(p.Witnessed) + len(p.Undirected) + len(p.UnmatchedHops)
	return int64(len(p.Edges) + len(p.Through) + len(p.Relays) + len(p.Late) + len(p.Hops) + len(p.LateHops) + unmatched + small/4)
}
