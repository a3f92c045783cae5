package logs

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/wire"
)

// The reader looks between each request and its error. Kills come only where no error is to follow.
func TestErrorThatIsWrittenJustAfterALookFailsItsRequest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s, random := newScene(t), rand.New(rand.NewPCG(1, 5))
		s.cfg.Interval = time.Second
		look := func() {
			s.step()
			time.Sleep(s.cfg.Interval)
		}
		look()
		want := map[int]bool{}
		for i := 1; i <= 60; i++ {
			s.append(fmt.Sprintf("T stdout F leasemap=\"%d.000 %d 10.0.1.7 10.0.0.2 80 200 pool 10.0.0.9:80 | 200 | - - - - *%[2]d\"\n", time.Now().Unix(), i))
			at := time.Now()
			look()
			switch random.IntN(4) {
			case 0:
				s.crash()
			case 1:
				look()
			case 2:
				want[i] = true
				s.append(fmt.Sprintf("T stderr F %s [error] 8#8: *%d upstream prematurely closed connection while reading upstream, client: 10.0.1.7, "+
					`server: , request: "GET / HTTP/1.1", upstream: "http://10.0.0.9:80/"`+"\n", at.UTC().Format("2006/01/02 15:04:05"), i))
			}
		}
		look()
		s.want(60, false)
		batches, err := s.f.spool.Waiting()
		rig.Check(t, err)
		var stated int64
		for _, data := range batches {
			batch, err := wire.Parse(data)
			rig.Check(t, err)
			for _, r := range batch.AppendRequests(nil) {
				if i := int(time.Duration(r.Duration) / time.Second); wire.IsError(r.Status) != want[i] || r.Time < stated {
					t.Errorf("request %d has the status %d, and is %d ns after the progress", i, r.Status, r.Time-stated)
				}
			}
			stated = batch.CompleteBefore
		}
	})
}
