package kube

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// missPods has the source find new versions of pods by a list, at a time.
func (p *play) missPods(seconds float64, pods ...*corev1.Pod) {
	for _, pod := range pods {
		p.version++
		pod.ResourceVersion, p.objects[pod.UID] = fmt.Sprint(p.version), pod
	}
	p.now = at(seconds)
	listAs(p, p.source.pods, &corev1.Pod{})
	p.see(seconds)
}

func TestPodThatChangedInAGapKeepsItsAddressUnlessALabelMayHaveRenamedIt(t *testing.T) {
	for name, c := range map[string]struct {
		labelled, changed, reported bool
		owner                       string
	}{
		"it did not change":                  {true, false, false, "web"},
		"it has no label and did not change": {false, false, false, "web"},
		"its kubelet wrote":                  {true, true, true, "web"},
		"no write is on record":              {true, true, false, "web"},
		"a label may have come and gone":     {false, true, true, nobody},
	} {
		t.Run(name, func(t *testing.T) {
			p, pod := newPlay(t), podOf("web", one, runs(0))
			if !c.labelled {
				pod.Labels = nil
			}
			p.see(-100)
			p.see(10, pod)
			if c.reported {
				pod.ManagedFields = append(pod.ManagedFields, metav1.ManagedFieldsEntry{Subresource: "status", Time: new(stamp(200))})
			}
			if c.changed {
				p.missPods(500, pod)
			} else {
				p.missPods(500)
			}
			p.see(501)
			p.missPods(900)
			p.want(one, c.owner, 10, 499)
			p.want(one, "web", 5, 9.9, 501, 899, 901)
		})
	}
}

func TestPodIsNobodysForAGapInWhichItsRecordShowsThatARoleMayHaveComeAndGone(t *testing.T) {
	for name, c := range map[string]struct {
		own, status float64
		owner       string
	}{
		"its kubelet wrote":           {0, 200, "web"},
		"the writer's entry has gone": {0, 1, nobody},
		"another field was written":   {300, 1, "web"},
	} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", stopped ", stopped), func(t *testing.T) {
				p, pod := newPlay(t), written(podOf("web", one, runs(0)), 0, "")
				p.see(-100)
				p.see(10, pod)
				written(pod, c.own, `"f:finalizers":{}`)
				if pod.ManagedFields = append(pod.ManagedFields, metav1.ManagedFieldsEntry{Subresource: "status", Time: new(stamp(c.status))}); stopped {
					p.stop()
					p.put(pod)
					p.now = at(500)
					p.start()
					p.see(500)
				} else {
					p.missPods(500, pod)
				}
				p.want(one, c.owner, 11, 499)
				p.want(one, "web", 5, 501)
			})
		}
	}
}

func TestPodKeepsAGapIfNoCursorShowsThatItHasChanged(t *testing.T) {
	p := newPlay(t)
	p.see(-100)
	p.see(10, written(podOf("web", one, runs(0)), 0, ""))
	p.stop()
	p.now, p.shown = at(500), 0
	p.start()
	p.see(500)
	p.want(one, "web", 11, 499)
}

func TestEndpointThatCameAfterItsPodLeadsToItAcrossStops(t *testing.T) {
	for name, c := range map[string]struct {
		before  string
		made    float64
		backend string
	}{
		"it was switched in the stop":  {one, 5, "ns/newdb"},
		"it was there before the pod":  {two, 15, ""},
		"the pod was made in the stop": {one, 40, ""},
	} {
		t.Run(name, func(t *testing.T) {
			p, pod := newPlay(t), madeAt(c.made, podOf("newdb", two, runs(c.made)))
			p.see(10, newerThanPods(listing("ns", "legacy", c.before))...)
			if c.made < 30 {
				p.put(pod)
			}
			p.see(30)
			for _, seconds := range []float64{500, 900} {
				p.stop()
				p.put(append(newerThanPods(listing("ns", "legacy", two)), pod)...)
				p.start()
				p.see(seconds)
				p.wantBackends("ns/legacy.svc", 80, c.backend, seconds)
			}
		})
	}
}

func TestPortLeadsToTheLastPodsOfTheEndpointsThatItLists(t *testing.T) {
	const host = "172.20.0.9"
	point := func(p *play, seconds float64, to ...string) {
		p.see(seconds, newerThanPods(listing("ns", "legacy", to...))[1])
	}
	scrape := func(p *play) {
		slice := madeAt(40, listing("ns", "legacy", three)[1].(*discoveryv1.EndpointSlice))
		slice.UID, slice.Ports[0].Name = "metrics", new("metrics")
		p.see(40, slice, podOf("exporter", three, runs(0)))
	}
	for name, c := range map[string]struct {
		story   func(*play)
		backend string
	}{
		"a move in two edits":           {func(p *play) { point(p, 30, one, host); point(p, 40, host) }, ""},
		"another port gets an endpoint": {func(p *play) { p.remove("db"); point(p, 30); scrape(p) }, "ns/db"},
		"and the dead one stays listed": {func(p *play) { p.remove("db"); scrape(p) }, "legacy.svc@" + one + " ns/db"},
		"it is rewritten in a stop": {func(p *play) {
			p.remove("db")
			p.see(30)
			p.stop()
			p.objects["ns/legacy/slice"].(metav1.Object).SetManagedFields(nil)
			p.start()
		}, "ns/db"},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			p.see(10, append(newerThanPods(listing("ns", "legacy", one)), madeAt(-2000, podOf("db", one, runs(0))))...)
			p.see(20)
			c.story(p)
			p.see(50)
			p.wantBackends("ns/legacy.svc", 80, c.backend, 50)
		})
	}
}

func TestEndpointThatMayHaveBeenListedAnewForgetsItsFormerPod(t *testing.T) {
	p, objects := newPlay(t), listing("ns", "legacy", one)
	slice := madeAt(-2e8, objects[1].(*discoveryv1.EndpointSlice))
	p.see(10, append(objects, madeAt(-3e8, podOf("db", one, runs(0))))...)
	p.wantBackends("ns/legacy.svc", 80, "ns/db", 10)
	p.stop()
	p.remove("db")
	slice.ManagedFields = nil // It may have been written just now.
	p.put(slice, madeAt(-1e8, podOf("newdb", one, runs(30))))
	p.start()
	p.see(50)
	p.wantBackends("ns/legacy.svc", 80, "", 50)
}

func TestPodThatIsReroutedAndLeavesBetweenTwoSnapshotsFollowsNoFormerRoute(t *testing.T) {
	for name, last := range map[string]*corev1.Pod{
		"it finished":             succeeded(podOf("gate-1", two, ran(0, 30))),
		"and showed no address":   succeeded(podOf("gate-1", "", ran(0, 30))),
		"it has lost its sandbox": withoutSandbox(podOf("gate-1", two, ran(0, 30))),
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			p.see(1, routing("443=old", podOf("gate-0", one, runs(0))), routing("443=old", podOf("gate-1", two, runs(0))))
			p.see(10)
			p.now = at(20)
			p.put(routing("443=new", podOf("gate-1", two, runs(0))))
			p.see(35, routing("443=new", last))
			p.see(36)
			p.wantRoute("ns/gate", 443, "", 20, 25, 30.9)
			p.wantRoute("ns/gate", 443, "old", 9, 35, 40)
		})
	}
}
