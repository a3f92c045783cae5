package impair

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestCutProxyDropsAConnectionThatIsGivenUp(t *testing.T) {
	target, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	p, err := NewProxy("127.0.0.1:0", target.Addr().String(), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	p.Cut(true)
	conn, err := net.Dial("tcp", p.Addr())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = conn.Write([]byte("hello"))
	_ = conn.(*net.TCPConn).CloseWrite()
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(conn); err != nil {
		t.Errorf("the proxy has kept its end: %v", err)
	}
}
