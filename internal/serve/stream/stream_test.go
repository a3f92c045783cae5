package stream

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

// A node answers each batch as ingest says, and has the room that a test gives it.
type node struct {
	ingest func(batch []byte, done func(wire.Reply))
	crowd  int // If set, it replaces the server's.

	mu       sync.Mutex
	room     flowlog.Room
	withheld bool
}

func (n *node) Ingest(batch []byte, done func(wire.Reply))         { n.ingest(batch, done) }
func (n *node) IngestOnCredit(batch []byte, done func(wire.Reply)) { n.ingest(batch, done) }
func (n *node) Flush()                                             {}
func (n *node) LogOf(int) int                                      { return 0 }

func (n *node) Room(int) flowlog.Room {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.room
}

func (n *node) Promise(_ int, p flowlog.Promise) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room.Live, n.room.Backlog, n.room.Holders = n.room.Live-p.Live, n.room.Backlog-p.Backlog, n.room.Holders-p.Backlog
	n.withheld = n.withheld || p.Withheld
}

func (n *node) setRoom(room flowlog.Room) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room = room
}

// echo returns a node that answers each batch with its checksum.
func echo() *node {
	return &node{room: flowlog.Unlimited, ingest: func(batch []byte, done func(wire.Reply)) {
		go done(wire.Reply{Err: api.Errorf(api.CodeInvalid, "%d", crc32.ChecksumIEEE(batch))})
	}}
}

func start(t *testing.T, n *node, secure bool, watch func(net.Conn, http.ConnState)) *httptest.Server {
	streams, err := NewServer(n)
	if err != nil {
		t.Fatal(err)
	}
	streams.mu.Lock()
	streams.crowd = cmp.Or(n.crowd, streams.crowd)
	streams.mu.Unlock()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.SlowHeader, r.URL.Query().Get("slow"))
		streams.ServeHTTP(w, r)
	}))
	server.Listener, server.Config.ConnState = Listen(server.Listener), watch
	if secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(func() { server.Close(); streams.Close() })
	return server
}

// serve starts a server, and returns a dialer.
func serve(t *testing.T, n *node, secure bool, protocol string) func() net.Conn {
	server := start(t, n, secure, nil)
	return func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if secure {
			config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
			config.ServerName = "example.com"
			conn = tls.Client(conn, config)
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != http.StatusSwitchingProtocols {
			t.Fatalf("upgrade: %v, %v", answer, err)
		}
		answer.Body.Close()
		return conn
	}
}

// oldProtocol is what release 0.2.0 speaks.
const oldProtocol = "leasemap-flows/1"

func readReply(conn net.Conn) api.Error {
	frame, err := wire.ReadFrame(conn, nil, wire.MaxReplyBytes)
	if r, _ := wire.ParseReply(frame); r.Err != nil {
		return *r.Err
	}
	return api.Error{Message: fmt.Sprint(err)}
}

func TestBatchesArriveWholeHoweverTheyAreSplit(t *testing.T) {
	for _, secure := range []bool{false, true} {
		dial := serve(t, echo(), secure, oldProtocol)
		var probes sync.WaitGroup
		for seed := range byte(8) {
			conn, source := dial(), rand.NewChaCha8([32]byte{seed})
			probes.Go(func() {
				r := rand.New(source)
				for range 20 {
					batch := make([]byte, r.IntN(1<<r.IntN(22)))
					_, _ = source.Read(batch)
					for frame := bytes.NewReader(wire.AppendFrame(nil, batch)); frame.Len() > 0; {
						if _, err := io.CopyN(conn, frame, 1+r.Int64N(int64(frame.Len()))); err != nil {
							t.Error(err)
							return
						}
					}
					if got, want := readReply(conn).Message, fmt.Sprint(crc32.ChecksumIEEE(batch)); got != want {
						t.Errorf("TLS %v, seed %d: got %q, want %q", secure, seed, got, want)
						return
					}
				}
			})
		}
		probes.Wait()
	}
}

func TestAnOversizedBatchIsRefusedFromItsLength(t *testing.T) {
	conn := serve(t, echo(), false, oldProtocol)()
	if _, err := conn.Write([]byte{0xff, 0xff, 0xff, 0x7f}); err != nil {
		t.Fatal(err)
	}
	if got := readReply(conn); got.Code != api.CodeTooLarge {
		t.Fatalf("got %v", got)
	}
}

func TestConnectionsPastTheLimitAreClosedUntilOneEnds(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l, accepted := listen(inner, 1), make(chan net.Conn, 3)
	defer l.Close()
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			accepted <- conn
		}
	}()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial()
	first := <-accepted
	if _, err := dial().Read(make([]byte, 1)); err == nil || len(accepted) > 0 {
		t.Fatal("a second connection was taken")
	}
	first.Close()
	dial()
	(<-accepted).Close()
}

func TestRestingStreamGivesWayInACrowd(t *testing.T) {
	t.Parallel()
	n := echo()
	n.crowd = 1
	dial := serve(t, n, false, oldProtocol)
	busy, resting, dropped := dial(), dial(), make(chan struct{})
	go func() {
		_, _ = resting.Read(make([]byte, 1))
		close(dropped)
	}()
	for waiting := true; waiting; {
		select {
		case <-dropped:
			waiting = false
		case <-time.After(restingAfter / 30):
		}
		_, _ = busy.Write(wire.AppendFrame(nil, nil))
		if got := readReply(busy); got.Code != api.CodeInvalid {
			t.Fatalf("the busy stream got %v", got)
		}
	}
}

func TestOldProtocolNeedsNoCreditAndKeepsItsBytes(t *testing.T) {
	replies := []wire.Reply{{Status: api.Saved}, {Status: api.Duplicate, Forwarded: true}, {Err: api.Errorf(api.CodeOverloaded, "full")}}
	conn := serve(t, &node{ingest: func(batch []byte, done func(wire.Reply)) { done(replies[batch[0]]) }}, false, oldProtocol)()
	for i, want := range []string{"\x02\x00\x00\x00\x01\x00", "\x02\x00\x00\x00\x02\x01", "\x11\x00\x00\x00\x00\x00\x0aoverloadedfull"} {
		got := make([]byte, len(want))
		_, _ = conn.Write([]byte{1, 0, 0, 0, byte(i)})
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
			t.Fatalf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestUpgradeSaysThatTheNodeIsSlow(t *testing.T) {
	server := start(t, echo(), false, nil)
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"?slow=disk", nil)
	r.Header.Set("Connection", "Upgrade")
	r.Header.Set("Upgrade", wire.CreditProtocol)
	answer, err := server.Client().Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusSwitchingProtocols || answer.Header.Get(api.SlowHeader) != "disk" {
		t.Fatalf("got %s with %v", answer.Status, answer.Header)
	}
}
