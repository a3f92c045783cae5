package upgrade

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/tools/local"
)

var agent = flag.String("agent", "", "run the rolling upgrades, which take minutes, with the leasemap-agent at this absolute `PATH`")

const (
	todaysVersion = int(compat.Newest)
	rollingPort   = 19000
)

func TestRollingThreeNodes(t *testing.T) {
	r := startRolling(t, standIn(t), rollingPort, "")[0]
	load := startTraffic(t.Context(), []*rolled{r})
	r.rollThereAndBack(load)
	before := r.backUp(load)
	r.stop(2)
	if err := r.connect(r.Addr(0)).Finalize(r.ctx(), api.Upgrade{ClusterVersion: todaysVersion + 1}); err == nil {
		t.Fatal("it finalized just after a node had stopped")
	}
	r.start(2, r.next)
	r.finalize()
	r.await(nextMark)
	after := r.backUp(load)
	r.checkPreviousIsRefused()
	checkTraffic(t, load)

	r.fails(today(), "use a newer leasemap", "restore", after, "--check")
	r.checkRestore(load, before, today(), todaysVersion)
	r.checkRestore(load, before, r.next, todaysVersion)
	r.checkRestore(load, after, r.next, todaysVersion+1)
}

// East finishes while west still runs today's program.
func TestRollingTwoRegions(t *testing.T) {
	regions := startRolling(t, standIn(t), rollingPort+400, "east", "west")
	load := startTraffic(t.Context(), regions)
	for _, r := range regions {
		r.rollThereAndBack(load)
		if regions[0].holds(nextSpoken) || regions[1].holds(nextSpoken) {
			t.Fatal("the regions speak the next format before both have it")
		}
		r.finalize()
		r.await(nextMark)
		r.checkPreviousIsRefused()
	}
	for _, r := range regions {
		r.await(nextSpoken)
	}
	checkTraffic(t, load)
}

func checkTraffic(t *testing.T, load *traffic) {
	load.regions[0].eventually(load.showsEdgesFrom(time.Now()))
	if err := load.finish(); err != nil {
		t.Fatal(err)
	}
	for _, r := range load.regions {
		r.checkWindows(load, load.to)
	}
	t.Log(load)
}

func (c *cluster) checkWindows(load *traffic, before time.Time) {
	c.t.Helper()
	for _, addr := range c.Addrs() {
		node := c.connect(addr)
		c.check(retry(func() error { return load.compare(c.ctx(), node, before) }, func(err error) bool { return !errors.Is(err, errWrongWindow) }))
	}
}

// releases has the programs of two, and the cluster version of the first.
type releases struct {
	previous, next string
	version        int
}

// standIn returns what builds today's program and a stand-in for the next release.
func standIn(t *testing.T) func() releases {
	return func() releases { return releases{today(), buildNext(t), todaysVersion} }
}

// A rolled cluster is one whose nodes change between those.
type rolled struct {
	*cluster
	releases
	// betweenNodes, unless nil, follows each node's change.
	betweenNodes func()
	// senders finds its own way round a node that is down, as a probe's client does.
	senders *client.Client
}

// startRolling starts the previous program, with a cluster for each name, and joins them.
func startRolling(t *testing.T, build func() releases, port int, names ...string) (regions []*rolled) {
	if *agent == "" {
		t.Skip("it needs -agent")
	}
	t.Parallel()
	programs := build()
	for i, name := range names {
		o := local.Options{Dir: t.TempDir(), Binary: programs.previous, Port: port + 200*i, Settings: map[string]string{"close-delay": "2s", "outage-pause": "5s"}}
		if name != "" {
			o.Settings["region"], o.Settings["region-ranges"] = name, netip.PrefixFrom(liveAddress(i, 0, 0), 16).String()
		}
		r := &rolled{cluster: openCluster(t, o, &record{Port: o.Port}), releases: programs}
		r.up()
		r.senders = must(client.New(client.Config{Nodes: r.Addrs()}))
		t.Cleanup(r.senders.Close)
		r.declareSenders()
		regions = append(regions, r)
	}
	for i, r := range regions {
		for j, other := range regions {
			if i != j {
				r.eventually(func() error {
					return r.client.ChangeRegion(r.ctx(), api.RegionChange{Action: api.AddRegion, Name: names[j], At: other.Addrs()})
				})
			}
		}
		r.startAgent(i)
	}
	return regions
}

// declareSenders keeps any window from closing without one of them, however late it starts.
func (r *rolled) declareSenders() {
	declare := func(kind api.SourceKind, name string) {
		r.eventually(func() error {
			return r.client.ChangeSource(r.ctx(), api.SourceChange{Action: api.Declare, Kind: kind, Name: name})
		})
	}
	declare(api.LeaseSource, scheduler)
	declare(api.FlowSource, "canaries")
	for p := range liveProbes {
		declare(api.FlowSource, fmt.Sprint("probe-", p))
	}
}

// startAgent has the region's database leased by an agent that is never upgraded. No window is final unless it keeps working.
func (r *rolled) startAgent(region int) {
	dir, address := r.t.TempDir(), liveAddress(region, databaseNet, 0)
	hosts := filepath.Join(dir, "hosts")
	r.check(os.WriteFile(hosts, fmt.Appendln(nil, address, databaseName(region)), 0o600))
	cmd := exec.CommandContext(r.t.Context(), *agent, "static", "--dir", filepath.Join(dir, "state"), "--to", r.to(), hosts)
	cmd.SysProcAttr = local.Background(true)
	r.check(cmd.Start())
	r.t.Cleanup(func() { _ = cmd.Wait() })
	r.eventually(func() error {
		a, err := r.client.Whois(r.ctx(), address, time.Now().Add(-time.Second))
		if err == nil && a.Service != databaseName(region) {
			err = fmt.Errorf("the agent has not leased the database: %+v", a)
		}
		return err
	})
}

func (r *rolled) to() string { return strings.Join(r.Addrs(), ",") }

// fails runs a command that must exit with 1, and say the given words.
func (r *rolled) fails(program, words string, args ...string) {
	r.t.Helper()
	cmd := exec.CommandContext(r.ctx(), program, args...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 1 || !bytes.Contains(out, []byte(words)) {
		r.t.Fatalf("leasemap %s: %v, without %q:\n%s", strings.Join(args, " "), cmd.ProcessState, words, out)
	}
}

func (r *rolled) stop(node int) {
	r.check(r.Signal(node, syscall.SIGTERM))
	r.eventually(func() error {
		if _, running := r.PID(node); running {
			return fmt.Errorf("node %d has not stopped", node)
		}
		return nil
	})
}

// start waits as the manual says to: until that node calls the cluster healthy.
func (r *rolled) start(node int, program string) {
	r.t.Helper()
	r.options.Binary = program
	r.check(must(local.Open(r.options)).Start(node))
	asked := r.connect(r.Addr(node))
	var status api.Status
	r.eventually(func() (err error) {
		if status, err = asked.Status(r.ctx()); err == nil && !status.Healthy {
			err = fmt.Errorf("node %d is not healthy: %v", node, status.Problems)
		}
		return err
	})
	if build := status.Nodes[node].Build; string(must(exec.Command(program, "--version").Output())) != fmt.Sprintln("leasemap version", build) {
		r.t.Fatalf("node %d runs %s, and status has %q", node, program, build)
	}
}

// rollThereAndBack leaves every node with the next program, and the cluster with the previous version.
func (r *rolled) rollThereAndBack(load *traffic) {
	for _, program := range []string{r.next, r.previous, r.next} {
		for node := range r.Nodes() {
			r.stop(node)
			r.start(node, program)
			r.eventually(load.showsEdgesFrom(time.Now()))
			if r.betweenNodes != nil {
				r.betweenNodes()
			}
			if program == r.next && node == r.Nodes()-1 {
				continue
			}
			finalize := func() error { return r.client.Finalize(r.ctx(), api.Upgrade{ClusterVersion: r.version + 1}) }
			otherReason := func(err error) bool { return !strings.Contains(err.Error(), "upgrade it first") }
			if err := retry(finalize, otherReason); err == nil || otherReason(err) {
				r.t.Fatal("finalizing beside the previous program gave", err)
			}
		}
	}
	if r.awaitVersion(r.version); r.holds(nextMark) {
		r.t.Fatal("the next format was written before it was switched on")
	}
}

func (r *rolled) finalize() {
	r.eventually(func() error {
		out, err := exec.CommandContext(r.ctx(), r.next, "upgrade", "finalize", "--yes", "--to", r.to()).CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %s", err, out)
		}
		return err
	})
	r.awaitVersion(r.version + 1)
}

func (r *rolled) await(text string) {
	r.eventually(func() error {
		if !r.holds(text) {
			return fmt.Errorf("no node has written %q", text)
		}
		return nil
	})
}

func (c *cluster) awaitVersion(want int) {
	c.t.Helper()
	for _, addr := range c.Addrs() {
		node := c.connect(addr)
		c.eventually(func() error {
			status, err := node.Status(c.ctx())
			if err == nil && status.ClusterVersion != want {
				err = fmt.Errorf("%s has cluster version %d, not %d", addr, status.ClusterVersion, want)
			}
			return err
		})
	}
}

// eachFile passes over those that a running node deletes meanwhile.
func eachFile(dir string, use func(path string, content []byte)) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		use(path, content)
		return nil
	})
}

// holds reports whether any node's data or output has a text.
func (r *rolled) holds(text string) (found bool) {
	eachFile(r.options.Dir, func(_ string, content []byte) { found = found || bytes.Contains(content, []byte(text)) })
	return found
}

func checksums(dir string) map[string]uint32 {
	sums := map[string]uint32{}
	eachFile(dir, func(path string, content []byte) { sums[path] = crc32.ChecksumIEEE(content) })
	return sums
}

// checkPreviousIsRefused tries it on a node's disk, on an empty one, and as a new node.
func (r *rolled) checkPreviousIsRefused() {
	const node = 1
	r.stop(node)
	before, members := checksums(r.DataDir(node)), r.Members()
	serve := func(subject, data, name string) {
		r.fails(r.previous, fmt.Sprintf("%s has cluster version %d", subject, r.version+1),
			"serve", "--data", data, "--name", name, "--listen", r.Addr(node), "--peer-listen", members[node].PeerAddr, "--peers", members[0].PeerAddr)
	}
	serve("the data directory", r.DataDir(node), members[node].Name)
	serve("the cluster", r.t.TempDir(), members[node].Name)
	serve("the cluster", r.t.TempDir(), "newcomer")
	if !maps.Equal(before, checksums(r.DataDir(node))) {
		r.t.Fatal("the previous program has changed the disk that it refused")
	}
	r.start(node, r.next)
	if nodes := must(r.client.Status(r.ctx())).Nodes; len(nodes) != r.Nodes() {
		r.t.Fatal("the members are", nodes)
	}
}

// backedUp is how much of the load a backup surely has.
const backedUp = 2 * window

func (r *rolled) backUp(load *traffic) string {
	r.awaitWatermarks(load.from.Add(backedUp), load.from.Add(backedUp))
	path := filepath.Join(r.t.TempDir(), backupFile)
	r.run("backup", path, "--to", r.to())
	return path
}

func (r *rolled) checkRestore(load *traffic, archive, program string, version int) {
	r.t.Run("restore", func(t *testing.T) {
		o := local.Options{Dir: t.TempDir(), Binary: program, Port: r.Port + 200}
		c := openCluster(t, o, &record{Port: o.Port})
		c.restore(archive)
		c.up()
		c.awaitVersion(version)
		c.checkWindows(load, load.from.Add(backedUp))
	})
}
