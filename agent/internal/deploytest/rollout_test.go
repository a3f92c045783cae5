package deploytest

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// A rollout is the manifests under Kubernetes' own controllers.
type rollout struct {
	kubelets
	api        *rig.Kubernetes
	kubeconfig string
}

func newRollout(t *testing.T) *rollout {
	rig.Need(t, "kube-controller-manager", "kubectl")
	k := rig.StartKubernetes(t)
	r := &rollout{api: k, kubeconfig: k.AdminKubeconfig(t), kubelets: kubelets{
		Cluster: rig.StartCluster(t), t: t, pods: k.CoreV1().Pods("leasemap"), guard: rig.FreeAddress(t),
		running: map[int]types.UID{}, broken: map[int]bool{}, lost: map[int]bool{},
	}}
	rig.Start(t, rig.Build(t, "agent", "leasemap-agent"), "guard", "--to", r.To(), "--listen", r.guard)
	rig.Start(t, "kube-controller-manager", "--kubeconfig", r.kubeconfig, "--leader-elect=false", "--secure-port", "0",
		"--controllers", "statefulset,deployment,replicaset,disruption")
	r.awaitHealthy(5)
	return r
}

// await keeps the kubelets going until try returns nil.
func (r *rollout) await(try func() error) {
	r.t.Helper()
	rig.Eventually(r.t, func() error {
		r.sync()
		return try()
	})
}

// awaitHealthy waits until the budget counts so many of its five pods as ready.
func (r *rollout) awaitHealthy(pods int32) {
	r.t.Helper()
	r.await(func() error {
		budget, err := r.api.PolicyV1().PodDisruptionBudgets("leasemap").Get(r.t.Context(), "leasemap", metav1.GetOptions{})
		rig.Check(r.t, err)
		return rig.Unless(budget.Status.CurrentHealthy == pods && budget.Status.ExpectedPods == 5, "the budget is %+v", budget.Status)
	})
}

// awaitProblem waits until the cluster's status has a problem.
func (r *rollout) awaitProblem(problem string) {
	r.t.Helper()
	r.await(func() error {
		status, err := r.Status(r.t.Context())
		return cmp.Or(err, rig.Unless(slices.Contains(status.Problems, problem), "the problems are %q", status.Problems))
	})
}

// wantDrain checks whether a drain could take a pod.
func (r *rollout) wantDrain(pod string, allowed bool) {
	r.t.Helper()
	err := r.pods.EvictV1(r.t.Context(), &policyv1.Eviction{
		ObjectMeta: metav1.ObjectMeta{Name: pod}, DeleteOptions: &metav1.DeleteOptions{DryRun: []string{metav1.DryRunAll}},
	})
	if allowed && err != nil || !allowed && !apierrors.IsTooManyRequests(err) {
		r.t.Fatalf("evicting %s gives %v", pod, err)
	}
}

func (r *rollout) awaitOutput(p *rig.Process, text string) {
	r.t.Helper()
	r.await(func() error {
		return rig.Unless(strings.Contains(p.Output(), text), "%q is not in: %s", text, p.Output())
	})
}

func TestNoRolloutOrDrainTakesASecondNodeDown(t *testing.T) {
	t.Parallel()
	r := newRollout(t)
	r.wantDrain("leasemap-2", true)
	began, stopLoad := time.Now(), startLoad(t, r.Cluster)

	// A machine hangs, and Kubernetes goes on calling its pod ready. Only the guards know.
	r.lost[0] = true
	rig.Check(t, r.Nodes[0].Signal(syscall.SIGSTOP))
	r.awaitProblem("node node-0 is not answering") // Until then, an election may make the guards unready for only a moment.
	r.awaitHealthy(3)
	r.wantDrain("leasemap-2", false)
	for _, p := range r.sync() {
		if strings.HasPrefix(p.Name, "leasemap-guard") {
			r.wantDrain(p.Name, true)
		}
	}
	rig.Run(t, "kubectl", "--kubeconfig", r.kubeconfig, "--namespace", "leasemap", "rollout", "restart", "statefulset/leasemap")
	roll := rig.Start(t, "env", "KUBECONFIG="+r.kubeconfig, rig.Repo("deploy/roll"))
	r.awaitOutput(roll, "Waiting")

	// Its pod is seen to be down, and the one that replaces it does not start either.
	r.end(0, syscall.SIGKILL)
	r.lost[0], r.broken[0] = false, true
	r.awaitOutput(roll, "Replacing leasemap-0.\nWaiting")
	r.awaitHealthy(2)
	r.wantDrain("leasemap-1", false)
	r.wantDrain("leasemap-2", false)
	if len(r.stopped) > 0 {
		t.Fatalf("the nodes %v were stopped", r.stopped)
	}

	r.broken[0] = false
	r.awaitOutput(roll, "Every node is up to date")
	if slices.Sort(r.stopped); fmt.Sprint(r.stopped) != "[1 2]" {
		t.Errorf("the nodes %v were stopped, want the other two once each", r.stopped)
	}
	r.awaitHealthy(5)
	want := stopLoad()
	rig.WantEdges(t, r.Final(t, began), want)
}

// startLoad sends flows between two services. Its stop returns the edges that they make.
func startLoad(t *testing.T, c *rig.Cluster) (stop func() map[string]int64) {
	const flowsPerTick, tick = 100, 20 * time.Millisecond
	cart, checkout := netip.MustParseAddrPort("10.0.0.7:40000"), netip.MustParseAddrPort("10.0.0.9:8080")
	scheduler := c.NewLeaseSource("scheduler")
	_, err := scheduler.Send(t.Context(), []api.Event{
		{Kind: api.Acquire, Time: time.Now(), Address: cart.Addr(), Workload: "cart", Service: "cart"},
		{Kind: api.Acquire, Time: time.Now(), Address: checkout.Addr(), Workload: "checkout", Service: "checkout"},
	}, time.Now())
	rig.Check(t, err)
	probe, err := c.NewProbe(client.ProbeConfig{Source: "probe", BatchDelay: 5 * tick})
	rig.Check(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var (
		sending errgroup.Group
		sent    int64
	)
	sending.Go(func() error {
		for ; wait.For(ctx, tick); sent += flowsPerTick {
			if err := probe.Add(t.Context(), slices.Repeat([]api.Flow{{Time: time.Now(), Src: cart, Dst: checkout}}, flowsPerTick)...); err != nil {
				return err
			}
		}
		return nil
	})
	return func() map[string]int64 {
		cancel()
		rig.Check(t, sending.Wait())
		// Both sources promise to send nothing more in the last window.
		end := time.Now().Add(20 * time.Second)
		probe.Advance(end)
		rig.Check(t, probe.Close(t.Context()))
		_, err := scheduler.Send(t.Context(), nil, end)
		rig.Check(t, err)
		return map[string]int64{"cart -> checkout": sent}
	}
}

func TestManifestsApplyOverThoseOfEarlierReleases(t *testing.T) {
	t.Parallel()
	rig.Need(t, "kubectl")
	k := rig.StartKubernetes(t)
	sets := k.AppsV1().StatefulSets("leasemap")
	// They named no strategy, so the API server filled one in.
	_, err := sets.Patch(t.Context(), "leasemap", types.MergePatchType, []byte(`{"spec": {"replicas": 0, "updateStrategy": null}}`), metav1.PatchOptions{})
	rig.Check(t, err)
	rig.Run(t, "kubectl", "--kubeconfig", k.AdminKubeconfig(t), "apply", "--filename", rig.Repo("deploy/kubernetes"))
	set, err := sets.Get(t.Context(), "leasemap", metav1.GetOptions{})
	rig.Check(t, err)
	if set.Spec.UpdateStrategy.Type != "OnDelete" || *set.Spec.Replicas != 3 {
		t.Errorf("the StatefulSet has %d replicas and the strategy %v", *set.Spec.Replicas, set.Spec.UpdateStrategy)
	}
}
