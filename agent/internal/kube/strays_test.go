package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func (p *play) deleteByForce(name string, seconds float64) {
	pod := p.objects[metaOf(name).UID].(*corev1.Pod)
	pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds, p.now = new(stamp(seconds)), new(int64(0)), at(seconds)
	p.remove(name)
}

func TestPodWithNoReportedExitKeepsNoTimeThatAnotherMayHaveHad(t *testing.T) {
	for fenced, owner := range map[bool]string{false: nobody, true: "cart"} {
		p, node := newPlay(t), nodeOf("cart", corev1.ConditionTrue)
		if fenced {
			node.Spec.PodCIDRs = []string{"10.0.0.0/24"}
		}
		p.see(-100, node)
		p.see(1, podOf("cart", two, runs(0)), podOf("db", three, runs(0)))
		p.see(60, podOf("job", ""))
		p.deleteByForce("cart", 70)
		p.see(70.5)
		p.want(two, "cart", 10, 69)
		p.deleteByForce("job", 75) // Its kubelet never said where it ran.
		p.see(75.5)
		p.want(two, "cart", 10)
		p.want(two, owner, 65, 69)
		p.want(three, "db", 65, 69)
	}
}

func TestPodThatWentUnseenMayHaveHadANewPodsFirstSecond(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(10, podOf("early", three, runs(5)))
	p.stop()
	p.put(podOf("mail", one, runs(20)))
	p.start()
	p.see(30)
	p.see(31, podOf("late", two, runs(25)))
	p.want(three, "early", 5)
	p.want(one, nobody, 20.1)
	p.want(one, "mail", 21)
	p.want(two, nobody, 25.1)
	p.want(two, "late", 26)
}

func TestRunAtAKnownAddressIsNoStray(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("cart", one, runs(0)))
	p.see(12, succeeded(podOf("job", two, ran(10, 11))))
	p.see(20, withoutSandbox(podOf("cart", one, runs(0))))
	p.see(26, podOf("cart", three, again(ran(0, 23), runs(25))))
	p.want(two, "job", 10, 11.9)
}

func TestOrphanKeepsItsNameAtANewAddress(t *testing.T) {
	db := func(owned bool, address string, c corev1.ContainerStatus) *corev1.Pod {
		pod := podOf("db-0", address, c)
		if pod.Labels, pod.GenerateName = nil, "db-"; owned {
			pod.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "StatefulSet", Name: "db", UID: "set", Controller: new(true)}}
		}
		return pod
	}
	p := newPlay(t)
	p.see(1, db(true, one, runs(0)))
	p.see(12, db(false, two, again(ran(0, 9), runs(10))))
	p.want(two, "db", 12)
	p.see(21, withoutSandbox(db(false, two, again(ran(0, 9), ran(10, 20)))))
	p.see(200)
	p.see(201)
	p.stop()
	p.start()
	p.see(301, db(false, three, again(ran(10, 20), runs(300))))
	p.want(three, "db", 301)
}

func TestFallbackNameDoesNotSplitAService(t *testing.T) {
	p, lost := newPlay(t), podOf("shop-2", two, runs(0))
	lost.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "ReplicaSet", Name: "shop-abc", UID: "gone", Controller: new(true)}}
	named, shop := podOf("shop-1", one, runs(0)), serviceOf("shop", three, "")
	lost.Labels, named.Labels["tier"], shop.Spec.Selector = map[string]string{"tier": "shop"}, "shop", map[string]string{"tier": "shop"}
	p.see(1, named, lost, shop)
	p.see(2)
	p.see(3)
	p.want(three, "shop", 1, 3)
}
