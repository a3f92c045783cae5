package upgrade

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

func TestWhatReleasesStored(t *testing.T) {
	slowtest.SkipIfShort(t)
	fixtures := must(filepath.Glob(filepath.Join("testdata", "*", "*"+fixtureSuffix)))
	if len(fixtures) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, fixture := range fixtures {
		name := strings.TrimSuffix(must(filepath.Rel("testdata", fixture)), fixtureSuffix)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			switch r := must(unpack(fixture, dir)); filepath.Base(name) {
			case "backup":
				restoreBackup(t, dir, r)
			case regionsFixture:
				resumeRegions(t, dir, r)
			default:
				resumeCluster(t, dir, r)
			}
		})
	}
}

// otherFlags would delete most of a fixture's history, if flags still counted.
var otherFlags = map[string]string{"retention": "1m", "fine-retention": "1m", "outage-pause": "1h", "history-budget": "1"}

// checkSettings is for the releases that could not tell theirs. They stored no budget.
func (c *cluster) checkSettings(node *client.Client) {
	c.t.Helper()
	want := map[string]string{"retention": "30d", "fine-retention": "1d", "outage-pause": "1s", "history-budget": "none"}
	for _, s := range must(node.Settings(c.ctx())).Settings {
		if value, checked := want[s.Name]; checked && s.Value != value {
			c.t.Fatalf("%s is %s, want %s", s.Name, s.Value, value)
		}
	}
}

func resumeCluster(t *testing.T, dir string, r *record) {
	c := openCluster(t, local.Options{Dir: filepath.Join(dir, clusterDir), Binary: today(), Settings: otherFlags}, r)
	c.up()
	c.checkEveryNode()
	c.checkBatchRepeats()
	c.checkLeaseRepeats()
	c.drainSpool(filepath.Join(dir, spoolDir))
	c.carryOn()

	// The logs now have the entries of two releases.
	c.crash()
	c.up()
	c.checkBatchRepeats()
	c.checkEveryNode()
}

// restoredPort is clear of the ports of the fixtures' clusters.
const restoredPort = 17400

func restoreBackup(t *testing.T, dir string, r *record) {
	r.Port = restoredPort
	c := openCluster(t, local.Options{
		Dir: filepath.Join(dir, clusterDir), Binary: today(), Port: r.Port, Settings: otherFlags,
	}, r)
	c.restore(filepath.Join(dir, backupFile))
	delete(r.Said.Sources, api.FlowSource) // A backup has none.
	c.up()
	c.checkEveryNode()
	c.checkLeaseRepeats() // That is a listing too.
	// Its progress says that the scheduler will send all later events, so ranges keep that time.
	restoredAt := c.sendLeases(api.LeaseRequest{Source: scheduler, Events: []api.Event{}}).RestoredAt
	c.sendLeases(api.LeaseRequest{Source: scheduler, Listed: restoredAt, CompleteBefore: c.Said.SettledBefore, Events: []api.Event{}})
	if c.Epoch != 0 {
		c.listClaims(standingClaims(), c.Said.SettledBefore)
	}
	c.carryOn()
	c.checkEveryNode()
}

// restore gives each node its data from a backup.
func (c *cluster) restore(archive string) {
	var founders []string
	for _, m := range c.Members() {
		founders = append(founders, m.Name+"="+m.PeerAddr)
	}
	for node, m := range c.Members() {
		c.run("restore", archive, "--data", c.DataDir(node), "--name", m.Name, "--founders", strings.Join(founders, ","))
	}
}

func (c *cluster) checkEveryNode() {
	c.t.Helper()
	c.awaitWatermarks(c.Said.SettledBefore, c.Said.FinalBefore)
	for _, addr := range c.Addrs() {
		node := c.connect(addr)
		c.awaitJudge(node)
		c.checkAnswers(node)
		c.checkRows(node)
		c.checkCounts(node, c.Said.FinalBefore)
		c.checkLate(node, c.Said.SettledBefore)
		if c.early {
			c.checkWatched(node, c.Said.FinalBefore)
			c.checkSettings(node)
		}
	}
}

// awaitJudge waits until the outages have their group, and all that was final has been judged.
func (c *cluster) awaitJudge(node *client.Client) {
	c.t.Helper()
	c.eventually(func() error {
		s, err := node.Status(c.ctx())
		if err != nil {
			return err
		}
		grouped := slices.ContainsFunc(s.Groups, func(g api.GroupStatus) bool { return strings.HasPrefix(g.Name, "outages") && g.Leader != "" })
		if j := s.Judge; !grouped || j == nil || j.BacklogSeconds > 0 || j.Trouble != "" || j.FinalBefore.Before(c.Said.FinalBefore) {
			return fmt.Errorf("the judge is at %+v, and the groups are %+v", j, s.Groups)
		}
		return nil
	})
}

// drainSpool has today's client send what the release's left, and end the source.
func (c *cluster) drainSpool(dir string) {
	c.t.Helper()
	stored := 0
	probe := must(c.client.NewProbe(client.ProbeConfig{Source: spooledSource, SpoolDir: dir, OnBatch: func(r client.Report) {
		if r.Fate.Acknowledged() {
			stored += r.Count
		}
	}}))
	c.check(probe.Close(c.ctx()))
	if c.Spooled = append(c.Spooled, c.Unsent...); stored != len(c.Spooled) {
		c.t.Fatalf("%d flows from the spool were acknowledged, want %d", stored, len(c.Spooled))
	}
}

// carryOn corrects the old open windows, sends more of everything, and makes it all final.
func (c *cluster) carryOn() {
	c.t.Helper()
	if from := c.sendTooLate(lastDay.Add(time.Minute)); !from.Equal(c.Said.SettledBefore) {
		c.t.Fatalf("a too-late lease counts from %v, want %v", from, c.Said.SettledBefore)
	}
	c.sendLeases(api.LeaseRequest{Source: scheduler, Events: churn(c.Said.SettledBefore)})
	c.playRound(c.Next)
	c.send(true, c.nextBatch(probeName(2), flowsIn(lastDay, 10)))
	if c.Epoch != 0 {
		c.deliver([]api.FlowRequest{{Source: announced, Run: "run", CompleteBefore: c.Next, Flows: []api.Flow{}}})
	}
	c.advance(c.Next, c.Next)
	c.awaitWatermarks(c.Next, c.Next)
	c.Said = c.ask(c.client, c.Next)
}
