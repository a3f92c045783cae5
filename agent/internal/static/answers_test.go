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
)

func TestHostKeepsItsRecentAddressesAcrossARestart(t *testing.T) {
	z, r, dir, log := startZone(t), rig.NewRecorder(t), t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(t.TempDir(), "machines")
	rig.Check(t, os.WriteFile(path, []byte("pay.example payments\n"), 0o600))
	for _, address := range []string{"203.0.113.1", "203.0.113.2"} {
		z.set("pay.example", address)
		s, err := New(path, ResolverAt(z.address), log)
		rig.Check(t, err)
		s.hosts.linger = time.Hour
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() {
			done <- s.Run(ctx, ledger.Config{Client: r.Client, Source: "static", Dir: dir, Interval: 20 * time.Millisecond, Log: log})
		}()
		rig.Eventually(t, func() error {
			return rig.Unless(r.Owner(address, time.Now()).Service == "payments", "%s has no lease", address)
		})
		cancel()
		rig.Check(t, <-done)
	}
	if got := r.Owner("203.0.113.1", time.Now()); got.Service != "payments" {
		t.Errorf("the earlier address has %+v", got)
	}
}
