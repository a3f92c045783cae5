package rig

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// A Cluster is three leasemap nodes on loopback.
type Cluster struct {
	*client.Client
	// Addresses gives each node's HOST:PORT.
	Addresses []string
	Nodes     []*Process

	program string
	args    [][]string
}

// StartCluster builds leasemap, and returns a healthy cluster that closes windows soon. Each node gets the flags too.
func StartCluster(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartClusterOf(t, Build(t, ".", "leasemap"), flags...)
}

// StartClusterOf does the same with a program that is already built.
func StartClusterOf(t testing.TB, program string, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{program: program, Nodes: make([]*Process, 3)}
	peers := []string{FreeAddress(t), FreeAddress(t), FreeAddress(t)}
	for i, peer := range peers {
		c.Addresses = append(c.Addresses, FreeAddress(t))
		c.args = append(c.args, []string{
			"serve", "--data", t.TempDir(), "--name", fmt.Sprint("node-", i), "--listen", c.Addresses[i], "--peer-listen", peer,
			"--peers", strings.Join(peers, ","), "--close-delay", "2s", "--outage-pause", "2s",
		})
		c.args[i] = append(c.args[i], flags...)
		c.StartNode(t, i)
	}
	Run(t, c.program, "init", "--to", c.To())
	var err error
	c.Client, err = client.New(client.Config{Nodes: c.Addresses})
	Check(t, err)
	t.Cleanup(c.Close)
	c.awaitHealth(t)
	return c
}

func (c *Cluster) awaitHealth(t testing.TB) {
	t.Helper()
	Eventually(t, func() error {
		status, err := c.Status(t.Context())
		return Unless(status.Healthy, "the cluster is not healthy: %v, %+v", err, status)
	})
}

// StartNode starts a node that is not running.
func (c *Cluster) StartNode(t testing.TB, i int) { c.Nodes[i] = Start(t, c.program, c.args[i]...) }

// AddRegion has the cluster follow and ask another.
func (c *Cluster) AddRegion(t testing.TB, name string, other *Cluster) {
	Run(t, c.program, "regions", "add", name, "--at", other.To(), "--to", c.To())
}

// BackUp returns the path of a backup.
func (c *Cluster) BackUp(t testing.TB) string {
	archive := filepath.Join(t.TempDir(), "backup.tar")
	Run(t, c.program, "backup", archive, "--to", c.To())
	return archive
}

// Restore kills the nodes and destroys their disks. After meanwhile, it starts a cluster
// from a backup at their addresses.
func (c *Cluster) Restore(t testing.TB, archive string, meanwhile func()) {
	t.Helper()
	flag := func(node int, name string) string { return c.args[node][slices.Index(c.args[node], name)+1] }
	var founders []string
	for i, node := range c.Nodes {
		_ = node.Stop(syscall.SIGKILL) // Its error is that it was killed.
		Check(t, os.RemoveAll(flag(i, "--data")))
		founders = append(founders, flag(i, "--name")+"="+flag(i, "--peer-listen"))
	}
	meanwhile()
	for i := range c.Nodes {
		Run(t, c.program, "restore", archive, "--data", flag(i, "--data"), "--name", flag(i, "--name"), "--founders", strings.Join(founders, ","))
		c.StartNode(t, i)
	}
	c.awaitHealth(t)
}

// To returns the value for a --to flag.
func (c *Cluster) To() string { return strings.Join(c.Addresses, ",") }

// Final waits until every window from from to now is final, and returns their edges.
func (c *Cluster) Final(t testing.TB, from time.Time) (answer api.EdgesAnswer) {
	t.Helper()
	query := client.Query{From: from, To: time.Now()}
	Eventually(t, func() (err error) {
		answer, err = c.Edges(t.Context(), query)
		return Unless(err == nil && answer.IsFinal(), "not final: %v, %+v", err, answer)
	})
	return answer
}

// WantEdges compares an answer with flows by "caller -> callee".
func WantEdges(t testing.TB, answer api.EdgesAnswer, want map[string]int64) {
	t.Helper()
	got := map[string]int64{}
	for _, e := range answer.Edges {
		got[strings.Join(append(append([]string{e.Caller}, e.Via...), e.Callee), " -> ")] += e.Flows
	}
	if !maps.Equal(got, want) || len(answer.Late) > 0 {
		t.Errorf("got the edges %v and the late flows %v, want only %v", got, answer.Late, want)
	}
}
