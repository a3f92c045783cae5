package shard

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Release 0.6.0 wrote these.
const (
	questionOf060 = "080503ffffffff0f0a1000000001000000000000000001070201010000000000"
	partOf060     = "080063000000000001000000010c0001110305000000000000030400000d00100000000000000000000000000000000000000000000000000000000108010200000000000000"
)

func TestQuestionsAndPartsOfVersion8AreThoseOf060(t *testing.T) {
	q := Question{Kind: Series, Caller: 3, Callee: Any, From: 10, To: 16, Step: 1, Pairs: []Pair{1, 2}, Moves: Moves{7}, CountsOnly: true}
	edges := []Edge{{Pair: 5, Counts: Counts{Total: hop.Count{Flows: 4}.In(12)}}}
	part := Part{AsOf: 99, Logged: true, Edges: edges, Passed: []Pair{8}, Relayers: []hop.ServiceID{2}, Interrupted: true, LateUnmatched: true, Graded: edges, Relayed: []Pair{9}}
	for want, got := range map[string][]byte{questionOf060: q.Append(nil, compat.First), partOf060: part.Append(nil, compat.First)} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
	for _, v := range []compat.Version{compat.First, compat.Second} {
		asked, got, whole := must(DecodeQuestion(q.Append(nil, v))), must(DecodePart(part.Append(nil, v))), v == compat.Second
		if asked.CountsOnly != whole || !reflect.DeepEqual(asked.Pairs, q.Pairs) || !reflect.DeepEqual(got.Edges, edges) ||
			got.Interrupted != whole || got.LateUnmatched != whole || (len(got.Graded) == 1) != whole || (len(got.Relayed) == 1) != whole {
			t.Errorf("version %d gives %+v and %+v", v, asked, got)
		}
	}
}
