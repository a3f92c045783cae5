package httpapi

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/membership"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/wire"
)

// A fakeNode records what it is told to do.
type fakeNode struct {
	crowded atomic.Int32
	*querytest.Node
	fate wire.Reply

	mu     sync.Mutex
	orders []string
	clock  atomic.Int64 // In the last request.

	behind    atomic.Int64
	stalled   atomic.Bool
	confirmed atomic.Int32 // Calls of ConfirmClock.
}

func (n *fakeNode) record(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.orders = append(n.orders, fmt.Sprintf(format, args...))
}

func (n *fakeNode) told() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Join(n.orders, "; ")
}

func (n *fakeNode) Ingest(data []byte, done func(wire.Reply)) {
	batch, err := wire.Parse(data)
	if err != nil {
		done(wire.Reply{Err: api.Errorf(api.CodeInvalid, "%v", err)})
		return
	}
	n.clock.Store(batch.Clock)
	n.record("%s sent %d", batch.Source, batch.Flows)
	done(n.fate)
}

func (n *fakeNode) SubmitLeases(r api.LeaseRequest, done func(api.LeaseResponse, *api.Error)) {
	n.clock.Store(r.Clock.UnixNano())
	n.record("%s leased %d", r.Source, len(r.Events))
	done(api.LeaseResponse{}, nil)
}

func (n *fakeNode) RefuseOutdated(r *api.LeaseRequest) {
	n.record("%s is refused in %s", r.Source, r.Run)
}

func (n *fakeNode) Forwards(*api.ForwardsQuery) (api.ForwardsAnswer, *api.Error) {
	return api.ForwardsAnswer{}, nil
}

func (n *fakeNode) ProbedForRegion(probed.RegionQuery) (probed.RegionAnswer, *api.Error) {
	return probed.RegionAnswer{}, nil
}

func (n *fakeNode) Probed(_ []byte, done func(api.ProbedAnswer, *api.Error)) {
	done(api.ProbedAnswer{}, nil)
}

func (n *fakeNode) SubmitImport(_ api.ImportRequest, done func(*api.Error)) { done(nil) }

func (n *fakeNode) ChangeSource(c api.SourceChange, done func(*api.Error)) {
	n.record("%s %s", c.Action, c.Name)
	done(nil)
}

func (n *fakeNode) FlowSources(done func([]api.Source, *api.Error)) {
	done([]api.Source{{Name: "probe", Kind: api.FlowSource, State: api.SourceSilent}}, nil)
}

func (n *fakeNode) Settings() (api.SettingsAnswer, *api.Error) {
	return api.SettingsAnswer{Settings: []api.Setting{}}, nil
}

func (n *fakeNode) ExpectedFailures() (api.ExpectedFailuresAnswer, *api.Error) {
	return api.ExpectedFailuresAnswer{Expected: []api.ExpectedFailure{}}, nil
}

func (n *fakeNode) ChangeExpectedFailure(c api.ExpectedFailureChange, done func(*api.Error)) {
	n.record("%s %s", c.Action, c.Calls())
	done(nil)
}

func (n *fakeNode) ChangeSetting(c api.SettingChange, done func(api.SettingChanged, *api.Error)) {
	n.record("set %s", c.Name)
	done(api.SettingChanged{Name: c.Name, Value: c.Value}, nil)
}

func (n *fakeNode) Routing() api.Routing {
	return api.Routing{Slots: []uint16{}, Leaders: []string{}, Nodes: []string{}}
}

func (n *fakeNode) Ticket(_ api.TicketRequest, done func(api.TicketAnswer, *api.Error)) {
	done(api.TicketAnswer{Ticket: "made here"}, nil)
}

func (n *fakeNode) Crowded(kind control.Crowding) { n.crowded.Store(int32(kind)) }

func (n *fakeNode) Stalled() bool { return n.stalled.Load() }

func (n *fakeNode) Behind() time.Duration { return time.Duration(n.behind.Load()) }

func (n *fakeNode) ChangeNode(c api.NodeChange, done func(*api.Error)) {
	if c.Name == "node-9" {
		done(api.Errorf(api.CodeNotFound, "no node is named %q", c.Name))
		return
	}
	n.record("%s %s", c.Action, c.Name)
	done(nil)
}

func (n *fakeNode) ConfirmClock(done func(bool))           { n.confirmed.Add(1); done(true) }
func (*fakeNode) Note(string) []byte                       { return nil }
func (*fakeNode) SaveNote(_ string, _ []byte, done func()) { done() }

func (n *fakeNode) Override(peer string, done func(error)) { n.record("override %q", peer); done(nil) }

func (n *fakeNode) Init(ticket membership.Ticket, done func(membership.Progress, error)) {
	n.record("init %x", ticket)
	done(membership.Progress{Ticket: 0xab}, nil)
}

// A fixture is the API of a fake node, on a real listener once it is first asked.
type fixture struct {
	t      *testing.T
	node   *fakeNode
	server *server
	start  func() *httptest.Server
}

func newFixture(t *testing.T, credentials *access.Credentials) *fixture {
	n := &fakeNode{Node: querytest.New(2, "checkout", "cart", "<script>"), fate: wire.Reply{Status: api.Saved}}
	n.Add(0, querytest.Ago(20), 5, "cart", "checkout")
	stream := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	f := &fixture{t: t, node: n, server: newServer(Config{Node: n, Host: n, Credentials: credentials, Stream: stream, Backup: stream}, defaultPatience)}
	f.start = sync.OnceValue(func() *httptest.Server {
		listener := httptest.NewUnstartedServer(nil)
		listener.Config = NewServer(f.server, slog.New(slog.DiscardHandler))
		listener.Start()
		t.Cleanup(listener.Close)
		return listener
	})
	return f
}

type response struct {
	status int
	header http.Header
	body   string
}

// do sends "METHOD /path" with the headers, which come as names and values.
func (f *fixture) do(line, body string, headers ...string) response {
	f.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	r, err := http.NewRequest(method, f.start().URL+path, strings.NewReader(body))
	if err != nil {
		f.t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = r.Header.Get("Host")
	got, err := f.start().Client().Do(r)
	if err != nil {
		f.t.Fatal(err)
	}
	defer got.Body.Close()
	data, err := io.ReadAll(got.Body)
	if err != nil {
		f.t.Fatal(err)
	}
	return response{got.StatusCode, got.Header, string(data)}
}

// want checks a request's status, and that its answer holds some text.
func (f *fixture) want(status int, text, line, body string, headers ...string) response {
	f.t.Helper()
	got := f.do(line, body, headers...)
	if got.status != status || !strings.Contains(got.body, text) {
		f.t.Errorf("%s %q:\n got %d %.400s\nwant %d with %s", line, headers, got.status, got.body, status, text)
	}
	return got
}
