package client

import (
	"os"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestAProbeSendsAndStopsWhileItsDiskHangs(t *testing.T) {
	cluster, thaw := ingesttest.Start(t), make(chan struct{})
	cluster.Inject(down)
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 10, BatchDelay: time.Hour}
	r := newRig(t, cluster, cfg)
	r.add(0, 20)
	spool := r.outbox.spool
	spool.writes.patience = 10 * time.Millisecond
	spool.sync = func(*os.File) error {
		<-thaw
		return nil
	}
	r.add(20, 50)
	cluster.Inject(nil)
	check(t, r.Close(t.Context()))
	wantExactly(t, cluster, 50)
	if _, _, err := openSpool(cfg.SpoolDir, nil); err == nil {
		t.Error("the spool was given up with a write under way")
	}

	close(thaw)
	eventually(t, "the spool is unlocked", func() bool { return !spool.lock.Locked() })
	if left := spoolFiles(t, cfg.SpoolDir, "*.batch*"); len(left) > 0 {
		t.Errorf("%q are left", left)
	}
}
