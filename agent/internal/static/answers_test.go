package static

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

// A site is a file with the host pay.example, for a source that is stopped and started.
type site struct {
	*testing.T
	*rig.Recorder
	zone      *zone
	dir, path string
}

func newSite(t *testing.T) site {
	return site{t, rig.NewRecorder(t), startZone(t), t.TempDir(), filepath.Join(t.TempDir(), "machines")}
}

const siteLines = "pay.example payments\n10.0.0.5 db\n10.0.0.6 web\n"

func (s site) save(text string) {
	rig.Check(s, os.WriteFile(s.path+".new", []byte(text), 0o600))
	rig.Check(s, os.Rename(s.path+".new", s.path))
}

// run mends the file, and runs a source until the host has an address. It then calls meanwhile, and stops the source.
func (s site) run(linger time.Duration, address string, meanwhile func()) {
	log := slog.New(slog.DiscardHandler)
	if text, _ := os.ReadFile(s.path); string(text) != siteLines {
		s.save(siteLines)
	}
	s.zone.set("pay.example", address)
	source, err := New(s.path, ResolverAt(s.zone.address), log)
	rig.Check(s, err)
	source.hosts.every, source.hosts.linger = 20*time.Millisecond, linger
	ctx, cancel := context.WithCancel(s.Context())
	began, done := time.Now(), make(chan error)
	go func() {
		done <- source.Run(ctx, ledger.Config{Client: s.Client, Source: "static", Dir: s.dir, Interval: 20 * time.Millisecond, Log: log})
	}()
	rig.Eventually(s, func() error { return rig.Unless(s.Progress().After(began), "no progress is stated") })
	s.await(address)
	meanwhile()
	cancel()
	rig.Check(s, <-done)
}

func (s site) await(address string) {
	rig.Eventually(s, func() error {
		return rig.Unless(s.Owner(address, time.Now()).Service == "payments", "%s has no lease", address)
	})
}

func (s site) want(address string, at time.Time, service string) {
	s.Helper()
	if got := s.Owner(address, at); got.Service != service {
		s.Errorf("%s has %+v, want %s", address, got, service)
	}
}

func TestHostKeepsItsRecentAddressesAcrossARestart(t *testing.T) {
	s := newSite(t)
	s.run(time.Hour, "203.0.113.1", func() {})
	stopped := time.Now()
	s.run(time.Hour, "203.0.113.2", func() {})
	s.want("203.0.113.1", stopped, "payments")
	s.want("203.0.113.2", stopped, api.Unattributed)
	s.want("203.0.113.1", time.Now(), "payments")
}

func TestHostHasNoAddressForAStopThatOutlastsItsAnswers(t *testing.T) {
	s := newSite(t)
	s.run(time.Second, "203.0.113.1", func() {})
	time.Sleep(time.Second)
	expired := time.Now()
	s.run(time.Second, "203.0.113.1", func() {})
	s.want("203.0.113.1", expired, api.Unattributed)
}

func TestStopDuringAMistakeTakesNoWatchedTimeFromAHost(t *testing.T) {
	s := newSite(t)
	var during time.Time
	s.run(2*time.Second, "203.0.113.1", func() {
		rig.Check(t, os.WriteFile(s.path, nil, 0o600))
		during = time.Now()
		s.zone.set("pay.example", "203.0.113.1", "203.0.113.2")
		s.await("203.0.113.2")
	})
	time.Sleep(2 * time.Second) // Its answers expire.
	s.run(2*time.Second, "203.0.113.3", func() {})
	s.want("203.0.113.1", during, "payments")
	s.want("203.0.113.1", time.Now(), api.Unattributed)
}

func TestLineThatIsChangedAndPutBackBesideAMistakeLosesThatTime(t *testing.T) {
	s := newSite(t)
	s.run(time.Hour, "203.0.113.1", func() {
		s.save("10.0.0.300 typo\n10.0.0.5 cache\n")
		during := time.Now()
		for _, address := range []string{"203.0.113.2", "203.0.113.3"} { // A snapshot has then begun since the mistake.
			s.zone.set("pay.example", address)
			s.await(address)
		}
		s.save(siteLines)
		rig.Eventually(t, func() error { return rig.Unless(s.Progress().After(during), "no progress is stated") })
		s.want("10.0.0.5", during, api.Unattributed)
		s.want("10.0.0.6", during, "web")
	})
}

func TestHostThatHasNoAnswerKeepsItsAddressFromRanges(t *testing.T) {
	const address = "203.0.113.1"
	s := newSite(t)
	s.run(time.Second, address, func() {
		s.zone.Clear()
		var down time.Time
		rig.Eventually(t, func() error {
			down = time.Now()
			return rig.Unless(s.Owner(address, down).Service == api.Unattributed, "the answer has not expired")
		})
		s.zone.set("pay.example", address)
		s.await(address)
		if s.want(address, down, api.Unattributed); len(s.Claims("", address, down)) == 0 {
			t.Error("a wider range would get its calls")
		}
	})
}
