package main

import (
	"cmp"
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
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

// checkExport checks that the product's own recomputation, from the era's exported leases and its counted flows,
// gives the windows that its final answers are held to.
func (a *era) checkExport() {
	if a.export == nil {
		return // The era never ended, which has broken another promise.
	}
	m := recompute.New()
	if err := m.ReadClaims(strings.NewReader(a.export.Tiding.Text)); err != nil {
		a.breach("export-recomputes", a.export, "%v", err)
		return
	}
	m.LeasesComplete()
	for id, b := range a.sentBatches() {
		scope := api.Scope{Network: b.Network}
		for _, prefix := range b.Local {
			scope.Local = append(scope.Local, netip.MustParsePrefix(prefix))
		}
		for _, f := range b.Flows {
			if a.batches[id].fateIn(windowOf(f.Time)) == counted && f.sort() == "" && !strings.HasPrefix(f.Dst, tallyAddress.String()+":") { // Markers are millions.
				m.AddFlowIn(scope, api.Flow{Time: f.Time, Src: netip.MustParseAddrPort(f.Src), Dst: netip.MustParseAddrPort(f.Dst)})
			}
		}
	}
	for _, w := range m.Result().ByFleetNames() {
		got, want := map[edge]int{}, map[edge]int{}
		for e, n := range w.Edges {
			got[edge{e.Caller, e.Callee, strings.Join(e.Via.Names(), ">"), e.Unresolved}] = int(n)
		}
		addAll(want, a.window(w.Start).edges, func(e edge) bool { return e.callee != a.tallyName })
		a.counts["windows recomputed from an export"]++
		if wrong := outside(got, want, want); len(wrong) > 0 {
			a.breach("export-recomputes", a.export, "at %s, %d edges differ: %v", stamp(w.Start), len(wrong), wrong)
		}
	}
}
