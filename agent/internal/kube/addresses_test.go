package kube

import (
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func (s *scene) expose(meta metav1.ObjectMeta, spec corev1.ServiceSpec) *corev1.Service {
	s.Helper()
	spec.Ports = []corev1.ServicePort{{Port: 80}}
	service, err := s.k.CoreV1().Services(s.namespace).Create(s.Context(), &corev1.Service{ObjectMeta: meta, Spec: spec}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	return service
}

func (s *scene) slice(name string, labels map[string]string, endpoints ...discoveryv1.Endpoint) {
	s.Helper()
	_, err := s.k.DiscoveryV1().EndpointSlices(s.namespace).Create(s.Context(), &discoveryv1.EndpointSlice{
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: labels}, AddressType: discoveryv1.AddressTypeIPv4, Endpoints: endpoints,
	}, metav1.CreateOptions{})
	rig.Check(s.T, err)
}

func otherAddresses(s *scene) {
	app := map[string]string{"app": "front"}
	s.run(metav1.ObjectMeta{Name: "front", Labels: app, Annotations: map[string]string{
		networksAnnotation: `[{"name": "default", "ips": ["10.26.0.1"]}, {"name": "second", "ips": ["10.26.0.2", "fe80::1"]}]`,
	}}, ago(3), "10.26.0.1")
	for _, name := range []string{"front", "front-udp"} { // They share the balancer's address.
		virtualIP := s.expose(named(name), corev1.ServiceSpec{Type: corev1.ServiceTypeLoadBalancer, Selector: app, ExternalIPs: []string{"10.26.0.3"}})
		virtualIP.Status.LoadBalancer.Ingress = []corev1.LoadBalancerIngress{{IP: "10.26.0.4"}, {Hostname: "front.example"}}
		_, err := s.k.CoreV1().Services(s.namespace).UpdateStatus(s.Context(), virtualIP, metav1.UpdateOptions{})
		rig.Check(s.T, err)
	}
	at := func(address string) discoveryv1.Endpoint { return discoveryv1.Endpoint{Addresses: []string{address}} }
	pod := at("10.26.0.6")
	pod.TargetRef = &corev1.ObjectReference{Kind: "Pod", Name: "elsewhere"}
	s.expose(named("db"), corev1.ServiceSpec{})
	s.slice("db", map[string]string{discoveryv1.LabelServiceName: "db"}, at("10.26.0.5"), at("10.26.0.1"), pod)
	s.slice("db-west", map[string]string{discoveryv1.LabelServiceName: "db", "multicluster.kubernetes.io/source-cluster": "west"}, at("10.26.0.7"))
	s.expose(metav1.ObjectMeta{Name: "west", Annotations: map[string]string{endpointsAnnotation: "ignore"}}, corev1.ServiceSpec{})
	s.slice("west", map[string]string{discoveryv1.LabelServiceName: "west"}, at("10.26.0.8"))
	s.catchUp()
	for address, service := range map[string]string{
		"10.26.0.1": "front", "10.26.0.2": "front", "10.26.0.3": "front", "10.26.0.4": "front", "10.26.0.5": "db.svc",
		"10.26.0.6": nobody, "10.26.0.7": nobody, "10.26.0.8": nobody, "fe80::1": nobody,
	} {
		s.want(address, time.Now(), service)
	}
	for address, want := range map[string]bool{"10.26.0.1": true, "10.26.0.2": true, "10.26.0.3": false, "10.26.0.4": false, "10.26.0.5": false} {
		if got := s.Owner(address, time.Now()).Yields; (got == "") != want {
			s.Errorf("%s yields %q", address, got)
		}
	}
}

func nodeAddresses(s *scene) {
	node := func(name, podRange string, annotations map[string]string) {
		_, err := s.k.CoreV1().Nodes().Create(s.Context(), &corev1.Node{
			ObjectMeta: metav1.ObjectMeta{Name: name, Annotations: annotations}, Spec: corev1.NodeSpec{PodCIDR: podRange},
		}, metav1.CreateOptions{})
		rig.Check(s.T, err)
	}
	node("bridge", "10.27.1.0/24", nil)
	node("flannel", "10.27.2.0/24", map[string]string{flannelBackend: "vxlan"})
	node("calico", "10.27.3.0/24", map[string]string{"projectcalico.org/IPv4IPIPTunnelAddr": "10.27.9.64"})
	node("ovn", "", map[string]string{ovnSubnets: `{"default": ["10.27.4.0/24", "fd00:27::/64"], "blue": ["10.27.8.0/24"]}`})
	node("old-ovn", "", map[string]string{ovnSubnets: `{"default": "10.27.5.0/24"}`})
	node("other", "10.27.6.0/24", nil)
	s.run(named("first"), ago(3), "10.27.6.1") // This node's plugin keeps no address for a bridge.
	s.catchUp()
	s.want("10.27.6.1", time.Now(), "first")
	s.remove("first", 0)
	s.catchUp()
	for address, service := range map[string]string{
		"10.27.1.0": nobody, "10.27.1.1": "node:bridge", "10.27.2.0": "node:flannel", "10.27.2.1": "node:flannel",
		"10.27.3.1": nobody, "10.27.9.64": "node:calico", "10.27.4.1": nobody, "10.27.4.2": "node:ovn", "fd00:27::2": "node:ovn",
		"10.27.8.2": nobody, "10.27.5.2": "node:old-ovn", "10.27.6.1": nobody,
	} {
		s.want(address, time.Now(), service)
	}
	for _, podRange := range []string{"10.27.1.0/24", "10.27.4.0/24", "fd00:27::/64"} {
		if e := s.Owner(podRange, time.Now()); e.Workload == "" || e.Service != nobody || e.Yields != "" {
			s.Errorf("the range %s has %+v", podRange, e)
		}
	}
	rig.Check(s.T, s.k.CoreV1().Nodes().Delete(s.Context(), "bridge", metav1.DeleteOptions{}))
	s.catchUp()
	s.want("10.27.1.1", time.Now(), nobody)
	if e := s.Owner("10.27.1.0/24", time.Now()); e.Workload != "" {
		s.Errorf("a deleted node's range has %+v", e)
	}
}

func readiness(s *scene) {
	app := map[string]string{"team.example/service": "checkout"}
	report := func(p *corev1.Pod, address string, ready corev1.ConditionStatus) {
		status := running(ago(60), address)
		status.Conditions = []corev1.PodCondition{{Type: corev1.PodReady, Status: ready, LastTransitionTime: metav1.Now()}}
		s.report(p, status)
	}
	want := func(service string, kind api.EventKind, since time.Time) {
		s.Helper()
		s.catchUp()
		if got := s.Readiness(s.namespace+"/"+service, time.Now()); got.Kind != kind || got.Time.Before(since.Truncate(time.Second)) {
			s.Errorf("%s is %q since %v, want %q since %v", service, got.Kind, got.Time, kind, since)
		}
	}
	a, b := s.create(metav1.ObjectMeta{Name: "a", Labels: app}, corev1.PodSpec{}), s.create(metav1.ObjectMeta{Name: "b", Labels: app}, corev1.PodSpec{})
	report(a, "10.28.0.1", corev1.ConditionTrue)
	report(b, "10.28.0.2", corev1.ConditionFalse)
	s.expose(named("checkout"), corev1.ServiceSpec{Selector: app})
	s.expose(named("typo"), corev1.ServiceSpec{Selector: map[string]string{"app": "none"}})
	s.report(s.create(named("job"), corev1.PodSpec{RestartPolicy: corev1.RestartPolicyNever}), running(ago(3), "10.28.0.3"))
	want("checkout", api.Ready, time.Time{})
	changed := time.Now()
	report(a, "10.28.0.1", corev1.ConditionFalse)
	want("checkout", api.Unready, changed)
	changed = time.Now()
	report(b, "10.28.0.2", corev1.ConditionTrue)
	want("checkout", api.Ready, changed)
	changed = time.Now()
	s.remove("a", 0)
	s.remove("b", 0)
	want("checkout", api.Unready, changed)
	want("typo.svc", api.Unready, time.Time{})
	want("job", "", time.Time{})

	peers := map[string]string{"team.example/service": "peers"}
	report(s.create(metav1.ObjectMeta{Name: "c", Labels: peers}, corev1.PodSpec{}), "10.28.0.4", corev1.ConditionFalse)
	want("peers", api.Unready, time.Time{})
	s.expose(named("peers"), corev1.ServiceSpec{Selector: peers, PublishNotReadyAddresses: true})
	want("peers", api.Ready, time.Time{})
	for i, ready := range []bool{false, true} {
		s.slice(fmt.Sprint("typo-", i), map[string]string{discoveryv1.LabelServiceName: "typo", discoveryv1.LabelManagedBy: "mesh.example"},
			discoveryv1.Endpoint{Addresses: []string{"10.28.1.1"}, Conditions: discoveryv1.EndpointConditions{Ready: &ready}})
		want("typo.svc", map[bool]api.EventKind{false: api.Unready, true: api.Ready}[ready], time.Time{})
	}
}
