package node

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

const (
	// Each node reads all probes' machines from the flow logs in each probed.Round. It tries again
	// after gatherRetry, and what it has read is stale once it has missed gatherMisses rounds.
	gatherRetry  = 500 * time.Millisecond
	gatherMisses = 4
	// maxUnstoredBytes bounds the descriptions that wait for one log: about 5,000 usual ones.
	// Further probes are refused, and try again.
	maxUnstoredBytes = 1 << 20
	descriptionBytes = 128
	// The descriptions may weigh one part in probesShare of a node's memory. The usual budget is that of 4 GiB.
	probesShare       = 12
	usualProbesBudget = 256 << 20
)

// probes is what a node knows of the probes' machines.
type probes struct {
	executor   platform.Executor
	gathered   atomic.Pointer[gathered]
	askRegions atomic.Pointer[RegionAsker]
	past       pastProbes
	// The rest is the executor's own. Count is how many were last gathered.
	count      int
	straddlers straddlers
	// room is the weight of descriptions that this node may add before it next gathers.
	room int64
	// unstored has a log for as long as an entry is on its way there.
	unstored map[replica.GroupID]*descriptions
}

// descriptions wait to go into a log in one entry, so that a fleet which starts at once takes few.
type descriptions struct {
	list  []flowlog.Description
	done  []func(*api.Error)
	bytes int
}

type gathered struct {
	*probed.Table
	forwards *probed.Forwards
	// at is the uptime at which the logs were asked, and freshSince that since which no reading has gone stale.
	at, freshSince time.Duration
	// every is the time between a probe's queries.
	every time.Duration
	// settledBefore is the time from which windows waited for a lease source, or 0 if there was none.
	settledBefore hop.Time
	// unprobed finds the machines that have a lease and no probe.
	unprobed func() unprobedMachines
	// strays is as in straddlers.
	strays map[string]netip.Addr
	// presences has the presence of each service that was asked about, by its name, and wasUnprobed its progress.Spans.
	presences, wasUnprobed sync.Map
}

// Probed answers a wire.ProbedQuery from memory, and stores its machine if that is news.
// It does not keep the bytes.
func (n *Node) Probed(query []byte, done func(api.ProbedAnswer, *api.Error)) {
	var scope api.Scope
	q, err := wire.ParseProbedQuery(query)
	if err == nil {
		scope, err = q.Scope.API()
	}
	if err != nil {
		done(api.ProbedAnswer{}, api.Errorf(api.CodeInvalid, "%v", err))
		return
	}
	known := n.probes.gathered.Load()
	if known == nil {
		done(api.ProbedAnswer{}, errStarting)
		return
	}
	answer, foreign := known.AnswerOwn(&q, scope)
	finish := func(refusal *api.Error) {
		answer.AgeSeconds, answer.EverySeconds, answer.PublishedDigest = (n.env.Uptime() - known.at).Seconds(), known.every.Seconds(), known.forwards.Digest
		asked := n.env.Uptime()
		n.askRegions(foreign, &answer, func() {
			answer.AgeSeconds += (n.env.Uptime() - asked).Seconds()
			for i, e := range answer.Left {
				if answer.Left[i].Routed = false; e.Since.IsZero() && known.settledBefore != 0 {
					answer.Left[i].Until, answer.Left[i].Routed = known.settledBefore.UTC(), e.Routed || known.Watches(scope.NetworkOf(api.Range(e.Address)), e.Address)
				}
			}
			done(answer, refusal)
		})
	}
	clock, _ := cluster{n}.Clock()
	missed := progress.Span{From: hop.Time(q.MissedFrom), To: min(hop.Time(q.MissedUntil), clock)}
	stored := known.Stored(q.Source)
	if missed.Empty() && known.Has(q.Source, q.Machine) && stored.CheckLag == q.CheckLag && !q.Restated {
		finish(nil)
		return
	}
	d := flowlog.Description{Source: q.Source, WatchingSince: hop.Time(q.WatchingSince), Machine: slices.Clone(q.Machine), Missed: missed, Reason: q.Reason, Number: q.Number, CheckLag: q.CheckLag}
	n.probes.executor.Do(func() { n.describeIfRoom(d, stored.Machine, finish) })
}

var errManyRanges = api.Errorf(api.CodeOverloaded, "the probes' machines have as many ranges as this node has memory for")

// describeIfRoom stores a description unless it outweighs the stored one by more than there is
// room for. Calls that were missed are noted either way.
func (n *Node) describeIfRoom(d flowlog.Description, stored wire.Machine, done func(*api.Error)) {
	switch more := max(0, probed.Weight(d.Source, d.Machine)-probed.Weight(d.Source, stored)); {
	case more <= n.probes.room:
		n.probes.room -= more
		n.describe(d, done)
	case d.Missed.Empty():
		done(errManyRanges)
	default:
		d.Machine = stored
		n.describe(d, func(refusal *api.Error) { done(cmp.Or(refusal, errManyRanges)) })
	}
}

// probesBudget bounds the weight of all probes' descriptions. A node holds them several times over.
func (n *Node) probesBudget() int64 {
	return cmp.Or(n.env.Memory().Limit/probesShare, usualProbesBudget)
}

// Forwards answers from memory a query that has passed its Check.
func (n *Node) Forwards(q *api.ForwardsQuery) (api.ForwardsAnswer, *api.Error) {
	known := n.probes.gathered.Load()
	if known == nil {
		return api.ForwardsAnswer{}, errStarting
	}
	answer, age := known.forwards.Answer(q), n.env.Uptime()-known.at
	answer.AgeSeconds, answer.Stale = age.Seconds(), known.isStale(n.env.Uptime())
	return answer, nil
}

func (n *Node) describe(d flowlog.Description, done func(*api.Error)) {
	if n.starving() { // A flow log keeps every entry until its flows have settled.
		done(api.Errorf(api.CodeOverloaded, "%s", control.StarvingReason))
		return
	}
	if n.probes.unstored == nil {
		n.probes.unstored = map[replica.GroupID]*descriptions{}
	}
	log := n.logOf(wire.Slot(d.Source))
	waiting := n.probes.unstored[log]
	if waiting == nil {
		waiting = &descriptions{}
		n.probes.unstored[log] = waiting
		defer n.storeDescriptions(log)
	}
	if waiting.bytes > maxUnstoredBytes {
		done(api.Errorf(api.CodeOverloaded, "too many probes are describing their machines at once"))
		return
	}
	waiting.list, waiting.done = append(waiting.list, d), append(waiting.done, done)
	waiting.bytes += descriptionBytes + len(d.Source) + len(d.Machine)
}

func (n *Node) storeDescriptions(log replica.GroupID) {
	taken := n.probes.unstored[log]
	if len(taken.list) == 0 {
		delete(n.probes.unstored, log)
		return
	}
	n.probes.unstored[log] = &descriptions{}
	n.submit(log, flowlog.EncodeDescriptions(taken.list), func(_ []byte, refusal *api.Error) {
		n.probes.executor.Do(func() {
			for _, done := range taken.done {
				done(refusal)
			}
			n.storeDescriptions(log)
		})
	})
}

func (n *Node) gatherProbes() {
	asked := n.env.Uptime()
	n.listProbes(func(byLog []flowlog.ProbeListing) {
		n.probes.executor.Do(func() {
			all, whole := flowlog.GatherProbes(byLog, n.probes.count+n.probes.count/16)
			view := n.View()
			if !whole || view == nil {
				n.probes.executor.After(gatherRetry, n.gatherProbes)
				return
			}
			// Every node may fill what is left at once, so each takes only its share.
			budget := n.probesBudget()
			all, weight := probed.Lightest(all, 2*budget)
			if weight > 2*budget {
				n.env.Log().Warn("the probes' machines have too many ranges for this node's memory, so it leaves out the largest", "kept", len(all))
			}
			n.probes.count, n.probes.room = len(all), max(0, budget-weight)/int64(len(byLog))
			clock, _ := cluster{n}.Clock()
			probed.ExcuseWaiting(all, clock)
			every := probed.Every(running(all), time.Duration(clock-min(view.SettledBefore, clock.Add(-view.Settings.CloseDelay).Floor())))
			var settledBefore hop.Time
			if len(view.LeaseSources) > 0 {
				settledBefore = max(view.SettledBefore, 1)
			}
			table := probed.NewTable(all, clock.Add(-every-probed.Slack))
			table.Elsewhere = view.Regions.PeerRanges()
			n.searchUnprobed(table, view, every, clock)
			n.probes.gathered.Store(&gathered{
				Table: table, forwards: probed.NewForwards(all), at: asked, every: every, settledBefore: settledBefore,
				unprobed: sync.OnceValue(func() unprobedMachines { return n.findUnprobedMachines(table) }), freshSince: n.probes.gathered.Load().freshAt(asked),
				strays: n.findStraddlers(table, every, clock, view.SettledBefore),
			})
			n.probes.executor.After(probed.Round(every), n.gatherProbes)
		})
	})
}

// listProbes reads every log's pages. It gives done no listings if any fails.
func (n *Node) listProbes(done func([]flowlog.ProbeListing)) {
	var (
		byLog  = make([]flowlog.ProbeListing, n.count(logKind))
		ended  atomic.Int64
		failed atomic.Bool
		ask    func(log int, request []byte)
	)
	ask = func(log int, request []byte) {
		n.Host().Call(logGroup(log), replica.Leader, flowlog.MethodProbes, request, readTimeout, func(page []byte, err error) {
			var next []byte
			if err == nil {
				next, err = byLog[log].Add(page)
			}
			if err != nil {
				failed.Store(true)
			}
			switch {
			case next != nil && !failed.Load():
				ask(log, next)
			case ended.Add(1) < int64(len(byLog)):
			case failed.Load():
				done(nil)
			default:
				done(byLog)
			}
		})
	}
	if len(byLog) == 0 {
		done(nil)
	}
	for log := range byLog {
		ask(log, nil)
	}
}

func running(all []probed.Probe) (count int) {
	for _, p := range all {
		if !p.Stopped {
			count++
		}
	}
	return count
}
