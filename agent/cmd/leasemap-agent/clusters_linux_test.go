package main

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A region is a Kubernetes cluster whose one node has the pod range 10.0.0.0/24.
type region struct {
	*rig.Kubernetes
	name string
	// calls is how many its pod at 10.0.0.7 makes to the one at 10.0.0.9.
	calls int
}

func newRegion(t *testing.T, name string, calls int, pods map[string]string) region {
	r := region{rig.StartKubernetes(t), name, calls}
	node := &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: "worker"}, Spec: corev1.NodeSpec{PodCIDR: "10.0.0.0/24"}}
	_, err := r.CoreV1().Nodes().Create(t.Context(), node, metav1.CreateOptions{})
	rig.Check(t, err)
	for pod, address := range pods {
		r.RunPod(t, pod, address, time.Now().Add(-time.Duration(calls)*time.Minute))
	}
	return r
}

func TestTwoClustersWithOnePodRange(t *testing.T) {
	t.Parallel()
	regions := []region{
		newRegion(t, "east", 3, map[string]string{"cart": "10.0.0.7", "search": "10.0.0.8", "checkout": "10.0.0.9"}),
		newRegion(t, "west", 5, map[string]string{"billing": "10.0.0.7", "idle": "10.0.0.8", "ledger": "10.0.0.9"}),
	}
	var cases sync.WaitGroup
	cases.Go(func() {
		t.Run("with their names set", func(t *testing.T) {
			_, answer := callInEach(t, regions, func(r region) []string { return []string{"--cluster", r.name, "--local", "10.0.0.0/24,10.96.0.0/16"} })
			rig.WantEdges(t, answer, map[string]int64{"default/cart -> default/checkout": 3, "default/billing -> default/ledger": 5})
			if message := warningOf(answer, "conflicting_leases"); message != "" {
				t.Errorf("the answer warns: %s", message)
			}
		})
	})
	cases.Go(func() {
		t.Run("with no settings", func(t *testing.T) {
			in, answer := callInEach(t, regions, func(region) []string { return nil })
			rig.WantEdges(t, answer, map[string]int64{api.Unattributed + " -> " + api.Unattributed: 8})
			message := warningOf(answer, "conflicting_leases")
			for _, want := range append(in.awaitProgress(api.LeaseSource, 2), "--cluster", "--local") {
				if !strings.Contains(message, want) {
					t.Errorf("the warning lacks %s: %+v", want, answer.Warnings)
				}
			}
			rig.Check(t, regions[1].CoreV1().Pods("default").Delete(t.Context(), "idle", *metav1.NewDeleteOptions(0)))
			in.awaitProgress(api.LeaseSource, 2)
			in.wantOwner("", "10.0.0.8", time.Now(), "default/search")
		})
	})
	cases.Wait()
}

// callInEach gives each region a lease source and a probed machine, and returns the
// final answer about their calls.
func callInEach(t *testing.T, regions []region, flags func(region) []string) (*installation, api.EdgesAnswer) {
	in := install(t)
	var callers []*rig.Machine
	for _, r := range regions {
		node := rig.NewRouter(t)
		node.Set("netfilter/nf_conntrack_timestamp", "1")
		node.Guest("10.0.0.9").Serve("10.0.0.9:8080")
		callers = append(callers, node.Guest("10.0.0.7"))
		in.start("kubernetes", t.TempDir(), append(flags(r), "--kubeconfig", r.Kubeconfig(t), "--delay", "2s")...)
		in.start("probe", t.TempDir(), append(flags(r), "--node", "worker", "--netns", node.Path)...)
	}
	in.awaitProgress(api.LeaseSource, len(regions))
	in.awaitProgress(api.FlowSource, len(regions))
	began := time.Now()
	for i, r := range regions {
		callers[i].Call("10.96.0.1:80", r.calls)
	}
	return in, in.Final(t, began)
}

func TestAnswersNamePodsAndFollowReadinessAndADeletedNode(t *testing.T) {
	t.Parallel()
	in, r := install(t), newRegion(t, "east", 1, map[string]string{"cart": "10.0.0.7", "checkout": "10.0.0.9"})
	setReady := func(status corev1.ConditionStatus, since time.Time) {
		patch := `{"status": {"conditions": [{"type": "Ready", "status": "` + string(status) + `", "lastTransitionTime": "` + since.Format(time.RFC3339) + `"}]}}`
		_, err := r.CoreV1().Pods("default").Patch(t.Context(), "checkout", types.MergePatchType, []byte(patch), metav1.PatchOptions{}, "status")
		rig.Check(t, err)
	}
	setReady(corev1.ConditionTrue, time.Now())
	node := rig.NewMachine(t)
	pods := node.Bridge("10.0.0.1/24")
	cart := pods.Join("10.0.0.7")
	pods.Join("10.0.0.9").Serve("10.0.0.9:8080")
	settings := []string{"--cluster", "east", "--local", "10.0.0.0/24"}
	in.start("kubernetes", t.TempDir(), append(settings, "--kubeconfig", r.Kubeconfig(t), "--delay", "2s")...)
	probe := in.start("probe", t.TempDir(), append(settings, "--node", "worker", "--netns", node.Path)...)
	// Windows close only while some probe reports.
	in.start("probe", t.TempDir(), append(settings, "--node", "spare", "--netns", rig.NewRouter(t).Path)...)
	in.awaitProgress(api.LeaseSource, 1)
	in.awaitProgress(api.FlowSource, 2)

	began := time.Now()
	cart.Call("10.0.0.9:8080", 2)
	node.Call("10.0.0.9:8080", 1)
	rig.WantEdges(t, in.Final(t, began), map[string]int64{"default/cart -> default/checkout": 2, "node:worker -> default/checkout": 1})
	explained, err := in.Explain(t.Context(), client.Query{From: began, Caller: "default/cart", Callee: "default/checkout"})
	if err != nil || len(explained.Samples) == 0 || explained.Samples[0].SrcHolder.Name != "cart" || explained.Samples[0].DstHolder.Node != "worker" {
		t.Errorf("explain lacks the pods' names and nodes: %v, %+v", err, explained.Samples)
	}

	unreadySince := func() time.Time {
		answer, err := in.Edges(t.Context(), client.Query{From: began, Callee: "default/checkout"})
		rig.Check(t, err)
		return answer.UnreadySince
	}
	if since := unreadySince(); !since.IsZero() {
		t.Errorf("checkout is ready, but is said not to be since %v", since)
	}
	failed := time.Now().Truncate(time.Second)
	setReady(corev1.ConditionFalse, failed)
	in.awaitProgress(api.LeaseSource, 1)
	if since := unreadySince(); since.Before(failed) || since.After(time.Now()) {
		t.Errorf("checkout has had no ready pods since %v, not %v", failed, since)
	}

	// The machine is taken away, and its probe gets no chance to say so.
	_ = probe.Stop(syscall.SIGKILL)
	rig.Check(t, r.CoreV1().Nodes().Delete(t.Context(), "worker", metav1.DeleteOptions{}))
	gone := time.Now()
	time.Sleep(35 * time.Second) // Release 0.4.0 retired it after 25 s.
	in.awaitProgress(api.LeaseSource, 1)
	if retired, err := in.Sources(t.Context(), api.FlowSource, api.SourceRetired, 0); err != nil || len(retired.Sources) != 0 {
		t.Errorf("a probe that may only be cut off was retired: %v, %+v", err, retired)
	}
	rig.Check(t, in.ChangeSource(t.Context(), api.SourceChange{Name: "probe-east-worker", Kind: api.FlowSource, Action: api.Retire}))
	in.Final(t, gone)
}
