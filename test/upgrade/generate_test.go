package upgrade

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/local"
	"github.com/leasemap/leasemap/wire"
)

var (
	release = flag.String("release", "", "have a release write its fixtures, under testdata/`VERSION`")
	program = flag.String("program", "", "with -release: the absolute path of that release's leasemap, which has its leasemap-agent beside it")
)

// A variant is one way for a cluster to come to its end.
type variant struct {
	name string
	port int
	// snapshots makes every group take one. Otherwise all state is in entries.
	snapshots bool
	// stage is how many entries of a slot move its taker's node has when all are killed.
	stage int
}

var variants = []variant{
	{name: "entries", port: 17000, stage: 1},
	{name: "snapshots", port: 17200, snapshots: true, stage: 2},
}

func TestGenerate(t *testing.T) {
	if *release == "" {
		t.Skip("needs -release and -program")
	}
	for _, v := range variants {
		t.Run(v.name, func(t *testing.T) {
			t.Parallel()
			v.generate(t)
		})
	}
	t.Run(regionsFixture, generateRegions)
}

func fixturePath(name string) string { return filepath.Join("testdata", *release, name+fixtureSuffix) }

func (v variant) generate(t *testing.T) {
	dir := t.TempDir()
	settings := map[string]string{"outage-pause": "1s", "shards": "2"}
	if v.snapshots {
		settings["disk-budget"] = "1" // So a full segment of the log forces them.
	}
	c := openCluster(t, local.Options{Dir: filepath.Join(dir, clusterDir), Binary: *program, Port: v.port, Settings: settings}, &record{Port: v.port})
	spooled := flowsIn(lastDay.Add(11*time.Minute), 20)
	c.spool(filepath.Join(dir, spoolDir), spooled)
	c.up()
	c.makeHistory()
	if v.snapshots {
		c.packBackup()
	}
	c.fenceNode()
	c.useEverySlot()
	c.grow()
	c.leaveWindowsOpen()
	if v.snapshots {
		c.forceSnapshots()
	}
	c.playRound(c.Next)
	c.announceProbe()
	c.sendTooLate(lastDay.Add(5*time.Minute + 15*time.Second))
	c.check(c.post("/v1/settings", api.SettingChange{Name: "future-limit", Value: "2m"}, nil))
	c.storeSpooled(filepath.Join(dir, spoolDir))
	c.Spooled = spooled
	for _, addr := range c.Addrs() { // No correction may be under way.
		c.checkCounts(c.connect(addr), time.Time{})
	}
	c.Said = c.ask(c.client, c.Next)
	c.crashDuringMove(v.stage)
	c.Unsent = flowsIn(c.Next, 20)
	c.spool(filepath.Join(dir, spoolDir), c.Unsent)
	c.Next = c.Next.Add(roundLength)
	for _, path := range slices.Concat(c.files("../log"), c.files("store-*/wal/*.spare")) {
		c.check(os.Remove(path)) // Their content means nothing.
	}
	c.pack(dir, fixturePath(v.name))
}

// files returns the paths that match a pattern in any node's data directory.
func (c *cluster) files(pattern string) (paths []string) {
	for node := range c.Nodes() {
		paths = append(paths, must(filepath.Glob(filepath.Join(c.DataDir(node), pattern)))...)
	}
	return paths
}

// awaitFile waits until each of the founders has a file.
func (c *cluster) awaitFile(pattern string) {
	c.t.Helper()
	c.eventually(func() error {
		if found := c.files(pattern); len(found) < local.MinNodes {
			return fmt.Errorf("the only files like %s are %v", pattern, found)
		}
		return nil
	})
}

// makeHistory leaves history files of every span, a lease archive, late flows, and notices.
func (c *cluster) makeHistory() {
	c.advance(firstDay, firstDay)
	c.makeClaims()
	c.sendLeases(api.LeaseRequest{Source: scheduler, Events: []api.Event{
		acquire(firstDay, gateway, "gateway", api.RoleGateway), acquire(firstDay, proxy, "proxy", api.RoleProxy),
		acquire(firstDay, backend, "database", ""), route(firstDay, "checkout"),
	}})
	c.sendLeases(inventory())
	c.sendLeases(api.LeaseRequest{Source: scheduler, Events: []api.Event{acquire(lastDay, contested, "rival", "")}})
	c.check(c.post("/v1/settings", api.SettingChange{Name: "history-budget", Value: "50GB"}, nil))
	c.sendLeases(api.LeaseRequest{Source: "importer", Last: true, Events: churn(firstDay)})
	lossy, skewed := c.nextBatch("lossy", flowsIn(lastDay, 3)), c.nextBatch("skewed", flowsIn(lastDay.Add(5*time.Minute), 3))
	lossy.Lost, lossy.Last, skewed.Clock = 7, true, time.Now().Add(time.Hour)
	blind := c.nextBatch("blind", flowsIn(lastDay.Add(10*time.Minute), 3))
	blind.Blind, blind.WatchingSince, blind.Last = "its rules were removed", lastDay.Add(9*time.Minute), true
	c.send(false, lossy, skewed, blind)
	c.check(c.post("/v1/sources", api.SourceChange{Name: "skewed", Kind: api.FlowSource, Action: api.Retire}, nil))
	for _, start := range []time.Time{firstDay, firstDay.Add(30 * time.Hour), lastDay, lastDay.Add(5 * time.Minute), lastDay.Add(10 * time.Minute)} {
		c.playRound(start)
	}
	c.importFlows(flowsIn(lastDay.Add(5*time.Minute), 40))
	c.advance(c.Next, c.Next)
	c.awaitWatermarks(c.Next, c.Next)
	c.sendTooLate(lastDay.Add(5 * time.Minute))
	c.send(true, c.nextBatch(probeName(0), flowsIn(lastDay, 10)))
	c.awaitFile("store-*/groups/*/leases-*[0-9]")
	c.awaitFile("store-*/groups/*/*-86400s.hist")
}

func (c *cluster) packBackup() {
	dir := c.t.TempDir()
	c.checkLate(c.client, c.Next)
	c.run("backup", filepath.Join(dir, backupFile), "--to", c.Addr(0))
	c.Said = c.ask(c.client, c.Next)
	c.pack(dir, fixturePath("backup"))
}

// fenceNode keeps a node down until the others have stored a fence against it.
func (c *cluster) fenceNode() {
	c.check(c.Kill(2))
	for node := range 2 {
		log, written := logTail{path: slices.Max(must(filepath.Glob(filepath.Join(c.DataDir(node), "store-*/wal/*.wal"))))}, []byte{}
		c.eventually(func() error {
			if written = append(written, log.read()...); !bytes.Contains(written, []byte("fence")) {
				return fmt.Errorf("node %d has stored no fence", node)
			}
			return nil
		})
	}
	c.check(c.Up(c.ctx()))
}

// namesBySlot returns a source's name for each slot.
func namesBySlot() (names [wire.Slots]string) {
	for i, found := 0, 0; found < wire.Slots; i++ {
		if name := fmt.Sprint("job-", i); names[wire.Slot(name)] == "" {
			names[wire.Slot(name)] = name
			found++
		}
	}
	return names
}

func (c *cluster) useEverySlot() {
	var requests []api.FlowRequest
	flows := flowsIn(c.Next, 1)
	for _, name := range namesBySlot() {
		requests = append(requests, api.FlowRequest{Source: name, Run: "run", Seq: 1, Last: true, Flows: flows})
	}
	c.send(false, requests...)
}

func (c *cluster) addNode() {
	c.options.Nodes = c.Nodes() + 1
	c.Cluster = must(local.Open(c.options))
	c.check(c.Up(c.ctx()))
}

func (c *cluster) slots() []uint16 { return must(c.client.Routing(c.t.Context())).Slots }

// grow adds a node, and waits until its log has half of its share of the slots.
func (c *cluster) grow() {
	c.addNode()
	c.eventually(func() error {
		others := slices.DeleteFunc(c.slots(), func(log uint16) bool { return int(log) == c.Nodes()-1 })
		if moved := wire.Slots - len(others); moved < wire.Slots/c.Nodes()/2 {
			return fmt.Errorf("%d slots have moved", moved)
		}
		return nil
	})
}

// leaveWindowsOpen leaves settled windows, open ones, and a batch that is partly late.
func (c *cluster) leaveWindowsOpen() {
	final := c.Next
	c.playRound(c.Next)
	c.advance(c.Next, final)
	c.awaitWatermarks(c.Next, final)
	c.send(true, c.nextBatch(probeName(1), slices.Concat(flowsIn(lastDay, 3), flowsIn(c.Next, 3))))
	c.playRound(c.Next)
}

// forceSnapshots fills a segment of each node's log with repeats, which compress well.
func (c *cluster) forceSnapshots() {
	var bulk []api.FlowRequest
	flows := slices.Repeat(wideFlows(c.Next), 8)
	for i := range probes {
		bulk = append(bulk, c.nextBatch(probeName(i), flows))
	}
	c.send(false, bulk...)
	for len(c.files("store-*/wal/*02.wal")) < c.Nodes() {
		c.deliver(bulk)
	}
	for _, kind := range []string{"1", "2", "3"} {
		c.awaitFile("store-*/snapshots/" + kind + "-0-*[^p]")
	}
}

const spooledSource = "spooled"

// spool adds flows to a spool while the cluster is down.
func (c *cluster) spool(dir string, flows []api.Flow) {
	probe := must(c.client.NewProbe(client.ProbeConfig{Source: spooledSource, SpoolDir: dir}))
	c.check(errors.Join(probe.Add(c.ctx(), flows...), probe.Sync(c.ctx()), probe.Stop()))
}

// storeSpooled leaves a batch in the spool that the cluster has, as a power cut may.
func (c *cluster) storeSpooled(dir string) {
	twin := c.t.TempDir()
	c.check(os.CopyFS(twin, os.DirFS(dir)))
	probe := must(c.client.NewProbe(client.ProbeConfig{Source: spooledSource, SpoolDir: twin}))
	c.check(errors.Join(probe.Flush(c.ctx()), probe.Stop()))
}
