package e2e

import (
	"context"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/impair"
)

// A region is a cluster whose addresses are 10.N.0.0/16.
type region struct {
	*cluster
	name   string
	number int
	// links has the proxies by which it reaches each other region's nodes.
	links map[*region][]*impair.Proxy
}

func (r *region) addresses() netip.Prefix {
	return netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", r.number))
}

func (r *region) ip(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(r.number), byte(host >> 8), byte(host)})
}

// startRegions starts some that do not know of each other.
func startRegions(t *testing.T, names ...string) (all []*region) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var starts errgroup.Group
	for i, name := range names {
		r := &region{name: name, number: i + 1, links: map[*region][]*impair.Proxy{}}
		r.cluster = planCluster(t, map[string]string{"outage-pause": "1s", "region": name, "region-ranges": r.addresses().String()})
		all = append(all, r)
		starts.Go(func() error { return r.Up(ctx) })
	}
	if err := starts.Wait(); err != nil {
		t.Fatal(err)
	}
	return all
}

func (r *region) add(other *region, roundTrip time.Duration) {
	r.t.Helper()
	var at []string
	for _, node := range other.Addrs() {
		p := must(impair.NewProxy("127.0.0.1:0", node, roundTrip))
		r.t.Cleanup(p.Close)
		at, r.links[other] = append(at, p.Addr()), append(r.links[other], p)
	}
	run(r.t, "regions", "add", other.name, "--at", strings.Join(at, ","), "--to", strings.Join(r.Addrs(), ","))
}

func join(all []*region, roundTrip time.Duration) {
	for _, r := range all {
		for _, other := range all {
			if other != r {
				r.add(other, roundTrip)
			}
		}
	}
}

// cutOff stops all traffic between a region and the others, or lets it pass again.
func (r *region) cutOff(cut bool) {
	for other, proxies := range r.links {
		for _, p := range append(other.links[r], proxies...) {
			p.Cut(cut)
		}
	}
}

// whole asks until the answer is from every region, and satisfies ready.
func whole[T any](r *region, path string, ready func(*T) (api.Coverage, bool)) (a T) {
	r.t.Helper()
	eventually(r.t, func() error {
		a = ok[T](r.cluster, path, nil)
		if c, done := ready(&a); c.Stale || !done {
			return fmt.Errorf("%s answers %s with %+v", r.name, path, a)
		}
		return nil
	})
	return a
}

func (r *region) finalEdges(query string) api.EdgesAnswer {
	r.t.Helper()
	return whole(r, "/v1/edges?limit=0&"+query, func(a *api.EdgesAnswer) (api.Coverage, bool) { return a.Coverage, a.IsFinal() })
}

func during(from, to time.Time) string { return "from=" + stamp(from) + "&to=" + stamp(to) }
