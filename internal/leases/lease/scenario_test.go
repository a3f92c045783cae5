package lease

import (
	"bytes"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

const (
	testDir = "control"
	second  = hop.Time(time.Second)
)

// A scenario feeds a table as the control log would. Its times are seconds.
type scenario struct {
	reporter
	*Table
	disk  *sim.Disk
	at    Position
	fixed hop.Time
	// source and scope are those of the next request.
	source string
	scope  api.Scope
}

func newScenario(tb testing.TB) *scenario {
	disk := sim.NewDisk()
	return &scenario{reporter: tb, Table: NewTable(disk, testDir), disk: disk, source: "scheduler"}
}

// A reporter is what a scenario needs of a test or a benchmark.
type reporter interface {
	Helper()
	Errorf(format string, args ...any)
	Fatal(args ...any)
	Fatalf(format string, args ...any)
}

func sec(n int) hop.Time { return hop.Time(n) * second }

func acquired(at int, addr, workload string) api.Event {
	e := released(at, addr, workload)
	e.Kind = api.Acquire
	e.Service, _, _ = strings.Cut(workload, "-")
	return e
}

// promising is acquired for a lease that is until released.
func promising(at int, addr, workload string) api.Event {
	e := acquired(at, addr, workload)
	e.UntilReleased = true
	return e
}

func released(at int, addr, workload string) api.Event {
	e := api.Event{Kind: api.Release, Time: sec(at).UTC(), Workload: workload}
	if err := e.SetAddress(addr); err != nil {
		panic(err)
	}
	return e
}

func shared(ip string) address.Address { return address.From(address.Shared, netip.MustParseAddr(ip)) }

func routed(at int, service string, port uint16, backend string) api.Event {
	return api.Event{Kind: api.Route, Time: sec(at).UTC(), Service: service, Port: port, Backend: backend}
}

func (s *scenario) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *scenario) prepare(events ...api.Event) (Batch, error) {
	return s.PrepareRequest(&api.LeaseRequest{Source: s.source, Scope: s.scope, Events: events})
}

// from makes a source the sender of what follows.
func (s *scenario) from(source string) *scenario {
	s.source = source
	return s
}

func (s *scenario) try(events ...api.Event) (Outcome, *api.Error) {
	s.Helper()
	batch, err := s.prepare(events...)
	s.must(err)
	s.must(batch.Check())
	s.at++
	defer s.Rebalance()
	return s.Apply(s.at, batch, s.fixed)
}

func (s *scenario) send(events ...api.Event) Outcome {
	s.Helper()
	outcome, refusal := s.try(events...)
	if refusal != nil {
		s.Fatal(refusal)
	}
	return outcome
}

// archive settles up to the horizon, and puts all before it on disk.
func (s *scenario) archive(horizon int) {
	s.fixed = max(s.fixed, sec(horizon))
	s.Archive(sec(horizon), s.at)
	for more := true; more; {
		more = s.chore()
	}
}

// chore does the next write, if one is due, and deletes what that makes obsolete.
func (s *scenario) chore() bool {
	chore := s.NextWrite()
	if chore != nil {
		s.must(chore.Run())
		chore.Finish()
	}
	names, err := s.disk.List(testDir)
	s.must(err)
	for _, name := range s.Obsolete(names) {
		s.must(s.disk.Remove(path.Join(testDir, name)))
	}
	return chore != nil
}

func (s *scenario) snapshot() []byte {
	var buf bytes.Buffer
	write, _ := s.Snapshot()
	s.must(write(&buf))
	return buf.Bytes()
}

// restart cuts the power, and goes on from a snapshot.
func (s *scenario) restart() {
	data := s.snapshot()
	s.disk.Crash()
	size := s.PartitionEvents
	s.Table = NewTable(s.disk, testDir)
	s.PartitionEvents = size
	s.must(s.Restore(bytes.NewReader(data)))
}

// wantHistory compares the holders of an IP in the scope's network, each written as "from who".
func (s *scenario) wantHistory(addr string, want ...string) {
	s.Helper()
	holders, err := s.Holders(address.From(s.Network(s.scope.Network), netip.MustParseAddr(addr)), 0, hop.Forever)
	s.must(err)
	var got []string
	for _, h := range holders {
		got = append(got, fmt.Sprintf("%d %s%s", h.From/second, h.Workload, h.Reason))
	}
	if !slices.Equal(got, want) {
		s.Errorf("history of %s:\n got %q\nwant %q", addr, got, want)
	}
}

func (s *scenario) wantVerdicts(got Outcome, want ...Verdict) {
	s.Helper()
	if !slices.Equal(got.TooLate, want) {
		s.Errorf("too late: got %v, want %v", got.TooLate, want)
	}
}

// backend returns where a port forwards to, if that is the same through the window.
func (r *Routes) backend(s hop.ServiceID, number uint16) (hop.ServiceID, bool) {
	for route := range r.All() {
		if route.Service == s && route.Port == number {
			return route.Backend, true
		}
	}
	return 0, false
}
