package client

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestDamageIsReportedThroughASecondRestart(t *testing.T) {
	for _, labelled := range []bool{true, false} {
		cluster := ingesttest.Start(t)
		cfg := spooled(t, cluster)
		file := spoolFiles(t, cfg.SpoolDir, "*.batch")[1]
		check(t, os.WriteFile(file, nil, 0o600))
		if !labelled { // As 0.4.0 named it.
			check(t, os.Rename(file, file[:strings.LastIndex(file, ".batch-")]+".batch"))
		}
		stopped := time.Now().UnixNano()
		cluster.Inject(func(a attempt) fault {
			if a.Lost > 0 || a.Clock <= stopped { // An attempt of the stopped probe may still be on its way.
				return down(a)
			}
			return fault{}
		})
		r := newRig(t, cluster, cfg)
		eventually(t, "the damage is found", func() bool { return r.fates()[Unknown] == 10 && r.fates()[Saved] == 20 })
		check(t, r.Stop())
		cluster.Inject(nil)
		check(t, newRig(t, cluster, cfg).Close(t.Context()))
		if r.source().Lost < 10 || len(spoolFiles(t, cfg.SpoolDir, "*.damaged")) != 1 {
			t.Errorf("labelled %v: the cluster has %+v", labelled, r.source())
		}
	}
}

func TestADamagedFileLeavesNoSeqMissing(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	check(t, os.WriteFile(spoolFiles(t, cfg.SpoolDir, "*.batch")[1], nil, 0o600))
	check(t, newRig(t, cluster, cfg).Close(t.Context()))
	taken := cluster.State().Taken
	third := taken[slices.IndexFunc(taken, func(a attempt) bool { return a.Seq == 3 })]
	if !slices.ContainsFunc(taken, func(a attempt) bool {
		return a.Source == third.Source && a.Run == third.Run && a.Seq == 2 && a.Lost == 10 && a.WatchingSince == third.WatchingSince
	}) {
		t.Errorf("got %+v", taken)
	}
}

func TestAPartialFileThatCannotBeRemovedIsPassedOver(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	check(t, os.MkdirAll(filepath.Join(cfg.SpoolDir, "0000000000000009-1.batch.partial", "full"), 0o700))
	check(t, newRig(t, cluster, cfg).Close(t.Context()))
	wantExactly(t, cluster, 30)
}

func TestADamagedFileWithNoLabelIsReportedFromItsOwnTime(t *testing.T) {
	cluster, written := ingesttest.Start(t), time.Now().Add(-time.Hour).Truncate(time.Second)
	cfg := spooled(t, cluster)
	labelled := spoolFiles(t, cfg.SpoolDir, "*.batch")[0]
	file := labelled[:strings.LastIndex(labelled, ".batch-")] + ".batch"
	check(t, errors.Join(os.Remove(labelled), os.WriteFile(file, nil, 0o600), os.Chtimes(file, written, written)))
	var since atomic.Int64
	cluster.Inject(func(a attempt) fault {
		if a.Lost > 0 {
			since.Store(a.WatchingSince)
		}
		return fault{}
	})
	check(t, newRig(t, cluster, cfg).Close(t.Context()))
	if got := time.Unix(0, since.Load()); !got.Equal(written.Add(-spooledWithin)) {
		t.Errorf("a file of %v is reported from %v", written, got)
	}
}
