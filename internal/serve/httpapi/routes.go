package httpapi

import (
	_ "embed"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/web"
	"github.com/leasemap/leasemap/wire"
)

//go:generate go test -run TestOpenAPI -update
//go:embed openapi.json
var openAPI []byte

// A route is one method on one path. Exactly one of ask, get, post and raw is set.
type route struct {
	method, path string
	subtree      bool // The route also takes the paths below its own.
	// Any of the scopes admits a request. A route without any needs no token.
	scopes []access.Scope

	// ask reads a question's params, and says how to answer it and within which gate.
	ask      func(*params) (*gate, func() reply)
	params   []string
	unshared bool // Each request gets its own answer.
	get      func(*http.Request) reply
	post     func(http.ResponseWriter, *http.Request, *body) reply
	room     *room
	raw      http.Handler

	// These describe the route in openapi.json, which leaves out those without a summary.
	summary         string
	request, answer any
}

var notFound = &route{path: "other", get: func(r *http.Request) reply {
	return refuse(api.Errorf(api.CodeNotFound, "there is nothing at %.100q; /v1/openapi.json lists the paths", r.URL.Path))
}}

func (s *server) table() []*route {
	read := []access.Scope{access.Read}
	var routes []*route
	add := func(method string, scopes []access.Scope, rts ...*route) {
		for _, rt := range rts {
			rt.method, rt.scopes = method, scopes
		}
		routes = append(routes, rts...)
	}
	ranged := func(names ...string) []string { return slices.Concat(names, []string{"from", "to", "since"}) }
	regional := func(names ...string) []string {
		return append(ranged(names...), "caller_region", "callee_region", "region")
	}
	labelled := func(names ...string) []string {
		return append(regional(names...), "caller_team", "caller_tier", "callee_team", "callee_tier")
	}

	add(http.MethodPost, []access.Scope{access.Flows}, &route{
		path: "/v1/flows", summary: "Send a batch of flows, or a heartbeat",
		post: s.postFlows, room: s.flowRoom, request: api.FlowRequest{}, answer: api.FlowResponse{},
	}, &route{
		path: api.ProbedPath, summary: "Say whose calls a probe reports, and check which of its callers have one",
		post: s.postProbed, room: s.flowRoom, answer: api.ProbedAnswer{},
	}, &route{
		path: api.ForwardsPath, summary: "Ask where other machines' published ports have led",
		post: s.postForwards, room: s.flowRoom, request: api.ForwardsQuery{}, answer: api.ForwardsAnswer{},
	})
	add(http.MethodGet, []access.Scope{access.Flows}, &route{
		path: api.LastBatchPath, summary: "A source's last batch",
		ask: s.askLastBatch, params: []string{"source"}, unshared: true, answer: api.BatchName{},
	})
	add(http.MethodGet, []access.Scope{access.Flows, access.Leases, access.Read}, &route{
		path: api.ImportsPath, summary: "What has been imported",
		ask: s.askImports, params: []string{"kind"}, unshared: true, answer: api.ImportsAnswer{},
	})
	add(http.MethodPost, []access.Scope{access.Flows, access.Leases}, &route{
		path: api.ImportsPath, summary: "Begin or finish the imports of one command",
		post: s.postImport, room: s.leaseRoom, request: api.ImportRequest{}, answer: api.Done{},
	})
	add(http.MethodPost, []access.Scope{access.Leases}, &route{
		path: "/v1/leases", summary: "Send lease events, or a heartbeat",
		post: s.postLeases, room: s.leaseRoom, request: api.LeaseRequest{}, answer: api.LeaseResponse{},
	})
	add(http.MethodGet, read, &route{
		path: "/v1/edges", summary: "Who calls what, with middleboxes collapsed",
		ask: s.askEdges, params: labelled("caller", "callee", "limit", "match", "latest", "confirmed", "likely", "failing"), answer: api.EdgesAnswer{},
	}, &route{
		path: "/v1/hops", summary: "Who connects to what, as seen on the wire",
		ask: s.askHops, params: labelled("caller", "callee", "limit", "match"), answer: api.HopsAnswer{},
	}, &route{
		path: "/v1/series", summary: "Edges' flows over time",
		ask: s.askSeries, params: labelled("caller", "callee", "limit", "points"), answer: api.SeriesAnswer{},
	}, &route{
		path: "/v1/blast", summary: "The services that call one, directly or through others",
		ask: s.askBlast, params: regional("service", "depth", "limit", "match", "distance", "likely", "through", "team", "tier"), answer: api.BlastAnswer{},
	}, &route{
		path: "/v1/failing", summary: "The services that callers are failing to reach, roots first",
		ask: s.askFailing, params: regional("limit", "team", "tier"), answer: api.FailingAnswer{},
	}, &route{
		path: "/v1/outages", summary: "The outages of a range, with their times, victims and roots",
		ask: s.askOutages, params: labelled("service", "caller", "callee", "id", "limit", "match", "team", "tier"), answer: api.OutagesAnswer{},
	}, &route{
		path: "/v1/path", summary: "How one service depends on another",
		ask: s.askPath, params: ranged("caller", "callee", "through"), answer: api.PathAnswer{},
	}, &route{
		path: "/v1/changes", summary: "New, vanished and sharply changed edges",
		ask: s.askChanges, params: labelled("caller", "callee", "limit", "match", "latest", "factor", "base_from", "base_to"), answer: api.ChangesAnswer{},
	}, &route{
		path: "/v1/explain", summary: "The flows, leases and routes behind an edge",
		ask: s.askExplain, params: regional("caller", "callee", "limit", "by", "shares"), answer: api.ExplainAnswer{},
	}, &route{
		path: "/v1/services", summary: "Search the services' names",
		ask: s.askServices, params: []string{"q", "limit"}, answer: api.ServicesAnswer{},
	}, &route{
		path: "/v1/whois", summary: "Who held an address at a time",
		ask: s.askWhois, params: []string{"address", "network", "at"}, unshared: true, answer: api.WhoisAnswer{},
	}, &route{
		path: "/v1/whois/history", summary: "Who held an address over a range",
		ask: s.askHistory, params: ranged("address", "network"), unshared: true, answer: api.HistoryAnswer{},
	}, &route{
		path: "/v1/sources", summary: "The sources and their progress",
		ask: s.askSources, params: []string{"kind", "state", "limit"}, unshared: true, answer: api.SourcesAnswer{},
	}, &route{
		path: "/v1/status", summary: "The cluster's health, and what holds the watermarks back",
		ask: s.askStatus, answer: api.Status{},
	}, &route{
		path: api.ExpectedFailuresPath, summary: "The failures that have been declared harmless",
		get: func(*http.Request) reply { return outcome(s.Node.ExpectedFailures()) }, answer: api.ExpectedFailuresAnswer{},
	}, &route{
		path: "/v1/settings", summary: "The settings that decide results or delete data",
		get: func(*http.Request) reply { return outcome(s.Node.Settings()) }, answer: api.SettingsAnswer{},
	}, &route{path: "/metrics", summary: "This node's metrics, for Prometheus", raw: s.metrics.Handler()}, &route{
		path: "/metrics/edges", summary: "The callers of up to 100 services, each named by a callee parameter, for Prometheus",
		raw: http.HandlerFunc(s.scrapeEdges),
	}, &route{path: "/metrics/failing", summary: "The whole fleet's failing services, for Prometheus", raw: http.HandlerFunc(s.scrapeFailing)})
	add(http.MethodGet, []access.Scope{access.Flows, access.Leases, access.Read}, &route{
		path: "/v1/routing", summary: "Which node leads each source's log",
		get: func(*http.Request) reply { return answer(s.Node.Routing()) }, answer: api.Routing{},
	})
	if s.Stream != nil {
		add(http.MethodGet, []access.Scope{access.Flows}, &route{path: wire.StreamPath, summary: "Open a stream of binary batches", raw: s.Stream})
	}
	add(http.MethodPost, []access.Scope{access.Admin}, &route{
		path: api.InitPath, summary: "Found a cluster, once",
		post: s.postInit, room: s.adminCommandRoom, request: api.InitRequest{}, answer: api.InitAnswer{},
	}, &route{
		path: api.TicketsPath, summary: "Get the ticket that makes an order safe to repeat",
		post: s.postIdempotencyKey, room: s.adminCommandRoom, request: api.TicketRequest{}, answer: api.TicketAnswer{},
	}, &route{
		path: "/v1/sources", summary: "Declare or retire a source",
		post: s.postSource, room: s.adminCommandRoom, request: api.SourceChange{}, answer: api.Done{},
	}, &route{
		path: "/v1/nodes", summary: "Drain, resume or remove a node, or override its wait",
		post: s.postNode, room: s.adminCommandRoom, request: api.NodeChange{}, answer: api.Done{},
	}, &route{
		path: api.UpgradePath, summary: "Finalize an upgrade, by raising the cluster's version",
		post: s.postUpgrade, room: s.adminCommandRoom, request: api.Upgrade{}, answer: api.Done{},
	}, &route{
		path: api.ExpectedFailuresPath, summary: "Declare some failed calls harmless, or take that back",
		post: s.postExpectedFailure, room: s.adminCommandRoom, request: api.ExpectedFailureChange{}, answer: api.Done{},
	}, &route{
		path: "/v1/settings", summary: "Change a setting",
		post: s.postSetting, room: s.adminCommandRoom, request: api.SettingChange{}, answer: api.SettingChanged{},
	})
	if s.Backup != nil {
		add(http.MethodGet, []access.Scope{access.Backup}, &route{path: api.BackupPath, summary: "Download history and leases, as a tar archive", raw: s.Backup}, &route{
			path: api.BackupClusterPath, summary: "Which cluster a backup would be of", get: s.getBackupCluster, answer: api.BackupCluster{},
		})
	}
	add(http.MethodGet, []access.Scope{access.Admin}, &route{path: "/debug/pprof/", subtree: true, raw: profiles()})
	add(http.MethodGet, nil, &route{
		path: "/livez", summary: "Whether this node's process runs",
		get: func(*http.Request) reply { return done(nil) }, answer: api.Done{},
	}, &route{
		path: "/readyz", summary: "Whether this node has caught up", get: s.getReady, answer: api.Done{},
	}, &route{
		path: "/v1/openapi.json", summary: "This description",
		get: func(*http.Request) reply { return reply{status: http.StatusOK, body: openAPI} },
	}, &route{path: "/", raw: web.Handler()}, &route{path: "/assets/", subtree: true, raw: web.Handler()})
	return routes
}

func profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
