package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/leasemap/leasemap/internal/tools/impair"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const (
	startLimit = 2 * time.Minute
	diskSize   = "64G" // Of a sparse file.
)

// Local describes a cluster that is started for one run.
type Local struct {
	// Options are the cluster's. It gets a new directory inside Dir, and free ports
	// unless Port is set.
	local.Options
	// Keep leaves the directory behind.
	Keep bool
	// Pin, if set, gives each node so many cores, and this process and the generators the rest.
	Pin int
	// Cgroup, if set, is a memory cgroup in which each node gets its own, with a cap
	// of MemoryCap bytes that includes the page cache.
	Cgroup    string
	MemoryCap int64
	Fault     Fault
}

// A rig is a local cluster with its limits.
type rig struct {
	*local.Cluster
	Local
	cores   []string // Those that this process may use, if nodes are pinned.
	cgroups []string
	hosts   []*impair.Host // One for each node, if the fault is in the network.
	disks   []*impair.Disk // The same, if it is in a disk.
}

func startRig(ctx context.Context, l Local) (r *rig, err error) {
	r = &rig{Local: l}
	options := &r.Options
	kind, _ := impair.Named(l.Fault.Kind)
	if kind.On != impair.OnCPU {
		if err := impair.Isolate(); err != nil {
			return nil, fmt.Errorf("the fault %s needs root on Linux: %w", kind.Name, err)
		}
	}
	if kind.On == impair.OnNetwork || kind.On == impair.OnLink {
		options.Host, options.Settings = impair.Address, map[string]string{"insecure": "true"} // Nothing outside reaches them.
		maps.Copy(options.Settings, l.Settings)
	}
	if options.Port == 0 {
		if options.Port, err = local.FreePort(0, options.Nodes); err != nil {
			return nil, err
		}
	}
	if options.Dir, err = os.MkdirTemp(l.Dir, "leasemap-bench-"); err != nil {
		return nil, err
	}
	options.Attached, options.Wrap = true, r.wrapNode
	if r.Cluster, err = local.Open(*options); err != nil {
		return nil, errors.Join(err, os.Remove(options.Dir))
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err = cmp.Or(r.divideCores(), r.makeCgroups(), r.makeParts(kind.On)); err == nil {
		err = r.Up(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *rig) close() (err error) {
	if r.Keep || r.disks != nil {
		_, err = r.Down()
	}
	for _, disk := range r.disks {
		err = errors.Join(err, disk.Unmount())
	}
	if !r.Keep {
		err = errors.Join(err, r.Destroy())
	}
	for _, cgroup := range r.cgroups {
		err = errors.Join(err, removeCgroup(cgroup))
	}
	return err
}

// makeParts gives each node a disk or a network of its own, if that is what the fault acts on.
func (r *rig) makeParts(on impair.Part) error {
	for node := range r.Nodes() {
		switch on {
		case impair.OnDisk:
			disk, err := impair.NewDisk(r.DataDir(node)+".img", r.DataDir(node), diskSize)
			if err != nil {
				return err
			}
			r.disks = append(r.disks, disk)
		case impair.OnNetwork, impair.OnLink:
			host, err := impair.NewHost(node)
			if err != nil {
				return err
			}
			r.hosts = append(r.hosts, host)
		case impair.OnCPU:
		}
	}
	return nil
}

func (r *rig) divideCores() error {
	if r.Pin <= 0 {
		return nil
	}
	self, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("pinning needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return err
	}
	if have := len(status.CpusAllowedList); have <= r.Pin*r.Nodes() {
		return fmt.Errorf("%d nodes of %d cores leave none of the %d for the generators", r.Nodes(), r.Pin, have)
	}
	for _, core := range status.CpusAllowedList {
		r.cores = append(r.cores, strconv.FormatUint(core, 10))
	}
	return r.leaveCores()
}

func (r *rig) makeCgroups() error {
	for node := 0; r.Cgroup != "" && node < r.Nodes(); node++ {
		dir := filepath.Join(r.Cgroup, fmt.Sprintf("%s-node-%d", filepath.Base(r.Dir), node))
		if err := os.Mkdir(dir, 0o755); err != nil {
			return fmt.Errorf("make a cgroup: %w", err)
		}
		r.cgroups = append(r.cgroups, dir)
		if err := capMemory(dir, r.MemoryCap); err != nil {
			return err
		}
	}
	return nil
}

// capMemory sets a cgroup's limit, in either version of the interface.
func capMemory(cgroup string, bytes int64) error {
	for _, name := range []string{"memory.max", "memory.limit_in_bytes"} {
		if _, err := os.Stat(filepath.Join(cgroup, name)); err == nil {
			return os.WriteFile(filepath.Join(cgroup, name), strconv.AppendInt(nil, bytes, 10), 0o644)
		}
	}
	return fmt.Errorf("%s is not a cgroup that hands the memory controller to its children", filepath.Dir(cgroup))
}

// removeCgroup allows a moment for a killed node to leave it.
func removeCgroup(dir string) (err error) {
	for range 20 {
		if err = os.Remove(dir); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

func (r *rig) wrapNode(node int) (command []string) {
	if r.cgroups != nil {
		command = []string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(r.cgroups[node], "cgroup.procs")}
	}
	if r.hosts != nil {
		command = append(command, r.hosts[node].Wrap()...)
	}
	if r.cores != nil {
		command = append(command, "taskset", "-c", strings.Join(r.cores[node*r.Pin:][:r.Pin], ","))
	}
	return command
}

// leaveCores moves this process, and so the generators that it starts, off the nodes' cores.
func (r *rig) leaveCores() error {
	rest := strings.Join(r.cores[r.Nodes()*r.Pin:], ",")
	if output, err := exec.Command("taskset", "-acp", rest, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("pin the generators: %w: %s", err, output)
	}
	return nil
}
