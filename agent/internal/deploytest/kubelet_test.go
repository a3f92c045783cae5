package deploytest

import (
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// kubelets stand in for the scheduler and the machines. The StatefulSet's pods are the
// nodes of a real cluster, and one real guard answers for the guards' pods.
type kubelets struct {
	*rig.Cluster
	t     *testing.T
	pods  coreclient.PodInterface
	guard string
	// running gives the pod of each node that has a process.
	running map[int]types.UID
	// broken nodes are not started. The status of one that is lost is not reported either.
	broken, lost map[int]bool
	// stopped lists the nodes that Kubernetes took down.
	stopped []int
}

// sync does what the kubelets would do once, and returns the pods.
func (k *kubelets) sync() []corev1.Pod {
	list, err := k.pods.List(k.t.Context(), metav1.ListOptions{LabelSelector: "app.kubernetes.io/name in (leasemap, leasemap-guard)"})
	rig.Check(k.t, err)
	for _, p := range list.Items {
		if err := k.syncPod(&p); !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
			rig.Check(k.t, err)
		}
	}
	return list.Items
}

func (k *kubelets) syncPod(p *corev1.Pod) error {
	node, err := strconv.Atoi(strings.TrimPrefix(p.Name, "leasemap-"))
	isNode := err == nil
	switch {
	case p.Spec.NodeName == "":
		binding := &corev1.Binding{ObjectMeta: metav1.ObjectMeta{Name: p.Name}, Target: corev1.ObjectReference{Name: "machine"}}
		return k.pods.Bind(k.t.Context(), binding, metav1.CreateOptions{})
	case p.DeletionTimestamp != nil:
		if isNode && k.running[node] == p.UID {
			k.stop(node)
		}
		return k.pods.Delete(k.t.Context(), p.Name, *metav1.NewDeleteOptions(0))
	case !isNode:
		return k.report(p, k.guard)
	case k.lost[node]:
		return nil
	case k.running[node] == "" && !k.broken[node]:
		if k.Nodes[node] == nil {
			k.StartNode(k.t, node)
		}
		k.running[node] = p.UID
	}
	return k.report(p, k.Addresses[node])
}

// stop ends a node for Kubernetes, and fails the test if another is not in service.
func (k *kubelets) stop(node int) {
	for other, address := range k.Addresses {
		if other != node && (k.lost[other] || !answersReady(address)) {
			k.t.Fatalf("node %d is taken down while node %d is down or catching up", node, other)
		}
	}
	k.stopped = append(k.stopped, node)
	k.end(node, syscall.SIGTERM)
}

func (k *kubelets) end(node int, signal syscall.Signal) {
	_ = k.Nodes[node].Stop(signal)
	k.Nodes[node] = nil
	delete(k.running, node)
}

func (k *kubelets) report(p *corev1.Pod, address string) error {
	ready := answersReady(address)
	if p.Status.Phase == corev1.PodRunning && ready == isReady(*p) {
		return nil
	}
	condition := corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionFalse, LastTransitionTime: metav1.Now()}
	if ready {
		condition.Status = corev1.ConditionTrue
	}
	p.Status.Phase, p.Status.Conditions = corev1.PodRunning, []corev1.PodCondition{condition}
	_, err := k.pods.UpdateStatus(k.t.Context(), p, metav1.UpdateOptions{})
	return err
}

func isReady(p corev1.Pod) bool {
	return p.Status.Phase == corev1.PodRunning && p.Status.Conditions[0].Status == corev1.ConditionTrue
}

func answersReady(address string) bool {
	response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + address + "/readyz")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
