package kube

import (
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/leasemap/leasemap/api"
)

// wantDoubt checks that an address has no owner at some times, and that no wider range would get it.
func (p *play) wantDoubt(address string, seconds ...float64) {
	p.Helper()
	p.want(address, nobody, seconds...)
	for _, n := range seconds {
		if len(p.Claims("", address, at(n))) == 0 {
			p.Errorf("at %v s, %s would go to a wider range", n, address)
		}
	}
}

func madeAt[T metav1.Object](seconds float64, o T) T {
	o.SetCreationTimestamp(stamp(seconds))
	return o
}

func nodeAt(name, address string) *corev1.Node {
	node := nodeOf(name, corev1.ConditionTrue)
	node.Status.Addresses = []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: address}}
	return node
}

func TestDeadNodeAndItsPodsKeepNoTimeThatAnUnreportedPodMayHaveHad(t *testing.T) {
	const machine = "10.0.5.1"
	for _, fenced := range []bool{false, true} {
		p, dead, live := newPlay(t), nodeAt("cart", machine), nodeOf("job", corev1.ConditionTrue)
		neighbour := podOf("db", "10.0.1.9", runs(0))
		if neighbour.Spec.NodeName = "job"; fenced {
			dead.Spec.PodCIDRs, live.Spec.PodCIDRs = []string{"10.0.0.0/24"}, []string{"10.0.1.0/24"}
		}
		p.see(-100, dead, live)
		p.see(1, podOf("cart", two, runs(0)), neighbour)
		p.see(59)
		p.see(65, succeeded(podOf("job", "", ran(60, 64))))
		dead.Status.Conditions[0].Status = corev1.ConditionUnknown // That is said only some time after its death.
		p.see(70, dead)
		p.want(two, "cart", 59, 65, 80)
		p.want(machine, "node:cart", 59, 65, 80)
		p.want("10.0.1.9", "db", 62)
		if fenced {
			p.want(two, "cart", 62)
			p.want(machine, "node:cart", 62)
		} else {
			p.wantDoubt(two, 60, 64.9)
			p.wantDoubt(machine, 60, 64.9)
		}
	}
}

func TestPodThatIsFirstSeenOnADeadNodeGetsNoUnwatchedTime(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(10)
	p.stop()
	p.put(nodeOf("cart", corev1.ConditionUnknown), podOf("cart", two, runs(15)), podOf("db", three, runs(15)))
	p.start()
	p.see(60)
	p.wantDoubt(two, 16, 59)
	p.want(two, "cart", 60)
	p.want(three, "db", 16, 59)
}

func TestDeadPodGivesWayToAnEndpointThatWasListedSince(t *testing.T) {
	for listed, owner := range map[float64]string{2: "cart", 101: nobody} {
		p := newPlay(t)
		p.put(listing("ns", "db")...)
		p.see(1, nodeOf("cart", corev1.ConditionTrue), podOf("cart", two, runs(0)))
		objects := listing("ns", "db", two)
		if listed < 100 {
			p.see(listed, objects...)
		}
		p.see(99)
		p.see(100, nodeOf("cart", corev1.ConditionUnknown))
		p.see(101, objects...)
		p.want(two, "cart", 98)
		p.want(two, owner, 101, 200)
	}
}

func TestPodOfADeletedDeadNodeStillYieldsAfterARestart(t *testing.T) {
	p := newPlay(t)
	p.see(1, nodeOf("cart", corev1.ConditionTrue), podOf("cart", two, runs(0)))
	p.see(10, nodeOf("cart", corev1.ConditionUnknown))
	p.remove("node-cart")
	p.see(11)
	p.stop()
	p.start()
	p.see(20)
	if c := p.Owner(two, at(30)); c.Yields != api.YieldForGood {
		t.Errorf("its claim is %+v", c)
	}
}

func TestRunThatIsFirstReportedAfterADeletionIsClaimed(t *testing.T) {
	p, crash := newPlay(t), ran(0, 5)
	waiting := again(crash, corev1.ContainerStatus{})
	deleted := func(c corev1.ContainerStatus) *corev1.Pod {
		pod := podOf("cart", two, c)
		pod.DeletionTimestamp, pod.DeletionGracePeriodSeconds = new(stamp(50)), new(int64(30))
		return pod
	}
	p.see(1, podOf("cart", two, runs(0)))
	p.see(6, podOf("cart", two, waiting))
	p.see(19)
	p.see(20, deleted(waiting))
	p.wantDoubt(two, 21.9) // It may have started again, and have been killed only now.
	p.see(40, succeeded(deleted(again(crash, ran(18, 38)))))
	p.see(41)
	p.want(two, "cart", 3, 19, 25, 38.9)
	p.want(two, nobody, 39)
}

func TestEndpointIsNoYoungerForAChangeOfTheServicesThatListIt(t *testing.T) {
	const host = "172.20.0.9"
	p := newPlay(t)
	p.see(1)
	p.see(10, listing("a", "db", host)...)
	first := p.Owner(host, at(10)).Since
	p.see(19)
	p.see(20, listing("a", "old", host)...)
	p.see(29)
	p.remove("a/old")
	p.see(30)
	for _, n := range []float64{20, 30} {
		if c := p.Owner(host, at(n)); !c.Since.Equal(first) {
			t.Errorf("at %v s the claim is %+v, and would outrank one that came after %v", n, c, first)
		}
	}
}

func TestPodHasAFurtherAddressThatAnEarlierPodHasLeft(t *testing.T) {
	for _, late := range []bool{false, true} {
		p, cart, job := newPlay(t), podOf("cart", one, runs(20)), succeeded(podOf("job", two, ran(0, 10)))
		cart.Annotations = map[string]string{networksAnnotation: `[{"ips": ["` + two + `"]}]`}
		if p.see(1, podOf("job", two, runs(0))); !late {
			p.see(11, job)
		}
		p.see(21, cart)
		p.see(30, job)
		p.want(two, "job", 5)
		p.want(two, "cart", 20, 100)
	}
}

func TestAddressThatOnlyASkippedVersionHadGoesToNoRange(t *testing.T) {
	const machine, virtualIP, host, moved = "10.0.5.1", "10.96.0.9", "172.20.0.9", "172.20.0.10"
	p := newPlay(t)
	p.see(-100, listing("ns", "ext", host)...)
	p.see(10)
	p.now = at(40)
	p.put(podOf("job", one, runs(15)), succeeded(podOf("job", "", ran(15, 30))))
	p.put(podOf("cart", two, runs(15)), podOf("cart", three, again(ran(15, 30), runs(35))))
	p.put(madeAt(12, nodeAt("spot", machine)), madeAt(12, serviceOf("shop", virtualIP, "shop")))
	p.remove("node-spot")
	p.remove("shop")
	p.put(slices.Concat(listing("ns", "ext", moved)[1:], listing("ns", "ext", host)[1:])...)
	p.see(40)
	p.want(one, "job", 16, 29)
	p.want(two, "cart", 16, 29)
	p.want(three, "cart", 36)
	for _, address := range []string{machine, virtualIP, moved} {
		if p.wantDoubt(address, 12, 39); len(p.Claims("", address, at(40))) > 0 {
			t.Errorf("%s is still claimed", address)
		}
	}
}

func TestPodThatWasRelabelledAndMovedBetweenSnapshotsKeepsNoneOfThatTime(t *testing.T) {
	p, green := newPlay(t), func(pod *corev1.Pod) *corev1.Pod {
		pod.Labels["app"] = "green"
		return pod
	}
	p.see(1, podOf("blue", one, runs(0)))
	p.see(10)
	p.see(30, green(podOf("blue", one, runs(0))), green(podOf("blue", two, again(ran(0, 20), runs(25)))))
	p.want(one, "blue", 9)
	p.wantDoubt(one, 15)
}

func TestPodWithNoServiceLabelGetsNoUnwatchedTimeInWhichItMayHaveHadOne(t *testing.T) {
	p, debug := newPlay(t), podOf("debug", one, runs(15))
	p.see(-100)
	p.see(10)
	p.stop()
	debug.Labels = nil
	p.put(debug)
	p.now = at(60)
	p.start()
	p.see(60)
	p.wantDoubt(one, 20, 59)
	p.want(one, "debug", 60)
}

func TestLastRunThatIsReportedWithNoAddressIsNotTakenToHaveHadTheOneBefore(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("job", one, runs(0)))
	p.see(29)
	p.see(31, succeeded(podOf("job", "", again(ran(0, 10), ran(20, 30))))) // It may have had a new sandbox.
	p.see(32)
	p.want(one, "job", 5, 10.9)
	p.wantDoubt(one, 11, 25)
}

func TestFirstRunThatIsReportedTooLateIsClaimedSoThatTheMapSaysSo(t *testing.T) {
	for _, placedBefore := range []bool{false, true} {
		p := newPlay(t)
		p.see(-100)
		if p.see(1, podOf("report", "")); placedBefore {
			p.see(11, podOf("report", two, runs(10)))
			p.see(20, withoutSandbox(podOf("report", two, ran(10, 19))))
		}
		for _, n := range []float64{100, 101, 102} {
			p.see(n)
		}
		p.see(103, podOf("report", one, again(ran(10, 19), runs(95))))
		if late := p.Late(); (len(late) == 0) != placedBefore {
			t.Errorf("with an earlier address: %v, these are too late: %+v", placedBefore, late)
		}
	}
}

func TestEndpointAtTheAddressOfAPodWhoseExitIsReportedLateGoesToNoRange(t *testing.T) {
	p := newPlay(t)
	p.put(listing("ns", "db")...)
	p.see(1, podOf("job", two, runs(0)))
	p.see(14)
	p.see(15, listing("ns", "db", two)...)
	p.see(29)
	p.see(30, succeeded(podOf("job", two, ran(0, 10))))
	p.want(two, "job", 5, 10.9)
	p.wantDoubt(two, 15, 29.9)
	p.want(two, "db.svc", 30)
}

func TestPodThatWasNeverBehindAServiceTakesNoTimeFromIt(t *testing.T) {
	p, server := newPlay(t), listening(podOf("shop", one, runs(0)), corev1.ContainerPort{Name: "http", ContainerPort: 80})
	shop, hook := serviceOf("shop", two, "", corev1.ServicePort{Port: 80, TargetPort: intstr.FromString("http")}), succeeded(podOf("hook", three, ran(15, 19)))
	shop.Spec.Selector, server.Labels["chart"], hook.Labels["chart"] = map[string]string{"chart": "shop"}, "shop", "shop"
	p.see(10, server, shop)
	p.see(14)
	p.see(20, hook)
	p.want(two, "shop", 17)
}

func TestOldSliceTakesNothingFromAPodWhoseNodeFlaps(t *testing.T) {
	p := newPlay(t)
	p.put(listing("ns", "db")...)
	p.see(1, nodeOf("cart", corev1.ConditionTrue), podOf("cart", two, runs(0)))
	p.see(2, listing("ns", "db", two)...)
	p.see(99)
	for i, ready := range []corev1.ConditionStatus{corev1.ConditionUnknown, corev1.ConditionTrue, corev1.ConditionUnknown} {
		p.see(float64(100+5*i), nodeOf("cart", ready))
	}
	p.want(two, "cart", 102, 107, 112)
}

func TestDeletedServiceTakesNoTimeFromAnEndpointThatOthersList(t *testing.T) {
	const host = "172.20.0.9"
	p := newPlay(t)
	p.see(10, slices.Concat(listing("a", "db", host), listing("b", "db", host), listing("c", "db", host))...)
	p.see(19)
	p.remove("c/db")
	p.see(25)
	p.want(host, "db.svc@"+host, 22)
}

func TestSharedAddressIsAsOldAsItsServices(t *testing.T) {
	p, shop, mail := newPlay(t), madeAt(-50, serviceOf("shop", one, "shop")), madeAt(-40, serviceOf("mail", two, "mail"))
	shop.Spec.ExternalIPs, mail.Spec.ExternalIPs = []string{three}, []string{three}
	if p.see(10, shop, mail); !p.Owner(three, at(10)).Since.Equal(at(-50)) {
		t.Errorf("the claim is %+v", p.Owner(three, at(10)))
	}
}

func TestListedSliceIsNoNewerThanAPodForALaterEdit(t *testing.T) {
	p, objects := newPlay(t), listing("ns", "legacy", two)
	objects[1].(metav1.Object).SetManagedFields(nil) // It may have been written just now.
	p.put(append(objects, madeAt(-1e8, podOf("cart", two, runs(0))))...)
	madeAt(-2e8, p.objects["ns/legacy/slice"].(metav1.Object))
	p.stop()
	p.start()
	p.see(10)
	p.wantBackends("ns/legacy.svc", 80, "", 10)
}

func TestPodThatWasRelabelledBeforeASnapshotHadItHasNoVersionUntilThen(t *testing.T) {
	p, versioned := newPlay(t), func(version string) *corev1.Pod {
		pod := podOf("db", one, runs(15))
		pod.Labels["version"] = version
		return pod
	}
	p.source.LabelKeys = DefaultLabelKeys
	p.see(10)
	p.see(30, versioned("1"), versioned("2"))
	p.want(one, "db", 20, 30)
	if before, after := p.Owner(one, at(20)).Version, p.Owner(one, at(31)).Version; before == "2" || after != "2" {
		t.Errorf("its version was %q, and is %q", before, after)
	}
}
