package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// amongOtherReleases also reaches its own node, under the address "alias".
type amongOtherReleases struct{ mesh.Network }

func (n amongOtherReleases) Send(to string, class mesh.Class, parts ...[]byte) bool {
	if to == "alias" {
		to = n.Addr()
	}
	return n.Network.Send(to, class, parts...)
}

func (amongOtherReleases) OtherReleases() []string { return []string{"node-1"} }

func TestANodeAmongAnotherReleaseSaysSoAndCanGoBack(t *testing.T) {
	c := newCluster(t, 1, 3)
	n := c.nodes[0]
	n.Kill()
	identity, err := platform.ReadFile(n.Disk, "identity")
	if err != nil {
		t.Fatal(err)
	}
	identity[0] = byte(compat.First - 1)
	if err := platform.WriteFile(n.Disk, "identity", identity); err != nil {
		t.Fatal(err)
	}
	c.isolate(n)
	n.wrap = func(_ platform.Env, net mesh.Network) mesh.Network { return amongOtherReleases{net} }
	c.config.Peers = append(c.config.Peers, "alias")
	c.start(n)
	c.Run(10 * time.Second)
	if waiting := n.host.Status().Waiting; !strings.Contains(waiting, "own release, and another runs at node-1") {
		t.Error("it is", waiting)
	}
	if _, earlier, err := store.ReadIdentity(n.Disk); !earlier {
		t.Error("it has changed its store:", err)
	}
	c.Heal()
	c.verify()
	if _, earlier, err := store.ReadIdentity(n.Disk); earlier || err != nil {
		t.Error("it runs on a store that the earlier release would open:", err)
	}
}
