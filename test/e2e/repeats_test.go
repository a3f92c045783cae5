package e2e

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

func TestABodyThatRelease051SavedInOtherBytesIsADuplicate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t)
	witness := api.Flow{Time: hoursAgo(2), Src: netip.MustParseAddrPort("10.0.0.1:1"), Dst: netip.MustParseAddrPort("10.0.0.2:80"), Failed: true, Kind: api.KindWitness, Translated: true}
	request := api.FlowRequest{Source: "probe", Run: "r", Seq: 1, Flows: []api.Flow{witness}}
	old := must(client.New(client.Config{Nodes: []string{c.Addr(0)}}))
	defer old.Close()
	sender := old.NewSender(request.Source)
	defer sender.Close()
	if outcome := sender.Send(t.Context(), wire.AsRelease051(wire.HeaderFrom(&request), []wire.Flow{wire.FlowFrom(witness)})); outcome.Err != nil {
		t.Fatal(outcome.Err)
	}
	if got := ok[api.FlowResponse](c, "/v1/flows", request); got.Status != api.Duplicate {
		t.Errorf("the same body is %s", got.Status)
	}
	request.Flows = append(request.Flows, witness)
	if status, answer := c.call("/v1/flows", request); status != http.StatusConflict {
		t.Errorf("another body gets %d: %s", status, answer)
	}
}
