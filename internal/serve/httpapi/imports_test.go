package httpapi

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/serve/access"
)

func TestAnImportsQuestionsAreAnsweredWhileMemoryIsShort(t *testing.T) {
	f := newFixture(t, nil)
	short := func() platform.Memory { return platform.Memory{Used: 1, Limit: 1} }
	f.server.heavy.memory, f.server.scans.memory = short, short
	for _, line := range []string{"GET /v1/imports", "GET /v1/sources?kind=leases"} {
		if got := f.do(line, ""); got.status != 200 {
			t.Errorf("%s: %d %s", line, got.status, got.body)
		}
	}
}

func TestAnImportOfLeasesAloneAsksNoFlowLog(t *testing.T) {
	f := newFixture(t, nil)
	f.server.Node = leaderless{f.server.Node}
	if all, leases := f.do("GET /v1/imports", ""), f.do("GET /v1/imports?kind=leases", ""); all.status != 503 || leases.status != 200 {
		t.Errorf("got %d and %d", all.status, leases.status)
	}
}

type leaderless struct{ Node }

func (leaderless) FlowSources(done func([]api.Source, *api.Error)) {
	done(nil, api.Errorf(api.CodeUnavailable, "a flow log has no leader"))
}

func TestAnImportThatItsTokenCouldNotFinishDoesNotBegin(t *testing.T) {
	issued, err := access.Issue(t.TempDir(), []string{"localhost"})
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := access.Load(issued[0].Dir)
	if err != nil {
		t.Fatal(err)
	}
	f := newFixture(t, credentials)
	const (
		leases = `{"name":"import-a","feed":"f","digest":"a"}`
		flows  = `{"name":"import-b","feed":"f","digest":"b","flows":1,"from":"2027-01-01T00:00:00Z","first":"2027-01-01T00:00:00Z","last":"2027-01-01T00:00:00Z","to":"2027-01-01T00:00:00Z"}`
	)
	for imports, allowed := range map[string]string{
		leases: "leases admin", flows: "flows admin", leases + "," + flows: "admin",
		`],"finish":true,"gaps":[{"source":"probe","first":"2027-01-01T00:00:00Z","last":"2027-01-01T00:00:00Z","lost":5}`: "flows admin",
		`],"finish":true,"settles":["a"`: "flows admin",
	} {
		for _, scope := range []access.Scope{access.Flows, access.Leases, access.Admin} {
			token, err := access.ReadToken(filepath.Join(issued[0].Dir, scope.TokenFile()))
			if err != nil {
				t.Fatal(err)
			}
			body := `{"source":"import-command-a","feed":"f","hold_at":"2027-01-01T00:00:00Z","imports":[` + imports + `]}`
			want := map[bool]int{true: 200, false: 403}[strings.Contains(allowed, string(scope))]
			if got := f.do("POST /v1/imports", body, "Authorization", "Bearer "+token); got.status != want {
				t.Errorf("the %s token gets %v for %s", scope, got, imports)
			}
		}
	}
}
