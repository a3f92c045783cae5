package detour

import (
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
)

// A web joins nodes by links that deliver at once, unless they are cut.
type web struct {
	nodes     map[string]*Network
	receivers map[string]mesh.Receiver
	cut       map[[2]string]bool
	heardAt   map[[2]string]int
	now       int
}

type port struct {
	mesh.Network
	web  *web
	addr string
}

func (p port) Receive(r mesh.Receiver) { p.web.receivers[p.addr] = r }
func (port) Recycle([]byte)            {}

func (p port) Send(to string, class mesh.Class, parts ...[]byte) bool {
	if !p.web.cut[[2]string{p.addr, to}] {
		p.web.receivers[to](p.addr, class, slices.Concat(parts...))
	}
	return true
}

var names = []string{"a", "b", "c", "d"}

func newWeb() *web {
	w := &web{nodes: map[string]*Network{}, receivers: map[string]mesh.Receiver{}, cut: map[[2]string]bool{}, heardAt: map[[2]string]int{}}
	for _, name := range names {
		w.nodes[name] = New(port{web: w, addr: name})
		w.nodes[name].Receive(func(from string, _ mesh.Class, _ []byte) { w.heardAt[[2]string{from, name}] = w.now })
	}
	return w
}

// run has every node send to every other on each tick. Only those listed notice silence.
func (w *web) run(ticks int, noticing ...string) {
	for range ticks {
		w.now++
		for _, from := range names {
			var silent []string
			for _, to := range names {
				if to != from {
					w.nodes[from].Send(to, mesh.Control, []byte{1})
				}
				if to != from && !w.hears(to, from) && slices.Contains(noticing, from) {
					silent = append(silent, to)
				}
			}
			w.nodes[from].Tick(names, slices.DeleteFunc(slices.Clone(names), func(n string) bool { return n == from }), silent)
		}
	}
}

func (w *web) hears(from, to string) bool { return w.now-w.heardAt[[2]string{from, to}] <= 2 }

func TestANodeWhoseFramesAreLostLearnsItFromItsPeer(t *testing.T) {
	w := newWeb()
	w.cut[[2]string{"a", "b"}] = true
	w.run(12, "b")
	if !w.hears("a", "b") {
		t.Fatal("a still sends into the broken link")
	}
}

func TestDetoursEndOnceTheLinkHasWorked(t *testing.T) {
	for late := range 2 * echoTicks {
		w := newWeb()
		w.cut[[2]string{"a", "b"}] = true
		w.run(20, "b")
		clear(w.cut)
		w.run(100)
		// One end starts its wait again, so that the two don't end together.
		w.nodes["b"].links["a"].workingSince += int64(5 * late)
		w.run(2 * mendedTicks)
		if a, b := w.nodes["a"].Detours(), w.nodes["b"].Detours(); len(a)+len(b) > 0 {
			t.Fatalf("with b %d ticks later, a goes round to %v and b to %v", 5*late, a, b)
		}
	}
}

func TestARelayThatDiesIsReplacedThoughThePeerIsHeard(t *testing.T) {
	w := newWeb()
	w.cut[[2]string{"a", "b"}] = true
	w.run(20, "b")
	relay := w.nodes["a"].links["b"].via
	w.nodes["b"].links["a"].via = ""
	for _, other := range names {
		w.cut[[2]string{relay, other}], w.cut[[2]string{other, relay}] = true, true
	}
	w.run(echoTicks + 5)
	if !w.hears("a", "b") {
		t.Fatalf("a still sends through %s", relay)
	}
}
