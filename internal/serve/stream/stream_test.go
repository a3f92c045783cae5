package stream

import (
	"bufio"
	"bytes"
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
	"github.com/leasemap/leasemap/wire"
)

// serve starts a server that answers each batch with its checksum, and returns a dialer.
func serve(t *testing.T, secure bool) func() net.Conn {
	streams, err := NewServer(Config{Beat: 20 * time.Millisecond, Flush: func() {}, Ingest: func(batch []byte, done func(wire.Reply)) {
		go done(wire.Reply{Err: api.Errorf(api.CodeInvalid, "%d", crc32.ChecksumIEEE(batch))})
	}})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(streams)
	server.Listener = Listen(server.Listener)
	if secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	t.Cleanup(func() { server.Close(); streams.Close() })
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
		fmt.Fprintf(conn, "GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", wire.StreamProtocol)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil || answer.StatusCode != http.StatusSwitchingProtocols {
			t.Fatalf("upgrade: %v, %v", answer, err)
		}
		answer.Body.Close()
		return conn
	}
}

func readReply(conn net.Conn) api.Error {
	frame, err := wire.ReadFrame(conn, nil, wire.MaxReplyBytes)
	if r, _ := wire.ParseReply(frame); r.Err != nil {
		return *r.Err
	}
	return api.Error{Message: fmt.Sprint(err)}
}

func TestBatchesArriveWholeHoweverTheyAreSplit(t *testing.T) {
	for _, secure := range []bool{false, true} {
		dial := serve(t, secure)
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
	conn := serve(t, false)()
	if _, err := conn.Write([]byte{0xff, 0xff, 0xff, 0x7f}); err != nil {
		t.Fatal(err)
	}
	if got := readReply(conn); got.Code != api.CodeTooLarge {
		t.Fatalf("got %v", got)
	}
}
