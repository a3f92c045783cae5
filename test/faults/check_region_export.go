package main

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

func within(periods []period, t time.Time) bool {
	return slices.ContainsFunc(periods, func(p period) bool { return !t.Before(p.From) && t.Before(p.Until) })
}

// The model takes two things from a region's export, since no client is told them: when a peer's leases
// began to count, and for how long a restore left the ranges no owner. Other rules bound both.

type exportedClaim struct {
	api.Claim
	network string
}

func (a *era) exportedClaims() (claims []exportedClaim) {
	if a.export == nil {
		return nil
	}
	for decoder := json.NewDecoder(strings.NewReader(a.export.Tiding.Text)); ; {
		var request api.LeaseRequest
		if decoder.Decode(&request) != nil { // checkExport reports any other error than the end.
			return claims
		}
		for _, claim := range request.Claims {
			claims = append(claims, exportedClaim{claim, request.Network})
		}
	}
}

// copiedSince gives the start of the first claim that stands for a peer's ranges, which must be by a time.
func (a *era) copiedSince(peer string, since time.Time) time.Time {
	for _, claim := range a.exportedClaims() {
		if claim.Service == copySource(peer) {
			since = earlier(since, claim.Sure.From)
		}
	}
	return since
}

// exportedDoubts gives the times in which ranges had no owner, as far as their windows have the notice of a restore.
func (a *era) exportedDoubts() map[place][]period {
	noticed, doubts := map[period]bool{}, map[place][]period{}
	for _, e := range a.entries {
		for _, w := range e.Reply.Windows {
			if slices.ContainsFunc(w.Notices, func(n coded) bool { return n.Code == "restored" }) {
				noticed[period{w.Start, w.End}] = true
			}
		}
	}
	for _, claim := range a.exportedClaims() {
		for w := range noticed {
			if at, p := (place{claim.network, claim.Range()}), claim.Possible; a.Era > 1 && !at.prefix.IsSingleIP() && claim.Sure.IsZero() {
				doubts[at] = append(doubts[at], period{later(p.From, w.From), earlier(cmp.Or(p.Until, w.Until), w.Until)})
			}
		}
	}
	return doubts
}
