package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// A Claim is one source's word that a workload holds an address or a range, or, if it has no
// Address, that a service's port forwards to a backend.
//
// A source's claim is named by its address, Workload and ID, or by its Service, Port, Backend,
// BackendPort and ID. Sending that name again replaces the claim for all time that has not
// settled. Nothing that another source sends rewrites it.
//
// To find an owner at a time, take the claims that are possible then, and drop those that yield. If the
// rest agree on the service and its role, and one of them is sure, that service is the owner. If none
// is left, a wider range decides. Otherwise nobody is the owner.
type Claim struct {
	// Address is a range, or one IP as [Range] gives it. In JSON it may be a plain IP.
	Address  netip.Prefix `json:"address,omitzero"`
	Workload string       `json:"workload,omitempty"`
	// ID tells apart a workload's several claims on one address, or several spells of one route.
	ID      string `json:"id,omitempty"`
	Service string `json:"service"`
	Role    Role   `json:"role,omitempty"`
	// Name, Node, Zone and Version are as in an Event.
	Name    string `json:"name,omitempty"`
	Node    string `json:"node,omitempty"`
	Zone    string `json:"zone,omitempty"`
	Version string `json:"version,omitempty"`

	Port uint16 `json:"port,omitempty"`
	// Backend is empty to say that the port's backend is not known.
	Backend     string `json:"backend,omitempty"`
	BackendPort uint16 `json:"backend_port,omitempty"`

	// Sure is when the claim is known to be true, and lies inside Possible, which is when it may be.
	// Possible defaults to Sure. A claim with neither is retracted.
	Sure     Period `json:"sure,omitzero"`
	Possible Period `json:"possible,omitzero"`
	// Since is when the tenancy or route is known to have begun, which may be long before both periods.
	// A claim yields only to one with a later Since. A claim that has no Since displaces no other,
	// and itself yields as if it had begun at Sure.From, or else at Possible.From.
	Since time.Time `json:"since,omitzero"`
	// Yields is never by default. With meanwhile, the claim is hidden while a later one is sure. With
	// for_good, the claim ends once a later one has been sure. Routes never yield.
	Yields Yield `json:"yields,omitempty"`
}

// A Period is the times in [From, Until). Until is zero while it lasts, and the zero Period is empty.
type Period struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until,omitzero"`
}

// IsZero reports whether the period was left out.
func (p Period) IsZero() bool { return p.From.IsZero() && p.Until.IsZero() }

// Yield says what a claim on an address does about a later claim, or a later acquire.
type Yield string

// The ways to yield. The empty one means YieldNever.
const (
	YieldNever Yield = "never"
	// YieldMeanwhile hides the claim while the later one is sure.
	YieldMeanwhile Yield = "meanwhile"
	// YieldForGood ends the claim once the later one has been sure.
	YieldForGood Yield = "for_good"
)

// claimFields is a Claim without its methods.
type claimFields Claim

// UnmarshalJSON implements [json.Unmarshaler].
func (c *Claim) UnmarshalJSON(data []byte) error {
	in := struct {
		*claimFields
		Address string `json:"address"`
	}{claimFields: (*claimFields)(c)}
	err := json.Unmarshal(data, &in)
	if err == nil && in.Address != "" {
		c.Address, err = ParseRange(in.Address)
	}
	return err
}

// Range returns the claim's Address, but never as IPv4-mapped.
func (c Claim) Range() netip.Prefix { return unmap(c.Address) }

// Check returns why the claim can't be stored.
func (c Claim) Check() error {
	return cmp.Or(c.checkSubject(), checkOptionalLabel("id", c.ID), c.checkTimes())
}

func (c Claim) checkSubject() error {
	c.Service, c.Backend = measured(c.Service), measured(c.Backend)
	switch yields := cmp.Or(c.Yields, YieldNever); {
	case yields != YieldNever && yields != YieldMeanwhile && yields != YieldForGood:
		return fmt.Errorf("yields %q is not never, meanwhile or for_good", c.Yields)
	case c.Address.IsValid() == (c.Port != 0):
		return errors.New("a claim needs either an address or a port")
	case c.Port != 0 && yields != YieldNever:
		return errors.New("a route does not yield")
	case c.Port != 0:
		return cmp.Or(CheckName("service", c.Service), checkOptionalName("backend", c.Backend))
	case c.Address.IsSingleIP() && c.Service == Unattributed:
		return CheckName("service", c.Service)
	}
	return Event{
		Kind: Acquire, Time: earliest, Prefix: c.Address, Workload: c.Workload, Service: c.Service, Role: c.Role, Name: c.Name, Node: c.Node, Zone: c.Zone, Version: c.Version,
	}.Check()
}

func (c Claim) checkTimes() error {
	if err := cmp.Or(c.Sure.check("sure"), c.Possible.check("possible"), checkOptionalTime("since", c.Since)); err != nil || c.Sure.IsZero() {
		return err
	}
	outlasts := !c.Possible.Until.IsZero() && (c.Sure.Until.IsZero() || c.Sure.Until.After(c.Possible.Until))
	switch {
	case c.Sure.From.Before(c.Possible.From) || outlasts:
		return errors.New("sure does not lie inside possible")
	case c.Since.After(c.Sure.From):
		return errors.New("since is later than sure.from")
	}
	return nil
}

func (p Period) check(field string) error {
	if p.IsZero() {
		return nil
	}
	if !p.Until.IsZero() && p.Until.Before(p.From) {
		return fmt.Errorf("%s.until is earlier than %[1]s.from", field)
	}
	return cmp.Or(checkTime(field+".from", p.From), checkOptionalTime(field+".until", p.Until))
}

// InEpoch reports whether the request opens an epoch or belongs to one.
func (r *LeaseRequest) InEpoch() bool { return r.Open || r.Epoch != 0 }

// Records returns how many events and claims the request has.
func (r *LeaseRequest) Records() int { return len(r.Events) + len(r.Claims) }

// checkEpoch keeps a source's claims and its events apart, so that all it says of owners is in one place.
func (r *LeaseRequest) checkEpoch() error {
	switch {
	case !r.InEpoch() && (len(r.Claims) > 0 || r.Revision != 0 || !r.Unwatched.IsZero() || len(r.Unreported) > 0 || !r.Forgotten.IsZero()):
		return errors.New(`claims, forgotten, unwatched, unreported and revision need an epoch; begin one with "open": true and a run, and repeat the answer's epoch`)
	case !r.InEpoch():
		return nil
	case r.Open && (r.Run == "" || r.Epoch != 0):
		return errors.New("open needs a new run, and no epoch")
	case r.Open && r.Last && r.CompleteBefore.IsZero():
		return errors.New("open and last in one request need complete_before, which tells it from a delayed one")
	case r.Open && r.Clock.IsZero() && r.CompleteBefore.IsZero():
		return errors.New("open needs clock or complete_before, which tells it from a delayed request")
	case r.Unwatched.From.IsZero() != r.Unwatched.Until.IsZero():
		return errors.New("unwatched needs from and until")
	case r.Forgotten.From.IsZero() != r.Forgotten.Until.IsZero():
		return errors.New("forgotten needs from and until")
	case r.EventsOnly || r.ClusterID != "" || !r.Listed.IsZero() || !r.Now.IsZero():
		return errors.New("an epoch has no use for events_only, cluster_id, listed or now")
	}
	for i, e := range r.Events {
		if e.Kind != Ready && e.Kind != Unready {
			return fmt.Errorf("events[%d]: in an epoch, leases and routes are sent as claims, and only ready and unready as events", i)
		}
	}
	return cmp.Or(r.Unwatched.check("unwatched"), r.Forgotten.check("forgotten"), checkUnreported(r.Unreported))
}
