package region

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/control"
)

func TestAStaleNodeCountsOnlyIfItsClusterWasTheLastToWork(t *testing.T) {
	p := &peer{config: control.Peer{ClusterID: "old"}}
	for i, step := range []struct {
		cluster       string
		stale, counts bool
	}{{"restored", true, false}, {"old", true, true}, {"restored", false, true}, {"old", true, false}, {"restored", true, true}} {
		if err := p.hear(Heartbeat{ClusterID: step.cluster, Stale: step.stale}); (err == nil) != step.counts {
			t.Errorf("step %d, %+v: %v", i, step, err)
		}
	}
}

func TestNoPeerIsAskedBeforeItsOwnPeersAreKnown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(Pack(Heartbeat{Peers: []string{"north"}}))
	}))
	defer server.Close()
	p := &peer{config: control.Peer{Name: "west", At: []string{server.Listener.Addr().String()}}, traffic: &Traffic{}}
	link, err := newLink("east", &p.config)
	if err != nil {
		t.Fatal(err)
	}
	p.link, p.beats = link, link.apart()
	p.start(t.Context())
	if last, err := p.heartbeat(); err == nil && len(last.Peers) == 0 {
		t.Error("west may be asked, and nothing is known of north")
	}
}

func TestACallGoesToTwoBusyNodesAtMost(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusTooManyRequests)
		_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(api.CodeOverloaded, "no")})
	}))
	defer server.Close()
	p := &peer{link: &link{scheme: "http", client: server.Client()}}
	for range 5 {
		p.endpoints = append(p.endpoints, &endpoint{at: server.Listener.Addr().String()})
	}
	if err := p.call(t.Context(), 0, SharePath, Heartbeat{}, &Heartbeat{}, nil, new(atomic.Int64)); api.CodeOf(err) != api.CodeOverloaded || asked.Load() != busyNodes {
		t.Errorf("%d nodes were asked, and gave %v", asked.Load(), err)
	}
}

// A delayedRegion answers each request after the time that delay gives for it.
type delayedRegion struct {
	delay     func(r *http.Request) time.Duration
	cancelled atomic.Int32
}

func (d *delayedRegion) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(d.delay(r)):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(Pack(Heartbeat{})))}, nil
	case <-r.Context().Done():
		if r.URL.Path == SharePath {
			d.cancelled.Add(1)
		}
		return nil, r.Context().Err()
	}
}

// withRegion runs a story in simulated time, from a moment when a region of some nodes has long been well.
func withRegion(t *testing.T, nodes []string, delay func(r *http.Request, since time.Duration) time.Duration, story func(t *testing.T, ask func() error, d *delayedRegion)) {
	t.Helper()
	if err := decodeReply(Pack(Heartbeat{}), &Heartbeat{}); err != nil { // The codecs are shared, so they must be made in real time.
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		start := time.Now().Add(10*time.Second + time.Millisecond)
		d := &delayedRegion{delay: func(r *http.Request) time.Duration {
			if since := time.Since(start); since >= 0 {
				return delay(r, since)
			}
			return 0
		}}
		l := &link{scheme: "http", client: &http.Client{Transport: d}}
		p := &peer{config: control.Peer{At: nodes}, link: l, beats: l, traffic: &Traffic{}}
		p.start(t.Context())
		time.Sleep(time.Until(start))
		story(t, func() error {
			return p.call(t.Context(), 0, SharePath, Heartbeat{}, &Heartbeat{}, func() bool { return false }, &p.traffic.Questions)
		}, d)
	})
}

func TestLateHeartbeatsCostNothingWhileOtherRepliesCome(t *testing.T) {
	withRegion(t, []string{"a"}, func(r *http.Request, _ time.Duration) time.Duration {
		if r.URL.Path == HeartbeatPath {
			return time.Hour
		}
		return 300 * time.Millisecond
	}, func(t *testing.T, ask func() error, _ *delayedRegion) {
		time.Sleep(1600 * time.Millisecond) // A heartbeat is 600 ms late.
		for i := range 30 {
			if err := ask(); err != nil {
				t.Fatalf("question %d: %v", i, err)
			}
		}
	})
}

func TestASlowAnswerIsWaitedForThoughSomeHeartbeatsAreLost(t *testing.T) {
	var beats atomic.Int32
	withRegion(t, []string{"a"}, func(r *http.Request, _ time.Duration) time.Duration {
		if r.URL.Path == SharePath {
			return 5 * time.Second
		} else if beats.Add(1)%2 == 0 {
			return time.Hour
		}
		return 135 * time.Millisecond
	}, func(t *testing.T, ask func() error, _ *delayedRegion) {
		if err := ask(); err != nil {
			t.Error(err)
		}
	})
}

func TestAQuestionWaitsUnderHalfASecondForARegionThatHasStopped(t *testing.T) {
	const pause = 1500 * time.Millisecond
	for before := time.Duration(0); before < time.Second; before += 70 * time.Millisecond {
		withRegion(t, []string{"a", "b", "c"}, func(_ *http.Request, since time.Duration) time.Duration { return pause - since }, func(t *testing.T, ask func() error, d *delayedRegion) {
			time.Sleep(before)
			asked := time.Now()
			if first, second := ask(), ask(); first == nil || second == nil || time.Since(asked) >= 500*time.Millisecond {
				t.Errorf("%v into the pause, two rounds give %v and %v in %v", before, first, second, time.Since(asked))
			}
			time.Sleep(pause - before - time.Since(asked) + time.Millisecond)
			if err := ask(); err != nil || d.cancelled.Load() > 0 {
				t.Errorf("after the pause a question gives %v, and %d have lost their connections", err, d.cancelled.Load())
			}
		})
	}
}

func TestTheAskersOwnStallIsNoSilence(t *testing.T) {
	for stalled, want := range map[time.Duration]error{0: errSilent, time.Second: nil} {
		e := &endpoint{waitingSince: time.Now().Add(-patience)}
		if e.review(stalled); !errors.Is(e.problem(), want) {
			t.Errorf("after a stall of %v: %v", stalled, e.problem())
		}
	}
}
