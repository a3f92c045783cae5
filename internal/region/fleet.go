package region

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/internal/query"
)

// Node is the member of this region that a Fleet runs on. Callbacks may run on any goroutine.
type Node interface {
	View() *control.View
	Leases() *lease.Table
	Routing() api.Routing
	// LeadsControl reports whether the node is the one that copies the peers' leases.
	LeadsControl() bool
	// CatchUp passes on a view that has all that was acknowledged before the call.
	CatchUp(func(*control.View, *api.Error))
	SubmitCopy(api.LeaseRequest, *control.Copied, func(api.LeaseResponse, *api.Error))
	OrderRegion(order api.RegionChange, change control.RegionChange, refusal *api.Error, done func(*api.Error))
	ChangeRegion(control.RegionChange, func(*api.Error))
}

const (
	reviewEvery = 250 * time.Millisecond
	// strangerLasts is how long a region that was not added is missed after its last heartbeat.
	strangerLasts = 10 * time.Second
	// staleAfter is how old a node's news of its own cluster is when other regions prefer another node.
	staleAfter = 5 * time.Second
	// meetTimeout bounds the heartbeats by which an added region is checked.
	meetTimeout = 5 * time.Second
)

// Traffic counts the bytes of the requests that this node has sent to other regions, and of their replies, without headers.
// Leases includes the probes' checks.
type Traffic struct{ Heartbeats, Leases, Questions atomic.Int64 }

// A Fleet is a node's way to the other regions. It does nothing while the cluster has no peer.
type Fleet struct {
	Traffic Traffic

	ctx  context.Context
	node Node
	log  *slog.Logger
	// secure means that the node has credentials, and so sends nothing in clear text beyond loopback.
	secure bool

	mu    sync.Mutex
	peers map[string]*peer
	// followers has a way to stop each that runs.
	followers map[*peer]context.CancelFunc
	// strangers has the time of the last heartbeat from each region that is no peer, or a retired one.
	strangers map[string]time.Time
}

// Start returns a fleet that works until ctx ends.
func Start(ctx context.Context, node Node, secure bool, log *slog.Logger) *Fleet {
	f := &Fleet{ctx: ctx, node: node, log: log, secure: secure, peers: map[string]*peer{}, followers: map[*peer]context.CancelFunc{}, strangers: map[string]time.Time{}}
	go func() {
		for ticks := time.Tick(reviewEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				f.review()
			}
		}
	}()
	return f
}

// review has this node follow each peer's leases for as long as it leads control.
func (f *Fleet) review() {
	regions, peers := f.current()
	leads := len(peers) > 0 && f.node.LeadsControl()
	f.mu.Lock()
	defer f.mu.Unlock()
	for p, stop := range f.followers {
		if !leads || peers[p.config.Name] != p {
			stop()
			delete(f.followers, p)
		}
	}
	for _, p := range peers {
		p.ownVersion.Store(uint32(f.node.Routing().ClusterVersion))
		if leads && f.followers[p] == nil {
			var ctx context.Context
			ctx, f.followers[p] = context.WithCancel(f.ctx)
			ask := func(ctx context.Context, turn uint32, request *LeasesRequest, page *LeasesPage) error {
				return p.call(ctx, turn, LeasesPath, request, page, nil, &f.Traffic.Leases)
			}
			go (&follower{node: f.node, region: p.config.Name, ask: ask, turn: firstTurn(regions, p.config.Name)}).run(ctx, f.log)
		}
	}
}

// firstTurn spreads a peer's followers over its nodes, by their order in the fleet.
func firstTurn(regions *control.Regions, peer string) (turn uint32) {
	for _, p := range regions.Peers {
		if p.Name != peer && p.Name < regions.Name && p.RetiredAt == 0 {
			turn++
		}
	}
	return turn
}

// current returns what control has of the fleet, and the peers that are not retired. The map is never changed.
func (f *Fleet) current() (*control.Regions, map[string]*peer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	view := f.node.View()
	if view == nil {
		return &control.Regions{}, nil
	}
	next := map[string]*peer{}
	for _, config := range view.Regions.Peers {
		p := f.peers[config.Name]
		if config.RetiredAt != 0 {
			continue
		}
		if p == nil || !slices.Equal(p.config.At, config.At) || p.config.Token != config.Token || p.config.CA != config.CA {
			link, err := newLink(view.Regions.Name, &config)
			if err != nil {
				continue // It was made as the peer was added. Without it the peer is out of reach.
			}
			p = &peer{config: config, link: link, beats: link.apart(), traffic: &f.Traffic}
			p.start(f.ctx)
		}
		next[config.Name] = p
	}
	for name, p := range f.peers {
		if next[name] != p {
			p.stop()
		}
	}
	f.peers = next
	return &view.Regions, next
}

// Regions implements query.Fleet.
func (f *Fleet) Regions() []query.Reach {
	regions, peers := f.current()
	var list []query.Reach
	unknown, retired := map[string]string{}, map[string]hop.Time{}
	for _, config := range regions.Peers {
		reach := retiredReach(config.Name, config.RetiredAt)
		if p := peers[config.Name]; p != nil {
			last, err := p.heartbeat()
			reach.Marks, reach.Problem, reach.Version = config.Marks, "", p.spoken(last)
			reach.AsOf = max(reach.AsOf, last.Marks.AsOf)
			if err != nil {
				reach.Problem = fmt.Sprintf("is out of reach (%v)", err)
			} else if refusal := regions.Overlap(config.Name, last.Ranges); refusal != nil {
				reach.Problem = fmt.Sprintf("is left out (%s)", refusal.Message)
			}
			for _, name := range last.Peers {
				unknown[name] = cmp.Or(unknown[name], "is known to "+config.Name)
			}
			for name, at := range last.Retired {
				retired[name] = max(retired[name], at)
			}
		}
		list = append(list, reach)
	}
	f.mu.Lock()
	maps.DeleteFunc(f.strangers, func(_ string, heard time.Time) bool { return time.Since(heard) > strangerLasts })
	for name := range f.strangers {
		unknown[name] = "follows " + regions.Name
		if i := slices.IndexFunc(list, func(r query.Reach) bool { return r.Name == name && r.RetiredAt != 0 }); i >= 0 {
			list[i].Running = true
			list[i].Problem += fmt.Sprintf(", but is still running; add it again, or retire %s there", regions.Name)
		}
	}
	f.mu.Unlock()
	for name, how := range unknown {
		if name != regions.Name && regions.Peer(name) == nil {
			list = append(list, query.Reach{Name: name, Problem: fmt.Sprintf("%s, and has not been added to %s", how, regions.Name)})
		}
	}
	for name, at := range retired { // They left before this region joined.
		if name != regions.Name && regions.Peer(name) == nil && unknown[name] == "" {
			list = append(list, retiredReach(name, at))
		}
	}
	slices.SortFunc(list, func(a, b query.Reach) int { return cmp.Compare(a.Name, b.Name) })
	return list
}

func retiredReach(name string, at hop.Time) query.Reach {
	return query.Reach{Name: name, RetiredAt: at, Problem: "was retired at " + at.UTC().Format(time.RFC3339)}
}

// Ask implements query.Fleet.
func (f *Fleet) Ask(region string, request *query.Request, left func() bool, done func(*query.Share, error)) {
	_, peers := f.current()
	p := peers[region]
	if p == nil {
		done(nil, errors.New("it is no peer"))
		return
	}
	if spoken := p.spoken(p.lastHeard()); request.Version() > spoken { // It was out of reach as the question began.
		done(nil, fmt.Errorf("it speaks version %d, and the question was made for %d", spoken, request.Version()))
		return
	}
	turn := p.turns.Add(1)
	if request.GraphKey() != "" { // All who ask in a window ask one node, which then reads them once for several.
		turn = uint32(request.Now.Window())
	}
	go func() {
		var share query.Share
		err := p.call(f.ctx, turn, SharePath, request, &share, left, &f.Traffic.Questions)
		done(&share, err)
	}()
}

// Admit refuses a request from another region unless it is meant for this one.
func (f *Fleet) Admit(to, from string) *api.Error {
	view := f.node.View()
	switch {
	case view == nil:
		return api.Errorf(api.CodeUnavailable, "this node is not ready")
	case view.Regions.Name == "":
		return api.Errorf(api.CodeConflict, `this cluster is no region, so it is not %.60s; name it with "leasemap regions set"`, to)
	case view.Regions.Name != to:
		return api.Errorf(api.CodeConflict, "this is region %s, not %.60s", view.Regions.Name, to)
	}
	peer := view.Regions.Peer(from)
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.strangers[from]; (peer == nil || peer.RetiredAt != 0) && api.CheckRegionName(from) == nil && (known || len(f.strangers) < api.MaxRegions) {
		f.strangers[from] = time.Now()
	}
	return nil
}

// HeartbeatOf returns the answer of a node that has caught up.
func HeartbeatOf(view *control.View, cluster api.Routing, now time.Time) Heartbeat {
	h := Heartbeat{
		Version: compat.Version(cluster.ClusterVersion), Build: compat.This(""),
		ClusterID: cluster.ClusterID, Ranges: view.Regions.Ranges, Marks: view.Marks(), Retired: map[string]hop.Time{},
		Stale: view.Clock.Add(staleAfter) < hop.At(now),
	}
	for _, p := range view.Regions.Peers {
		if p.RetiredAt == 0 {
			h.Peers = append(h.Peers, p.Name)
		} else {
			h.Retired[p.Name] = p.RetiredAt
		}
	}
	return h
}

// List answers GET /v1/regions.
func (f *Fleet) List(view *control.View) api.RegionsAnswer {
	own := &view.Regions
	a := api.RegionsAnswer{Region: own.Name, Regions: []api.RegionStatus{}}
	if own.Name == "" {
		return a
	}
	given := func(t hop.Time) time.Time {
		if t == 0 {
			return time.Time{}
		}
		return t.UTC()
	}
	a.Regions = append(a.Regions, api.RegionStatus{Name: own.Name, Ranges: own.Ranges, Reached: true, SettledBefore: given(view.PublishedSettled()), FinalBefore: given(view.PublishedFinal())})
	a.Regions[0].ClusterVersion = f.node.Routing().ClusterVersion
	_, peers := f.current()
	for _, reach := range f.Regions() {
		s := api.RegionStatus{
			Name: reach.Name, Reached: reach.Problem == "", Problem: reach.Problem, RetiredAt: given(reach.RetiredAt),
			SettledBefore: given(reach.Settled), FinalBefore: given(reach.Final),
		}
		if config, p := own.Peer(reach.Name), peers[reach.Name]; config != nil && p != nil {
			s.Ranges, s.At, s.RoundTripSeconds = config.Ranges, config.At, p.roundTrip().Seconds()
			s.ClusterVersion, s.CopyProblem = int(p.lastHeard().Version), config.Stuck
			if copied := view.Copies[config.Name].Progress; copied > control.NoProgress {
				s.LagSeconds = new(max(0, time.Duration(view.Clock-copied).Seconds()))
			}
		}
		a.Regions = append(a.Regions, s)
	}
	return a
}

// Change carries out a valid change. A region is added only if it answers, under its name, at some of its addresses, and no other does.
func (f *Fleet) Change(ctx context.Context, c api.RegionChange) *api.Error {
	change := control.RegionChange{Action: c.Action, Peer: control.Peer{Name: c.Name, Ranges: c.Ranges, At: c.At, Token: c.Token, CA: c.CA}}
	var unmet *api.Error
	if c.Action == api.AddRegion {
		if unmet = f.meet(ctx, &change.Peer); unmet != nil && ctx.Err() != nil { // Its sender has turned to another node.
			return unmet
		}
	}
	if refusal := outcomeOf(ctx, func(done func(*api.Error)) { f.node.OrderRegion(c, change, unmet, done) }); refusal != nil {
		return refusal
	}
	f.log.Warn("an operator has changed the regions", "action", c.Action, "region", c.Name)
	_, _ = await(ctx, f.node.CatchUp) // So that this node's next answer shows it.
	return nil
}

// meet fills in a region's ranges.
func (f *Fleet) meet(ctx context.Context, p *control.Peer) *api.Error {
	if p.CA == "" && (f.secure || p.Token != "") && slices.ContainsFunc(p.At, func(at string) bool { return !isLoopback(at) }) {
		return api.Errorf(api.CodeInvalid, "between machines regions use TLS; give the certificate of %s's authority", p.Name)
	}
	link, err := newLink("", p)
	if err != nil {
		return api.Errorf(api.CodeInvalid, "%v", err)
	}
	defer link.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, meetTimeout)
	defer cancel()
	answers, failures := make([]Heartbeat, len(p.At)), make([]error, len(p.At))
	var calls sync.WaitGroup
	for i, at := range p.At {
		calls.Go(func() { _, failures[i] = link.call(ctx, at, HeartbeatPath, anyVersion, nil, &answers[i]) })
	}
	calls.Wait()
	for i, err := range failures {
		if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code != api.CodeUnavailable && refusal.Code != api.CodeOverloaded {
			return api.Errorf(api.CodeConflict, "%s refuses to be asked as region %s: %s", p.At[i], p.Name, refusal.Message)
		}
		if _, foreign := errors.AsType[*tls.CertificateVerificationError](err); foreign {
			return api.Errorf(api.CodeConflict, "%s can't show that it is of region %s: %v", p.At[i], p.Name, err)
		}
	}
	i := slices.Index(failures, nil)
	if i < 0 {
		return api.Errorf(api.CodeConflict, "region %s can't be reached from here: %s: %v", p.Name, p.At[0], failures[0])
	}
	for j := range answers {
		if failures[j] == nil && answers[j].ClusterID != answers[i].ClusterID {
			return api.Errorf(api.CodeConflict, "region %s: %v", p.Name, twoClusters(p.At[i], p.At[j]))
		}
	}
	if err := api.CheckRegionRanges(answers[i].Ranges); err != nil {
		return api.Errorf(api.CodeConflict, "region %s: %v", p.Name, err)
	}
	p.Ranges = answers[i].Ranges
	return nil
}

func changeRegion(ctx context.Context, node Node, change control.RegionChange) *api.Error {
	return outcomeOf(ctx, func(done func(*api.Error)) { node.ChangeRegion(change, done) })
}

func outcomeOf(ctx context.Context, start func(done func(*api.Error))) *api.Error {
	_, refusal := await(ctx, func(done func(struct{}, *api.Error)) {
		start(func(refusal *api.Error) { done(struct{}{}, refusal) })
	})
	return refusal
}

func await[T any](ctx context.Context, start func(done func(T, *api.Error))) (T, *api.Error) {
	type result struct {
		value   T
		refusal *api.Error
	}
	results := make(chan result, 1)
	start(func(value T, refusal *api.Error) { results <- result{value, refusal} })
	select {
	case r := <-results:
		return r.value, r.refusal
	case <-ctx.Done():
		return *new(T), api.Errorf(api.CodeUnavailable, "the outcome is not known: %v", ctx.Err())
	}
}
