package kube

import (
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

const days = 3 * 24 * 3600

func (s *scene) runOn(node string, meta metav1.ObjectMeta, started time.Time, address string) *corev1.Pod {
	s.Helper()
	return s.report(s.create(meta, corev1.PodSpec{NodeName: node}), running(started, address))
}

// node makes a node, or reports one again.
func (s *scene) node(name, address string, ready corev1.ConditionStatus) {
	s.Helper()
	node, nodes := &corev1.Node{ObjectMeta: named(name), Status: corev1.NodeStatus{
		Addresses:  []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: address}},
		Conditions: []corev1.NodeCondition{{Type: corev1.NodeReady, Status: ready}},
	}}, s.k.CoreV1().Nodes()
	if _, err := nodes.UpdateStatus(s.Context(), node, metav1.UpdateOptions{}); err != nil {
		_, err = nodes.Create(s.Context(), node, metav1.CreateOptions{})
		rig.Check(s.T, err)
	}
}

// watch returns a check that nothing new has been said of an address about time that had been vouched for.
func (s *scene) watch(address string) func() {
	vouched, late := s.Progress(), len(s.Late())
	return func() {
		s.Helper()
		for _, c := range s.Late()[late:] {
			if c.Address.Addr().String() == address {
				s.Errorf("%+v came after progress to %v", c, vouched)
			}
		}
	}
}

func undatedEnds(s *scene) {
	addresses, ends := map[string]string{}, []func(){}
	for name, ending := range rig.Endings {
		addresses[name] = fmt.Sprintf("10.30.%d.5", len(ends))
		// With a range for each node, none of these pods may have had another's address.
		node := &corev1.Node{ObjectMeta: named(name), Spec: corev1.NodeSpec{PodCIDRs: []string{fmt.Sprintf("10.30.%d.0/24", len(ends))}}}
		_, err := s.k.CoreV1().Nodes().Create(s.Context(), node, metav1.CreateOptions{})
		rig.Check(s.T, err)
		ends = append(ends, s.k.RunUntil(s.T, ending, s.namespace, name, addresses[name], ago(days)))
	}
	s.catchUp()
	seen := time.Now()
	s.catchUp()
	for _, address := range addresses {
		defer s.watch(address)()
	}
	for _, end := range ends {
		end()
	}
	s.catchUp()
	for name, address := range addresses {
		if name != "evicted-in-crash-loop" { // Its status is like that of a pod that ended long ago.
			s.want(address, seen, name)
		}
		s.want(address, time.Now().Add(time.Second), nobody)
	}
}

func evictedPods(s *scene) {
	s.stop()
	addresses := map[string]string{}
	for name, ending := range rig.Endings {
		addresses[name] = fmt.Sprint("10.31.0.", len(addresses)+1)
		s.k.RunUntil(s.T, ending, s.namespace, name, addresses[name], ago(days))()
		s.runOn("elsewhere", named("after-"+name), ago(3600), addresses[name])
	}
	// This one's status has no time at all.
	addresses["timeless"] = "10.31.1.1"
	lost := exited(corev1.PodFailed, time.Time{}, time.Time{}, addresses["timeless"])
	lost.ContainerStatuses[0].RestartCount = 1
	s.report(s.create(named("timeless"), corev1.PodSpec{}), lost)
	s.runOn("elsewhere", named("after-timeless"), ago(3600), addresses["timeless"])
	s.start()
	s.catchUp()
	asked := time.Now()
	for name := range addresses {
		s.remove(name, 0)
	}
	s.catchUp()
	for name, address := range addresses {
		s.want(address, asked, "after-"+name)
		if ends := s.Sent(func(c api.Claim) bool {
			return c.Address.Addr().String() == address && c.Sure.Until.After(ago(days-60))
		}); len(ends) > 0 {
			s.Errorf("the tenant after %s was interrupted: %+v", name, ends)
		}
	}
}

func firstSeenRestarted(s *scene) {
	s.run(named("stale"), ago(60), "10.32.0.1")
	s.catchUp()
	status, placed := running(ago(0), "10.32.0.1"), ago(2)
	status.StartTime, status.ContainerStatuses[0].RestartCount = new(metav1.NewTime(placed)), 2
	s.report(s.create(named("flaky"), corev1.PodSpec{}), status)
	s.catchUp()
	s.want("10.32.0.1", placed.Add(-1), "stale")
	s.want("10.32.0.1", placed, nobody) // Its first runs may have been there.
	s.want("10.32.0.1", time.Now().Add(time.Second), "flaky")
}

// firstList has pay on a machine of its own with the same address, and cart at a dead node's.
func firstList(s *scene) {
	s.stop()
	s.node("micro", "10.33.0.1", corev1.ConditionTrue)
	s.node("dead", "10.33.0.2", corev1.ConditionUnknown)
	s.node("alive", "10.33.0.3", corev1.ConditionTrue)
	s.node("tunnel", "10.33.0.4", corev1.ConditionTrue)
	started := ago(0)
	pay := s.runOn("micro", named("pay"), started, "10.33.0.1")
	s.run(named("cart"), started, "10.33.0.2")
	s.run(named("twin"), started, "10.33.0.3")
	s.report(s.create(named("job"), corev1.PodSpec{NodeName: "tunnel"}), exited(corev1.PodSucceeded, ago(9), ago(8), "10.33.0.4"))
	s.start()
	s.catchUp()
	time.Sleep(time.Until(ago(-1))) // In the seconds before, a pod may have come and gone unseen.
	s.catchUp()
	for address, service := range map[string]string{"10.33.0.1": "pay", "10.33.0.2": "cart", "10.33.0.3": nobody, "10.33.0.4": "node:tunnel"} {
		s.want(address, time.Now(), service)
	}
	finished := ago(0)
	s.report(pay, exited(corev1.PodSucceeded, started, finished, "10.33.0.1"))
	s.catchUp()
	s.want("10.33.0.1", finished, "pay")
	s.want("10.33.0.1", finished.Add(time.Second), "node:micro")
}

func twinPods(s *scene) {
	s.run(named("dns"), ago(60), "10.34.0.1")
	first := s.run(named("first"), ago(60), "10.34.0.2")
	s.catchUp()
	started := ago(0)
	curl := s.runOn("elsewhere", named("curl"), started, "10.34.0.1")
	s.runOn("elsewhere", named("second"), started, "10.34.0.2")
	s.catchUp()
	finished := ago(0)
	s.report(curl, exited(corev1.PodSucceeded, started, finished, "10.34.0.1"))
	s.report(first, exited(corev1.PodSucceeded, ago(60), finished, "10.34.0.2"))
	s.catchUp()
	for address, services := range map[string][2]string{"10.34.0.1": {"dns", "dns"}, "10.34.0.2": {"first", "second"}} {
		s.want(address, started.Add(-1), services[0])
		s.want(address, started, nobody)
		s.want(address, finished, nobody)
		s.want(address, finished.Add(time.Second), services[1])
	}
}

// unreachableNode has a machine die. A pod and a new node get its pods' addresses before that is known.
func unreachableNode(s *scene) {
	s.node("spot", "10.35.0.1", corev1.ConditionTrue)
	s.runOn("spot", named("lost"), ago(60), "10.35.0.2")
	s.runOn("spot", named("lost-too"), ago(60), "10.35.0.3")
	s.runOn("spot", named("cut-off"), ago(60), "10.35.0.4")
	s.catchUp()
	s.run(named("next"), ago(0), "10.35.0.2")
	s.node("fresh", "10.35.0.3", corev1.ConditionTrue)
	s.catchUp()
	s.want("10.35.0.2", time.Now(), nobody)
	defer s.watch("10.35.0.2")()
	s.node("spot", "10.35.0.1", corev1.ConditionUnknown)
	s.catchUp()
	for address, service := range map[string]string{"10.35.0.1": "node:spot", "10.35.0.2": "next", "10.35.0.3": "node:fresh", "10.35.0.4": "cut-off"} {
		s.want(address, time.Now(), service)
	}
	s.remove("next", 0)
	s.catchUp()
	s.want("10.35.0.2", time.Now(), nobody)
}

// migration has a virtual machine's move fail, and then succeed.
func migration(s *scene) {
	launcher := func(name string) metav1.ObjectMeta {
		return ownedBy(name, "kubevirt.io/v1", "VirtualMachineInstance", &metav1.ObjectMeta{Name: "ledger", UID: "vm"})
	}
	began := ago(60)
	source := s.run(launcher("a"), began, "10.36.0.1")
	s.catchUp()
	started := ago(0)
	target := s.run(launcher("b"), started, "10.36.0.1")
	s.catchUp()
	s.report(target, exited(corev1.PodFailed, started, ago(0), "10.36.0.1"))
	s.catchUp()
	s.want("10.36.0.1", time.Now().Add(time.Second), "ledger")
	target = s.runOn("elsewhere", launcher("c"), ago(0), "10.36.0.1")
	s.catchUp()
	s.report(source, exited(corev1.PodSucceeded, began, ago(0), "10.36.0.1"))
	s.catchUp()
	for at := began; at.Before(time.Now()); at = at.Add(100 * time.Millisecond) {
		s.want("10.36.0.1", at.Add(1), "ledger")
	}
	if got := s.Owner("10.36.0.1", time.Now()); got.Workload != string(target.UID) {
		s.Errorf("the owner is %+v", got)
	}
}

func nodeReuse(s *scene) {
	s.node("old", "10.37.0.1", corev1.ConditionTrue)
	s.node("flapping", "10.37.0.2", corev1.ConditionTrue)
	s.catchUp()
	s.node("old", "10.37.0.1", corev1.ConditionUnknown)
	s.node("flapping", "10.37.0.2", corev1.ConditionUnknown)
	s.catchUp()
	dead := time.Now()
	s.catchUp()
	s.node("new", "10.37.0.1", corev1.ConditionFalse) // Its network is not up yet.
	s.node("flapping", "10.37.0.2", corev1.ConditionTrue)
	s.catchUp()
	replaced := time.Now()
	rig.Check(s.T, s.k.CoreV1().Nodes().Delete(s.Context(), "old", metav1.DeleteOptions{}))
	s.catchUp()
	s.want("10.37.0.1", dead, "node:old")
	s.want("10.37.0.1", replaced, "node:new")
	s.want("10.37.0.1", time.Now(), "node:new")
	s.want("10.37.0.2", dead, "node:flapping")
	if got := s.Owner("10.37.0.2", time.Now()); got.Service != "node:flapping" || got.Yields != "" {
		s.Errorf("a node that is back has %+v", got)
	}
}
