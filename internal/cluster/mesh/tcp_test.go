package mesh

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/serve/access"
)

// patience only keeps a broken test from hanging.
const patience = 30 * time.Second

type arrival struct {
	from  string
	class Class
	frame []byte
}

type peer struct {
	*TCP
	arrivals chan arrival
}

func listen(t testing.TB, addr string) net.Listener {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func newPeer(t testing.TB, addr string, config *tls.Config) peer {
	p := peer{NewTCP(listen(t, addr), Config{TLS: config}), make(chan arrival, 1000)}
	p.Receive(func(from string, class Class, frame []byte) { p.arrivals <- arrival{from, class, frame} })
	t.Cleanup(func() { p.Close() })
	return p
}

const anyPort = "127.0.0.1:0"

func newClusterTLS(t testing.TB) *tls.Config {
	issued, err := access.Issue(t.TempDir(), access.Host{"127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	c, err := access.Load(issued[0].Dir)
	if err != nil {
		t.Fatal(err)
	}
	return c.PeerTLS()
}

func (p peer) next(t testing.TB) arrival {
	t.Helper()
	select {
	case a := <-p.arrivals:
		return a
	case <-time.After(patience):
		t.Fatal("no frame arrived")
		return arrival{}
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": newClusterTLS(t)} {
		t.Run(name, func(t *testing.T) {
			a, b := newPeer(t, anyPort, config), newPeer(t, anyPort, config)
			body := bytes.Repeat([]byte("0123456789"), 100_000)
			parts := func(i int) [][]byte { return [][]byte{{byte(i)}, nil, body[:i*i*i]}[:i%4] }
			for i := range 100 {
				if !a.Send(b.Addr(), Bulk, parts(i)...) {
					t.Fatalf("frame %d was dropped", i)
				}
			}
			for i := range 100 {
				if got := b.next(t); got.from != a.Addr() || got.class != Bulk || !bytes.Equal(got.frame, bytes.Join(parts(i), nil)) {
					t.Fatalf("frame %d came from %s as %s, with %d bytes", i, got.from, got.class, len(got.frame))
				}
			}
		})
	}
}

func TestStuckBulkFillsItsQueueButDoesNotHoldUpControl(t *testing.T) {
	a, b := newPeer(t, anyPort, nil), newPeer(t, anyPort, nil)
	b.Receive(func(from string, class Class, frame []byte) {
		if class == Bulk {
			<-t.Context().Done()
			return
		}
		b.arrivals <- arrival{from, class, frame}
	})
	megabyte := make([]byte, 1<<20)
	for sent := 0; a.Send(b.Addr(), Bulk, megabyte); sent += len(megabyte) {
		if sent > 4*queueBytes[Bulk] {
			t.Fatal("the queue has no bound")
		}
	}
	a.Send(b.Addr(), Control, []byte("heartbeat"))
	if got := b.next(t); string(got.frame) != "heartbeat" {
		t.Fatalf("got %q", got.frame)
	}
	if a.Send(b.Addr(), Transfer, make([]byte, MaxFrameBytes), []byte{1}) {
		t.Fatal("an oversized frame was taken")
	}
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	a, b := newPeer(t, anyPort, nil), newPeer(t, anyPort, nil)
	a.Send(b.Addr(), Control, []byte("before"))
	b.next(t)
	b.Close()
	eventually(t, "sends are refused", func() bool { return !a.Send(b.Addr(), Control, []byte("lost")) })
	b = newPeer(t, b.Addr(), nil)
	eventually(t, "a frame arrives", func() bool {
		a.Send(b.Addr(), Control, []byte("after"))
		return len(b.arrivals) > 0
	})
}

func TestSilentConnectionIsReplacedButAQuietOneIsKept(t *testing.T) {
	t.Parallel()
	a, b, frozen := newPeer(t, anyPort, nil), newPeer(t, anyPort, nil), listen(t, anyPort)
	a.Send(b.Addr(), Control, []byte("first"))
	b.next(t)
	accepted := make(chan net.Conn, 2)
	go func() {
		for range 2 {
			if c, err := frozen.Accept(); err == nil {
				_, _ = c.Write(hello{}.encode())
				accepted <- c
			}
		}
	}()
	eventually(t, "it dials again", func() bool {
		a.Send(frozen.Addr().String(), Control, []byte("anyone?"))
		return len(accepted) == 2
	})
	(<-accepted).Close()
	(<-accepted).Close()
	if n := b.inbound.Load(); n != 1 {
		t.Fatalf("the healthy peer has %d connections, want 1", n)
	}
}

func TestNodesWithoutTheClustersCertificateAreRefused(t *testing.T) {
	ours := newClusterTLS(t)
	otherCluster, anonymous := newClusterTLS(t), ours.Clone()
	otherCluster.RootCAs, anonymous.Certificates = ours.RootCAs, nil
	for name, config := range map[string]*tls.Config{"no TLS": nil, "another cluster": otherCluster, "no certificate": anonymous} {
		t.Run(name, func(t *testing.T) {
			stranger, b := newPeer(t, anyPort, config), newPeer(t, anyPort, ours)
			eventually(t, "sends are refused", func() bool { return !stranger.Send(b.Addr(), Control, []byte("hello")) })
			if b.Close(); len(b.arrivals) > 0 {
				t.Fatal("a frame got through")
			}
		})
	}
}

func framed(payload string) []byte {
	return append(appendFrameHeader(nil, [][]byte{[]byte(payload)}), payload...)
}

func TestBadStreamsAreClosedWithoutDelivery(t *testing.T) {
	good := append(hello{Bulk, "a:1"}.encode(), framed("payload")...)
	for name, offset := range map[string]int{"magic": 0, "version": 6, "class": 8, "length": 15, "payload": len(good) - 1} {
		t.Run(name, func(t *testing.T) {
			b := newPeer(t, anyPort, nil)
			c, err := net.Dial("tcp", b.Addr())
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			bad := bytes.Clone(good)
			bad[offset] ^= 0x10
			_ = c.SetDeadline(time.Now().Add(patience))
			_, _ = c.Write(bad)
			if _, err := io.ReadAll(c); err != nil && strings.Contains(err.Error(), "timeout") || len(b.arrivals) > 0 {
				t.Fatalf("%d frames arrived; reading gave %v", len(b.arrivals), err)
			}
		})
	}
}

func FuzzStream(f *testing.F) {
	f.Add(append(hello{Bulk, "a:1"}.encode(), framed("payload")...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := bytes.NewReader(stream)
		h, err := readHello(r)
		if err != nil {
			return
		}
		again, frames := h.encode(), frameReader{r: r}
		for frame, err := frames.next(); err == nil; frame, err = frames.next() {
			again = append(again, framed(string(frame))...)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Fatalf("%x was read as %x", stream, again)
		}
	})
}

// BenchmarkEntry sends one flow log entry at a time, and reports both ends' CPU.
func BenchmarkEntry(b *testing.B) {
	for name, config := range map[string]*tls.Config{"plain": nil, "tls": newClusterTLS(b)} {
		b.Run(name, func(b *testing.B) {
			from, to, entry := newPeer(b, anyPort, config), newPeer(b, anyPort, config), make([]byte, 220_000)
			heap := make([]byte, 200<<20) // So that collections come about as often as in a node.
			var before, after syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			b.SetBytes(int64(len(entry)))
			for b.Loop() {
				from.Send(to.Addr(), Bulk, heap[:40], entry)
				<-to.arrivals
			}
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
			b.ReportMetric(float64(cpu)/1000/float64(b.N), "cpu-µs/op")
		})
	}
}
