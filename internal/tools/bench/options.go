// Package bench plays a simulated fleet into a cluster, measures what that costs and
// how long everything takes, and checks every final window against the fleet's truth.
package bench

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// Options describe one run.
type Options struct {
	// Plan is the load. If it has no Start, it starts when the cluster is ready.
	Plan *fleet.Plan
	// Part is this machine's share of the probes. Part 0 also plays the leases and
	// the readers, and takes the measurements.
	Part fleet.Part
	// Queries is how many questions the readers ask a second.
	Queries int
	// HeavyFrom, if set, is how far into the run they begin to ask every other kind of question too.
	HeavyFrom time.Duration
	// Crowd has the readers that come beside those.
	Crowd Crowd
	// Lap, if set, is the length of the stretches whose waits are also reported apart.
	Lap time.Duration
	// Replay sends a plan with new callers all at once, an hour late, and measures only their labels.
	Replay bool
	// Target is the cluster. If it has no nodes, a cluster is started as Local says.
	Target Target
	Local  Local
	// ProbeCommand starts a process that calls [PlayJob] with its input and output.
	ProbeCommand []string
	// ProfileDir, if set, gets a CPU profile of each node.
	ProfileDir string
	// Log gets a line for each stage of the run.
	Log io.Writer
}

// By SettledWarmup windows have begun to settle, and the nodes do all their work. A WholeCycle then
// has five minutes more, and so one redeploy with all its late leases.
const (
	SettledWarmup = 110 * time.Second
	WholeCycle    = SettledWarmup + 5*time.Minute
)

// A Target says how to reach a cluster.
type Target struct {
	Nodes []string
	// Token must allow sending, reading and administering. CA is a file's path.
	Token, CA string
	Transport client.Transport
	// Regions are those of a fleet; see [RegionsTarget].
	Regions []Target
}

func (t Target) config() (config client.Config, err error) {
	config = client.Config{Nodes: t.Nodes, Token: t.Token, Transport: t.Transport, Dial: (&net.Dialer{Control: useAllPorts}).DialContext}
	if t.CA != "" {
		config.TLS, err = client.LoadCA(t.CA)
	}
	return config, err
}

func (t Target) connect() (*client.Client, error) {
	config, err := t.config()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// A panel has one client for each node.
type panel []*client.Client

// panel returns clients that each ask their own node. With failover, each turns to
// the others when its own fails or is slow.
func (t Target) panel(failover bool) (panel, error) {
	if t.Regions != nil {
		return t.regionsPanel(failover)
	}
	config, err := t.config()
	if err != nil {
		return nil, err
	}
	config.OnlyNodes = true
	clients := make(panel, len(t.Nodes))
	for i, node := range t.Nodes {
		if config.Nodes = []string{node}; failover {
			config.Nodes = append(append(config.Nodes, t.Nodes[i+1:]...), t.Nodes[:i]...)
		}
		if clients[i], err = client.New(config); err != nil {
			return nil, err
		}
	}
	return clients, nil
}

func (p panel) inTurn(n int) *client.Client { return p[n%len(p)] }

func (p panel) close() {
	for _, c := range p {
		c.Close()
	}
}

// Stage changes a plan to one of the named scenarios.
func Stage(plan *fleet.Plan, scenario string) error {
	switch scenario {
	case "steady":
	case "hot-key":
		plan.Shape.HotKey, plan.HotProbe = true, true
	case "memory":
		plan.MinLate, plan.MaxLate, plan.DeliverEvery = fleet.MaxLateness-5*time.Second, fleet.MaxLateness, 0
	case "corrections":
		plan.Burst, plan.Shape.Redeploy.Early = true, []string{fleet.Gateway}
		plan.MaxLate, plan.DeliverEvery = fleet.MaxLateness, 0
		if least := fleet.FirstRedeploy + plan.MaxLate + 30*time.Second; plan.Duration < least {
			return fmt.Errorf("the corrections scenario needs a duration of at least %v", least)
		}
	case "new-callers":
		return stageNewCallers(plan)
	case "gateway":
		plan.Shape.Redeploy.Early = []string{fleet.Gateway}
		return stageNewCallers(plan)
	case "overload":
		plan.GiveUp = true
	default:
		return fmt.Errorf("scenario %q is not steady, hot-key, memory, corrections, new-callers, gateway or overload", scenario)
	}
	return nil
}

func (o *Options) check() error {
	remote := len(o.Target.Nodes) > 0
	switch {
	case o.Queries < 0:
		return errors.New("the number of queries a second can't be negative")
	case min(o.Crowd.Pages, o.Crowd.WholeReaders) < 0 || o.Crowd.From < 0 || o.Crowd.From > 0 && o.Crowd.From >= o.Plan.Duration:
		return errors.New("the numbers of pages and whole readers can't be negative, and they must begin within the run")
	case o.Replay && (o.Plan.Shape.Newcomers == 0 || o.Part != fleet.Whole || o.Plan.Duration > replayAge):
		return errors.New("a replay needs the new-callers scenario, in one part and for at most an hour")
	case o.Plan.Warmup < 0 || o.Plan.Warmup >= o.Plan.Duration:
		return errors.New("the warm-up must be shorter than the duration")
	case o.Part != fleet.Whole && (!remote || o.Plan.Start.IsZero()):
		return errors.New("parts need --to and --start, the same for each")
	case remote && (o.Local.Fault.Kind != "" && o.Local.Fault.Kind != Outside || o.Local.Pin != 0 || o.Local.Cgroup != ""):
		return errors.New("faults, pinning and memory caps need a cluster that bench starts itself")
	case !o.Plan.Start.IsZero() && time.Until(o.Plan.Start) < 0:
		return fmt.Errorf("the start, %s, has passed", o.Plan.Start.Format(time.RFC3339))
	}
	return errors.Join(o.Plan.Check(), o.checkRegions(), o.Local.Fault.check(o.Local.Nodes, o.Plan.Duration))
}

func (o *Options) logf(format string, args ...any) { fmt.Fprintf(o.Log, format+"\n", args...) }
