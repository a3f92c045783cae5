package kube

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func tcpPort(port, target int32) corev1.ServicePort {
	return corev1.ServicePort{Name: fmt.Sprint("p", port), Port: port, TargetPort: intstr.FromInt32(target), Protocol: corev1.ProtocolTCP}
}

func balancedAt(address corev1.LoadBalancerIngress, s *corev1.Service) *corev1.Service {
	s.Status.LoadBalancer.Ingress = []corev1.LoadBalancerIngress{address}
	return s
}

// ingressOf returns one that is served at an address, and has a host for port 80 of each Service.
func ingressOf(name, address string, services ...string) *networkingv1.Ingress {
	ingress := &networkingv1.Ingress{ObjectMeta: metaOf(name)}
	ingress.Status.LoadBalancer.Ingress = []networkingv1.IngressLoadBalancerIngress{{IP: address}}
	for _, s := range services {
		rule, to := networkingv1.IngressRule{Host: s + ".example"}, &networkingv1.IngressServiceBackend{Name: s, Port: networkingv1.ServiceBackendPort{Number: 80}}
		rule.HTTP = &networkingv1.HTTPIngressRuleValue{Paths: []networkingv1.HTTPIngressPath{
			{Path: "/", PathType: new(networkingv1.PathTypePrefix), Backend: networkingv1.IngressBackend{Service: to}},
		}}
		ingress.Spec.Rules = append(ingress.Spec.Rules, rule)
	}
	return ingress
}

func gatewayJSON(version, kind, namespace, name, fields string) string {
	return fmt.Sprintf(`{"apiVersion": "%s/%s", "kind": %q, "metadata": {"namespace": %q, "name": %q, "generation": 1}, %s}`,
		gatewayGroup, version, kind, namespace, name, fields)
}

func (p *play) gatewayObject(kind, name, fields string) *unstructured.Unstructured {
	o := &unstructured.Unstructured{}
	rig.Check(p.T, o.UnmarshalJSON([]byte(gatewayJSON("v1", kind, "ns", name, fields))))
	o.SetUID(types.UID(name))
	return o
}

const edgeListeners = `"spec": {"listeners": [{"name": "web", "protocol": "HTTP", "port": 80}, {"name": "db", "protocol": "TCP", "port": 5432}]}`

func servedAt(address string) string {
	return fmt.Sprintf(`, "status": {"addresses": [{"value": %q}]}`, address)
}

// routeTo returns the fields of a route of the Gateway "public", with its controller's verdict unless that is "".
func routeTo(accepted string, backends ...string) string {
	fields := `"spec": {"parentRefs": [{"name": "public"}], "rules": [{"backendRefs": [` + strings.Join(backends, ",") + `]}]}`
	if accepted == "" {
		return fields
	}
	return fields + `, "status": {"parents": [{"parentRef": {"name": "public", "kind": "Gateway"},
		"conditions": [{"type": "Accepted", "observedGeneration": 1, "status": "` + accepted + `"}]}]}`
}

const toCart, toDB = `{"name": "cart", "port": 80}`, `{"name": "db", "port": 80}`

// edgeAndBackends has a controller "edge" at 203.0.113.1, and the backends cart and db.
func edgeAndBackends() []runtime.Object {
	return []runtime.Object{
		podOf("edge-0", "10.0.0.1", runs(-100)), podOf("cart-0", "10.0.0.2", runs(-100)), podOf("db-0", "10.0.0.3", runs(-100)),
		balancedAt(corev1.LoadBalancerIngress{IP: "203.0.113.1"}, serviceOf("edge", "10.96.0.1", "edge", tcpPort(80, 8000), tcpPort(5432, 15432))),
		serviceOf("cart", "10.96.0.2", "cart", tcpPort(80, 8080)), serviceOf("db", "10.96.0.3", "db", tcpPort(80, 5432)),
	}
}

// describeRoutes lists a port's backends at a time, with "?" after one that is only possible.
func describeRoutes(r *rig.Recorder, service string, port uint16, at time.Time) string {
	var all []string
	for _, c := range r.Routes(service, port, at) {
		if _, name, _ := strings.Cut(c.Backend, "/"); name != "" && r.Route(service, port, at).Backend == "" {
			all = append(all, name+"?")
		} else if name != "" {
			all = append(all, fmt.Sprint(name, ":", c.BackendPort))
		}
	}
	slices.Sort(all)
	return strings.Join(all, " ")
}

func (p *play) wantRoutes(port uint16, want string, seconds ...float64) {
	p.Helper()
	for _, n := range seconds {
		if got := describeRoutes(p.Recorder, "ns/edge", port, at(n)); got != want {
			p.Errorf("at %v s, port %d leads to %q, want %q", n, port, got, want)
		}
	}
}

func (p *play) wantGateway(address string, want bool, seconds float64) {
	p.Helper()
	if got := p.Owner(address, at(seconds)); got.Service == nobody || (got.Role == api.RoleGateway) != want {
		p.Errorf("at %v s, %s is %s's as a %q, want a gateway: %v", seconds, address, got.Service, got.Role, want)
	}
}

func TestIngressMakesItsControllerAGatewayWithPossibleRoutes(t *testing.T) {
	p := newPlay(t)
	p.see(10, edgeAndBackends()...)
	p.see(15)
	p.see(20, ingressOf("shop", "203.0.113.1", "cart"))
	p.see(25)
	p.see(30, ingressOf("admin", "203.0.113.1", "db", "missing"))
	p.see(35)
	p.remove("shop")
	p.remove("admin")
	p.see(40)
	p.see(45)
	p.wantGateway("10.0.0.1", false, 12)
	p.wantGateway("10.0.0.1", true, 22)
	p.wantGateway("203.0.113.1", true, 22)
	p.wantGateway("10.0.0.2", false, 22)
	p.wantRoutes(8000, "cart?", 22)
	p.wantRoutes(80, "cart?", 22)
	p.wantRoutes(8000, "cart? db?", 32)
	p.wantRoutes(15432, "", 32)
	p.wantRoutes(8000, "", 42)
	p.wantGateway("10.0.0.1", true, 42)
}

func TestOnlyThePodsThatServeARouterBecomeGateways(t *testing.T) {
	shared := corev1.LoadBalancerIngress{IP: "203.0.113.1"}
	optedOut := podOf("edge-0", "10.0.0.1", runs(-100))
	optedOut.Annotations = map[string]string{roleAnnotation: "service"}
	for name, c := range map[string]struct {
		address string
		change  runtime.Object
		gateway bool
	}{
		"at its cluster IP":                  {"10.96.0.1", nil, true},
		"at its name in the cluster":         {"edge.ns.svc.cluster.local", nil, true},
		"at its balancer's name":             {"lb.example", balancedAt(corev1.LoadBalancerIngress{Hostname: "lb.example"}, serviceOf("edge", "10.96.0.1", "edge", tcpPort(80, 8000))), true},
		"beside another port of its address": {"203.0.113.1", balancedAt(shared, serviceOf("db", "10.96.0.3", "db", tcpPort(3306, 3306))), true},
		"beside another's port 443":          {"203.0.113.1", balancedAt(shared, serviceOf("db", "10.96.0.3", "db", tcpPort(443, 443))), false},
		"by a cloud's balancer":              {"203.0.113.9", nil, false},
		"by pods that have a role":           {"203.0.113.1", optedOut, false},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			p.put(edgeAndBackends()...)
			if c.change != nil {
				p.put(c.change)
			}
			p.see(10, ingressOf("shop", c.address, "cart"))
			p.wantGateway("10.0.0.1", c.gateway, 12)
			p.wantGateway("10.0.0.3", false, 12)
		})
	}
}

// The Ingress keeps the address of a controller that is removed at 20 s, and a Service gets that at 30 s.
func TestAStatusVouchesForNoServiceThatGotItsAddressLater(t *testing.T) {
	statusAt := func(seconds float64) []metav1.ManagedFieldsEntry {
		return []metav1.ManagedFieldsEntry{{Subresource: "status", Time: new(stamp(seconds))}}
	}
	for name, c := range map[string]struct {
		heir               string
		created, rewritten float64
		gateway            bool
	}{
		"a new application":                    {heir: "cart", created: 30},
		"one that was waiting for an address":  {heir: "cart", created: -50},
		"a controller that writes the status":  {heir: "cart", created: 30, rewritten: 30, gateway: true},
		"the same controller, installed again": {heir: "edge", created: 30, gateway: true},
	} {
		t.Run(name, func(t *testing.T) {
			p, ingress := newPlay(t), ingressOf("shop", "203.0.113.1", "db")
			ingress.ManagedFields = statusAt(5)
			p.see(10, append(edgeAndBackends(), ingress)...)
			p.remove("edge")
			p.remove("cart")
			p.see(20)
			p.see(25)
			heir := balancedAt(corev1.LoadBalancerIngress{IP: "203.0.113.1"}, serviceOf(c.heir, "10.96.0.9", c.heir, tcpPort(80, 8000)))
			if heir.UID, heir.CreationTimestamp, heir.ManagedFields = "heir", stamp(c.created), statusAt(30); c.rewritten > 0 {
				ingress.ManagedFields = statusAt(c.rewritten)
			}
			pod := map[string]string{"edge": "10.0.0.1", "cart": "10.0.0.2"}[c.heir]
			p.see(31, heir, ingress)
			p.see(40)
			p.wantGateway(pod, c.gateway, 35)
			p.stop()
			p.start()
			p.see(50)
			p.see(60)
			p.wantGateway(pod, c.gateway, 55)
		})
	}
}

func TestRouteIsSureOnlyIfThePortAloneDecides(t *testing.T) {
	judgedAgain := func(first, second string) string { // A Gateway's former controller may leave its verdict behind.
		_, verdict, _ := strings.Cut(routeTo(second), `"parents": [`)
		return strings.TrimSuffix(routeTo(first, toDB), "]}") + "," + verdict
	}
	for name, c := range map[string]struct {
		kind, route string
		port        uint16
		want        string
	}{
		"by port":                {"TCPRoute", routeTo("True", toDB), 15432, "db:5432"},
		"at the Service's port":  {"TCPRoute", routeTo("True", toDB), 5432, "db:5432"},
		"at another listener":    {"TCPRoute", routeTo("True", toDB), 8000, ""},
		"by host or path":        {"HTTPRoute", routeTo("True", toCart), 8000, "cart?"},
		"by method":              {"GRPCRoute", routeTo("True", toCart), 8000, "cart?"},
		"not yet accepted":       {"TCPRoute", routeTo("", toDB), 15432, "db?"},
		"refused":                {"TCPRoute", routeTo("False", toDB), 15432, ""},
		"accepted and refused":   {"TCPRoute", judgedAgain("True", "False"), 15432, "db?"},
		"refused and accepted":   {"TCPRoute", judgedAgain("False", "True"), 15432, "db?"},
		"split":                  {"TCPRoute", routeTo("True", toDB, toCart), 15432, "cart? db?"},
		"beside a drained one":   {"TCPRoute", routeTo("True", toDB, `{"name": "cart", "port": 80, "weight": 0}`), 15432, "db:5432"},
		"beside another kind":    {"TCPRoute", routeTo("True", toDB, `{"group": "example.com", "kind": "Bucket", "name": "cart"}`), 15432, "db?"},
		"to another namespace":   {"TCPRoute", routeTo("True", `{"name": "db", "namespace": "other", "port": 80}`), 15432, ""},
		"that breaks the schema": {"TCPRoute", routeTo("True", `{"name": "db", "port": "all"}`), 15432, ""},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			p.see(10, append(edgeAndBackends(), p.gatewayObject("Gateway", "public", edgeListeners+servedAt("203.0.113.1")), p.gatewayObject(c.kind, "route", c.route))...)
			p.see(15)
			p.wantGateway("10.0.0.1", true, 12)
			p.wantRoutes(c.port, c.want, 12)
		})
	}
}

func TestRouteIsNotSureOfAPortThatThePodsServeThemselves(t *testing.T) {
	p := newPlay(t)
	p.put(serviceOf("admin", "10.96.0.4", "edge", tcpPort(9000, 5432)))
	p.see(10, append(edgeAndBackends(), p.gatewayObject("Gateway", "public", edgeListeners+servedAt("203.0.113.1")), p.gatewayObject("TCPRoute", "route", routeTo("True", toDB)))...)
	p.see(15)
	p.wantRoutes(15432, "db:5432", 12)
	p.wantRoutes(5432, "", 12)
}

func TestRouteIsNotSureOfAListenerThatMayHaveRefusedIt(t *testing.T) {
	const listeners = `"spec": {"listeners": [{"name": "a", "protocol": "TCP", "port": 80, "allowedRoutes": {"namespaces": {"from": "All"}}},
		{"name": "db", "protocol": "TCP", "port": 5432, "allowedRoutes": {"namespaces": {"from": %q}}}]}`
	for _, c := range []struct{ from, parent, want string }{
		{"Selector", `"public"`, "db?"}, {"All", `"public"`, "db:5432"}, {"Selector", `"public", "sectionName": "db"`, "db:5432"},
	} {
		p, route := newPlay(t), strings.ReplaceAll(routeTo("True", toDB), `"public"`, c.parent)
		p.put(p.gatewayObject("Gateway", "public", fmt.Sprintf(listeners, c.from)+servedAt("203.0.113.1")), p.gatewayObject("TCPRoute", "route", route))
		p.see(10, edgeAndBackends()...)
		p.see(15)
		p.wantRoutes(15432, c.want, 12)
	}
}

func TestSureRouteSkipsTheTimeInWhichItMayHaveLedElsewhere(t *testing.T) {
	for name, change := range map[string]func(*play){
		"nothing": func(p *play) { p.put(p.gatewayObject("TCPRoute", "route", routeTo("True", toDB))) },
		"an edit is undone": func(p *play) {
			p.put(p.gatewayObject("TCPRoute", "route", routeTo("True", toCart)), p.gatewayObject("TCPRoute", "route", routeTo("True", toDB)))
		},
		"another route comes and goes": func(p *play) {
			p.put(p.gatewayObject("TCPRoute", "second", routeTo("True", toCart)))
			p.remove("second")
		},
		"the backend selects others": func(p *play) {
			p.put(serviceOf("db", "10.96.0.3", "cart", tcpPort(80, 5432)), serviceOf("db", "10.96.0.3", "db", tcpPort(80, 5432)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			p.see(10, append(edgeAndBackends(), p.gatewayObject("Gateway", "public", edgeListeners+servedAt("203.0.113.1")), p.gatewayObject("TCPRoute", "route", routeTo("True", toDB)))...)
			p.see(15)
			p.now = at(19)
			change(p)
			p.see(20)
			p.see(25)
			p.wantRoute("ns/edge", 15432, "db", 12, 22)
			p.wantRoute("ns/edge", 15432, map[bool]string{true: "db"}[name == "nothing"], 17)
		})
	}
}

// runShop makes what edgeAndBackends returns, with the controller at its cluster IP, and returns that.
func (s *scene) runShop() (address string) {
	for _, o := range edgeAndBackends() {
		switch o := o.(type) {
		case *corev1.Pod:
			s.run(metav1.ObjectMeta{Name: o.Name, Labels: map[string]string{"team.example/service": o.Labels["app"]}}, time.Now(), o.Status.PodIPs[0].IP)
		case *corev1.Service:
			spec := corev1.ServiceSpec{Selector: map[string]string{"team.example/service": o.Name}, Ports: o.Spec.Ports}
			made, err := s.k.CoreV1().Services(s.namespace).Create(s.Context(), &corev1.Service{ObjectMeta: named(o.Name), Spec: spec}, metav1.CreateOptions{})
			if rig.Check(s.T, err); o.Name == "edge" {
				address = made.Spec.ClusterIP
			}
		}
	}
	return address
}

func (s *scene) serveIngress(address string) {
	ingress, ingresses := ingressOf("shop", address, "cart"), s.k.NetworkingV1().Ingresses(s.namespace)
	made, err := ingresses.Create(s.Context(), &networkingv1.Ingress{ObjectMeta: named("shop"), Spec: ingress.Spec}, metav1.CreateOptions{})
	rig.Check(s.T, err)
	made.Status = ingress.Status
	_, err = ingresses.UpdateStatus(s.Context(), made, metav1.UpdateOptions{})
	rig.Check(s.T, err)
}

func (s *scene) awaitRoutes(port uint16, want string) {
	s.Helper()
	rig.Eventually(s.T, func() error {
		got := describeRoutes(s.Recorder, s.namespace+"/edge", port, time.Now())
		return rig.Unless(got == want, "port %d leads to %q, want %q", port, got, want)
	})
}

func TestGatewayAPIIsReadInTheVersionsThatAClusterServes(t *testing.T) {
	t.Parallel()
	k := rig.StartKubernetes(t)
	post := func(path, body string) {
		rig.Eventually(t, func() error { return k.RESTClient().Post().AbsPath(path).Body([]byte(body)).Do(t.Context()).Error() })
	}
	versions := map[string]string{"Gateway": "v1", "HTTPRoute": "v1beta1", "TCPRoute": "v1alpha2"}
	pathOf := func(kind string) string {
		return fmt.Sprintf("/apis/%s/%s/namespaces/shop/%ss", gatewayGroup, versions[kind], strings.ToLower(kind))
	}
	for kind, version := range versions {
		post("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", fmt.Sprintf(`{"metadata": {"name": "%[1]ss.%[2]s",
			"annotations": {"api-approved.kubernetes.io": "unapproved, a test"}}, "spec": {"group": %[2]q, "scope": "Namespaced",
			"names": {"plural": "%[1]ss", "kind": %[3]q}, "versions": [{"name": %[4]q, "served": true, "storage": true,
			"schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": true}}}]}}`, strings.ToLower(kind), gatewayGroup, kind, version))
		rig.Eventually(t, func() error { return k.RESTClient().Get().AbsPath(pathOf(kind)).Do(t.Context()).Error() })
	}
	s := newScene(t, k, "shop")
	s.runShop()
	post(pathOf("Gateway"), gatewayJSON("v1", "Gateway", "shop", "public", edgeListeners+servedAt("edge.shop.svc.cluster.local")))
	post(pathOf("HTTPRoute"), gatewayJSON("v1beta1", "HTTPRoute", "shop", "web", routeTo("True", toCart)))
	post(pathOf("TCPRoute"), gatewayJSON("v1alpha2", "TCPRoute", "shop", "db", routeTo("True", toDB)))
	s.awaitRoutes(8000, "cart?")
	s.awaitRoutes(15432, "db:5432")

	s.stop()
	rig.Check(t, k.RESTClient().Delete().AbsPath(pathOf("HTTPRoute"), "web").Do(t.Context()).Error())
	stopped := time.Now()
	s.start()
	s.catchUp()
	s.awaitRoutes(8000, "")
	s.awaitRoutes(15432, "db:5432")
	if got := s.Owner("10.0.0.1", stopped); got.Role != api.RoleGateway {
		t.Errorf("while the source was stopped, the controller was %+v", got)
	}
}

func (s *scene) awaitLabels(service string, want api.Labels) {
	s.Helper()
	rig.Eventually(s.T, func() error {
		var got api.Labels
		for _, request := range s.Requests() {
			for _, said := range request.Services {
				if said.Service == s.namespace+"/"+service {
					got = said.Labels
				}
			}
		}
		return rig.Unless(got == want, "%s has %+v, want %+v", service, got, want)
	})
}

func TestIngressesAndTeamsNeedNoGatewayAPIAndAnOldRoleOnlyLosesThem(t *testing.T) {
	t.Parallel()
	k := rig.StartKubernetes(t)
	s := newScene(t, k, "shop")
	s.serveIngress(s.runShop())
	s.awaitRoutes(8000, "cart?")

	label := func(labels string) {
		_, err := k.CoreV1().Namespaces().Patch(t.Context(), "shop", types.MergePatchType, []byte(`{"metadata": {"labels": `+labels+`}}`), metav1.PatchOptions{})
		rig.Check(t, err)
	}
	label(`{"team": "retail", "tier": "2"}`)
	selector := &metav1.LabelSelector{MatchLabels: template.Labels}
	deployment, err := k.AppsV1().Deployments("shop").Create(t.Context(), &appsv1.Deployment{
		ObjectMeta: metav1.ObjectMeta{Name: "pay", Labels: map[string]string{"team": "payments"}}, Spec: appsv1.DeploymentSpec{Selector: selector, Template: template},
	}, metav1.CreateOptions{})
	rig.Check(t, err)
	ownedBy := func(name, kind string, owner metav1.Object) metav1.ObjectMeta {
		return metav1.ObjectMeta{Name: name, OwnerReferences: []metav1.OwnerReference{*metav1.NewControllerRef(owner, appsv1.SchemeGroupVersion.WithKind(kind))}}
	}
	set, err := k.AppsV1().ReplicaSets("shop").Create(t.Context(), &appsv1.ReplicaSet{
		ObjectMeta: ownedBy("pay-1", "Deployment", deployment), Spec: appsv1.ReplicaSetSpec{Selector: selector, Template: template},
	}, metav1.CreateOptions{})
	rig.Check(t, err)
	s.run(ownedBy("pay-1-a", "ReplicaSet", set), time.Now(), "10.0.0.4")
	s.run(metav1.ObjectMeta{Name: "audit", Labels: map[string]string{"team": "risk"}}, time.Now(), "10.0.0.5")
	s.awaitLabels("cart", api.Labels{Team: "retail", Tier: "2"})
	s.awaitLabels("pay", api.Labels{Team: "payments", Tier: "2"})
	s.awaitLabels("audit", api.Labels{Team: "risk", Tier: "2"})
	label(`{"team": null}`)
	s.awaitLabels("cart", api.Labels{Tier: "2"})

	s.stop()
	var old rbacv1.ClusterRole
	rig.ReadManifest(t, rig.Repo("agent/internal/deploytest/testdata/0.5.1/2-leases.yaml")).Find(t, "ClusterRole/leasemap-leases", &old)
	_, err = k.RbacV1().ClusterRoles().Update(t.Context(), &old, metav1.UpdateOptions{})
	rig.Check(t, err)
	s.dir = t.TempDir()
	s.start()
	s.awaitLabels("pay", api.Labels{Team: "payments"})
	s.catchUp()
	if got := s.Owner("10.0.0.1", time.Now()); got.Service != "shop/edge" || got.Role == api.RoleGateway {
		t.Errorf("under the old role, the controller is %+v", got)
	}
}
