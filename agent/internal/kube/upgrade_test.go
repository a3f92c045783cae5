package kube

import (
	"testing"

	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

// listWithNoCursor is the first list of a source whose directory has no cursor for a resource.
func listWithNoCursor[T any](p *play, m *mirror[T], kind runtime.Object) {
	m.objects, m.cursor, p.shown = nil, "", 0
	listAs(p, m, kind)
}

// Release 0.4.0 saved no cursor, and up to 0.5.0 there was none for nodes and EndpointSlices.
func TestUpgradeWithNoCursorKeepsWhatWasNotWrittenInItsStop(t *testing.T) {
	const machine, host = "10.0.5.1", "172.20.0.9"
	for name, c := range map[string]struct {
		upgrade, kept bool
		written       float64
	}{
		"nothing changed":        {true, true, 5},
		"written in the stop":    {true, false, 30},
		"this release's own gap": {false, false, 5},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t)
			objects := append(listing("ns", "db", host), nodeAt("n1", machine), routing("443=cart", podOf("edge", one, runs(0))))
			p.see(10, objects...)
			p.see(20)
			node := p.Owner(machine, at(15)).Service
			p.stop()
			for _, o := range objects[1:] {
				o := o.(metav1.Object)
				p.objects[o.GetUID()].(metav1.Object).SetManagedFields([]metav1.ManagedFieldsEntry{{Time: new(stamp(c.written))}})
			}
			p.start()
			p.now, p.source.partCursor = at(50), c.upgrade
			listWithNoCursor(p, p.source.pods, &corev1.Pod{})
			listWithNoCursor(p, p.source.nodes, &corev1.Node{})
			listWithNoCursor(p, p.source.endpoints, &discoveryv1.EndpointSlice{})
			p.see(50)
			p.see(51)
			service, backend := "db.svc", "cart"
			if node == nobody {
				t.Fatal("the node had no owner before the stop")
			} else if !c.kept {
				node, service, backend = nobody, nobody, ""
			}
			p.want(machine, node, 21, 49)
			p.want(host, service, 21, 49)
			p.wantRoute(edge, 443, backend, 21, 49)
		})
	}
}
