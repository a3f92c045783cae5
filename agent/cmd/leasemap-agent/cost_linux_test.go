package main

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// BenchmarkPacket times one connection's datagrams through a router, with a probe and without,
// in alternating rounds. A write returns once the kernel has carried its packet all the way.
func BenchmarkPacket(b *testing.B) {
	const round = 20_000
	var (
		sends [2]func()
		spent [2]time.Duration
	)
	for i := range sends {
		router := rig.NewRouter(b)
		router.Guest("10.0.0.9").Nft(dropAll)
		if i == 1 {
			startProbed(b, router)
		}
		sends[i] = router.Guest("10.0.0.7").Flood("10.0.0.9", 1)
	}
	for b.Loop() {
		for i, send := range sends {
			began := time.Now()
			for range round {
				send()
			}
			spent[i] += time.Since(began)
		}
	}
	b.ReportMetric(float64(spent[0])/float64(b.N*round), "ns/packet-without")
	b.ReportMetric(float64(spent[1])/float64(b.N*round), "ns/packet-with")
}

// BenchmarkAttempts makes TCP attempts on a closed port for 20 s, at rates up to more than a probe can take.
func BenchmarkAttempts(b *testing.B) {
	for _, rate := range []int{0, 1_000, 10_000, 50_000, 400_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			const seconds, senders = 20, 8
			router := rig.NewRouter(b)
			router.Guest("10.0.0.9")
			var callers []*rig.Machine
			for i := range senders {
				callers = append(callers, router.Guest(fmt.Sprint("10.0.0.", 10+i)))
			}
			cluster, probe := startProbed(b, router)
			began, cpu := time.Now(), probe.CPUTime(b)
			var all sync.WaitGroup
			for _, caller := range callers {
				all.Go(func() {
					if err := netns.Do(caller.Path, func() error { return attempt(rate/senders, seconds) }); err != nil {
						b.Error(err)
					}
				})
			}
			time.Sleep(seconds * time.Second)
			all.Wait()
			took, cpu := time.Since(began), probe.CPUTime(b)-cpu
			answer, made := finalWithNoLeases(b, cluster, began), int64(rate*seconds)
			if answer.Flows > made || answer.Flows < made && !hasNotice(answer) {
				b.Errorf("got %d flows, of %d", answer.Flows, made)
			}
			b.ReportMetric(float64(made)/took.Seconds(), "made/s")
			b.ReportMetric(float64(answer.Flows)/took.Seconds(), "reported/s")
			b.ReportMetric(cpu.Seconds()/took.Seconds(), "cores")
			b.ReportMetric(float64(peakMiB(b, probe)), "peak-MiB")
		})
	}
}

func attempt(rate, seconds int) error {
	began := time.Now()
	for i := range rate * seconds {
		if i%25 == 0 {
			time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(rate))))
		}
		socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		err = unix.Connect(socket, &unix.SockaddrInet4{Addr: [4]byte{10, 0, 0, 9}, Port: 81})
		unix.Close(socket)
		if !errors.Is(err, unix.EINPROGRESS) {
			return err
		}
	}
	return nil
}
