package probe

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// A play runs the reporters and audits of many machines against a real cluster, with made-up
// calls. Each has its stream, but sends no flows on it. Its parts are processes, since each probe has its own connection.
type play struct {
	probes, part int
	// routePerPod gives each pod a route, and not each machine one range.
	routePerPod bool
	// callers is how many pods call each machine.
	callers int
	nodes   string
	seconds int
}

const (
	playVariable = "LEASEMAP_TEST_PLAY"
	playFormat   = "%d %d %t %d %s %d"
	playParts    = 4
	// These are Kestrel's: 350,000 containers and 5M calls a second on 20,000 machines.
	podsEach, callsEach = 18, 250
	// strangerSeenBy is the one probe that has a caller with no probe, which shows that an audit can fail.
	strangerSeenBy = 7
)

func address(n int) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)})
}

// No two machines' addresses or ranges are adjacent.
func machineAddress(i int) netip.Addr  { return address(172<<24 + 16<<16 + 2*i) }
func podAddress(i, pod int) netip.Addr { return address(10<<24 + i<<7 + 2*pod) }

func TestMain(m *testing.M) {
	var p play
	if _, err := fmt.Sscanf(os.Getenv(playVariable), playFormat, &p.probes, &p.part, &p.routePerPod, &p.callers, &p.nodes, &p.seconds); err != nil {
		os.Exit(m.Run())
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(p.seconds)*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for i := p.part; i < p.probes; i += playParts {
		all.Go(func() { fmt.Println(p.machine(ctx, i)) })
	}
	all.Wait()
}

// A playCluster is what a client.Probe is to the agent.
type playCluster struct {
	*client.Sender
	client *client.Client
	source string
}

func (playCluster) IsFinalized(context.Context) bool { return true }

func (c playCluster) Forwards(ctx context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return c.client.Forwards(ctx, c.source, q)
}

// machine returns how many calls it decided wrongly, the greatest and last age of its progress or its oldest unchecked call,
// and what its audit found.
func (p play) machine(ctx context.Context, i int) string {
	cluster, err := client.New(client.Config{Nodes: strings.Split(p.nodes, ",")})
	if err != nil {
		return err.Error()
	}
	defer cluster.Close()
	m := &machine{own: []netip.Prefix{api.Range(machineAddress(i))}, guests: []netip.Prefix{netip.PrefixFrom(podAddress(i, 0), 26)}, foreignLinks: map[uint32]bool{1: true}}
	if p.routePerPod {
		m.guests = nil
		for pod := range podsEach {
			m.guests = append(m.guests, api.Range(podAddress(i, pod)))
		}
	}
	// The parts start a little apart, and a call from before a probe began would rightly be noticed.
	a := newAudit(Config{Source: fmt.Sprint("probe-", i), Log: slog.New(slog.DiscardHandler)}, time.Now().Add(-time.Minute))
	a.ranges.setMachine(m)
	r := reporter{fleet: Fleet{Probed: prefixes("10.0.0.0/8")}, lookup: func(e ends) (entry, bool) { return entry{e, e.reversed(), true}, true }, audit: a}
	sender := cluster.NewSender(a.Source)
	defer sender.Close()
	asked := playCluster{sender, cluster, a.Source}
	go a.run(ctx, asked)
	go a.follower.run(ctx, asked, a.Log, a.note)

	var (
		flows          = make([]api.Flow, 0, 1)
		mistakes, held int
		lag, worst     time.Duration
		found          string
	)
	decide := func(opener, callee netip.Addr, link uint32, want int) {
		to := netip.AddrPortFrom(callee, 80)
		c := call{opener: netip.AddrPortFrom(opener, 40000), dialled: to, callee: to, nanos: time.Now().UnixNano(), link: link, protocol: protoTCP}
		switch got := len(slices.DeleteFunc(r.appendRecords(flows, &c, m), func(f api.Flow) bool { return f.Kind == api.KindWitness })); {
		case got == 0 && want == 1 && link != 1:
			held++ // Its port is new. It is a mistake unless the follower lets it go.
		case got != want:
			mistakes++
		}
	}
	for pause := time.Duration(0); wait.For(ctx, pause); pause = time.Second/2 + rand.N(time.Second) {
		for pod := range podsEach {
			decide(podAddress(i, pod), podAddress((i+1)%p.probes, 0), 2, 1)
		}
		for range callsEach {
			const stride = 7919 // A prime scatters them over the fleet.
			caller := (i + rand.N(p.callers)) * stride % (p.probes * podsEach)
			decide(podAddress(caller/podsEach, caller%podsEach), podAddress(i, 0), 1, 0)
		}
		decide(address(203<<24+rand.N(1<<16)), podAddress(i, 0), 1, 1)
		if i == strangerSeenBy {
			decide(podAddress(p.probes, 0), podAddress(i, 0), 1, 0)
		}
		released, _ := a.follower.take(time.Now())
		held -= len(released)
		a.hurry()
		lag = time.Since(a.checkedBefore(time.Now()))
		r.witnesses = witnesses{} // One process has no room for those of thousands of machines.
		a.mu.Lock()
		for _, calls := range a.unjudged[hasProbe] {
			lag = max(lag, time.Since(time.Unix(0, calls.first)))
		}
		a.mu.Unlock()
		if worst = max(worst, lag); a.blindness() != "" {
			found = a.blindness()
		}
	}
	return fmt.Sprint(i, " ", mistakes+max(held, -held), " ", worst.Seconds(), " ", lag.Seconds(), " ", found)
}

// run starts all probes together, and kills control's leader once they are steady. It returns
// its figures by name. Node-cores is what the nodes used until then, beyond what they used before the probes
// began. That varies with the machine's load, so the nodes are also compared with an idle cluster beside them, if there is one.
func (p play) run(t testing.TB, beside []*rig.Process, start, steady, after time.Duration) map[string]float64 {
	cluster := rig.StartCluster(t)
	cpu := func(nodes []*rig.Process) (used time.Duration) {
		for _, n := range nodes {
			used += n.CPUTime(t)
		}
		return used
	}
	coresOver := func(d time.Duration) (used, usedBeside float64) {
		ours, theirs := cpu(cluster.Nodes), cpu(beside)
		time.Sleep(d)
		return float64(cpu(cluster.Nodes)-ours) / float64(d), float64(cpu(beside)-theirs) / float64(d)
	}
	idle, _ := coresOver(steady / 8)
	var parts []*rig.Process
	for part := range playParts {
		settings := fmt.Sprintf(playFormat, p.probes, part, p.routePerPod, p.callers, cluster.To(), int((start + steady + after).Seconds()))
		parts = append(parts, rig.Start(t, "env", playVariable+"="+settings, os.Args[0]))
	}
	starting, _ := coresOver(start)
	cores, idleBeside := coresOver(steady)

	status, err := cluster.Status(t.Context())
	rig.Check(t, err)
	var leader int
	_, err = fmt.Sscanf(status.Groups[slices.IndexFunc(status.Groups, func(g api.GroupStatus) bool { return g.Name == "control" })].Leader, "node-%d", &leader)
	rig.Check(t, err)
	_ = cluster.Nodes[leader].Stop(syscall.SIGKILL)

	var lines []string
	for _, part := range parts {
		rig.Check(t, part.Wait())
		lines = append(lines, strings.Split(strings.TrimSpace(part.Output()), "\n")...)
	}
	var (
		wrong             []string
		worstLag, lastLag float64
	)
	for _, line := range lines {
		var (
			i, mistakes int
			worst, last float64
		)
		_, err := fmt.Sscan(line, &i, &mistakes, &worst, &last)
		if blind := strings.Contains(line, "probe"); err != nil || mistakes > 0 || blind != (i == strangerSeenBy) || last >= after.Seconds() {
			wrong = append(wrong, line)
		}
		worstLag, lastLag = max(worstLag, worst), max(lastLag, last)
	}
	answer, err := cluster.Edges(t.Context(), client.Query{})
	if err != nil || !slices.ContainsFunc(answer.Windows, func(w api.Window) bool { return len(w.Notices) > 0 }) {
		t.Errorf("the stranger's calls have no notice: %v, %+v", err, answer.Windows)
	}
	if len(wrong) > 0 || len(lines) != p.probes {
		t.Errorf("%d of %d probes went wrong, such as %q", len(wrong), len(lines), wrong[:min(3, len(wrong))])
	}
	return map[string]float64{
		"node-cores": cores - idle, "cores-over-idle-cluster": cores - idleBeside, "starting-cores": starting - idle, "worst-lag-s": worstLag, "last-lag-s": lastLag,
	}
}

func TestProbesStartTogetherAndLoseControlsLeader(t *testing.T) {
	t.Parallel()
	play{probes: 200, callers: 1000}.run(t, nil, 0, 10*time.Second, 50*time.Second)
}

// BenchmarkFleet plays Kestrel's machines. It needs about 6 cores and 35 GB of memory.
func BenchmarkFleet(b *testing.B) {
	const machines = 20_000
	for _, p := range []play{
		{callers: podsEach * 5 * 39}, // Each pod has five calling services, of Kestrel's mean size.
		{callers: machines * podsEach, routePerPod: true},
	} {
		b.Run(fmt.Sprint("callers=", p.callers), func(b *testing.B) {
			p.probes = machines
			for unit, figure := range p.run(b, rig.StartCluster(b).Nodes, 90*time.Second, 80*time.Second, 100*time.Second) {
				b.ReportMetric(figure, unit)
			}
		})
	}
}
