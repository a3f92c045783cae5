package kube

import (
	"fmt"
	"testing"

	corev1 "k8s.io/api/core/v1"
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

func TestPodWhoseChangeInAGapMayHaveBeenUndoneIsNobodysForIt(t *testing.T) {
	for name, c := range map[string]struct {
		labelled, changed, reported bool
		owner                       string
	}{
		"it did not change":                  {true, false, false, "web"},
		"it has no label and did not change": {false, false, false, "web"},
		"its kubelet wrote":                  {true, true, true, "web"},
		"no write is on record":              {true, true, false, nobody},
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
