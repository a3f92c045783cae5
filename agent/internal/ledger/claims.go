package ledger

import (
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A claim is a part of a tenancy as the map is told it. Sure is empty or lies inside Possible, and
// a claim whose Possible is empty is retracted.
//
// Invariant: a tenancy's claims are in order and don't overlap, and no round revises what they
// say of the time before the state's Complete.
type claim struct {
	ID       claimID   `json:"id"`
	Sure     Span      `json:"sure,omitzero"`
	Possible Span      `json:"possible,omitzero"`
	Yields   api.Yield `json:"yields,omitempty"`
	labelling
}

// A claimID counts a state's claims, from the time of the state's first round. So a state
// that replaces a lost one rewrites none of the lost one's claims.
type claimID int64

func (b *state) newID() claimID {
	b.LastID++
	return b.LastID
}

// within returns what c says of a time.
func (c claim) within(s Span) claim {
	c.Sure, c.Possible = c.Sure.within(s), c.Possible.within(s)
	return c
}

// keptClaims returns how many of its claims t keeps though they are past. An assigned address stays its workload's while
// its machine comes and goes, and a listing must have all that time. The parts of one tenure are kept beyond that number.
func (t *tenancy) keptClaims() int {
	if t.Basis == Assigned || t.Machine {
		return 16
	}
	return 1
}

// goesOnAs reports whether the next claim is the same tenure under other labels. A listing must have all of a tenure.
func (c claim) goesOnAs(next claim) bool {
	return !c.Sure.isEmpty() && c.Sure.Until == next.Sure.From && c.Yields == next.Yields && c.labelling != next.labelling
}

// appendClaim appends c, or joins it to the last claim if one can say both.
func appendClaim(claims []claim, c claim) []claim {
	if c.Possible.isEmpty() {
		return claims
	} else if len(claims) == 0 {
		return []claim{c}
	}
	switch last := &claims[len(claims)-1]; {
	case last.Possible.Until != c.Possible.From || last.Yields != c.Yields || last.labelling != c.labelling:
		return append(claims, c)
	case last.Sure.isEmpty():
		last.Sure = c.Sure
	case last.Sure.Until == c.Sure.From:
		last.Sure.Until = c.Sure.Until
	case !c.Sure.isEmpty():
		return append(claims, c)
	}
	claims[len(claims)-1].Possible.Until = c.Possible.Until
	return claims
}

// revise brings the claims on an address up to date with its tenancies. One that has no claims yet
// gets them from first on, even before Complete: the map then says which windows came out wrong.
func (b *state) revise(address netip.Prefix, first hop.Time) {
	ts := b.addresses[address]
	for _, t := range ts {
		from := first
		if len(t.Claims) > 0 {
			from = max(first, b.Complete)
		}
		var claims []claim
		for _, c := range t.Claims {
			claims = appendClaim(claims, c.within(Span{0, from}))
		}
		// Only those that share some of its time bear on it. An address may have thousands of finished pods.
		rest := t.extent().within(Span{from, hop.Forever})
		for near, at := ts.meeting(rest), rest.From; at < rest.Until; {
			s := Span{at, near.next(at)}
			claims, at = appendClaim(claims, near.claimOf(t, s)), s.Until
		}
		if claims = b.identify(claims, t.Claims); !slices.Equal(claims, t.Claims) {
			t.Claims = claims
			b.markUnsent(address)
		}
	}
}

// identify gives a tenancy's claims the IDs of its old ones. The map replaces a claim by its workload
// and ID, so each takes one that was sent for the same workload, and any that are left over are retracted.
func (b *state) identify(claims, old []claim) []claim {
	if len(claims)+len(old) == 0 {
		claims = append(claims, claim{})
	}
	old = slices.Clone(old)
	for i := range claims {
		if n := slices.IndexFunc(old, func(o claim) bool { return o.Either == claims[i].Either }); n >= 0 {
			claims[i].ID = old[n].ID
			old = slices.Delete(old, n, n+1)
		} else {
			claims[i].ID = b.newID()
		}
	}
	for _, o := range old {
		claims = append(claims, claim{ID: o.ID, labelling: labelling{Either: o.Either}})
	}
	return claims
}

func (b *state) markUnsent(address netip.Prefix) {
	b.unsaved.addresses[address], b.unsent.addresses[address] = true, true
	b.backlog++
}

// A view puts a state's claims as the map takes them.
type view struct {
	identity
	// span is the time that it speaks of.
	span Span
}

// appendAddress appends the claims on an address.
func (v view) appendAddress(dst []api.Claim, address netip.Prefix, ts tenancies) []api.Claim {
	for _, t := range ts {
		for _, c := range t.Claims {
			tags := c.tagsOr(t.Tags).Value()
			subject := api.Claim{
				Address: address, Workload: t.Workload, Service: t.Service, Role: t.Role, Name: t.Name, Node: t.Node, Zone: tags.Zone, Version: tags.Version,
			}
			if c.Either {
				subject.Workload, subject.Name = eitherWorkload, ""
			}
			dst = append(dst, v.claim(subject, c, t.Since))
		}
	}
	return dst
}

// claim gives a subject its times. It is the one place where a claim's services get their prefix.
func (v view) claim(subject api.Claim, c claim, since hop.Time) api.Claim {
	c = c.within(v.span)
	subject.Service, subject.Backend = v.prefixed(subject.Service), v.prefixed(subject.Backend)
	subject.ID, subject.Yields = strconv.FormatInt(int64(c.ID), 36), c.Yields
	subject.Sure, subject.Possible = c.Sure.period(), c.Possible.period()
	if !c.Sure.isEmpty() {
		since = min(since, c.Sure.From)
	}
	subject.Since = optionalTime(since)
	return subject
}

// optionalTime returns the zero time for 0 and for hop.Forever.
func optionalTime(t hop.Time) time.Time {
	if t == 0 || t == hop.Forever {
		return time.Time{}
	}
	return t.UTC()
}
