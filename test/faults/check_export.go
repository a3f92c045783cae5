package main

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/internal/tools/recompute/rejudge"
)

// checkExport checks that the product's own recomputation, from the exported leases and the counted flows, gives
// the windows that final answers are held to, and the outages that the closing answers have.
func (c *checker) checkExport(export *entry, entries []entry) {
	m := recompute.New()
	if err := m.ReadClaims(strings.NewReader(export.Tiding.Text)); err != nil {
		c.breach("export-recomputes", export, "%v", err)
		return
	}
	m.CountPorts = true
	m.LeasesComplete()
	for id, b := range c.sentBatches(entries) {
		scope := api.Scope{Network: b.Network}
		for _, prefix := range b.Local {
			scope.Local = append(scope.Local, netip.MustParsePrefix(prefix))
		}
		for _, f := range b.Flows {
			if c.batches[id].fateIn(windowOf(f.Time)) == counted && !strings.HasPrefix(f.Dst, tallyAddress.String()+":") { // Markers are millions.
				m.AddFlowIn(scope, recoded[api.Flow](f))
			}
		}
	}
	result := m.Result()
	for _, w := range result.ByFleetNames() {
		got, want := map[edge]int{}, map[edge]int{}
		for e, n := range w.Edges {
			got[edge{e.Caller, e.Callee, strings.Join(e.Via.Names(), ">"), e.Unresolved}] = int(n)
		}
		addAll(want, c.window(w.Start).edges, func(e edge) bool { return e.callee != c.tallyName })
		c.counts["windows recomputed from an export"]++
		if wrong := outside(got, want, want); len(wrong) > 0 {
			c.breach("export-recomputes", export, "at %s, %d edges differ: %v", stamp(w.Start), len(wrong), wrong)
		}
	}
	_, end := result.Span()
	judged := rejudge.Judge(m, result, end, export.Region)
	unasked := func(o api.Outage) bool { return !strings.HasPrefix(o.Service, c.Prefix) || o.Service == c.tallyName }
	judged.Outages = slices.DeleteFunc(judged.Outages, unasked)
	for i := range entries {
		e := &entries[i]
		if q := e.Question; q != nil && q.Path == "outages" && q.Closing && e.Status == http.StatusOK && q.From.Equal(c.Start) && !q.To.Before(end) {
			_, final := c.judgedBefore(e)
			judged.MayLag = final.Before(end)
			diff := judged.Diff(slices.DeleteFunc(recoded[[]api.Outage](e.Reply.Outages), unasked))
			if c.counts["final outages recomputed"] += diff.Compared; len(diff.Differences) > 0 {
				c.breach("outage-recomputes", e, "%v", diff.Differences)
			}
		}
	}
}

// recoded gives one of the test's values as the product's type.
func recoded[T any](from any) (to T) {
	text, err := json.Marshal(from)
	must(err)
	must(json.Unmarshal(text, &to))
	return to
}

// sentBatches gives the content of each story.
func (c *checker) sentBatches(entries []entry) map[batchID]*batch {
	sent := map[batchID]*batch{}
	for id, s := range c.batches {
		if !s.streamed {
			sent[id] = s.attempts[0].Batch
		}
	}
	for _, e := range entries {
		if added := e.Added; added != nil {
			sent[batchID{source: added.Marker.Src, marker: added.Marker.Dst}] = &batch{Flows: []flow{added.Marker}, Copies: added.Copies}
		}
	}
	return sent
}
