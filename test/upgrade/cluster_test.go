package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/programtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// patience bounds every wait. It is far longer than any should take.
const patience = 90 * time.Second

// today returns the program, built from this tree.
var today func() string

func TestMain(m *testing.M) {
	if status, ran := runIsolated(); ran {
		os.Exit(status)
	}
	dir := must(os.MkdirTemp("", "leasemap-upgrade"))
	defer os.RemoveAll(dir)
	today = sync.OnceValue(func() string { return must(programtest.Build(dir)) })
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A cluster is some nodes that end with the test, and the record of what they were sent.
type cluster struct {
	*local.Cluster
	*record
	t       *testing.T
	options local.Options
	// client asks any node.
	client *client.Client
	// early marks a fixture of a release that told neither its settings nor when it watched.
	early bool
}

// portLocks has a mutex for each first port, since the fixtures of two releases use the same.
var portLocks sync.Map

// openCluster starts nothing.
func openCluster(t *testing.T, o local.Options, r *record) *cluster {
	lock, _ := portLocks.LoadOrStore(r.Port, new(sync.Mutex))
	lock.(*sync.Mutex).Lock()
	t.Cleanup(lock.(*sync.Mutex).Unlock)
	o.Attached = true
	c := &cluster{Cluster: must(local.Open(o)), record: r, t: t, options: o, early: r.Said.Settings == nil}
	c.client = c.connect(c.Addrs()...)
	t.Cleanup(func() {
		for node := 0; node < c.Nodes() && t.Failed(); node++ {
			t.Logf("node %d's log ends with:\n%s", node, c.LogTail(node))
		}
		c.check(c.Destroy())
	})
	return c
}

func (c *cluster) connect(addrs ...string) *client.Client {
	connected := must(client.New(client.Config{Nodes: addrs, OnlyNodes: true}))
	c.t.Cleanup(connected.Close)
	return connected
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// ctx returns a context that ends when patience does.
func (c *cluster) ctx() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	return ctx
}

// up starts the nodes. Outside a network namespace, their ports may have to come free.
func (c *cluster) up() {
	c.t.Helper()
	c.eventually(func() error {
		if free, _ := local.FreePort(c.Port, c.Nodes()); free != c.Port {
			return fmt.Errorf("the ports from %d are taken", c.Port)
		}
		return nil
	})
	c.check(c.Up(c.ctx()))
}

// crash kills all nodes at one moment.
func (c *cluster) crash() {
	for node := range c.Nodes() {
		c.check(c.Signal(node, syscall.SIGKILL))
	}
	for node := range c.Nodes() {
		c.check(c.Kill(node))
	}
}

// run runs a command of the cluster's program.
func (c *cluster) run(args ...string) {
	c.t.Helper()
	if out, err := exec.CommandContext(c.ctx(), c.options.Binary, args...).CombinedOutput(); err != nil {
		c.t.Fatalf("leasemap %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

// eventually waits until obstacle has nothing to report.
func (c *cluster) eventually(obstacle func() error) {
	c.t.Helper()
	c.check(retry(obstacle, func(error) bool { return true }))
}

func retry(try func() error, passing func(error) bool) error {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil || !passing(err) || time.Now().After(deadline) {
			return err
		}
	}
}

// post sends JSON until it is taken or firmly refused. Any goroutine may call it.
func (c *cluster) post(path string, body, answer any) error {
	return retry(func() error { return c.client.Post(c.t.Context(), path, body, answer) }, func(err error) bool {
		code := codeOf(err)
		return code == "" || code == api.CodeOverloaded || code == api.CodeUnavailable
	})
}

func codeOf(err error) api.Code {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal.Code
	}
	return ""
}

func (c *cluster) awaitWatermarks(settled, final time.Time) {
	c.t.Helper()
	for _, addr := range c.Addrs() {
		node := c.connect(addr)
		c.eventually(func() error {
			a, err := node.Hops(c.t.Context(), client.Query{From: final, To: final.Add(time.Second)})
			if err == nil && (a.SettledBefore.Before(settled) || a.FinalBefore.Before(final)) {
				status, _ := node.Status(c.t.Context())
				err = fmt.Errorf("windows are not settled to %v and final to %v: %+v", settled, final, status)
			}
			return err
		})
	}
}

// raiseVersion finalizes the upgrade to today's program, if it has a later version.
func (c *cluster) raiseVersion() {
	c.t.Helper()
	if must(c.client.Status(c.ctx())).ClusterVersion < todaysVersion {
		c.eventually(func() error { return c.client.Finalize(c.ctx(), api.Upgrade{ClusterVersion: todaysVersion}) })
	}
	c.awaitVersion(todaysVersion)
}
