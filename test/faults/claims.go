package main

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// A heldClaim is the last version of a claim that its source had acknowledged.
type heldClaim struct {
	sentClaim
	source string
}

func (p period) has(t time.Time) bool {
	return !p.From.IsZero() && !t.Before(p.From) && (p.Until.IsZero() || t.Before(p.Until))
}

// checkClaims returns the claims on each place. The claimants keep to their progress, so none may be too late.
func (c *checker) checkClaims(entries []entry) map[place][]heldClaim {
	last := map[string]heldClaim{} // No workload has two claims.
	for i := range entries {
		e := &entries[i]
		if e.Leases == nil || e.Status != http.StatusOK {
			continue
		}
		if e.Leases.Open {
			c.counts["epochs opened"]++
		}
		for _, v := range e.Reply.TooLateClaims {
			if late := e.Leases.Claims[v.Index]; late.Sure.From.IsZero() || !late.Sure.From.Before(c.Start) {
				c.breach("nothing-early", e, "%+v kept to its source's progress, but was too late", late)
			}
		}
		for _, sent := range e.Leases.Claims {
			if c.counts["claims sent"]++; sent.Address != "" {
				last[sent.Workload] = heldClaim{sent, e.Leases.Source}
			}
		}
	}
	held := map[place][]heldClaim{}
	for _, h := range last {
		at := site{}.place(h.Address)
		held[at] = append(held[at], h)
	}
	return held
}

func (h *heldClaim) precedes(other *heldClaim) bool {
	return other.Since.After(cmp.Or(h.Since, h.Sure.From))
}

// hasYielded reports whether a later claim has ended this one for good by t.
func (h *heldClaim) hasYielded(all []heldClaim, t time.Time) bool {
	return h.Yields == "for_good" && slices.ContainsFunc(all, func(other heldClaim) bool { return h.precedes(&other) && !t.Before(other.Sure.From) })
}

// isHidden reports whether it gives way to a later claim at t. One that has been ended hides none.
func (h *heldClaim) isHidden(all []heldClaim, t time.Time) bool {
	return h.Yields == "meanwhile" && slices.ContainsFunc(all, func(other heldClaim) bool {
		return h.precedes(&other) && other.Sure.has(t) && !other.hasYielded(all, t)
	})
}

// contenders gives the claims on a place that are possible at t, and do not yield. No event has such a place.
func (m *model) contenders(at place, t time.Time) (left []heldClaim) {
	all := m.claimed[at]
	for i := range all {
		if h := &all[i]; (h.Possible.has(t) || h.Sure.has(t)) && !h.hasYielded(all, t) && !h.isHidden(all, t) {
			left = append(left, *h)
		}
	}
	return left
}

// agreedService gives the service of some contenders, if they agree and one is sure.
func agreedService(left []heldClaim, t time.Time) string {
	if slices.ContainsFunc(left, func(h heldClaim) bool { return h.Service != left[0].Service }) ||
		!slices.ContainsFunc(left, func(h heldClaim) bool { return h.Sure.has(t) }) {
		return unattributed
	}
	return left[0].Service
}

// allowRivalClaimants notes the windows in which two claimants contended for an address.
func (c *checker) allowRivalClaimants() {
	for at, all := range c.model.claimed {
		for _, h := range all {
			for _, t := range []time.Time{h.Possible.From, h.Sure.Until} {
				left := c.model.contenders(at, t)
				if slices.ContainsFunc(left, func(other heldClaim) bool { return other.source != left[0].source }) {
					c.window(windowOf(t)).contested = true
				}
			}
		}
	}
}

// mayHaveYieldedToALostTenant reports whether a contender yields, in a time whose tenants a restore has lost.
func (m *model) mayHaveYieldedToALostTenant(left []heldClaim, t time.Time) bool {
	return within(m.rangeless[site{}.place(claimedRange)], t) && slices.ContainsFunc(left, func(h heldClaim) bool { return h.Yields != "" && h.Sure.has(t) })
}
