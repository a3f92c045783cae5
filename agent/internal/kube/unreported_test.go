package kube

import (
	"net/netip"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"github.com/leasemap/leasemap/api"
)

// leavesToRanges reports whether another source's range, however narrow, would get the calls of an address that has no claim.
func (p *play) leavesToRanges(address string, seconds float64) bool {
	takes := func(u api.Unreported) bool {
		return !at(seconds).Before(u.From) && at(seconds).Before(u.Until) && (!u.In.IsValid() || u.In.Contains(netip.MustParseAddr(address)))
	}
	return !slices.ContainsFunc(p.Requests(), func(r api.LeaseRequest) bool {
		return takes(api.Unreported{Period: r.Unwatched}) || slices.ContainsFunc(r.Unreported, takes)
	})
}

func (p *play) wantRange(address string, gets bool, seconds ...float64) {
	p.Helper()
	for _, n := range seconds {
		if got := p.leavesToRanges(address, n); got != gets {
			p.Errorf("at %v s, that a range gets the calls of %s is %v", n, address, got)
		}
	}
}

func bound(seconds float64, pod *corev1.Pod) *corev1.Pod {
	pod.Spec.NodeName, pod.CreationTimestamp = "n1", stamp(seconds)
	return pod
}

func TestPodWithNoReportedAddressKeepsRangesOffTheScopeForItsTime(t *testing.T) {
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
	for _, address := range []string{"10.1.0.4", "10.1.0.200", "10.3.0.1", "10.7.0.99", "fd00::1:0:9"} {
		p.wantRange(address, false, 10, 21.9)
		p.wantRange(address, true, 9.9, 22, 100)
	}
	if p.want("10.1.0.5", "web", 15); len(p.Late()) > 0 {
		t.Errorf("these came late: %+v", p.Late())
	}
}

func TestPodThatItsNodesRangeHoldsDoubtsOnlyThatRange(t *testing.T) {
	for neighbour, held := range map[string]bool{"10.1.0.5": true, "10.1.0.70": false} {
		p, node := newPlay(t), nodeOf("n1", corev1.ConditionTrue)
		node.Spec.PodCIDRs = []string{"10.1.0.0/26"}
		p.see(-100, node, bound(-200, podOf("web", neighbour, runs(-200))))
		p.see(10, bound(10, podOf("job", "")))
		p.deleteByForce("job", 20)
		p.see(21)
		p.wantRange("10.1.0.200", held, 15)
		p.wantRange("10.1.0.9", false, 15)
	}
}

func TestPodsThatWentUnseenKeepRangesOffTheScope(t *testing.T) {
	p := newPlay(t)
	p.see(-100, podOf("web", "10.1.0.5", runs(-200)))
	p.see(10)
	p.stop()
	p.start()
	p.see(500)
	p.wantRange("10.1.0.9", false, 10, 499)
	p.wantRange("10.1.0.9", true, 9, 500)
}

func TestSilentNodeKeepsRangesOffTheScopeBeforeItsTimeSettles(t *testing.T) {
	for address, moves := range map[string]bool{"": true, "10.1.0.6": false} {
		p, silent := newPlay(t), nodeOf("n1", corev1.ConditionUnknown)
		silent.Status.Conditions[0].LastTransitionTime = stamp(30)
		p.see(-100, nodeOf("n1", corev1.ConditionTrue), podOf("web", "10.1.0.5", runs(-200)))
		p.see(10, bound(10, podOf("job", address)))
		p.see(31, silent)
		p.see(50, bound(50, podOf("later", "")))
		p.see(200)
		p.see(201, nodeOf("n1", corev1.ConditionTrue))
		p.wantRange("10.1.0.9", false, 10, 30)
		p.wantRange("10.1.0.9", !moves, 31, 200)
		if p.wantRange("10.1.0.9", true, 9, 201); len(p.Late()) > 0 {
			t.Errorf("these came late: %+v", p.Late())
		}
	}
}

func TestLastRunWithNoAddressMayHaveBeenAnywhereInTheScope(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(1, podOf("job", "10.1.0.5", runs(0)))
	p.now = at(20)
	p.put(succeeded(podOf("job", "", again(ran(0, 9), ran(12, 18)))))
	p.remove("job")
	p.see(21)
	p.wantRange("10.1.0.9", false, 12, 18.9)
}

func TestUnreportedRunKeepsRangesOffTheSecondInWhichTheNextStarts(t *testing.T) {
	for _, reportedBefore := range []bool{false, true} {
		for _, from := range []float64{12, 15} {
			p := newPlay(t)
			if p.see(-100, podOf("web", "10.1.0.5", runs(-200))); reportedBefore {
				p.see(11, podOf("job", "10.1.0.7", runs(10)))
			}
			p.see(17, podOf("job", "10.1.0.7", again(ran(from, 15), runs(15))))
			p.wantRange("10.1.0.9", false, from, 15.9)
			p.wantRange("10.1.0.9", true, 16)
			p.want("10.1.0.7", "job", 16)
		}
	}
}

func TestListThatStandsInForASilentWatchKeepsRangesOffThePodsAddresses(t *testing.T) {
	for _, ranged := range []bool{false, true} {
		p, node := newPlay(t), nodeOf("n1", corev1.ConditionTrue)
		if ranged {
			node.Spec.PodCIDRs = []string{"10.1.0.0/26"}
		}
		p.see(-100, node, bound(-200, podOf("web", "10.1.0.5", runs(-200))))
		p.see(10)
		p.source.pods.unheard = true
		p.see(20)
		p.see(21)
		p.wantRange("10.1.0.9", false, 10, 19.9)
		p.wantRange("10.1.0.9", true, 9, 20.5)
		p.wantRange("192.0.2.1", ranged, 15)
		p.want("10.1.0.5", "web", 15)
	}
}

func TestGivenRangesAreLeasedToNobody(t *testing.T) {
	p := newPlay(t)
	p.source.Pools = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("10.2.0.1/32")}
	p.see(10, podOf("web", "10.1.0.5", runs(5)))
	p.see(500)
	p.source.Pools = append(p.source.Pools, netip.MustParsePrefix("10.3.0.0/16"))
	p.see(501)
	for given, second := range map[string]float64{"10.1.0.0/16": -1000, "10.3.0.0/16": 502} {
		if got := p.Claims("", given, at(second)); len(got) != 1 || got[0].Service != api.Unattributed || len(p.Late()) > 0 {
			t.Errorf("%s has %+v, and these came late: %+v", given, got, p.Late())
		}
	}
}

func TestDeletedNodesPodsTakeNoMoreFromRangesThanItsSilenceDid(t *testing.T) {
	for _, seen := range []bool{false, true} {
		p, silent := newPlay(t), nodeOf("n1", corev1.ConditionUnknown)
		silent.Status.Conditions[0].LastTransitionTime = stamp(30)
		p.see(-100, nodeOf("n1", corev1.ConditionTrue), bound(-200, podOf("web", "10.1.0.5", runs(-200))))
		p.see(25)
		if p.put(silent); seen {
			p.see(31)
		}
		p.remove("node-n1")
		p.see(34)
		p.see(40)
		p.see(200)
		p.wantRange("192.0.2.1", false, 10, 30)
		p.wantRange("192.0.2.1", true, 31, 39, 199)
	}
}

func TestCrashesInOneSandboxTakeNothingFromRanges(t *testing.T) {
	for made, same := range map[float64]bool{-200: true, 15: false} {
		p, crashing := newPlay(t), podOf("job", "10.1.0.7", again(ran(12, 13), runs(16)))
		crashing.Status.Conditions = []corev1.PodCondition{{Type: corev1.PodReadyToStartContainers, Status: corev1.ConditionTrue, LastTransitionTime: stamp(made)}}
		p.see(-100, podOf("job", "10.1.0.7", runs(-200)))
		p.see(10)
		p.see(17, crashing)
		p.wantRange("192.0.2.1", same, 12.5)
	}
}

// After its last status it stayed where it was, or it got a sandbox at any other address.
func TestCrashingPodThatIsDeletedKeepsRangesOffEveryAddressSinceItsLastStatus(t *testing.T) {
	p := newPlay(t)
	p.see(-100, podOf("job", "10.1.0.7", runs(-200)))
	p.see(9, podOf("job", "10.1.0.7", ran(-200, 8)))
	p.deleteByForce("job", 20)
	p.see(21)
	p.see(100)
	p.wantRange("192.0.2.1", false, 15)
	p.wantRange("192.0.2.1", true, 0, 100)
}

func TestSilentWatchOfNodesOrServicesKeepsRangesOffTheScope(t *testing.T) {
	for kind := range 3 {
		p := newPlay(t)
		p.see(-100)
		p.see(10)
		*[]*bool{&p.source.nodes.unheard, &p.source.services.unheard, &p.source.endpoints.unheard}[kind] = true
		p.see(20)
		p.see(21)
		p.wantRange("192.0.2.1", false, 10, 19.9)
		p.wantRange("192.0.2.1", true, 9, 20.5)
		if s := p.source; !s.nodes.audited || !s.services.audited || !s.endpoints.audited {
			t.Error("a silent watch is not checked")
		}
	}
}
