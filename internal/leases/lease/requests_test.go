package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Each three bytes are an event for the next request, or something that happens between requests.
// Whatever passes a request's check must apply, and a repeat of it must get the same verdicts.
func FuzzRequestsOverAnArchive(f *testing.F) {
	f.Add([]byte{1, 3, 0, 1, 3, 0x41, 2, 9, 0, 8, 0, 1, 9, 12, 0, 1, 3, 0x80, 8, 0, 2, 10, 5, 0, 11, 0, 0, 3, 1, 1, 4, 2, 0})
	f.Fuzz(func(t *testing.T, program []byte) {
		s := newScenario(t)
		s.from("source-0").send(promising(1, oneIP, "cart-0"), acquired(2, oneIP, "cart-1"), released(3, oneIP, "cart-1"))
		s.archive(5)
		var events []api.Event
		for op := range slices.Chunk(append(slices.Clone(program[:min(len(program)/3, 200)*3]), 8, 0, 0), 3) {
			at, addr := int(op[1]%32), []string{oneIP, oneIP, "10.0.0.2", "10.0.0.0/24"}[op[2]>>2&3]
			workload := fmt.Sprint([]string{"cart-", "search-"}[op[2]>>4&1], op[2]&3)
			switch op[0] % 12 {
			case 0, 6:
				events = append(events, named(acquired(at, addr, workload), int(op[2]>>5)))
			case 1, 7:
				events = append(events, named(promising(at, addr, workload), int(op[2]>>5)))
			case 2:
				events = append(events, released(at, addr, workload))
			case 3:
				events = append(events, routed(at, "gateway", 80, []string{"", "cart", "search"}[op[2]%3]))
			case 4, 5:
				events = append(events, said([]api.EventKind{api.Ready, api.Unready}[op[0]%2], at))
			case 8:
				request := api.LeaseRequest{Source: fmt.Sprint("source-", op[2]%3), Events: events}
				if events = nil; request.Check() == nil {
					first := s.from(request.Source).send(request.Events...)
					s.archive(at)
					s.wantVerdicts(s.send(request.Events...), first.TooLate...)
				}
			case 9:
				s.fixed = max(s.fixed, sec(at))
			case 10:
				s.at++
				s.Retire(s.at, fmt.Sprint("source-", op[2]%3), sec(at), s.fixed)
			case 11:
				s.restart()
			}
		}
		s.must(s.OwnersOf([]address.Address{shared(oneIP), shared("10.0.0.2")}, s.at, 0, hop.Forever, func(address.Address, []Span) {}))
	})
}
