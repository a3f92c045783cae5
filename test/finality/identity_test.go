package finality

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestProgressThatWasMeantForAnotherClusterIsNotTaken(t *testing.T) {
	c := start(t)
	ask := func(req api.LeaseRequest) (answer api.LeaseResponse) {
		req.Source = "scheduler"
		c.nodes[0].SubmitLeases(req, func(a api.LeaseResponse, refusal *api.Error) {
			if answer = a; refusal != nil {
				t.Error(refusal)
			}
		})
		c.wait(time.Second)
		return answer
	}
	told := ask(api.LeaseRequest{ClusterID: "earlier", CompleteBefore: at(1)})
	if !told.MustList || !told.Progress.IsZero() || told.ClusterID == "" || told.ClusterID != c.nodes[1].Routing().ClusterID {
		t.Fatalf("got %+v", told)
	}
	if got := ask(api.LeaseRequest{ClusterID: told.ClusterID, CompleteBefore: at(1), Listed: told.RestoredAt}); got.MustList || !got.Progress.Equal(at(1)) {
		t.Errorf("the listing is answered with %+v", got)
	}
}
