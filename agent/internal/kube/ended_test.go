package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestEvictedPodInAListIsAStrayOnlyUntilItsLastStatus(t *testing.T) {
	for written, owner := range map[float64]string{-200: "job", 12: nobody} {
		p, evicted := newPlay(t), podOf("evicted", "")
		evicted.Status.Phase = corev1.PodFailed
		evicted.ManagedFields = []metav1.ManagedFieldsEntry{
			{Subresource: "status", Time: new(stamp(written))}, {Subresource: "status", Time: new(stamp(-300))}, {Time: new(stamp(14))},
		}
		p.see(-100)
		p.see(13, succeeded(podOf("job", one, ran(10, 11))))
		p.see(20)
		p.stop()
		p.put(evicted)
		p.start()
		p.see(21)
		p.want(one, owner, 10.5, 11.5)
	}
}

func TestPodOfADeadNodeStaysInDoubtWhenTheNodeIsDeleted(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, nodeOf("cart", corev1.ConditionTrue), podOf("cart", one, runs(0)))
	p.see(10, nodeOf("cart", corev1.ConditionUnknown))
	p.remove("node-cart")
	p.see(20)
	p.see(31, podOf("mail", one, runs(30)))
	p.want(one, "mail", 31, 100)
}

func TestRouteThatWasEditedUnseenSaysNothingOfThePodsPast(t *testing.T) {
	for watched, backend := range map[bool]string{true: "cart", false: ""} {
		p, next := newPlay(t), routing("443=cart", podOf("edge-2", two, runs(20)))
		next.CreationTimestamp = stamp(18)
		p.see(10, routing("443=cart", podOf("edge-1", one, runs(0))))
		if watched {
			p.see(30, next)
		} else {
			p.missPods(30, next)
		}
		p.see(31)
		p.wantRoute("ns/edge", 443, backend, 20, 24)
		p.wantRoute("ns/edge", 443, "cart", 19, 31)
	}
}
