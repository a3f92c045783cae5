package probe

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ti-mo/conntrack"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// A tally is a Sink that counts flows by "source address -> destination".
type tally struct {
	t *testing.T
	// stall blocks Add while it is held, as a full spool would.
	stall sync.Mutex

	mu       sync.Mutex
	flows    map[string]int
	lost     uint64
	progress time.Time
	newest   time.Time
}

func (s *tally) Add(_ context.Context, flows ...api.Flow) error {
	s.stall.Lock()
	defer s.stall.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range flows {
		if f.Time.Before(s.progress) || f.Time.After(time.Now()) {
			s.t.Errorf("%v is from before the stated progress %v, or from the future", f, s.progress)
		}
		if f.Time.After(s.newest) {
			s.newest = f.Time
		}
		s.flows[f.Src.Addr().String()+" -> "+f.Dst.String()]++
	}
	return nil
}

func (s *tally) Advance(t time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.progress = t
}

func (s *tally) Lost(flows uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lost += flows
}

// take waits for the progress to pass the present, and returns what is new.
func (s *tally) take() (flows map[string]int, lost uint64) {
	now := time.Now()
	rig.Eventually(s.t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.progress.Before(now) {
			return errors.New("the probe states no progress")
		}
		flows, lost, s.flows, s.lost = s.flows, s.lost, map[string]int{}, 0
		return nil
	})
	return flows, lost
}

func (s *tally) want(want map[string]int) {
	s.t.Helper()
	if got, lost := s.take(); !maps.Equal(got, want) || lost > 0 {
		s.t.Errorf("got %v and %d lost, want %v", got, lost, want)
	}
}

func watch(t *testing.T, router *rig.Machine, buffer int) *tally {
	s := &tally{t: t, flows: map[string]int{}}
	done := make(chan error, 1)
	go func() {
		done <- Run(t.Context(), Config{Namespace: router.Path, Sweep: 3 * time.Second, Buffer: buffer, Log: slog.New(slog.DiscardHandler)}, s)
	}()
	t.Cleanup(func() { rig.Check(t, <-done) })
	s.take()
	return s
}

// pair returns a router, and a caller on 10.0.0.7 that can reach 10.0.0.9:8080.
func pair(t *testing.T) (router, caller *rig.Machine) {
	t.Parallel()
	router = rig.NewRouter(t)
	router.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	return router, router.Guest("10.0.0.7")
}

const call = "10.0.0.7 -> 10.0.0.9:8080"

func dial(t *testing.T, from *rig.Machine) net.Conn {
	conn, err := from.Dial("10.0.0.9:8080")
	rig.Check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestOpenerBeforeNATCallsDestinationAfterNAT(t *testing.T) {
	router, caller := pair(t)
	hidden, six := router.Guest("10.0.0.3"), router.Guest("fd00::7")
	router.Guest("fd00::9").Serve("[fd00::9]:8080")
	router.Serve("127.0.0.1:8080")
	s := watch(t, router, DefaultBuffer)
	caller.Call("10.0.0.9:8080", 2)
	caller.Call("10.96.0.1:80", 3)
	hidden.Call("10.96.0.1:80", 1)
	six.Call("[fd00::9]:8080", 1)
	router.Call("127.0.0.1:8080", 1)
	s.want(map[string]int{call: 5, "10.0.0.3 -> 10.0.0.9:8080": 1, "fd00::7 -> [fd00::9]:8080": 1})
}

func TestFailedAttemptsCount(t *testing.T) {
	router, caller := pair(t)
	silent := router.Guest("10.0.0.8")
	silent.Run("ip route delete default")
	s := watch(t, router, DefaultBuffer)
	if _, err := caller.Dial("10.0.0.9:81"); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Fatalf("a closed port gave %v", err)
	}
	caller.Set("ipv4/tcp_syn_retries", "1")
	if _, err := caller.Dial("10.0.0.8:80"); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Fatalf("a silent machine gave %v", err)
	}
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.9:81": 1, "10.0.0.7 -> 10.0.0.8:80": 1})
}

func TestLongConnectionCountsOnlyWhileBusy(t *testing.T) {
	for _, accounting := range []string{"0", "1"} {
		t.Run("nf_conntrack_acct="+accounting, func(t *testing.T) {
			router, caller := pair(t)
			router.Set("netfilter/nf_conntrack_acct", accounting)
			conn := dial(t, caller) // It is older than the probe.
			s := watch(t, router, DefaultBuffer)
			s.want(map[string]int{})
			rig.Echo(t, conn)
			s.want(map[string]int{call: 1})
			s.want(map[string]int{})
			conn.Close()
			s.want(map[string]int{})
		})
	}
}

func TestConnectionJoinedMidwayIsNotGivenADirection(t *testing.T) {
	router, caller := pair(t)
	router.Set("netfilter/nf_conntrack_acct", "1")
	conn := dial(t, caller)
	rig.Check(t, netns.Do(router.Path, func() error {
		table, err := conntrack.Dial(nil)
		if err != nil {
			return err
		}
		defer table.Close()
		return table.Flush()
	}))
	s := watch(t, router, DefaultBuffer)
	rig.Echo(t, conn)
	s.want(map[string]int{})
	rig.Echo(t, conn)
	if flows, lost := s.take(); len(flows) > 0 || lost != 1 {
		t.Errorf("got %v and %d lost, want just 1 lost", flows, lost)
	}
}

func TestEveryEventThatTheKernelDropsIsCounted(t *testing.T) {
	router, caller := pair(t)
	s := watch(t, router, 8<<10)
	s.stall.Lock()
	caller.Call("10.0.0.9:8080", 200)
	s.stall.Unlock()
	if flows, lost := s.take(); lost == 0 || flows[call]+int(lost) != 200 {
		t.Errorf("got %v and %d lost, of 200", flows, lost)
	}
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{call: 1})
}

// callDuringStall makes three calls whose events wait in the kernel's queue, and
// returns a time by which they had been made.
func (s *tally) callDuringStall(caller *rig.Machine) (made time.Time) {
	s.stall.Lock()
	defer s.stall.Unlock()
	time.Sleep(maxDoubt) // The reader runs into the stall.
	caller.Call("10.0.0.9:8080", 3)
	made = time.Now()
	time.Sleep(maxDoubt)
	return made
}

func TestEventThatWaitedIsNotGivenALaterTime(t *testing.T) {
	router, caller := pair(t)
	router.Set("netfilter/nf_conntrack_timestamp", "0")
	s := watch(t, router, DefaultBuffer)
	s.callDuringStall(caller)
	if flows, lost := s.take(); len(flows) > 0 || lost != 3 {
		t.Errorf("got %v and %d lost, want just 3 lost", flows, lost)
	}
}

func TestEventThatWaitedKeepsTheKernelsTime(t *testing.T) {
	var major, minor int
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	if _, err := fmt.Sscanf(string(release), "%d.%d", &major, &minor); err != nil || major*100+minor < 614 {
		t.Skip("events carry a time only from Linux 6.14 on")
	}
	router, caller := pair(t)
	router.Set("netfilter/nf_conntrack_timestamp", "1")
	s := watch(t, router, DefaultBuffer)
	made := s.callDuringStall(caller)
	s.want(map[string]int{call: 3})
	if s.newest.After(made) {
		t.Errorf("a call made by %v has the time %v", made, s.newest)
	}
}

func TestProbeNamesTheSettingThatItNeeds(t *testing.T) {
	router := rig.NewRouter(t)
	router.Set("netfilter/nf_conntrack_events", "0")
	for range 2 { // The first run must leave it as it was.
		if err := Run(t.Context(), Config{Namespace: router.Path}, nil); err == nil || !strings.Contains(err.Error(), "nf_conntrack_events=1") {
			t.Fatalf("got %v", err)
		}
	}
}
