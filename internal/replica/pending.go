package replica

import (
	"time"

	"github.com/leasemap/leasemap/internal/mesh"
	"github.com/leasemap/leasemap/internal/platform"
	"github.com/leasemap/leasemap/internal/roster"
)

// Host runs a node's replicas. Its methods are safe from any goroutine.
type Host struct{}

// Group is a machine's handle on its replica.
type Group struct{}

func Start(env platform.Env, net mesh.Network, cfg Config, kinds []KindSpec) (*Host, error) {
	panic("pending")
}
func (h *Host) Submit(g GroupID, data []byte, timeout time.Duration, done func([]byte, error)) {}
func (h *Host) Call(g GroupID, to Target, method uint8, request []byte, timeout time.Duration, done func([]byte, error)) {
}

// Roster is nil until the node has passed its check and is a member.
func (h *Host) Roster() *roster.View            { return nil }
func (h *Host) Self() NodeID                    { return 0 }
func (h *Host) Leader(g GroupID) (NodeID, bool) { return 0, false }
func (h *Host) Clock() (time.Time, bool)        { return time.Time{}, false }
func (h *Host) Pressure() error                 { return nil }
func (h *Host) Status() Status                  { return Status{} }
func (h *Host) Health() []string                { return nil }

// Drain moves a member's copies to others; Resume undoes it; Remove forgets the member for good.
func (h *Host) Drain(name string, done func(error))  {}
func (h *Host) Resume(name string, done func(error)) {}
func (h *Host) Remove(name string, done func(error)) {}

// Override makes this node stop waiting for the named silent peer (all of them, if empty).
func (h *Host) Override(name string, done func(error)) {}

// Stop hands over leadership, closes the machines and the log, and then calls done.
func (h *Host) Stop(done func()) {}

func (g *Group) ID() GroupID                                              { return GroupID{} }
func (g *Group) Host() *Host                                              { return nil }
func (g *Group) Lane() platform.Lane                                      { return nil }
func (g *Group) Dir() string                                              { return "" }
func (g *Group) Propose(data []byte, done func(result []byte, err error)) {}
func (g *Group) ReadEntry(index uint64, buf []byte) ([]byte, error)       { return nil, nil }
func (g *Group) FirstIndex() uint64                                       { return 0 }
func (g *Group) Repair(file string, done func(error))                     {}
func (g *Group) Discard(files ...string)                                  {}
