package httpapi

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestEachKindOfAnswerSaysWhatToDo(t *testing.T) {
	newFixture(t, nil).want(http.StatusOK, "if at all. What to do: Check the spelling", "GET /v1/edges?callee=chekout", "")

	bare := api.Warning{Code: api.WarnStale, Message: "Old."}
	shared := []api.Warning{bare}
	for _, a := range []any{
		&api.BlastAnswer{Coverage: api.Coverage{Warnings: shared}}, &api.Status{Warnings: shared},
		&api.WhoisAnswer{Warnings: shared}, &api.HistoryAnswer{Warnings: shared}, &api.ServicesAnswer{Warnings: shared},
	} {
		if got := answer(a).body; !bytes.Contains(got, marshal(bare.Advised())) || shared[0] != bare {
			t.Errorf("%T is %s, and left %v", a, got, shared)
		}
	}
}
