package query

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// GraphKey is the same for the requests that one share of the whole graph, or of all stops, serves, and empty for others. As
// on the node that asks, they may differ in their clocks, and in where in its windows their range ends.
func (r *Request) GraphKey() string {
	q, err := shard.DecodeQuestion(r.Question)
	if err != nil || q.Kind != shard.Graph && !r.AllStops || r.Evidence != nil || r.Search != nil || r.Holders != nil {
		return ""
	}
	alike := *r
	q.Settled, q.Fixed, q.Epoch = 0, 0, 0 // A share has its own region's.
	alike.Question, alike.Asked, alike.Now = q.Append(nil, r.Version()), control.Span{}, r.Now.Floor()
	if r.AllStops { // They are read once a second.
		alike.Now = r.Now
	}
	return fmt.Sprintf("%#v", alike)
}
