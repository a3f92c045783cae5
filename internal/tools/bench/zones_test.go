package bench

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestOnlyBytesToAnotherZoneAreCounted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Status{Nodes: []api.NodeStatus{{Address: r.Host, Zone: zoneName(1, 3)}}})
	}))
	defer server.Close()
	for zone := range 3 {
		var crossed atomic.Int64
		clients, err := Target{Nodes: []string{server.Listener.Addr().String()}}.zoneClients(t.Context(), 3, &crossed)
		if err == nil {
			_, err = clients[zone].Status(t.Context())
		}
		if clients.close(); err != nil || (crossed.Load() == 0) != (zone == 1) {
			t.Errorf("from zone %d, %d bytes crossed: %v", zone, crossed.Load(), err)
		}
	}
}
