package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query/querytest"
)

func leaseRange(n *querytest.Node, prefix, service string) {
	n.Lease(api.Event{Kind: api.Acquire, Time: ago(7200).UTC(), Prefix: netip.MustParsePrefix(prefix), Workload: service, Service: service})
}

// Programs call each other, and the map sees only their names. The truth is which programs have a chain of calls to the first.
func TestABlastRadiusHasNoBystanderAndSaysWhereItMayLackACaller(t *testing.T) {
	own := append(jobs(7), "internet") // Here that is one program.
	many := []string{"partners", "office", "node:a", "east/node:b", api.Unattributed}
	programs, stopped := slices.Concat(own, many, many, many), 0
	for seed := range uint64(200) {
		random, n := rand.New(rand.NewPCG(seed, 1)), querytest.New(2, slices.Concat(own, many[2:4])...)
		leaseRange(n, "203.0.113.0/24", "partners")
		leaseRange(n, "2001:db8::/32", "office")
		var calls [][2]int
		for range 20 + random.IntN(30) {
			if from, to := random.IntN(len(programs)), random.IntN(len(programs)); programs[from] != programs[to] {
				calls = append(calls, [2]int{from, to})
				n.Add(random.IntN(2), ago([]int{10, 200, 200, 900}[random.IntN(4)]), 1+random.Int64N(50), programs[from], programs[to])
			}
		}
		depends := map[int]bool{0: true}
		for range MaxDepth {
			for _, c := range slices.DeleteFunc(slices.Clone(calls), func(c [2]int) bool { return !depends[c[1]] }) {
				depends[c[0]] = true
			}
		}
		f := BlastFilter{Filter: Filter{Callee: own[0]}, Depth: MaxDepth}
		narrow := radiusOf(t, n, f)
		f.Through = []string{"*"}
		wide := radiusOf(t, n, f)
		stopped += min(1, len(narrow.StoppedAt))
		for i := 1; i < len(own); i++ {
			found := dependentNamed(narrow, own[i]).Path
			ranked := slices.ContainsFunc(narrow.Ranked.Services, func(d api.Dependent) bool { return d.Service == own[i] })
			path := ask(t, func(done func(*api.PathAnswer, *api.Error)) {
				engineOf(n).Path(Filter{Caller: own[i], Callee: own[0]}, nil, done)
			})
			switch {
			case !depends[i] && (found != nil || ranked || len(path.Path) > 0):
				t.Fatalf("seed %d: %s is a bystander, and has the path %v", seed, own[i], found)
			case depends[i] && found == nil && (len(narrow.StoppedAt) == 0 || len(path.StoppedAt) == 0):
				t.Fatalf("seed %d: %s depends on it, and the answers stop at %v and %v", seed, own[i], narrow.StoppedAt, path.StoppedAt)
			case depends[i] && dependentNamed(wide, own[i]).Path == nil || len(wide.StoppedAt) > 0:
				t.Fatalf("seed %d: through all, %s is left out, or it stops at %v", seed, own[i], wide.StoppedAt)
			}
		}
		for _, s := range narrow.StoppedAt {
			if !slices.Contains(many, s.Service) {
				t.Fatalf("seed %d: it stops at %v", seed, s)
			}
		}
	}
	if stopped < 50 {
		t.Errorf("only %d answers stopped anywhere", stopped)
	}
}

func TestPathsStopOnlyWhereTheyLeaveCallersOutAndFollowOnlyWhatIsNamed(t *testing.T) {
	n := querytest.New(2, "db", "checkout", "archiver", "recs", "renderer", "mail", "node:a", "node:b")
	leaseRange(n, "0.0.0.0/0", "outside")
	for _, call := range [][]string{
		{"checkout", "db"}, {"outside", "checkout"}, {"archiver", "outside"}, {"node:a", "checkout"}, {"node:b", "checkout"}, {"recs", "node:a"}, {"renderer", "node:a"},
	} {
		n.Add(0, ago(200), 10, call...)
	}
	radius := func(service string, depth int, through ...string) []any {
		a := radiusOf(t, n, BlastFilter{Filter: Filter{Callee: service}, Depth: depth, Through: through})
		var names []string
		for _, d := range a.Confirmed {
			names = append(names, d.Service)
		}
		return []any{names, a.StoppedAt}
	}
	want(t, radius("db", 3), "[[checkout node:a node:b outside] [{outside range} {node:a node}]]")
	want(t, radius("db", 2), "[[checkout node:a node:b outside] []]")
	want(t, radius("db", 3, "node:*"), "[[checkout node:a node:b outside recs renderer] [{outside range}]]")
	want(t, radius("outside", 3), "[[archiver] []]")
	path := func(caller string, through ...string) string {
		a := ask(t, func(done func(*api.PathAnswer, *api.Error)) {
			engineOf(n).Path(Filter{Caller: caller, Callee: "db"}, through, done)
		})
		return fmt.Sprint(a.Path, a.StoppedAt, slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnPathStopped }))
	}
	want(t, path("archiver"), "[] [{outside range}] true")
	want(t, path("archiver", "outside"), "[archiver outside checkout db] [] false")
	want(t, path("mail"), "[] [] false")
	want(t, path("r"), "[] [] false") // Only a pattern stands for other names.
}

// The calls that fail from a range or a machine may be any program's, so they don't say why calls to it fail.
func TestNoFailureExplainsThatOfARangeOrAMachine(t *testing.T) {
	for _, many := range []string{"partners", "node:a"} {
		n := querytest.New(2, "web", "db", "node:a")
		leaseRange(n, "203.0.113.0/24", "partners")
		for _, call := range [][2]string{{"web", many}, {many, "db"}} {
			n.Add(0, ago(200), 100, call[0], call[1])
			n.Add(0, ago(10), 100, call[0], call[1]).Fail(100)
		}
		services := failingOf(t, n, Filter{}).Services
		if len(services) != 2 || slices.ContainsFunc(services, func(s api.FailingService) bool { return !s.Root || len(s.Needs) > 0 }) {
			t.Errorf("with calls to and from %s, the failing services are %+v", many, services)
		}
	}
}

// One program's calls to a range fail while another's from it do. That shows no cut in the network, so it explains nothing.
func TestNoRangeOrMachineIsTakenForCutOff(t *testing.T) {
	for _, many := range []string{"partners", "node:a"} {
		n := querytest.New(2, "archiver", "shop", "job", "node:a")
		leaseRange(n, "203.0.113.0/24", "partners")
		for _, call := range [][2]string{{"archiver", many}, {many, "shop"}} {
			n.Add(0, ago(200), 100, call[0], call[1])
			n.Add(0, ago(40), 100, call[0], call[1]).Fail(100)
			n.Add(0, ago(10), 100, call[0], call[1]).Fail(100)
		}
		n.Add(0, ago(200), 100, "job", "shop")
		n.Add(0, ago(10), 100, "job", "shop")
		services := failingOf(t, n, Filter{}).Services
		if len(services) != 2 || slices.ContainsFunc(services, func(s api.FailingService) bool { return !s.Root }) {
			t.Errorf("with calls to and from %s, the failing services are %+v", many, services)
		}
	}
}

func TestAQuietCallIsNotFollowedThroughARangeThatHasBeenArchived(t *testing.T) {
	for _, archived := range []bool{false, true} {
		n := querytest.New(2, "db", "shop", "archiver")
		leaseRange(n, "0.0.0.0/0", "outside")
		n.Lease(api.Event{Kind: api.Release, Time: ago(800).UTC(), Prefix: netip.MustParsePrefix("0.0.0.0/0"), Workload: "outside"})
		n.Add(0, ago(10), 10, "shop", "db")
		n.Add(0, ago(900), 10, "outside", "shop")
		n.Add(0, ago(900), 10, "archiver", "outside")
		if archived {
			n.Table.Archive(ago(700), math.MaxInt64)
		}
		a := radiusOf(t, n, BlastFilter{Filter: Filter{Callee: "db"}, Depth: MaxDepth})
		want(t, []any{dependentNamed(a, "archiver").Path, a.StoppedAt}, "[[] [{outside range}]]")
	}
}
