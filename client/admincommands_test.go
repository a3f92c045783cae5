package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestAnOrderGetsANewTicketOnlyOnceItsLastIsSpent(t *testing.T) {
	for spent, want := range map[bool]int32{true: 2, false: 1} {
		var tickets atomic.Int32
		addr := node(t, func(w http.ResponseWriter, r *http.Request) {
			var change api.SourceChange
			switch _ = json.NewDecoder(r.Body).Decode(&change); {
			case r.URL.Path == "/v1/tickets":
				_, _ = fmt.Fprintf(w, `{"ticket": "%d"}`, tickets.Add(1))
			case change.Ticket == "1":
				w.WriteHeader(http.StatusTooManyRequests)
				_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: &api.Error{Code: api.CodeOverloaded, TicketSpent: spent}})
			default:
				_, _ = fmt.Fprint(w, "{}")
			}
		})
		err := connect(t, Config{Nodes: []string{addr}, OnlyNodes: true}).ChangeSource(t.Context(), api.SourceChange{Name: "a", Kind: api.FlowSource, Action: api.Declare})
		if (err == nil) != spent || tickets.Load() != want {
			t.Errorf("spent %v: got %v with %d tickets", spent, err, tickets.Load())
		}
	}
}
