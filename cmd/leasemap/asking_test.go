package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
)

// A scriptedNode gives each path's answers in turn, and then repeats the last.
type scriptedNode struct {
	mu      sync.Mutex
	answers map[string][]any
	queries map[string]url.Values
	changes []api.NodeChange
}

func (n *scriptedNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queries[r.URL.Path] = r.URL.Query()
	var answer any = api.Errorf(api.CodeNotFound, "not in the script")
	if script := n.answers[r.URL.Path]; len(script) > 0 {
		answer = script[0]
		n.answers[r.URL.Path] = script[min(1, len(script)-1):]
	}
	if r.URL.Path == api.TicketsPath {
		answer = api.TicketAnswer{Ticket: "t"}
	}
	if change := (api.NodeChange{}); r.URL.Path == "/v1/nodes" && json.NewDecoder(r.Body).Decode(&change) == nil {
		if n.changes = append(n.changes, change); n.answers[r.URL.Path] == nil {
			answer = api.Done{}
		}
	}
	if refusal, ok := answer.(*api.Error); ok {
		w.WriteHeader(refusal.Code.Status())
		answer = api.ErrorResponse{Error: refusal}
	}
	_ = json.NewEncoder(w).Encode(answer)
}

// runAgainst runs a command line against a node with these answers.
func runAgainst(t *testing.T, answers map[string][]any, args ...string) (node *scriptedNode, out string, err error) {
	t.Helper()
	node = &scriptedNode{answers: answers, queries: map[string]url.Values{}}
	server := httptest.NewServer(node)
	defer server.Close()
	t.Setenv("LEASEMAP_TO", server.Listener.Addr().String())
	var printed strings.Builder
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(commands()...)
	root.SetOut(&printed)
	root.SetErr(&printed)
	root.SetArgs(args)
	err = root.ExecuteContext(context.Background())
	return node, printed.String(), err
}

func oneCaller(c api.Coverage) api.EdgesAnswer {
	return api.EdgesAnswer{Coverage: c, Total: 1, Edges: []api.Edge{{Caller: "cart", Callee: "checkout", Flows: 1, Confirmed: true}}}
}

func TestDoubtfulAnswerIsPrintedAndHasItsOwnExitCode(t *testing.T) {
	for _, args := range [][]string{{"callers", "checkout"}, {"callers", "checkout", "--json"}, {"export"}} {
		for _, c := range []api.Coverage{{}, {Stale: true}, {Partial: true}} {
			_, out, err := runAgainst(t, map[string][]any{"/v1/edges": {oneCaller(c)}}, args...)
			coded, failed := errors.AsType[exitCoder](err)
			if failed != (c.Stale || c.Partial) || failed && coded.exitCode() != 3 || !strings.Contains(out, "cart") {
				t.Errorf("%q, stale %t, partial %t: ended with %v after:\n%s", args, c.Stale, c.Partial, err, out)
			}
		}
	}
}

func TestFindingNothingUnderAWarningIsNoAllClear(t *testing.T) {
	for line, path := range map[string]string{
		"callers checkout": "/v1/edges", "callees checkout": "/v1/edges", "blast checkout": "/v1/blast",
		"hops": "/v1/hops", "changes checkout": "/v1/changes", "explain cart checkout": "/v1/explain",
	} {
		for code, doubted := range map[api.WarningCode]bool{"": false, api.WarnUnknownService: false, api.WarnNotObserved: true, api.WarnLeasesPending: true} {
			empty := api.ChangesAnswer{Coverage: api.Coverage{WatchedSeconds: 300}, BaseWatchedSeconds: 300}
			if code != "" {
				empty.Warnings = []api.Warning{{Code: code}}
			}
			var answer any = empty.Coverage
			if path == "/v1/changes" {
				answer = empty
			}
			_, out, err := runAgainst(t, map[string][]any{path: {answer}}, strings.Fields(line)...)
			if errors.Is(err, errIncomplete) != doubted || strings.Contains(out, "NOT AN ALL-CLEAR") != (code != "") {
				t.Errorf("%s under %q ended with %v after:\n%s", line, code, err, out)
			}
		}
	}
}

func TestFlagsBecomeParameters(t *testing.T) {
	for line, want := range map[string]string{
		"callers checkout --json":                                       "/v1/edges?callee=checkout",
		"callers checkout --json --limit 0 --since 7d":                  "/v1/edges?callee=checkout&limit=0&since=168h0m0s",
		"callees checkout --json --to-time 2027-01-05T04:00:00+01:00":   "/v1/edges?caller=checkout&to=2027-01-05T03%3A00%3A00Z",
		"hops --callee edge-gw":                                         "/v1/hops?callee=edge-gw&limit=20",
		"blast checkout --depth 2":                                      "/v1/blast?depth=2&limit=20&service=checkout",
		"blast shop/* --distance 4 --ghosts --match db":                 "/v1/blast?depth=4&distance=4&likely=ghost&limit=20&match=db&service=shop%2F%2A",
		"changes checkout --factor 3":                                   "/v1/changes?callee=checkout&factor=3&latest=true&limit=20",
		"explain cart checkout":                                         "/v1/explain?callee=checkout&caller=cart&limit=10",
		"whois [2001:db8::2]:443 --at 2027-01-05T03:00:00.000000001Z":   "/v1/whois?address=2001%3Adb8%3A%3A2&at=2027-01-05T03%3A00%3A00.000000001Z",
		"whois 10.4.0.7 --network east":                                 "/v1/whois?address=10.4.0.7&network=east",
		"whois 10.4.0.7 --network east --timeline":                      "/v1/whois/history?address=10.4.0.7&network=east",
		"whois 10.4.0.7 --since 1h":                                     "/v1/whois/history?address=10.4.0.7&since=1h0m0s",
		"sources list --kind flows --state silent":                      "/v1/sources?kind=flows&limit=20&state=silent",
		"export --blast checkout --from 2027-01-05T03:00:00Z --depth 1": "/v1/blast?depth=1&from=2027-01-05T03%3A00%3A00Z&limit=0&service=checkout",
	} {
		path, _, _ := strings.Cut(want, "?")
		node, _, err := runAgainst(t, map[string][]any{path: {struct{}{}}}, strings.Fields(line)...)
		if got := path + "?" + node.queries[path].Encode(); got != want || err != nil {
			t.Errorf("%s asked %s, want %s (%v)", line, got, want, err)
		}
	}
}

func TestMistakesNameTheirRemedy(t *testing.T) {
	for line, want := range map[string]string{
		"callers checkout --to 2027-01-05T03:00:00Z": "--to-time",
		"callers checkout --since -5m":               "such as 90s",
		"callers checkout --from yesterday":          "a time ago",
		"callers ":                                   "can't be empty",
		"whois checkout":                             "not an IP address",
		"export --format xls":                        "not csv, dot or grafana",
		"nodes override node-1":                      "--accept-data-loss",
	} {
		node, _, err := runAgainst(t, nil, strings.Split(line, " ")...)
		if err == nil || !strings.Contains(err.Error(), want) || len(node.changes) > 0 {
			t.Errorf("%s: got %v, want %q in it", line, err, want)
		}
	}
}

func TestWatchOutlivesAnOutageButNotARefusal(t *testing.T) {
	_, out, err := runAgainst(t, map[string][]any{"/v1/edges": {
		oneCaller(api.Coverage{}),
		api.Errorf(api.CodeUnavailable, "no quorum"),
		oneCaller(api.Coverage{Stale: true}),
		api.Errorf(api.CodeForbidden, "wrong \x1b[2J token"),
	}}, "callers", "checkout", "--watch", "--json", "--every", "100ms")
	lines := strings.Split(strings.TrimSpace(out), "\n")
	if len(lines) != 3 || !strings.Contains(lines[1], "no quorum") || !strings.Contains(lines[2], `"stale":true`) {
		t.Errorf("printed:\n%s", out)
	}
	if err == nil || !strings.Contains(err.Error(), `wrong \x1b[2J token`) {
		t.Errorf("ended with %q", err)
	}
}

func TestShellCompletesServiceNames(t *testing.T) {
	services := api.ServicesAnswer{Services: []api.Service{{Name: "checkout"}, {Name: "fraud-check"}, {Name: "check$(reboot)"}}}
	_, out, err := runAgainst(t, map[string][]any{"/v1/services": {services}}, cobra.ShellCompRequestCmd, "explain", "cart", "check")
	if offered, _, _ := strings.Cut(out, ":"); offered != "checkout\n" || err != nil {
		t.Errorf("offered %q (%v)", offered, err)
	}
}

// led is in the status of a node that hears the roster's leader.
var led = []api.GroupStatus{{Name: "roster", Leader: "a"}}

func TestReplaceWaitsForTheNewNodeThenForTheDrain(t *testing.T) {
	joined := api.NodeStatus{Name: "new", Up: true}
	members := func(copies int, others ...api.NodeStatus) any {
		return api.Status{Nodes: append(others, api.NodeStatus{Name: "old", Up: true, Copies: copies}), Groups: led}
	}
	node, out, err := runAgainst(t, map[string][]any{
		"/v1/status": {members(2), members(2, joined), members(1, joined), members(0, joined)},
	}, "nodes", "replace", "old", "new")
	steps := "Waiting for new to join.\nold is draining.\nCopies left on old: 1\nold is out of the cluster."
	orders := []api.NodeChange{{Name: "old", Action: api.Drain, Ticket: "t"}, {Name: "old", Action: api.Remove, Ticket: "t"}}
	if err != nil || !strings.HasPrefix(out, steps) || !slices.Equal(node.changes, orders) {
		t.Errorf("sent %v and ended with %v after:\n%s", node.changes, err, out)
	}
}

func TestRemovingADeadNodeWaitsUntilTheClusterKnowsItIsDead(t *testing.T) {
	node, out, err := runAgainst(t, map[string][]any{
		"/v1/status": {api.Status{Nodes: []api.NodeStatus{{Name: "dead", Copies: 2}}, Groups: led}},
		"/v1/nodes":  {api.Done{}, api.Errorf(api.CodeConflict, "dead still holds 2 copies"), api.Done{}},
	}, "nodes", "remove", "dead")
	if err != nil || len(node.changes) != 3 || !strings.Contains(out, "out of the cluster") {
		t.Errorf("sent %v and ended with %v after:\n%s", node.changes, err, out)
	}
}

func TestANameWhoseFirstLeaseMayBeOnItsWayIsNoAllClear(t *testing.T) {
	if doubtOf(api.Coverage{Warnings: []api.Warning{{Code: api.WarnUnknownService}, {Code: api.WarnLeasesPending}}}, true) == nil {
		t.Error("an empty list under leases_pending exits with 0")
	}
}
