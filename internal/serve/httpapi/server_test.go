package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/query/querytest"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/wire"
)

func gzipped(text string) string { return string(compress(reply{body: []byte(text)}).body) }

func TestBatchArrivesAlikeInEveryForm(t *testing.T) {
	f, body := newFixture(t, nil), batchOf(goodFlow, goodFlow)
	request, _ := decodeFlows([]byte(body))
	binary := string(new(wire.Encoder).AppendRequest(nil, request))
	const saved = `{"status":"saved"}`
	f.want(200, saved, "POST /v1/flows", body)
	f.want(200, saved, "POST /v1/flows", body, "Content-Type", "application/x-www-form-urlencoded") // As curl -d sends it.
	f.want(200, saved, "POST /v1/flows", gzipped(body), "Content-Encoding", "gzip")
	f.want(200, saved, "POST /v1/flows", binary, "Content-Type", wire.ContentType)
	f.want(200, `{"too_late":[]}`, "POST /v1/leases", `{"source":"scheduler"}`)
	if got := f.node.told(); got != strings.Repeat("probe sent 2; ", 4)+"scheduler leased 0" {
		t.Error(got)
	}
}

func TestEachFateHasItsStatus(t *testing.T) {
	refused := func(code api.Code) wire.Reply { return wire.Reply{Err: api.Errorf(code, "why"), Forwarded: true} }
	for status, fate := range map[int]wire.Reply{
		200: {Status: api.Duplicate}, 202: {Status: api.Late, ClosedBefore: 1e18}, 409: refused(api.CodeConflict),
		422: refused(api.CodeFutureTime), 429: refused(api.CodeOverloaded), 503: refused(api.CodeUnavailable),
	} {
		f, text := newFixture(t, nil), fmt.Sprintf(`{"status":%q}`, fate.Status)
		if f.node.fate = fate; fate.Err != nil {
			text = fmt.Sprintf(`{"error":{"code":%q,"message":"why"}}`, fate.Err.Code)
		}
		if fate.Status == api.Late {
			text = `{"status":"late","closed_before":"2001-09-09T01:46:40Z"}`
		}
		h := f.want(status, text, "POST /v1/flows", batchOf(goodFlow)).header
		if (h.Get("Retry-After") != "") != (status >= 429) || (h.Get(forwardedHeader) != "") != fate.Forwarded {
			t.Errorf("%d came with %v", status, h)
		}
	}
}

var questions = []string{
	"edges?callee=checkout", "edges?callee=nobody", "hops", "hops?caller=nobody", "series?callee=checkout", "series?callee=nobody",
	"blast?service=checkout", "blast?service=nobody", "changes", "changes?callee=nobody", "explain?caller=cart&callee=checkout",
	"explain?caller=cart&callee=nobody", "services?q=zzz", "services", "status", "routing",
	"edges?from=2027-01-05T03:00:00Z&to=2027-01-05T03:00:00Z", "series?callee=cart&from=2027-01-05T03:00:00Z&to=2027-01-05T03:00:00Z",
	"edges?from=0001-01-01T00:00:00Z&to=9999-01-01T00:00:00Z", "changes?to=1970-01-01T00:00:00Z",
}

func TestNoAnswerHoldsANullWhetherOrNotTheNodeIsReady(t *testing.T) {
	ready, waiting := newFixture(t, nil), newFixture(t, nil)
	waiting.node.Control, waiting.node.Table = nil, nil
	leaseQuestions := []string{"whois?address=10.0.0.1", "whois/history?address=::1", "sources", "sources?state=ended"}
	for f, paths := range map[*fixture][]string{ready: slices.Concat(questions, leaseQuestions), waiting: questions} {
		for _, path := range paths {
			if got := f.want(200, "{", "GET /v1/"+path, ""); strings.Contains(got.body, "null") || !json.Valid([]byte(got.body)) {
				t.Errorf("%s: %s", path, got.body)
			}
		}
	}
	for _, path := range leaseQuestions {
		waiting.want(503, "not ready", "GET /v1/"+path, "")
	}
	waiting.want(200, "ok", "GET /livez", "")
	waiting.want(503, "not ready", "GET /readyz", "")
	waiting.want(200, "\nleasemap_ready 0\n", "GET /metrics", "")
}

func TestLostPeerLeavesANodeReadyButTheClusterUnhealthy(t *testing.T) {
	f := newFixture(t, nil)
	f.node.Problems = []string{"node-1 is down"}
	f.want(200, "ok", "GET /readyz", "")
	f.want(200, `{"healthy":false,"problems":["node-1 is down"]`, "GET /v1/status", "")
	f.want(404, "not_found", "GET /v1/made-up", "")
	for _, line := range []string{
		"leasemap_healthy 0", "leasemap_final_lag_seconds 120", `leasemap_warning{code="stale"} 0`,
		`leasemap_http_requests_total{code="404",route="other"} 1`,
	} {
		f.want(200, "\n"+line+"\n", "GET /metrics", "")
	}
}

func TestRestartedNodeIsReadyOnceEveryCopyHasCaughtUp(t *testing.T) {
	f := newFixture(t, nil)
	f.node.Local.Groups = []replica.GroupStatus{{ID: replica.GroupID{Kind: 2}}}
	var ready []bool
	for _, current := range []bool{false, true, false} { // The last is a copy that moves in later.
		f.node.Local.Groups[0].Current = current
		ready = append(ready, f.server.unready() == nil)
	}
	if fmt.Sprint(ready) != "[false true true]" {
		t.Error(ready)
	}
}

func TestBadQuestionsNameTheirCause(t *testing.T) {
	f := newFixture(t, nil)
	for path, cause := range map[string]string{
		"edges?calee=checkout":                     `unknown parameter \"calee\"`,
		"edges?callee=a&callee=b":                  "more than once",
		"edges?limit=-1":                           "limit",
		"edges?since=soon":                         "not a duration",
		"edges?from=yesterday":                     "from: ",
		"edges?confirmed=maybe":                    "confirmed",
		"edges?from=2028-01-01T00:00:00Z":          "after it ends",
		"edges?from=2027-01-01T00:00:00Z&since=1m": "not both",
		"edges?callee=%zz":                         "query string",
		"whois":                                    "address is missing",
		"whois?address=10.0.0.1:80":                "not an IP address",
		"blast?service=a&depth=99":                 "depth",
		"series":                                   "needs a caller or a callee",
		"changes?factor=NaN":                       "factor",
		"explain?caller=a":                         "callee is missing",
	} {
		f.want(400, cause, "GET /v1/"+path, "")
	}
	if got := f.want(405, "takes only POST", "GET /v1/flows", ""); got.header.Get("Allow") != "POST" {
		t.Error(got.header)
	}
	f.want(200, `"from":"2027-01-05T02:58:00Z"`, "GET /v1/edges?from=2027-01-05T04:58:00+02:00&caller=&_=1", "")
	f.want(200, `"service":"cart"`, "GET /v1/whois?address=::ffff:10.0.0.2", "")
}

func TestOperatorsOrdersReachTheNode(t *testing.T) {
	f := newFixture(t, nil)
	f.want(200, "ok", "POST /v1/sources", `{"name":"probe","kind":"flows","action":"retire"}`)
	for _, action := range []string{"drain", "resume", "remove"} {
		f.want(200, "ok", "POST /v1/nodes", `{"name":"node-1","action":"`+action+`"}`)
	}
	f.want(200, "ok", "POST /v1/nodes", `{"name":"node-0","action":"override"}`)
	f.want(400, "to node-1 itself", "POST /v1/nodes", `{"name":"node-1","action":"override"}`)
	f.want(404, "node-9", "POST /v1/nodes", `{"name":"node-9","action":"drain"}`)
	f.want(200, "ok", "POST /v1/nodes", `{"name":"joined-unknown-to-this-node","action":"drain"}`)
	f.want(400, "action", "POST /v1/nodes", `{"name":"node-1","action":"reboot"}`)
	if got := f.node.told(); got != `retire probe; drain node-1; resume node-1; remove node-1; override ""; drain joined-unknown-to-this-node` {
		t.Error(got)
	}
	f.want(200, `{"total":2,"sources":[{"name":"scheduler"`, "GET /v1/sources?limit=1", "")
	f.want(200, `{"total":1,"sources":[{"name":"probe"`, "GET /v1/sources?state=silent", "")
}

func TestEachTokenOpensOnlyItsOwnPaths(t *testing.T) {
	issued, err := access.Issue(t.TempDir(), access.Host{"127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	for _, scope := range []access.Scope{access.Regions, access.Backup} {
		if _, err := access.AddToken(filepath.Dir(filepath.Dir(issued[0].Dir)), scope, "west"); err != nil {
			t.Fatal(err)
		}
	}
	credentials, err := access.Load(issued[0].Dir)
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, credentials)
	allowed := map[string]string{
		"POST /v1/regions": "", "POST /v1/regions/heartbeat": "regions", "POST /v1/regions/share": "regions", "POST /v1/regions/leases": "regions", "POST /v1/regions/probes": "regions",
		"POST /v1/flows": "flows", "GET /v1/flows/stream": "flows", "GET /v1/flows/last": "flows", "POST /v1/leases": "leases", "GET /v1/routing": "read flows leases",
		"GET /v1/imports": "flows leases read", "POST /v1/imports": "flows leases", "POST /v1/probed": "flows", "POST /v1/forwards": "flows", "POST /v1/sources": "", "POST /v1/settings": "", "POST /v1/expected": "", "POST /v1/nodes": "", "POST /v1/upgrade": "", "POST /v1/tickets": "", "POST /v1/init": "", "GET /debug/pprof/": "", "GET /v1/backup": "backup", "GET /v1/backup/cluster": "backup",
	}
	for _, rt := range f.server.routes {
		line := rt.method + " " + rt.path
		if slices.Contains([]string{"/", "/assets/", "/livez", "/readyz", "/v1/openapi.json"}, rt.path) {
			if got := f.do(line, ""); got.status == 401 {
				t.Errorf("%s wants a token", line)
			}
			continue
		}
		f.want(401, "unauthenticated", line, "{}")
		f.want(401, "unauthenticated", line, "{}", "Authorization", "Bearer guess")
		scopes, special := allowed[line]
		if !special {
			scopes = "read"
		}
		for _, scope := range []access.Scope{access.Read, access.Flows, access.Leases, access.Regions, access.Backup, access.Admin} {
			token, err := access.ReadToken(filepath.Join(issued[0].Dir, scope.TokenFile()))
			if err != nil {
				t.Fatal(err)
			}
			status := f.do(line, "", "Authorization", "bearer "+token).status
			if status == 401 || (status != 403) != (strings.Contains(scopes, string(scope)) || scope == access.Admin && scopes != "regions") {
				t.Errorf("%s with the %s token: %d", line, scope, status)
			}
		}
	}
}

func TestOtherSitesPagesCannotUseALoopbackCluster(t *testing.T) {
	f := newFixture(t, nil)
	own := f.start().URL
	for _, headers := range [][]string{
		{"Host", "rebound.example:7400"},
		{"Host", "rebound.example", "Origin", "http://rebound.example", "Sec-Fetch-Site", "same-origin"},
		{"Host", "localhost.example"},
		{"Origin", "https://other.example"},
		{"Origin", "http://127.0.0.1:1"},
		{"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "script"},
		{"Sec-Fetch-Site", "same-site"},
	} {
		for _, line := range []string{"POST /v1/flows", "GET /v1/edges", "GET /v1/flows/stream", "GET /debug/pprof/"} {
			f.want(403, "forbidden", line, batchOf(goodFlow), headers...)
		}
	}
	f.want(403, "forbidden", "POST /v1/flows", batchOf(goodFlow), "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document") // A form.
	if got := f.node.told(); got != "" {
		t.Errorf("the node was told: %s", got)
	}
	f.want(200, "edges", "GET /v1/edges", "", "Origin", own, "Sec-Fetch-Site", "same-origin")
	f.want(200, "edges", "GET /v1/edges", "", "Host", "localhost:7400")
	f.want(200, "<html", "GET /", "", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document") // A shared link.
	f.want(403, "forbidden", "GET /debug/pprof/", "", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
}

func TestLargeAnswerIsCompressedOnlyForOtherMachines(t *testing.T) {
	f := newFixture(t, nil)
	fetch := func(remote string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/v1/edges?since=1h", nil)
		r.RemoteAddr = remote
		r.Header.Set("Accept-Encoding", "br, gzip")
		f.server.ServeHTTP(w, r)
		return w
	}
	near, far := fetch("127.0.0.1:9"), fetch("192.0.2.1:9")
	plain, err := gzip.NewReader(far.Body)
	if err != nil {
		t.Fatal(err)
	}
	var unpacked bytes.Buffer
	if _, err := unpacked.ReadFrom(plain); err != nil || unpacked.String() != near.Body.String() || far.Header().Get("Content-Encoding") != "gzip" {
		t.Errorf("%v: %.200s", err, &unpacked)
	}
}

func answerWith(name string, n int) *api.EdgesAnswer {
	at := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	a := &api.EdgesAnswer{Coverage: api.Coverage{Warnings: []api.Warning{{Message: name}}}, Relays: []api.Relay{{Caller: name}}}
	notices := [][]api.Warning{{}, nil, a.Warnings}
	for i, end := range []time.Time{at, at.Add(time.Nanosecond).In(time.FixedZone("", 3600)), at} {
		a.Windows = append(a.Windows, api.Window{Start: at, End: end, State: api.Open, Notices: notices[i]}, api.Window{End: end, Notices: notices[0]})
	}
	for i := range n {
		a.PossibleCallers = append(a.PossibleCallers, api.PossibleCaller{Caller: name, Via: "gw"},
			api.PossibleCaller{Caller: name, Reason: api.Witnessed, Callee: name, LastSeen: time.Unix(1e9, 0).UTC(), Failed: true})
		a.Edges = append(a.Edges, api.Edge{
			Caller: name, Callee: "checkout", Via: []string{"gw", name}[:i%3], Flows: int64(i), ProvisionalFlows: 7,
			Failed: int64(i), Provisional: i&1 > 0, Confirmed: i&2 > 0, Unresolved: i&4 > 0, FirstSeen: at.Add(time.Duration(i%30) * 320 * time.Second), LastSeen: at,
		})
	}
	return a
}

func FuzzEncodeEdges(f *testing.F) {
	for _, name := range []string{"cart", "<script>", `"windows":[`, `"edges":[`, `"possible_callers":[`, "é\u2028\\\x7f\xff"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		a := answerWith(name, 8)
		a.Windows = append(a.Windows, api.Window{Unwatched: true, Notices: []api.Warning{}})
		var full api.EdgesAnswer
		fill(reflect.ValueOf(&full).Elem(), name, new(int))
		full.Windows = append(full.Windows, full.Windows[1], full.Windows[0])
		for _, a := range []*api.EdgesAnswer{a, &full, {}} {
			if got, want := encodeEdges(a), append(marshal(a), '\n'); !bytes.Equal(got, want) {
				t.Fatalf("\n got %s\nwant %s", got, want)
			}
		}
	})
}

// fill gives every field in v a value of its own, so that none can be forgotten or swapped.
func fill(v reflect.Value, text string, n *int) {
	switch *n++; {
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(int64(*n)*10, 0).UTC()))
	case v.Type() == reflect.TypeFor[netip.Prefix]():
		v.Set(reflect.ValueOf(api.Range(netip.AddrFrom4([4]byte{10, 0, byte(*n >> 8), byte(*n)}))))
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), text, n)
		}
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), text, n)
		fill(v.Index(1), text, n)
	case v.Kind() == reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), text, n)
		}
	case v.Kind() == reflect.Map:
		value := reflect.New(v.Type().Elem()).Elem()
		fill(value, text, n)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(reflect.ValueOf(text), value)
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), text, n)
	case v.Kind() == reflect.String:
		v.SetString(text + strconv.Itoa(*n))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(*n).Convert(v.Type()))
	}
}

func BenchmarkEncodeEdges(b *testing.B) {
	a, small := answerWith("payments-ledger", 1000), answerWith("payments-ledger", 20)
	a.PossibleCallers = a.PossibleCallers[:0]
	for name, encode := range map[string]func(){"ours": func() { encodeEdges(a) }, "json-v1": func() { marshal(a) }, "ours-small": func() { encodeEdges(small) }} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				encode()
			}
		})
	}
}

func TestSlowNodeSaysSoOnEveryResponse(t *testing.T) {
	node := &fakeNode{Node: querytest.New(1)}
	server := New(Config{Node: node, Host: node})
	for _, slow := range []bool{false, true} {
		if slow {
			node.Local.Slow = "disk"
		}
		for _, path := range []string{"/livez", "/v1/edges", "/nowhere"} {
			response := httptest.NewRecorder()
			server.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost"+path, nil))
			if got := response.Header().Get(api.SlowHeader); (got == "disk") != slow {
				t.Errorf("%s on a node that is slow (%t) has the header %q", path, slow, got)
			}
		}
	}
}
