// Package local runs a cluster as background processes on this machine.
//
// Node i keeps its state in DIR/node-i/data, its process id in DIR/node-i/pid and
// its output in DIR/node-i/log.
package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// DefaultPort is the HTTP port of node 0 unless another is chosen.
	DefaultPort = 7400
	// MinNodes is the fewest nodes that keep two copies with one of them down.
	MinNodes = 3
	// maxNodes is how many HTTP ports fit below the first peer port.
	maxNodes = 100

	// stopGrace is how long a node may take to stop before it is killed.
	stopGrace = 10 * time.Second
	pollEvery = 25 * time.Millisecond
)

// Options describe a cluster. Where Nodes, Port or Settings is left out, the cluster
// keeps what it last ran with, or else takes the default.
type Options struct {
	Dir string
	// Binary is the leasemap program. It defaults to the running one.
	Binary string
	Nodes  int
	Port   int
	// Settings are flags for "leasemap serve", by name without the dashes.
	Settings map[string]string
	// Wrap, if set, gives a command that runs a node, such as taskset. The command
	// must replace itself with the node, so that the process id stays the same.
	Wrap func(node int) []string
	// Host, if set, gives the IP address of a node that Wrap runs in another network.
	Host func(node int) string
	// Zone, if set, gives a node's zone.
	Zone func(node int) string
	// Attached ends the nodes if this process dies, where the system can do that.
	Attached bool
}

// A Cluster controls the nodes under one directory.
type Cluster struct {
	options Options
	layout  layout
	serving []string
}

// Open reads or plans the cluster in o.Dir. It starts nothing.
func Open(o Options) (*Cluster, error) {
	var err error
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("find this program: %w", err)
		}
	}
	c := &Cluster{options: o}
	if c.layout, err = readLayout(o.Dir); err != nil {
		return nil, err
	}
	return c, c.layout.update(o)
}

// Nodes returns how many nodes the cluster has.
func (c *Cluster) Nodes() int { return c.layout.Nodes }

// Addr returns the HOST:PORT on which a node serves HTTP.
func (c *Cluster) Addr(node int) string { return c.address(node, c.layout.Port) }

// Addrs returns every node's Addr.
func (c *Cluster) Addrs() []string { return c.addresses(c.layout.Port, c.Nodes()) }

// address returns a node's address in a range of ports.
func (c *Cluster) address(node, firstPort int) string {
	if c.options.Host == nil {
		return loopback(firstPort + node)
	}
	return net.JoinHostPort(c.options.Host(node), strconv.Itoa(firstPort+node))
}

func (c *Cluster) addresses(firstPort, nodes int) []string {
	addrs := make([]string, nodes)
	for node := range addrs {
		addrs[node] = c.address(node, firstPort)
	}
	return addrs
}

// Members returns each node's name and peer address, in order.
func (c *Cluster) Members() []roster.Member {
	members := make([]roster.Member, c.Nodes())
	for node := range members {
		members[node] = roster.Member{Name: nodeName(node), PeerAddr: c.address(node, c.peerPorts())}
	}
	return members
}

// DataDir returns the directory that holds all of a node's state.
func (c *Cluster) DataDir(node int) string { return c.path(node, "data") }

// logFile returns the file that takes a node's output.
func (c *Cluster) logFile(node int) string { return c.path(node, "log") }

func (c *Cluster) path(node int, name string) string {
	return filepath.Join(c.options.Dir, nodeName(node), name)
}

// Up starts the nodes that are down, and returns once all of them report a healthy
// cluster. If it fails, the nodes that did start keep running.
func (c *Cluster) Up(ctx context.Context) error {
	if err := os.MkdirAll(c.options.Dir, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(c.options.Dir, "up.lock"))
	if _, err := lock.TryLockContext(ctx, pollEvery); err != nil {
		return fmt.Errorf("wait for another start of the cluster in %s: %w", c.options.Dir, err)
	}
	defer lock.Close()
	if err := c.startMissing(); err != nil {
		return err
	}
	if c.layout.Founders > 0 {
		stop, err := c.found(ctx)
		if err != nil {
			return err
		}
		defer stop()
	}
	if err := c.WaitHealthy(ctx); err != nil {
		return err
	}
	c.layout.Founders = 0
	return c.layout.write(c.options.Dir)
}

// found does what "leasemap init" does, until stop is called. The nodes' health shows how that went, and a node's exit.
func (c *Cluster) found(ctx context.Context) (stop func(), err error) {
	first, err := client.New(client.Config{Nodes: c.Addrs()[:1]})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() { _, _, _ = first.Init(ctx) })
	return func() { cancel(); asking.Wait(); first.Close() }, nil
}

func (c *Cluster) startMissing() error {
	var down []int
	for node := range c.Nodes() {
		if _, running := c.PID(node); !running {
			if err := c.checkPorts(node); err != nil {
				return err
			}
			down = append(down, node)
		}
	}
	if len(down) == c.Nodes() && !c.hasData() {
		c.layout.Founders = c.Nodes()
	}
	if err := c.layout.write(c.options.Dir); err != nil {
		return err
	}
	for _, node := range down {
		if err := c.Start(node); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) hasData() bool {
	for node := range c.Nodes() {
		// A directory that can't be read may hold data.
		if files, err := os.ReadDir(c.DataDir(node)); len(files) > 0 || err != nil && !errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	return false
}

// Down stops every node and keeps the data. It returns how many were running.
func (c *Cluster) Down() (stopped int, err error) {
	for node := range c.Nodes() {
		if c.Signal(node, syscall.SIGTERM) == nil {
			_ = c.Signal(node, syscall.SIGCONT) // A paused node must wake to stop.
			stopped++
		}
	}
	deadline := time.Now().Add(stopGrace)
	for node := range c.Nodes() {
		c.waitExit(node, deadline)
		err = errors.Join(err, c.Kill(node))
	}
	return stopped, err
}

// Exists reports whether the cluster has ever been started.
func (c *Cluster) Exists() bool {
	_, err := os.Stat(filepath.Join(c.options.Dir, layoutFile))
	return err == nil
}

// Destroy kills every node and deletes the directory.
func (c *Cluster) Destroy() error {
	var err error
	for node := range c.Nodes() {
		err = errors.Join(err, c.Kill(node))
	}
	return errors.Join(err, os.RemoveAll(c.options.Dir))
}

func nodeName(node int) string { return fmt.Sprintf("node-%d", node) }
