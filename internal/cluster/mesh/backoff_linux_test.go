package mesh

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// dropLargePackets makes the connections that a listener accepts lose packets of over 1,400 bytes.
func dropLargePackets(t *testing.T, l net.Listener) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 1400, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1400},
	}
	filter(t, l, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

func filter(t *testing.T, l net.Listener, set func(fd int) error) {
	raw, err := l.(*net.TCPListener).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	if failed := raw.Control(func(fd uintptr) { err = set(int(fd)) }); failed != nil || err != nil {
		t.Fatal(failed, err)
	}
}

func TestAPathThatDropsLargePacketsCarriesNoHeartbeatsUntilItIsMended(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Such a socket takes no filter.
	l, err := plain.Listen(t.Context(), "tcp", anyPort)
	if err != nil {
		t.Fatal(err)
	}
	dropLargePackets(t, l)
	a, b, beats := newPeer(t, anyPort, nil), NewTCP(l, Config{}), make(chan string, 1000)
	defer b.Close()
	b.Receive(func(_ string, class Class, frame []byte) {
		if class == Control {
			beats <- string(frame)
		}
	})
	beat := func() bool {
		a.Send(b.Addr(), Control, []byte("beat"))
		time.Sleep(100 * time.Millisecond)
		heard := len(beats) > 0
		for len(beats) > 0 {
			if got := <-beats; got != "beat" {
				t.Fatalf("a frame of %d bytes arrived", len(got))
			}
		}
		return heard
	}
	eventually(t, "small frames pass", beat)

	missed := 0
	eventually(t, "heartbeats stop for several connections' time", func() bool {
		if missed++; beat() {
			missed = 0
			a.Send(b.Addr(), Bulk, make([]byte, 2000))
		}
		return missed == 50
	})

	filter(t, l, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	eventually(t, "they pass again", beat)
}
