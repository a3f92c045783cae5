package stream

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

// A node answers each batch as ingest says, and has the room that a test gives it.
type node struct {
	ingest  func(batch []byte, done func(wire.Reply))
	probed  func(query []byte, done func(api.ProbedAnswer, *api.Error))
	files   int // If set, it replaces the limit on connections.
	streams *Server

	mu      sync.Mutex
	room    flowlog.Room
	waiting flowlog.Waiting
}

func (n *node) Ingest(batch []byte, done func(wire.Reply))         { n.ingest(batch, done) }
func (n *node) IngestOnCredit(batch []byte, done func(wire.Reply)) { n.ingest(batch, done) }
func (n *node) Flush()                                             {}
func (n *node) LogOf(int) int                                      { return 0 }

func (n *node) Probed(query []byte, done func(api.ProbedAnswer, *api.Error)) { n.probed(query, done) }

func (n *node) Room(_ int, w *flowlog.Waiting) flowlog.Room {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.waiting = *w
	return n.room
}

func (n *node) withheld() bool { return n.waiting != flowlog.Waiting{} }

func (n *node) setRoom(room flowlog.Room) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.room = room
}

// echo returns a node that answers each batch with its checksum.
func echo() *node {
	return &node{room: flowlog.FullRoom, ingest: func(batch []byte, done func(wire.Reply)) {
		go done(wire.Reply{Err: api.Errorf(api.CodeInvalid, "%d", crc32.ChecksumIEEE(batch))})
	}}
}

func start(t *testing.T, n *node, secure bool, watch func(net.Conn, http.ConnState)) *httptest.Server {
	streams, err := NewServer(n)
	if err != nil {
		t.Fatal(err)
	}
	if n.streams = streams; n.files > 0 {
		streams.crowd.mu.Lock()
		streams.crowd.files, streams.crowd.maxOpen, streams.crowd.maxWorking = make(chan struct{}, n.files+1), n.files, n.files/2
		streams.crowd.mu.Unlock()
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.SlowHeader, r.URL.Query().Get("slow"))
		streams.ServeHTTP(w, r)
	}))
	server.Listener, server.Config.ConnState = streams.Listen(server.Listener), func(conn net.Conn, state http.ConnState) {
		if Track(conn, state); watch != nil {
			watch(conn, state)
		}
	}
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
	return dialer(t, start(t, n, secure, nil), protocol)
}

func dialer(t *testing.T, server *httptest.Server, protocol string) func() net.Conn {
	return func() net.Conn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if server.TLS != nil {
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

func TestIdleConnectionsOfAnyKindMakeWayAndAStreamAtWorkStays(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{
		"silent":           "",
		"half a header":    "GET / HTTP/1.1\r\nHo",
		"kept alive":       "GET / HTTP/1.1\r\nHost: x\r\n\r\n",
		"a stalled body":   "POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n",
		"a resting stream": "GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: " + oldProtocol + "\r\n\r\n",
	} {
		n := echo()
		n.files = 16
		server := start(t, n, false, nil)
		dial := dialer(t, server, oldProtocol)
		busy := dial()
		for i := range 2 * n.files {
			for _, sound := range []net.Conn{busy, dial()}[:1+i%8/7] {
				_, _ = sound.Write(wire.AppendFrame(nil, nil))
				if got := readReply(sound); got.Code != api.CodeInvalid {
					t.Fatalf("beside %d with %s, a stream got %v", i, name, got)
				}
			}
			conn, err := net.Dial("tcp", server.Listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { conn.Close() })
			_, _ = io.WriteString(conn, first)
		}
	}
}

func TestStreamsBeyondTheFilesTakeTurnsAndLeaveRoomForAHealthCheck(t *testing.T) {
	t.Parallel()
	n := echo()
	n.files = 4
	dial := serve(t, n, false, oldProtocol)
	send := func(conn net.Conn) {
		t.Helper()
		_, _ = conn.Write(wire.AppendFrame(nil, nil))
		if got := readReply(conn); got.Code != api.CodeInvalid {
			t.Fatalf("a stream got %v", got)
		}
	}
	crowd := n.streams.crowd
	atWork := func() (working int, isFull bool) {
		crowd.mu.Lock()
		defer crowd.mu.Unlock()
		return crowd.open - crowd.lines[idle].len - crowd.lines[asking].len - crowd.lines[resting].len, crowd.isFullOfWorkLocked()
	}
	for range 3 * n.files {
		send(dial())
		if working, _ := atWork(); working > crowd.maxWorking {
			t.Fatalf("%d streams are at work", working)
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if _, isFull := atWork(); !isFull {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the first two never made way")
		}
	}
}

func TestAStreamWithNoPlaceEndsOnceItHasItsAnswer(t *testing.T) {
	t.Parallel()
	n := echo()
	n.files = 1 // None may be at work.
	dial := serve(t, n, false, oldProtocol)
	for range 3 {
		conn := dial()
		_, _ = conn.Write(wire.AppendFrame(nil, nil))
		if got := readReply(conn); got.Code != api.CodeInvalid {
			t.Fatalf("a stream got %v", got)
		}
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("after its answer, it gave %v", err)
		}
	}
}

func TestBatchesThatStopHalfWayMakeWayForOneThatDoesNot(t *testing.T) {
	t.Parallel()
	n, batch := echo(), make([]byte, 4<<20)
	dial, frame := serve(t, n, false, oldProtocol), wire.AppendFrame(nil, batch)
	for range 3 * maxPartialBytes / len(batch) / 2 {
		_, _ = dial().Write(frame[:len(frame)-1])
	}
	awaitTrouble(t, n, "stopped in the middle")
	conn := dial()
	_, _ = conn.Write(frame)
	if got, want := readReply(conn).Message, fmt.Sprint(crc32.ChecksumIEEE(batch)); got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func awaitTrouble(t *testing.T, n *node, want string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(fmt.Sprint(n.streams.Troubles()), want); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the troubles are %q", n.streams.Troubles())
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
