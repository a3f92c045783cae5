package kube

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

const playDelay = 40 * time.Second

// A play shows objects to a source by hand, with no API server and on a clock of its own.
type play struct {
	*testing.T
	*rig.Recorder
	dir     string
	cluster string
	source  *Source
	objects map[types.UID]runtime.Object
	// version is the last that was given out, and shown the last that a snapshot has had.
	version, shown int
	// now is when objects arrive.
	now time.Time
	// lag is how far what the source knows is behind what it has seen.
	lag time.Duration
	// looks takes the time of each snapshot, and idle says that the source waits for one.
	looks chan time.Time
	idle  chan struct{}
	stop  func()
}

func at(seconds float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func stamp(seconds float64) metav1.Time { return metav1.NewTime(at(seconds).Truncate(time.Second)) }

func newPlay(t *testing.T) *play {
	p := &play{T: t, Recorder: rig.NewRecorder(t), dir: t.TempDir(), objects: map[types.UID]runtime.Object{}}
	p.start()
	t.Cleanup(func() { p.stop() })
	return p
}

// start starts a source that has listed the objects.
func (p *play) start() {
	log := slog.New(slog.DiscardHandler)
	source, err := New(&rest.Config{Host: "unused.invalid"}, "app", log)
	rig.Check(p.T, err)
	source.now = func() time.Time { return p.now }
	if p.source != nil {
		source.pods.known = p.source.pods.known // A real source recalls that before it lists.
	}
	listAs(p, source.pods, &corev1.Pod{})
	listAs(p, source.nodes, &corev1.Node{})
	listAs(p, source.services, &corev1.Service{})
	listAs(p, source.endpoints, &discoveryv1.EndpointSlice{})
	source.endpoints.known, source.pods.known = time.Unix(1, 0), time.Unix(1, 0) // They date edits, and so go by the play's clock.
	listAs(p, source.ciliumNodes, nil)
	for _, m := range source.controllers {
		listAs(p, m, nil)
	}
	p.source, p.looks, p.idle = source, make(chan time.Time), make(chan struct{})
	ctx, cancel := context.WithCancel(context.Background())
	cfg, done := ledger.Config{Source: "test", Dir: p.dir, Delay: playDelay, Client: p.Client, Log: log}, make(chan error)
	cfg.Recall, cfg.Cluster, source.cluster = source.recall, p.cluster, p.cluster
	go func() {
		done <- ledger.Run(ctx, cfg, func() (ledger.Snapshot, error) {
			if ctx.Err() != nil {
				return ledger.Snapshot{}, ctx.Err()
			}
			p.idle <- struct{}{}
			select {
			case now := <-p.looks:
				s, err := source.snapshot()
				s.Known, s.Taken = now.Add(-p.lag), now
				return s, err
			case <-ctx.Done():
				return ledger.Snapshot{}, ctx.Err()
			}
		})
	}()
	<-p.idle
	p.stop = func() {
		cancel()
		rig.Check(p.T, <-done)
	}
}

func listAs[T any](p *play, m *mirror[T], kind runtime.Object) {
	list := &metav1.List{ListMeta: metav1.ListMeta{ResourceVersion: fmt.Sprint(p.version)}}
	if p.shown > 0 {
		m.cursor = fmt.Sprint(p.shown)
	}
	for _, uid := range slices.Sorted(maps.Keys(p.objects)) {
		if o := p.objects[uid]; fmt.Sprintf("%T", o) == fmt.Sprintf("%T", kind) {
			list.Items = append(list.Items, runtime.RawExtension{Object: o})
		}
	}
	m.list = func(context.Context, metav1.ListOptions) (runtime.Object, error) { return list, nil }
	rig.Check(p.T, m.relist(p.Context()))
	m.objects = maps.Collect(maps.All(m.objects))
	m.known = time.Now().Add(time.Hour) // No controller is on its way.
}

func (p *play) tell(kind watch.EventType, o runtime.Object) {
	event := watch.Event{Type: kind, Object: o}
	switch o.(type) {
	case *corev1.Pod:
		p.source.pods.apply(event)
	case *corev1.Node:
		p.source.nodes.apply(event)
	case *corev1.Service:
		p.source.services.apply(event)
	case *discoveryv1.EndpointSlice:
		p.source.endpoints.apply(event)
	default:
		p.source.controllers[0].apply(event)
	}
}

func (p *play) put(objects ...runtime.Object) {
	for _, o := range objects {
		o = o.DeepCopyObject()
		p.version++
		o.(metav1.Object).SetResourceVersion(fmt.Sprint(p.version))
		p.objects[o.(metav1.Object).GetUID()] = o
		p.tell(watch.Modified, o)
	}
}

func (p *play) remove(name string) {
	p.tell(watch.Deleted, p.objects[types.UID(name)])
	delete(p.objects, types.UID(name))
}

// see puts some objects, and has the source take a snapshot at a time and send it.
func (p *play) see(seconds float64, objects ...runtime.Object) {
	p.now = at(seconds)
	p.put(objects...)
	p.shown = p.version
	p.looks <- at(seconds)
	<-p.idle
	p.source.endpoints.known, p.source.pods.known = at(seconds), at(seconds)
}

func (p *play) want(address, service string, seconds ...float64) {
	p.Helper()
	for _, n := range seconds {
		if got := strings.TrimPrefix(p.Owner(address, at(n)).Service, "ns/"); got != service {
			p.Errorf("at %v s, %s belongs to %s, want %s", n, address, got, service)
		}
	}
}

func (p *play) wantRoute(service string, port uint16, backend string, seconds ...float64) {
	p.Helper()
	for _, n := range seconds {
		if got := strings.TrimPrefix(p.Route(service, port, at(n)).Backend, "ns/"); got != backend {
			p.Errorf("at %v s, %s:%d leads to %q, want %q", n, service, port, got, backend)
		}
	}
}

func metaOf(name string) metav1.ObjectMeta {
	return metav1.ObjectMeta{Name: name, Namespace: "ns", UID: types.UID(name), ManagedFields: []metav1.ManagedFieldsEntry{{Manager: "maker"}}}
}

// podOf returns a pod of the service that its name has before any dash, on a node of its own name. The
// first container is its main one, and any other an init container.
func podOf(name, address string, containers ...corev1.ContainerStatus) *corev1.Pod {
	p := &corev1.Pod{ObjectMeta: metaOf(name), Spec: corev1.PodSpec{NodeName: name, RestartPolicy: corev1.RestartPolicyAlways}}
	app, _, _ := strings.Cut(name, "-")
	p.Labels, p.Status.StartTime = map[string]string{"app": app}, new(stamp(-1000))
	if address != "" {
		p.Status.PodIPs = []corev1.PodIP{{IP: address}}
	}
	if len(containers) > 0 {
		p.Status.ContainerStatuses, p.Status.InitContainerStatuses = containers[:1], containers[1:]
	}
	return p
}

func runs(from float64) corev1.ContainerStatus {
	return corev1.ContainerStatus{State: corev1.ContainerState{Running: &corev1.ContainerStateRunning{StartedAt: stamp(from)}}}
}

func ran(from, until float64) corev1.ContainerStatus {
	return corev1.ContainerStatus{State: corev1.ContainerState{Terminated: &corev1.ContainerStateTerminated{StartedAt: stamp(from), FinishedAt: stamp(until)}}}
}

// again returns c as the run that followed another.
func again(before, c corev1.ContainerStatus) corev1.ContainerStatus {
	c.LastTerminationState, c.RestartCount = before.State, before.RestartCount+1
	return c
}

func succeeded(p *corev1.Pod) *corev1.Pod {
	p.Status.Phase = corev1.PodSucceeded
	return p
}

func withoutSandbox(p *corev1.Pod) *corev1.Pod {
	p.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReadyToStartContainers, Status: corev1.ConditionFalse}}
	return p
}

func routing(routes string, p *corev1.Pod) *corev1.Pod {
	p.Annotations = map[string]string{roleAnnotation: "gateway", routesAnnotation: routes}
	return p
}

func nodeOf(name string, ready corev1.ConditionStatus) *corev1.Node {
	return &corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: name, UID: types.UID("node-" + name), ManagedFields: metaOf(name).ManagedFields}, Status: corev1.NodeStatus{
		Conditions: []corev1.NodeCondition{{Type: corev1.NodeReady, Status: ready}},
	}}
}

func serviceOf(name, address, app string, ports ...corev1.ServicePort) *corev1.Service {
	return &corev1.Service{ObjectMeta: metaOf(name), Spec: corev1.ServiceSpec{ClusterIPs: []string{address}, Selector: map[string]string{"app": app}, Ports: ports}}
}

// followReplicaSets has the objects that are only metadata taken for ReplicaSets.
func (p *play) followReplicaSets() {
	p.source.controllers[0].reduce = func(o runtime.Object) *controller {
		return reduceController(schema.GroupKind{Group: "apps", Kind: "ReplicaSet"}, o.(metav1.Object))
	}
}
