package kube

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// The annotations of a middlebox's pods.
const (
	roleAnnotation   = "leasemap/role"
	routesAnnotation = "leasemap/routes"
)

// A pod is what matters here of a Pod.
type pod struct {
	uid             types.UID
	namespace, name string
	labels          map[string]string
	controller      *metav1.OwnerReference
	role            api.Role
	routes          map[uint16]ledger.Backend
	hostNetwork     bool
	addresses       []netip.Addr
	// from and until are as in a ledger.Holder. A pod may have finished at no known time.
	from, until time.Time
	finished    bool
	// seen is when this version of it arrived.
	seen time.Time
}

func (s *Source) reducePod(o runtime.Object) *pod {
	object := o.(*corev1.Pod)
	p := &pod{
		uid: object.UID, namespace: object.Namespace, name: object.Name, labels: object.Labels,
		controller: metav1.GetControllerOf(object), hostNetwork: object.Spec.HostNetwork, seen: time.Now(),
	}
	containers := slices.Concat(object.Status.InitContainerStatuses, object.Status.ContainerStatuses)
	p.from = heldFrom(containers)
	if p.finished = hasFinished(object, containers); p.finished {
		p.until = heldUntil(object, containers)
	}
	if p.finished || !lostSandbox(object) {
		for _, ip := range object.Status.PodIPs {
			p.addresses = appendAddress(p.addresses, ip.IP)
		}
	}
	s.readAnnotations(p, object.Annotations)
	return p
}

// heldFrom returns a time from which the pod surely had its addresses: a container
// starts only once its sandbox has them. The pod's own startTime is from before that.
func heldFrom(containers []corev1.ContainerStatus) time.Time {
	// After a restart, a container that has exited may have run in another sandbox.
	restarted := slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool { return c.RestartCount > 0 })
	var first time.Time
	for _, c := range containers {
		var started time.Time
		if c.State.Running != nil {
			started = c.State.Running.StartedAt.Time
		} else if c.State.Terminated != nil && !restarted {
			started = c.State.Terminated.StartedAt.Time
		}
		// A container that failed to start is given the Unix epoch.
		if started.Unix() > 0 && (first.IsZero() || started.Before(first)) {
			first = started
		}
	}
	if first.IsZero() {
		return first
	}
	return first.Add(time.Second) // The API drops the fraction of a second.
}

// hasFinished reports whether the pod will run nothing more, so that its addresses
// may go to another. A terminating pod has not finished while a container runs.
func hasFinished(p *corev1.Pod, containers []corev1.ContainerStatus) bool {
	if p.Status.Phase == corev1.PodSucceeded || p.Status.Phase == corev1.PodFailed {
		return true
	}
	if slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool { return c.State.Running != nil }) {
		return false
	}
	mayRun := func(c corev1.ContainerStatus) bool {
		exit, policy := c.State.Terminated, p.Spec.RestartPolicy
		return exit == nil || policy == corev1.RestartPolicyAlways || policy == corev1.RestartPolicyOnFailure && exit.ExitCode != 0
	}
	return p.DeletionTimestamp != nil || len(p.Status.ContainerStatuses) > 0 && !slices.ContainsFunc(p.Status.ContainerStatuses, mayRun)
}

// heldUntil returns the last time at which a finished pod surely had its addresses,
// or zero. The sandbox is torn down only after the last container has exited.
func heldUntil(p *corev1.Pod, containers []corev1.ContainerStatus) time.Time {
	var last time.Time
	for _, c := range containers {
		if exit := c.State.Terminated; exit != nil && exit.FinishedAt.Unix() > max(last.Unix(), 0) {
			last = exit.FinishedAt.Time
		}
	}
	// A pod in a crash loop keeps its sandbox until it is deleted, long after the last exit.
	crashed := slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool { return c.RestartCount > 0 })
	if crashed && p.DeletionTimestamp != nil && p.DeletionGracePeriodSeconds != nil && p.Spec.RestartPolicy == corev1.RestartPolicyAlways {
		if asked := p.DeletionTimestamp.Add(-time.Duration(*p.DeletionGracePeriodSeconds) * time.Second); asked.After(last) {
			return asked
		}
	}
	return last
}

// lostSandbox reports whether the pod has no network, as after its node's reboot.
// Its status still shows the old addresses.
func lostSandbox(p *corev1.Pod) bool {
	return slices.ContainsFunc(p.Status.Conditions, func(c corev1.PodCondition) bool {
		return c.Type == corev1.PodReadyToStartContainers && c.Status == corev1.ConditionFalse
	})
}

// readAnnotations sets the role and routes. It logs and leaves out what is malformed.
func (s *Source) readAnnotations(p *pod, annotations map[string]string) {
	complain := func(problem any) {
		s.log.Warn("ignoring an annotation", "pod", p.namespace+"/"+p.name, "reason", problem)
	}
	switch p.role = api.Role(annotations[roleAnnotation]); p.role {
	case api.RoleProxy, api.RoleGateway:
	default:
		if p.role != "" && p.role != api.RoleService {
			complain(roleAnnotation + " is not service, proxy or gateway")
		} else if annotations[routesAnnotation] != "" {
			complain(routesAnnotation + " needs the role proxy or gateway")
		}
		p.role = api.RoleService
		return
	}
	p.routes = map[uint16]ledger.Backend{}
	for text := range strings.FieldsSeq(strings.ReplaceAll(annotations[routesAnnotation], ",", " ")) {
		port, backend, err := ledger.ParseRoute(text)
		if _, twice := p.routes[port]; err != nil || twice {
			complain(routesAnnotation + ": " + text + " repeats a port, or is not PORT=BACKEND or PORT=BACKEND:PORT")
			p.routes = nil
			return
		}
		if !strings.Contains(backend.Service, "/") {
			backend.Service = p.namespace + "/" + backend.Service
		}
		p.routes[port] = backend
	}
}

// appendAddress leaves out repeats and what is not an address, such as "None".
func appendAddress(addresses []netip.Addr, text string) []netip.Addr {
	a, err := netip.ParseAddr(text)
	if a = a.Unmap(); err != nil || a.Zone() != "" || slices.Contains(addresses, a) {
		return addresses
	}
	return append(addresses, a)
}
