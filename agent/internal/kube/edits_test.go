package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// written returns p with a record that some of its metadata was written at a time.
func written(p *corev1.Pod, seconds float64, metadata string) *corev1.Pod {
	p.ManagedFields = append(p.ManagedFields, metav1.ManagedFieldsEntry{Time: new(stamp(seconds)), FieldsV1: metav1.NewFieldsV1(`{"f:metadata":{` + metadata + `}}`)})
	return p
}

func TestEditThatIsUndoneBetweenTwoSnapshotsIsNotMissed(t *testing.T) {
	t.Run("route", func(t *testing.T) {
		p, gateway := newPlay(t), func(routes string) *corev1.Pod { return routing(routes, podOf("edge", one, runs(0))) }
		p.see(10, gateway("443=cart"))
		p.see(19)
		p.see(20, gateway("443=mail"), gateway("443=cart"))
		p.see(21)
		p.wantRoute(edge, 443, "cart", 18.9, 20, 30)
		p.wantRoute(edge, 443, "", 19, 19.9)
	})
	t.Run("label", func(t *testing.T) {
		p, green := newPlay(t), podOf("blue", one, runs(0))
		green.Labels["app"] = "green"
		p.see(-100)
		p.see(19, podOf("blue", one, runs(0)))
		p.see(20, green, podOf("blue", one, runs(0)))
		p.see(21)
		p.want(one, "blue", 18.9, 20, 30)
		p.want(one, nobody, 19, 19.9)
	})
	t.Run("selected pods", func(t *testing.T) {
		p, live, shop := newPlay(t), podOf("blue", one, runs(0)), serviceOf("shop", two, "")
		live.Labels["live"], shop.Spec.Selector = "yes", map[string]string{"live": "yes"}
		p.see(10, live, shop)
		p.see(19)
		p.see(20, podOf("blue", one, runs(0)), live)
		p.want(two, "blue", 18.9, 20)
		p.want(two, nobody, 19.5)
		p.want(one, "blue", 19.5)
	})
	t.Run("node's address", func(t *testing.T) {
		p, node := newPlay(t), func(addresses ...string) *corev1.Node {
			n := nodeOf("a", corev1.ConditionTrue)
			for _, a := range addresses {
				n.Status.Addresses = append(n.Status.Addresses, corev1.NodeAddress{Type: corev1.NodeExternalIP, Address: a})
			}
			return n
		}
		p.see(10, node(one, two))
		p.see(19)
		p.see(20, node(one), node(one, two))
		p.want(two, "node:a", 18.9, 20)
		p.want(two, nobody, 19.5)
		p.want(one, "node:a", 19.5)
	})
	t.Run("endpoint", func(t *testing.T) {
		p, db, slice := newPlay(t), serviceOf("db", one, ""), func(address string) *discoveryv1.EndpointSlice {
			s := &discoveryv1.EndpointSlice{ObjectMeta: metaOf("db-1"), Endpoints: []discoveryv1.Endpoint{{Addresses: []string{address}}}}
			s.Labels = map[string]string{discoveryv1.LabelServiceName: "db"}
			return s
		}
		db.Spec.Selector = nil
		p.see(10, db, slice(two))
		p.see(19)
		p.see(20, slice(three), slice(two))
		p.want(two, "db.svc", 18.9, 20)
		p.want(two, nobody, 19.5)
		p.want(one, "db.svc", 19.5)
	})
	t.Run("selector", func(t *testing.T) {
		p, port := newPlay(t), corev1.ServicePort{Port: 80, NodePort: 30080}
		p.see(10, podOf("blue", one, runs(0)), serviceOf("shop", two, "blue", port))
		p.see(19)
		p.see(20, serviceOf("shop", two, "green", port), serviceOf("shop", two, "blue", port))
		p.see(21)
		p.want(two, "blue", 18.9, 20, 30)
		p.want(two, nobody, 19, 19.9)
		p.wantRoute(everyNode, 30080, "blue", 18.9, 20)
		p.wantRoute(everyNode, 30080, "", 19.5)
	})
}

func TestRelabellingThatWasNotWatchedIsNotBackdated(t *testing.T) {
	for field, before := range map[string]string{
		`"f:labels":{"f:app":{}}`: nobody, `"f:annotations":{"f:leasemap/role":{}}`: nobody, `"f:labels":{"f:tier":{}}`: "green",
	} {
		p := newPlay(t)
		p.stop()
		p.put(podOf("green-known", one, runs(0)), written(podOf("green-first", two, runs(0)), 5, field))
		p.now = at(10)
		p.start()
		p.see(10)
		p.stop()
		p.put(written(podOf("green-known", one, runs(0)), 30, field), written(podOf("green-new", three, runs(20)), 30, field))
		p.now = at(40)
		p.start()
		p.see(40)
		p.see(41)
		p.want(two, before, 1, 9.9)
		p.want(two, "green", 11, 30)
		p.want(one, "green", 41)
		p.want(one, before, 10, 39.9)
		p.want(three, before, 21, 39.9)
		p.want(three, "green", 40, 50)
	}
}

func TestWatchedEditToAnotherFieldCostsNoTime(t *testing.T) {
	p := newPlay(t)
	p.see(10, podOf("green", one, runs(0)))
	p.see(20, written(podOf("green", one, runs(0)), 15, `"f:labels":{"f:app":{},"f:tier":{}}`))
	p.want(one, "green", 10, 15, 20)
}

func TestPodThatWasRelabelledAndFinishedUnwatchedKeepsNoneOfThatTime(t *testing.T) {
	p, done := newPlay(t), succeeded(podOf("blue", one, ran(0, 30)))
	p.see(-100)
	p.see(10, podOf("blue", one, runs(0)))
	p.stop()
	done.Labels["app"] = "green"
	p.put(done, podOf("next", one, runs(32)))
	p.start()
	p.see(40)
	p.want(one, "blue", 9)
	p.want(one, nobody, 10, 30)
	p.want(one, "next", 33)
}

func TestServiceWhosePodsAreAllNewAfterAGapHadNoOwnerInIt(t *testing.T) {
	p, next := newPlay(t), podOf("blue-2", three, runs(30))
	p.see(10, podOf("blue-1", one, runs(0)), serviceOf("shop", two, "blue"))
	p.stop()
	p.remove("blue-1")
	next.CreationTimestamp = stamp(30)
	p.put(next)
	p.start()
	p.see(40)
	p.want(two, nobody, 10, 29)
	p.want(two, "blue", 40)
}

func TestPodWithNoRecordOfItsEditsProvesNoTimeThatWasNotWatched(t *testing.T) {
	p, pod := newPlay(t), podOf("blue", one, runs(0))
	pod.ManagedFields = nil
	p.see(10, pod)
	p.see(60, pod)
	p.see(100)
	p.stop()
	p.put(pod)
	p.now = at(140)
	p.start()
	p.see(140)
	p.want(one, "blue", 11, 59, 141)
	p.want(one, nobody, 100, 139)
}
