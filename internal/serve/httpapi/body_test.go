package httpapi

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestLargeBodiesThatStallKeepNoUsualOneOut(t *testing.T) {
	f, padding := newFixture(t, nil), strings.Repeat(" ", 300_000)
	for seed := range uint64(3) {
		r := rand.New(rand.NewPCG(seed, 0))
		var stalled []*body
		for _, m := range []*room{f.server.flowRoom, f.server.leaseRoom} {
			for i := range 50 {
				b := &body{room: m}
				// Each takes an even part of the largest, so that together they leave nothing.
				if !b.grow(maxBodyBytes>>r.IntN(int(seed)*3/2+1)+freeBytes) && i == 0 {
					t.Fatal("an empty room refuses a large body")
				}
				b.data, stalled = nil, append(stalled, b)
			}
		}
		f.want(200, "saved", "POST /v1/flows", `{"source":"probe"}`+padding)
		f.want(200, "too_late", "POST /v1/leases", gzipped(`{"source":"scheduler"}`+padding[:100_000]), "Content-Encoding", "gzip")
		f.want(200, "saved", "POST /v1/flows", gzipped(`{"source":"probe"}`+strings.Repeat(padding, 10)), "Content-Encoding", "gzip")
		for _, b := range stalled {
			b.release()
		}
	}
	f.wantRoomEmpty()
}

// upload sends a body in parts of the given sizes, each followed by a pause, and returns its refusal.
func upload(m *room, pause time.Duration, parts ...int) *api.Error {
	from, to := io.Pipe()
	r := httptest.NewRequest(http.MethodPost, "/", from)
	r.ContentLength = 0
	for _, size := range parts {
		r.ContentLength += int64(size)
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	defer from.Close()
	sender.Go(func() {
		defer to.Close()
		for _, size := range parts {
			if _, err := to.Write(make([]byte, size)); err != nil {
				return
			}
			if time.Sleep(pause); pause >= m.patience.stall {
				to.CloseWithError(os.ErrDeadlineExceeded)
			}
		}
	})
	b, refusal := m.read(httptest.NewRecorder(), r)
	if refusal == nil {
		defer b.release()
		if int64(len(b.data)) != r.ContentLength {
			return api.Errorf(api.CodeInvalid, "%d of %d bytes were kept", len(b.data), r.ContentLength)
		}
	}
	return refusal
}

func TestUploadsThatStallKeepNoMovingOneOut(t *testing.T) {
	const largest = 5 << 20
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			m, r := newRoom(usualShare<<20, largest, defaultPatience).of(control.CrowdedFlows), rand.New(rand.NewPCG(seed, 0))
			var stallers sync.WaitGroup
			for range 100 {
				size := largest >> r.IntN(int(seed)+1)
				stallers.Go(func() {
					if refusal := upload(m, m.patience.stall, size/2, size/2); refusal == nil || refusal == errNoRoom {
						t.Errorf("seed %d: an upload that stalled got %v", seed, refusal)
					}
				})
				synctest.Wait()
			}
			time.Sleep(time.Second)
			for _, size := range []int{100_000, usualBytes - 1, largest} {
				if refusal := upload(m, 0, size); refusal != nil {
					t.Errorf("seed %d: %d bytes got %v", seed, size, refusal)
				}
			}
			if stallers.Wait(); len(m.idle) > 0 || !m.large.TryAcquire(largest) {
				t.Errorf("seed %d: the room is not given back", seed)
			}
		})
	}
}

func TestUploadsThatComeInBurstsKeepTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		m, bursts := newRoom(2*size+size/4, size, defaultPatience).of(control.CrowdedFlows), slices.Repeat([]int{size / 3}, 3)
		// In its first pause nothing tells it from one that has stalled. If it then goes on, it was crowded out.
		for after, want := range map[time.Duration]*api.Error{700 * time.Millisecond: errNoRoom, 1500 * time.Millisecond: nil} {
			var oldest sync.WaitGroup
			oldest.Go(func() { _ = upload(m, 4*time.Second, bursts...) })
			time.Sleep(time.Millisecond)
			time.AfterFunc(after, func() { _ = upload(m, 0, size) })
			if got := upload(m, 800*time.Millisecond, bursts...); got != want {
				t.Errorf("with another upload after %v, it got %v", after, got)
			}
			oldest.Wait()
		}
	})
}

func TestUploadsThatPauseAllGetInHoweverOftenTheyRetry(t *testing.T) {
	const size, senders = 1 << 18, 60
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			m, pause := newRoom(size<<seed+size/2, size, defaultPatience), time.Duration(2+seed%3)*time.Second
			end := time.Now().Add(2 * senders * pause)
			var all sync.WaitGroup
			for i := range uint64(senders) {
				all.Go(func() {
					for r := rand.New(rand.NewPCG(seed, i)); time.Now().Before(end); {
						if time.Sleep(time.Duration(r.IntN(3e9))); upload(m, pause, size-100, 100) == nil {
							return
						}
					}
					t.Errorf("seed %d: sender %d never got in", seed, i)
				})
			}
			all.Wait()
		})
	}
}

func TestALargeBodyOfUnknownLengthHoldsAtMostTwiceItsSize(t *testing.T) {
	for _, size := range []int{usualBytes, 5 << 20, 9 << 20, maxBodyBytes} {
		b := &body{room: newRoom(flowRoomBytes, maxBodyBytes, defaultPatience)}
		if refusal := b.fill(strings.NewReader(strings.Repeat(" ", size)), maxBodyBytes); refusal != nil || b.held > int64(2*size) {
			t.Errorf("%d bytes hold %d: %v", size, b.held, refusal)
		}
	}
}
