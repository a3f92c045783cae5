package main

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A site is a real cluster, and a router whose probe feeds it. Static leases name
// checkout, which listens on 10.0.0.9:8080, and billing.
type site struct {
	*rig.Cluster
	t               *testing.T
	agent, probeDir string
	router, billing *rig.Machine
	probe           *rig.Process
	began           time.Time
}

func newSite(t *testing.T) *site {
	t.Parallel()
	s := &site{t: t, router: rig.NewRouter(t), probeDir: t.TempDir()}
	s.Cluster, s.agent = rig.StartCluster(t), rig.Build(t, "agent", "leasemap-agent")
	s.router.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	s.billing = s.router.Guest("10.0.0.5")
	file := filepath.Join(t.TempDir(), "machines")
	rig.Check(t, os.WriteFile(file, []byte("10.0.0.9 checkout\n10.0.0.5 billing\n"), 0o600))
	s.start("static", "--dir", t.TempDir(), file)
	s.startProbe()
	s.awaitSource("static")
	s.began = time.Now()
	return s
}

func (s *site) start(args ...string) *rig.Process {
	return rig.Start(s.t, s.agent, append(args, "--to", s.To())...)
}

func (s *site) startProbe(flags ...string) {
	s.probe = s.start(append([]string{"probe", "--source", "router", "--dir", s.probeDir, "--netns", s.router.Path}, flags...)...)
	s.awaitSource("router")
}

func (s *site) awaitSource(name string) { awaitProgress(s.t, s.Cluster, name) }

// awaitProgress waits until a source's progress passes the present. One that has ended does not
// count: its progress is at the end of a window, before any new run is watching.
func awaitProgress(t testing.TB, c *rig.Cluster, name string) {
	now := time.Now()
	rig.Eventually(t, func() error {
		answer, err := c.Sources(t.Context(), "", "", 0)
		return rig.Unless(slices.ContainsFunc(answer.Sources, func(source api.Source) bool {
			return source.Name == name && source.State != api.SourceEnded && source.Progress.After(now)
		}), "%s makes no progress: %v, %+v", name, err, answer)
	})
}

func TestLateLeaseMovesRealConnectionsToTheNewTenant(t *testing.T) {
	s := newSite(t)
	scheduler, address := s.NewLeaseSource("scheduler"), netip.MustParseAddr("10.0.0.7")
	cart := s.router.Guest("10.0.0.7")
	_, err := scheduler.Send(t.Context(), []api.Event{{Kind: api.Acquire, Time: time.Now(), Address: address, Workload: "cart-1", Service: "cart"}}, time.Now())
	rig.Check(t, err)
	cart.Call("10.96.0.1:80", 3)
	idle, err := cart.Dial("10.0.0.9:8080") // Its entry outlives cart.
	rig.Check(t, err)
	defer idle.Close()
	s.awaitSource("router")

	cart.Unplug()
	handover := time.Now()
	s.router.Guest("10.0.0.7").Call("10.0.0.9:8080", 5)
	rig.Eventually(t, func() error {
		answer, err := s.Edges(t.Context(), client.Query{From: s.began, Caller: "cart"})
		return rig.Unless(answer.Flows == 9 && answer.Edges[0].Provisional, "want all 9 flows charged to cart for now: %v, %+v", err, answer)
	})
	_, err = scheduler.Send(t.Context(), []api.Event{
		{Kind: api.Acquire, Time: handover, Address: address, Workload: "search-1", Service: "search"},
		{Kind: api.Release, Time: handover, Address: address, Workload: "cart-1"},
	}, time.Now().Add(30*time.Second))
	rig.Check(t, err)
	rig.WantEdges(t, s.Final(t, s.began), map[string]int64{"cart -> checkout": 4, "search -> checkout": 5})
}

func TestSpoolOutlastsAnOutageAndAKilledProbe(t *testing.T) {
	s := newSite(t)
	for _, node := range s.Nodes {
		_ = node.Stop(syscall.SIGKILL)
	}
	s.billing.Call("10.0.0.9:8080", 50)
	time.Sleep(10 * time.Second) // Flows reach the spool within a second or so.
	_ = s.probe.Stop(syscall.SIGKILL)
	missed := time.Now()
	s.billing.Call("10.0.0.9:8080", 7)
	time.Sleep(10 * time.Second) // The probe comes back in a later window.
	for i := range s.Nodes {
		s.StartNode(t, i)
	}
	s.startProbe()
	s.billing.Call("10.0.0.9:8080", 1)
	answer := s.Final(t, s.began)
	rig.WantEdges(t, answer, map[string]int64{"billing -> checkout": 51})
	wantLossNoticed(t, answer, missed)
}

func wantLossNoticed(t *testing.T, answer api.EdgesAnswer, missed time.Time) {
	t.Helper()
	for _, w := range answer.Windows {
		noticed := slices.ContainsFunc(w.Notices, func(n api.Warning) bool { return n.Code == "flows_lost" })
		if !missed.Before(w.Start) && missed.Before(w.End) && !noticed {
			t.Errorf("the window in which calls were missed has no notice: %+v", answer.Windows)
		}
	}
}

func TestCallsMissedByAStalledProbeHaveANoticeOnTheirOwnWindow(t *testing.T) {
	s := newSite(t)
	rig.Check(t, s.probe.Stop(syscall.SIGTERM))
	s.startProbe("--buffer", "8192")
	rig.Check(t, s.probe.Signal(syscall.SIGSTOP))
	time.Sleep(10 * time.Second) // The restart's own notice is on an earlier window.
	s.billing.Call("10.0.0.9:8080", 200)
	time.Sleep(10 * time.Second) // And so are the calls that found room.
	missed := time.Now()
	s.billing.Call("10.0.0.9:8080", 1)
	time.Sleep(time.Second) // The kernel has dropped its packets.
	rig.Check(t, s.probe.Signal(syscall.SIGCONT))
	wantLossNoticed(t, s.Final(t, s.began), missed)
}

func TestProbeNeedsOnlyItsManifestsPrivilegeAndLeavesRulesThatExpireWhenKilled(t *testing.T) {
	rig.Need(t, "setpriv")
	s := newSite(t)
	_ = s.probe.Stop(syscall.SIGKILL)
	if left := s.router.Nft("list set ip leasemap running"); !strings.Contains(left, "expires") {
		t.Errorf("it left\n%s", left)
	}
	s.router.Relay(s.Addresses...)
	s.router.Start("setpriv", "--bounding-set=-all,+net_admin", "--no-new-privs", s.agent, "probe", "--source", "router", "--dir", s.probeDir, "--to", s.To())
	s.awaitSource("router")
	s.billing.Call("10.96.0.1:80", 3)
	rig.WantEdges(t, s.Final(t, s.began), map[string]int64{"billing -> checkout": 3})
}

func TestDirectoryOfAnEarlierReleaseOpensWhole(t *testing.T) {
	earlier := os.Getenv("LEASEMAP_EARLIER_AGENT")
	if earlier == "" {
		t.Skip("set LEASEMAP_EARLIER_AGENT to an earlier release's leasemap-agent")
	}
	s, dir, router := newSite(t), t.TempDir(), rig.NewRouter(t)
	router.Guest("10.0.0.9").Serve("10.0.0.9:8080")
	caller := router.Guest("10.0.0.5")
	host, err := os.Hostname()
	rig.Check(t, err)
	old := rig.Start(t, earlier, "probe", "--dir", dir, "--netns", router.Path, "--to", s.To())
	rig.Eventually(t, func() error { _, err := os.Stat(filepath.Join(dir, spoolDir)); return err })
	suffix, err := nameSuffix(dir) // Releases before 0.3.0 have none.
	rig.Check(t, err)
	s.awaitSource("probe-" + host + suffix)
	for _, node := range s.Nodes {
		_ = node.Stop(syscall.SIGKILL)
	}
	caller.Call("10.96.0.1:80", 50)
	time.Sleep(5 * time.Second) // Flows reach the spool within a second or so.
	_ = old.Stop(syscall.SIGKILL)
	for i := range s.Nodes {
		s.StartNode(t, i)
	}
	s.start("probe", "--dir", dir, "--netns", router.Path)
	s.awaitSource("probe-" + host + suffix)
	caller.Call("10.96.0.1:80", 1)
	rig.WantEdges(t, s.Final(t, s.began), map[string]int64{"billing -> checkout": 51})
}

// callWhileNodesFail pauses and then kills each node in turn. A round should make about 20 calls.
func callWhileNodesFail(t *testing.T, c *rig.Cluster, round func()) {
	callFor := func(d time.Duration) {
		for end := time.Now().Add(d); time.Now().Before(end); {
			round()
			time.Sleep(20 * time.Millisecond) // At most 1,000 a second, which the source ports can bear.
		}
	}
	for i, node := range c.Nodes {
		rig.Check(t, node.Signal(syscall.SIGSTOP))
		callFor(2 * time.Second)
		rig.Check(t, node.Signal(syscall.SIGCONT))
		callFor(time.Second)
		_ = node.Stop(syscall.SIGKILL)
		callFor(2 * time.Second)
		c.StartNode(t, i)
		callFor(time.Second)
	}
}

func TestEachConnectionCountsOnceWhileNodesFail(t *testing.T) {
	s := newSite(t)
	var calls int64
	callWhileNodesFail(t, s.Cluster, func() {
		s.billing.Call("10.96.0.1:80", 20)
		calls += 20
	})
	t.Log(calls, "connections")
	rig.WantEdges(t, s.Final(t, s.began), map[string]int64{"billing -> checkout": calls})
}

func TestPodsNameRealConnections(t *testing.T) {
	s, k := newSite(t), rig.StartKubernetes(t)
	config, file := clientcmdapi.NewConfig(), filepath.Join(t.TempDir(), "kubeconfig")
	config.Clusters["k"] = &clientcmdapi.Cluster{Server: k.Agent.Host, CertificateAuthority: k.Agent.CAFile}
	config.AuthInfos["k"] = &clientcmdapi.AuthInfo{Token: k.Agent.BearerToken}
	config.Contexts["k"] = &clientcmdapi.Context{Cluster: "k", AuthInfo: "k"}
	rig.Check(t, clientcmd.WriteToFile(*config, file))
	s.start("kubernetes", "--source", "kubernetes", "--dir", t.TempDir(), "--kubeconfig", file, "--context", "k", "--delay", "5s")
	s.awaitSource("kubernetes")

	// The pod is older than the cluster's history, as some are when a map is first set up.
	pods := k.CoreV1().Pods("default")
	pod, err := pods.Create(t.Context(), &corev1.Pod{
		ObjectMeta: metav1.ObjectMeta{Name: "cart"}, Spec: corev1.PodSpec{Containers: []corev1.Container{{Name: "main", Image: "example"}}},
	}, metav1.CreateOptions{})
	rig.Check(t, err)
	pod.Status.PodIP, pod.Status.ContainerStatuses = "10.0.0.7", []corev1.ContainerStatus{{
		Name: "main", State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: metav1.NewTime(time.Now().AddDate(-1, 0, 0))}},
	}}
	_, err = pods.UpdateStatus(t.Context(), pod, metav1.UpdateOptions{})
	rig.Check(t, err)
	s.router.Guest("10.0.0.7").Call("10.96.0.1:80", 3)
	rig.WantEdges(t, s.Final(t, s.began), map[string]int64{"default/cart -> checkout": 3})
}
