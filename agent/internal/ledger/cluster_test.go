package ledger

import (
	"crypto/rand"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A scene is a bench whose source sends to a real cluster, in a network and with a prefix of its own.
type scene struct {
	*bench
	cluster *rig.Cluster
}

// startUnsettled returns a cluster in which nothing settles: it waits for a declared source, which is never passed over while it is unheard.
func startUnsettled(t *testing.T) *rig.Cluster {
	cluster := rig.StartCluster(t, "--pass-over", "24h")
	rig.Check(t, cluster.ChangeSource(t.Context(), api.SourceChange{Name: "slow", Kind: api.LeaseSource, Action: api.Declare}))
	return cluster
}

// playScenes runs scenes side by side on one cluster, in which nothing settles.
func playScenes(t *testing.T, scenes map[string]func(scene)) {
	cluster := startUnsettled(t)
	for name, play := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, name := scene{newBench(t), cluster}, strings.ReplaceAll(name, " ", "-")
			s.Config.Client, s.Source, s.ServicePrefix, s.Scope = cluster.Client, name, name+"/", api.Scope{Network: name, Local: east.Local}
			s.restart()
			play(s)
		})
	}
}

// sendAs sends events under a source's name, and states nothing.
func (s scene) sendAs(source string, events ...api.Event) {
	s.t.Helper()
	for i, e := range events {
		events[i].Service, events[i].Backend = s.source.identity().prefixed(e.Service), s.source.identity().prefixed(e.Backend)
	}
	_, err := s.cluster.SendLeases(s.t.Context(), api.LeaseRequest{Source: source, Scope: s.Scope, EventsOnly: true, Events: events})
	rig.Check(s.t, err)
}

// byHand sends the events of a source that is no agent.
func (s scene) byHand(events ...api.Event) { s.sendAs("hand-"+s.Source, events...) }

func acquire(n float64, address, service string) api.Event {
	return api.Event{Kind: api.Acquire, Time: second(n), Address: netip.MustParseAddr(address), Workload: service, Service: service}
}

func release(n float64, address, service string) api.Event {
	return api.Event{Kind: api.Release, Time: second(n), Address: netip.MustParseAddr(address), Workload: service}
}

func (s scene) retire() {
	rig.Check(s.t, s.cluster.ChangeSource(s.t.Context(), api.SourceChange{Name: s.Source, Kind: api.LeaseSource, Action: api.Retire}))
}

// loseDirectory keeps only the instance, which the cluster would otherwise wait a minute for.
func (s scene) loseDirectory() {
	instance := s.source.state.Instance
	s.Dir = s.t.TempDir()
	s.restart()
	s.source.state.Instance = instance
}

func (s scene) rename() {
	s.Source, s.Cluster = s.Source+"-new", s.Cluster+"new"
	s.restart()
}

func (s scene) want(service string, seconds ...float64) {
	s.t.Helper()
	s.wantAt(address, service, seconds...)
}

// wantAt checks an owner on a node that has all that was sent.
func (s scene) wantAt(address, service string, seconds ...float64) {
	s.t.Helper()
	node := s.caughtUp()
	for _, n := range seconds {
		got, err := node.WhoisIn(s.t.Context(), s.Scope.Network, netip.MustParseAddr(address), second(n))
		if rig.Check(s.t, err); strings.TrimPrefix(got.Service, s.ServicePrefix) != service {
			s.t.Errorf("at %v s the owner of %s is %s %s, want %s", n, address, got.Service, got.Reason, service)
		}
	}
}

// caughtUp returns the client of one node, once that has a lease that was sent after all others.
func (s scene) caughtUp() *client.Client {
	node, err := client.New(client.Config{Nodes: s.cluster.Addresses[:1], OnlyNodes: true})
	rig.Check(s.t, err)
	s.t.Cleanup(node.Close)
	last := acquire(time.Since(origin).Seconds(), "10.0.0.255", rand.Text())
	s.byHand(last)
	rig.Eventually(s.t, func() error {
		got, err := node.WhoisIn(s.t.Context(), s.Scope.Network, last.Address, last.Time)
		return rig.Unless(got.Workload == last.Workload, "the node is behind: %+v, %v", got, err)
	})
	return node
}

// wantCallee makes a call to port 443 of an address, and checks where its edge ends.
func (s scene) wantCallee(address, callee string, n float64) {
	s.t.Helper()
	caller := acquire(n, "10.0.0.254", rand.Text())
	s.byHand(caller)
	flow := api.Flow{Time: second(n), Src: netip.AddrPortFrom(caller.Address, 50000), Dst: netip.MustParseAddrPort(address + ":443")}
	rig.Check(s.t, s.cluster.Post(s.t.Context(), "/v1/flows", api.FlowRequest{Source: caller.Workload, Run: "run", Seq: 1, Scope: s.Scope, Flows: []api.Flow{flow}}, new(any)))
	rig.Eventually(s.t, func() error {
		got, err := s.cluster.Edges(s.t.Context(), client.Query{Caller: s.ServicePrefix + caller.Service, From: second(n), To: second(n + 1)})
		if len(got.Edges) == 1 && got.Edges[0].Callee != s.ServicePrefix+callee {
			s.t.Errorf("the call at %v s ends at %s, want %s", n, got.Edges[0].Callee, callee)
		}
		return rig.Unless(len(got.Edges) == 1, "the edges are %+v, %v", got.Edges, err)
	})
}
