package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// In a region, a plan is about the whole fleet. Its table is then a directory, which has one id for each name and
// no routes, and its parts are the regions' shares. So a view sums, ranks and limits as it does in one cluster.
// Whatever needs routes, or must not be diluted, each region works out for its own flows: outages, labels, the
// stops at middleboxes and warnings. journal/merged-answers.md has the reasons.

// A Fleet is the way to the other regions.
type Fleet interface {
	// Regions lists the others: the peers, retired or not, and those that only a peer knows.
	Regions() []Reach
	// Ask calls done soon after the region stops answering heartbeats, if not before.
	Ask(region string, request *Request, left func() bool, done func(*Share, error))
}

// A Reach is what heartbeats have shown of a region.
type Reach struct {
	Name string
	// Problem says why the region can't be asked, or is empty.
	Problem string
	// RetiredAt is 0 unless it has been given up. Running means that it has been heard from lately all the same.
	RetiredAt hop.Time
	Running   bool
	// Version is the one that is spoken with it, or 0 if that is not known.
	Version compat.Version
	Marks
}

// Marks say how far a region has got.
type Marks = control.Marks

// A RegionFilter narrows a question by regions. Empty names narrow nothing.
type RegionFilter struct {
	// CallerRegion and CalleeRegion are those of a row's ends. Region is the one that has counted its flows.
	CallerRegion, CalleeRegion, Region string
}

// maxDirectoryNames is when a directory is begun anew. Names that were only asked for stay in it until then.
const maxDirectoryNames = hop.MaxServices / 2

// A directory gives the fleet's names their ids on this node. Whatever has such ids is kept with it.
type directory struct {
	epoch hop.Epoch
	table *lease.Table

	mu sync.Mutex // It makes its holder the table's writer.
	// graphs is by RegionFilter.Region.
	graphs map[string]*recent[graph]
	// Questions that are asked before walkUntil use the kept stops.
	stops      *recent[*keptStops]
	handedOver *recent[*reading]
	walkUntil  atomic.Int64
}

func (d *directory) learn(profiles ...lease.Profile) []hop.ServiceID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.table.Learn(profiles)
}

func (d *directory) id(name string) hop.ServiceID { return d.learn(lease.Profile{Name: name})[0] }

type directories struct{ current atomic.Pointer[directory] }

func (all *directories) get(spawn func(func())) *directory {
	for {
		d := all.current.Load()
		if d != nil && d.table.Names().Len() < maxDirectoryNames {
			return d
		}
		next := &directory{table: lease.NewTable(nil, ""), graphs: map[string]*recent[graph]{}}
		next.stops, next.handedOver = newKeptStops(spawn), newRecent[*reading](maxHandedOver, spawn)
		if d != nil {
			next.epoch = d.epoch + 1
		}
		all.current.CompareAndSwap(d, next)
	}
}

// graphsOf returns the shared graphs that have a plan's ids.
func (e *Engine) graphsOf(p *plan) *recent[graph] {
	f := p.fleet
	if f == nil {
		return e.graphs
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.graphs[f.only] == nil {
		f.graphs[f.only] = newRecent[graph](maxRecentGraphs, e.cfg.Resume)
		f.graphs[f.only].spacesReadings = true // Every node of every region would otherwise read it without a pause.
	}
	return f.graphs[f.only]
}

// A fleetPlan is the immutable part of a plan that is about the fleet.
type fleetPlan struct {
	*directory
	// view is the plan's, as no merge has changed it. This region's shares are drawn at it, since the answer's labels are.
	view   *control.View
	only   string
	latest bool
	// version is the newest that every region which can be asked speaks.
	version compat.Version
	// callers and callees are the ends that were asked about. Only the regions know what a pattern matches, so
	// until a reading has resolved them, each is the id of its text.
	callers, callees askedEnd
	resolved         bool
	// handovers, unless nil, collects those of the replies while one question's stops are read.
	handovers *[]handover
}

type askedEnd struct {
	End
	id    hop.ServiceID
	group collapse.Group
}

func (d *directory) askedEnd(name, region string, labels api.Labels) askedEnd {
	if name == "" && region == "" && labels == (api.Labels{}) {
		return askedEnd{id: shard.Any}
	}
	return askedEnd{End: End{Names: []string{name}, Region: region, Labels: labels}, id: d.id(cmp.Or(name, api.Wildcard))}
}

// isRegional reports whether a question is to be answered from all regions.
func isRegional(view *control.View) bool { return view != nil && view.Regions.Name != "" }

func (e *Engine) fleetVersion() compat.Version {
	v := e.cfg.Host.Version()
	if e.cfg.Fleet != nil {
		for _, r := range e.cfg.Fleet.Regions() {
			if r.Problem == "" {
				v = min(v, cmp.Or(r.Version, v))
			}
		}
	}
	return v
}

// planFleet makes p a plan about the fleet.
func (e *Engine) planFleet(p *plan, f Filter) {
	d := e.directories.get(e.cfg.Resume)
	p.fleet = &fleetPlan{
		directory: d, view: p.view, only: f.Region, latest: f.Latest, version: e.fleetVersion(),
		callers: d.askedEnd(f.Caller, f.CallerRegion, f.CallerLabels), callees: d.askedEnd(f.Callee, f.CalleeRegion, f.CalleeLabels),
	}
	p.table, p.names, p.question.Epoch = d.table, d.table.Names(), d.epoch
	p.question.Caller, p.question.Callee = p.fleet.callers.id, p.fleet.callees.id
	p.question.Final = p.leastMarks().Final.Window()
	// A peer may keep more history than this region, and says itself what it lacks.
	p.question.From, _ = shard.RetentionOf(p.view).Cover(p.asked.From, p.asked.To)
	p.clipped = false
}

// checkRegions refuses a filter that names no region.
func (e *Engine) checkRegions(view *control.View, f RegionFilter) *api.Error {
	if f == (RegionFilter{}) || view == nil {
		return nil
	}
	if !isRegional(view) {
		return api.Errorf(api.CodeInvalid, "this cluster is no region, so it can't filter by one")
	}
	known := []string{view.Regions.Name}
	for _, other := range e.otherRegions(view) {
		known = append(known, other.Name)
	}
	for i, name := range [...]string{f.Region, f.CallerRegion, f.CalleeRegion} {
		if name != "" && !slices.Contains(known, name) && (i == 0 || name != api.UnknownRegion) {
			return api.Errorf(api.CodeInvalid, "no region is named %.60q; the regions are %s", name, strings.Join(known, ", "))
		}
	}
	return nil
}

// otherRegions lists them as of a view, whatever has happened since: just those peers count whose watermarks the view goes by.
func (e *Engine) otherRegions(view *control.View) (others []Reach) {
	if e.cfg.Fleet != nil {
		others = e.cfg.Fleet.Regions()
	}
	for i := range others {
		if peer := view.Regions.Peer(others[i].Name); peer != nil && peer.RetiredAt == 0 {
			others[i].RetiredAt = 0
		} else {
			others[i].Problem = cmp.Or(others[i].Problem, "has only just been added")
		}
	}
	for _, peer := range view.Regions.Peers {
		if !slices.ContainsFunc(others, func(other Reach) bool { return other.Name == peer.Name }) {
			others = append(others, Reach{Name: peer.Name, Problem: "was not asked, as this node is not ready", RetiredAt: peer.RetiredAt, Marks: peer.Marks})
		}
	}
	return others
}

// request returns what each region is asked for a plan.
func (p *plan) request() *Request {
	f, q := p.fleet, p.question
	end := func(id hop.ServiceID, group collapse.Group, asked askedEnd) (e End) {
		switch {
		case id == asked.id && group == asked.group && (id != shard.Any || group.Narrows()):
			return asked.End
		case id != shard.Any:
			return End{Names: []string{p.names.Name(id)}}
		}
		for _, member := range group.Members() {
			e.Names = append(e.Names, p.names.Name(member))
		}
		return e
	}
	req := &Request{
		Callers: end(q.Caller, q.Callers, f.callers), Callees: end(q.Callee, q.Callees, f.callees),
		Asked: p.asked, Now: p.now, Selection: p.selection.at(f.version), Resolve: !f.resolved, Judge: p.judged, Ending: p.judged && f.latest && !f.resolved,
		Alone: f.only != "" && !f.resolved, WithRelays: p.withRelays,
	}
	for _, pair := range q.Pairs {
		req.Pairs = append(req.Pairs, [2]string{p.names.Name(pair.Caller()), p.names.Name(pair.Callee())})
	}
	if q.Kind == shard.Series && req.Callees.Region != "" && p.merged != nil {
		req.Arriving = p.arrivingWays()
	}
	// A hop may be in several regions, so none may leave any out.
	q.Callers, q.Callees, q.Pairs, q.Limit, q.Whole = collapse.Group{}, collapse.Group{}, nil, 0, nil
	req.Question = q.Append(nil, f.version)
	return req
}

// A reply is what came of asking one region.
type reply struct {
	Reach
	// share is nil if the region was not reached.
	share *Share
	// behind means that the share is less far on than the answer's watermarks, within its range.
	behind bool
}

// askRegions is one round. It asks this region too, and passes on the replies with that one's first.
func (e *Engine) askRegions(p *plan, req *Request, done func([]reply)) {
	replies := []reply{{Reach: Reach{Name: p.view.Regions.Name}}}
	for _, other := range e.otherRegions(p.view) {
		if other.RetiredAt == 0 || other.Running || p.question.From.Start() < other.RetiredAt || other.Name == p.fleet.only {
			replies = append(replies, reply{Reach: other})
		}
	}
	replies = slices.DeleteFunc(replies, func(r reply) bool { return p.fleet.only != "" && r.Name != p.fleet.only })
	e.gather(len(replies), func(i int, finish func()) {
		r := &replies[len(replies)-1-i] // This region works while the others' replies are on their way.
		take := func(share *Share, err error) {
			if r.share = share; err != nil {
				r.share, r.Problem = nil, "did not answer: "+err.Error()
			}
			finish()
		}
		switch {
		case r.Problem != "":
			finish()
		case r.Name == p.view.Regions.Name:
			e.shareAt(p.fleet.view, req, p.budget, take)
		default:
			e.askRegion(p.budget, r.Name, req, take)
		}
	}, func() { done(replies) })
}

// lacking returns why some replies are not all of the fleet's, or nil.
func lacking(replies []reply) error {
	var reasons []string
	for _, r := range replies {
		if r.share == nil {
			reasons = append(reasons, fmt.Sprintf("region %s %s", r.Name, r.Problem))
		} else if r.share.Missing != "" {
			reasons = append(reasons, fmt.Sprintf("in region %s, %s", r.Name, r.share.Missing))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; "))
}

// readFleet is read for a plan about the fleet.
func (e *Engine) readFleet(p plan, done func(*reading)) {
	if p.ending != nil && p.ending.answers(&p) {
		done(p.ending)
		return
	}
	req := p.request()
	req.Unwalked = p.walksItself()
	e.askRegions(&p, req, func(replies []reply) {
		if p.widen(replies) || p.lowerFinal(replies) {
			e.readFleet(p, done)
			return
		}
		r := p.merge(replies)
		if req.Ending {
			r.ending = r.mergeEnding(replies)
		}
		if !req.Unwalked {
			done(r)
			return
		}
		e.walkKept(r, func(walked bool) {
			if p.regionsWalk = !walked; walked {
				done(r)
			} else {
				e.readFleet(p, done)
			}
		})
	})
}

// widen makes the plan's range cover all that some region has counted, and reports whether it has grown. A region that
// keeps a time only by the hour counts whole hours, and the others must then do so too. A series has its own steps.
func (p *plan) widen(replies []reply) bool {
	q, from, to := &p.question, p.question.From, p.question.To
	for _, r := range replies {
		if r.share != nil && q.Kind != shard.Series && len(replies) > 1 {
			q.From, q.To = min(q.From, r.share.From), max(q.To, r.share.To)
		}
	}
	return q.From != from || q.To != to
}

// prefetchGraph begins to read the fleet's whole graph, so that a question which will need it takes no further round.
// It refuses the question while the node is busy, and has just read the graph at great cost.
func (e *Engine) prefetchGraph(p plan) *api.Error {
	if p.fleet == nil {
		return nil
	}
	p = p.about(shard.Any)
	if now, _ := e.now(); e.graphsOf(&p).isOutOfReach(p.budget, p.question, now) {
		return api.Errorf(api.CodeOverloaded, "this node is too busy to read the whole fleet's graph again so soon; ask again, or ask another node")
	}
	e.cfg.Resume(func() { e.readGraph(p, func(graph) {}) })
	return nil
}

// answers reports whether a reading that came with another is that of a plan.
func (r *reading) answers(p *plan) bool {
	a, b := r.question, p.question
	a.Settled, a.Final = b.Settled, b.Final
	return slices.Equal(a.Append(nil, compat.Newest), b.Append(nil, compat.Newest))
}

func (r *reading) mergeEnding(replies []reply) *reading {
	replies = slices.Clone(replies)
	for i := range replies {
		if replies[i].share == nil || replies[i].share.Ending == nil {
			return nil
		}
		replies[i].share = replies[i].share.Ending
	}
	end := r.end()
	end.question.Kind = shard.Edges
	return end.merge(replies)
}
