package query

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

// maxSettlingLag is how far settling may trail the clock for its pace to be guessed.
const maxSettlingLag = 5 * time.Minute

// readHints gets the labels for the reading's unconfirmed pairs. A failure only leaves them off.
func (e *Engine) readHints(r *reading, done func()) {
	if r.view == nil || r.empty || r.merged != nil || r.question.To <= r.question.FixedBefore() {
		done()
		return
	}
	q := baseline.Question{Caller: r.question.Caller, Callee: r.question.Callee, From: r.question.From.Start()}
	q.Through = q.Callee != shard.Any && slices.ContainsFunc(r.parts, func(p shard.Part) bool { return len(p.Through) > 0 })
	q.Witnesses = r.explains && q.Caller != shard.Any && q.Callee != shard.Any && !q.Through
	e.cfg.Node.Hints(q, func(v baseline.Verdicts) {
		if r.hints = v; q.Witnesses {
			e.cfg.Resume(done)
		} else {
			done()
		}
	})
}

// readEdgeHints is readHints for a reading of edges. It asks nothing if all are confirmed.
func (e *Engine) readEdgeHints(r *reading, done func()) {
	unconfirmed := func(edge shard.Edge) bool { return !edge.Confirmed }
	if slices.ContainsFunc(r.parts, func(p shard.Part) bool {
		return slices.ContainsFunc(p.Edges, unconfirmed) || slices.ContainsFunc(p.Through, unconfirmed)
	}) {
		e.readHints(r, done)
	} else {
		done()
	}
}

// readWithHints reads the edges that p picks, their labels and their logs.
func (e *Engine) readWithHints(p plan, done func(*reading)) {
	p.judged = true
	e.readWithLogs(p, func(r *reading) { e.readEdgeHints(r, func() { done(r) }) })
}

// likely returns the label of an unconfirmed pair with so many flows.
func (r *reading) likely(pair shard.Pair, flows int64) api.Likely {
	return r.label(pair, shard.Any, flows)
}

func (r *reading) label(pair shard.Pair, entry hop.ServiceID, flows int64) api.Likely {
	if r.merged != nil {
		return r.merged.likely(pair, entry, flows)
	}
	return r.hints.Of(pair.Caller(), entry, pair.Callee(), flows)
}

func (r *reading) likelyEdge(e *shard.Edge) api.Likely {
	if e.Confirmed || e.Relay || e.Flows == 0 || e.Parked > 0 { // An address's conduct shows little once its leases are that old.
		return ""
	}
	return r.label(e.Pair, entryOf(e), e.Flows)
}

// entryOf returns the service that an edge's flows were sent to.
func entryOf(e *shard.Edge) hop.ServiceID {
	if e.Via != "" {
		return e.Via.At(0)
	}
	return e.Pair.Callee()
}

// likelyWays is likelyEdge for some ways of one pair. They are a ghost only if each is.
func (r *reading) likelyWays(ways []shard.Edge) api.Likely {
	label := api.LikelyGhost
	for i := range ways {
		switch r.likelyEdge(&ways[i]) {
		case api.LikelyReal:
			return api.LikelyReal
		case "":
			label = ""
		}
	}
	return label
}

// countLikely fills in the labels' totals, and lists the edges that are likely real.
func (r *reading) countLikely(a *api.EdgesAnswer, edges []shard.Edge, end *ending, limit int) {
	var found []shard.Edge
	for i := range edges {
		switch r.likelyEdge(&edges[i]) {
		case api.LikelyReal:
			found = append(found, edges[i])
		case api.LikelyGhost:
			a.TotalLikelyGhosts++
		}
	}
	a.LikelyReal, a.TotalLikelyReal = r.listEdges(found, end, limit), len(found)
}

// labelNew labels the new pairs that are not confirmed, and counts the labels.
func (r *reading) labelNew(added []difference) (likelyReal, likelyGhosts int) {
	for i := range added {
		if d := &added[i]; !d.confirmed && !d.byRequests {
			switch d.likely = r.likely(d.pair, d.flows); d.likely {
			case api.LikelyReal:
				likelyReal++
			case api.LikelyGhost:
				likelyGhosts++
			}
		}
	}
	return likelyReal, likelyGhosts
}

// hint explains the label of the busiest of one pair's unconfirmed edges, or returns nil if it has none.
func (r *reading) hint(edges []shard.Edge, limit int) *api.Hint {
	var edge *shard.Edge
	for i := range edges {
		if e := &edges[i]; !e.Confirmed && (edge == nil || e.Flows > edge.Flows) {
			edge = e
		}
	}
	if edge == nil || len(leadingPair(edges)) < len(edges) {
		return nil
	}
	h := &api.Hint{Via: r.via(edge.Via), Likely: r.likelyEdge(edge), Addresses: []api.Witness{}}
	for _, w := range r.hints.Witnesses {
		if w.Entry != entryOf(edge) {
			continue
		}
		h.Addresses = append(h.Addresses, api.Witness{
			Address: w.Address.IP.Netip(), Network: r.table.NetworkName(w.Address.Network), Service: r.names.Name(w.Owner),
			Character: w.Character, Since: w.Since.UTC(), Usual: w.Usual, Unusual: w.Unusual,
		})
	}
	// The suspects are the news.
	slices.SortStableFunc(h.Addresses, func(a, b api.Witness) int { return weightOf(a.Character) - weightOf(b.Character) })
	h.Summary = inWords(h, &r.hints)
	h.Addresses = head(h.Addresses, limit)
	if lag := time.Duration(r.now - r.question.FixedBefore().Start()); lag < maxSettlingLag && edge.Parked == 0 {
		h.DecidedAt = edge.First.End().Add(lag).UTC().Round(time.Second)
	}
	return h
}

func weightOf(c api.Character) int {
	return slices.Index([]api.Character{api.OutOfCharacter, api.Released, api.NewService, api.InCharacter, api.Unclear}, c)
}

func inWords(h *api.Hint, v *baseline.Verdicts) string {
	var first api.Witness
	if len(h.Addresses) > 0 {
		first = h.Addresses[0]
	}
	switch {
	case h.Likely == api.LikelyReal && first.Character == api.NewService:
		return fmt.Sprintf("Likely a real new call. %s is a new service, on an address that it has just leased, and the other end shows no sign of having changed hands.", first.Service)
	case h.Likely == api.LikelyReal && first.Character == api.InCharacter:
		return fmt.Sprintf("Likely a real new call. The addresses on its flows still act as their owners do: %s, for one, has gone on with the usual calls of %s. An address that had changed hands would not.", first.Address, first.Service)
	case h.Likely == api.LikelyReal:
		return "Likely a real new call. Its flows are spread over many addresses, and none of those shows a sign of having changed hands."
	case h.Likely == api.LikelyGhost && first.Character == api.OutOfCharacter:
		return fmt.Sprintf("Likely a ghost. Each of its flows has an address that seems to have changed hands. %s is still leased to %s, but about %d of its %d flows just after %s were on calls that %[2]s does not usually have.",
			first.Address, first.Service, first.Unusual, first.Unusual+first.Usual, first.Since.Format("15:04:05 UTC"))
	case h.Likely == api.LikelyGhost && first.Character == api.Released:
		return fmt.Sprintf("Likely a ghost. Each of its flows has an address that seems to have changed hands. %s has just been released, and its next lease has not arrived.", first.Address)
	case h.Likely == api.LikelyGhost:
		return "Likely a ghost. Each of its flows had an address that seemed to have changed hands."
	case v.Restless:
		return "There is no hint. So many of the fleet's calls are new just now that a ghost does not stand out."
	case !v.Judging:
		return "There is no hint. One needs settled windows that show each service's usual calls, and a control leader that answers."
	}
	return "There is too little evidence to say whether this is a new call or a ghost. Its addresses have too few other flows, or their conduct is mixed."
}

// tier orders changes by how much they deserve a look. Those that settled windows show come
// first, so that a redeploy's ghosts can't push them past the limit.
func (d *difference) tier() int {
	switch {
	case d.inSettled:
		return 0
	case d.likely == api.LikelyReal:
		return 1
	case d.likely == "":
		return 2
	}
	return tiers - 1
}

const tiers = 4
