package cilium

import (
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	flowpb "github.com/cilium/cilium/api/v1/flow"
	peerpb "github.com/cilium/cilium/api/v1/peer"
	"github.com/cilium/cilium/pkg/hubble/container"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// The hosts of a scene. Web opens a connection for each call, pool keeps its own, and tv is refused.
const (
	web = iota + 1
	pool
	tv
	checkout
)

var services = map[byte]string{web: "web", pool: "pool", tv: "tv", checkout: "checkout"}

// A scene is a fleet with traffic, the agent that follows it, and a map.
type scene struct {
	*testing.T
	*fleet
	cluster *rig.Cluster
	program string
	args    []string
	agent   *rig.Process

	mu sync.Mutex
	// made has the flows of each window by caller, and rounds counts the rounds of calls.
	made   map[int64]map[string]int64
	rounds int
}

func addressOf(host byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, host}) }

func (s *scene) connection(host byte, port int) connection {
	at := func(host byte, port int) netip.AddrPort {
		return netip.AddrPortFrom(addressOf(host), uint16(port))
	}
	return connection{s.nodes[0], s.nodes[port%len(s.nodes)], at(host, 32768+port), at(checkout, 80)}
}

// call makes a round of calls.
func (s *scene) call() {
	const pooled = 3
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.made[now.Truncate(window).Unix()] == nil {
		s.made[now.Truncate(window).Unix()] = map[string]int64{services[pool]: pooled}
	}
	made := s.made[now.Truncate(window).Unix()]
	s.rounds, made[services[web]], made[services[tv]] = s.rounds+1, made[services[web]]+1, made[services[tv]]+1
	s.connection(web, s.rounds).open(now)
	s.connection(tv, s.rounds).refuse(now)
	for port := range pooled {
		s.connection(pool, port).talk(now)
	}
}

// awaitCalls waits for more rounds. In each, the first node sees about ten events.
func (s *scene) awaitCalls(rounds int) {
	made := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.rounds
	}
	rounds += made()
	rig.Eventually(s, func() error { return rig.Unless(made() >= rounds, "the calls have stopped") })
}

func (s *scene) query(from time.Time) client.Query {
	return client.Query{Callee: services[checkout], From: from, To: from.Add(window)}
}

// awaitFlows waits until the map has flows of the next window or a later one, and returns that window's start.
func (s *scene) awaitFlows() time.Time {
	query := s.query(time.Now().Truncate(window).Add(window))
	rig.Eventually(s, func() error {
		query.To = time.Now().Add(window)
		answer, err := s.cluster.Edges(s.Context(), query)
		return rig.Unless(len(answer.Edges) > 0, "no flows have come: %v", err)
	})
	return query.From
}

func (s *scene) startAgent() { s.agent = rig.Start(s, s.program, s.args...) }

func (s *scene) awaitStream() {
	rig.Eventually(s, func() error {
		return rig.Unless(strings.Contains(s.agent.Output(), "following Hubble Relay"), "the agent has opened no stream")
	})
}

// judge waits until a window is final. Nothing in it may count twice, and it must have a notice if it lacks a flow.
func (s *scene) judge(start time.Time) (lacking, noticed bool) {
	var answer api.EdgesAnswer
	rig.Eventually(s, func() (err error) {
		answer, err = s.cluster.Edges(s.Context(), s.query(start))
		return rig.Unless(err == nil && answer.IsFinal() && !answer.FinalBefore.Before(start.Add(window)), "not final: %v, %+v", err, answer)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	got, want := map[string]int64{}, s.made[start.Unix()]
	for _, e := range answer.Edges {
		if got[e.Caller] += e.Flows; got[e.Caller] > want[e.Caller] {
			s.Errorf("at %v, %s has %d flows and made %d", start, e.Caller, got[e.Caller], want[e.Caller])
		}
		lacking = lacking || e.Caller == services[tv] && e.Failed != e.Flows
		if e.Caller != services[tv] && e.Failed > 0 {
			s.Errorf("at %v, %s has failed flows", start, e.Caller)
		}
	}
	noticed = slices.ContainsFunc(answer.Windows[0].Notices, func(w api.Warning) bool {
		return w.Code == "flows_lost" || w.Code == "probe_blind"
	})
	if lacking = lacking || !maps.Equal(got, want); lacking && !noticed || len(answer.Late) > 0 {
		s.Errorf("at %v got %v and the late flows %v, and want %v", start, got, answer.Late, want)
	}
	s.Logf("%s: web has %d of %d flows; notice: %v", start.Format(time.TimeOnly), got[services[web]], want[services[web]], noticed)
	return lacking, noticed
}

// A fault says whether some flows must be lacking after it, or none may be, and the same of notices.
type fault struct {
	name             string
	room             container.Capacity
	patience         string
	lacking, noticed bool
	play             func(*scene)
}

var faults = []fault{
	{"Relay restarts", container.Capacity65535, "1m", false, false, func(s *scene) {
		kill(s.relay)
		s.awaitCalls(40)
		s.startRelay(s)
	}},
	{"the agent restarts", container.Capacity65535, "1m", false, false, func(s *scene) {
		for rounds := range 4 {
			kill(s.agent)
			s.startAgent()
			s.awaitStream()
			s.awaitCalls(17 * rounds)
		}
		rig.Check(s, s.agent.Stop(syscall.SIGTERM))
		s.awaitCalls(100)
		s.startAgent()
	}},
	{"Relay replays a node", container.Capacity65535, "1m", false, true, func(s *scene) {
		s.nodes[0].server.Stop()
		s.awaitCalls(40)
		s.nodes[0].serve(s)
	}},
	{"a node reports lost events", container.Capacity65535, "1m", false, true, func(s *scene) {
		s.nodes[0].see(time.Now(), &flowpb.LostEvent{Source: flowpb.LostEventSource_PERF_EVENT_RING_BUFFER, NumEventsLost: 7})
	}},
	{"a node restarts", container.Capacity4095, "5s", true, true, func(s *scene) {
		s.nodes[0].stop()
		s.awaitCalls(20)
		s.nodes[0].start(s)
	}},
	{"a node restarts while the agent is down", container.Capacity65535, "1m", true, true, func(s *scene) {
		kill(s.agent)
		s.nodes[0].stop()
		s.awaitCalls(20)
		s.nodes[0].start(s)
		s.awaitCalls(2)
		s.startAgent()
	}},
	{"buffers overflow while the agent is down", container.Capacity255, "1m", true, true, func(s *scene) {
		kill(s.agent)
		s.awaitCalls(100)
		s.startAgent()
	}},
	{"buffers overflow while Relay is down", container.Capacity255, "5s", true, true, func(s *scene) {
		kill(s.relay)
		s.awaitCalls(300)
		s.startRelay(s)
	}},
	{"Relay never returns to a node that was listed anew", container.Capacity255, "5s", true, true, func(s *scene) {
		s.changes <- s.nodes[0].change(peerpb.ChangeNotificationType_PEER_DELETED)
		s.awaitCalls(100)
		s.changes <- s.nodes[0].change(peerpb.ChangeNotificationType_PEER_ADDED)
	}},
}

func TestNothingCountsTwiceAndEveryGapHasANotice(t *testing.T) {
	t.Parallel()
	program, certificates := rig.Build(t, "agent", "leasemap-agent"), []string{issueCertificates(t), ""}
	// The scenes mostly wait, so the number of cores does not limit them. Each map takes 350 MB of disk.
	var playing sync.WaitGroup
	turns := make(chan struct{}, 5)
	for i, f := range slices.Backward(faults) { // The longest go first.
		turns <- struct{}{}
		playing.Go(func() {
			defer func() { <-turns }()
			t.Run(f.name, func(t *testing.T) {
				s := &scene{T: t, program: program, made: map[int64]map[string]int64{}}
				s.startMap()
				s.play(f, certificates[i%2])
			})
		})
	}
	playing.Wait()
}

func (s *scene) startMap() {
	s.cluster = rig.StartCluster(s)
	var leases []api.Event
	for host, service := range services {
		leases = append(leases, api.Event{Kind: api.Acquire, Time: time.Now(), Address: addressOf(host), Workload: service, Service: service})
	}
	scheduler := s.cluster.NewLeaseSource("scheduler")
	_, err := scheduler.Send(s.Context(), leases, time.Time{})
	rig.Check(s, err)
	_, err = scheduler.Close(s.Context())
	rig.Check(s, err)
}

func (s *scene) play(f fault, certificates string) {
	t := s.T
	s.fleet = startFleet(t, 2, f.room, certificates)
	s.args = []string{"hubble", "--cilium-config", "none", "--to", s.cluster.To(), "--dir", t.TempDir(), "--relay", s.Listen, "--patience", f.patience}
	if certificates != "" {
		s.args = append(s.args, tlsFlags(certificates)...)
	}
	var calling sync.WaitGroup
	t.Cleanup(calling.Wait)
	calling.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			s.call()
		}
	})
	s.awaitCalls(2)
	s.awaitNodes(t)
	s.startAgent()
	s.awaitStream()
	start := s.awaitFlows()
	f.play(s)

	// The scene goes on until a window after the fault is whole, and has no notice.
	var lacking, noticed bool
	for end := time.Now().Add(window); ; start = start.Add(window) {
		lacks, notice := s.judge(start)
		if lacking, noticed = lacking || lacks, noticed || notice; start.After(end) && !lacks && !notice {
			break
		} else if start.After(end.Add(3 * time.Minute)) {
			t.Fatal("the agent does not recover")
		}
	}
	if lacking != f.lacking || noticed != f.noticed {
		t.Errorf("some flows are lacking: %v; some window has a notice: %v", lacking, noticed)
	}
}

const relayName = "relay.hubble-relay.cilium.io"

// issueCertificates returns a directory with a new authority's certificate, and one that suits both ends of a connection.
func issueCertificates(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "credentials")
	rig.Run(t, rig.Build(t, ".", "leasemap"), "credentials", dir, relayName)
	return filepath.Join(dir, "hosts", relayName)
}

func tlsFlags(dir string) []string {
	return []string{
		"--relay-name", relayName, "--relay-ca", filepath.Join(dir, "ca.pem"),
		"--relay-cert", filepath.Join(dir, "node.pem"), "--relay-key", filepath.Join(dir, "node.key"),
	}
}

func TestWrongTLSSettingsAreExplainedAndNothingIsFollowed(t *testing.T) {
	t.Parallel()
	program, certificates := rig.Build(t, "agent", "leasemap-agent"), issueCertificates(t)
	f, right := startFleet(t, 1, container.Capacity255, certificates), tlsFlags(certificates)
	f.awaitNodes(t)
	for want, flags := range map[string][]string{
		"unknown authority":    right[:2],
		"not another.example":  append(slices.Clone(right), "--relay-name", "another.example"),
		"--relay-cert":         right[:4],
		"if it uses TLS, give": nil,
	} {
		agent := rig.Start(t, program, append([]string{"hubble", "--cilium-config", "none", "--to", rig.FreeAddress(t), "--dir", t.TempDir(), "--relay", f.Listen}, flags...)...)
		rig.Eventually(t, func() error { return rig.Unless(strings.Contains(agent.Output(), want), "want %q", want) })
		if kill(agent); strings.Contains(agent.Output(), "following Hubble Relay") {
			t.Errorf("Relay was followed with %q", flags)
		}
	}
}

func TestANodeWithASlowClockIsNamed(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, program: rig.Build(t, "agent", "leasemap-agent"), fleet: startFleet(t, 1, container.Capacity255, "")}
	s.args = []string{"hubble", "--cilium-config", "none", "--to", rig.FreeAddress(t), "--dir", t.TempDir(), "--relay", s.Listen}
	s.startAgent()
	rig.Eventually(t, func() error {
		s.connection(web, 0).open(time.Now().Add(-8 * time.Second))
		return rig.Unless(strings.Contains(s.agent.Output(), `may count twice","node":"node-0"`), "the agent has not found the clock")
	})
}
