package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/join"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// stepTimeout is how long a flow log waits for another group before it sends again.
const stepTimeout = 2 * time.Second

// cluster is the rest of the cluster, as this node's flow logs see it.
type cluster struct{ n *Node }

func (c cluster) View() (*control.View, join.Leases) {
	if m := c.n.control.Load(); m != nil {
		return m.View(), m.Leases()
	}
	return nil, nil
}

func (c cluster) Pressure() error {
	if m := c.n.env.Memory(); m.Short() {
		return fmt.Errorf("%s is short of memory: it has used nearly all of the %d MiB that its limit leaves for data", c.n.cfg.Replica.Name, m.Limit>>20)
	}
	if c.n.starving() {
		return errors.New(control.StarvingReason)
	}
	return c.n.Host().Pressure()
}

func (n *Node) starving() bool {
	m := n.control.Load()
	return m != nil && m.Starving()
}

func (c cluster) Clock() (hop.Time, bool) {
	now, known := c.n.Host().Clock()
	return hop.At(now), known
}

func (c cluster) SubmitToShard(shard int, step []byte, done func([]byte, error)) {
	c.n.Host().Submit(shardGroup(shard), step, stepTimeout, done)
}

func (c cluster) SubmitToLog(log uint16, entry []byte, done func([]byte, error)) {
	c.n.Host().Submit(logGroup(int(log)), entry, stepTimeout, done)
}

// Report needs no retry, since another follows within a second.
func (c cluster) Report(r control.Report, load control.Load) {
	status := c.n.Host().Status()
	load.Node, load.CPU, load.Uptime = uint32(status.Node), c.n.env.CPU(), c.n.env.Uptime()
	r.DiskLasts = c.n.filling.lasts(load.Uptime, status.Disk)
	if c.n.Version() >= compat.Second {
		r.ParkRoom = c.n.parkRoom(status.Disk)
	}
	r.DiskShort, r.MaxStreams = c.n.Host().Roster().ShortOfDisk(), c.n.cfg.MaxStreams
	if load.Uptime < time.Duration(c.n.unlabelledUntil.Load()) {
		r.Troubles = append(r.Troubles, status.Name+": memory is tight, so no edge is labelled likely real or likely ghost")
	}
	for i := range c.n.Shards() {
		if m, ok := local[*shard.Machine](c.n, shardGroup(i)); ok && m.LacksMemory() {
			r.Troubles = append(r.Troubles, status.Name+": some history has too many different pairs of services to be packed in its memory, "+
				"so that and all later history takes more disk; give it more memory")
			break
		}
	}
	if c.n.cfg.Troubles != nil {
		for _, trouble := range c.n.cfg.Troubles() {
			r.Troubles = append(r.Troubles, status.Name+": "+trouble)
		}
	}
	c.n.Host().Call(controlGroup, replica.Leader, control.MethodReport, control.EncodeReport(r, load), stepTimeout, func([]byte, error) {})
}
