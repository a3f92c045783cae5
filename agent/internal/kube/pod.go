package kube

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"
	"unique"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The annotations of a middlebox's pods, and the one that lists a pod's networks.
const (
	roleAnnotation     = "leasemap/role"
	routesAnnotation   = "leasemap/routes"
	networksAnnotation = "k8s.v1.cni.cncf.io/network-status"
)

// A pod is what matters here of a Pod. There may be 150,000, so it is kept small.
type pod struct {
	// Holder's Service, zone, Kept, Unsure, Unreachable, Wait and Deleted are set by each snapshot. Nothing else changes.
	ledger.Holder
	namespace string
	// place holds the one copy of its namespace and node that pods share.
	place [2]unique.Handle[string]
	// labelled is the value of the label that names services.
	labelled unique.Handle[string]
	labels   []label
	// version is that of Tags, which only a snapshot may read, as it writes the zone there.
	version    unique.Handle[string]
	controller unique.Handle[reference]
	ports      unique.Handle[containerPort]
	// probe is the one that the pod runs, or nil.
	probe *api.ExpectedProbe
	// seen is when this version of it arrived, and relabelled a time by which it last got a new label.
	seen, relabelled hop.Time
	// dropped has the labels that it has lost, and when. It lost the last of them at droppedAt.
	dropped   map[label]hop.Time
	droppedAt hop.Time
	// attached is true if it has addresses, be they its node's.
	attached        bool
	finished, ready bool
	// terminal is true in a phase that no pod leaves.
	terminal bool
	// generated is true if its name was made up for it, as a controller has it done.
	generated bool
	// hostNetwork is true if it uses its node's addresses.
	hostNetwork bool
	// unstarted is true if no status has shown an address or a run.
	unstarted bool
	// exited is true if it has finished, and each of its containers has a dated exit.
	exited bool
}

func (s *Source) reducePod(o runtime.Object) *pod {
	object := o.(*corev1.Pod)
	namespace, node := unique.Make(object.Namespace), unique.Make(object.Spec.NodeName)
	p := &pod{
		Holder:    ledger.Holder{Workload: string(object.UID), Name: object.Name, Node: node.Value(), Member: true, Created: created(object)},
		namespace: namespace.Value(), place: [2]unique.Handle[string]{namespace, node},
		labelled: unique.Make(object.Labels[s.serviceLabel]), labels: labelsOf(object.Namespace, object.Labels),
		controller: controllerOf(object), seen: hop.At(s.now()), generated: object.GenerateName != "",
		ports: portsOf(object), hostNetwork: object.Spec.HostNetwork,
	}
	containers := slices.Concat(object.Status.InitContainerStatuses, object.Status.ContainerStatuses)
	p.finished, p.Started = hasFinished(object, containers), firstStart(containers)
	p.DeletionAsked, p.terminal = deletionAsked(object), isTerminal(object)
	p.readRuns(containers)
	if p.finished {
		p.Finished = cmp.Or(max(p.LastRun.Until, p.Started), p.Created)
		p.exited = hasExited(object, containers)
		p.Undated = !p.exited || mayCrashLoop(object, containers) && p.LastRun.Until < p.DeletionAsked
		if p.Started == 0 {
			p.Started = p.LastRun.From // The last run was in the last sandbox.
		}
	}
	if object.Status.StartTime != nil && slices.ContainsFunc(containers, hasRestarted) {
		p.Earliest = hop.At(object.Status.StartTime.Time) // A status has no times for the earlier runs.
	}
	// After its node's reboot a pod has no sandbox, and still shows the old addresses.
	sandbox := condition(object, corev1.PodReadyToStartContainers)
	p.attached = len(object.Status.PodIPs) > 0 && (p.finished || sandbox.Status != corev1.ConditionFalse)
	if p.attached && sandbox.Status == corev1.ConditionTrue {
		p.Placed = hop.At(sandbox.LastTransitionTime.Time)
	}
	if p.attached && !object.Spec.HostNetwork {
		p.Addresses = addressesOf(object)
	}
	if object.Spec.NodeName != "" && !object.Spec.HostNetwork {
		p.Unseen = ledger.Span{From: p.Created, Until: min(p.seen, endedBy(object)).Add(ledger.KilledWithin)}
	}
	p.unstarted = len(object.Status.PodIPs) == 0 && p.Running == 0 && p.LastRun.Until == 0 && p.Earliest == 0
	p.readReadiness(object)
	p.Tags = s.LabelKeys.read(object.Labels)
	p.version = unique.Make(p.Tags.Value().Version)
	p.probe = s.expectedProbe(object)
	s.readAnnotations(p, object.Annotations)
	return p
}

// succeed has p keep the end of its earlier version, as a change to a pod that has ended is no sign of life.
func (p *pod) succeed(earlier *pod, watched bool) {
	p.noteEdits(earlier)
	p.FirstPlaced = watched && (earlier.unstarted || earlier.FirstPlaced && !addresses(p.Addresses).lacksAny(earlier.Addresses))
	// The kubelet's last delete moves the deadline to the present, so only an earlier version says when deletion began.
	if earlier.DeletionAsked != 0 && earlier.DeletionAsked < p.DeletionAsked {
		p.DeletionAsked = earlier.DeletionAsked
		p.Undated = p.Undated && (!p.exited || p.LastRun.Until < p.DeletionAsked)
	}
	if earlier.terminal && p.terminal {
		p.Unseen.Until = min(p.Unseen.Until, earlier.Unseen.Until)
	}
}

// loses reports whether p lacks an address or the probe of its earlier version.
func (p *pod) loses(earlier *pod) bool {
	return addresses(p.Addresses).lacksAny(earlier.Addresses) || earlier.probe != nil && (p.probe == nil || *p.probe != *earlier.probe)
}

// endedBy returns a time by which the pod's status had a final phase, or hop.Forever. A list
// shows pods that ended long ago, and the API server records when each status was last written.
func endedBy(p *corev1.Pod) hop.Time {
	written := lastWrite(p, "status")
	if written == 0 || !isTerminal(p) {
		return hop.Forever
	}
	return written.Add(ledger.Rounding)
}

func isTerminal(p *corev1.Pod) bool {
	return p.Status.Phase == corev1.PodSucceeded || p.Status.Phase == corev1.PodFailed
}

// condition returns the zero condition if the pod has none of that type.
func condition(p *corev1.Pod, kind corev1.PodConditionType) corev1.PodCondition {
	for _, c := range p.Status.Conditions {
		if c.Type == kind {
			return c
		}
	}
	return corev1.PodCondition{}
}

func addressesOf(p *corev1.Pod) (list addresses) {
	for _, ip := range p.Status.PodIPs {
		list.add(ledger.Assigned, ip.IP)
	}
	var networks []struct{ IPs []string }
	if text := p.Annotations[networksAnnotation]; text != "" && json.Unmarshal([]byte(text), &networks) == nil {
		for _, network := range networks {
			list.add(ledger.Presumed, network.IPs...)
		}
	}
	return list
}

func (p *pod) readReadiness(object *corev1.Pod) {
	ready := condition(object, corev1.PodReady)
	p.ready = ready.Status == corev1.ConditionTrue && object.DeletionTimestamp == nil && !p.finished
	switch {
	case p.finished || object.Spec.RestartPolicy != corev1.RestartPolicyAlways:
	case p.ready:
		p.Readiness = ledger.Ready
	case ready.Status == corev1.ConditionTrue:
		p.Readiness, p.ReadinessSince = ledger.Unready, deletionAsked(object)
	default:
		p.Readiness, p.ReadinessSince = ledger.Unready, hop.At(ready.LastTransitionTime.Time)
	}
}

// firstStart returns when a container first ran with the pod's present addresses, or 0.
// One starts only once its sandbox has them. The pod's own startTime is from before that.
func firstStart(containers []corev1.ContainerStatus) (first hop.Time) {
	// After a restart, a container that has exited may have run in another sandbox.
	restarted := slices.ContainsFunc(containers, hasRestarted)
	for _, c := range containers {
		var started hop.Time // A container that failed to start is given the Unix epoch too.
		if c.State.Running != nil {
			started = hop.At(c.State.Running.StartedAt.Time)
		} else if c.State.Terminated != nil && !restarted {
			started = hop.At(c.State.Terminated.StartedAt.Time)
		}
		if started != 0 && (first == 0 || started < first) {
			first = started
		}
	}
	return first
}

func hasRestarted(c corev1.ContainerStatus) bool { return c.RestartCount > 0 }

// readRuns sets the runs of containers that have ended, and the latest start of one that has not.
func (p *pod) readRuns(containers []corev1.ContainerStatus) {
	for _, c := range containers {
		if c.State.Running != nil {
			p.Running = max(p.Running, hop.At(c.State.Running.StartedAt.Time))
		}
		for _, run := range []*corev1.ContainerStateTerminated{c.State.Terminated, c.LastTerminationState.Terminated} {
			if run == nil {
				continue
			}
			other := ledger.Span{From: hop.At(run.StartedAt.Time), Until: hop.At(run.FinishedAt.Time)}
			if other.Until > p.LastRun.Until {
				p.LastRun, other = other, p.LastRun
			}
			if other.Until != 0 {
				p.OtherRuns = append(p.OtherRuns, other)
			}
		}
	}
}

// hasFinished reports whether the pod will run nothing more, so that its addresses may
// go to another. A terminating pod has not finished while a container runs. Whether one
// that has exited will restart is left to the kubelet, as the rules for that keep growing.
func hasFinished(p *corev1.Pod, containers []corev1.ContainerStatus) bool {
	if isTerminal(p) {
		return true
	}
	return p.DeletionTimestamp != nil && !slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool { return c.State.Running != nil })
}

// hasExited reports whether no container was last heard of running or waiting, or was lost.
func hasExited(p *corev1.Pod, containers []corev1.ContainerStatus) bool {
	return len(p.Status.ContainerStatuses) > 0 && !slices.ContainsFunc(containers, func(c corev1.ContainerStatus) bool {
		return c.State.Terminated == nil || hop.At(c.State.Terminated.FinishedAt.Time) == 0
	})
}

// mayCrashLoop reports whether the pod may have outlived its last exit, waiting for a restart until it was deleted.
func mayCrashLoop(p *corev1.Pod, containers []corev1.ContainerStatus) bool {
	return p.Spec.RestartPolicy != corev1.RestartPolicyNever && p.Status.Phase != corev1.PodSucceeded &&
		(p.Status.Phase != corev1.PodFailed || slices.ContainsFunc(containers, hasRestarted))
}

// deletionAsked returns when the pod's deletion began, or 0. Its deletionTimestamp is the deadline.
func deletionAsked(p *corev1.Pod) hop.Time {
	if p.DeletionTimestamp == nil || p.DeletionGracePeriodSeconds == nil {
		return 0
	}
	return hop.At(p.DeletionTimestamp.Add(-time.Duration(*p.DeletionGracePeriodSeconds) * time.Second))
}

// readAnnotations sets the role and routes. It logs and leaves out what is malformed.
func (s *Source) readAnnotations(p *pod, annotations map[string]string) {
	complain := func(problem any) {
		s.log.Warn("ignoring an annotation", "pod", p.namespace+"/"+p.Name, "reason", problem)
	}
	switch p.Role = api.Role(annotations[roleAnnotation]); p.Role {
	case api.RoleProxy, api.RoleGateway:
		if p.hostNetwork {
			complain(roleAnnotation + " needs a pod with addresses of its own, and this one uses its node's")
			p.Role = api.RoleService
			return
		}
	default:
		if p.Role != "" && p.Role != api.RoleService {
			complain(roleAnnotation + " is not service, proxy or gateway")
		} else if annotations[routesAnnotation] != "" {
			complain(routesAnnotation + " needs the role proxy or gateway")
		}
		p.Role = api.RoleService
		return
	}
	p.Routes = map[uint16]ledger.Backend{}
	for _, text := range ledger.Fields(annotations[routesAnnotation]) {
		port, backend, err := ledger.ParseRoute(text)
		if !strings.Contains(backend.Service, "/") {
			backend.Service = p.namespace + "/" + backend.Service
		}
		if _, twice := p.Routes[port]; err != nil || twice || !fitsName(backend.Service) {
			complain(routesAnnotation + ": " + text + " repeats a port, or is not PORT=BACKEND or PORT=BACKEND:PORT")
			p.Routes = nil
			return
		}
		p.Routes[port] = backend
	}
}
