package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// begin sends the start of a POST, and returns the status line that answers it.
func (f *fixture) begin(length int, start string) string {
	conn, err := net.Dial("tcp", f.start().Listener.Addr().String())
	if err != nil {
		f.t.Fatal(err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	if _, err := fmt.Fprintf(conn, "POST /v1/flows HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", length, start); err != nil {
		f.t.Fatal(err)
	}
	line, _ := bufio.NewReader(conn).ReadString('\n')
	return line
}

func (f *fixture) wantRoomEmpty() {
	f.t.Helper()
	if !f.server.flowRoom.bytes.TryAcquire(flowRoomBytes) {
		f.t.Error("a refused body still holds room")
	}
}

func TestOversizedBodiesAreRefusedHoweverTheyCome(t *testing.T) {
	f := newFixture(t, nil)
	f.server.flowRoom.maxBody = 100_000
	huge := batchOf(goodFlow) + strings.Repeat(" ", 8<<20)
	f.want(413, "too_large", "POST /v1/flows", gzipped(huge), "Content-Encoding", "gzip")
	f.want(400, "can't be read", "POST /v1/flows", "not gzip at all", "Content-Encoding", "gzip")
	f.want(400, "not supported", "POST /v1/flows", "{}", "Content-Encoding", "br")
	f.want(200, "saved", "POST /v1/flows", huge[:100_000])
	// Refused from the header alone, and also for a sender that reads only after it has written all.
	for _, sent := range []string{"", huge[:1<<20]} {
		if got := f.begin(max(len(sent), 100_001), sent); !strings.Contains(got, "413") {
			t.Errorf("after %d bytes: %q", len(sent), got)
		}
	}
	chunked, err := f.start().Client().Post(f.start().URL+"/v1/flows", "", io.MultiReader(strings.NewReader(huge[:100_001])))
	if err != nil || chunked.StatusCode != http.StatusRequestEntityTooLarge {
		t.Fatal(chunked, err)
	}
	chunked.Body.Close()
	f.wantRoomEmpty()
}

func TestStalledBodyIsCutOffAndMayBeSentAgain(t *testing.T) {
	f := newFixture(t, nil)
	f.server.flowRoom.patience.stall = 50 * time.Millisecond
	if got := f.begin(1<<20, strings.Repeat(" ", 50_000)); !strings.Contains(got, "429") {
		t.Errorf("got %q", got)
	}
	f.wantRoomEmpty()
}

func TestFloodOfFlowsLeavesRoomForEverythingElse(t *testing.T) {
	f := newFixture(t, nil)
	f.server.flowRoom.bytes.TryAcquire(flowRoomBytes)
	padding := strings.Repeat(" ", 100_000)
	f.want(429, "overloaded", "POST /v1/flows", batchOf(goodFlow)+padding)
	f.want(200, "saved", "POST /v1/flows", `{"source":"probe","complete_before":"2027-01-05T03:00:00Z"}`)
	f.want(200, "saved", "POST /v1/flows", gzipped(`{"source":"probe"}`), "Content-Encoding", "gzip")
	f.want(200, "too_late", "POST /v1/leases", `{"source":"scheduler"}`+padding)
	f.want(200, "cart", "GET /v1/edges?callee=checkout", "")
}

func TestBurstOfHeavyQuestionsLeavesLightOnesAlone(t *testing.T) {
	f := newFixture(t, nil)
	f.server.heavy, f.server.graph, f.server.detail = newGate(0, 0, 0), newGate(0, 0, 0), newGate(0, 0, 0)
	for _, path := range []string{"blast?service=checkout", "changes", "edges", "edges?callee=checkout&since=2h", "edges?caller=cart", "series?callee=checkout"} {
		f.want(429, "busy", "GET /v1/"+path, "")
	}
	f.want(200, "cart", "GET /v1/edges?callee=checkout", "")
	f.want(200, `"healthy":false`, "GET /v1/status", "")
	f.want(200, tooBusy, "GET /v1/status", "")
}

func TestBlastRadiiDoNotHoldUpWhatIsFailing(t *testing.T) {
	f := newFixture(t, nil)
	f.server.graph = newGate(0, 0, 0)
	f.want(429, "busy", "GET /v1/blast?service=checkout", "")
	f.want(200, `"services"`, "GET /v1/failing", "")
}

func TestSlowReadersOfWholeGraphsLeaveRoomForUsualAnswers(t *testing.T) {
	o, sized := newOutbox(), func(n int) reply { return reply{status: http.StatusOK, body: make([]byte, n)} }
	o.large.TryAcquire(outboxBytes - 3<<20)
	first, free := o.hold(sized(2 << 20))
	second, _ := o.hold(sized(2 << 20))
	usual, _ := o.hold(sized(250_000))
	free()
	third, _ := o.hold(sized(2 << 20))
	if got := fmt.Sprint(first.status, second.status, usual.status, third.status); got != "200 429 200 200" {
		t.Error(got)
	}
}

func TestGateQueuesAFewAndRefusesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate(1, 2, 1500*time.Millisecond)
		var served atomic.Int64
		var askers sync.WaitGroup
		for range 10 { // One runs, one gets its turn, one waits too long, and seven find no place.
			askers.Go(func() { g.pass(func() reply { time.Sleep(time.Second); served.Add(1); return reply{} }) })
		}
		if askers.Wait(); served.Load() != 2 {
			t.Errorf("%d were served", served.Load())
		}
	})
}

func TestIdenticalQuestionsShareAnAnswerOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShared()
		var computed atomic.Int64
		ask := func() {
			s.get(t.Context(), "key", ungated(func(context.Context) reply {
				computed.Add(1)
				time.Sleep(shareFor / 2)
				return reply{status: http.StatusOK}
			}))
		}
		var askers sync.WaitGroup
		for range 10 {
			askers.Go(ask)
		}
		askers.Wait()
		if ask(); computed.Load() != 1 {
			t.Fatalf("computed %d times", computed.Load())
		}
		time.Sleep(shareFor / 2) // Its age counts from when its computing began.
		if ask(); computed.Load() != 2 {
			t.Fatal("an old answer was given again")
		}
		time.Sleep(watchFor + time.Second)
		synctest.Wait()
		if s.questions.Len() != 0 || s.bytes != 0 {
			t.Errorf("%d answers and %d bytes are still kept", s.questions.Len(), s.bytes)
		}
	})
}
