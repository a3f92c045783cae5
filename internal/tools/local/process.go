package local

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// ErrNotRunning says that a node has no process.
var ErrNotRunning = errors.New("not running")

// PID returns a node's process id, if it is running.
//
// A node inherits a lock on its pid file, which the system drops when it exits. So
// a file that outlived its node never leads to a process that took over the number.
func (c *Cluster) PID(node int) (pid int, running bool) {
	file, err := os.Open(c.path(node, "pid"))
	if err != nil {
		return 0, false
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		return 0, false
	}
	_, err = fmt.Fscan(file, &pid)
	return pid, err == nil && pid > 0
}

// Start starts one node unless it is running, and does not wait for it to be ready.
func (c *Cluster) Start(node int) error {
	if _, running := c.PID(node); running {
		return nil
	}
	if err := c.spawn(node); err != nil {
		return fmt.Errorf("start %s: %w", nodeName(node), err)
	}
	return nil
}

func (c *Cluster) spawn(node int) error {
	if err := os.MkdirAll(c.DataDir(node), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(c.logFile(node), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	_ = os.Remove(c.path(node, "pid"))
	pidFile, err := os.Create(c.path(node, "pid"))
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	args := c.commandLine(node)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pidFile}
	cmd.Env = append(c.coreShare(), os.Environ()...) // A later value wins.
	if node < c.layout.Founders {
		cmd.Env = append(cmd.Env, UnclaimedVariable+"=1")
	}
	cmd.SysProcAttr = Background(c.options.Attached)
	if err := cmd.Start(); err != nil {
		return err
	}
	_, err = fmt.Fprintln(pidFile, cmd.Process.Pid)
	go func() { _ = cmd.Wait() }() // Reaps the node if it ends before this process does.
	return err
}

// UnclaimedVariable tells a founder, in its environment, that its cluster is new: it need not
// listen for one that still has it as a member.
const UnclaimedVariable = "LEASEMAP_UNCLAIMED"

// coreShare keeps each node of a large cluster to its share of the cores. A runtime that
// counts on them all spends a third of a quiet node's time waking its threads.
func (c *Cluster) coreShare() []string {
	const large = 16
	if c.Nodes() < large {
		return nil
	}
	return []string{"GOMAXPROCS=" + strconv.Itoa((runtime.NumCPU()+c.Nodes()-1)/c.Nodes())}
}

func (c *Cluster) commandLine(node int) []string {
	var args []string
	if c.options.Wrap != nil {
		args = c.options.Wrap(node)
	}
	peers := c.addresses(c.peerPorts(), cmp.Or(c.layout.Founders, c.Nodes()))
	args = append(args, c.options.Binary, "serve", "--data", c.DataDir(node), "--name", nodeName(node),
		"--listen", c.Addr(node), "--peer-listen", c.address(node, c.peerPorts()), "--peers", strings.Join(peers, ","))
	if node < c.layout.Founders {
		args = append(args, "--create")
	}
	if c.options.Zone != nil {
		args = append(args, "--zone", c.options.Zone(node))
	}
	for _, name := range slices.Sorted(maps.Keys(c.layout.Settings)) {
		args = append(args, "--"+name+"="+c.layout.Settings[name])
	}
	return args
}

// Signal sends a signal to a node, such as SIGSTOP to pause it and SIGCONT to wake it.
func (c *Cluster) Signal(node int, signal syscall.Signal) error {
	pid, running := c.PID(node)
	if !running {
		return fmt.Errorf("%s is %w", nodeName(node), ErrNotRunning)
	}
	return syscall.Kill(pid, signal)
}

// Kill ends a node at once, as a crash would, and returns when it is gone.
func (c *Cluster) Kill(node int) error {
	_ = c.Signal(node, syscall.SIGKILL) // It may have ended already.
	if !c.waitExit(node, time.Now().Add(stopGrace)) {
		return errors.New(nodeName(node) + " is still running " + stopGrace.String() + " after SIGKILL")
	}
	if err := os.Remove(c.path(node, "pid")); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) waitExit(node int, deadline time.Time) bool {
	for {
		if _, running := c.PID(node); !running {
			return true
		}
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(pollEvery)
	}
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
