package query

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A merger has what a reading of the fleet has beside its parts. All its ids are the directory's.
type merger struct {
	replies []reply
	// cells has the rows that count flows, by their ends' regions. Each is also one of the reading's parts.
	cells []cell
	// judged is true if it has the regions' stops.
	judged    bool
	labels    map[labelKey]labelSum
	stops     []placedStops
	crossings []crossing
	landings  landings
	// arriving has the edges that end in the asked callee region, though they were followed to another.
	arriving []crossing
	// routed means that those have been read.
	routed    bool
	witnesses witnesses
	// If the regions have left the stops to the asker, relayers are where its walk begins. It finds walked and handovers.
	relayers  []placedID
	walked    []*stops
	handovers []handover
	// incidentIDs is nil until readFarIncidents.
	incidentIDs map[recordKey]string
	// entering has those of the witnesses' callers that are known to have counted flows into their callees' regions.
	entering map[foreignCaller]bool

	// ranges has the services that are one in some region.
	ranges       map[hop.ServiceID]bool
	unreadySince hop.Time
	suggestions  []string
	backends     []string
}

// A cell has the edges, relays, hops and links from one region to another, as one region has counted them.
type cell struct {
	placing
	shard.Part
	// logs has the requests, if the rows are those of access logs, which have no flows.
	logs *logs
}

// A placing has the regions of a row's ends. For an edge through middleboxes, through is that of the last one, and landings may know
// better than callee.
type placing struct{ caller, callee, through string }

type cellSet []*cell

func (s *cellSet) of(at placing) *cell {
	i := slices.IndexFunc(*s, func(c *cell) bool { return c.placing == at })
	if i < 0 {
		i, *s = len(*s), append(*s, &cell{placing: at})
	}
	return (*s)[i]
}

// A placedPair is a pair, and its caller's region.
type placedPair struct {
	shard.Pair
	region string
}

// A crossing is an edge that goes on by a relay. Far means that another region has the relay than has counted the edge.
type crossing struct {
	relay placedPair
	edge  shard.Edge
	far   bool
	// onward is the region in which the relay's callee was taken to be.
	onward string
	placing
	// counted is the edge's way in the ids of the share that from translates.
	counted shard.PairPath
	from    *translation
}

// A translation turns the ids of one share into the directory's.
type translation struct {
	region  string
	ids     hop.PerService[hop.ServiceID]
	regions hop.PerService[string]
	leased  hop.PerService[bool]
}

func (d *directory) translate(region string, share *Share) (*translation, error) {
	t, profiles := &translation{region: region}, make([]lease.Profile, len(share.Services))
	if d.table.Names().Len()+len(profiles) >= hop.MaxServices {
		return nil, fmt.Errorf("the fleet has over %d names", hop.MaxServices)
	}
	for i := range share.Services {
		profiles[i] = share.Services[i].Profile
	}
	for i, id := range d.learn(profiles...) {
		s := &share.Services[i]
		*t.ids.At(s.ID % hop.MaxServices), *t.regions.At(s.ID % hop.MaxServices) = id, s.Region
		*t.leased.At(s.ID % hop.MaxServices) = s.Profile.Leased
	}
	return t, nil
}

func (t *translation) id(s hop.ServiceID) hop.ServiceID {
	if s == shard.Any {
		return s
	}
	return t.ids.Get(s)
}

func (t *translation) placed(s hop.ServiceID) placedID { return placedID{t.id(s), t.regions.Get(s)} }

func (t *translation) all(ids []hop.ServiceID) []hop.ServiceID {
	translated := make([]hop.ServiceID, len(ids))
	for i, s := range ids {
		translated[i] = t.id(s)
	}
	return translated
}

// merge returns the reading of a plan that some replies make.
func (p plan) merge(replies []reply) *reading {
	m := &merger{replies: replies, judged: p.judged, labels: map[labelKey]labelSum{}}
	m.witnesses, m.ranges = witnesses{}, map[hop.ServiceID]bool{}
	view := *p.view
	view.WatchedSpans, view.WatchingFrom = nil, hop.Forever
	p.view, p.merged, p.judged, p.ending = &view, m, false, nil
	r := &reading{plan: p, asOf: hop.Forever, beyondVirtualIPs: uncountedCalls{}}
	q := &r.question
	from, to, recent := q.To, q.To, hop.Window(0)
	var callers, callees [][]hop.ServiceID
	for i := range replies {
		share := replies[i].share
		if share == nil {
			continue
		}
		t, err := p.fleet.translate(replies[i].Name, share)
		if err == nil {
			err = r.take(share, t)
		}
		if err != nil {
			replies[i].share, replies[i].Problem = nil, "gave an answer that can't be used: "+err.Error()
			continue
		}
		callers, callees = append(callers, t.all(share.Callers.Members)), append(callees, t.all(share.Callees.Members))
		r.asOf = min(r.asOf, share.Marks.AsOf)
		from, to, recent = min(from, share.From), max(to, share.To), max(recent, share.Recent)
		for _, span := range share.Watched {
			view.WatchedSpans = view.WatchedSpans.With(span)
		}
	}
	if r.asOf == hop.Forever {
		r.asOf = 0
	} else if q.Recent = recent; q.Kind != shard.Series {
		q.From, q.To = from, to
	}
	r.names, m.landings = r.names.Again(), m.landings.with(m.cells)
	if !p.fleet.resolved {
		r.resolveEnds(union(callers), union(callees))
	}
	r.mergeLogs()
	r.miss(cmp.Or(p.budget.over(), lacking(replies), r.lackingLost()))
	r.placeMarks()
	if len(replies) > 1 && r.selection != nil { // Only then are a record's victims all there.
		r.endAbandoned()
	}
	return r
}

// take adds one region's share.
func (r *reading) take(share *Share, t *translation) error {
	m := r.merged
	for i := range share.Services {
		if s := &share.Services[i]; s.Range {
			m.ranges[t.id(s.ID)] = true
		}
	}
	r.takeHandovers(share, t)
	m.backends = union([][]string{m.backends, share.Callees.Backends})
	if share.Part != nil {
		part, err := shard.DecodePart(share.Part)
		if err == nil {
			err = r.budget.take(&part, &shard.Part{})
		}
		if q := &r.question; err == nil && q.Kind == shard.Series && (len(part.Points) != q.Points() || len(part.PairPoints) != q.Points()*len(q.Pairs)) {
			err = fmt.Errorf("its series has %d points, not %d", len(part.Points), q.Points())
		}
		if err != nil {
			return err
		}
		r.totals.Add(part.Totals)
		m.addCrossings(part.Edges, t)
		m.witnesses.add(part.Witnessed, t)
		for _, c := range append(t.split(&part), &cell{Part: part}) {
			c.Rename(t.id)
			c.Sort()
			if r.parts = append(r.parts, c.Part); c.caller != "" {
				m.cells = append(m.cells, *c)
			}
		}
	}
	r.judgeLag = max(r.judgeLag, share.JudgeLag)
	return cmp.Or(r.takeOutages(share.Outages, t.region), r.takeLogs(share, t), r.takeFindings(share, t))
}

func (t *translation) place(caller, callee hop.ServiceID, via collapse.Via) placing {
	at := placing{caller: cmp.Or(t.regions.Get(caller), api.UnknownRegion), callee: cmp.Or(t.regions.Get(callee), api.UnknownRegion)}
	if via != "" {
		if at.through = t.regions.Get(via.At(via.Len() - 1)); !t.leased.Get(callee) {
			at.callee = api.UnknownRegion
		}
	}
	return at
}

// split moves the rows that count flows out of a part, into cells.
func (t *translation) split(part *shard.Part) (cells cellSet) {
	of := func(caller, callee hop.ServiceID) *cell { return cells.of(t.place(caller, callee, "")) }
	for _, e := range part.Edges {
		c := cells.of(t.place(e.Pair.Caller(), e.Pair.Callee(), e.Via))
		c.Edges = append(c.Edges, e)
	}
	for _, e := range part.Relays {
		c := of(e.Pair.Caller(), e.Pair.Callee())
		c.Relays = append(c.Relays, e)
	}
	for _, h := range part.Hops {
		c := of(h.Key.Caller().Service(), h.Key.Callee().Service())
		c.Hops = append(c.Hops, h)
	}
	for _, l := range part.Links {
		c := of(l.Caller, l.Callee)
		c.Links = append(c.Links, l)
	}
	part.Edges, part.Relays, part.Hops, part.Links = nil, nil, nil, nil
	return cells
}

func (m *merger) addCrossings(edges []shard.Edge, t *translation) {
	to, relays := shard.Renaming(t.id), 0
	for n := range edges {
		relays += edges[n].Via.Len()
	}
	m.crossings = slices.Grow(m.crossings, relays)
	for n := range edges {
		for i := range edges[n].Via.Len() {
			edge := edges[n]
			relay := relayOf(&edge, i)
			region, at := t.regions.Get(relay.Caller()), t.place(edge.Pair.Caller(), edge.Pair.Callee(), edge.Via)
			edge.Pair, edge.Via = to.Pair(edge.Pair), to.Via(edge.Via)
			m.crossings = append(m.crossings, crossing{placedPair{to.Pair(relay), region}, edge, region != t.region, t.regions.Get(relay.Callee()), at, edges[n].Way(), t})
		}
	}
}

// resolveEnds makes the question's ends what the regions have found them to be.
func (r *reading) resolveEnds(callers, callees []hop.ServiceID) {
	f, q, m := *r.fleet, &r.question, r.merged
	resolve := func(end *askedEnd, members []hop.ServiceID, of func(*Share) *Resolution) {
		if end.id == shard.Any {
			return
		}
		name, known, suggestions := end.Names[0], false, []string{}
		for _, reply := range m.replies {
			if reply.share != nil {
				known, suggestions = known || of(reply.share).Known, append(suggestions, of(reply.share).Suggestions...)
			}
		}
		if len(members) > 0 {
			if end.id, end.group = shard.Any, collapse.NewGroup(members...); name != "" {
				r.patterns = append(r.patterns, api.Pattern{Pattern: name, Services: len(members)})
			}
		}
		if !known && name != "" {
			if r.unknown = append(r.unknown, name); m.suggestions == nil {
				m.suggestions = distinct(suggestions)
			}
		}
	}
	resolve(&f.callers, callers, func(s *Share) *Resolution { return &s.Callers })
	resolve(&f.callees, callees, func(s *Share) *Resolution { return &s.Callees })
	f.resolved = true
	r.fleet, q.Caller, q.Callers, q.Callee, q.Callees = &f, f.callers.id, f.callers.group, f.callees.id, f.callees.group

	// A service has no ready workloads only if that is so in each region that has it. The others warn.
	for _, reply := range m.replies {
		switch share := reply.share; {
		case share == nil || share.Callees.Leased && share.Callees.UnreadySince == 0:
			m.unreadySince = 0
			return
		case share.Callees.Leased:
			m.unreadySince = max(m.unreadySince, share.Callees.UnreadySince)
		}
	}
}

// regionsOf splits a row by its ends' regions, busiest first. Count adds the row's parts of a cell.
func (m *merger) regionsOf(count func(in *cell, add func(callee string, c hop.Count, requests int64, confirmed bool))) (list []api.RegionFlows) {
	for i := 0; m != nil && i < len(m.cells); i++ {
		in := &m.cells[i]
		count(in, func(callee string, c hop.Count, requests int64, confirmed bool) {
			at := slices.IndexFunc(list, func(f api.RegionFlows) bool { return f.Caller == in.caller && f.Callee == callee })
			if at < 0 {
				at, list = len(list), append(list, api.RegionFlows{Caller: in.caller, Callee: callee, Unconfirmed: true})
			}
			f := &list[at]
			f.Flows, f.Failed, f.Requests, f.Unconfirmed = f.Flows+c.Flows, f.Failed+c.Failed, f.Requests+requests, f.Unconfirmed && !confirmed
		})
	}
	slices.SortFunc(list, func(a, b api.RegionFlows) int {
		return cmp.Or(cmp.Compare(max(b.Flows, b.Requests), max(a.Flows, a.Requests)), cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee))
	})
	return list
}

// regionsOfEdge is regionsOf for an edge or a relay.
func (m *merger) regionsOfEdge(e *shard.Edge) []api.RegionFlows {
	if m == nil { // One cluster's rows allocate nothing here.
		return nil
	}
	return m.regionsOf(func(in *cell, add func(string, hop.Count, int64, bool)) {
		rows := in.Edges
		if e.Relay {
			rows = in.Relays
		}
		for _, way := range waysOf(rows, e.Pair) {
			if way.Compare(e) == 0 {
				add(m.landings.calleeRegion(in, &way), way.Count, in.logs.of(&way).Flows, way.Confirmed)
			}
		}
	})
}

// regionsOfPair is regionsOf for all ways of a pair.
func (m *merger) regionsOfPair(pair shard.Pair) []api.RegionFlows {
	return m.regionsOf(func(in *cell, add func(string, hop.Count, int64, bool)) {
		for _, way := range slices.Concat(waysOf(in.Edges, pair), waysOf(in.Relays, pair)) {
			add(m.landings.calleeRegion(in, &way), way.Count, 0, way.Confirmed)
		}
		first := sort.Search(len(in.Links), func(i int) bool { return in.Links[i].Callee >= pair.Callee() })
		for i := first; i < len(in.Links) && in.Links[i].Callee == pair.Callee(); i++ {
			if l := &in.Links[i]; l.Caller == pair.Caller() {
				add(in.callee, l.Count, 0, l.Marks&shard.Confirmed != 0)
			}
		}
	})
}

// lackTheSameRegions reports whether two readings of the fleet have the same regions' flows, and all of those.
func lackTheSameRegions(a, b *merger) bool {
	whole := func(m *merger) (names []string, ok bool) {
		for _, r := range m.replies {
			if r.share != nil && r.share.Missing != "" {
				return nil, false
			} else if r.share != nil {
				names = append(names, r.Name)
			}
		}
		return names, len(names) > 0
	}
	if a == nil || b == nil {
		return false
	}
	inA, okA := whole(a)
	inB, okB := whole(b)
	return okA && okB && slices.Equal(inA, inB)
}

// withRegions gives changes the regions of their flows in both ranges.
func (g *graph) withRegions(changes []api.Change, base *graph) []api.Change {
	for i := 0; i < len(changes) && g.merged != nil; i++ {
		c := &changes[i]
		pair := shard.NewPair(g.fleet.id(c.Caller), g.fleet.id(c.Callee))
		c.Regions, c.BaseRegions = g.merged.regionsOfPair(pair), base.merged.regionsOfPair(pair)
	}
	return changes
}

// regionsOfHop is regionsOf for a hop, in any roles. Hops are not confirmed or unconfirmed.
func (m *merger) regionsOfHop(h *hopRow) []api.RegionFlows {
	return m.regionsOf(func(in *cell, add func(string, hop.Count, int64, bool)) {
		hops := in.Hops
		for role := range hop.VirtualIP + 1 { // The keys rise with the callee's role, and the caller's roles are side by side.
			if callee := hop.NewParty(h.pair.Callee(), role); len(hops) > 0 && hops[0].Key.Callee() <= callee && (callee.KeepsPort() || h.port == 0) {
				first, last := hop.NewKey(hop.NewParty(h.pair.Caller(), hop.Plain), callee, h.port), hop.NewKey(hop.NewParty(h.pair.Caller(), hop.VirtualIP-1), callee, h.port)
				for hops = hops[sort.Search(len(hops), func(i int) bool { return hops[i].Key >= first }):]; len(hops) > 0 && hops[0].Key <= last; hops = hops[1:] {
					add(in.callee, hops[0].Count, 0, true)
				}
			}
		}
	})
}
