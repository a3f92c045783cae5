package httpapi

import (
	"net/http"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/replica"
)

func (f *fixture) look(times int) {
	for range times {
		f.server.checkContact()
	}
}

func (f *fixture) closesConnections() bool {
	f.t.Helper()
	got, err := f.start().Client().Get(f.start().URL + "/livez")
	if err != nil || got.StatusCode != http.StatusOK {
		f.t.Fatal(got, err)
	}
	defer got.Body.Close()
	return got.Close
}

func TestACutOffNodeSendsItsClientsAway(t *testing.T) {
	f, sheds := newFixture(t, nil), 0
	f.server.Shed = func() { sheds++ }
	stays := func(when string) {
		t.Helper()
		if f.want(200, "ok", "GET /readyz", ""); sheds > 0 || f.closesConnections() {
			t.Fatalf("%s, it sent its clients away", when)
		}
	}
	f.node.Local.Peers = []replica.PeerStatus{{Up: true}, {}}
	f.look(3 * cutOffAfter)
	stays("with one of its two peers")

	f.node.Local.Peers[0].Up = false
	for range 3 * cutOffAfter {
		f.node.Control.Position++
		f.look(1)
	}
	stays("while it had news of the control log")
	f.look(cutOffAfter - 1)
	stays("after no longer than an election")

	f.look(1)
	f.want(503, "cut off", "GET /readyz", "")
	f.want(200, `"edges"`, "GET /v1/edges", "")
	if sheds != 1 || !f.closesConnections() {
		t.Errorf("once cut off it shed its streams %d times, or kept its connections", sheds)
	}
	if f.look(1200); sheds < 10 || sheds > 30 {
		t.Errorf("in ten minutes it shed its streams %d times", sheds)
	}

	f.node.Local.Peers[0].Up, sheds = true, 0
	f.look(1)
	stays("once it was back")
}

func TestANodeThatIsNoLongerAMemberIsNotReady(t *testing.T) {
	f := newFixture(t, nil)
	f.want(200, "ok", "GET /readyz", "")
	f.node.Local.Ready, f.node.Local.Waiting = false, "removed from the cluster"
	f.want(503, "removed from the cluster", "GET /readyz", "")
	f.want(200, "\nleasemap_ready 0\n", "GET /metrics", "")

	// One that has rejoined with a new store holds nothing yet.
	f.node.Local = replica.Status{Ready: true, Groups: []replica.GroupStatus{{Current: false}}}
	f.want(503, "catching up", "GET /readyz", "")
}

func TestANodeIsCutOffInAnEvenSplitOrIfNobodyHearsIt(t *testing.T) {
	f := newFixture(t, nil)
	f.node.Local.Peers = []replica.PeerStatus{{Up: true}, {}, {}}
	f.look(2 * cutOffAfter)
	f.want(503, "cut off", "GET /readyz", "")

	f = newFixture(t, nil)
	f.node.Local.Peers, f.node.Local.Unheard = []replica.PeerStatus{{Up: true}, {Up: true}}, true
	for range 2 * cutOffAfter {
		f.node.Control.Position++
		f.look(1)
	}
	f.want(503, "cut off", "GET /readyz", "")
}

func TestANodeThatHearsTheOthersAndStoresNothingIsNotReady(t *testing.T) {
	f, sheds := newFixture(t, nil), 0
	f.server.Shed = func() { sheds++ }
	f.node.Local.Peers = []replica.PeerStatus{{Up: true}, {Up: true}}
	f.node.behind.Store(int64(maxBehind))
	for range 2 * cutOffAfter {
		f.node.Control.Position++
		f.look(1)
	}
	f.want(200, "ok", "GET /readyz", "") // It is catching up.
	f.look(cutOffAfter)
	if f.want(503, "can't store", "GET /readyz", ""); sheds != 1 {
		t.Errorf("it shed its streams %d times", sheds)
	}
}

func TestANodeThatStaysFarBehindTheOthersIsNotReady(t *testing.T) {
	f := newFixture(t, nil)
	f.node.Local.Peers, f.node.Local.Trails = []replica.PeerStatus{{Up: true}, {Up: true}}, true
	f.node.behind.Store(int64(maxBehind))
	for range 2 * cutOffAfter {
		f.node.Control.Position++
		f.look(1)
	}
	f.want(503, "can't store", "GET /readyz", "")
	f.node.behind.Store(0)
	f.look(1)
	f.want(200, "ok", "GET /readyz", "")
}
