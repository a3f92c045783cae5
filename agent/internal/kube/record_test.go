package kube

import (
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
)

// These tests are about a Service that goes by what is on record.

func TestNodePortThatMovesLeavesItsRouteBehind(t *testing.T) {
	p, plain, published := newPlay(t), corev1.ServicePort{Port: 80}, corev1.ServicePort{Port: 80, NodePort: 30080}
	p.see(10, podOf("cart-0", one, runs(0)), podOf("mail-0", two, runs(0)), serviceOf("cart", "10.96.0.1", "cart", published), serviceOf("mail", "10.96.0.2", "mail", plain))
	p.remove("mail-0")
	p.remove("cart-0")
	p.see(15)
	p.see(20, serviceOf("cart", "10.96.0.1", "cart", plain), serviceOf("mail", "10.96.0.2", "mail", published))
	p.wantBackends(everyNode, 30080, "ns/cart", 14)
	p.wantBackends(everyNode, 30080, "", 25)
}

func TestEndpointThatAWatchBringsLateLeadsToNoLaterTenant(t *testing.T) {
	p := newPlay(t)
	p.see(10, newerThanPods(listing("ns", "legacy"))...)
	p.see(30, newerThanPods(listing("ns", "legacy", one))[1], madeAt(20, podOf("mail", one, runs(20))))
	p.wantBackends("ns/legacy.svc", 80, "", 35)
}

func TestSliceThatIsSwitchedAndPutBackBetweenTwoSnapshotsHasNoRouteThen(t *testing.T) {
	p := newPlay(t)
	p.put(madeAt(-2000, podOf("cart", one, runs(0))), madeAt(-2000, podOf("mail", two, runs(0))))
	p.see(10, newerThanPods(listing("ns", "legacy", one))...)
	p.see(20)
	p.see(29, newerThanPods(listing("ns", "legacy", two))[1], newerThanPods(listing("ns", "legacy", one))[1])
	for second, want := range map[float64]string{15: "ns/cart", 25: "", 29: "ns/cart"} {
		p.wantBackends("ns/legacy.svc", 80, want, second)
	}
}

func live(pod *corev1.Pod) *corev1.Pod {
	pod.Labels["live"] = "yes"
	return pod
}

func TestServiceWhoseLastPodsNoSnapshotHadLeavesItsFormerService(t *testing.T) {
	p, shop := newPlay(t), serviceOf("shop", three, "")
	shop.Spec.Selector = map[string]string{"live": "yes"}
	p.see(10, shop, live(podOf("cart", one, runs(0))))
	p.now = at(19)
	p.put(live(podOf("mail", two, runs(11))), podOf("cart", one, runs(0)), succeeded(live(podOf("mail", two, ran(11, 17)))))
	p.remove("mail")
	p.see(19)
	p.see(25)
	p.want(three, "shop.svc", 19, 30)
}

func TestHostOfAnUpgradedSliceKeepsNoRouteOfAPodThatWasBesideIt(t *testing.T) {
	const host = "172.20.0.9"
	p := newPlay(t)
	recorded := p.source.entry
	p.source.entry = func(string, ledger.Address) ledger.Entry { return ledger.Entry{Led: api.Wildcard} }
	p.see(10, append(newerThanPods(listing("ns", "legacy", one, host)), madeAt(-2000, podOf("db", one, runs(0))))...)
	p.source.entry = recorded
	p.see(20)
	p.see(21, newerThanPods(listing("ns", "legacy", host))[1])
	p.wantBackends("ns/legacy.svc", 80, "", 25)
}

func TestServiceWithNoPodsKeepsItsServiceWhenAPodThatHadLeftItGoes(t *testing.T) {
	p, shop := newPlay(t), serviceOf("shop", three, "")
	shop.Spec.Selector = map[string]string{"live": "yes"}
	p.see(10, shop, live(podOf("mail", two, runs(0))))
	p.see(15, live(podOf("cart", one, runs(14))), podOf("mail", two, runs(0)))
	p.deleteByForce("cart", 20)
	p.see(20)
	tagged := podOf("mail", two, runs(0))
	tagged.Labels["team"] = "post"
	p.see(22, tagged)
	p.see(25, succeeded(podOf("mail", two, ran(0, 24))))
	p.want(three, "cart", 22, 30)
}

func TestSliceThatIsEmptiedBetweenTwoSnapshotsKeepsTheRouteOfItsOnlyService(t *testing.T) {
	for last, want := range map[string]string{"cart-1": "ns/cart", "mail": ""} {
		p := newPlay(t)
		p.put(madeAt(-2000, podOf("cart-0", one, runs(0))), madeAt(-2000, podOf(last, two, runs(0))))
		p.see(10, newerThanPods(listing("ns", "legacy", one))...)
		p.see(19, newerThanPods(listing("ns", "legacy", two))[1], newerThanPods(listing("ns", "legacy"))[1])
		p.wantBackends("ns/legacy.svc", 80, want, 25)
	}
}

func TestSliceThatIsDrainedBetweenTwoSnapshotsKeepsTheRoutesOfItsLastEndpoints(t *testing.T) {
	p := newPlay(t)
	p.put(madeAt(-2000, podOf("cart-0", one, runs(0))), madeAt(-2000, podOf("cart-1", two, runs(0))), madeAt(-2000, podOf("canary", three, runs(0))))
	p.see(10, newerThanPods(listing("ns", "legacy", one, two, three))...)
	p.catchUp(11, lists(two, three), lists())
	p.wantBackends("ns/legacy.svc", 80, "ns/canary ns/cart", 25)
}

func TestUnseenEndpointIsThePodsThatItNames(t *testing.T) {
	p, rolled := newPlay(t), newerThanPods(listing("ns", "legacy", two))[1].(*discoveryv1.EndpointSlice)
	rolled.Endpoints[0].TargetRef = &corev1.ObjectReference{UID: "cart-1"}
	p.see(10, append(newerThanPods(listing("ns", "legacy", one)), madeAt(-2000, podOf("cart-0", one, runs(0))))...)
	p.see(19, succeeded(podOf("cart-1", two, ran(11, 14))), podOf("mail", two, runs(16)), rolled, newerThanPods(listing("ns", "legacy"))[1])
	p.wantBackends("ns/legacy.svc", 80, "ns/cart", 25)
}

func TestSliceThatIsDrainedEndsNoRouteOfAnother(t *testing.T) {
	second := func(endpoints ...string) func(*play) {
		slice := newerThanPods(listing("ns", "legacy", endpoints...))[1].(*discoveryv1.EndpointSlice)
		slice.UID = "second"
		return func(p *play) { p.put(slice) }
	}
	p := newPlay(t)
	p.put(madeAt(-2000, podOf("cart-0", one, runs(0))), madeAt(-2000, podOf("cart-1", two, runs(0))), madeAt(-2000, podOf("mail", three, runs(0))))
	second(three)(p)
	p.see(10, newerThanPods(listing("ns", "legacy", one, two))...)
	p.catchUp(11, lists(two), lists(), second())
	if !slices.ContainsFunc(p.Routes("ns/legacy.svc", 80, at(25)), func(c api.Claim) bool { return c.Backend == "ns/mail" }) {
		t.Error("the last backend has no route")
	}
}
