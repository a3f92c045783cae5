package kube

import (
	"net/netip"
	"testing"

	corev1 "k8s.io/api/core/v1"
)

// wantRange checks whether another source's range would get an address's calls.
func (p *play) wantRange(named, address string, gets bool, seconds ...float64) {
	p.Helper()
	a := netip.MustParseAddr(address)
	for _, n := range seconds {
		got := true
		for bits := netip.MustParsePrefix(named).Bits(); bits <= a.BitLen(); bits++ {
			got = got && len(p.Claims("", netip.PrefixFrom(a, bits).Masked().String(), at(n))) == 0
		}
		if got != gets {
			p.Errorf("at %v s, that %s gets the calls of %s is %v", n, named, address, got)
		}
	}
}

func bound(seconds float64, pod *corev1.Pod) *corev1.Pod {
	pod.Spec.NodeName, pod.CreationTimestamp = "n1", stamp(seconds)
	return pod
}

func TestPodWithNoReportedAddressKeepsRangesOffThePoolForItsTime(t *testing.T) {
	p := newPlay(t)
	p.see(-300, succeeded(podOf("old", "10.1.3.9", ran(-310, -305))), podOf("web", "10.1.0.5", runs(-310)), podOf("six", "fd00::5", runs(-310)))
	p.remove("old")
	p.see(-200)
	p.see(-199)
	p.stop()
	p.start()
	p.see(-100)
	p.see(10, bound(10, podOf("job", "")))
	p.deleteByForce("job", 20)
	p.see(21)
	p.see(30, podOf("new", "10.7.0.5", runs(29)))
	p.see(100)
	for named, address := range map[string]string{
		"10.1.0.0/26": "10.1.0.60", "10.1.3.0/24": "10.1.3.200", "10.1.0.0/16": "10.1.2.7", "0.0.0.0/0": "10.7.0.99", "fd00::/64": "fd00::1:0:9",
		"10.1.0.4/31": "10.1.0.4", "fd00::/124": "fd00::9",
	} {
		p.wantRange(named, address, false, 10, 21.9)
		p.wantRange(named, address, true, 9.9, 22, 100)
	}
	for named, address := range map[string]string{"10.1.0.128/25": "10.1.0.200", "10.1.2.0/24": "10.1.2.7", "10.1.0.0/16": "10.1.4.1", "0.0.0.0/0": "10.3.0.1"} {
		p.wantRange(named, address, true, 15)
	}
	if p.want("10.1.0.5", "web", 15); len(p.Late()) > 0 {
		t.Errorf("these came late: %+v", p.Late())
	}
}

func TestPodThatItsNodesRangeHoldsDoubtsNoPool(t *testing.T) {
	for neighbour, held := range map[string]bool{"10.1.0.5": true, "10.1.0.70": false} {
		p, node := newPlay(t), nodeOf("n1", corev1.ConditionTrue)
		node.Spec.PodCIDRs = []string{"10.1.0.0/26"}
		p.see(-100, node, bound(-200, podOf("web", neighbour, runs(-200))))
		p.see(10, bound(10, podOf("job", "")))
		p.deleteByForce("job", 20)
		p.see(21)
		p.wantRange("10.1.0.0/16", "10.1.0.200", held, 15)
	}
}

func TestPodsThatWentUnseenKeepRangesOffThePool(t *testing.T) {
	p := newPlay(t)
	p.see(-100, podOf("web", "10.1.0.5", runs(-200)))
	p.see(10)
	p.stop()
	p.start()
	p.see(500)
	p.wantRange("10.1.0.0/16", "10.1.0.9", false, 10, 499)
	p.wantRange("10.1.0.0/16", "10.1.0.9", true, 9, 500)
}

func TestSilentNodeKeepsRangesOffThePoolBeforeItsTimeSettles(t *testing.T) {
	for address, moves := range map[string]bool{"": true, "10.1.0.6": false} {
		p, silent := newPlay(t), nodeOf("n1", corev1.ConditionUnknown)
		silent.Status.Conditions[0].LastTransitionTime = stamp(30)
		p.see(-100, nodeOf("n1", corev1.ConditionTrue), podOf("web", "10.1.0.5", runs(-200)))
		p.see(10, bound(10, podOf("job", address)))
		p.see(31, silent)
		p.see(50, bound(50, podOf("later", "")))
		p.see(200)
		p.see(201, nodeOf("n1", corev1.ConditionTrue))
		p.wantRange("10.1.0.0/16", "10.1.0.9", false, 10, 30)
		p.wantRange("10.1.0.0/16", "10.1.0.9", !moves, 31, 200)
		if p.wantRange("10.1.0.0/16", "10.1.0.9", true, 9, 201); len(p.Late()) > 0 {
			t.Errorf("these came late: %+v", p.Late())
		}
	}
}

func TestLastRunWithNoAddressMayHaveBeenAnywhereInThePool(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("job", "10.1.0.5", runs(0)))
	p.now = at(20)
	p.put(succeeded(podOf("job", "", again(ran(0, 9), ran(12, 18)))))
	p.remove("job")
	p.see(21)
	p.wantRange("10.1.0.0/16", "10.1.0.9", false, 12, 18.9)
}

func TestUnreportedRunKeepsRangesOffTheSecondInWhichTheNextStarts(t *testing.T) {
	for _, reportedBefore := range []bool{false, true} {
		for _, from := range []float64{12, 15} {
			p := newPlay(t)
			if p.see(-100, podOf("web", "10.1.0.5", runs(-200))); reportedBefore {
				p.see(11, podOf("job", "10.1.0.7", runs(10)))
			}
			p.see(17, podOf("job", "10.1.0.7", again(ran(from, 15), runs(15))))
			p.wantRange("10.1.0.0/16", "10.1.0.9", false, from, 15.9)
			p.wantRange("10.1.0.0/16", "10.1.0.9", true, 16)
			p.want("10.1.0.7", "job", 16)
		}
	}
}
