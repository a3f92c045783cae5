package probe

import (
	"context"
	"net/netip"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// A fakeRegion has no probe, and a peer with 10.2.0.0/16 that has the fakeCluster's.
type fakeRegion struct {
	fakeCluster
	cutOff bool
}

func (r fakeRegion) Probed(_ context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	own := probed.NewTable(nil, 0)
	own.Elsewhere = []netip.Prefix{netip.MustParsePrefix("10.2.0.0/16")}
	answer, rest := own.AnswerOwn(q, api.Scope{})
	var theirs probed.RegionAnswer
	if !r.cutOff {
		theirs = probed.NewTable(r.probes, 0).AnswerRegion(rest)
		theirs.Whole = true
	}
	theirs.AddTo(&answer, rest)
	return answer, nil
}

func TestAnotherRegionsAddressIsJudgedByItsProbesAndNeverWaitedFor(t *testing.T) {
	const withProbe, without = "10.2.0.7", "10.2.9.7"
	peer, at := clusterOf(watched("10.2.0.0/24", 60, 0)), ago(20)
	for name, c := range map[string]struct {
		assumed         assumption
		address, notice string
		cutOff          []bool
		stops           bool
	}{
		"left to its probe":       {hasProbe, withProbe, "", []bool{false}, false},
		"left to nobody":          {hasProbe, without, "left the calls of " + without, []bool{false}, false},
		"left during a cut":       {hasProbe, withProbe, "", []bool{true}, true},
		"counted once":            {hasNoProbe, without, "", []bool{true, false}, true},
		"counted twice":           {hasNoProbe, withProbe, "it has a probe", []bool{false}, false},
		"counted twice in a cut":  {hasNoProbe, withProbe, "it has a probe", []bool{true, true, false}, false},
		"the cut goes on":         {hasNoProbe, withProbe, "", []bool{true, true}, false},
		"the cut outlasts it all": {hasNoProbe, withProbe, "could not be asked", []bool{true, true}, true},
	} {
		a := settledAudit()
		a.assumeAt(c.assumed, c.address, at)
		for i, cutOff := range c.cutOff {
			_ = a.ask(t.Context(), fakeRegion{peer, cutOff}, c.stops && i == len(c.cutOff)-1)
		}
		if wantNotice(t, name, a.unsent, at, c.notice); a.holdsAt(at) != (c.notice != "") {
			t.Errorf("%s: progress is held: %v", name, a.holdsAt(at))
		}
	}
}
