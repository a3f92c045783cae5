package deploytest

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"syscall"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

const nameLabel = "app.kubernetes.io/name"

// podKubelets stand in for the machines. They start and stop pods, and report each probe's
// result at once, without its period or thresholds.
type podKubelets struct {
	*containers
	// sources says to run the sources' pods too, and not only the nodes and the guards.
	sources bool
	// running has each pod that has a process, by name.
	running map[string]runningPod
	// broken pods are not started. The status of one that is lost is not reported either.
	broken, lost map[string]bool
	// stopped lists the nodes that Kubernetes took down. Unless outage is set, that
	// fails the test if another node is not in service.
	stopped []string
	outage  bool
}

type runningPod struct {
	*rig.Process
	uid types.UID
}

// sync does what the kubelets would do once, and returns the pods.
func (k *podKubelets) sync() []corev1.Pod {
	list, err := k.api.CoreV1().Pods("").List(k.t.Context(), metav1.ListOptions{})
	rig.Check(k.t, err)
	for i := range list.Items {
		if err := k.syncPod(&list.Items[i]); !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
			rig.Check(k.t, err)
		}
	}
	k.route(list.Items)
	return list.Items
}

func (k *podKubelets) syncPod(p *corev1.Pod) error {
	isNode, runs := p.Labels[nameLabel] == "leasemap", k.running[p.Name].uid == p.UID
	isJob := p.Spec.RestartPolicy != corev1.RestartPolicyAlways
	switch {
	case p.DeletionTimestamp != nil:
		if runs && isNode {
			k.checkSpare(p.Name)
		}
		if runs {
			k.end(p.Name, syscall.SIGTERM)
		}
		return k.api.CoreV1().Pods(p.Namespace).Delete(k.t.Context(), p.Name, metav1.DeleteOptions{
			GracePeriodSeconds: new(int64(0)), Preconditions: metav1.NewUIDPreconditions(string(p.UID)),
		})
	case p.Spec.NodeName == "", k.lost[p.Name], !k.sources && !isNode && p.Labels[nameLabel] != "leasemap-guard" && !isJob:
		return nil
	case !runs && !k.broken[p.Name]:
		for _, c := range p.Spec.InitContainers {
			rig.Eventually(k.t, func() error { return k.start(p, c).Wait() }) // Its role may be too new to count.
		}
		k.running[p.Name] = runningPod{k.start(p, p.Spec.Containers[0]), p.UID}
	}
	if isJob {
		return k.reportJob(p)
	}
	return k.report(p)
}

// reportJob waits for a Job's program to succeed, once it has said something. Init says nothing while it needs the kubelets.
func (k *podKubelets) reportJob(p *corev1.Pod) error {
	job := k.running[p.Name]
	if p.Status.Phase == corev1.PodSucceeded || job.Output() == "" {
		return nil
	}
	p.Status.Phase = corev1.PodSucceeded
	_, err := k.api.CoreV1().Pods(p.Namespace).UpdateStatus(k.t.Context(), p, metav1.UpdateOptions{})
	if err == nil {
		rig.Check(k.t, job.Wait())
	}
	return err
}

// checkSpare notes that Kubernetes takes a node down, and fails the test if another is not in service.
func (k *podKubelets) checkSpare(node string) {
	for _, other := range founders {
		if !k.outage && other != node && (k.lost[other] || !k.answers(other, "https://"+k.machine(other).address+":7400/readyz")) {
			k.t.Fatalf("%s is taken down while %s is down or catching up", node, other)
		}
	}
	k.stopped = append(k.stopped, node)
}

func (k *podKubelets) end(pod string, signal syscall.Signal) {
	_ = k.running[pod].Stop(signal)
	delete(k.running, pod)
}

func (k *podKubelets) report(p *corev1.Pod) error {
	c := p.Spec.Containers[0]
	ready := k.passes(p, c.ReadinessProbe)
	started := ready || c.StartupProbe != nil && k.passes(p, c.StartupProbe)
	if was := p.Status.ContainerStatuses; len(was) > 0 && was[0].Ready == ready && *was[0].Started == started {
		return nil
	}
	condition := corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionFalse, LastTransitionTime: metav1.Now()}
	if ready {
		condition.Status = corev1.ConditionTrue
	}
	p.Status.Phase, p.Status.Conditions = corev1.PodRunning, []corev1.PodCondition{condition}
	p.Status.ContainerStatuses = []corev1.ContainerStatus{{Name: c.Name, Ready: ready, Started: &started}}
	_, err := k.api.CoreV1().Pods(p.Namespace).UpdateStatus(k.t.Context(), p, metav1.UpdateOptions{})
	return err
}

func containerIsReady(p corev1.Pod) bool {
	return len(p.Status.ContainerStatuses) > 0 && p.Status.ContainerStatuses[0].Ready
}

func (k *podKubelets) passes(p *corev1.Pod, probe *corev1.Probe) bool {
	get, port := probe.HTTPGet, probe.HTTPGet.Port.IntVal
	for _, named := range p.Spec.Containers[0].Ports {
		if named.Name == get.Port.StrVal {
			port = named.ContainerPort
		}
	}
	return k.answers(p.Name, fmt.Sprintf("%s://%s:%d%s", strings.ToLower(string(get.Scheme)), cmp.Or(get.Host, k.machine(p.Name).address), port, get.Path))
}

// answers asks as a kubelet does, which checks no certificate.
func (k *podKubelets) answers(pod, url string) bool {
	response, err := clientOn(k.machine(pod).Machine, &tls.Config{InsecureSkipVerify: true}).Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
