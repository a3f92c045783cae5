package client

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestSenderSaysThatItsClockIsSlowOnlyOnProof(t *testing.T) {
	for clusterAhead, want := range map[time.Duration]bool{time.Minute: true, 0: false, -time.Minute: false} {
		said := make(chan bool, 16)
		address := node(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(api.ClockHeader, time.Now().Add(clusterAhead).Format(time.RFC3339Nano))
			var request api.FlowRequest
			if json.NewDecoder(r.Body).Decode(&request) == nil {
				said <- request.ClockSlow
			}
			_ = json.NewEncoder(w).Encode(api.FlowResponse{Status: api.Saved})
		})
		c := connect(t, Config{Nodes: []string{address}, Transport: JSON})
		p, err := c.NewProbe(ProbeConfig{Source: "probe"})
		check(t, err)
		check(t, p.Add(t.Context(), flow(0)))
		check(t, p.Close(t.Context()))
		_, err = c.SendLeases(t.Context(), api.LeaseRequest{Source: "scheduler", Clock: time.Now()})
		check(t, err)
		for range max(2, len(said)) {
			if got := <-said; got != want {
				t.Errorf("with the cluster %v ahead, clock_slow is %v", clusterAhead, got)
			}
		}
	}
}
