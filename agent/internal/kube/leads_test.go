package kube

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/leasemap/leasemap/api"
)

// wantBackends checks all that a virtual IP's port leads to at a time.
func (p *play) wantBackends(service string, port uint16, want string, seconds float64) {
	p.Helper()
	var got []string
	for _, c := range p.Routes(service, port, at(seconds)) {
		got = append(got, c.Backend)
	}
	if slices.Sort(got); strings.Join(slices.Compact(got), " ") != want {
		p.Errorf("at %v s, %s:%d leads to %q, want %q", seconds, service, port, got, want)
	}
}

func listening(p *corev1.Pod, ports ...corev1.ContainerPort) *corev1.Pod {
	p.Spec.Containers = []corev1.Container{{Ports: ports}}
	return p
}

func onHost(p *corev1.Pod) *corev1.Pod {
	p.Spec.HostNetwork = true
	return p
}

// listing returns a Service with no selector, and a slice with its endpoints.
func listing(namespace, name string, endpoints ...string) []runtime.Object {
	s := &corev1.Service{ObjectMeta: metaOf(name), Spec: corev1.ServiceSpec{Ports: []corev1.ServicePort{{Port: 80}, {Name: "metrics", Port: 9187}}}}
	s.Namespace, s.UID = namespace, types.UID(namespace+"/"+name)
	slice := &discoveryv1.EndpointSlice{ObjectMeta: s.ObjectMeta, Endpoints: []discoveryv1.Endpoint{{Addresses: endpoints}}, Ports: []discoveryv1.EndpointPort{{}}}
	slice.UID, slice.Labels = s.UID+"/slice", map[string]string{discoveryv1.LabelServiceName: name}
	return []runtime.Object{s, slice}
}

// newerThanPods dates a listing's slice. The pods of most tests have no date.
func newerThanPods(listing []runtime.Object) []runtime.Object {
	madeAt(-1000, listing[1].(*discoveryv1.EndpointSlice))
	return listing
}

func TestAServiceWithOnlyAnotherControllersEndpointsIsCountedElsewhere(t *testing.T) {
	p, objects := newPlay(t), listing("ns", "remote", one)
	objects[0].(*corev1.Service).Spec.Selector = map[string]string{"app": "none"}
	p.see(10, objects...)
	p.see(20, objects...)
	p.wantBackends("ns/remote.svc", api.SharedPort, api.Wildcard, 15)
}

func TestHostNetworkServiceLeadsToItsNodes(t *testing.T) {
	p := newPlay(t)
	p.see(10, onHost(podOf("agent-0", one, runs(0))), serviceOf("agent", two, "agent", corev1.ServicePort{Port: 80}),
		onHost(listening(podOf("exporter", one, runs(0)), corev1.ContainerPort{ContainerPort: 9100})),
		onHost(listening(routing("443=web", podOf("ingress", one, runs(0))), corev1.ContainerPort{ContainerPort: 443})),
		onHost(podOf("portless", one, runs(0))))
	p.wantBackends("ns/agent", api.SharedPort, "node:agent-0", 15)
	p.wantBackends("ns/exporter", api.SharedPort, "node:exporter", 15)
	p.wantBackends("ns/ingress", api.SharedPort, "node:ingress", 15)
	p.wantBackends("ns/portless", api.SharedPort, "node:portless", 15)
	p.wantBackends("ns/agent", 80, "", 15)
	for i := range maxNamedNodes {
		p.put(onHost(podOf(fmt.Sprint("agent-", i+1), one, runs(0))))
	}
	p.see(20)
	p.wantBackends("ns/agent", api.SharedPort, "node:*", 25)
}

func TestServiceLeadsToWhoeverHoldsItsEndpoints(t *testing.T) {
	p, node := newPlay(t), nodeOf("cp", corev1.ConditionTrue)
	node.Status.Addresses = []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: one}}
	ignored := listing("ns", "west", "172.20.0.8")
	ignored[0].(*corev1.Service).Annotations = map[string]string{endpointsAnnotation: "ignore"}
	p.put(slices.Concat(newerThanPods(listing("ns", "control", one, two, "172.20.0.9")), ignored)...)
	p.see(10, node, podOf("api", two, runs(0)))
	p.wantBackends("ns/control.svc", 80, "control.svc@172.20.0.9 ns/api", 15)
	p.wantBackends("ns/control.svc", 9187, "", 15)
	p.wantBackends("ns/control.svc", api.SharedPort, "node:cp", 15)
	p.wantBackends("ns/west.svc", api.SharedPort, "*", 15)
	p.want(one, "node:cp", 15)
	p.want("172.20.0.9", "control.svc@172.20.0.9", 15)
}

func TestHostThatServicesShareHasOneName(t *testing.T) {
	const host = "172.20.0.9"
	p := newPlay(t)
	p.see(10, listing("a", "db", host)...)
	p.see(15)
	p.see(16, listing("b", "db", host)...)
	p.see(20, listing("c", "db", host)...)
	p.see(25)
	p.see(26, listing("a", "cache", host)...)
	p.want(host, "a/db.svc", 12)
	p.want(host, "db.svc@"+host, 17, 19.9, 24)
	p.want(host, "cache.svc+db.svc@"+host, 27)
	p.wantBackends("a/db.svc", 80, "", 12)
	p.wantBackends("a/db.svc", 80, "db.svc@"+host, 17)
	p.wantBackends("b/db.svc", 80, "db.svc@"+host, 17)
}

func TestPodThatLacksANamedPortIsNotBehindIt(t *testing.T) {
	p := newPlay(t)
	worker := listening(podOf("worker", "10.0.9.1", runs(0)),
		corev1.ContainerPort{Name: "metrics", ContainerPort: 9090}, corev1.ContainerPort{Name: "http", ContainerPort: 8080, Protocol: corev1.ProtocolUDP})
	server := listening(podOf("api", "10.0.9.2", runs(0)), corev1.ContainerPort{Name: "http", ContainerPort: 8080})
	http := corev1.ServicePort{Port: 80, TargetPort: intstr.FromString("http")}
	narrow := serviceOf("narrow", one, "", http)
	wide := serviceOf("wide", two, "", http, corev1.ServicePort{Port: 90, NodePort: 30090, TargetPort: intstr.FromString("metrics")},
		corev1.ServicePort{Port: 70, TargetPort: intstr.FromInt32(7070)})
	worker.Labels["chart"], server.Labels["chart"] = "shop", "shop"
	narrow.Spec.Selector, wide.Spec.Selector = map[string]string{"chart": "shop"}, map[string]string{"chart": "shop"}
	p.see(10, worker, server, narrow, wide)
	p.want(one, "api", 15)
	p.want(two, "wide.svc", 15)
	p.wantBackends("ns/wide.svc", 80, "ns/api", 15)
	p.wantBackends("ns/wide.svc", 90, "ns/worker", 15)
	p.wantBackends("node:*", 30090, "ns/worker", 15)
	p.wantBackends("ns/wide.svc", 70, "ns/api ns/worker", 15)
}

func TestBackendThatComesOrGoesRevisesNoOthersRoute(t *testing.T) {
	p, all := newPlay(t), serviceOf("all", two, "", corev1.ServicePort{Port: 80})
	all.Spec.Selector = map[string]string{"kind": "session"}
	session := func(i int) *corev1.Pod {
		pod := podOf(fmt.Sprint("s", i), fmt.Sprint("10.0.9.", i+1), runs(0))
		pod.Labels["kind"] = "session"
		return pod
	}
	p.see(10, all, session(0), session(1), session(2))
	p.remove("s1")
	p.see(11)
	p.see(12, session(3))
	p.wantBackends("ns/all.svc", 80, "ns/s0 ns/s2", 10.5)
	p.wantBackends("ns/all.svc", 80, "ns/s0 ns/s2 ns/s3", 12)
	for i := range maxBackends {
		p.put(session(4 + i))
	}
	p.see(13)
	p.wantBackends("ns/all.svc", 80, "", 13)
	p.wantBackends("ns/all.svc", api.SharedPort, "*", 13)
}

func TestOutsideAddressThatIsANodesOrSharedLeadsToItsServices(t *testing.T) {
	const machine, shared, own = "10.0.5.1", "10.0.5.200", "10.0.5.201"
	p := newPlay(t)
	balanced := func(app, address string, port int32, outside ...string) *corev1.Service {
		s := serviceOf(app, address, app, corev1.ServicePort{Port: port})
		s.Spec.ExternalIPs = outside
		return s
	}
	second := balanced("shop", "10.96.0.3", 53, own)
	second.Name, second.UID = "dns", "dns"
	p.see(10, nodeAt("n1", machine), podOf("shop-0", one, runs(0)), podOf("mail-0", two, runs(0)),
		balanced("shop", "10.96.0.1", 443, machine, shared, own), balanced("mail", "10.96.0.2", 25, shared), second)
	p.remove("shop-0")
	p.see(11)
	p.see(12)
	p.want(machine, "node:n1", 10, 20)
	p.want(shared, "svc@"+shared, 10, 20)
	p.want(own, "shop", 10, 20)
	p.wantBackends("node:n1", 443, "ns/shop", 20)
	p.wantBackends("svc@"+shared, 443, "ns/shop", 20)
	p.wantBackends("svc@"+shared, 25, "ns/mail", 20)
}

func TestNodePortOfAServiceWithNoPodsOutlastsAnEditInAStop(t *testing.T) {
	p, shop := newPlay(t), serviceOf("shop", two, "shop", corev1.ServicePort{Port: 80, NodePort: 30080})
	p.see(10, podOf("shop-0", one, runs(0)), shop)
	p.remove("shop-0")
	p.see(11)
	p.stop()
	p.put(shop)
	p.start()
	p.see(30)
	p.wantBackends("node:*", 30080, "", 20)
	p.wantBackends("node:*", 30080, " ns/shop", 30) // Or to a backend that is not known.
}

func TestNodeIsSaidToBeOfThisFleet(t *testing.T) {
	p := newPlay(t)
	p.see(10, nodeAt("n1", one))
	p.wantBackends("node:n1", api.SharedPort, "node:n1", 10)
}

func TestSliceThatLeavesAPodEndsItsRouteThere(t *testing.T) {
	for next, backend := range map[string]string{"172.20.0.9": "", two: "ns/newdb"} {
		p := newPlay(t)
		p.put(madeAt(-2000, podOf("db", one, runs(0))), madeAt(-500, podOf("newdb", two, runs(0))))
		p.see(10, newerThanPods(listing("ns", "legacy", one))...)
		p.see(30)
		p.see(40, newerThanPods(listing("ns", "legacy", next))...)
		p.wantBackends("ns/legacy.svc", 80, "ns/db", 15)
		p.wantBackends("ns/legacy.svc", 80, backend, 50)
	}
}
