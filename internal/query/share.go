package query

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/outage"
)

// A Request asks a region for its Share. It names services, since each region has its own ids.
type Request struct {
	// Question is an encoded shard.Question. Callers, Callees and Pairs take the place of its ids.
	Question         []byte
	Callers, Callees End
	Pairs            [][2]string `cbor:",omitempty"`
	// Arriving has more edges for a series to count: the caller, middleboxes and callee of each.
	Arriving [][]Place `cbor:",omitempty"`
	// WithRelays has the series of each pair count its relays too.
	WithRelays bool `cbor:",omitempty"`
	Asked      control.Span
	Now        hop.Time
	// Resolve asks what the ends stand for, and Ending for the edges at the end of the range.
	Resolve, Ending bool `cbor:",omitempty"`
	// Judge asks for the outages that bear on the question, and for its Findings and stops.
	Judge bool `cbor:",omitempty"`
	// Alone means that no other region is asked.
	Alone bool `cbor:",omitempty"`
	// Unwalked asks for the callees' Relayers in place of the stops.
	Unwalked bool `cbor:",omitempty"`

	// Each of these asks for something else in place of the question's rows.
	Selection *Selection        `cbor:",omitempty"`
	StopsAt   []Place           `cbor:",omitempty"`
	AllStops  bool              `cbor:",omitempty"`
	Behind    []BrokenRelay     `cbor:",omitempty"`
	Evidence  *EvidenceWanted   `cbor:",omitempty"`
	Search    *Search           `cbor:",omitempty"`
	Holders   *HoldersWanted    `cbor:",omitempty"`
	Readiness []ReadinessWanted `cbor:",omitempty"`
}

// Version returns the cluster version of the request, and so of its share. Unwalked, AllStops and Readiness need 9.
func (r *Request) Version() compat.Version { return shard.VersionOf(r.Question) }

// Heavy reports whether a request is about more than a few services, or reads raw flows.
func (r *Request) Heavy() bool {
	few := func(e End) bool {
		return len(e.Names) > 0 && !slices.ContainsFunc(e.Names, func(name string) bool { return name == "" || strings.Contains(name, api.Wildcard) })
	}
	return r.Selection == nil && !r.AllStops && r.Search == nil && r.Holders == nil && len(r.StopsAt)+len(r.Behind)+len(r.Readiness) == 0 && (r.Evidence != nil || !few(r.Callers) && !few(r.Callees))
}

// An End is the services of some names or patterns in one region, or in any. The empty name matches all, as the zero End does.
type End struct {
	Names  []string `cbor:",omitempty"`
	Region string   `cbor:",omitempty"`
	// Labels keeps only the services that have them.
	Labels api.Labels `cbor:",omitzero"`
}

// A Place is a service in one region.
type Place struct{ Region, Service string }

// A Share is what one region has counted of an answer. Its ids are the region's own, and Services names them all.
type Share struct {
	Services []SharedService
	// Part is an encoded shard.Part. Its edges and relays are summed, and confirmed, within the region.
	Part []byte
	// Logs is another, which has its requests.
	Logs     []byte `cbor:",omitempty"`
	From, To hop.Window
	Recent   hop.Window
	Marks    Marks
	// Restored means that a restore may have taken the region's watermarks back, which the asker may have yet to log.
	Restored bool `cbor:",omitempty"`
	// Lost has, for each peer that has been replaced by an empty cluster, the time before which its flows are gone.
	Lost map[string]hop.Time `cbor:",omitempty"`
	// Kept says which time the region keeps only by the hour.
	Kept shard.Retention `cbor:",omitzero"`
	// Missing says why some of the region's data could not be read, or is empty.
	Missing  string `cbor:",omitempty"`
	Coverage api.Coverage
	Notices  []control.Notice `cbor:",omitempty"`
	Watched  progress.Spans

	Callers, Callees Resolution
	Findings         *Findings           `cbor:",omitempty"`
	Outages          []outage.Ranked     `cbor:",omitempty"`
	JudgeLag         hop.Window          `cbor:",omitempty"`
	HasLateFlows     bool                `cbor:",omitempty"`
	Stops            []SharedStops       `cbor:",omitempty"`
	Relayers         []hop.ServiceID     `cbor:",omitempty"`
	Behind           []SharedBehind      `cbor:",omitempty"`
	Handovers        []SharedHandover    `cbor:",omitempty"`
	Ending           *Share              `cbor:",omitempty"`
	Evidence         []api.ExplainAnswer `cbor:",omitempty"`
	Found            *api.ServicesAnswer `cbor:",omitempty"`
	Holders          *api.HistoryAnswer  `cbor:",omitempty"`
	Readiness        []Readiness         `cbor:",omitempty"`
}

// A SharedService says what an id of a Share stands for.
type SharedService struct {
	_       struct{} `cbor:",toarray"`
	ID      hop.ServiceID
	Region  string
	Profile lease.Profile
	// Range says that it is one, in the answer to a question of the kind shard.Graph.
	Range bool
}

// A Resolution says what an End stands for in a region.
type Resolution struct {
	// Known means that a lease has named such a service. Members are given if the end is no single name.
	Known       bool            `cbor:",omitempty"`
	Members     []hop.ServiceID `cbor:",omitempty"`
	Suggestions []string        `cbor:",omitempty"`
	// Leased means that the service is one of the region's own. UnreadySince is then as in an answer.
	Leased       bool     `cbor:",omitempty"`
	UnreadySince hop.Time `cbor:",omitempty"`
	// Unprobed and UnprobedMachine are as in Node, for such a service.
	Unprobed        bool   `cbor:",omitempty"`
	UnprobedMachine string `cbor:",omitempty"`
	// Backends are as in an answer, by the routes that the region knows.
	Backends []string `cbor:",omitempty"`
}

// A sharer makes one Share.
type sharer struct {
	*Engine
	req     *Request
	regions *control.Regions
	share   Share
	used    hop.PerService[bool]
	// warnings are in addition to the reading's.
	warnings warnings
}

// Share answers another region's request, from this region alone.
func (e *Engine) Share(req *Request, budget *Budget, done func(*Share, error)) {
	e.shareAt(nil, req, budget, func(share *Share, err error) {
		for i := 0; share != nil && i < len(share.Evidence); i++ {
			withholdSamples(&share.Evidence[i])
		}
		done(share, err)
	})
}

// shareAt is Share at a view's watermarks, or at the present ones if the view is nil.
func (e *Engine) shareAt(view *control.View, req *Request, budget *Budget, done func(*Share, error)) {
	if req.Search != nil {
		done(&Share{Found: e.Services(req.Search.Typed, req.Search.Limit)}, nil)
		return
	}
	if req.Holders != nil {
		done(e.shareHolders(req.Holders))
		return
	}
	if len(req.Readiness) > 0 {
		done(e.shareReadiness(req.Readiness))
		return
	}
	s := &sharer{Engine: e, req: req}
	p, err := s.plan(view, budget)
	if err != nil {
		done(nil, err)
		return
	}
	finish := func(r *reading) { done(s.finish(r), nil) }
	switch {
	case req.Evidence != nil:
		s.addEvidence(p, finish)
	case req.Selection != nil:
		p.selection = req.Selection
		e.readJudged(p, func(r *reading) {
			s.share.Outages, s.share.JudgeLag, s.share.HasLateFlows = r.outages, r.judgeLag, r.mayHaveLateFlows()
			s.addRows(r, func(r *reading) { e.readInterrupted(r, func() { finish(r) }) }) // Only their warning is shared.
		})
	case len(req.Behind) > 0:
		s.addBehind(p, finish)
	case req.AllStops:
		s.shareAllStops(p, func(share *Share) { done(share, nil) })
	case len(req.StopsAt) > 0:
		s.addStopsAt(p, func(r *reading) { s.addHandovers(r, finish) })
	case p.question.Kind == shard.Series:
		s.addSeries(p, finish)
	case req.Judge || p.question.Kind == shard.Graph:
		e.readWithLogs(p, func(r *reading) {
			s.addOutages(r)
			s.addRows(r, func(r *reading) { s.warnIfAlone(r, func() { s.addEnding(r, finish) }) })
		})
	default:
		e.read(p, func(r *reading) { s.addRows(r, func(r *reading) { s.addEnding(r, finish) }) })
	}
}

// plan returns the request's plan in this region's ids, at its own settled watermark and the fleet's final one.
func (s *sharer) plan(view *control.View, budget *Budget) (plan, error) {
	q, err := shard.DecodeQuestion(s.req.Question)
	if err != nil {
		return plan{}, err
	}
	if q.From > q.To || q.From < 0 || q.To > lastTime.Window()+1 || q.Kind == shard.Series && (q.Step <= 0 || q.Points()*max(1, len(s.req.Pairs)) > shard.MaxSeriesCells) {
		return plan{}, errors.New("the request's range is not valid")
	}
	if !slices.Contains([]shard.Kind{shard.Edges, shard.Hops, shard.Graph, shard.Series}, q.Kind) || q.Targets || len(q.Ways)+len(q.Pairs)+q.Limit > 0 {
		return plan{}, errors.New("regions share no answer to such a question")
	}
	p, _ := s.Engine.plan(q.Kind, Filter{Range: Range{From: q.From.Start().UTC(), To: q.To.Start().UTC()}, Budget: budget, own: true, view: view})
	if p.view == nil {
		return p, s.NotReady()
	}
	s.regions, p.asked, p.now = &p.view.Regions, s.req.Asked, s.req.Now
	own := p.question
	own.Final, _ = shard.RetentionOf(p.view).Cover(max(0, min(own.Final, q.Final)).Start(), 0)
	q.From, q.To, q.Settled, q.Fixed, q.Final, q.Epoch, q.Moves, q.Habits = own.From, own.To, own.Settled, own.Fixed, own.Final, own.Epoch, nil, nil
	if p.question = q; q.Recent != 0 {
		p.question.Recent = p.recent()
	}
	p.question.Caller, p.question.Callers = s.resolve(&p, s.req.Callers, &s.share.Callers)
	p.question.Callee, p.question.Callees = s.resolve(&p, s.req.Callees, &s.share.Callees)
	return p, nil
}

func (s *sharer) resolve(p *plan, end End, found *Resolution) (hop.ServiceID, collapse.Group) {
	if len(end.Names) == 0 {
		return shard.Any, collapse.Group{}
	}
	var ids []hop.ServiceID
	for _, name := range end.Names {
		named, several := s.servicesNamed(p, name)
		known := slices.ContainsFunc(named, p.names.Leased) || name == api.Unattributed || name == "" || several && len(named) > 0
		named = slices.DeleteFunc(named, func(id hop.ServiceID) bool {
			at := s.place(p, id)
			return end.Region != "" && at.Region != end.Region || !p.hasLabels(at.Service, end.Labels)
		})
		if ids = append(ids, named...); !s.req.Resolve {
			continue
		}
		if found.Known = known; !known {
			found.Suggestions = suggest(s.leased.current(p.view, p.table), strings.ReplaceAll(name, api.Wildcard, ""))
		}
		for _, id := range named {
			if several {
				found.Members = append(found.Members, s.use(id))
			} else if p.names.Name(id) == name && p.names.Leased(id) {
				found.Leased, found.UnreadySince = true, max(0, hop.At(p.unreadySince(id)))
			}
		}
	}
	switch len(ids) {
	case 0:
		p.empty = true
		return hop.Unattributed, collapse.Group{}
	case 1:
		return ids[0], collapse.Group{}
	}
	return shard.Any, collapse.NewGroup(ids...)
}

// servicesNamed is lookUp for a name's services in every region. Several means that the name is a pattern, or empty.
func (s *sharer) servicesNamed(p *plan, name string) (ids []hop.ServiceID, several bool) {
	for i := -1; i < len(s.regions.Peers) && name != ""; i++ {
		stored := name
		if i >= 0 {
			stored = s.regions.StoredName(s.regions.Peers[i].Name, name)
		}
		if id, ok := p.table.Service(stored); ok && p.names.Name(id) == stored && !p.isPattern(stored, id) {
			ids = append(ids, id)
		}
	}
	if len(ids) > 0 || name != "" && !strings.Contains(name, api.Wildcard) {
		return ids, false
	}
	pattern := lease.NewPattern(name)
	for id := range hop.ServiceID(p.names.Len()) {
		stored := p.names.Name(id)
		if _, service := s.regions.Locate(stored); stored != "" && !p.isPattern(stored, id) && (name == "" || service != api.Unattributed && pattern.Matches(service)) {
			ids = append(ids, id)
		}
	}
	return ids, true
}

func (s *sharer) place(p *plan, id hop.ServiceID) (at Place) {
	at.Region, at.Service = s.regions.Locate(p.names.Name(id))
	return at
}

// use notes that the share has an id, and returns it.
func (s *sharer) use(id hop.ServiceID) hop.ServiceID {
	if id != shard.Any {
		*s.used.At(id) = true
	}
	return id
}

func (s *sharer) useAll(ids []hop.ServiceID) []hop.ServiceID {
	for _, id := range ids {
		s.use(id)
	}
	return ids
}

func (s *sharer) encode(part *shard.Part) []byte {
	part.Rename(s.use)
	part.Sort()
	return part.Append(nil, s.req.Version())
}

// addRows adds a reading's parts as one, and the findings on them if those are wanted.
func (s *sharer) addRows(r *reading, done func(*reading)) {
	s.addUnowned(r, func() { s.warnOfFarLeases(r, func() { s.addParts(r, done) }) })
}

func (s *sharer) addParts(r *reading, done func(*reading)) {
	var all shard.Part
	for _, part := range r.parts {
		part.Edges, part.Through, part.Relays, part.Links, part.Vouched, part.VouchedRelays = nil, nil, nil, nil, nil, nil
		all.Join(&part)
	}
	all.Logged = r.hasLoggedPart()
	all.Edges, all.Relays, all.Totals = r.edges(nil), r.relays(), r.totals
	all.Links = r.summedLinks()
	s.share.Part = s.encode(&all)
	s.addLogs(r.logs)
	if callees := &s.share.Callees; callees.Leased && s.req.Judge {
		callees.Unprobed, callees.UnprobedMachine = s.cfg.Node.Unprobed(s.req.Callees.Names[0], len(all.Edges) > 0, r.askedSpan())
	}
	if s.req.Resolve && r.question.Kind == shard.Edges {
		s.share.Callees.Backends = r.backendsOfVirtualIPs()
	}
	switch {
	case r.question.Kind == shard.Graph:
		s.addGraphFindings(r, all.Links, all.Edges, done)
	case s.req.Judge:
		s.addFindings(r, all.Edges, all.Relays, done)
	default:
		done(r)
	}
}

func (s *sharer) addEnding(r *reading, done func(*reading)) {
	if !s.req.Ending {
		done(r)
		return
	}
	p := r.end()
	p.question.Kind = shard.Edges
	s.read(p, func(end *reading) {
		ending := &sharer{Engine: s.Engine, req: &Request{}, regions: s.regions}
		ending.addRows(end, func(end *reading) {
			s.share.Ending = ending.finish(end)
			done(r)
		})
	})
}

// addSeries sums, for each pair of names, the series of its services in every region.
func (s *sharer) addSeries(p plan, done func(*reading)) {
	rows := map[shard.Pair]int{}
	for i, names := range s.req.Pairs {
		callers, _ := s.servicesNamed(&p, names[0])
		callees, _ := s.servicesNamed(&p, names[1])
		for _, caller := range callers {
			for n := 0; n < len(callees) && p.question.AsksCaller(caller); n++ {
				rows[shard.NewPair(caller, callees[n])] = i
			}
		}
	}
	asked, _ := shard.DecodeQuestion(s.req.Question) // The plan was made from it.
	n := asked.Points()
	all := shard.Part{Points: make([]hop.Count, n), PairPoints: make([]hop.Count, n*len(s.req.Pairs))}
	var next func(pairs []shard.Pair, first *reading)
	next = func(pairs []shard.Pair, first *reading) {
		p.question.Pairs = pairs[:min(len(pairs), shard.MaxSeriesCells/max(1, n))]
		s.read(p, func(r *reading) {
			if r.question.To != asked.To || r.question.From < asked.From {
				r.miss(errors.New("that time is kept only in whole hours"))
				r.parts = nil
			}
			if r.addPoints(&all, rows, first == nil); first == nil {
				first, all.Totals = r, r.totals
			}
			if first.include(r.asOf, r.missing); len(pairs) > len(r.question.Pairs) {
				next(pairs[len(r.question.Pairs):], first)
				return
			}
			s.addArriving(p, first, rows, &all, func() {
				s.share.Part = all.Append(nil, s.req.Version())
				done(first)
			})
		})
	}
	next(slices.Sorted(maps.Keys(rows)), nil)
}

// addPoints adds the series of each of a reading's pairs to its row of a sum, and perhaps that of all edges.
func (r *reading) addPoints(sum *shard.Part, rows map[shard.Pair]int, all bool) {
	n, have := len(sum.Points), r.question.Points()
	if all {
		r.addAligned(sum.Points, func(p *shard.Part) []hop.Count { return p.Points })
	}
	for at, pair := range r.question.Pairs {
		r.addAligned(sum.PairPoints[rows[pair]*n:][:n], func(p *shard.Part) []hop.Count { return p.PairPoints[at*have:][:have] })
	}
}

// finish adds the labels of a reading, and the names of all ids.
func (s *sharer) finish(r *reading) *Share {
	share, q := &s.share, &r.question
	var ranges map[hop.ServiceID]bool
	if q.Kind == shard.Graph {
		ranges = r.findRanges(r.pathRanges())
	}
	share.From, share.To, share.Recent = q.From, q.To, q.Recent
	share.Marks = Marks{AsOf: r.asOf, Settled: q.Settled.Start(), Final: q.Final.Start()}
	share.Restored = slices.Contains(r.view.Retreated(), s.regions.Name)
	share.Lost, share.Kept = lostBefore(s.regions, q.From.Start()), shard.RetentionOf(r.view)
	if r.missing != nil {
		share.Missing = r.missing.Error()
	}
	share.Coverage, share.Notices = s.unlistedCoverage(r)
	share.Coverage.Warnings = append(share.Coverage.Warnings, s.warnings...)
	share.Watched = r.view.Watched(q.From.Start(), q.To.Start())
	names := r.names.Again()
	for id, used := range s.used.All() {
		if used {
			service := SharedService{ID: id, Profile: r.table.Profile(names, id), Range: ranges[id]}
			service.Region, service.Profile.Name = s.regions.Locate(service.Profile.Name)
			share.Services = append(share.Services, service)
		}
	}
	return share
}
