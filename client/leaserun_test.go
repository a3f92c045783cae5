package client

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestALeaseSourcesLastRepeatsItsStatementAndEndsItsRun(t *testing.T) {
	requests := make(chan api.LeaseRequest, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req api.LeaseRequest
		if r.URL.Path == "/v1/leases" && json.NewDecoder(r.Body).Decode(&req) == nil {
			requests <- req
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer server.Close()
	source := connect(t, Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true}).NewLeaseSource("a")
	newest := func(_ []TooLate, err error) (req api.LeaseRequest) {
		check(t, err)
		for len(requests) > 0 {
			req = <-requests
		}
		return req
	}
	first, end := newest(source.Send(t.Context(), nil, at(5))), newest(source.Close(t.Context()))
	back := newest(source.Send(t.Context(), nil, at(3)))
	if first.Run == "" || end.Run != first.Run || !end.CompleteBefore.Equal(at(5)) || back.Run == "" || back.Run == first.Run {
		t.Errorf("it sent %+v, %+v and %+v", first, end, back)
	}
}
