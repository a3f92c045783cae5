package recompute

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasemap/leasemap/api"
)

// A takenRequest is the body of a request of an epoch that a cluster has acknowledged.
type takenRequest struct {
	api.LeaseRequest
	// SettledBefore is the time that had settled as it arrived, if that is known.
	SettledBefore time.Time `json:"settled_before"`
	// verdicts has one for each claim.
	verdicts []verdict
}

type verdict struct {
	EffectiveFrom time.Time `json:"effective_from"`
}

func readRequest(in *json.Decoder) (req takenRequest, err error) {
	var body json.RawMessage
	if err := in.Decode(&body); err != nil {
		return req, err
	}
	var added struct{ Claims []verdict }
	err = cmp.Or(json.Unmarshal(body, &req), json.Unmarshal(body, &added))
	req.verdicts = added.Claims
	return req, err
}

// A claimant is how far a source has got.
type claimant struct {
	progress, newest time.Time
	resync           bool
	// late has, by the names of its claims, the last verdict on each. No later revision counts from before that.
	late map[lateClaim]time.Time
	// pools has the reserved prefixes of its scope, and whole those that it leases itself.
	pools, whole map[place]bool
}

type lateClaim struct {
	network string
	name    api.Claim
}

// countsFrom returns the later of a revision's verdict and those on its claim so far.
func (s *claimant) countsFrom(scope api.Scope, c api.Claim, verdict time.Time) time.Time {
	key := lateClaim{name: api.Claim{ID: c.ID, Service: c.Service, Port: c.Port, Backend: c.Backend, BackendPort: c.BackendPort}}
	if c.Address.IsValid() {
		key = lateClaim{scope.NetworkOf(c.Address), api.Claim{ID: c.ID, Address: c.Address, Workload: c.Workload}}
	}
	if verdict.After(s.late[key]) {
		if s.late == nil {
			s.late = map[lateClaim]time.Time{}
		}
		s.late[key] = verdict
	}
	return s.late[key]
}

// ReadClaims adds a series of JSON bodies of requests of epochs, in the order in which they were acknowledged.
func (m *Map) ReadClaims(r io.Reader) error {
	in := json.NewDecoder(transform.NewReader(r, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	sources := map[string]claimant{}
	for n := 1; ; n++ {
		req, err := readRequest(in)
		if errors.Is(err, io.EOF) {
			return nil
		}
		s := sources[req.Source]
		if err = cmp.Or(err, req.check(s.progress, s.resync)); err != nil {
			return fmt.Errorf("request %d: %w", n, err)
		}
		sources[req.Source] = m.take(&req, s)
	}
}

// take adds a request, and returns how its source then stands.
func (m *Map) take(req *takenRequest, s claimant) claimant {
	if req.Open {
		s.resync = true
		m.OpenEpoch(req.Source)
	}
	m.reservePools(req, &s)
	for i, c := range req.Claims {
		settled := later(req.SettledBefore, req.verdicts[i].EffectiveFrom)
		if start := cmp.Or(c.Possible, c.Sure).From; s.resync && settled.IsZero() {
			// A resync need not repeat the beginning of a claim, as far as the source had vouched for that.
			settled = slices.MinFunc([]time.Time{start, s.progress.Truncate(WindowLength)}, time.Time.Compare)
		}
		m.AddClaimFrom(req.Source, req.Scope, c, later(settled, s.countsFrom(req.Scope, c, req.verdicts[i].EffectiveFrom)))
		s.newest = later(s.newest, newestOf(c, req.Clock))
	}
	for _, e := range req.Events {
		s.newest = later(s.newest, e.Time)
		m.unready[e.Service] = m.unready[e.Service] || e.Kind == api.Unready
	}
	if s.resync && req.endsResync() {
		s.resync = false
		m.EndResync(req.Source, s.progress, req.Clock, req.SettledBefore)
	}
	if s.progress = later(s.progress, req.CompleteBefore); req.Last && !s.newest.IsZero() {
		s.progress = later(s.progress, s.newest.Truncate(WindowLength).Add(WindowLength))
	}
	return s
}

// reservePools claims the prefixes of a source's reserved scope for nobody, from its progress on, under a name that no resync ends.
func (m *Map) reservePools(req *takenRequest, s *claimant) {
	say := func(at place, sure api.Period, from time.Time) {
		in := api.Scope{Network: at.network}
		if at.network != "" {
			in.Local = []netip.Prefix{at.prefix}
		}
		to := m
		if at.prefix.IsSingleIP() {
			if m.lonePools == nil {
				m.lonePools = New()
			}
			to = m.lonePools
		}
		to.AddClaimFrom(req.Source+leftOut, in, api.Claim{Address: at.prefix, Workload: "(scope)", Service: api.Unattributed, Sure: sure}, later(from, req.SettledBefore))
	}
	if s.pools == nil {
		s.pools, s.whole = map[place]bool{}, map[place]bool{}
	}
	leases := func(p netip.Prefix, from time.Time) {
		if at := placeOf(req.Scope, p); p.IsValid() && !p.IsSingleIP() {
			if s.whole[at] = true; s.pools[at] {
				say(at, api.Period{}, from)
			}
		}
	}
	for _, c := range req.Claims {
		leases(c.Address, cmp.Or(c.Possible, c.Sure).From)
	}
	for _, e := range req.Events {
		leases(e.Prefix, e.Time)
	}
	if !req.IsStated() {
		return
	}
	for at := range s.pools {
		say(at, api.Period{}, s.progress)
	}
	if clear(s.pools); !req.Reserved || req.Unbounded {
		return
	}
	for _, p := range slices.Concat((api.Scope{Local: req.Prefixes}).Normal().Local, req.Local) {
		at := placeOf(req.Scope, p)
		inRange := slices.ContainsFunc(req.Ranges, func(o netip.Prefix) bool {
			return o.Bits() <= p.Bits() && o.Contains(p.Addr()) && placeOf(req.Scope, o).network == at.network
		})
		if inside(p, req.Prefixes) && !s.whole[at] && !inRange {
			s.pools[at] = true
			say(at, api.Period{From: time.Unix(0, 1)}, s.progress)
		}
	}
}

// newestOf returns a claim's latest start, or end that was past as it was sent.
func newestOf(c api.Claim, sentAt time.Time) time.Time {
	newest := later(c.Since, later(c.Sure.From, c.Possible.From))
	for _, end := range []time.Time{c.Sure.Until, c.Possible.Until} {
		if sentAt.IsZero() || !end.After(sentAt) {
			newest = later(newest, end)
		}
	}
	return newest
}

// checkSwitches refuses a source's events that its first resync has ended, since no file says at which progress.
func (m *Map) checkSwitches() error {
	var open []string
	for _, h := range m.leases {
		if !slices.ContainsFunc(h.events, func(e leaseEvent) bool { return m.claimants[e.source] }) {
			continue
		}
		holding := (&history{events: h.events}).claims(never - 1)
		for _, e := range h.events {
			if m.claimants[e.source] && !e.release && slices.Contains(holding, e.Claim) {
				open = append(open, e.source)
			}
		}
	}
	for _, events := range m.routes {
		for _, e := range events {
			ends := func(o route) bool { return o.Time.After(e.Time) && (!e.UntilReleased || o.source == e.source) }
			if m.claimants[e.source] && e.Backend != "" && !slices.ContainsFunc(events, ends) {
				open = append(open, e.source)
			}
		}
	}
	if len(open) > 0 {
		return fmt.Errorf("source %q has sent events and then claims, which ended the events at its progress; "+
			"add a release at that time for each of its leases, and a route with no backend for each of its routes", slices.Min(open))
	}
	return nil
}

func (r *takenRequest) endsResync() bool { return r.Last || !r.CompleteBefore.IsZero() }

func (r *takenRequest) check(progress time.Time, resync bool) error {
	switch refusal := r.Check(); {
	case refusal != nil:
		return refusal
	case !r.InEpoch():
		return errors.New("it has neither open nor epoch; give files of events without --claims")
	case (resync || r.Open) && r.endsResync() && !progress.IsZero() && r.Clock.IsZero():
		return errors.New("it ends a listing, so it needs the clock at which it was sent")
	}
	return nil
}
