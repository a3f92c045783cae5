package query

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
)

// A hub has calls from at least minHubCallers services, and from at least
// hubPercent of all that make calls. Nearly everything has a path through one.
const (
	minHubCallers = 20
	hubPercent    = 2
)

// faintShare is the dependence below which a path of several calls says little. In a large
// fleet nearly every service has such a path to every other.
const faintShare = 0.01

// strongShare is the dependence at which a path is listed even if it goes through a hub.
const strongShare = 0.1

// An urgency orders paths by what they say in an incident, before anything else does.
type urgency uint8

const (
	failingCall urgency = iota
	quietCall
	ordinaryCall
	remoteCall   // It is faint, or folded behind a hub.
	unlikelyCall // Logs show that some call on the path most likely went elsewhere.
	ghostCall    // Some call on the path is likely a ghost.
)

// A trail is a path from a service to the root: its first call, and the trail of that callee.
type trail struct {
	call
	rest  *trail // Nil at depth 1.
	depth int
	// worst is the doubt of the least sure call, and hub the trail of the hub nearest the root.
	worst   doubt
	hub     *trail
	urgency urgency
	// label is the least favourable of those of the unconfirmed calls.
	label api.Likely
	// share is the product of each caller's share of requests, or else of flows, on its call. A quiet or possible
	// call has no count, so it is left out of the product and makes the trail uncounted.
	share     float64
	uncounted bool
}

// compare puts first the trail that matters more.
func (t *trail) compare(u *trail) int {
	switch {
	case t.urgency != u.urgency:
		return cmp.Compare(t.urgency, u.urgency)
	case t.worst != u.worst:
		return cmp.Compare(t.worst, u.worst)
	case t.share != u.share:
		return cmp.Compare(u.share, t.share)
	}
	return cmp.Compare(t.depth, u.depth)
}

// replaces reports whether t is a better trail for a service than the one that it has. A
// confirmed direct call stays, since that is what the service's list of callers shows, unless it would hide a confirmed trouble.
func (t *trail) replaces(had *trail) bool {
	return had == nil || t.compare(had) < 0 && (had.depth > 1 || had.worst != confirmed || t.depth == 1 ||
		t.urgency == failingCall && t.worst == confirmed && had.trouble == nil)
}

// grade is a trail's score without its share. A trail with a lower score than another comes after it.
func (t *trail) grade() float64 {
	return float64(2 * (int(ghostCall-t.urgency)*len(certainties) + int(possible-t.worst)))
}

func (t *trail) passes(s hop.ServiceID) bool {
	for ; t != nil; t = t.rest {
		if t.caller == s {
			return true
		}
	}
	return false
}

// A ranker finds each service's most telling path. It reaches just the services that the
// searches do, since it goes on from each at the depth where it first meets it.
type ranker struct {
	*blast
	hubCallers int
	best       hop.PerService[*trail]
	// bars has the least score that may replace each of those.
	bars hop.PerService[float64]
	// ended has the services that it would have gone on from, if paths did not end there.
	ended map[hop.ServiceID]bool
}

// rank returns a ranker that has done its search.
func (b *blast) rank() *ranker {
	r := &ranker{blast: b, hubCallers: max(minHubCallers, b.index().calling*hubPercent/100), ended: map[hop.ServiceID]bool{}}
	r.search()
	return r
}

// extend returns the trail of a call to the start of rest, by which so many flows and requests go.
func (r *ranker) extend(c call, flows, requests int64, rest, hub *trail) trail {
	t := trail{call: c, rest: rest, depth: 1, worst: c.doubt, hub: hub, label: c.likely, share: 1, uncounted: flows == 0}
	if requests > 0 {
		t.share, t.uncounted = float64(requests)/float64(max(requests, r.calls.requested.Get(c.caller))), false
	} else if flows > 0 {
		t.share = r.calls.shareOf(c.caller, flows)
	}
	if rest != nil {
		t.depth, t.worst, t.share, t.uncounted = rest.depth+1, max(t.worst, rest.worst), t.share*rest.share, t.uncounted || rest.uncounted
		t.unlikely = t.unlikely || rest.unlikely
	}
	if rest != nil && (rest.label == api.LikelyGhost || c.doubt == confirmed) {
		t.label = rest.label
	} else if t.label == api.LikelyReal && rest != nil && rest.worst != confirmed && rest.label != api.LikelyReal {
		t.label = ""
	}
	t.urgency = t.judge()
	return t
}

func (t *trail) folded() bool { return t.hub != nil && (t.uncounted || t.share < strongShare) }

func (t *trail) judge() urgency {
	direct := t.rest == nil
	switch {
	case t.label == api.LikelyGhost:
		return ghostCall
	case t.unlikely:
		return unlikelyCall
	case t.folded():
		return remoteCall
	case t.trouble != nil:
		return failingCall
	case t.doubt == quiet && (direct || t.rest.urgency <= quietCall): // Elsewhere it is just a rare caller.
		return quietCall
	case t.doubt >= quiet || !direct && (t.share < faintShare || t.rest.urgency == remoteCall):
		return remoteCall
	}
	return ordinaryCall
}

// offer gives a trail to its service if it is the best so far. The service's earlier trail
// stays as it is if it is shorter, since others may go on from it.
func (r *ranker) offer(t *trail, level []*trail) []*trail {
	best := r.best.At(t.caller)
	switch {
	case !t.replaces(*best) || r.isRoot(t.caller) || t.rest.passes(t.caller):
		return level
	case *best != nil && (*best).depth == t.depth:
		**best = *t
	default:
		*best = new(*t)
		level = append(level, *best)
	}
	*r.bars.At(t.caller) = t.grade() + t.share
	return level
}

func (r *ranker) search() {
	var direct hop.PerService[int64] // The root may be several services, and all calls to them count.
	var requested hop.PerService[int64]
	for _, c := range r.first {
		*direct.At(c.caller) += c.flows
		*requested.At(c.caller) += c.requests.Flows
	}
	var level []*trail
	for _, c := range slices.SortedStableFunc(slices.Values(r.first), func(a, b call) int { return cmp.Compare(b.flows, a.flows) }) {
		flows, requests := min(c.flows, 1)*direct.Get(c.caller), min(c.requests.Flows, 1)*requested.Get(c.caller)
		level = r.offer(new(r.extend(c, flows, requests, nil, nil)), level)
	}
	expanded := map[hop.ServiceID]bool{}
	var calls []call
	for depth := 2; depth <= r.depth; depth++ {
		slices.SortFunc(level, r.order)
		var next []*trail
		for _, rest := range level {
			if r.endAt(rest.caller) != "" {
				r.ended[rest.caller] = true
				continue
			}
			in := r.inbound(rest.caller)
			calls = r.appendPossible(append(calls[:0], in.others...), rest.caller, expanded)
			hub := rest.hub
			if hub == nil && r.isHub(in, calls, min(rest.worst, unconfirmed)) {
				hub = rest
			}
			for kind, arcs := range in.arcs {
				next = r.offerArcs(arcs, arcDoubts[kind], rest, hub, next)
			}
			calls = append(calls, r.hidden[rest.caller]...)
			next = r.offerCalls(calls, rest, hub, next)
		}
		level = next
	}
}

func (r *ranker) offerCall(c *call, rest, hub *trail, level []*trail) []*trail {
	t := r.extend(*c, c.flows, c.requests.Flows, rest, hub)
	if t.grade()+t.share < r.bars.Get(c.caller) {
		return level
	}
	if c.doubt == unconfirmed { // This far out a label can only make a trail worse, so few need looking up.
		t = r.extend(r.labelled(*c, shard.NewPair(c.caller, c.callee)), c.flows, c.requests.Flows, rest, hub)
	}
	return r.offer(&t, level)
}

// offerCalls passes over the possible calls that can't reach their caller's bar. A middlebox has thousands.
func (r *ranker) offerCalls(calls []call, rest, hub *trail, level []*trail) []*trail {
	t := r.extend(call{doubt: possible}, 0, 0, rest, hub)
	for i, score := 0, t.grade()+t.share; i < len(calls); i++ {
		if c := &calls[i]; c.doubt != possible || c.trouble != nil || c.flows > 0 || score >= r.bars.Get(c.caller) {
			level = r.offerCall(c, rest, hub, level)
		}
	}
	return level
}

// offerArcs offers those whose score may reach their caller's bar. Its grade depends only on whether the share is slight.
func (r *ranker) offerArcs(arcs []arc, d doubt, rest, hub *trail, level []*trail) []*trail {
	t, slight := r.extend(call{doubt: d}, math.MaxInt64, 0, rest, hub), faintShare
	if hub != nil {
		slight = strongShare
	}
	best := t.grade()
	t.share = 0
	t.urgency = t.judge()
	weak := t.grade()
	for i := range arcs {
		grade, share := best, float64(arcs[i].share)*rest.share
		if share < slight {
			grade = weak
		}
		if grade+share >= r.bars.Get(arcs[i].caller) {
			level = r.offerCall(new(arcs[i].call(rest.caller, d)), rest, hub, level)
		}
	}
	return level
}

// isHub counts the calls that have at most the given doubt. Ghosts must not fold a confirmed
// path, but a young cluster has only unconfirmed ones.
func (r *ranker) isHub(in *inbound, calls []call, most doubt) bool {
	callers := 0
	for kind, arcs := range in.arcs {
		if arcDoubts[kind] <= most {
			callers += len(arcs)
		}
	}
	for i := range calls {
		if calls[i].doubt <= most {
			callers++
		}
	}
	return callers >= r.hubCallers
}

func (r *ranker) order(a, b *trail) int {
	if c := cmp.Or(a.compare(b), cmp.Compare(b.flows, a.flows)); c != 0 {
		return c
	}
	return strings.Compare(r.name(a.caller), r.name(b.caller))
}

// ranking lists the trails that a filter picks. Without a filter, it folds the likely
// ghosts and the weak paths through a hub.
func (r *ranker) ranking(f BlastFilter, m *matcher) api.Ranking {
	a := api.Ranking{Services: []api.Dependent{}, Depths: []int{}}
	filtered := m != nil || f.Distance > 0 || f.Ghosts || f.Listed != api.Labels{}
	var listed []*trail
	folds := map[hop.ServiceID]*fold{}
	for _, t := range r.best.All() {
		if t == nil {
			continue
		}
		a.Depths = append(a.Depths, make([]int, max(0, t.depth-len(a.Depths)))...)
		a.Depths[t.depth-1]++
		switch {
		case filtered && !r.picks(t, f, m):
		case !filtered && t.urgency == ghostCall:
			a.LikelyGhosts++
		case !filtered && t.urgency == unlikelyCall:
			a.Unlikely++
		case filtered || !t.folded():
			if listed = append(listed, t); t.urgency == remoteCall && !t.folded() {
				a.Faint++
			}
		default:
			if folds[t.hub.caller] == nil {
				folds[t.hub.caller] = &fold{hub: t.hub}
			}
			folds[t.hub.caller].add(t)
		}
	}
	first := leading(listed, f.Limit, func(t, u *trail) int {
		if c := cmp.Or(cmp.Compare(t.urgency, u.urgency), cmp.Compare(t.listedDoubt(), u.listedDoubt()), cmp.Compare(u.share, t.share)); c != 0 {
			return c
		}
		return r.order(t, u)
	})
	for _, t := range first {
		a.Services = append(a.Services, r.describe(t))
	}
	a.Total = len(listed)
	a.Hubs, a.TotalHubs, a.BeyondHubs = r.listHubs(folds, f.Limit)
	return a
}

// listedDoubt ranks a path that is likely real among the confirmed ones.
func (t *trail) listedDoubt() doubt {
	if t.worst == unconfirmed && t.label == api.LikelyReal {
		return confirmed
	}
	return t.worst
}

// picks reports whether a filter picks a trail, by its services or by the middleboxes between them.
func (r *ranker) picks(t *trail, f BlastFilter, m *matcher) bool {
	if f.Distance > 0 && t.depth != f.Distance || f.Ghosts && t.urgency != ghostCall || !r.root.hasLabels(r.root.names.Name(t.caller), f.Listed) {
		return false
	}
	for ; t != nil; t = t.rest {
		if pair := shard.NewPair(t.caller, t.callee); m.path(pair, "") || len(m.edges(waysOf(r.edges, pair))) > 0 ||
			t.trouble != nil && t.trouble.kind == api.CallHit && m.service(t.trouble.behind) {
			return true
		}
	}
	return false
}

// A fold counts the services beyond one hub.
type fold struct {
	hub             *trail
	beyond, failing int
}

func (f *fold) add(t *trail) {
	if f.beyond++; t.trouble != nil {
		f.failing++
	}
	if t.hub.compare(f.hub) < 0 {
		f.hub = t.hub
	}
}

func (r *ranker) listHubs(folds map[hop.ServiceID]*fold, limit int) (hubs []api.Hub, total, beyond int) {
	var all []*fold
	for _, f := range folds {
		all, beyond = append(all, f), beyond+f.beyond
	}
	slices.SortFunc(all, func(a, b *fold) int {
		return cmp.Or(cmp.Compare(b.failing, a.failing), cmp.Compare(b.beyond, a.beyond), r.order(a.hub, b.hub))
	})
	hubs = []api.Hub{}
	for _, f := range head(all, limit) {
		hubs = append(hubs, api.Hub{Dependent: r.describe(f.hub), Beyond: f.beyond, FailingBeyond: f.failing})
	}
	return hubs, len(all), beyond
}

func (r *ranker) describe(t *trail) api.Dependent {
	d := api.Dependent{
		Service: r.name(t.caller), Depth: t.depth, Path: []string{r.name(t.caller)}, Certainty: certainties[t.worst], Flows: t.flows, Failed: t.failed,
		Logged: loggedOf(t.requests), Unlikely: t.unlikely,
	}
	for step := t; step != nil; step = step.rest {
		d.Path = append(d.Path, r.name(step.callee))
	}
	if t.worst == unconfirmed || t.urgency == ghostCall {
		d.Likely = t.label
	}
	if !t.uncounted {
		d.Dependence = t.share
	}
	if r.describeTrouble(&d, t.trouble); t.urgency == quietCall {
		d.Trouble = api.CallQuiet
	}
	return d
}
