package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A tap passes requests on to a node, and keeps a copy of each admin command, as a paused node's socket does.
type tap struct {
	mu            sync.Mutex
	adminCommands [][2]string // Path and body.
}

func (p *tap) listen(t *testing.T, node string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/routing" { // The client is to know no other node.
			http.NotFound(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.Method == http.MethodPost && r.URL.Path != "/v1/tickets" {
			p.mu.Lock()
			p.adminCommands = append(p.adminCommands, [2]string{r.URL.Path, string(body)})
			p.mu.Unlock()
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestALateCopyOfAnOrderChangesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, p := planNodes(t, 4, nil).start(), new(tap)
	tapped, direct := "--to="+p.listen(t, c.Addr(0)), "--to="+strings.Join(c.Addrs(), ",")
	report := func(before time.Time) {
		ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: before})
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: "probe", CompleteBefore: before})
	}
	adminCommand := func(to string, args ...string) { // A slot may be moving to another log.
		eventually(t, func() error { return command(t, append(args, to)...) })
	}
	report(hoursAgo(2))
	adminCommand(tapped, "settings", "set", "retention", "2h", "--yes")
	adminCommand(tapped, "sources", "retire", "scheduler", "--kind", "leases")
	adminCommand(tapped, "sources", "retire", "probe", "--kind", "flows")
	adminCommand(tapped, "sources", "declare", "job", "--kind", "leases")
	adminCommand(tapped, "nodes", "resume", "node-3")

	adminCommand(direct, "settings", "set", "retention", "90d")
	report(hoursAgo(1))
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "job", CompleteBefore: hoursAgo(1), Last: true})
	adminCommand(direct, "nodes", "drain", "node-3")

	p.mu.Lock()
	defer p.mu.Unlock()
	for _, late := range p.adminCommands {
		c.call(late[0], late[1])
	}
	if len(p.adminCommands) < 5 {
		t.Fatalf("only these orders were seen: %v", p.adminCommands)
	}
	wantOutput(t, true, "it was 90d", "settings", "set", "retention", "91d", direct)
	want := map[string]api.SourceState{"scheduler": api.SourceActive, "probe": api.SourceActive, "job": api.SourceEnded}
	for _, s := range ok[api.SourcesAnswer](c, "/v1/sources", nil).Sources {
		if s.State != want[s.Name] {
			t.Errorf("%s is %s", s.Name, s.State)
		}
	}
	nodes := ok[api.Status](c, "/v1/status", nil).Nodes
	if i := slices.IndexFunc(nodes, func(n api.NodeStatus) bool { return n.Name == "node-3" }); nodes[i].State != "draining" {
		t.Errorf("node-3 is %s", nodes[i].State)
	}
	if status, answer := c.call("/v1/nodes", api.NodeChange{Name: "node-9", Action: api.Drain}); status != http.StatusNotFound {
		t.Errorf("draining no node gave %d %s", status, answer)
	}
}

func TestATicketServesOnlyItsOwnOrderAndItsOwnTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t)
	change := api.SettingChange{Name: "slack", Value: "2m"}
	change.Ticket = ok[api.TicketAnswer](c, api.TicketsPath, api.TicketRequest{Setting: &change}).Ticket
	for _, wrong := range []api.SettingChange{{Name: "slack", Value: "3m", Ticket: change.Ticket}, {Name: "slack", Value: "2m", Ticket: "made up"}} {
		if status, answer := c.call("/v1/settings", wrong); status != http.StatusBadRequest {
			t.Errorf("%+v gave %d %s", wrong, status, answer)
		}
	}
	// The value is again the one that the ticket saw.
	ok[api.SettingChanged](c, "/v1/settings", api.SettingChange{Name: "slack", Value: "5m"})
	ok[api.SettingChanged](c, "/v1/settings", api.SettingChange{Name: "slack", Value: "100s"})
	if status, answer := c.call("/v1/settings", change); status != http.StatusConflict {
		t.Errorf("an order that two others overtook gave %d %s", status, answer)
	}
}

func TestAnOrderWithoutATicketDeletesNoHistory(t *testing.T) {
	t.Parallel()
	c, old, recent := startCluster(t), hoursAgo(10*24), hoursAgo(1)
	run(t, "import", "--to", c.Addr(0), writeFile(t, filepath.Join(t.TempDir(), "flows.jsonl"), fmt.Sprintf(
		`{"kind":"acquire","time":%q,"address":"10.0.0.1","workload":"web-1","service":"web"}
{"time":%[1]q,"src":"10.0.0.1:1","dst":"10.0.0.2:80"}
{"time":%q,"src":"10.0.0.1:1","dst":"10.0.0.2:80"}
`, stamp(old), stamp(recent))))
	oldFlows := func() int64 {
		return c.edges(old.Add(-time.Hour), old.Add(time.Hour), func(a api.EdgesAnswer) bool { return a.FinalBefore.After(recent) }).Flows
	}
	oldFlows()
	change := api.SettingChange{Name: "retention", Value: "2d", Yes: true}
	if status, answer := c.call("/v1/settings", change); status != http.StatusBadRequest || oldFlows() != 1 {
		t.Fatalf("with no ticket it gave %d %s, and the old day has %d flows", status, answer, oldFlows())
	}
	change.Ticket = ok[api.TicketAnswer](c, api.TicketsPath, api.TicketRequest{Setting: &change}).Ticket
	if changed := ok[api.SettingChanged](c, "/v1/settings", change); changed.Deletes == "" {
		t.Errorf("with a ticket it gave %+v", changed)
	}
}

// command runs a command of the program, and returns its output as an error if it fails.
func command(t *testing.T, args ...string) error {
	if out, err := exec.CommandContext(t.Context(), program(), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("leasemap %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return nil
}

func TestALateCopyOfAChangeOfRegionsChangesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all, p := startRegions(t, "east", "west"), new(tap)
	east, west := all[0], all[1]
	tapped, direct := "--to="+p.listen(t, east.Addr(0)), "--to="+strings.Join(east.Addrs(), ",")
	for _, args := range [][]string{
		{"set", "east", "--region-ranges", "10.1.0.0/17", tapped},
		{"set", "east", "--region-ranges", "10.1.0.0/18", direct},
		{"add", "west", "--at", strings.Join(west.Addrs(), ","), tapped},
		{"retire", "west", "--yes", direct},
	} {
		eventually(t, func() error { return command(t, append([]string{"regions"}, args...)...) })
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, late := range p.adminCommands {
		east.call(late[0], late[1])
	}
	eventually(t, func() error {
		got := ok[api.RegionsAnswer](east.cluster, api.RegionsPath, nil).Regions
		if len(got) != 2 || fmt.Sprint(got[0].Ranges) != "[10.1.0.0/18]" || got[1].RetiredAt.IsZero() {
			return fmt.Errorf("the regions are %+v", got)
		}
		return nil
	})
}
