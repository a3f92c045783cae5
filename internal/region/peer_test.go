package region

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestAStaleNodeCountsOnlyIfItsClusterWasTheLastToWork(t *testing.T) {
	p := &peer{config: control.Peer{ClusterID: "old"}}
	for i, step := range []struct {
		cluster       string
		stale, counts bool
	}{{"restored", true, false}, {"old", true, true}, {"restored", false, true}, {"old", true, false}, {"restored", true, true}} {
		if err := p.hear(Heartbeat{ClusterID: step.cluster, Stale: step.stale}); (err == nil) != step.counts {
			t.Errorf("step %d, %+v: %v", i, step, err)
		}
	}
}

func TestNoPeerIsAskedBeforeItsOwnPeersAreKnown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(Pack(Heartbeat{Peers: []string{"north"}}))
	}))
	defer server.Close()
	p := &peer{config: control.Peer{Name: "west", At: []string{server.Listener.Addr().String()}}, traffic: &Traffic{}}
	link, err := newLink("east", &p.config)
	if err != nil {
		t.Fatal(err)
	}
	p.link, p.beats = link, link.apart()
	p.start(t.Context())
	if last, err := p.heartbeat(); err == nil && len(last.Peers) == 0 {
		t.Error("west may be asked, and nothing is known of north")
	}
}
