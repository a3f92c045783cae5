package e2e

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// An approach is a cell whose path has virtual IPs and proxies in any order, with one caller. The path leads to
// green and then to blue, which calls store. Its outage may begin further along than where it ends up.
type approach struct {
	cell
	first int // Where calls fail in the first two windows of the outage.
	// own makes the caller a gateway with no route, and former gives each proxy a past as a gateway.
	own, former bool
	// strays means that there is no outage, but one call in 41 is rejected.
	strays bool
	// split means that in the outage one call in 32 is rejected, and another fails at the virtual IP's backend.
	split bool
}

const approachWindows = 60

func isVirtualIP(s string) bool { return strings.HasPrefix(s, "vip") }

func newApproaches(random *rand.Rand) (all []*approach) {
	add := func(a approach) {
		a.name, a.down, a.moves = fmt.Sprintf("way%02d-", len(all)), cellWindows-9-random.IntN(6), []int{cellWindows - 35 - random.IntN(15)}
		all = append(all, &a)
	}
	var split []approach
	for _, path := range [][]string{
		{"vip"}, {"proxy"}, {"vip", "proxy"}, {"gw", "vip"}, {"proxy", "vip"}, {"proxy", "proxy2"}, {"gw", "vip", "proxy"}, {"vip", "proxy", "vip2", "proxy2"},
		{"vip", "gw"}, {"vip", "gw", "vip2"}, {"vip", "gw", "proxy"},
	} {
		for broken := range path {
			a := approach{cell: cell{path: path, broken: broken}, first: broken}
			for ; a.first < len(path); a.first++ {
				a.former = random.IntN(3) == 0 && !slices.Contains(path, "gw")
				add(a)
			}
			if a.first = broken; isVirtualIP(path[broken]) && (broken == 0 || path[broken-1] == "gw") {
				add(approach{cell: a.cell, first: broken, strays: true})
				split = append(split, approach{cell: a.cell, first: broken, split: true})
			}
			if !slices.Contains(path, "gw") && (broken == 0 || broken == 1 && isVirtualIP(path[0])) {
				a.own = true
				add(a)
			}
		}
	}
	for _, a := range split {
		add(a)
	}
	return all
}

// hops returns the services that probes see a call pass, if it goes as far as path[end].
func (a *approach) hops(window, end int) []string {
	chain := slices.Concat([]string{"steady"}, a.path, []string{[]string{"blue", "green"}[min(1, max(0, a.moves[0]-window))]})[:end+2]
	return append(slices.DeleteFunc(slices.Clone(chain[:end+1]), isVirtualIP), chain[end+1])
}

func (a *approach) play(cl *cluster, number int, start time.Time) {
	at := func(window int) time.Time { return start.Add(time.Duration(window) * 10 * time.Second) }
	begin := cellWindows - approachWindows
	addresses := map[string]netip.AddrPort{}
	var events []api.Event
	for i, s := range slices.Concat([]string{"blue", "green", "store", "steady"}, a.path) {
		addresses[s] = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(number), byte(i + 1)}), 80)
		lease := api.Event{Kind: api.Acquire, Time: at(-6), Address: addresses[s].Addr(), Workload: a.name + s, Service: a.name + s}
		if s == "gw" || s == "steady" && a.own {
			lease.Role = api.RoleGateway
		} else if strings.HasPrefix(s, "proxy") {
			lease.Role = api.RoleProxy
		}
		if events = append(events, lease); lease.Role == api.RoleProxy && a.former {
			lease.Address, lease.Workload, lease.Role = netip.AddrFrom4([4]byte{10, 1, byte(number), byte(i + 1)}), lease.Workload+"-old", api.RoleGateway
			events = append(events, lease)
		}
	}
	for i, s := range a.path {
		for _, w := range []int{-6, a.moves[0]} {
			onward := slices.DeleteFunc(append(slices.Clone(a.path[i+1:]), a.hops(w, len(a.path))[len(a.hops(w, len(a.path)))-1]), isVirtualIP)
			if s == "gw" || isVirtualIP(s) {
				events = append(events, api.Event{Kind: api.Route, Time: at(w), Service: a.name + s, Port: 80, Backend: a.name + onward[0], BackendPort: 80})
			}
		}
	}
	var flows []api.Flow
	for w := begin; w < cellWindows; w++ {
		call := func(chain []string, times int, failed bool) {
			for i := 1; i < len(chain); i++ {
				flow := api.Flow{Time: at(w).Add(time.Second), Src: addresses[chain[i-1]], Dst: addresses[chain[i]], Failed: failed && i == len(chain)-1}
				flows = append(flows, slices.Repeat([]api.Flow{flow}, times)...)
			}
		}
		call([]string{"blue", "store"}, 1, false)
		switch {
		case a.strays:
			call(a.hops(w, len(a.path)), 40, false)
			call(a.hops(w, a.broken), 1, true)
		case a.split:
			if call(a.hops(w, len(a.path)), 60, false); w >= a.down {
				call(a.hops(w, a.broken), 2, true)
				call(a.hops(w, a.broken+1), 2, true)
			}
		case w < a.down:
			call(a.hops(w, len(a.path)), 2, false)
		case w < a.down+2:
			call(a.hops(w, a.first), 2, true)
		default:
			call(a.hops(w, a.broken), 2, true)
		}
	}
	ok[api.LeaseResponse](cl, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: at(-6), Events: events})
	ok[api.FlowResponse](cl, "/v1/flows", api.FlowRequest{Source: "probe", Run: "r", Seq: uint64(number + 1), CompleteBefore: start, Flows: flows})
}

// troubled reports whether an answer calls the caller failing now, or hit.
func (a *approach) troubled(f api.Failures) bool {
	return slices.ContainsFunc(f.Failing, func(f api.Failing) bool {
		return f.Ongoing && f.Confirmed && (f.Caller == a.name+"steady" || slices.Contains(f.Behind, a.name+"steady"))
	})
}

// check holds each view to the oracle. Edges and changes are of the whole graph.
func (a *approach) check(v viewer, edges, changes api.Failures) {
	caller := a.name + "steady"
	want := func(what string, got, want any) {
		v.want(fmt.Sprintf("first at %d, own %v, former %v, strays %v, split %v: %s", a.first, a.own, a.former, a.strays, a.split, what), got, want)
	}
	marked := func(list []api.Dependent) bool {
		return slices.ContainsFunc(list, func(d api.Dependent) bool {
			return d.Service == caller && (d.Trouble == api.CallFailing || d.Trouble == api.CallHit)
		})
	}
	for callee, due := range map[string]bool{"blue": !a.strays, "bl*": !a.strays, "green": false} {
		blast := ok[api.BlastAnswer](v.cluster, v.asking("blast", "service", a.name+callee), nil)
		want("edges, changes, a pair's edges, blast, its ranking and its confirmed list of "+callee, []bool{
			a.troubled(ok[api.EdgesAnswer](v.cluster, v.asking("edges", "callee", a.name+callee), nil).Failures),
			a.troubled(ok[api.ChangesAnswer](v.cluster, v.asking("changes", "callee", a.name+callee), nil).Failures),
			a.troubled(ok[api.EdgesAnswer](v.cluster, v.asking("edges", "caller", caller, "callee", a.name+callee), nil).Failures),
			a.troubled(blast.Failures), marked(blast.Ranked.Services), marked(blast.Confirmed),
		}, slices.Repeat([]bool{due}, 6))
	}
	if !a.own { // A gateway's calls into a proxy make it only a possible caller.
		want("the radius of store", marked(ok[api.BlastAnswer](v.cluster, v.asking("blast", "service", a.name+"store"), nil).Ranked.Services), !a.strays)
	}
	own := !a.strays
	want("the whole graph and its changes", []bool{a.troubled(edges), a.troubled(changes)}, []bool{own, own})
	for _, view := range [][]string{
		{"edges", "caller", caller}, {"edges", "callee", a.name + "*"}, {"changes", "caller", caller},
	} {
		want(fmt.Sprint(view), a.troubled(ok[api.Failures](v.cluster, v.asking(view[0], view[1:]...), nil)), own)
	}
	if a.broken == 0 && isVirtualIP(a.path[0]) {
		want("the front", a.troubled(ok[api.EdgesAnswer](v.cluster, v.asking("edges", "callee", a.name+a.path[0]), nil).Failures), own)
	}
	if v.from == cellWindows-30 {
		rows, err := csv.NewReader(strings.NewReader(run(v.t, "export", "--to", v.Addr(0), "--blast", a.name+"blue", "--from", stamp(v.begin), "--to-time", stamp(v.to)))).ReadAll()
		if err != nil {
			v.t.Fatal(err)
		}
		failed := slices.Index(rows[0], "failed")
		want("the export", slices.ContainsFunc(rows[1:], func(row []string) bool {
			stray := a.strays && row[2] == "front" && row[failed] == "30" // A virtual IP without the role shows no port, so its strays are an inconclusive row.
			return row[2] == "hit" || row[failed] != "" && row[failed] != "0" && !stray
		}), !a.strays)
	}
}

func TestEveryViewFollowsFrontsAndProxiesToTheirBackend(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(1).Add(-time.Minute)
	end := start.Add(cellWindows * 10 * time.Second)
	all := newApproaches(rand.New(rand.NewPCG(2, 0)))
	for i, a := range all {
		a.play(c, i, start)
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
	ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: end})
	c.awaitJudged(start, end)
	for _, windows := range []int{approachWindows, 30, 6} {
		from := cellWindows - windows
		whole := viewer{c, nil, from, start.Add(time.Duration(from) * 10 * time.Second), end}
		edges, changes := ok[api.Failures](c, whole.asking("edges", "limit", "0"), nil), ok[api.Failures](c, whole.asking("changes", "limit", "0"), nil)
		for _, a := range all {
			a.check(viewer{c, &a.cell, from, whole.begin, end}, edges, changes)
		}
	}
}
