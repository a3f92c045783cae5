package probe

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// askEvery is the most time between two queries. Progress waits for them, and answers
	// warn of a probe that is 20 s behind.
	askEvery = 10 * time.Second
	// askGap is the least, and is what a change of this machine's ranges may wait.
	askGap     = time.Second
	askTimeout = 5 * time.Second
	// stateWithin is how long after a call its own probe has stated its range, even if the
	// call was a handshake with no answer.
	stateWithin = handshakeWait + askGap
	// returnWithin is how much later than this probe another may get through, when they start
	// together or the cluster comes back.
	returnWithin = 30 * time.Second
	// stateFor is how long a range stays stated after its last call, for the others to ask about.
	stateFor = time.Minute
	// maxLeft bounds the addresses that wait to be checked, at about 5 MB. Those that were
	// reported can't be missing, so a few of them are enough to find a wrong list.
	maxLeft     = wire.MaxProbedAddresses
	maxReported = 100
)

// An audit checks a reporter's decisions against what the other probes have told the
// cluster, and tells it the same of this machine. It changes no decision: it holds progress
// back until it can say whether windows need a notice. It is safe for concurrent use.
type audit struct {
	Config
	since time.Time
	// changed has a token while the cluster lacks news of the machine.
	changed chan struct{}

	mu     sync.Mutex
	own    []netip.Prefix
	stated map[netip.Prefix]time.Time // When each last had a call.
	// unasked has the addresses seen since the last query, and asked those of one that is under way.
	unasked, asked sightings
	// answeredSince is when queries last began to have answers, or zero while they have none.
	answeredSince time.Time
	overflowed    bool
	verdict       verdict
}

// A verdict is what an audit has found.
type verdict struct {
	// wrong says how the last answer differed from the fleet's ranges, if it did.
	wrong string
	// missed counts the addresses whose calls no probe reported.
	missed uint64
}

func newAudit(cfg Config, since time.Time) *audit {
	return &audit{Config: cfg, since: since, changed: make(chan struct{}, 1), stated: map[netip.Prefix]time.Time{}, unasked: newSightings(0)}
}

// leave notes that a call was left to the probe of an address.
func (a *audit) leave(address netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leaveLocked(keyOf(address), period{nanos, nanos})
}

func (a *audit) leaveLocked(address key, p period) {
	if !a.unasked.add(a.unasked.left, maxLeft, address, p) {
		a.overflowed, a.unasked.earliest = true, min(a.unasked.earliest, p.first)
	}
}

// report notes that a call was reported, since its opener was taken to have no probe.
func (a *audit) report(opener netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unasked.add(a.unasked.reported, maxReported, keyOf(opener), period{nanos, nanos})
}

func (a *audit) setOwn(own []netip.Prefix) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Equal(own, a.own) {
		a.own = own
		a.signalChange()
	}
}

// state notes that this probe reports the calls that others see come from a range.
func (a *audit) state(p netip.Prefix) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, found := a.stated[p]; !found {
		if len(a.stated) >= wire.MaxMachineRanges || slices.Contains(a.own, p) {
			return
		}
		a.signalChange()
	}
	a.stated[p] = time.Now()
}

// renew is state for a range that is stated already, and reports whether it was.
func (a *audit) renew(p netip.Prefix) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := a.stated[p]
	if found {
		a.stated[p] = time.Now()
	}
	return found
}

func (a *audit) isStated(address netip.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := a.stated[api.Range(address)]
	return found
}

func (a *audit) signalChange() {
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// take returns what has been found, and the time before which every call has been checked,
// or limit if that is earlier.
func (a *audit) take(limit time.Time) (verdict, time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, nanos := range []int64{a.unasked.earliest, a.asked.earliest} {
		if nanos != 0 {
			limit = earlier(limit, time.Unix(0, nanos))
		}
	}
	v := a.verdict
	a.verdict.missed = 0
	return v, limit
}

// run asks until ctx ends.
func (a *audit) run(ctx context.Context, cluster Cluster) {
	// Probes that start together do not go on asking together.
	next, retry := askGap+rand.N(askEvery-askGap), askGap
	for {
		changed := a.changed
		if err := a.ask(ctx, cluster, false); err == nil {
			retry = askGap
		} else {
			if retry == askGap && ctx.Err() == nil {
				a.Log.Warn("can't ask which callers have a probe; windows wait for that", "reason", err)
			}
			next, retry, changed = retry/2+rand.N(retry), min(2*retry, askEvery), nil
		}
		due := time.After(next)
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(next, askGap)):
		}
		select {
		case <-ctx.Done():
			return
		case <-due:
		case <-changed:
		}
		next = askEvery
	}
}

// ask makes one query. The last one judges every address by what the cluster knows so far.
func (a *audit) ask(ctx context.Context, cluster Cluster, last bool) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := cluster.Probed(ctx, a.query())
	now := time.Now()

	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		for address, p := range a.asked.left {
			a.leaveLocked(address, p)
		}
		for address, p := range a.asked.reported {
			a.unasked.add(a.unasked.reported, maxReported, address, p)
		}
		a.asked, a.answeredSince = sightings{}, time.Time{}
		return err
	}
	a.answeredSince = cmp.Or(a.answeredSince, now)
	known := now.Add(-time.Duration(answer.AgeSeconds * float64(time.Second)))
	due := known.Add(-stateWithin)
	switch {
	case last:
		known, due = now, now
	case now.Sub(a.answeredSince) < returnWithin: // The others may be starting or retrying too.
		due = a.since.Add(-1)
	}
	a.verdict.wrong = cmp.Or(a.judgeLeft(answer.Left, known.UnixNano(), due.UnixNano()), a.judgeReported(answer.Reported))
	a.asked = sightings{}
	if now.Sub(a.answeredSince) > stateFor { // The others have had time to ask, too.
		maps.DeleteFunc(a.stated, func(_ netip.Prefix, used time.Time) bool { return now.Sub(used) > stateFor })
	}
	return nil
}

func (a *audit) query() *wire.ProbedQuery {
	a.mu.Lock()
	select {
	case <-a.changed:
	default:
	}
	a.asked, a.unasked = a.unasked, newSightings(len(a.unasked.left))
	asked, own := a.asked, len(a.own)
	prefixes := slices.Concat(a.own, slices.SortedFunc(maps.Keys(a.stated), netip.Prefix.Compare))
	a.mu.Unlock()

	ranges := make([]wire.MachineRange, min(len(prefixes), wire.MaxMachineRanges))
	for i := range ranges {
		ranges[i] = wire.MachineRange{Prefix: prefixes[i], Own: i < own, Local: a.Scope.NetworkOf(prefixes[i]) != ""}
	}
	return &wire.ProbedQuery{
		Source: a.Source, Scope: wire.ScopeFrom(a.Scope), WatchingSince: a.since.UnixNano(), Since: asked.earliest,
		Machine: wire.NewMachine(a.Scope.Network, ranges), Left: ascending(asked.left), Reported: ascending(asked.reported),
	}
}

// judgeLeft counts the addresses whose calls were missed. The exceptions go by what the probes
// had stated at the time known, which includes their ranges for every call until due. It keeps
// the addresses that can't be judged yet for the next query.
func (a *audit) judgeLeft(exceptions []api.ProbedAddress, known, due int64) (wrong string) {
	for _, e := range exceptions {
		p, found := a.asked.left[keyOf(e.Address)]
		from := p.first // When its calls began to have no probe.
		switch {
		case !found:
			continue
		case e.Since.IsZero() || p.first < e.Since.UnixNano():
		case !e.Until.IsZero() && p.last >= e.Until.UnixNano():
			from = max(from, e.Until.UnixNano())
		default:
			continue
		}
		delete(a.asked.left, keyOf(e.Address))
		if from > due {
			a.leaveLocked(keyOf(e.Address), period{from, p.last})
			continue
		}
		a.verdict.missed++
		wrong = cmp.Or(wrong, fmt.Sprintf("it left the calls of %s to a probe that was not running; start one on that machine, or list the address in --unprobed", e.Address))
	}
	if a.overflowed {
		a.overflowed = false
		a.verdict.missed++
		wrong = cmp.Or(wrong, "it left the calls of more addresses to other probes than it could check")
	}
	// A full list says nothing of the addresses after it. They can't add to a notice.
	cut := len(exceptions) >= api.MaxProbedExceptions && wrong == ""
	for address, p := range a.asked.left {
		if cut && address.addr().Compare(exceptions[len(exceptions)-1].Address) > 0 {
			a.leaveLocked(address, p)
		} else if p.last >= known { // Its probe may have stopped since.
			a.leaveLocked(address, period{max(p.first, known), p.last})
		}
	}
	return wrong
}

func (a *audit) judgeReported(exceptions []api.ProbedAddress) (wrong string) {
	for _, e := range exceptions {
		if p := a.asked.reported[keyOf(e.Address)]; p.last >= e.Since.UnixNano() && (e.Until.IsZero() || p.first < e.Until.UnixNano()) {
			return fmt.Sprintf("the calls of %s count twice, since it has a probe and is not in --probed", e.Address)
		}
	}
	return ""
}
