package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An oldState is a state of release 0.4.1 or earlier, which has a record of events in the place of claims.
type oldState struct {
	*state
	events map[netip.Prefix][]oldEvents
	routes map[Listener][]routeChange
	// unacknowledged has the events that the map may lack.
	unacknowledged []api.Event
	// routesSince is when any route last changed, up to release 0.4.0.
	routesSince hop.Time
}

// oldEvents are those of one tenancy. Displaced says that another source has taken its address over.
type oldEvents struct {
	Acquires  []hop.Time `json:"acquires"`
	Displaced bool       `json:"displaced"`
	Rivalled  hop.Time   `json:"rivalled"`
}

// A routeChange holds until the next. With no backend it says that none is known, or if Silent, nothing.
type routeChange struct {
	At     hop.Time `json:"at"`
	To     Backend  `json:"to"`
	Silent bool     `json:"silent"`
}

// A storedRoute has To up to release 0.4.0, and then Past.
type storedRoute struct {
	From Listener      `json:"from"`
	To   Backend       `json:"to"`
	Past []routeChange `json:"past"`
}

func (o *oldState) setRoutes(stored []storedRoute) {
	o.routes = map[Listener][]routeChange{}
	for _, r := range stored {
		if o.routes[r.From] = r.Past; len(r.Past) == 0 {
			o.routes[r.From] = []routeChange{{To: r.To}}
		}
	}
}

// loadVersion3 returns the state of releases 0.3.0 to 0.4.1.
func (s *store) loadVersion3() (*state, error) {
	o := oldState{state: newState(), events: map[netip.Prefix][]oldEvents{}}
	texts := sharedTexts{}
	if err := s.replay(func(line []byte, inLastRound bool) bool {
		var r struct {
			Address   netip.Prefix  `json:"address"`
			Tenancies []oldEvents   `json:"tenancies"`
			Routes    []storedRoute `json:"routes"`
			Changes   []storedRoute `json:"route_changes"`
			Event     *api.Event    `json:"event"`
			Commit    *struct {
				RoutesSince hop.Time `json:"routes_since"`
			} `json:"commit"`
		}
		switch {
		case json.Unmarshal(line, &r) != nil:
			return false
		case r.Address.IsValid():
			o.events[r.Address] = r.Tenancies
		case r.Routes != nil:
			o.setRoutes(append(r.Routes, r.Changes...))
		case r.Event != nil && inLastRound:
			o.unacknowledged = append(o.unacknowledged, *r.Event)
		case r.Commit != nil:
			o.routesSince = r.Commit.RoutesSince
		}
		return o.apply(line, inLastRound, texts)
	}); err != nil {
		return nil, err
	}
	if o.LastID != 0 { // A crash came between the new log and its header.
		return o.state, nil
	}
	return o.upgrade(), nil
}

// upgrade makes the state's claims. The map counts the old events only up to the progress that it has taken,
// which may be less than was stated. So the claims go back as far as the state knows that nothing else happened.
func (o *oldState) upgrade() *state {
	b := o.state
	b.Stated, b.LastID = cmp.Or(b.Stated, b.Complete), claimID(b.Known)
	for address := range b.addresses {
		o.upgradeAddress(address)
	}
	for l, past := range o.routes {
		until := hop.Forever
		for _, c := range slices.Backward(past) {
			// Only the map's own event says whether an undated route is older than the last change of any.
			if before := (Span{b.Stated, cmp.Or(o.routesSince, b.Known)}); c.At == 0 && before.From < before.Until {
				b.addRouteClaim(l, routeClaim{Span: before, To: c.To, Unsure: true})
			}
			if c.At = cmp.Or(c.At, o.routesSince, b.Known, 1); !c.Silent && c.At < until {
				b.addRouteClaim(l, routeClaim{Span: Span{c.At, until}, To: c.To})
			}
			until = c.At
		}
		if claims := b.routes[l]; claims != nil {
			b.routes[l] = byBackend(claims)
		}
	}
	for _, e := range o.unacknowledged {
		if service, _ := strings.CutPrefix(e.Service, b.ServicePrefix); e.Kind == api.Unready {
			b.pending = append(b.pending, statusChange{service, status{Unready, hop.At(e.Time)}})
		} else if e.Kind == api.Release || e.Kind == api.Route && e.Backend == "" {
			b.Releases = append(b.Releases, e)
		}
	}
	b.backlog = 0
	return b
}

func (o *oldState) upgradeAddress(address netip.Prefix) {
	var lastAcquired hop.Time
	for i, t := range o.addresses[address] {
		events := o.events[address][i]
		t.Since, t.Unreachable = t.From, t.Doubtful && (t.lasts() || t.Trusted != 0)
		for _, at := range events.Acquires {
			if at <= o.Stated {
				lastAcquired = max(lastAcquired, at)
			}
			t.Since = max(t.Since, at) // Of two leases, the one that was acquired last held.
		}
		if events.Displaced || t.Unreachable && events.Rivalled != 0 {
			t.Since = 1
		}
		t.Earliest = cmp.Or(t.Earliest, t.From)
	}
	// A tenancy with no times stood for a doubt, or for a lease that had ended.
	o.addresses[address] = slices.DeleteFunc(o.addresses[address], func(t *tenancy) bool { return t.Latest == 0 && !t.Listed })
	o.revise(address, max(o.Floor, cmp.Or(lastAcquired, o.Stated)))
}

// becomesVirtualIP reports whether t differs from what h is now only by the role that nodes and Services lacked up to release 0.4.1.
func (t *tenancy) becomesVirtualIP(h *Holder, owner Owner) bool {
	return t.lasts() && (h.Machine || h.Front != nil) && t.Role != api.RoleFront && owner == Owner{t.Service, api.RoleFront}
}

// makeVirtualIP has t go on as a virtual IP from the last snapshot. Its holder has not changed, so no time is in doubt.
func (r *round) makeVirtualIP(t placed) placed {
	next := *t.tenancy
	r.end(t, r.Known, r.Known)
	next.Role, next.Claims, next.Earliest, next.From = api.RoleFront, nil, max(t.Earliest, t.Latest), max(t.From, t.Latest)
	t.Listed = false
	r.add(t.address, &next)
	return placed{t.address, &next}
}

// upgradeKept takes the owners that release 0.5.0 repeated in each commit.
func (b *state) upgradeKept(commit []byte) {
	var r struct {
		Commit struct{ Kept map[string]Owner }
	}
	if json.Unmarshal(commit, &r) == nil && r.Commit.Kept != nil {
		b.kept = r.Commit.Kept
	}
}

// byBackend parts the claims of release 0.5.0 that list several backends. The map has each under that ID already.
func byBackend(claims []routeClaim) (parted []routeClaim) {
	for _, c := range claims {
		if !c.known() {
			parted = append(parted, c)
		}
		for c.To = range c.To.each {
			parted = append(parted, c)
		}
	}
	return parted
}

// sendOldReleases sends the ends that an earlier release had made. A resync would not end
// those leases and routes if the map has them with no source, as the first releases stored them.
func (s *source) sendOldReleases(ctx context.Context) error {
	b := s.state
	for events := range slices.Chunk(b.Releases, keysPerSend) {
		request := api.LeaseRequest{Source: b.Source, Scope: b.Scope, EventsOnly: true, Events: events}
		_, err := s.ask(ctx, func(ctx context.Context) (api.LeaseResponse, error) { return s.Client.SendLeases(ctx, request) })
		if err != nil && api.CodeOf(err) != api.CodeExpired {
			return err
		}
	}
	b.Releases = nil
	return nil
}

// Releases 0.1.0 and 0.2.0 kept their leases in headerFile, and their progress in this.
const progressFileV1 = "progress.json"

type leasesV1 struct {
	Source string `json:"source"`
	State  struct {
		Leases  map[string][]leaseV1 `json:"leases"`
		Routes  []storedRoute        `json:"routes"`
		Pending []api.Event          `json:"pending"`
	} `json:"state"`
}

type leaseV1 struct {
	Owner
	Address netip.Addr `json:"address"`
	State   string     `json:"state"`
	Since   time.Time  `json:"since"`
}

type progressV1 struct {
	Source string `json:"source"`
	State  struct {
		Known    time.Time `json:"known"`
		Complete time.Time `json:"complete_before"`
	} `json:"state"`
}

// loadVersion1 returns the state of releases 0.1.0 and 0.2.0. The first round gives its leases their basis and labels.
func (s *store) loadVersion1(data []byte) (*state, error) {
	var leases leasesV1
	if json.Unmarshal(data, &leases) != nil || leases.Source == "" {
		return nil, damaged(s.path(headerFile))
	}
	var progress progressV1
	data, err := os.ReadFile(s.path(progressFileV1))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err == nil && json.Unmarshal(data, &progress) != nil {
		return nil, damaged(s.path(progressFileV1))
	}
	o := oldState{state: newState(), events: map[netip.Prefix][]oldEvents{}, unacknowledged: leases.State.Pending}
	o.Source, o.Known, o.Complete = leases.Source, hop.At(progress.State.Known), hop.At(progress.State.Complete)
	o.setRoutes(leases.State.Routes)
	for workload, list := range leases.State.Leases {
		for _, l := range list {
			address, t := api.Range(l.Address), l.tenancy(workload, o.Complete)
			o.addresses[address], o.events[address] = append(o.addresses[address], t), append(o.events[address], oldEvents{Acquires: []hop.Time{t.From}})
		}
	}
	return o.upgrade(), nil
}

func (l leaseV1) tenancy(workload string, complete hop.Time) *tenancy {
	since := hop.At(l.Since)
	t := &tenancy{Workload: workload, Owner: l.Owner, Listed: l.State != "suspended"}
	switch {
	case l.State == "held":
		t.Earliest, t.From, t.Until, t.Latest = since, since, hop.Forever, hop.Forever
	case since == 0:
		// It was never given the address, and only a later start can change that.
		t.Earliest, t.From, t.Until, t.Latest = complete, complete, complete, complete
	default:
		t.Started = since
	}
	return t
}

// endGuessedPool ends the doubts that release 0.5.1 has left open on the ranges around its pods' addresses.
func (r *round) endGuessedPool() {
	if r.rounds > 0 {
		return
	}
	for address, ts := range r.addresses {
		for _, t := range ts {
			if t.Workload == "unreported" && t.Service == api.Unattributed && t.lasts() {
				t.From, t.Until, t.Latest = r.now, r.now, r.now
				r.touch(address)
			}
		}
	}
}
