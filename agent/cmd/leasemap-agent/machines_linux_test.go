package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	fleetSweep = 3 * time.Second
	// These are Services' addresses. The second has no ready pod.
	checkoutService = "10.96.0.11:80"
	emptyService    = "10.96.0.12:80"
	// searchNodePort is on b, as search is.
	searchNodePort = "192.168.0.2:30080"
	// probedRanges has the two machines and their pods.
	probedRanges = "--probed=192.168.0.0/29,10.244.0.0/16,10.0.0.0/24"

	// Each probed machine has a network plugin's rules, and either kube-proxy or plainProxy.
	masquerade = `table ip plugin {
		chain postrouting { type nat hook postrouting priority 100; ip saddr 10.244.0.0/16 ip daddr != 10.244.0.0/16 masquerade; }
	}`
	plainProxy = `table ip proxy {
		chain services { ip daddr 10.96.0.11 tcp dport 80 dnat to 10.244.2.9:8080; }
		chain prerouting { type nat hook prerouting priority -100; jump services; }
		chain output { type nat hook output priority -100; jump services; }
	}`
	// publishedPorts are b's. The last is refused.
	publishedPorts = `table ip published { chain prerouting {
		type nat hook prerouting priority -100
		ip daddr 192.168.0.2 meta l4proto { tcp, udp } th dport { 8080, 30080, 31080 } dnat to 10.244.2.9:8080
		ip daddr 192.168.0.2 tcp dport 30081 dnat to 10.244.2.9:81
	}; }`
	dropAll = `table ip firewall { chain input { type filter hook input priority 0; policy drop; }; }`
)

// A fleet has two probed machines with pods on a bridge, and a third with no probe, on one
// network. No kernel setting that bears on the probe is changed. It keeps the map that its
// programs' calls should give.
type fleet struct {
	*rig.Cluster
	t            *testing.T
	agent        string
	lan          rig.Bridge
	a, b         *host
	legacy       *workload
	cart, web    *workload // On a, and on b.
	checkout     *workload // On b.
	probeFlags   []string
	began        time.Time
	want, failed map[string]int64

	mu        sync.Mutex
	scheduler *client.LeaseSource
}

type host struct {
	*workload
	pods      rig.Bridge
	name, dir string
	probe     *rig.Process
}

type workload struct {
	*rig.Machine
	service, id string
	address     netip.Addr
}

func newFleet(t *testing.T) *fleet {
	f := newUnprobedFleet(t)
	f.a.Nft(plainProxy)
	f.b.Nft(plainProxy)
	f.begin(probedRanges)
	return f
}

func (f *fleet) begin(probeFlags ...string) {
	f.probeFlags = probeFlags
	f.startProbes(f.a, f.b)
	f.began = time.Now()
}

func newUnprobedFleet(t *testing.T) *fleet {
	t.Parallel()
	lan := rig.NewMachine(t).Bridge("192.168.0.254/24")
	f := &fleet{t: t, lan: lan, Cluster: rig.StartCluster(t), agent: rig.Build(t, "agent", "leasemap-agent"), want: map[string]int64{}, failed: map[string]int64{}}
	f.scheduler = f.NewLeaseSource("scheduler")
	newHost := func(name, address, pods string) *host {
		h := &host{workload: f.place(lan, "node:"+name, address), name: name, dir: t.TempDir()}
		h.pods = h.Bridge(pods)
		h.Nft(masquerade)
		return h
	}
	f.a, f.b = newHost("a", "192.168.0.1", "10.244.1.1/24"), newHost("b", "192.168.0.2", "10.244.2.1/24")
	f.legacy = f.place(lan, "legacy", "192.168.0.9")
	f.a.Run("ip route add 10.244.2.0/24 via 192.168.0.2")
	f.b.Run("ip route add 10.244.1.0/24 via 192.168.0.1")
	f.legacy.Run("ip route add 10.244.2.0/24 via 192.168.0.2")
	f.cart, f.web = f.place(f.a.pods, "cart", "10.244.1.7"), f.place(f.b.pods, "web", "10.244.2.7")
	f.checkout = f.place(f.b.pods, "checkout", "10.244.2.9")
	f.checkout.Serve("10.244.2.9:8080")

	var heartbeats sync.WaitGroup
	t.Cleanup(heartbeats.Wait)
	heartbeats.Go(func() {
		for wait.For(t.Context(), time.Second) {
			_ = f.send() // Another follows.
		}
	})
	return f
}

// addDocker gives a machine Docker's default bridge, and returns a container on it. It also
// returns a caller behind legacy, with no probe, whose address is in that bridge's range.
func (f *fleet) addDocker(h *host) (container, stranger *workload) {
	h.Nft(`table ip docker { chain postrouting { type nat hook postrouting priority 100; ip saddr 172.17.0.0/16 masquerade; }; }`)
	f.b.Run("ip route add 172.17.5.0/24 via 192.168.0.9")
	return f.place(h.Bridge("172.17.0.1/16"), "builder", "172.17.0.2"), f.place(f.legacy.Bridge("172.17.5.1/24"), "stranger", "172.17.5.5")
}

// send gives events the present time, and states the scheduler's progress.
func (f *fleet) send(events ...api.Event) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	for i := range events {
		events[i].Time = now
	}
	_, err := f.scheduler.Send(f.t.Context(), events, now)
	return err
}

func (f *fleet) place(on rig.Bridge, service, address string) *workload {
	w := &workload{Machine: on.Join(address), service: service, id: rand.Text(), address: netip.MustParseAddr(address)}
	rig.Check(f.t, f.send(api.Event{Kind: api.Acquire, Address: w.address, Workload: w.id, Service: service}))
	return w
}

// remove takes a workload away, with no word to those that it is connected to.
func (f *fleet) remove(w *workload) {
	w.Unplug()
	rig.Check(f.t, f.send(api.Event{Kind: api.Release, Address: w.address, Workload: w.id}))
}

func (f *fleet) startProbes(hosts ...*host) {
	for _, h := range hosts {
		h.probe = rig.Start(f.t, f.agent, append([]string{
			"probe", "--source", h.name, "--dir", h.dir, "--netns", h.Path, "--sweep", fleetSweep.String(), "--to", f.To(),
		}, f.probeFlags...)...)
	}
	for _, h := range hosts {
		awaitProgress(f.t, f.Cluster, h.name)
	}
}

func (f *fleet) awaitState(h *host, state api.SourceState) {
	rig.Eventually(f.t, func() error {
		answer, err := f.Sources(f.t.Context(), api.FlowSource, state, 0)
		return rig.Unless(slices.ContainsFunc(answer.Sources, func(s api.Source) bool { return s.Name == h.name }), "%s is not %s: %v", h.name, state, err)
	})
}

func (f *fleet) call(from *workload, address, callee string, times int) {
	f.t.Helper()
	from.Call(address, times)
	f.want[from.service+" -> "+callee] += int64(times)
}

func (f *fleet) fail(from *workload, address, callee string) {
	f.t.Helper()
	from.Set("ipv4/tcp_syn_retries", "1")
	if _, err := from.Dial(address); err == nil {
		f.t.Fatalf("%s reached %s", from.service, address)
	}
	f.expect(from.service+" -> "+callee, 1, 1)
}

func (f *fleet) expect(edge string, flows, failed int64) {
	if f.want[edge] += flows; failed > 0 {
		f.failed[edge] += failed
	}
}

// A pooled connection counts as it opens, and once in each sweep in which it is used.
type pooled struct {
	net.Conn
	edge string
}

func (f *fleet) pool(from *workload, address, callee string) pooled {
	conn, err := from.Dial(address)
	rig.Check(f.t, err)
	f.t.Cleanup(func() { conn.Close() })
	p := pooled{conn, from.service + " -> " + callee}
	f.want[p.edge]++
	return p
}

func (f *fleet) useInNextSweep(pool ...pooled) {
	time.Sleep(fleetSweep + time.Second)
	for _, p := range pool {
		rig.Echo(f.t, p)
		f.want[p.edge]++
	}
}

// wantMap compares the final map with what the programs did.
func (f *fleet) wantMap() api.EdgesAnswer {
	f.t.Helper()
	answer := f.Final(f.t, f.began)
	rig.WantEdges(f.t, answer, f.want)
	failed := map[string]int64{}
	for _, e := range answer.Edges {
		if e.Failed > 0 {
			failed[e.Caller+" -> "+e.Callee] = e.Failed
		}
	}
	if !maps.Equal(failed, f.failed) {
		f.t.Errorf("got the failed flows %v, want %v", failed, f.failed)
	}
	return answer
}

func TestMapEqualsWhatTheFleetDid(t *testing.T) {
	t.Parallel()
	k := startServices(t)
	for _, mode := range []string{"iptables", "nftables"} {
		t.Run(mode, func(t *testing.T) {
			f := newUnprobedFleet(t)
			startKubeProxy(t, k, mode, f.a, f.b)
			f.playADay()
		})
	}
}

func (f *fleet) playADay() {
	t := f.t
	// This client's entries are older than the probes. They alone get a longer life than the kernel's
	// 30 s, which a busy machine can spend before the stream's next datagram.
	keepUDPEntries := func(seconds string) {
		f.a.Set("netfilter/nf_conntrack_udp_timeout", seconds)
		f.b.Set("netfilter/nf_conntrack_udp_timeout", seconds)
	}
	metrics := f.place(f.b.pods, "metrics", "10.244.2.4").Sink("10.244.2.4:8125")
	keepUDPEntries("300")
	stream := f.cart.Datagram(metricsService)
	rig.Check(t, metrics.SetReadDeadline(time.Now().Add(time.Minute)))
	_, streamer, err := metrics.ReadFrom(make([]byte, 1))
	rig.Check(t, err)
	keepUDPEntries("30")
	builder, stranger := f.addDocker(f.a)
	f.begin(probedRanges)

	db, search := f.place(f.b.pods, "db", "10.244.2.5"), f.place(f.b.pods, "search", "10.244.2.6")
	f.place(f.b.pods, "dns", "10.244.2.3").ServeUDP("10.244.2.3:53")
	db.ServeWithKeepalives("10.244.2.5:5432")
	search.Serve("10.244.2.6:8080")
	f.b.Serve("192.168.0.2:9100")
	f.legacy.Serve("192.168.0.9:443")
	f.place(f.b.pods, "walled", "10.244.2.8").Nft(dropAll)
	rig.Check(t, f.send(api.Event{Kind: api.Acquire, Address: netip.MustParseAddr("10.96.0.12"), Workload: "svc", Service: "empty"}))
	unready := []api.Event{{Kind: api.Unready, Service: "empty"}}
	rig.Check(t, f.send(unready...))

	// Equal callers: across machines, within one, from a machine itself, and with no probe.
	f.call(f.cart, checkoutService, "checkout", 20)
	f.call(f.web, checkoutService, "checkout", 20)
	f.call(f.a.workload, checkoutService, "checkout", 20)
	f.call(f.legacy, "10.244.2.9:8080", "checkout", 20)
	f.call(builder, checkoutService, "checkout", 8)
	f.call(stranger, "10.244.2.9:8080", "checkout", 9)

	// Masqueraded: to a probed machine, and to one with no probe.
	f.call(f.cart, "192.168.0.2:9100", "node:b", 5)
	f.call(f.cart, "192.168.0.9:443", "legacy", 7)

	// To a node port: the backend's machine's, the caller's own, and one that leads back to another machine.
	f.call(f.cart, searchNodePort, "search", 6)
	f.call(f.a.workload, searchNodePort, "search", 2)
	f.call(f.legacy, searchNodePort, "search", 6)
	f.call(f.cart, "192.168.0.1:30080", "search", 3)
	f.call(f.web, searchNodePort, "search", 4)
	f.call(f.web, "192.168.0.1:30080", "search", 5)
	// From one machine's Docker container to another's, by a port that Docker publishes.
	f.place(f.b.Bridge("172.18.0.1/16"), "registry", "172.18.0.2").Serve("172.18.0.2:5000")
	f.b.Nft(`table ip published { chain prerouting { type nat hook prerouting priority -100; ip daddr 192.168.0.2 tcp dport 5000 dnat to 172.18.0.2:5000; }; }`)
	f.call(builder, "192.168.0.2:5000", "registry", 4)
	// Ports in that range that are not forwarded.
	search.Serve("10.244.2.6:30001")
	f.legacy.Serve("192.168.0.9:31001")
	f.call(f.cart, "10.244.2.6:30001", "search", 2)
	f.call(f.cart, "192.168.0.9:31001", "legacy", 2)
	f.fail(f.cart, "192.168.0.2:30002", "node:b")
	f.fail(f.cart, "10.244.2.8:30002", "walled")

	// Refused, dropped, and rejected for want of a pod.
	for _, caller := range []*workload{f.cart, f.web} {
		f.fail(caller, "10.244.2.9:81", "checkout")
		f.fail(caller, "10.244.2.8:80", "walled")
		f.fail(caller, emptyService, "empty")
		for range 60 {
			caller.Datagram(emptyService)
		}
		f.expect(caller.service+" -> empty", 60, 60)
		caller.Query(dnsService)
		f.expect(caller.service+" -> dns", 1, 0)
		caller.Query("10.244.2.8:53")
		f.expect(caller.service+" -> walled", 1, 1)
	}

	// A job's address goes straight to the next tenant.
	job := f.place(f.a.pods, "job", "10.244.1.20")
	f.call(job, checkoutService, "checkout", 2)
	f.remove(job)
	f.call(f.place(f.a.pods, "report", "10.244.1.20"), "10.244.2.6:8080", "search", 3)

	// db goes on sending keepalives to a caller that vanished, and whose successor says nothing.
	worker := f.place(f.a.pods, "worker", "10.244.1.21")
	f.pool(worker, "10.244.2.5:5432", "db")
	f.remove(worker)
	f.place(f.a.pods, "billing", "10.244.1.21").Nft(dropAll)

	// web goes on writing to a callee that vanished.
	cache := f.place(f.a.pods, "cache", "10.244.1.22")
	cache.Serve("10.244.1.22:6379")
	stale := f.pool(f.web, "10.244.1.22:6379", "cache")
	f.remove(cache)
	f.place(f.a.pods, "mailer", "10.244.1.22").Nft(dropAll)

	f.pool(f.cart, checkoutService, "checkout") // It stays idle.
	pool := []pooled{
		f.pool(f.cart, checkoutService, "checkout"), f.pool(f.web, checkoutService, "checkout"),
		f.pool(f.legacy, "10.244.2.9:8080", "checkout"), f.pool(f.legacy, searchNodePort, "search"), f.pool(f.cart, searchNodePort, "search"),
	}
	// The server speaks first, as one that pushes to its subscribers does.
	round := func() {
		f.useInNextSweep(pool...)
		_, errStale := stale.Write([]byte{1})
		_, errPush := metrics.WriteTo([]byte{1}, streamer)
		_, errStream := stream.Write([]byte{1})
		rig.Check(t, errors.Join(errStale, errPush, errStream))
		f.expect("cart -> metrics", 1, 0)
	}
	round()
	round()
	f.wantPossible(f.wantMap())
	wantNoNotice(t, f.wantMap())

	// Each probe restarts in turn, while the other's machine goes on calling.
	var (
		missed     []time.Time
		unfollowed time.Time
	)
	for h, caller := range map[*host]*workload{f.a: f.web, f.b: f.cart} {
		rig.Check(t, h.probe.Stop(syscall.SIGTERM))
		f.call(caller, checkoutService, "checkout", 3)
		f.call(caller, "192.168.0.2:9100", "node:b", 3)
		// Only a's probe could say who makes these, and only b's where they lead.
		missed = append(missed, time.Now())
		if f.cart.Call(searchNodePort, 3); h == f.b {
			unfollowed = missed[len(missed)-1]
			f.expect("cart -> node:b", 3, 0)
		}
		f.startProbes(h)
		f.call(f.cart, searchNodePort, "search", 3)
	}
	// The stream's entries may have expired by now.
	_, err = stream.Write([]byte{1})
	rig.Check(t, err)
	f.expect("cart -> metrics", 1, 0)
	round()
	final := f.wantMap()
	for _, at := range missed {
		wantLossNoticed(t, final, at)
	}
	wantBlind(t, final, unfollowed, "") // A window gives only one of its reasons.

	answer, err := f.Edges(t.Context(), client.Query{From: f.began, Callee: "empty"})
	if err != nil || !answer.UnreadySince.Equal(unready[0].Time) {
		t.Errorf("got %v and no ready pods since %v, want %v", err, answer.UnreadySince, unready[0].Time)
	}
}

func TestCallsAcrossMachinesCountOnceWhileNodesFail(t *testing.T) {
	f := newFleet(t)
	f.b.Serve("192.168.0.2:9100")
	f.b.Nft(publishedPorts)
	// Each job has a route of its own.
	const jobs = 50
	f.b.Run("ip route add 10.0.0.0/24 via 192.168.0.1")
	for i := range byte(jobs) {
		rig.Check(t, f.send(api.Event{Kind: api.Acquire, Address: netip.AddrFrom4([4]byte{10, 0, 0, 1 + i}), Workload: rand.Text(), Service: "job"}))
	}
	started, lastStart := 0, time.Time{}
	callWhileNodesFail(t, f.Cluster, func() {
		if started < jobs && time.Since(lastStart) > 500*time.Millisecond {
			started, lastStart = started+1, time.Now()
			f.call(&workload{Machine: f.a.Guest(fmt.Sprint("10.0.0.", started)), service: "job"}, checkoutService, "checkout", 1)
		}
		f.call(f.cart, checkoutService, "checkout", 5)
		f.call(f.cart, "192.168.0.2:9100", "node:b", 5)
		f.call(f.cart, "192.168.0.2:8080", "checkout", 5)
		f.call(f.web, checkoutService, "checkout", 5)
		f.call(f.legacy, "10.244.2.9:8080", "checkout", 5)
	})
	t.Log(f.want)
	f.wantMap()
}

// wantBlind looks for a notice on the window of a time.
func wantBlind(t *testing.T, answer api.EdgesAnswer, at time.Time, words string) {
	t.Helper()
	if !slices.ContainsFunc(answer.Windows, func(w api.Window) bool {
		return !at.Before(w.Start) && at.Before(w.End) && slices.ContainsFunc(w.Notices, func(n api.Warning) bool {
			return n.Code == "probe_blind" && strings.Contains(n.Message, words)
		})
	}) {
		t.Errorf("the window of %v has no notice that says %q: %+v", at, words, answer.Windows)
	}
}

// wantAudited looks for an audit's notices in the first final answer.
func (f *fleet) wantAudited(at time.Time, words string) {
	f.t.Helper()
	answer := f.Final(f.t, f.began)
	wantBlind(f.t, answer, at, words)
	wantLossNoticed(f.t, answer, at)
}

// wantPossible compares the pairs that only witnesses show, in all the time that is final.
func (f *fleet) wantPossible(final api.EdgesAnswer, want ...string) {
	f.t.Helper()
	var got []string
	for _, p := range final.PossibleCallers {
		got = append(got, p.Caller+" -> "+p.Callee)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		f.t.Errorf("got the possible callers %q, want %q", got, want)
	}
}

func TestCallsOfAMachineWhoseProbeHasEndedAreNoticedAndNotMisdrawn(t *testing.T) {
	f := newFleet(t)
	f.b.Serve("192.168.0.2:9100")
	f.call(f.cart, checkoutService, "checkout", 3)
	rig.Check(t, f.a.probe.Stop(syscall.SIGTERM))
	f.awaitState(f.a, api.SourceEnded)
	missed := time.Now()
	f.cart.Call("192.168.0.2:9100", 1) // To b, this is from a itself.
	f.wantPossible(f.wantMap(), "node:a -> node:b")
	f.wantAudited(missed, "192.168.0.1")

	missed = time.Now()
	f.cart.Call(checkoutService, 4)
	f.startProbes(f.a)
	f.call(f.cart, checkoutService, "checkout", 5)
	wantLossNoticed(t, f.wantMap(), missed)
}

func TestCallerWithNoProbeInsideTheRangesIsNamed(t *testing.T) {
	f := newUnprobedFleet(t)
	builder, stranger := f.addDocker(f.a)
	f.begin("--unprobed=192.168.0.9")
	f.call(builder, "10.244.2.9:8080", "checkout", 2)
	f.call(f.cart, "10.244.2.9:8080", "checkout", 3)
	f.call(f.legacy, "10.244.2.9:8080", "checkout", 4)
	missed := time.Now()
	stranger.Call("10.244.2.9:8080", 1)
	f.wantPossible(f.wantMap(), "stranger -> checkout")
	f.wantAudited(missed, "172.17.5.5")
}

func wantNoNotice(t *testing.T, answer api.EdgesAnswer) {
	t.Helper()
	for _, w := range answer.Windows {
		if len(w.Notices) > 0 {
			t.Errorf("nothing was missed, and yet %+v", w)
		}
	}
}

func TestCallToAnotherMachinesPublishedPortIsOneEdge(t *testing.T) {
	f := newFleet(t)
	f.checkout.Sink("10.244.2.9:8080")
	f.b.Nft(publishedPorts)
	f.a.Nft("insert rule ip plugin postrouting tcp dport 31080 accept")
	f.call(f.cart, "192.168.0.2:8080", "checkout", 2)
	f.call(f.cart, "192.168.0.2:31080", "checkout", 3) // It is not masqueraded.
	f.fail(f.cart, "192.168.0.2:30081", "checkout")
	f.cart.Datagram("192.168.0.2:30080")
	f.expect("cart -> checkout", 1, 0)

	// A server with no probe, inside --probed, that listens on a node port's number.
	f.place(f.lan, "archive", "192.168.0.5").Serve("192.168.0.5:30080")
	f.call(f.cart, "192.168.0.5:30080", "archive", 4)

	// b's probe sees this handshake succeed, and a's never sees the answer.
	f.b.Nft(`table ip lossy { chain postrouting { type filter hook postrouting priority 300; tcp sport 30080 drop; }; }`)
	f.fail(f.cart, "192.168.0.2:30080", "checkout")
	f.wantPossible(f.wantMap())
	wantNoNotice(t, f.wantMap())
}

func TestMachinesThatHoldCallsToEachOtherDoNotWaitForEachOther(t *testing.T) {
	f := newFleet(t)
	f.a.Serve("192.168.0.1:9100")
	f.b.Serve("192.168.0.2:9100")
	began := time.Now()
	for range 30 {
		f.call(f.cart, "192.168.0.2:9100", "node:b", 1)
		f.call(f.web, "192.168.0.1:9100", "node:a", 1)
	}
	rig.Eventually(t, func() error {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began})
		return rig.Unless(answer.Flows == 60, "%v, %+v", err, answer.Edges)
	})
	if waited := time.Since(began); waited >= time.Minute {
		t.Errorf("the calls came after %v, when the probes had given up", waited)
	}
	wantNoNotice(t, f.wantMap())
}

func TestPublishedPortIsFollowedThroughChangesAndRestarts(t *testing.T) {
	f := newFleet(t)
	f.b.Nft(publishedPorts)
	f.call(f.cart, "192.168.0.2:8080", "checkout", 2)
	// The port goes to another container, and the first one's address to a new tenant.
	time.Sleep(2 * time.Second)
	f.place(f.b.pods, "search", "10.244.2.6").Serve("10.244.2.6:8080")
	f.b.Nft("insert rule ip published prerouting tcp dport 8080 dnat to 10.244.2.6:8080")
	f.remove(f.checkout)
	f.place(f.b.pods, "mailer", "10.244.2.9")
	f.call(f.cart, "192.168.0.2:8080", "search", 3)
	// a's probe asks only after b's next run has described its machine.
	time.Sleep(time.Second)
	rig.Check(t, f.a.probe.Signal(syscall.SIGSTOP))
	rig.Check(t, f.b.probe.Stop(syscall.SIGTERM))
	f.startProbes(f.b)
	rig.Check(t, f.a.probe.Signal(syscall.SIGCONT))
	f.wantMap()

	f.call(f.cart, "192.168.0.2:8080", "search", 4)
	rig.Check(t, f.a.probe.Stop(syscall.SIGTERM))
	f.wantMap()
}

func TestPortThatBeginsToBeForwardedIsNoticedAndThenFollowed(t *testing.T) {
	f := newFleet(t)
	f.call(f.cart, checkoutService, "checkout", 1) // So a's probe knows that nobody forwards 8080.
	f.wantMap()
	f.b.Nft(publishedPorts)
	f.a.Nft("insert rule ip plugin postrouting tcp dport 8080 accept") // A masqueraded call would wait even so.
	called := time.Now()
	f.call(f.cart, "192.168.0.2:8080", "node:b", 2)
	rig.Eventually(t, func() error {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began})
		return rig.Unless(slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool { return w.Code == "probe_blind" }), "%v, %+v", err, answer.Warnings)
	})
	f.call(f.cart, "192.168.0.2:8080", "checkout", 3)
	wantLossNoticed(t, f.wantMap(), called)
}

func TestProbedMachineOutsideTheRangesIsNamed(t *testing.T) {
	f := newUnprobedFleet(t)
	f.begin("--probed=192.168.0.0/29")
	called := time.Now()
	f.cart.Call("10.244.2.9:8080", 1)
	f.wantAudited(called, "10.244.1.7 count twice")
}

func TestProbeWhoseMachineIsGoneIsAwaitedUntilItIsRetired(t *testing.T) {
	f := newFleet(t)
	_ = f.a.probe.Stop(syscall.SIGKILL)
	f.remove(f.a.workload)
	f.call(f.web, checkoutService, "checkout", 1)
	time.Sleep(35 * time.Second) // Release 0.4.0 retired it after 25 s.
	if retired, err := f.Sources(t.Context(), api.FlowSource, api.SourceRetired, 0); err != nil || len(retired.Sources) != 0 {
		t.Errorf("a probe that may only be cut off was retired: %v, %+v", err, retired)
	}
	rig.Check(t, f.ChangeSource(t.Context(), api.SourceChange{Name: f.a.name, Kind: api.FlowSource, Action: api.Retire}))
	f.awaitState(f.a, api.SourceRetired)
	f.wantMap()
}

func TestBlindProbeShowsInAnswers(t *testing.T) {
	f := newFleet(t)
	f.b.Set("bridge/bridge-nf-call-iptables", "0")
	f.call(f.web, "10.244.2.9:8080", "checkout", 2)
	rig.Eventually(t, func() error {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began, Callee: "checkout"})
		return rig.Unless(slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool { return w.Code == "probe_blind" }), "%v, %+v", err, answer.Warnings)
	})
	f.wantMap()
}
