package upgrade

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/local"
)

const regionsFixture, regionsPort = "regions", 20000

// todaysAgent is to leasemap-agent as today is to leasemap.
var todaysAgent = sync.OnceValue(func() string {
	path := filepath.Join(filepath.Dir(today()), "leasemap-agent")
	if out, err := exec.Command("go", "build", "-o", path, "../../agent/cmd/leasemap-agent").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build the agent: %v\n%s", err, out))
	}
	return path
})

// openSites starts nothing. East's groups have snapshots, and west's have only entries.
func openSites(t *testing.T, dir, program, agent string, records []*record) (sites []*site) {
	for i, name := range regionNames {
		s := &site{number: i, agent: agent, agentDir: filepath.Join(dir, name+"-agents")}
		settings := map[string]string{
			"outage-pause": "1s", "region": name, "region-ranges": netip.PrefixFrom(s.address("web"), 16).Masked().String(),
		}
		if i == 0 {
			settings["disk-budget"] = "1"
		}
		s.cluster = openCluster(t, local.Options{Dir: filepath.Join(dir, name), Binary: program, Port: records[i].Port, Settings: settings}, records[i])
		s.check(os.MkdirAll(s.agentDir, 0o755))
		sites = append(sites, s)
	}
	return sites
}

func (s *site) set(name, value string) {
	s.check(s.post("/v1/settings", api.SettingChange{Name: name, Value: value}, nil))
}

func generateRegions(t *testing.T) {
	dir := t.TempDir()
	sites := openSites(t, dir, *program, *program+"-agent", []*record{{Port: regionsPort}, {Port: regionsPort + 200}})
	for _, s := range sites {
		s.up()
		s.leaseAll()
	}
	for _, s := range sites {
		other := sites[1-s.number]
		s.eventually(func() error {
			return s.client.ChangeRegion(s.ctx(), api.RegionChange{Action: api.AddRegion, Name: regionNames[other.number], At: other.Addrs()})
		})
	}
	for _, s := range sites {
		s.sendLeases(api.LeaseRequest{Source: batchSource, CompleteBefore: windowAt(batchSilent), Events: []api.Event{}})
		s.check(s.post("/v1/sources", api.SourceChange{Name: jobSource, Kind: api.LeaseSource, Action: api.Retire}, nil))
		s.logRequests(storedWindows - 1)
		stop := s.startLogReader()
		s.play(0, storedWindows)
		s.awaitLines(true, s.loggedLine(1))
		stop(syscall.SIGKILL)
		s.startStatic("printer")(syscall.SIGTERM)
	}
	for _, s := range sites {
		s.awaitWatermarks(windowAt(batchSilent), windowAt(batchSilent))
		s.set("pass-over", "2s")
	}
	for _, s := range sites {
		s.awaitLines(true, fmt.Sprint("parked ", callsEach*(storedWindows-batchSilent)), "outage "+s.name("db"), "outage "+s.name("api"))
	}
	sites[0].awaitSnapshots()
	for _, s := range sites {
		s.set("pass-over", "3m") // This entry follows the snapshots.
		s.Lines = s.awaitLines(true)
	}
	sites[0].run("backup", filepath.Join(dir, backupFile), "--to", sites[0].Addr(0))
	for _, s := range sites {
		s.crash()
		s.spoolRequests(storedWindows)
		s.logRequests(storedWindows)
		s.startLogReaderAlone()
		for _, path := range slices.Concat(s.files("../log"), s.files("store-*/wal/*.spare")) {
			s.check(os.Remove(path))
		}
	}
	sites[0].Peer = sites[1].record
	sites[0].pack(dir, fixturePath(regionsFixture))
}

// startLogReaderAlone has it take in the log's new lines, with no cluster to send them to.
func (s *site) startLogReaderAlone() {
	stop := s.startLogReader()
	time.Sleep(3 * time.Second)
	stop(syscall.SIGKILL)
}

// awaitSnapshots fills a segment of each node's log with repeats, until control, the flow logs, the shards and the judge have one.
func (s *site) awaitSnapshots() {
	flows := wideFlows(windowAt(allWindows + 1000))
	bulk := api.FlowRequest{Source: "bulk", Run: "run", Seq: 1, Last: true, Flows: slices.Repeat(flows, 8)}
	for len(s.files("store-*/wal/*02.wal")) < s.Nodes() {
		s.deliver(slices.Repeat([]api.FlowRequest{bulk}, probes))
	}
	for _, kind := range []string{"1", "2", "3", "4"} {
		s.awaitFile("store-*/snapshots/" + kind + "-0-*[^p]")
	}
}

func (s *site) loggedLine(windows int) string {
	return fmt.Sprintf("edge %s [%s] %s: 0 flows, 0 failed, %d requests, 0 errors", s.name("web"), s.name("door"), s.name("blog"), windows*callsEach)
}

// lines returns what a node says of the incident. With stored, that is of the windows that the release has stored.
func (s *site) lines(node *client.Client, stored bool) (lines []string, err error) {
	ctx, q := s.t.Context(), client.Query{From: windowAt(0), To: windowAt(allWindows), Limit: client.All}
	if stored {
		q.To = windowAt(storedWindows)
	}
	add := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	edges, err := node.Edges(ctx, q)
	if err != nil || edges.Partial {
		return nil, fmt.Errorf("edges: %w, %v", err, edges.Warnings)
	}
	for _, e := range edges.Edges {
		add("edge %s %v %s: %d flows, %d failed, %d requests, %d errors", e.Caller, e.Via, e.Callee, e.Flows, e.Failed, e.Requests, e.Errors)
	}
	for service, labels := range edges.Labels {
		add("labels %s %v", service, labels)
	}
	add("final %v", edges.FinalBefore.Sub(lastDay))
	outages, err := node.Outages(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, o := range outages.Outages {
		add("outage %s %s %s from %v, ended %v, %d victims", o.Service, o.ID, o.Kind, o.Since.Sub(lastDay), !o.Until.IsZero() && o.Until.Before(q.To), o.TotalVictims)
	}
	status, err := node.Status(ctx)
	if err == nil && status.Parked != nil {
		add("parked %d", status.Parked.Flows)
	}
	for _, e := range must(node.ExpectedFailures(ctx)).Expected {
		add("expected %s %s", e.Caller, e.Callee)
	}
	for _, n := range []int{jobsRetired - 1, allWindows} {
		add("the job's address in window %d is %q", n, must(node.Whois(ctx, s.address("job"), windowAt(n))).Service)
	}
	slices.Sort(lines)
	return lines, err
}

// awaitLines waits until all nodes have the same, and among them one that starts with each text.
func (s *site) awaitLines(stored bool, texts ...string) (lines []string) {
	s.t.Helper()
	s.eventually(func() error {
		lines = nil
		for _, addr := range s.Addrs() {
			node := must(client.New(client.Config{Nodes: []string{addr}, OnlyNodes: true}))
			got, err := s.lines(node, stored)
			if node.Close(); err != nil || lines != nil && !slices.Equal(got, lines) {
				return fmt.Errorf("%s has %q and another %q: %w", addr, got, lines, err)
			}
			lines = got
		}
		for _, text := range texts {
			if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, text) }) {
				return fmt.Errorf("%s lacks %q in:\n%s", regionNames[s.number], text, strings.Join(lines, "\n"))
			}
		}
		return nil
	})
	return lines
}

func resumeRegions(t *testing.T, dir string, r *record) {
	sites := openSites(t, dir, today(), todaysAgent(), []*record{r, r.Peer})
	for _, s := range sites {
		s.up()
	}
	for _, s := range sites {
		if got := s.awaitLines(true, s.Lines...); len(got) != len(s.Lines) {
			t.Fatalf("it says %q, and said %q", got, s.Lines)
		}
	}
	sites[0].raiseVersion() // West stays as it was.
	sites[1].checkNewRequestsAreKeptWaiting()
	for _, s := range sites {
		s.spoolRequests()
		s.logRequests(storedWindows + 1)
		defer s.startLogReader()(syscall.SIGKILL)
		defer s.startStatic("plotter")(syscall.SIGKILL)
		s.awaitLines(false, s.loggedLine(3))
		s.play(storedWindows, allWindows)
		tenant := acquire(windowAt(reportsBegin), s.address("batch"), s.name("reports"), "")
		s.sendLeases(api.LeaseRequest{Source: batchSource, CompleteBefore: windowAt(allWindows), Events: []api.Event{tenant}})
	}
	for _, s := range sites {
		s.awaitWatermarks(windowAt(allWindows), windowAt(allWindows))
		s.awaitLines(false, s.endedLines()...)
	}
	t.Run("backup", func(t *testing.T) { restoreEast(t, filepath.Join(dir, backupFile), r) })
}

// A sender may have spooled such a batch for a finalized cluster that has since been restored, and drops one that is invalid.
func (s *site) checkNewRequestsAreKeptWaiting() {
	batch := api.FlowRequest{Source: "early", Run: "run", Seq: 1, Requests: s.requestsOf(storedWindows, "api", 502)}
	batch.Requests[0].SilentSeconds = 5
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer cancel()
	if err := s.client.Post(ctx, "/v1/flows", batch, nil); err == nil || codeOf(err) == api.CodeInvalid {
		s.t.Fatalf("a request that 0.6.0 can't read got %v", err)
	}
}

// endedLines are those of the whole incident. Each outage has the id and the start that the release gave it.
func (s *site) endedLines() []string {
	edge := func(caller, via, callee string, windows ...int) string {
		return fmt.Sprintf("edge %s [%s] %s: %d flows, %d failed, %d requests, %d errors",
			caller, via, callee, callsEach*windows[0], callsEach*windows[1], callsEach*windows[2], callsEach*windows[3])
	}
	web, door, blog := s.name("web"), s.name("door"), s.name("blog")
	lines := []string{
		edge(web, "", s.name("db"), allWindows, dbRecovers-dbFails, 0, 0),
		edge(web, "", s.peer().name("blog"), allWindows, 0, 0, 0),
		edge(web, door, s.name("api"), 0, 0, allWindows, dbRecovers-dbFails),
		edge(web, door, s.name("cache"), 0, 0, 1, 0),
		edge(s.name("job"), "", blog, jobsRetired, 0, 0, 0),
		edge(s.name("batch"), "", blog, reportsBegin, 0, 0, 0),
		edge(s.name("reports"), "", blog, allWindows-reportsBegin, 0, 0, 0),
		s.loggedLine(3),
	}
	for _, line := range s.Lines {
		if strings.HasPrefix(line, "outage ") || strings.HasPrefix(line, "labels ") {
			lines = append(lines, strings.Replace(line, "ended false", "ended true", 1))
		}
	}
	return lines
}

// restoreEast checks what is the region's own and was final, since the restored cluster is not joined to west.
func restoreEast(t *testing.T, archive string, r *record) {
	o := local.Options{Dir: t.TempDir(), Binary: today(), Port: regionsPort + 400}
	s := &site{cluster: openCluster(t, o, &record{Port: o.Port})}
	s.restore(archive)
	s.up()
	s.eventually(func() error {
		a, err := s.client.Outages(s.ctx(), client.Query{Callee: s.name("db"), From: windowAt(0), To: windowAt(batchSilent)})
		if err == nil && (len(a.Outages) != 1 || !strings.Contains(strings.Join(r.Lines, "\n"), a.Outages[0].ID)) {
			err = fmt.Errorf("the outages of db are %+v", a.Outages)
		}
		return err
	})
	s.eventually(func() error {
		a, err := s.client.Edges(s.ctx(), client.Query{Caller: s.name("batch"), From: windowAt(0), To: windowAt(storedWindows)})
		if err == nil && (len(a.Edges) != 1 || a.Edges[0].Flows != callsEach*storedWindows) {
			err = fmt.Errorf("the edges of batch, with its parked flows, are %+v", a.Edges)
		}
		return err
	})
	if a := must(s.client.Whois(s.ctx(), s.address("job"), windowAt(allWindows))); a.Service == s.name("job") {
		t.Fatal("a retired source's claim holds again")
	}
}
