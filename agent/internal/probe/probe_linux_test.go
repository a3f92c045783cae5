package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// A tally is a Sink that counts flows by "source address -> destination".
type tally struct {
	t *testing.T
	// hurry, unless nil, is the audit's channel for a query that should not wait.
	hurry chan<- struct{}

	mu sync.Mutex
	// While full, Add waits as it would for a full spool. waited says that it has.
	full, waited bool

	flows map[string]int
	// witnesses has all but the translated ones, and notice is the reason that the last query gave for one.
	witnesses map[string]bool
	notice    string
	lost      uint64
	progress  time.Time
	newest    time.Time
	blind     string
	stalls    []api.Request
}

// stall returns once the probe is waiting in Add, and so reads no packets until resume.
func (s *tally) stall() (resume func()) {
	set := func(full bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.full, s.waited = full, false
	}
	set(true)
	rig.Eventually(s.t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return rig.Unless(s.waited, "the probe adds nothing")
	})
	return func() { set(false) }
}

func (s *tally) mustWait() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waited = s.full
	return s.full
}

func (s *tally) Add(ctx context.Context, flows ...api.Flow) error {
	for s.mustWait() {
		if !wait.For(ctx, 10*time.Millisecond) {
			return ctx.Err()
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range flows {
		if f.Check() != nil || f.Time.Before(s.progress) || f.Time.After(time.Now()) {
			s.t.Errorf("%v is invalid, from before the stated progress %v, or from the future", f, s.progress)
		}
		if f.Time.After(s.newest) && !f.Translated {
			s.newest = f.Time
		}
		name := f.Src.Addr().String() + " -> " + f.Dst.String()
		if f.Failed {
			name += " failed"
		}
		if f.Undirected {
			name = f.Src.Addr().String() + " -- " + f.Dst.Addr().String()
		}
		if f.Counts() {
			s.flows[name]++
		} else if !f.Translated {
			s.witnesses[name] = true
		}
	}
	return nil
}

func (s *tally) AddRequests(_ context.Context, stalls ...api.Request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range stalls {
		if r.Check() != nil || r.Time.Before(s.progress) {
			s.t.Errorf("%v is invalid, or from before the stated progress %v", r, s.progress)
		}
	}
	s.stalls = append(s.stalls, stalls...)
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

func (s *tally) SetBlind(reason string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blind = reason
	return api.CheckBlind(reason)
}

// awaitBlind waits until the probe gives a reason with these words or, for "", none.
func (s *tally) awaitBlind(words string) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		return rig.Unless(strings.Contains(s.blind, words) && (words == "") == (s.blind == ""), "the probe says %q, want %q", s.blind, words)
	})
}

// take waits for the progress to pass the present, and returns what is new.
func (s *tally) take() (flows map[string]int, lost uint64) {
	now := time.Now().Add(maxDoubt) // A packet with no stamp has the time at which it is read.
	rig.Eventually(s.t, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.progress.Before(now) {
			signal(s.hurry)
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

// wantWitnesses compares all that have been taken so far.
func (s *tally) wantWitnesses(want ...string) {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if got := slices.Sorted(maps.Keys(s.witnesses)); !slices.Equal(got, want) {
		s.t.Errorf("got the witnesses %q, want %q", got, want)
	}
}

// sweep is short, and yet longer than a short connection lasts on a busy machine.
const sweep = 3 * time.Second

func configFor(m *rig.Machine, buffer int) Config {
	return Config{Source: m.Path, Namespace: m.Path, Sweep: sweep, Buffer: buffer, Log: slog.New(slog.DiscardHandler)}
}

// alone is a cluster that has no other probe.
type alone struct{ *tally }

func (c alone) Probed(_ context.Context, q *wire.ProbedQuery) (answer api.ProbedAnswer, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notice = cmp.Or(q.Reason, c.notice)
	for r := range q.Machine.Ranges() {
		if r.DeclaredAt != 0 {
			answer.Declared = append(answer.Declared, api.DeclaredRange{Range: r.Prefix, Own: true})
		}
	}
	return answer, nil
}

func (alone) IsFinalized(context.Context) bool { return true }

func (alone) Forwards(context.Context, *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return api.ForwardsAnswer{}, nil
}

func watch(t *testing.T, m *rig.Machine, buffer int) *tally {
	p, err := Open(configFor(m, buffer))
	rig.Check(t, err)
	return run(t, p)
}

func run(t *testing.T, p *Probe) *tally {
	s := start(t, p)
	s.take()
	return s
}

func start(t *testing.T, p *Probe) *tally {
	s := &tally{t: t, hurry: p.audit.changed, flows: map[string]int{}, witnesses: map[string]bool{}}
	p.audit.answeredSince = time.Now().Add(-returnWithin) // No other probe is starting.
	done := make(chan error, 1)
	go func() { done <- p.Run(t.Context(), s, alone{s}) }()
	t.Cleanup(func() { rig.Check(t, errors.Join(<-done, p.Close())) })
	return s
}

// pair returns a router, and a caller on 10.0.0.7 that can reach 10.0.0.9:8080.
func pair(t *testing.T) (router, caller *rig.Machine) {
	t.Parallel()
	router = rig.NewRouter(t)
	router.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	return router, router.Guest("10.0.0.7")
}

const toCheckout = "10.0.0.7 -> 10.0.0.9:8080"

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
	s.want(map[string]int{toCheckout: 5, "10.0.0.3 -> 10.0.0.9:8080": 1, "fd00::7 -> [fd00::9]:8080": 1})
}

// fail makes an attempt that must end with one of the errors. A SYN is sent twice or more.
func fail(t *testing.T, from *rig.Machine, to string, want ...error) {
	t.Helper()
	from.Set("ipv4/tcp_syn_retries", "1")
	if _, err := from.Dial(to); !slices.ContainsFunc(want, func(e error) bool { return errors.Is(err, e) }) {
		t.Fatalf("calling %s gave %v, want %v", to, err, want)
	}
}

func TestOnlyRefusedAndUnansweredAttemptsFail(t *testing.T) {
	router, caller := pair(t)
	silent, six := router.Guest("10.0.0.8"), router.Guest("fd00::7")
	silent.Run("ip route delete default")
	router.Guest("fd00::9")
	s := watch(t, router, DefaultBuffer)
	fail(t, caller, "10.0.0.9:81", syscall.ECONNREFUSED)
	fail(t, six, "[fd00::9]:81", syscall.ECONNREFUSED)
	fail(t, caller, "10.0.0.8:80", syscall.ETIMEDOUT)
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{toCheckout: 1, "10.0.0.7 -> 10.0.0.9:81 failed": 1, "fd00::7 -> [fd00::9]:81 failed": 1, "10.0.0.7 -> 10.0.0.8:80 failed": 1})
}

func TestAttemptsThatThisMachinesFirewallStopsFail(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8")
	// The first two are how kube-proxy rejects calls to a Service with no ready pods.
	router.Nft(`table inet firewall {
		chain services { ip daddr 10.96.0.2 reject; }
		chain forward { type filter hook forward priority -110; jump services; tcp dport 81 reject with tcp reset; tcp dport 8080 drop; }
		chain output { type filter hook output priority -110; jump services; }
	}`)
	router.Run("ip route add 10.96.0.0/12 via 10.0.0.8")
	s := watch(t, router, DefaultBuffer)
	fail(t, caller, "10.96.0.2:80", syscall.ECONNREFUSED)
	fail(t, router, "10.96.0.2:80", syscall.ECONNREFUSED)
	caller.Datagram("10.96.0.2:53")
	fail(t, caller, "10.0.0.9:81", syscall.ECONNREFUSED)
	fail(t, caller, "10.96.0.1:80", syscall.ETIMEDOUT)
	s.want(map[string]int{
		"10.0.0.7 -> 10.96.0.2:80 failed": 1, "10.0.0.254 -> 10.96.0.2:80 failed": 1, "10.0.0.7 -> 10.96.0.2:53 failed": 1,
		"10.0.0.7 -> 10.0.0.9:81 failed": 1, toCheckout + " failed": 1,
	})
}

func TestHandshakeHasThreeSeconds(t *testing.T) {
	for held, want := range map[time.Duration]string{500 * time.Millisecond: toCheckout, 3500 * time.Millisecond: toCheckout + " failed"} {
		t.Run(fmt.Sprint("dropped for ", held), func(t *testing.T) {
			router, caller := pair(t)
			s := watch(t, router, DefaultBuffer)
			router.Nft(fmt.Sprintf(`table ip firewall {
				set first { type ipv4_addr; flags dynamic, timeout; }
				set ever { type ipv4_addr; flags dynamic; }
				chain forward {
					type filter hook forward priority 0;
					tcp dport 8080 ip saddr != @ever add @first { ip saddr timeout %dms } add @ever { ip saddr };
					ip saddr @first drop;
				}
			}`, held.Milliseconds()))
			dial(t, caller)
			if flows, lost := s.take(); flows[want] != 1 || lost > 0 || len(flows) > 1 {
				t.Errorf("got %v and %d lost, want one %s", flows, lost, want)
			}
		})
	}
}

func TestDatagramFailsOnlyIfRefused(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").Sink("10.0.0.8:53")
	router.Nft(`table ip dns { chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 10.0.0.8; }; }`)
	s := watch(t, router, DefaultBuffer)
	stream := caller.Datagram("10.96.0.10:53")
	_, err := stream.Write([]byte{2})
	rig.Check(t, err)
	caller.Datagram("10.96.0.10:54")
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:53": 1, "10.0.0.7 -> 10.0.0.8:54 failed": 1})
	time.Sleep(sweep)
	_, err = stream.Write([]byte{3})
	rig.Check(t, err)
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:53": 1})
}

func TestLongConnectionCountsOnlyWhileBusy(t *testing.T) {
	for _, setting := range []string{"0", "1"} {
		t.Run("accounting and events="+setting, func(t *testing.T) {
			router, caller := pair(t)
			router.Set("netfilter/nf_conntrack_acct", setting)
			router.Set("netfilter/nf_conntrack_events", setting)
			conn := dial(t, caller) // It is older than the probe.
			s := watch(t, router, DefaultBuffer)
			s.want(map[string]int{})
			rig.Echo(t, conn)
			s.want(map[string]int{toCheckout: 1})
			time.Sleep(sweep)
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
	router.FlushConntrack()
	s := watch(t, router, DefaultBuffer)
	for round := range 2 { // In the second, conntrack surely has an entry.
		time.Sleep(time.Duration(round) * sweep)
		rig.Echo(t, conn)
		if flows, lost := s.take(); len(flows) > 0 || lost != 1 {
			t.Errorf("round %d: got %v and %d lost, want just 1 lost", round, flows, lost)
		}
	}
	s.wantWitnesses("10.0.0.7 -- 10.0.0.9")
}

func TestEveryEventThatTheKernelDropsIsCounted(t *testing.T) {
	router, caller := pair(t)
	s := watch(t, router, 8<<10)
	resume := s.stall()
	caller.Call("10.0.0.9:8080", 200)
	resume()
	if flows, lost := s.take(); lost == 0 || flows[toCheckout]+int(lost) != 200 {
		t.Errorf("got %v and %d lost, of 200", flows, lost)
	}
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{toCheckout: 1})
}

// callDuringStall makes three calls whose packets wait in the kernel's queue, and
// returns a time by which they had been made.
func (s *tally) callDuringStall(caller *rig.Machine, to string) (made time.Time) {
	defer s.stall()()
	time.Sleep(maxDoubt)
	caller.Call(to, 3)
	made = time.Now()
	time.Sleep(maxDoubt)
	return made
}

// The kernel stamps none of the packets that a machine sends to itself.
func TestEventThatWaitedIsNotGivenALaterTime(t *testing.T) {
	router, _ := pair(t)
	router.Serve("10.0.0.254:8080")
	s := watch(t, router, DefaultBuffer)
	s.callDuringStall(router, "10.0.0.254:8080")
	if flows, lost := s.take(); len(flows) > 0 || lost != 3 {
		t.Errorf("got %v and %d lost, want just 3 lost", flows, lost)
	}
}

func TestEventThatWaitedKeepsTheKernelsTime(t *testing.T) {
	rig.NeedKernel(t, 6, 14, "to stamp the packets that it logs")
	router, caller := pair(t)
	s := watch(t, router, DefaultBuffer)
	made := s.callDuringStall(caller, "10.0.0.9:8080")
	s.want(map[string]int{toCheckout: 3})
	if s.newest.After(made) {
		t.Errorf("a call made by %v has the time %v", made, s.newest)
	}
}

func TestRepeatsThatWaitedKeepTheirTimes(t *testing.T) {
	rig.NeedKernel(t, 6, 14, "to stamp the packets that it logs")
	router, caller := pair(t)
	hidden, err := router.Guest("10.0.0.3").Dial("10.96.0.1:80") // NAT changes both of its ends.
	rig.Check(t, err)
	defer hidden.Close()
	conns := []net.Conn{dial(t, caller), dial(t, router), hidden}
	s := watch(t, router, DefaultBuffer)
	resume := s.stall()
	time.Sleep(2 * maxDoubt)
	began := time.Now()
	for _, conn := range conns {
		rig.Echo(t, conn)
	}
	ended := time.Now()
	time.Sleep(2 * maxDoubt)
	resume()
	s.want(map[string]int{toCheckout: 1, "10.0.0.254 -> 10.0.0.9:8080": 1, "10.0.0.3 -> 10.0.0.9:8080": 1})
	if s.newest.Before(began) || s.newest.After(ended) {
		t.Errorf("a call made from %v to %v has the time %v", began, ended, s.newest)
	}
}

func TestPacketsOfOneEndDoNotCountForTheOthersNextTenant(t *testing.T) {
	for _, gone := range []string{"opener", "callee"} {
		for _, firewall := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s gone, firewall %v", gone, firewall), func(t *testing.T) {
				t.Parallel()
				router := rig.NewRouter(t)
				cart, db := router.Guest("10.0.0.7"), router.Guest("10.0.0.9")
				db.ServeWithKeepalives("10.0.0.9:8080")
				conn := dial(t, cart)
				vanished, address := cart, "10.0.0.7"
				if gone == "callee" {
					vanished, address = db, "10.0.0.9"
				}
				vanished.Unplug()
				s := watch(t, router, DefaultBuffer)
				next := router.Guest(address)
				if firewall {
					next.Nft(dropAll)
				}
				_, err := conn.Write([]byte{1})
				rig.Check(t, err)
				time.Sleep(2 * sweep)
				s.want(map[string]int{})
			})
		}
	}
}

const dropAll = `table inet firewall { chain input { type filter hook input priority 0; policy drop; }; }`

func TestMachineWithNoConntrackShowsItsHandshakesAndSaysSo(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	caller := m.Guest("10.0.0.7")
	s := watch(t, m, DefaultBuffer)
	dial(t, caller)
	fail(t, caller, "10.0.0.9:81", syscall.ECONNREFUSED)
	s.want(map[string]int{toCheckout: 1, "10.0.0.7 -> 10.0.0.9:81 failed": 1})
	s.awaitBlind("conntrack is off")
	if entries := m.Entries(); entries > 0 {
		t.Errorf("conntrack has %d entries", entries)
	}

	m.Track()
	conn := dial(t, caller)
	s.awaitBlind("")
	time.Sleep(sweep + time.Second)
	rig.Echo(t, conn)
	s.want(map[string]int{toCheckout: 2})
}

func TestEntryFromBeforeDoesNotHideThatConntrackIsOff(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	caller := m.Guest("10.0.0.7")
	dial(t, caller)
	m.Nft("delete table inet tracking")
	s := watch(t, m, DefaultBuffer)
	caller.Datagram("10.0.0.9:8125")
	s.awaitBlind("conntrack is off")
	if m.Entries() == 0 {
		t.Error("no entry is left")
	}
	s.awaitBlind("") // No later call lacks a direction.
}

func TestOnlyADatagramThatLacksAnEntrySinceConntrackIsOffGivesItsNotice(t *testing.T) {
	t.Parallel()
	const exemptLoopback = `table inet raw { chain output { type filter hook output priority -300; oif lo notrack; }; }`
	for name, c := range map[string]struct {
		protocol     uint8
		tracks       bool
		rules        string
		givesANotice bool
	}{
		"a datagram":                {protocol: protoUDP, givesANotice: true},
		"a handshake":               {protocol: protoTCP},
		"an exempt datagram":        {protocol: protoUDP, tracks: true},
		"that, and exempt loopback": {protocol: protoUDP, tracks: true, rules: exemptLoopback},
	} {
		m := rig.NewMachine(t)
		p, err := Open(configFor(m, DefaultBuffer))
		rig.Check(t, err)
		if c.tracks {
			m.Track()
		}
		if c.rules != "" {
			m.Nft(c.rules)
			m.Guest("10.0.0.9").Serve("10.0.0.9:8080")
			conn := dial(t, m.Guest("10.0.0.7"))
			p.found.carry(ends{protoTCP, socket(conn.LocalAddr().String()), socket(conn.RemoteAddr().String())})
		}
		p.found.carry(ends{c.protocol, socket("10.0.0.6:40000"), socket("10.0.0.8")})
		if p.checkTracking(); p.found.doubt.reason != "" != c.givesANotice {
			t.Errorf("%s gives the notice %q", name, p.found.doubt.reason)
		}
		rig.Check(t, p.Close())
	}
}

func TestDatagramsThatAFirewallStopsFailWithNoICMPError(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").Sink("10.0.0.8:8125")
	router.Run("ip route add 10.96.0.0/12 via 10.0.0.8")
	router.Nft(`table inet firewall {
		chain raw { type filter hook prerouting priority -300; udp dport 8125 notrack; }
		chain forward { type filter hook forward priority 0; ip daddr 10.96.0.2 reject; }
		chain output { type filter hook output priority 0; ip daddr 10.96.0.2 reject; icmp type destination-unreachable drop; }
	}`)
	s := watch(t, router, DefaultBuffer)
	for range 60 {
		caller.Datagram("10.96.0.2:9000")
	}
	router.Datagram("10.96.0.2:9000")
	caller.Datagram("10.0.0.8:8125") // It has no entry either, and yet it passes.
	s.want(map[string]int{"10.0.0.7 -> 10.96.0.2:9000 failed": 60, "10.0.0.254 -> 10.96.0.2:9000 failed": 1})
	s.wantWitnesses("10.0.0.7 -- 10.0.0.8")
}

func TestUntrackedDatagramIsUndirected(t *testing.T) {
	router, server := pair(t)
	router.Guest("10.0.0.8").Sink("10.0.0.8:800")
	router.Nft(`table inet firewall { chain raw { type filter hook prerouting priority -300; udp dport 800 notrack; }; }`)
	s := watch(t, router, DefaultBuffer)
	server.Datagram("10.0.0.8:800")
	s.want(map[string]int{})
	s.wantWitnesses("10.0.0.7 -- 10.0.0.8")
}

func TestQueryWithNoAnswerFails(t *testing.T) {
	router, caller := pair(t)
	dns, hidden := router.Guest("10.0.0.8"), router.Guest("10.0.0.3")
	dns.ServeUDP("10.0.0.8:53")
	dns.ServeUDP("10.0.0.8:5353")
	router.Guest("10.0.0.6").Sink("10.0.0.6:53")
	router.Nft(`table ip dns { chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 udp dport 53 dnat to 10.0.0.8:5353; }; }`)
	s := watch(t, router, DefaultBuffer)
	busy := caller.Query("10.0.0.8:53")
	hidden.Query("10.96.0.10:53")
	router.Query("10.0.0.8:53")
	caller.Query("10.0.0.6:53")
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:53": 1, "10.0.0.3 -> 10.0.0.8:5353": 1, "10.0.0.254 -> 10.0.0.8:53": 1, "10.0.0.7 -> 10.0.0.6:53 failed": 1})

	for end := time.Now().Add(sweep + sweep/2); time.Now().Before(end); time.Sleep(time.Millisecond) {
		_, err := busy.Write(make([]byte, 12))
		rig.Check(t, err)
	}
	if flows, lost := s.take(); flows["10.0.0.7 -> 10.0.0.8:53"] == 0 || len(flows) > 1 || lost > 0 {
		t.Errorf("a busy socket gave %v and %d lost", flows, lost)
	}
}

// The server's packet makes the entry, so conntrack takes it for the client.
func TestServersDatagramIsNeverACall(t *testing.T) {
	for _, c := range []struct {
		name, server string
		seenBefore   bool
	}{
		{"a server that has been called", "10.0.0.8:9000", true},
		{"one on an ephemeral port", "10.0.0.8:51820", true},
		{"a well-known port", "10.0.0.8:123", false},
		{"nothing but the ports to go by", "10.0.0.8:9000", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			router, caller := pair(t)
			server := router.Guest("10.0.0.8").Sink(c.server)
			var s *tally
			if c.seenBefore {
				s = watch(t, router, DefaultBuffer)
			}
			client := caller.Datagram(c.server)
			if c.seenBefore {
				s.want(map[string]int{"10.0.0.7 -> " + c.server: 1})
				time.Sleep(sweep)
			} else {
				s = watch(t, router, DefaultBuffer)
			}
			router.FlushConntrack()
			_, err := server.WriteTo([]byte{1}, client.LocalAddr())
			rig.Check(t, err)
			_, err = client.Write([]byte{2})
			rig.Check(t, err)
			s.want(map[string]int{})
			s.wantWitnesses("10.0.0.7 -- 10.0.0.8", "10.0.0.8 -- 10.0.0.7")
		})
	}
}

func TestBusyDatagramsKeepPassingThroughNAT(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").ServeUDP("10.0.0.8:9000")
	router.Nft(`table ip service { chain before { type nat hook prerouting priority -100; ip daddr 10.96.0.10 dnat to 10.0.0.8; }; }`)
	s := watch(t, router, DefaultBuffer)
	conn := caller.Datagram("10.96.0.10:9000")
	for end := time.Now().Add(2*sweep + sweep/2); time.Now().Before(end); time.Sleep(100 * time.Microsecond) {
		_, err := conn.Write([]byte{1})
		rig.Check(t, err)
	}
	s.want(map[string]int{"10.0.0.7 -> 10.0.0.8:9000": 3})
}

func TestBridgeThatSkipsConntrackIsSeenInPartAndNamed(t *testing.T) {
	t.Parallel()
	m := rig.NewMachine(t)
	m.Track()
	m.Set("bridge/bridge-nf-call-iptables", "0")
	bridge := m.Bridge("10.0.0.1/24")
	bridge.Join("10.0.0.9").Serve("10.0.0.9:8080")
	caller := bridge.Join("10.0.0.7")
	s := watch(t, m, DefaultBuffer)
	callBoth := func() {
		t.Helper()
		caller.Call("10.0.0.9:8080", 2)
		fail(t, caller, "10.0.0.9:81", syscall.ECONNREFUSED)
		s.want(map[string]int{toCheckout: 2, "10.0.0.7 -> 10.0.0.9:81 failed": 1})
	}
	callBoth()
	s.awaitBlind("bridge-nf-call-iptables=1")
	m.Set("bridge/bridge-nf-call-iptables", "1")
	s.awaitBlind("")
	callBoth()
}

func TestProbeHasItsMachineToItselfAndLeavesOnlyEmptyHooks(t *testing.T) {
	t.Parallel()
	router := rig.NewRouter(t)
	before := router.Nft("list ruleset")
	p, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	rules := func() string {
		return regexp.MustCompile(`expires \w+`).ReplaceAllString(router.Nft("list ruleset"), "")
	}
	during := rules()
	if _, err := Open(configFor(router, DefaultBuffer)); err == nil || !strings.Contains(err.Error(), "no other probe") || rules() != during {
		t.Errorf("a second probe gave %v, or changed the first one's rules", err)
	}
	rig.Check(t, p.Close())
	after := rules()
	emptyTable := regexp.MustCompile(`table \w+ leasemap {\s+(chain \S+ {\s+type filter hook \w+ priority [^;]+; policy accept;\s+}\s+)+}\n`)
	if emptyTable.ReplaceAllString(after, "") != before || during == after {
		t.Errorf("the rules were\n%s\nand then\n%s\nand now are\n%s", before, during, after)
	}
}

func TestStoppingProbeFollowsTheAttemptsUnderWay(t *testing.T) {
	router, caller := pair(t)
	router.Guest("10.0.0.8").Nft(dropAll)
	p, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	defer p.Close()
	caller.Call("10.0.0.9:8080", 1)
	fail(t, caller, "10.0.0.8:80", syscall.ETIMEDOUT)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	s, now := &tally{t: t, flows: map[string]int{}, witnesses: map[string]bool{}}, time.Now()
	rig.Check(t, p.Run(stopped, s, alone{s}))
	if want := (map[string]int{toCheckout: 1, "10.0.0.7 -> 10.0.0.8:80 failed": 1}); !maps.Equal(s.flows, want) || s.lost > 0 || s.progress.Before(now) {
		t.Errorf("got %v, %d lost and progress %v", s.flows, s.lost, s.progress)
	}
}

func TestTunnelsOutsideIsNoCall(t *testing.T) {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("192.168.0.254/24")
	a, b := lan.Join("192.168.0.1"), lan.Join("192.168.0.2")
	for i, m := range []*rig.Machine{a, b} {
		m.Run(fmt.Sprintf("ip link add overlay up type vxlan id 1 dstport 8472 remote 192.168.0.%d", 2-i))
		m.Run(fmt.Sprintf("ip address add 10.244.0.%d/16 dev overlay", 1+i))
	}
	b.Serve("10.244.0.2:8080")
	s := watch(t, a, DefaultBuffer)
	a.Call("10.244.0.2:8080", 2)
	s.want(map[string]int{"10.244.0.1 -> 10.244.0.2:8080": 2})
}
