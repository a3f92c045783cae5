package fleet

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// The benchmark awaits a second's canaries once any scheduler has sent one, and holds back the last requests meanwhile.
func TestEverySchedulerReportsUpToThePlansEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := smallPlan(1)
		p.Start, p.Duration, p.Shape.Schedulers = time.Now().Add(time.Second/3), 3*time.Second, 3
		p.Schedule(0)
		var reached sync.Map
		serve := func(conn net.Conn) {
			defer conn.Close()
			var r api.LeaseRequest
			in, err := http.ReadRequest(bufio.NewReader(conn))
			if err != nil || json.NewDecoder(in.Body).Decode(&r) != nil {
				return
			}
			if !r.Last {
				reached.Store(r.Source, r.Now)
			}
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}")
		}
		c, err := client.New(client.Config{Nodes: []string{"127.0.0.1:1"}, OnlyNodes: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go serve(far)
			return near, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		leases := NewLeases(mustWorld(t, p.Shape), p, c)
		if err := leases.Play(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, s := range leases.schedulers {
			if now, _ := reached.Load(s.source()); now == nil || !now.(time.Time).Equal(p.End()) {
				t.Errorf("%s got to %v, not %v", s.source(), now, p.End())
			}
		}
	})
}
