package join

import (
	"math/rand/v2"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

func TestTimelineAgreesWithAHolderForEachInstant(t *testing.T) {
	const instants = 40
	r := rand.New(rand.NewPCG(1, 2))
	var l timeline
	var want [instants]holder
	for range 20_000 {
		from := hop.Time(r.IntN(instants - 1))
		p := Period{from, from + 1 + hop.Time(r.IntN(int(instants-1-from)))}
		part := l.during(p)
		var spans timeline
		for at := p.From; at < p.Until; at++ {
			if h, _ := part.at(at); h != want[at] {
				t.Fatalf("%v during %v is %v", l, p, part)
			}
			if h := holder(r.IntN(3)); spans == nil || r.IntN(3) == 0 && h != spans[len(spans)-1].holder {
				spans = append(spans, span{at, h})
			}
			want[at] = spans[len(spans)-1].holder
		}
		l = l.with(spans, p.Until)
		for at := range hop.Time(instants) {
			h, same := l.at(at)
			if ends := at+1 < instants && want[at+1] != h; h != want[at] || !same.has(at) || ends != (same.Until == at+1) {
				t.Fatalf("%v has %d over %v at %d, want %v", l, h, same, at, want)
			}
		}
	}
}
