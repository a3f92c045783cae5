package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

const (
	// askGap is the least time between two queries, and what a change of this machine's
	// ranges may wait. The cluster says what the most is.
	askGap     = time.Second
	askTimeout = 5 * time.Second
	// A large fleet asks at multiples of askTogether on the clock. A node then wakes once for
	// many queries, and its table is in the processor's cache for all but the first.
	askTogether = time.Second
	// stateWithin is how long after a call its own probe has stated its range, even if the
	// call was a handshake with no answer.
	stateWithin = handshakeWait + askGap
	// returnWithin is how much later than this probe another may get through, when they start
	// together or the cluster comes back.
	returnWithin = 30 * time.Second
	// lateWithin is how much later it may be while its windows wait for leases anyway. After 2.5 minutes this probe would count as stuck.
	lateWithin = 2 * time.Minute
	// A sound node's answer is younger than staleAfter and a quarter of the time between queries.
	staleAfter = 5 * time.Second
	// stateFor is how long a range stays stated after its last call, for the others to ask about.
	stateFor = 2 * (probed.MaxEvery + probed.Slack)
	// maxSighted bounds the addresses of each kind that wait to be checked, at about 5 MB.
	maxSighted = wire.MaxProbedAddresses

	tooManyAddresses = "it saw the calls of more addresses than it could check"
)

// An audit checks a reporter's decisions against what the other probes have told the
// cluster, and tells it the same of this machine. It changes no decision, and only finds
// the windows that need a notice. In a small fleet it holds progress back until it knows. A large
// one asks too seldom for that, and its notices are added afterwards. It is safe for concurrent use.
type audit struct {
	Config
	since time.Time
	// changed has a token while the next query should not wait, and awaited while it should wait only a round.
	changed, awaited chan struct{}
	// Its queries carry the publisher's statements, and their answers tell the follower when to ask.
	publisher *publisher
	follower  *follower
	balancers *balancers

	mu     sync.Mutex
	own    []netip.Prefix
	stated map[netip.Prefix]time.Time // When each last had a call.
	// guests has the machine's guests' ranges, and departed when each former one was found gone.
	guests   []netip.Prefix
	departed map[netip.Prefix]time.Time
	// unasked has the addresses seen since the last query, and asked those of one that is under way.
	unasked, asked sightings
	sharing        sharing
	// resume is the last address of an answer that was full. The next query is about those after it,
	// since the same ones might fill every answer.
	resume netip.Addr
	// answeredSince is when queries last began to have fresh answers, or zero while they have none.
	// After returnWithin, one failure does not end that: a node may have died since the last query. Failed says that there was one.
	answeredSince time.Time
	failed        bool
	// every is the time between queries, and doubtful says that the next should come sooner.
	every    time.Duration
	doubtful bool
	// unchecked has the calls for which unasked had no room, and missed those that the cluster
	// has yet to hear were missed or counted twice. misdrawn joins missed at the next query.
	unchecked, missed, misdrawn period
	verdict                     verdict
	foundAt                     time.Time
	// waited says that the last answer left calls unjudged for a late probe. If some that ended long ago then prove
	// missed, bygone says why. A verdict would mark every window of the wait, so progress stays until the cluster
	// has their own time, which it had at bygoneStored, and the reason is given once progress has caught up.
	waited       bool
	bygone       string
	bygoneStored time.Time
}

// A verdict is what an audit has found.
type verdict struct {
	// wrong says how a recent answer differed from the fleet's ranges, if it did.
	wrong string
	// missed counts the addresses whose calls no probe reported.
	missed uint64
}

func newAudit(cfg Config, since time.Time) *audit {
	return &audit{
		Config: cfg, since: since, every: probed.MinEvery, changed: make(chan struct{}, 1), awaited: make(chan struct{}, 1),
		publisher: newPublisher(cfg, since), follower: newFollower(cfg, since), balancers: newBalancers(),
		stated: map[netip.Prefix]time.Time{}, departed: map[netip.Prefix]time.Time{}, unasked: newSightings(0),
		sharing: sharing{unasked: map[key]period{}, passing: map[netip.Addr]time.Time{}},
	}
}

// leave notes that a call was left to the probe of an address.
func (a *audit) leave(address netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.leaveLocked(keyOf(address), period{nanos, nanos}); len(a.unasked.left) == maxSighted/2 {
		a.signalChange()
	}
}

func (a *audit) leaveLocked(address key, p period) { a.sight(a.unasked.left, address, p) }

// sight adds to one of unasked's maps.
func (a *audit) sight(to map[key]period, address key, p period) {
	if !a.unasked.add(to, address, p) {
		a.unchecked, a.unasked.earliest = a.unchecked.with(p), min(a.unasked.earliest, p.first)
	}
}

// report notes that a call was reported, since its opener was taken to have no probe.
func (a *audit) report(opener netip.Addr, nanos int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.sight(a.unasked.reported, keyOf(opener), period{nanos, nanos}); len(a.unasked.reported) >= maxSighted/2 {
		a.signalChange()
	}
}

func (a *audit) setOwn(own []netip.Prefix) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.Equal(own, a.own) {
		a.own = own
		a.signalChange()
	}
}

// setGuests notes which ranges have left the machine. Their addresses may go to one that has no probe.
func (a *audit) setGuests(guests []netip.Prefix) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now, has := time.Now(), make(map[netip.Prefix]bool, len(guests))
	for _, p := range guests {
		has[p] = true
		a.signalEnd(p)
		delete(a.departed, p)
	}
	maps.DeleteFunc(a.departed, func(p netip.Prefix, gone time.Time) bool { return a.stated[p].IsZero() && now.Sub(gone) > stateFor })
	for _, p := range a.guests {
		if !has[p] {
			a.departed[p] = now
			a.signalEnd(p)
		}
	}
	a.guests = guests
}

// endOf returns the time from which a stated range's calls are not this probe's, or 0.
func (a *audit) endOf(p netip.Prefix) int64 {
	gone, used := a.departed[p], a.stated[p]
	if gone.IsZero() || used.IsZero() {
		return 0
	}
	return max(gone.UnixNano(), used.UnixNano()) + int64(arriveWithin)
}

// signalEnd hurries the next query if a range has an end, which is changing.
func (a *audit) signalEnd(p netip.Prefix) {
	if a.endOf(p) != 0 {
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
	a.signalEnd(p)
}

// renew is state for a range that is stated already, and reports whether it was.
func (a *audit) renew(p netip.Prefix) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := a.stated[p]
	if found {
		a.stated[p] = time.Now()
		a.signalEnd(p)
	}
	return found
}

func (a *audit) isStated(address netip.Addr) bool { return a.states(api.Range(address)) }

func (a *audit) states(p netip.Prefix) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, found := a.stated[p]
	return found
}

func (a *audit) signalChange() { signal(a.changed) }

func signal(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}

func unsignal(tokens <-chan struct{}) {
	select {
	case <-tokens:
	default:
	}
}

// misdraw notes calls that the follower let through, and should not have.
func (a *audit) misdraw(calls period, reason string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.misdrawn, a.verdict.wrong, a.foundAt = a.misdrawn.with(calls), reason, time.Now()
	a.signalChange()
}

// take returns what has been found, and how far progress may go towards limit.
func (a *audit) take(limit time.Time) (verdict, time.Time) {
	if a.follower.waitsForOthers() || a.publisher.isAwaited() {
		signal(a.awaited)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, nanos := range []int64{a.unasked.earliest, a.asked.earliest, a.sharing.from, a.sharing.askedFrom} {
		if nanos != 0 && a.every == probed.MinEvery {
			limit = earlier(limit, time.Unix(0, nanos))
		}
	}
	if a.bygone != "" && a.missed != (period{}) {
		limit = earlier(limit, time.Unix(0, a.missed.first))
	}
	v := a.verdict
	a.verdict.missed = 0
	return v, limit
}

// run asks until ctx ends.
func (a *audit) run(ctx context.Context, cluster Cluster) {
	var (
		retry  = askGap
		spread time.Duration
	)
	for {
		err := a.ask(ctx, cluster, false)
		a.mu.Lock()
		next, every, changed, awaited := a.every, a.every, a.changed, a.awaited
		if a.doubtful {
			next = probed.MinEvery
		}
		a.mu.Unlock()
		switch {
		case err != nil:
			if retry == askGap && ctx.Err() == nil {
				a.Log.Warn("can't ask which callers have a probe", "reason", err)
			}
			next, retry, changed, awaited = retry/2+rand.N(retry), min(2*retry, probed.MinEvery), nil, nil
		case every > spread && next == every: // Probes that start together do not go on asking together.
			next, retry, spread = rand.N(every), askGap, 2*every
		default:
			retry = askGap
		}
		if err == nil && every > probed.MinEvery {
			next = time.Until(time.Now().Add(next).Truncate(askTogether))
		}
		due, round := time.After(next), time.After(probed.Round(every))
		if !wait.For(ctx, min(next, askGap)) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-due:
		case <-changed:
		case <-awaited:
			select {
			case <-ctx.Done():
				return
			case <-changed:
			case <-round:
			}
		}
	}
}

// finish judges the last calls, and stores the notice that they may need.
func (a *audit) finish(ctx context.Context, cluster Cluster) error {
	a.resume = netip.Addr{}
	err := a.ask(ctx, cluster, true)
	for err == nil && a.resume.IsValid() {
		err = a.ask(ctx, cluster, true)
	}
	if err == nil && a.missed != (period{}) {
		err = a.ask(ctx, cluster, true)
	}
	return err
}

// ask makes one query. The last one judges every address by what the cluster knows so far.
func (a *audit) ask(ctx context.Context, cluster Cluster, last bool) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := cluster.Probed(ctx, a.query())
	now := time.Now()
	if err == nil {
		if late := a.publisher.stored(now); late != (period{}) {
			a.misdraw(late, "it reached the cluster too late to say where some calls to its published ports went")
		}
		a.follower.hear(answer.PublishedDigest, everyOf(answer), a.forgetBefore())
	} else if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeOverloaded {
		a.publisher.refused()
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		for address, p := range a.asked.left {
			a.leaveLocked(address, p)
		}
		for address, p := range a.asked.reported {
			a.sight(a.unasked.reported, address, p)
		}
		a.sharing.fail()
		if a.failed || now.Sub(a.answeredSince) < returnWithin {
			a.answeredSince = time.Time{}
		}
		a.asked, a.failed = sightings{}, true
		return err
	}
	a.answeredSince, a.missed, a.doubtful, a.failed = cmp.Or(a.answeredSince, now), period{}, false, false
	a.every = everyOf(answer)
	if seconds(answer.AgeSeconds) > staleAfter+a.every/4 { // The node can't read some log, and so nobody can write it.
		a.answeredSince = now
	}
	known := now.Add(-seconds(answer.AgeSeconds))
	due := known.Add(-stateWithin)
	switch {
	case last:
		known, due = now, now
	case now.Sub(a.answeredSince) < returnWithin: // The others may be starting or retrying too.
		due = a.since.Add(-1)
	}
	// Only a probe whose progress waits can be sure that no window closes meanwhile.
	patient := !last && a.every == probed.MinEvery && now.Sub(a.answeredSince) < lateWithin
	// What was wrong stands for a round, since a query that comes early has few addresses.
	bygone := a.takeBygone(now, last)
	wrong := cmp.Or(a.judgeLeft(answer.Left, known.UnixNano(), due.UnixNano(), patient), a.judgeReported(answer.Reported, due.UnixNano()),
		a.judgeShared(answer.Shared, known.UnixNano(), due.UnixNano()), a.judgeBalanced(answer.Shared, due, now), bygone)
	if wrong != "" {
		a.verdict.wrong, a.foundAt = wrong, now
	} else if now.Sub(a.foundAt) >= a.every {
		a.verdict.wrong = ""
	}
	a.asked = sightings{}
	if now.Sub(a.answeredSince) > stateFor { // The others have had time to ask, too.
		maps.DeleteFunc(a.stated, func(_ netip.Prefix, used time.Time) bool { return now.Sub(used) > stateFor })
		maps.DeleteFunc(a.sharing.passing, func(_ netip.Addr, used time.Time) bool { return now.Sub(used) > stateFor })
	}
	return nil
}

// takeBygone follows each answer. It returns the reason for bygone calls once that is due.
func (a *audit) takeBygone(now time.Time, last bool) (wrong string) {
	if a.bygone == "" {
		return ""
	}
	if a.bygoneStored = cmp.Or(a.bygoneStored, now); last || now.Sub(a.bygoneStored) > stateWithin {
		wrong, a.bygone = a.bygone, ""
	}
	return wrong
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func everyOf(answer api.ProbedAnswer) time.Duration {
	return min(max(seconds(answer.EverySeconds), probed.MinEvery), probed.MaxEvery)
}

// forgetBefore returns the time before which all probes have been able to follow or check their calls, or 0.
func (a *audit) forgetBefore() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if before := time.Now().Add(-a.every - holdFor); !a.answeredSince.IsZero() && a.answeredSince.Before(before) {
		return before.UnixNano()
	}
	return 0
}

// waitsForLateProbes reports whether progress may stand still for longer than others' calls can wait for it.
func (a *audit) waitsForLateProbes() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.doubtful && a.every == probed.MinEvery
}

func (a *audit) query() *wire.ProbedQuery {
	unsignal(a.awaited)
	forgetBefore := a.forgetBefore()
	forwarding := a.publisher.statement(forgetBefore, a.follower.waitsForOthers() || a.waitsForLateProbes())
	a.mu.Lock()
	unsignal(a.changed)
	if a.misdrawn != (period{}) {
		a.missed, a.misdrawn = a.missed.with(a.misdrawn), period{}
	}
	a.asked, a.unasked = a.unasked, newSightings(len(a.unasked.left))
	if a.resume.IsValid() {
		for address, p := range a.asked.takeThrough(a.resume) {
			a.leaveLocked(address, p)
		}
	}
	asked, unshared, own, passing, missed := a.asked, maps.Clone(a.sharing.ask()), len(a.own), len(a.own)+len(a.stated), a.missed
	prefixes := slices.Concat(a.own, slices.SortedFunc(maps.Keys(a.stated), netip.Prefix.Compare), a.sharing.stated())
	if a.every == probed.MinEvery { // A large fleet can't store descriptions that change with each query.
		prefixes = append(prefixes, a.balancers.statement(forgetBefore, time.Now(), unshared)...)
	}
	ranges := make([]wire.MachineRange, min(len(prefixes), wire.MaxMachineRanges))
	room := wire.MaxMachineRanges - len(ranges)
	for i := range ranges {
		ranges[i] = wire.MachineRange{Prefix: prefixes[i], Own: i < own, Passing: i >= passing, Local: a.Scope.NetworkOf(prefixes[i]) != ""}
		if end := a.endOf(prefixes[i]); end != 0 && i >= own && i < passing && room > 0 {
			ranges[i].Until, room = end, room-1
		}
	}
	a.mu.Unlock()

	q := &wire.ProbedQuery{
		Source: a.Source, Scope: wire.ScopeFrom(a.Scope), WatchingSince: a.since.UnixNano(), Since: asked.earliest,
		Machine: wire.NewMachine(a.Scope.Network, ranges).WithForwarding(&forwarding), Left: ascending(asked.left), Reported: ascending(asked.reported),
		Unshared: ascending(unshared),
	}
	if missed != (period{}) {
		q.MissedFrom, q.MissedUntil = missed.first, missed.last+1
	}
	return q
}

// judgeLeft counts the addresses whose calls were missed. The exceptions go by what the probes
// had stated at the time known, which includes their ranges for every call until due. It keeps
// the addresses that can't be judged yet for the next query, and if it is patient those whose probe could still be in time.
func (a *audit) judgeLeft(exceptions []api.ProbedAddress, known, due int64, patient bool) (wrong string) {
	waited := a.waited && a.every == probed.MinEvery
	a.waited = waited && a.resume.IsValid() // Each page of an answer is judged as its first.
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
		if from > due || patient && e.Since.IsZero() && !e.Until.IsZero() && from >= e.Until.UnixNano() {
			a.leaveLocked(keyOf(e.Address), period{from, p.last})
			a.doubtful, a.waited = true, a.waited || from <= due
			continue
		}
		why := fmt.Sprintf("it left the calls of %s to a probe that was not running, or had yet to reach the cluster; start one on that machine, or list the address in --unprobed", e.Address)
		if waited && p.last < due-int64(returnWithin) {
			a.missed, a.bygone, a.bygoneStored = a.missed.with(period{from, p.last}), cmp.Or(a.bygone, why), time.Time{}
			a.signalChange()
			continue
		}
		a.miss(period{from, p.last})
		wrong = cmp.Or(wrong, why)
	}
	if a.unchecked != (period{}) {
		a.miss(a.unchecked)
		a.unchecked = period{}
		wrong = cmp.Or(wrong, tooManyAddresses)
	}
	// Where there is a notice, it takes in the addresses that the answer had no room for.
	a.resume = netip.Addr{}
	for address, p := range a.asked.left {
		if unjudged := isPast(exceptions, address); unjudged && wrong != "" {
			a.missed = a.missed.with(p)
		} else if unjudged {
			a.leaveLocked(address, p)
			a.resume, a.waited = exceptions[len(exceptions)-1].Address, a.waited || waited
			a.signalChange()
		} else if p.last >= known { // Its probe may have stopped since.
			a.leaveLocked(address, period{max(p.first, known), p.last})
		}
	}
	return wrong
}

// isPast reports whether a list was full before it came to an address, and so says nothing of it.
func isPast(exceptions []api.ProbedAddress, address key) bool {
	return len(exceptions) >= api.MaxProbedExceptions && address.addr().Compare(exceptions[len(exceptions)-1].Address) > 0
}

func (a *audit) miss(p period) {
	a.verdict.missed++
	a.missed = a.missed.with(p)
	a.signalChange()
}

// judgeReported finds the calls that counted twice. Their windows need a notice as well, and in
// a large fleet progress has passed them. It keeps the calls after due for the next query, since
// their openers' probes may have yet to state them.
func (a *audit) judgeReported(exceptions []api.ProbedAddress, due int64) (wrong string) {
	for _, e := range exceptions {
		if p := a.asked.reported[keyOf(e.Address)]; p.hadProbe(e) {
			a.missed = a.missed.with(p)
			a.signalChange()
			wrong = cmp.Or(wrong, fmt.Sprintf("the calls of %s count twice, since it has a probe and is not in --probed", e.Address))
			delete(a.asked.reported, keyOf(e.Address))
		}
	}
	for address, p := range a.asked.reported {
		if unjudged := isPast(exceptions, address); unjudged && wrong != "" {
			a.missed = a.missed.with(p)
		} else if unjudged {
			a.sight(a.unasked.reported, address, p)
		} else if p.last > due {
			a.sight(a.unasked.reported, address, period{max(p.first, due), p.last})
		}
	}
	return wrong
}

func (a *audit) judgeBalanced(exceptions []api.ProbedAddress, due, now time.Time) string {
	calls, wrong := a.balancers.judge(exceptions, due, now)
	if wrong != "" {
		a.missed = a.missed.with(calls)
		a.signalChange()
	}
	return wrong
}
