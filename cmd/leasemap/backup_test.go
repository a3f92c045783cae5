package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/importer"
	"github.com/leasemap/leasemap/internal/tools/local"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// TestMain lets the test binary be the program, so that tests can run real nodes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	os.Exit(m.Run())
}

// A site is a cluster of real processes, which is fed an old morning's records.
type site struct {
	*local.Cluster
	t      *testing.T
	dir    string
	client *client.Client
	input  string // What its commands read.
}

var morning = time.Date(2020, 3, 2, 6, 0, 0, 0, time.UTC)

func minutes(n float64) time.Time { return morning.Add(time.Duration(n * float64(time.Minute))) }

func host(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, byte(n)}) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func planSite(t *testing.T, nodes int) *site {
	s := &site{t: t, dir: t.TempDir()}
	s.Cluster = must(local.Open(local.Options{
		Dir: s.dir, Nodes: nodes, Port: must(local.FreePort(0, nodes)), Attached: true,
		Settings: map[string]string{"outage-pause": "1s", "shards": "2"},
	}))
	s.client = must(client.New(client.Config{Nodes: s.Addrs()}))
	t.Cleanup(func() {
		s.client.Close()
		_ = s.Destroy()
	})
	return s
}

func (s *site) up() *site {
	s.t.Helper()
	if err := s.Up(s.t.Context()); err != nil {
		s.t.Fatal(err)
	}
	return s
}

func (s *site) run(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), os.Args[0], args...)
	cmd.Stdin = strings.NewReader(s.input)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s *site) restore(archive string, node int) (string, error) {
	var founders []string
	for _, m := range s.Members() {
		founders = append(founders, m.Name+"="+m.PeerAddr)
	}
	return s.run("restore", archive, "--data", s.DataDir(node), "--name", s.Members()[node].Name, "--founders", strings.Join(founders, ","))
}

func (s *site) until(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s: %+v", what, must(s.client.Status(s.t.Context())))
		}
	}
}

func (s *site) leases(completeBefore time.Time, events ...api.Event) api.LeaseResponse {
	return must(s.client.SendLeases(s.t.Context(), api.LeaseRequest{Source: "scheduler", CompleteBefore: completeBefore, Events: events}))
}

func (s *site) flows(r api.FlowRequest) api.Verdict {
	r.Source, r.Run = "probe", "a"
	var answer api.FlowResponse
	s.until("a batch to be stored", func() bool { return s.client.Post(s.t.Context(), "/v1/flows", r, &answer) == nil })
	return answer.Status
}

func (s *site) edges(from, to time.Time) api.EdgesAnswer {
	return must(s.client.Edges(s.t.Context(), client.Query{From: from, To: to, Limit: client.All}))
}

func (s *site) untilFinal(before time.Time) {
	s.t.Helper()
	s.until("final windows", func() bool { a := s.edges(morning, before); return !a.Partial && a.FinalBefore.Equal(before) })
}

// answers returns, by question, all that the cluster says of the morning before end.
func (s *site) answers(end time.Time) map[string]any {
	questions := []string{"/v1/services"}
	for n := 1; n <= 9; n++ {
		questions = append(questions, fmt.Sprintf("/v1/whois?address=%v&at=%s", host(n), minutes(45).Format(time.RFC3339)))
	}
	for _, from := range []time.Time{morning, minutes(31.5), end.Add(-10 * time.Second)} {
		for _, path := range []string{"edges?", "hops?", "series?callee=s4&", "edges?callee=s4&", "blast?service=s4&", "whois/history?address=10.0.0.3&"} {
			questions = append(questions, fmt.Sprintf("/v1/%sfrom=%s&to=%s", path, from.Format(time.RFC3339), end.Format(time.RFC3339)))
		}
	}
	all := map[string]any{}
	for _, question := range questions {
		var answer map[string]any
		if err := s.client.Get(s.t.Context(), question, nil, &answer); err != nil {
			s.t.Fatalf("%s: %v", question, err)
		}
		for _, live := range []string{"as_of", "stale", "warnings", "awaited", "settled_before"} {
			delete(answer, live)
		}
		all[question] = answer
	}
	return all
}

func acquire(at time.Time, n int, service string, role api.Role) api.Event {
	return api.Event{Kind: api.Acquire, Time: at, Address: host(n), Workload: fmt.Sprint(service, at.Unix()), Service: service, Role: role}
}

// traffic has the hosts up to 7 call the hosts up to 9 twice a minute.
func traffic(from, to float64) (flows []api.Flow) {
	for m := from; m < to; m += 0.5 {
		for n := range 7 * 9 {
			src, dst := netip.AddrPortFrom(host(1+n/9), 5000), netip.AddrPortFrom(host(1+n%9), uint16(80+n%2))
			flows = append(flows, api.Flow{Time: minutes(m), Src: src, Dst: dst})
		}
	}
	return flows
}

func morningLeases() []api.Event {
	events := []api.Event{
		acquire(morning, 1, "gateway", api.RoleGateway), acquire(morning, 2, "proxy", api.RoleProxy),
		{Kind: api.Route, Time: morning, Service: "gateway", Port: 80, Backend: "s4", BackendPort: 80},
	}
	for n := range 60 {
		events = append(events, acquire(minutes(float64(n/6*7)), 3+n%6, fmt.Sprint("s", (n+n/6)%9), ""))
	}
	return events
}

// playMorning leaves history files, final windows in memory, windows that are not final,
// a late batch, a lease that came too late, and notices.
func (s *site) playMorning(final time.Time) {
	s.leases(minutes(76), morningLeases()...)
	s.flows(api.FlowRequest{Seq: 1, Flows: traffic(0, 10), Lost: 3})
	s.flows(api.FlowRequest{Seq: 2, Flows: traffic(10, 78), CompleteBefore: final})
	s.untilFinal(final)
	if verdict := s.flows(api.FlowRequest{Seq: 3, Flows: traffic(40, 42)}); verdict != api.Late {
		s.t.Fatalf("a batch for final windows is %s", verdict)
	}
	if len(s.leases(minutes(76), acquire(minutes(70), 9, "latecomer", "")).TooLate) != 1 {
		s.t.Fatal("a lease for final windows is not too late")
	}
	s.until("the late rows and the notices", func() bool {
		a := s.edges(morning, final)
		return lateFlows(a) == 4*63 && len(a.Windows[0].Notices) > 0
	})
	s.until("history files", func() bool { return len(s.hourFiles(1))+len(s.hourFiles(2)) == 4 })
}

func (s *site) hourFiles(node int) []string {
	return must(filepath.Glob(filepath.Join(s.DataDir(node), "*/groups/*/*-3600s.hist")))
}

func lateFlows(a api.EdgesAnswer) (total int64) {
	for _, late := range a.Late {
		total += late.Flows
	}
	return total
}

func TestRestoredClusterAnswersAsTheOriginalAndCarriesOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	final, archive := minutes(75.5), filepath.Join(t.TempDir(), "backup.tar")
	old := planSite(t, 3).up()
	old.playMorning(final)
	want, perWindow := old.answers(final), old.edges(minutes(70), minutes(70.5)).Flows
	// The backup finds its way without one node, and past a damaged file on another.
	if err := old.Kill(0); err != nil {
		t.Fatal(err)
	}
	for _, file := range old.hourFiles(1) {
		if err := os.Truncate(file, 100); err != nil {
			t.Fatal(err)
		}
	}
	if out, err := old.run("backup", archive, "--to", strings.Join(old.Addrs(), ",")); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	_ = old.Destroy()

	s := planSite(t, 4)
	whole := must(os.ReadFile(archive))
	if err := os.WriteFile(archive+".cut", whole[:len(whole)/2], 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := s.restore(archive+".cut", 0); err == nil || !strings.Contains(out, "damaged") {
		t.Fatalf("half a backup gave %v: %s", err, out)
	}
	for node := range s.Nodes() {
		if out, err := s.restore(archive, node); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	if out, err := s.restore(archive, 0); err == nil || !strings.Contains(out, "already holds") {
		t.Fatalf("a restore over a node's state gave %v: %s", err, out)
	}
	s.up().untilFinal(final)
	for question, got := range s.answers(final) {
		if !reflect.DeepEqual(got, want[question]) {
			t.Errorf("%s:\n got %.2000s\nwant %.2000s", question, must(json.Marshal(got)), must(json.Marshal(want[question])))
		}
	}
	after := s.edges(final, minutes(78))
	if after.Flows != 0 || !slices.ContainsFunc(after.Warnings, func(w api.Warning) bool { return w.Code == "restored" }) {
		t.Errorf("the windows after the backup have %d flows, and the warnings %+v", after.Flows, after.Warnings)
	}

	// A node that loses its disk gets the restored state from the others.
	if err := s.Kill(1); err != nil || os.RemoveAll(s.DataDir(1)) != nil {
		t.Fatal("can't wipe a node", err)
	}
	s.up()
	if verdict := s.flows(api.FlowRequest{Seq: 4, Flows: traffic(50, 51)}); verdict != api.Late {
		t.Errorf("a batch for restored windows is %s", verdict)
	}
	source := s.client.NewLeaseSource("scheduler")
	if must(source.Send(t.Context(), nil, minutes(80))); !source.MustList() || !s.leases(minutes(80)).Progress.Equal(minutes(76)) {
		t.Error("the scheduler's progress counts before it has listed its leases")
	}
	if must(source.List(t.Context(), morningLeases(), minutes(80))); source.MustList() {
		t.Error("the listing was not taken")
	}
	s.flows(api.FlowRequest{Seq: 5, Flows: traffic(75.5, 80), CompleteBefore: minutes(80)})
	s.untilFinal(minutes(80))
	if a := s.edges(morning, minutes(80)); lateFlows(a) != 6*63 || s.edges(final, minutes(80)).Flows != 9*perWindow {
		t.Errorf("afterwards there are %d late flows, and %d new ones", lateFlows(a), s.edges(final, minutes(80)).Flows)
	}
}

func TestImportThatABackupCaughtUnfinishedEndsWhenItIsRunAgain(t *testing.T) {
	file, archive := filepath.Join(t.TempDir(), "leases.jsonl"), filepath.Join(t.TempDir(), "backup.tar")
	if err := os.WriteFile(file, must(json.Marshal(acquire(morning, 1, "db", ""))), 0o600); err != nil {
		t.Fatal(err)
	}
	old, s := planSite(t, 3).up(), planSite(t, 3)
	set := must(records.Load(t.Context(), []string{file}, nil, records.Options{}))
	defer set.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	if _, err := importer.Import(ctx, old.client, set, importer.Options{Patience: time.Minute, OnSent: func(int) { interrupt() }}); err == nil {
		t.Fatal("the import was not interrupted")
	}
	must(old.run("backup", archive, "--to", old.Addr(0)))
	for node := range s.Nodes() {
		must(s.restore(archive, node))
	}
	open := func(want int) func() bool {
		return func() bool {
			var a api.ImportsAnswer
			return s.client.Get(t.Context(), api.ImportsPath, nil, &a) == nil && len(a.Imports) == want && len(a.Sources) == want
		}
	}
	s.up().until("the restored hold", open(1))
	must(s.run("import", file, "--to", s.Addr(0)))
	s.until("the import's end", open(0))
	s.until("db to have its address", func() bool { return must(s.client.Whois(t.Context(), host(1), time.Now())).Service == "db" })
}

func TestABackupGoesThroughAPipe(t *testing.T) {
	slowtest.SkipIfShort(t)
	old, restored := planSite(t, 3).up(), planSite(t, 3)
	old.leases(minutes(76), morningLeases()...)
	old.flows(api.FlowRequest{Seq: 1, Flows: traffic(0, 10), CompleteBefore: minutes(10)})
	old.untilFinal(minutes(10))
	save := exec.CommandContext(t.Context(), must(os.Executable()), "backup", "-", "--to", old.Addrs()[0])
	save.Dir = t.TempDir()
	archive := must(save.Output())
	if left := must(os.ReadDir(save.Dir)); len(left) > 0 {
		t.Errorf("the backup made the file %s", left[0].Name())
	}
	restored.input = string(archive[:len(archive)/2])
	if out, err := restored.restore("-", 0); err == nil || !strings.Contains(out, "damaged") {
		t.Fatalf("half a backup gave %v: %s", err, out)
	}
	restored.input = string(archive)
	for node := range restored.Nodes() {
		if out, err := restored.restore("-", node); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	restored.up().untilFinal(minutes(10))
	if got, want := restored.edges(morning, minutes(10)).Edges, old.edges(morning, minutes(10)).Edges; len(want) == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestBackupAndRestoreSendABucketsURLToItsProgram(t *testing.T) {
	for _, args := range [][]string{{"backup", "s3://backups/east"}, {"restore", "s3://backups/east", "--check"}} {
		if out, err := (&site{t: t}).run(args...); err == nil || !strings.Contains(out, "leasemap-backup") {
			t.Errorf("%v gave %v: %s", args, err, out)
		}
	}
}
