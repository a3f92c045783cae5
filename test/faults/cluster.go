package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

const founders = 3

// A cluster is the processes under test.
type cluster struct {
	options
	*caller
	nodes  []*node // The members.
	made   int     // Nodes ever made. Names are not reused.
	peers  string
	listen func(index int) (clients, peers string)
}

// A node is one "leasemap serve".
type node struct {
	index        int
	name         string
	address      string
	dir, disk    string       // The log is in dir, and the data on disk.
	device       *impair.Disk // With -isolate.
	host         *impair.Host
	command      []string
	process      *os.Process
	exited       chan struct{}
	exitExpected atomic.Bool
}

func (n *node) data() string { return filepath.Join(n.disk, "data") }
func (n *node) log() string  { return filepath.Join(n.dir, "log") }

func (n *node) running() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.exited:
		return false
	default:
		return true
	}
}

func newCluster(o options, record *recorder) (*cluster, error) {
	c := &cluster{options: o, listen: loopbackAddresses()}
	var err error
	if o.isolate {
		if err := c.makeCredentials(); err != nil {
			return nil, err
		}
	}
	if c.caller, err = newCaller(nil, c.ca, c.options.token, record); err != nil {
		return nil, err
	}
	var peers []string
	for i := range founders {
		_, peer := c.listen(i)
		peers = append(peers, peer)
	}
	c.peers = strings.Join(peers, ",")
	for range max(founders, o.size) {
		c.start(c.makeNode())
	}
	return c, nil
}

// loopbackAddresses gives each node two ports of its own.
func loopbackAddresses() func(int) (string, string) {
	var held []net.PacketConn
	return func(i int) (string, string) {
		for len(held) < 2*(i+1) {
			held = append(held, reservePort())
		}
		return held[2*i].LocalAddr().String(), held[2*i+1].LocalAddr().String()
	}
}

// reservePort finds a TCP port below those that outgoing connections get, so that none takes it
// while its node is down. Holding the same UDP port keeps other runs off it.
func reservePort() net.PacketConn {
	const first, count = 21_000, 2_000
	for range count {
		address := fmt.Sprint("127.0.0.1:", first+rand.IntN(count))
		hold, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			must(listener.Close())
			return hold
		}
		must(hold.Close())
	}
	panic("the test rig failed: no port is free")
}

func nodeName(index int) string { return fmt.Sprint("node-", index) }

// makeNode adds a member that has yet to be started.
func (c *cluster) makeNode() *node {
	n := &node{index: c.made, name: nodeName(c.made)}
	c.made++
	n.dir = filepath.Join(c.dir, n.name)
	n.disk = filepath.Join(n.dir, "disk")
	must(os.MkdirAll(n.disk, 0o755))
	var peer string
	n.address, peer = c.listen(n.index)
	n.command = append([]string{
		c.binary, "serve", "--data", n.data(), "--name", n.name, "--listen", n.address, "--peer-listen", peer,
		"--peers", c.peers, "--slack", c.Slack.String(), "--close-delay", c.CloseDelay.String(),
		"--mass-silence", c.Silence.String(), "--silence", c.silenceOfOne().String(),
	}, strings.Fields(c.serveFlags)...)
	if c.scoped() {
		n.command = append(n.command, "--pass-over", c.PassOver.String())
	}
	if c.isolate {
		c.isolateNode(n)
	}
	n.command = c.limited(n.command)
	c.setMembers(append(c.nodes, n))
	return n
}

func (c *cluster) setMembers(nodes []*node) {
	c.nodes = nodes
	var addresses []string
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	c.caller.nodes.Store(&addresses)
}

// start starts a node unless it runs. An exit that no fault explains breaks a promise, and so does any panic.
func (c *cluster) start(n *node) {
	if n.running() {
		return
	}
	log, err := os.OpenFile(n.log(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	before, err := log.Stat()
	must(err)
	command := exec.Command(n.command[0], n.command[1:]...)
	command.Stdout, command.Stderr = log, log
	if n.process != nil {
		c.record.add(entry{Sent: now(), Node: n.address, Restarted: true})
	}
	must(command.Start())
	exited := make(chan struct{})
	n.process, n.exited = command.Process, exited
	n.exitExpected.Store(false)
	go func() {
		defer close(exited)
		err := command.Wait()
		text, _ := os.ReadFile(n.log())
		text = text[min(before.Size(), int64(len(text))):]
		if at := max(bytes.Index(text, []byte("\npanic: ")), bytes.Index(text, []byte("\nfatal error: "))); at >= 0 {
			c.record.broken("no-crash", "%s: %.900s", n.name, text[at:])
		} else if !n.exitExpected.Load() {
			c.record.broken("no-crash", "%s ended with %v: %s", n.name, err, text[max(0, len(text)-400):])
		}
	}()
}

func (n *node) signal(s syscall.Signal) {
	if err := n.process.Signal(s); !errors.Is(err, os.ErrProcessDone) {
		must(err)
	}
}

func (n *node) stop(s syscall.Signal) {
	if n.exitExpected.Store(true); n.running() {
		n.signal(s)
		<-n.exited
	}
}

func (n *node) kill() { n.stop(syscall.SIGKILL) }

func (c *cluster) close() {
	for _, n := range c.nodes {
		n.kill()
		c.removeDisk(n)
	}
}

// awaitHealth restarts the nodes that are down, as a service manager would, until every node
// says that the cluster is healthy and gives a fresh answer.
func (c *cluster) awaitHealth() bool {
	began := time.Now()
	for {
		trouble := ""
		for _, n := range c.nodes {
			c.start(n)
			if s := c.status(n.address); !s.Healthy {
				trouble = fmt.Sprintf("%s says %v", n.name, s.Problems)
			} else if time.Since(s.AsOf) > freshness {
				trouble = fmt.Sprintf("%s reaches only %s", n.name, stamp(s.AsOf))
			}
		}
		if trouble == "" {
			c.record.fault("  healthy after %.1f s", time.Since(began).Seconds())
			return true
		}
		if time.Since(began) > c.patience {
			c.record.broken("recovery", "not healthy after %v: %s", c.patience, trouble)
			return false
		}
		time.Sleep(500 * time.Millisecond)
	}
}

// victim picks the leader of some group, and says which.
func (c *cluster) victim() (*node, string) {
	if groups := c.status(c.anyNode()).Groups; len(groups) > 0 {
		g := pick(groups)
		if chance(0.3) {
			g = groups[min(1, len(groups)-1)] // Control, which decides the watermarks.
		}
		for _, n := range c.nodes {
			if n.name == g.Leader {
				return n, fmt.Sprintf("%s, leader of %s", n.name, g.Name)
			}
		}
	}
	n := pick(c.nodes)
	return n, n.name
}

// must stops the test when its own machinery fails, since a fault that did not happen proves nothing.
func must(err error) {
	if err != nil {
		panic(fmt.Sprint("the test rig failed: ", err))
	}
}

func shell(format string, args ...any) string {
	script := fmt.Sprintf(format, args...)
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		must(fmt.Errorf("%s: %w: %s", script, err, out))
	}
	return strings.TrimSpace(string(out))
}
