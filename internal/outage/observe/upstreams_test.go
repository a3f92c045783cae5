package observe

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

func TestEndlessUpstreamsDisplaceNoneThatIsInUse(t *testing.T) {
	of := func(box string, id any) served {
		return served{Upstream: upstream{Box: Name{Service: box}, ID: fmt.Append(nil, id)}, Backend: Name{Service: "sites"}}
	}
	var kept recentBackends
	step := func(at hop.Window, endless int, more ...served) {
		in := &Input{At: at, End: at + 1, Finality: outage.Final, judged: outage.Final}
		more = append(more, of("egress", "usual"))
		in.Served = append(in.Served, more...)
		for i := range endless {
			in.Served = append(in.Served, of("egress", fmt.Sprint(at, i)))
		}
		in.sort()
		kept = kept.after(in)
		for _, s := range more {
			if _, known := kept.of(s.Upstream.endpoint(), at); !known || len(kept) > maxUpstreams+1 {
				t.Fatalf("after %d windows %d are kept, and %s is among them: %v", at-first, len(kept), s.Upstream.ID, known)
			}
		}
	}
	for at := first; at < first+4*history.Hour; at += history.Hour / 2 {
		step(at, maxUpstreams/2)
	}
	step(first+4*history.Hour, maxUpstreams, of("ingress", "new"))
	step(first+6*history.Hour, 0, of("egress", "new"))
}
