package sim

import (
	"log/slog"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A Node is a machine with a peer address, a clock and a disk. It runs one process
// at a time.
type Node struct {
	Addr string
	// Disk is replaced with SetDisk.
	Disk *Disk

	world   *World
	process *process // nil while down
	skew    time.Duration
	failure error

	delay, workTime time.Duration
	loss, cpuDenied float64
	hungUntil       time.Duration
	timersAfter     time.Duration
	memory          platform.Memory
}

// Node returns the machine at addr. A new one is down, and has an empty disk.
func (w *World) Node(addr string) *Node {
	n := w.nodes[addr]
	if n == nil {
		n = &Node{Addr: addr, world: w}
		n.SetDisk(NewSeededDisk(w.Rand.Uint64()))
		w.nodes[addr] = n
	}
	return n
}

// SetDisk swaps the disk of a node that is down, for an empty one or an old clone.
func (n *Node) SetDisk(d *Disk) {
	if n.Up() {
		panic("BUG: changed the disk of running node " + n.Addr)
	}
	n.Disk = d
	d.onPowerCut = n.stop
	d.onStall = func(d time.Duration) { n.world.stall = max(n.world.stall, n.hungUntil-n.world.now) + d }
}

// Boot starts a process on a node that is down, and returns what it runs on.
func (n *Node) Boot() (platform.Env, mesh.Network) {
	if n.Up() {
		panic("BUG: booted running node " + n.Addr)
	}
	n.Disk.PowerOn()
	n.failure = nil
	n.process = &process{node: n, world: n.world, disk: n.Disk, booted: n.world.now, log: n.logger()}
	return n.process, &network{process: n.process, arrivals: map[stream]time.Duration{}}
}

// Up reports whether a process is running or paused.
func (n *Node) Up() bool { return n.process != nil }

// Kill ends the process. The disk keeps its unsynced writes, until a later Crash.
func (n *Node) Kill() { n.stop() }

// Crash cuts the power, between two events. Disk.CrashAfter cuts it in mid-write.
func (n *Node) Crash() {
	n.stop()
	n.Disk.Crash()
}

func (n *Node) stop() {
	if n.Up() {
		n.process.dead, n.process.held = true, nil
		n.process = nil
	}
}

// Pause freezes the process. Its clocks run on, and frames and timers wait for it.
func (n *Node) Pause() {
	if n.Up() {
		n.process.paused = true
	}
}

// Suspend runs the world for d, while the process is frozen and its machine's clocks stand still.
func (n *Node) Suspend(d time.Duration) {
	n.Pause()
	n.world.Run(d)
	n.Leap(-d)
	n.Resume()
}

// Leap moves the wall clock and the uptime together.
func (n *Node) Leap(d time.Duration) { n.skew, n.process.booted = n.skew+d, n.process.booted-d }

// Resume ends a pause.
func (n *Node) Resume() {
	if p := n.process; p != nil {
		held := p.held
		p.paused, p.held = false, nil
		for _, f := range held {
			p.at(n.world.now, f)
		}
	}
}

// SetDelay makes each frame that the node sends take d longer.
func (n *Node) SetDelay(d time.Duration) { n.delay = d }

// SetLoss loses that share of the frames that the node sends.
func (n *Node) SetLoss(share float64) { n.loss = share }

// HangDisk makes each change and sync of the next d wait until d is over. One that
// is waiting already is not cut short by a later call.
func (n *Node) HangDisk(d time.Duration) { n.hungUntil = n.world.now + d }

// HoldTimers makes the timers that are set in the next d wait until it is over, as on a busy core. Frames still arrive.
func (n *Node) HoldTimers(d time.Duration) { n.timersAfter = n.world.now + d }

// SetWorkTime makes each function on the node's executors take up to d, as on a starved CPU.
func (n *Node) SetWorkTime(d time.Duration) { n.workTime = d }

// SetCPUDenied sets the share of the time, below 1, in which the node's processes find that they
// are kept from their cores. It slows nothing.
func (n *Node) SetCPUDenied(share float64) { n.cpuDenied = share }

func (p *process) CPUWait(work time.Duration) time.Duration {
	return time.Duration(float64(work) * p.node.cpuDenied / (1 - p.node.cpuDenied))
}

// SetMemory sets what the node's processes learn of their memory. At first it has no limit.
func (n *Node) SetMemory(m platform.Memory) { n.memory = m }

func (p *process) Memory() platform.Memory { return p.node.memory }

// SetClockSkew puts the node's wall clock d ahead of the true time.
func (n *Node) SetClockSkew(d time.Duration) { n.skew = d }

// Failure is the error with which the last process called Fail, or nil.
func (n *Node) Failure() error { return n.failure }

func (n *Node) logger() *slog.Logger {
	if n.world.Logs == nil {
		return slog.New(slog.DiscardHandler)
	}
	virtualTime := func(groups []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && len(groups) == 0 {
			return slog.Duration(a.Key, n.world.now)
		}
		return a
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: virtualTime}
	return slog.New(slog.NewTextHandler(n.world.Logs, options)).With("node", n.Addr)
}

// A process is one boot of a node, and its platform.Env.
type process struct {
	node        *Node
	world       *World
	disk        *Disk
	booted, cpu time.Duration
	log         *slog.Logger
	receiver    mesh.Receiver
	dead        bool
	paused      bool
	held        []func() // what came due during the pause
}

func (p *process) NewExecutor(name string) platform.Executor {
	return &executor{process: p, name: name}
}
func (p *process) Now() time.Time        { return p.world.Now().Add(p.node.skew) }
func (p *process) Uptime() time.Duration { return p.world.now - p.booted }
func (p *process) CPU() time.Duration    { return p.cpu }
func (p *process) Cores() int            { return 4 }
func (p *process) Contended() bool       { return false }
func (p *process) SpareFiles() int       { return 12 }
func (p *process) Random() uint64        { return p.world.Rand.Uint64() }
func (p *process) FS() platform.FS       { return p.disk }
func (p *process) Log() *slog.Logger     { return p.log }

func (p *process) Fail(err error) {
	if !p.dead {
		p.log.Error("stopping", "error", err)
		p.node.failure = err
		p.node.stop()
	}
}

// at runs f at time t, or once the process is resumed, or never if it has died.
func (p *process) at(t time.Duration, f func()) {
	p.world.at(t, func() {
		switch {
		case p.dead:
		case p.paused:
			p.held = append(p.held, f)
		default:
			f()
		}
	})
}
