package stream

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

// BenchmarkCredit times the credit of a Kestrel node's batches, without their sockets: 6,700 streams,
// of which 134 send 250 flows in each round. They keep their credit, or ask for it each time.
func BenchmarkCredit(b *testing.B) {
	for name, asks := range map[string]bool{"renewed": false, "asked": true} {
		b.Run(name, func(b *testing.B) {
			const perRound, flows = 134, 250
			var answers []func(wire.Reply)
			n := &node{room: flowlog.FullRoom, ingest: func(_ []byte, done func(wire.Reply)) { answers = append(answers, done) }}
			s, streams, now := &Server{node: n, pace: pace{beat: flowlog.Beat}, gates: map[int]*gate{}}, make([]*stream, 6700), time.Now()
			for i := range streams {
				streams[i] = &stream{server: s, conn: discard{}, account: new(account), working: true}
			}
			frame := append([]byte{byte(wire.Live)}, make([]byte, 13*flows)...)
			b.ReportAllocs()
			for round := 0; b.Loop(); round++ {
				some := streams[round%50*perRound:][:perRound]
				for _, st := range some {
					if a := st.account; asks || a.spent == a.granted {
						a.granted = a.spent
						s.takeAsk(st, wire.Ask{Bytes: len(frame), Total: wire.Credits{wire.Live: a.spent[wire.Live] + 1}}, now)
					}
				}
				now = now.Add(flowlog.Beat)
				s.giveCredit(now)
				for _, st := range some {
					s.takeMessage(st, frame, now)
				}
				for _, answer := range answers {
					answer(wire.Reply{Status: api.Saved})
				}
				answers = answers[:0]
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*perRound*flows), "ns/flow")
		})
	}
}
