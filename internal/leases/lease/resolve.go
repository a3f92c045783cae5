package lease

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// usualEvents is how many events of one address are resolved without allocating.
const usualEvents = 8

// A claim is an acquire or a route. From from on it ends all claims with an
// earlier time, and until until it bids for the address or port.
type claim struct {
	time, from, until hop.Time
	// id is for the caller, to find the event again.
	id int
}

// A turn says that from at on, count claims bid. If that is one, id names it.
type turn struct {
	at        hop.Time
	count, id int
}

// appendClaims sorts one address's records and appends a claim for each acquire,
// with its index in records as the id.
func appendClaims(dst []claim, records []record) []claim {
	slices.SortFunc(records, record.compare)
	released := hop.Forever
	for i := len(records) - 1; i >= 0; i-- {
		r := &records[i]
		if i+1 < len(records) && !bytes.Equal(r.workload, records[i+1].workload) {
			released = hop.Forever
		}
		switch {
		case r.release:
			released = min(released, r.from)
		case r.ended:
			dst = append(dst, claim{r.time, r.from, r.from, i})
		default:
			dst = append(dst, claim{r.time, r.from, released, i})
		}
	}
	return dst
}

// appendTurns plays the claims in order and appends each change in who bids. Nobody
// does before the first turn.
func appendTurns(dst []turn, claims []claim) []turn {
	type edge struct {
		at    hop.Time
		delta int
		claim int
	}
	edges := make([]edge, 0, 2*usualEvents)
	for i, c := range claims {
		bids := c.from < c.until
		edges = append(edges, edge{c.from, int(bit(bids)), i})
		if bids && c.until != hop.Forever {
			edges = append(edges, edge{c.until, -1, i})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })

	latest, now, before := hop.Time(-1), turn{}, turn{count: -1}
	for i, e := range edges {
		c := claims[e.claim]
		if c.time > latest {
			latest, now = c.time, turn{}
		}
		if c.time == latest {
			// The sum of the bidders' ids is the id itself when there is one.
			now.count += e.delta
			now.id += e.delta * c.id
		}
		if i+1 < len(edges) && edges[i+1].at == e.at || now == before {
			continue
		}
		before = now
		dst = append(dst, turn{e.at, now.count, now.id})
	}
	return dst
}

// An ending sums up archived records of one address, to say which other acquires
// they end.
type ending struct {
	acquired hop.Time
	released map[string]hop.Time
}

func newEnding(archived []record) ending {
	e := ending{released: map[string]hop.Time{}}
	for _, r := range archived {
		if r.release {
			e.released[string(r.workload)] = max(e.released[string(r.workload)], r.time)
		} else {
			e.acquired = max(e.acquired, r.time)
		}
	}
	return e
}

func (e ending) ends(r record) bool {
	at, released := e.released[string(r.workload)]
	return !r.release && (r.time < e.acquired || released && r.time <= at)
}
