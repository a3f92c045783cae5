package httpapi

import (
	"net/http"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestARequestForAnotherClusterIsNotTaken(t *testing.T) {
	f := newFixture(t, nil)
	for _, line := range []string{"POST /v1/flows", "POST /v1/leases", "GET /v1/routing", "GET " + wire.StreamPath} {
		f.want(http.StatusMisdirectedRequest, "not a node of the cluster", line, `{"source":"s"}`, api.ClusterHeader, "other")
	}
}
