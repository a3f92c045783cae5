package judge

import (
	"math"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A depth says how much a pass reads.
type depth int

const (
	// head reads the newest windows, and recent the outdated ones among all that are kept.
	// They stand in while whole passes are too dear to keep up.
	head depth = iota
	recent
	// whole reads every window after the last that was judged as final.
	whole
	depths
)

const (
	// Whole passes take one part in share of the time, and may save up that of saved. That is by
	// the clock, so they take less where cores are contended.
	share, saved = 20, 20 * time.Second
	// An input is charged leastCost at least, about what a small one takes. So the budget also holds where work takes no time, as in a simulation.
	leastCost = 200 * time.Microsecond
	// While flows come, a view is published every headEvery. The shallower passes have
	// as much of the time as whole ones, or more if they would rest for longer than this.
	headEvery, longestHeadRest, longestRecentRest = time.Second, 1500 * time.Millisecond, 25 * time.Second
	// A small cluster that nobody asks has a whole pass every wholeEvery, or rests for restPerInput if hours are not final.
	// A large one with a backlog rests for wholeEvery.
	wholeEvery, restPerInput = hop.WindowLength, 300 * time.Millisecond
	// A whole pass that has taken slowPass lets the head go first. In a backlog it then works for one part in
	// finalShare of the time at final windows, which it reads once, and for one in openShare at others.
	slowPass, finalShare, openShare = time.Second, 2, 4
	// A pass gives the executor up after longestTurn.
	longestTurn = 200 * time.Millisecond
	// After a backlog has kept whole passes from the present for behindAfter, views go on without them.
	behindAfter = 30 * time.Second
	// The shards' counts are about shardLag old.
	shardLag = 500 * time.Millisecond
	// leastRest keeps questions that need more than the shards have from spinning. It doubles with each failure, up to longestRetry.
	leastRest, longestRetry = 20 * time.Millisecond, time.Second
	// A checkpoint is logged each saveEvery, which bounds what a restart reads again, and sooner if it is awaited.
	saveEvery = time.Minute
	noTime    = time.Duration(math.MaxInt64 / 2)
)

// A pacer keeps the runner within its share of a core. Its times are uptimes.
type pacer struct {
	restUntil, retryAfter [depths]time.Duration
	// A pass of that depth or a deeper one last reached the present at reachedAt.
	reachedAt [depths]time.Duration
	// The last whole pass began at beganAt. They have spent their share up to spentUntil, and the last two took lastTook.
	// The last had lastInputs that were not final.
	beganAt, spentUntil time.Duration
	lastTook            [2]time.Duration
	lastInputs          int
	// headTakes is how long the last head pass over large windows took for each.
	headTakes time.Duration
	// sparing means that there is no memory for a second set of inputs.
	sparing bool
	// hurried means that passes over large windows take so long that they must not read one again only for its age.
	hurried bool

	// Counts may be changing until busyUntil, and questions coming until askedUntil.
	busyUntil, askedUntil time.Duration
	// Stirred says that counts or watermarks have changed since the last whole pass began, and moved that the latter have.
	// Asked says that a newer view is wanted at once: by a question, or by a watermark unless there is a backlog.
	stirred, moved, asked bool
	flows                 uint64
	settled, final        hop.Time
	// Owed says that no pass deeper than the head has begun since a watermark moved.
	owed bool

	savedAt, saveRestUntil time.Duration
}

func newPacer(now time.Duration) pacer {
	return pacer{stirred: true, asked: true, reachedAt: [depths]time.Duration{now, now, now}, savedAt: now}
}

// observe notes what calls for a pass.
func (p *pacer) observe(now time.Duration, view *control.View, asked bool) {
	if view.Fleet.Flows != p.flows || view.Fleet.CorrectionBacklog > 0 {
		p.flows, p.busyUntil = view.Fleet.Flows, now+countedIn
	}
	settled, final := view.Published()
	moved := settled != p.settled || final != p.final
	p.stirred, p.asked = p.stirred || moved || now < p.busyUntil, p.asked || asked || moved && p.lastInputs <= keptLinks
	p.moved, p.owed = p.moved || moved, p.owed || moved
	if p.settled, p.final = settled, final; asked {
		p.askedUntil = now + wholeEvery
	}
}

// prompt reports whether whole passes are quick enough to follow each move of a watermark, whatever they have spent.
func (p *pacer) prompt() bool { return min(p.lastTook[0], p.lastTook[1]) < slowPass }

// wholeAt returns when a whole pass may next begin.
func (p *pacer) wholeAt(shown *chain) time.Duration {
	at := p.spentUntil
	switch complete := shown != nil && shown.whole(); {
	case complete && shown.large() && shown.gapTo == 0 && shown.wholeAsOf != 0:
		return noTime // Recent passes keep it whole, and this would hold them up.
	case complete && p.moved && p.prompt() && !p.sparing:
		at = 0
	case !complete && p.stirred:
		at = min(at, p.reachedAt[whole]+wholeEvery)
	case complete && p.sparing:
		at += share * p.lastTook[0]
	}
	return max(at, p.restUntil[whole])
}

// next says which pass gets a turn now, if any, given those that are under way.
func (p *pacer) next(now time.Duration, passes [depths]*pass, shown *chain) (_ depth, due bool) {
	rested := func(d depth) bool { return now >= p.restUntil[d] }
	behind := func(d depth, by time.Duration) bool {
		since := now - p.reachedAt[d]
		return since >= wholeEvery || since >= by && (shown == nil || now < max(p.busyUntil, p.askedUntil))
	}
	shared := !shown.large() // Otherwise the head has its own turns.
	idle, current := passes[recent] == nil && passes[whole] == nil && (passes[head] == nil || !shared), passes[whole]
	// If a question can wait for a pass, few are needed until one comes.
	every := max(wholeEvery, time.Duration(p.lastInputs)*restPerInput)
	at, takes := p.wait(now, current, shown)
	if max(0, at-now)+takes > worthWaiting/4 {
		if every = wholeEvery; p.stirred {
			every = headEvery
		}
	}
	if p.moved {
		every = min(every, wholeEvery)
	}
	wanted := p.asked || now >= p.beganAt+every
	switch {
	case idle && !wanted:
		return whole, false
	case shared && shown != nil && takes > worthWaiting && now < p.askedUntil && rested(head) && now >= p.reachedAt[head]+overdue-headEvery:
		return head, true
	case idle && now >= p.wholeAt(shown), current != nil && current.took < slowPass && rested(whole):
		return whole, true
	case shared && (passes[head] != nil || rested(head) && behind(head, headEvery)):
		return head, true
	// A small cluster's answers are stale while it trails a watermark, so it may not rest then, though its node is starved.
	// So are any cluster's once it trails by a minute, as it does when a new one gets its first watermarks.
	case passes[recent] != nil, idle && p.owed && shown != nil && (!p.sparing && shown.small() || p.trailsFar(shown)):
		return recent, true
	case shown != nil && rested(recent) && (current == nil || now >= p.reachedAt[whole]+behindAfter):
		if tip := shown.tip(); behind(recent, countedIn) || shown.whole() && (tip.settled < p.settled.Window() || tip.final < p.final.Window()) {
			return recent, true
		}
	}
	return whole, current != nil && rested(whole)
}

// trailsFar reports whether a chain that a recent pass can bring up to the watermarks is nearly a minute behind one.
func (p *pacer) trailsFar(shown *chain) bool {
	const far = history.Minute - 1
	tip := shown.tip()
	return shown.whole() && (tip.settled+far <= p.settled.Window() || tip.final+far <= p.final.Window())
}

// headIsDue is for large windows, whose head has its own turns.
func (p *pacer) headIsDue(now time.Duration, current *pass) bool {
	return current != nil || now >= p.restUntil[head] && (now < max(p.busyUntil, p.askedUntil) || now >= p.reachedAt[head]+wholeEvery)
}

// wait guesses when the next whole pass will begin, and how long it will take.
func (p *pacer) wait(now time.Duration, current *pass, shown *chain) (at, takes time.Duration) {
	takes = min(p.lastTook[0], p.lastTook[1]) // One pass may have met a pause.
	if current != nil {
		return now, max(takes, current.took)
	}
	return p.wholeAt(shown), takes
}

func (p *pacer) began(now time.Duration) {
	p.beganAt, p.stirred, p.moved, p.asked, p.owed = now, false, false, false, false
}

// paused follows a read that has not taken a whole pass to the present.
func (p *pacer) paused(now time.Duration, pass *pass, cost time.Duration) {
	switch cost = min(cost, slowPass); {
	case pass.took < slowPass:
	case len(pass.links) == 0:
		p.restUntil[whole] = now + cost*(finalShare-1)
	case !pass.whole():
		p.restUntil[whole] = now + cost*(openShare-1)
	}
}

func (p *pacer) failed(d depth, now time.Duration) {
	p.retryAfter[d] = min(2*max(p.retryAfter[d], leastRest), longestRetry)
	if p.restUntil[d] = now + p.retryAfter[d]; d == whole {
		p.stirred, p.asked = true, true
	}
}

// finished charges a pass.
func (p *pacer) finished(d depth, now time.Duration, pass *pass) {
	cost := max(pass.cost, time.Duration(pass.inputs)*leastCost)
	for shallower := range d + 1 {
		p.reachedAt[shallower], p.retryAfter[shallower] = now, 0
	}
	p.restUntil[head] = now + min(share*cost, longestHeadRest)
	if d >= recent {
		p.restUntil[recent] = now + min(max(share*cost, leastRest), longestRecentRest)
	}
	if pass.large() { // Such a pass is old when it ends. The next head may have two windows, and should end before the view is overdue.
		if d == head || p.headTakes == 0 {
			p.headTakes = pass.took / time.Duration(max(1, pass.inputs))
		}
		p.restUntil[head] = min(p.restUntil[head], now+overdue-shardLag-pass.age-2*p.headTakes)
		if d >= recent {
			p.restUntil[recent] -= min(pass.took, longestRecentRest)
		}
	}
	if d >= recent {
		p.hurried = pass.large() && pass.took > longestRecentRest*2/3
	}
	if d < whole {
		return
	}
	p.restUntil[whole], p.lastInputs = now+leastRest, pass.inputs
	// An older debt is forgiven, so that a pass which met a pause slows no more than the next.
	p.spentUntil, p.lastTook = min(now, max(p.spentUntil, now-saved))+share*cost, [2]time.Duration{pass.took, p.lastTook[0]}
}

func (p *pacer) maySave(now time.Duration, awaited bool) bool {
	return now >= p.saveRestUntil && (awaited || now >= p.savedAt+saveEvery)
}

func (p *pacer) saved(now, cost time.Duration) {
	p.savedAt, p.saveRestUntil = now, now+min(max(share*cost, leastRest), saveEvery)
}

// soonest returns the next time after now at which a rest ends, or 0.
func (p *pacer) soonest(now time.Duration, shown *chain) (at time.Duration) {
	for _, t := range [...]time.Duration{p.restUntil[head], p.restUntil[recent], p.restUntil[whole], p.wholeAt(shown), p.saveRestUntil} {
		if t > now && (at == 0 || t < at) {
			at = t
		}
	}
	return at
}
