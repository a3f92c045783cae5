package httpapi

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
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
