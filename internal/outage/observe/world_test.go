package observe

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A world is a small fleet with several faults at once, and some ways to lose sight of it. It has none of the judge's rules.
// Its times are windows since first.

const (
	storyWindows, never = 90, 1 << 20
	// The services are these two clients, a scraper, and then those that are called. The fleet's first is not used.
	web, cart, scraper, firstCallee = 1, 2, 3, 4
	appPort, metricsPort            = 80, 9090
	// A breaker opens after breaksAfter failures, and then lets trickle calls through in a window.
	breaksAfter, trickle = 30, 2
	// A probe that lags is lag windows behind, and a window is final closesAfter windows after it has settled.
	lag, closesAfter = 4, 4
)

// A dependency is one caller's calls to a service.
type dependency struct {
	caller, callee int
	rate           float64
	// hard means that its caller fails when it does.
	hard bool
	// breaks means that it backs off while all calls fail. It then stops after patience windows.
	breaks   bool
	patience int
	// harm is the true share of calls that go wrong in each window, whether or not any are made, and seen what a source would report.
	harm [storyWindows]float64
	seen [storyWindows]hop.Count
	// elsewhere is how many more calls its caller makes in a window, from a machine that no fault hits and whose probe lives.
	elsewhere int64
}

// A fault makes a share of the calls to a service fail: those of one caller, or of all if that is 0.
type fault struct {
	service, caller int
	share           float64
	since, until    float64
}

type world struct {
	*fleet
	random *rand.Rand
	// dependencies are in the order of their callees, which come after their callers.
	dependencies []*dependency
	faults       []fault
	// scrapes has each service's in a window, and portless those whose failures have no port, as behind a virtual IP.
	scrapes  map[int]int64
	portless map[int]bool
	// logsOnly means that no probe runs, and that the logs are written in every other window.
	logsOnly bool
	// Leases are leaseDelay behind. The source of the scope falls silent at silentAt, and is passed over at parkedAt.
	leaseDelay, silentAt, parkedAt int
	scope                          map[int]bool
	// The probe of one caller dies at diesAt, and another's lags. All sources are gone from the restore on.
	dying, diesAt, lagging, restoredAt int
	// A probe that reports none of these calls dies at otherDiesAt.
	otherDiesAt int
	// now is the window that has just begun.
	now int
}

func (w *world) chance(p float64) bool       { return w.random.Float64() < p }
func (w *world) between(least, most int) int { return least + w.random.IntN(most-least+1) }

func newWorld(tb testing.TB, seed uint64) *world {
	tb.Helper()
	w := &world{random: rand.New(rand.NewPCG(seed, 77)), scrapes: map[int]int64{}, portless: map[int]bool{}, scope: map[int]bool{}}
	services := firstCallee + w.between(3, 6)
	w.fleet, w.logsOnly, w.leaseDelay = newFleet(tb, services, seed), w.chance(0.15), []int{1, 10}[w.random.IntN(2)]
	for callee := firstCallee; callee < services; callee++ {
		callers := slices.DeleteFunc(w.random.Perm(callee), func(s int) bool { return s == 0 || s == scraper })
		for _, caller := range callers[:w.between(1, 2)] {
			w.dependencies = append(w.dependencies, &dependency{
				caller: caller, callee: callee, rate: float64(w.between(100, 2000)), hard: w.chance(0.5), breaks: w.chance(0.4), patience: []int{2, 5, never, never}[w.random.IntN(4)],
			})
		}
		if w.portless[callee], w.scope[callee] = w.chance(0.3), w.chance(0.5); w.chance(0.5) && !w.logsOnly {
			w.scrapes[callee] = []int64{1, 3, 20}[w.random.IntN(3)]
		}
	}
	for range w.between(2, 3) {
		d := w.dependencies[w.random.IntN(len(w.dependencies))]
		f := fault{service: d.callee, share: []float64{0.15, 0.4, 1, 1}[w.random.IntN(4)], since: 25 + 10*w.random.Float64(), until: never}
		if w.chance(0.25) {
			f.caller = d.caller
		}
		if w.chance(0.4) {
			f.until = f.since + 3 + 20*w.random.Float64()
		}
		w.faults = append(w.faults, f)
	}
	w.drawLosses()
	w.makeCalls()
	w.drawOtherMachines()
	return w
}

func (w *world) drawLosses() {
	w.silentAt, w.parkedAt, w.diesAt, w.restoredAt = never, never, never, never
	someCaller := func() int { return w.dependencies[w.random.IntN(len(w.dependencies))].caller }
	if w.chance(0.35) {
		w.silentAt = w.between(20, 45)
		w.parkedAt = w.silentAt + w.between(w.leaseDelay+1, 18)
	}
	if w.chance(0.35) {
		w.dying, w.diesAt = someCaller(), w.between(30, 60)
	}
	if w.chance(0.2) {
		w.lagging = someCaller()
	}
	if w.chance(0.2) {
		w.restoredAt = w.between(45, 70)
	}
}

// drawOtherMachines comes last, so that the stories of earlier seeds keep their faults.
func (w *world) drawOtherMachines() {
	if w.otherDiesAt = never; w.chance(0.3) {
		w.otherDiesAt = w.between(1, 10)
	}
	for _, d := range w.dependencies {
		isBlocked := slices.ContainsFunc(w.faults, func(f fault) bool { return f.caller == d.caller && f.service == d.callee })
		if d.caller == w.dying && isBlocked && !d.breaks && !w.logsOnly && w.restoredAt == never { // A restore forgets the probe.
			d.elsewhere = int64(d.rate)
		}
	}
}

// harmAt returns the share of a dependency's calls that go wrong at a time.
func (w *world) harmAt(d *dependency, t float64) (share float64) {
	for _, f := range w.faults {
		if f.service == d.callee && (f.caller == 0 || f.caller == d.caller) && f.since <= t && t < f.until {
			share = max(share, f.share)
		}
	}
	for _, next := range w.dependencies {
		if next.caller == d.callee && next.hard {
			share = max(share, w.harmAt(next, t))
		}
	}
	return share
}

// makeCalls plays each second.
func (w *world) makeCalls() {
	const seconds = 10
	for _, d := range w.dependencies {
		usual, failures, since := 0.005*w.random.Float64(), 0, 0
		for second := range storyWindows * seconds {
			at, harm, calls := second/seconds, w.harmAt(d, float64(second)/seconds), int(d.rate/seconds)
			if d.harm[at] += harm / seconds; harm < 1 {
				failures, since = 0, at
			}
			for call := range calls {
				if d.breaks && failures >= breaksAfter && (call > 0 || second%(seconds/trickle) != 0 || at > since+d.patience) {
					break
				}
				if d.seen[at].Flows++; w.chance(max(harm, usual)) {
					d.seen[at].Failed, failures = d.seen[at].Failed+1, failures+1
				}
			}
		}
	}
}

// reported returns the first window of a caller's that has not reached the cluster.
func (w *world) reported(caller int) int {
	before := min(w.now, w.restoredAt)
	if caller == w.lagging {
		before = min(before, w.now-lag)
	}
	if caller == w.dying {
		before = min(before, w.diesAt)
	}
	if w.logsOnly {
		before -= before % 2
	}
	return before
}

// advance begins a window, and gives the view what control would say.
func (w *world) advance(now int) {
	w.now = now
	start := func(at int) hop.Time { return (first + hop.Window(max(at, 0))).Start() }
	v, fixed := &w.view, min(now-w.leaseDelay, w.restoredAt)
	if now < w.parkedAt {
		fixed = min(fixed, w.silentAt)
	}
	v.Clock, v.SettledBefore, v.FinalBefore = start(now).Add(time.Second), start(fixed), start(fixed-closesAfter)
	if now >= w.parkedAt && fixed > w.silentAt {
		v.Caps = hop.Caps{Settled: hop.Cap(start(w.silentAt)), Closed: hop.Cap(start(w.silentAt - closesAfter))}
	}
	v.Fleet = control.Report{Sources: 2, HoldAll: start(now - 1), HoldLive: start(now - 1), Newest: start(w.reported(scraper)) - 1}
	v.WatchingFrom, v.Notices = start(0), nil
	if closed := fixed - closesAfter; closed > w.otherDiesAt {
		v.Notices = v.Notices.With(control.NewSilence(start(w.otherDiesAt), control.Span{From: start(w.otherDiesAt), To: v.FinalBefore}))
	}
	if now > w.diesAt {
		v.Fleet.Behind = []api.Source{{Progress: start(w.diesAt).UTC(), Stated: true, IdleSeconds: float64(10*(now-w.diesAt) + 1)}}
	}
	if fixed-closesAfter > w.diesAt {
		v.Notices = v.Notices.With(control.NewSilence(start(w.diesAt), control.Span{From: start(w.diesAt), To: v.FinalBefore}))
	}
	if now > w.restoredAt {
		v.Fleet, v.WatchingFrom = control.Report{HoldAll: hop.Forever, HoldLive: hop.Forever}, hop.Forever
		v.WatchedSpans = []control.Span{{From: start(0), To: start(w.restoredAt)}}
		v.Notices = v.Notices.With(control.Notice{Code: control.Restored, From: start(w.restoredAt), To: start(w.restoredAt + 1)})
	}
	if w.logsOnly {
		v.WatchedSpans, v.WatchingFrom = nil, hop.Forever
	}
}

func (w *world) ReadShard(_ int, q shard.Question, done func(shard.Part, error)) {
	part := shard.Part{Reached: q.To, Settled: q.Settled, Final: q.Final, Fixed: q.Fixed}
	for at := q.From; at < q.To; at++ {
		if rows := w.rowsIn(int(at - first)); len(rows.Rows) > 0 {
			part.Windows = append(part.Windows, rows)
		}
	}
	done(part, nil)
}

func (w *world) rowsIn(at int) shard.WindowRows {
	rows := shard.WindowRows{At: first + hop.Window(at)}
	add := func(caller, callee int, kind hop.Kind, port uint16, n hop.Count) {
		if n.Flows == 0 {
			return
		}
		parked := w.now >= w.parkedAt && at >= w.silentAt && at < w.now-w.leaseDelay && (w.scope[caller] || w.scope[callee])
		rows.Rows = append(rows.Rows, shard.WindowRow{Path: collapse.PathID(len(rows.Paths)), Caller: hop.NewParty(w.ids[caller], hop.Plain), Count: n})
		rows.Paths = append(rows.Paths, collapse.Path{Callee: w.ids[callee], Entry: hop.NewParty(w.ids[callee], hop.Plain), Kind: kind, Port: port, Parked: parked})
	}
	for _, d := range w.dependencies {
		var n hop.Count
		if at < w.reported(d.caller) {
			n = d.seen[min(at, storyWindows-1)]
		}
		if at < w.reported(scraper) {
			n.Flows += d.elsewhere
		}
		if w.logsOnly {
			add(d.caller, d.callee, hop.Request, 0, n)
			continue
		}
		if add(d.caller, d.callee, hop.Flow, 0, n); !w.portless[d.callee] {
			add(d.caller, d.callee, hop.Failure, appPort, hop.Count{Flows: n.Failed, Failed: n.Failed})
			add(d.caller, d.callee, hop.Answered, appPort, hop.Count{Flows: min(1, n.Flows-n.Failed)})
		}
	}
	for callee := firstCallee; callee < len(w.ids) && at < w.reported(scraper); callee++ {
		add(scraper, callee, hop.Flow, 0, hop.Count{Flows: w.scrapes[callee]})
		add(scraper, callee, hop.Answered, metricsPort, hop.Count{Flows: min(1, w.scrapes[callee])})
	}
	return rows
}

func (w *world) String() string {
	s := fmt.Sprintf("faults %+v, scrapes %v, portless %v, logs only %v, leases %d behind, silent at %d, %v parked at %d, probe %d dies at %d, %d lags, restored at %d",
		w.faults, w.scrapes, w.portless, w.logsOnly, w.leaseDelay, w.silentAt, w.scope, w.parkedAt, w.dying, w.diesAt, w.lagging, w.restoredAt)
	for _, d := range w.dependencies {
		s += fmt.Sprintf("\n%d calls %d %v times and %d elsewhere, hard %v, breaks %v, patience %v", d.caller, d.callee, d.rate, d.elsewhere, d.hard, d.breaks, d.patience)
	}
	return s
}
