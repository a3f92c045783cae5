package rig

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A Recorder stands in for a cluster that has one lease source. It takes requests on loopback, and works
// out owners the slow way. Nothing settles, and no claim yields.
type Recorder struct {
	// Client sends to it.
	Client *client.Client

	mu       sync.Mutex
	requests []api.LeaseRequest
	complete time.Time
	// epoch counts the epochs, and sources has each name's.
	epoch   uint64
	sources map[string]*recordedSource
	// claims has the newest revision of each claim, and late the revisions that broke a statement of progress.
	claims map[subject]map[claimName]recordedClaim
	late   []api.Claim
	// unscoped has the claims that were outside their source's scope.
	unscoped []api.Claim
	answer   func(api.LeaseRequest) (api.LeaseResponse, *api.Error)
}

type recordedSource struct {
	epoch    uint64
	listing  bool
	progress time.Time
	scope    api.LeaseScope
}

// A subject is an address in a network, or a port of a service.
type subject struct {
	name    string
	address netip.Prefix
	port    uint16
}

type claimName struct{ source, workload, backend, id string }

type recordedClaim struct {
	api.Claim
	epoch uint64
}

// NewRecorder returns one that serves until the test ends.
func NewRecorder(t *testing.T) *Recorder {
	r, routes := &Recorder{}, http.NewServeMux()
	r.Forget()
	routes.HandleFunc("POST /v1/leases", r.serve)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	var err error
	r.Client, err = client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true})
	Check(t, err)
	t.Cleanup(r.Client.Close)
	t.Cleanup(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.unscoped) > 0 {
			t.Errorf("%d claims were outside the stated scope, such as %+v", len(r.unscoped), r.unscoped[0])
		}
	})
	return r
}

// Answer has each valid request answered or refused by f. With nil, all are taken.
func (r *Recorder) Answer(f func(api.LeaseRequest) (api.LeaseResponse, *api.Error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = f
}

func (r *Recorder) serve(w http.ResponseWriter, req *http.Request) {
	var request api.LeaseRequest
	if err := json.NewDecoder(req.Body).Decode(&request); err != nil {
		return // The sender has gone.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var response api.LeaseResponse
	refusal := request.Check()
	if refusal == nil && r.answer != nil {
		response, refusal = r.answer(request)
	}
	source := cmp.Or(r.sources[request.Source], &recordedSource{})
	if refusal == nil && request.Epoch != 0 && request.Epoch != source.epoch {
		refusal = api.Errorf(api.CodeStaleEpoch, "open again")
	}
	if refusal != nil {
		w.WriteHeader(refusal.Code.Status())
		_ = json.NewEncoder(w).Encode(map[string]any{"error": refusal})
		return
	}
	r.requests, r.sources[request.Source] = append(r.requests, request), source
	r.take(source, request)
	response.Epoch, response.Progress = source.epoch, cmp.Or(response.Progress, source.progress)
	_ = json.NewEncoder(w).Encode(response)
}

func inScope(scope api.LeaseScope, p netip.Prefix) bool {
	return slices.Contains(scope.Ranges, p) ||
		slices.ContainsFunc(scope.Prefixes, func(wider netip.Prefix) bool { return wider.Bits() <= p.Bits() && wider.Overlaps(p) })
}

// StatedScope returns the one that a source last stated.
func (r *Recorder) StatedScope(source string) api.LeaseScope {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.sources[source], &recordedSource{}).scope
}

func (r *Recorder) take(source *recordedSource, request api.LeaseRequest) {
	if request.Open {
		r.epoch++
		source.epoch, source.listing = r.epoch, true
	}
	if request.IsStated() {
		source.scope = request.LeaseScope
	}
	for _, c := range request.Claims {
		if c.Port == 0 && !inScope(source.scope, c.Address) {
			r.unscoped = append(r.unscoped, c)
		}
		about, name := subject{name: c.Service, port: c.Port}, claimName{request.Source, c.Workload, c.Backend, c.ID}
		if c.Port == 0 {
			about = subject{name: request.NetworkOf(c.Address), address: c.Address}
		}
		if r.claims[about] == nil {
			r.claims[about] = map[claimName]recordedClaim{}
		}
		if was, now := before(r.claims[about][name].Claim, r.complete), before(c, r.complete); was.Sure != now.Sure || was.Possible != now.Possible {
			r.late = append(r.late, c)
		}
		r.claims[about][name] = recordedClaim{c, request.Epoch}
	}
	if source.listing && (request.Last || !request.CompleteBefore.IsZero()) {
		source.listing = false
		r.endLeftOut(request.Source, source)
	}
	source.progress, r.complete = later(source.progress, request.CompleteBefore), later(r.complete, request.CompleteBefore)
}

// endLeftOut ends the claims that a listing has left out.
func (r *Recorder) endLeftOut(sourceName string, source *recordedSource) {
	for _, claims := range r.claims {
		for name, c := range claims {
			if name.source == sourceName && c.epoch != source.epoch {
				claims[name] = recordedClaim{Claim: before(c.Claim, source.progress)}
			}
		}
	}
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// before returns what c says of the time before end.
func before(c api.Claim, end time.Time) api.Claim {
	for _, p := range []*api.Period{&c.Sure, &c.Possible} {
		if p.IsZero() || !p.From.Before(end) {
			*p = api.Period{}
		} else if has(*p, end) {
			p.Until = end
		}
	}
	return c
}

func has(p api.Period, at time.Time) bool {
	return !p.IsZero() && !at.Before(p.From) && (p.Until.IsZero() || at.Before(p.Until))
}

// Forget forgets every request, as a new cluster would.
func (r *Recorder) Forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests, r.complete, r.late = nil, time.Time{}, nil
	r.sources, r.claims = map[string]*recordedSource{}, map[subject]map[claimName]recordedClaim{}
}

// Late returns the claims that changed a time for which progress had been stated.
func (r *Recorder) Late() []api.Claim {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.late)
}

// Progress returns the greatest progress that was stated.
func (r *Recorder) Progress() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.complete
}

// Requests returns the requests that were taken.
func (r *Recorder) Requests() []api.LeaseRequest { return slices.Clone(r.taken()) }

// taken is Requests for those who only read.
func (r *Recorder) taken() []api.LeaseRequest {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests
}

// Events returns the events that match, without repeats.
func (r *Recorder) Events(match func(api.Event) bool) (events []api.Event) {
	seen := map[api.Event]bool{}
	for _, request := range r.taken() {
		for _, e := range request.Events {
			if match(e) && !seen[e] {
				events, seen[e] = append(events, e), true
			}
		}
	}
	return events
}

// Sent returns each revision of a claim that matches, oldest first.
func (r *Recorder) Sent(match func(api.Claim) bool) (claims []api.Claim) {
	for _, request := range r.taken() {
		for _, c := range request.Claims {
			if match(c) {
				claims = append(claims, c)
			}
		}
	}
	return claims
}

func (r *Recorder) possible(about subject, at time.Time) (claims []api.Claim) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.claims[about] {
		if has(c.Possible, at) {
			claims = append(claims, c.Claim)
		}
	}
	return claims
}

// Owner returns the claim that owns a shared address or range at a time. If there is
// none, it has only the Service api.Unattributed.
func (r *Recorder) Owner(address string, at time.Time) api.Claim { return r.OwnerIn("", address, at) }

// OwnerIn is as Owner, in a network.
func (r *Recorder) OwnerIn(network, address string, at time.Time) api.Claim {
	if claims := r.Claims(network, address, at); len(claims) == 1 && has(claims[0].Sure, at) {
		return claims[0]
	}
	return api.Claim{Service: api.Unattributed}
}

// Claims returns the claims that are possible at a time. With none, a wider range would answer.
func (r *Recorder) Claims(network, address string, at time.Time) []api.Claim {
	p, err := api.ParseRange(address)
	if err != nil {
		panic(err)
	}
	return r.possible(subject{name: network, address: p}, at)
}

// Routes returns the claims on a service's port that are possible at a time.
func (r *Recorder) Routes(service string, port uint16, at time.Time) []api.Claim {
	return r.possible(subject{name: service, port: port}, at)
}

// Route returns the route of a middlebox's port at a time. It has no Backend if there is none.
func (r *Recorder) Route(service string, port uint16, at time.Time) api.Claim {
	if claims := r.Routes(service, port, at); len(claims) == 1 && has(claims[0].Sure, at) {
		return claims[0]
	}
	return api.Claim{}
}

// Readiness returns the last event up to a time that said whether a service was ready. At one instant ready wins.
func (r *Recorder) Readiness(service string, at time.Time) (last api.Event) {
	for _, e := range r.Events(func(e api.Event) bool { return e.Service == service && !e.Time.After(at) }) {
		if e.Kind == api.Unready && e.Time.After(last.Time) || e.Kind == api.Ready && !e.Time.Before(last.Time) {
			last = e
		}
	}
	return last
}
