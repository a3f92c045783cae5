package node_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/wire"
)

// fullDisks has open windows from began on, which the probe "behind" holds. The probe "ahead" has sent half an hour more.
type fullDisks struct {
	*jobs
	began time.Time
}

// Ingest refuses at 8 files of the log, and the reserve is 4.
const shortFiles, exhaustedFiles = 7, 3

func newFullDisks(t *testing.T, leasesFor time.Duration) *fullDisks {
	f := &fullDisks{jobs: newJobsOn(t, 1, 8<<20)}
	f.began = f.Now().Add(-time.Hour).Truncate(time.Minute)
	f.leases(f.began.Add(leasesFor))
	f.until(f.batch("behind", 1, 0))
	f.until(f.batch("ahead", 1, 30*time.Minute))
	f.Run(10 * time.Second)
	return f
}

func (f *fullDisks) leases(complete time.Time) {
	f.until(func(n *node.Node, done func(bool)) {
		n.SubmitLeases(api.LeaseRequest{Source: "leases", CompleteBefore: complete}, func(_ api.LeaseResponse, refusal *api.Error) { done(refusal == nil) })
	})
}

func (f *fullDisks) leave(files int64) {
	for _, m := range f.members {
		m.Disk.SetCapacity(m.Disk.Used() + files*f.segmentBytes)
	}
	f.Run(5 * time.Second)
}

// batch is done well only if its flow counts.
func (f *fullDisks) batch(source string, seq uint64, after time.Duration) func(*node.Node, func(bool)) {
	at, end := f.began.Add(after), netip.MustParseAddrPort("10.9.9.9:80")
	req := api.FlowRequest{Source: source, Run: "1", Seq: seq, CompleteBefore: at, Flows: []api.Flow{{Time: at, Src: end, Dst: end}}}
	return func(n *node.Node, done func(bool)) {
		n.Ingest(new(wire.Encoder).AppendRequest(nil, &req), func(r wire.Reply) { done(r.Err == nil && r.Status == api.Saved) })
	}
}

func (f *fullDisks) takes(batch func(*node.Node, func(bool))) (taken bool) {
	batch(f.members[0].node, func(ok bool) { taken = ok })
	f.Run(2 * time.Second)
	return taken
}

func (f *fullDisks) retire(kind api.SourceKind, name string) {
	f.until(func(n *node.Node, done func(bool)) {
		n.ChangeSource(api.SourceChange{Kind: kind, Name: name, Action: api.Retire}, func(refusal *api.Error) { done(refusal == nil) })
	})
}

func TestAFullDiskTakesOnlyWhatOpenWindowsWaitFor(t *testing.T) {
	f := newFullDisks(t, time.Hour)
	f.leave(shortFiles)
	if f.takes(f.batch("ahead", 2, 31*time.Minute)) {
		t.Error("a batch that only opens more windows was taken")
	}
	if !f.takes(f.batch("behind", 2, time.Minute)) {
		t.Error("a batch that windows wait for was refused")
	}
	if f.leave(exhaustedFiles); f.takes(f.batch("behind", 3, 2*time.Minute)) {
		t.Error("a batch was given the reserve")
	}
}

func TestFullDisksCloseTheWindowsThatNoRefusedSenderNeeds(t *testing.T) {
	f := newFullDisks(t, time.Hour)
	f.leave(exhaustedFiles)
	stranger := f.batch("stranger", 1, 10*time.Minute)
	retry := func(d time.Duration) {
		for range d / (20 * time.Second) {
			if f.leases(f.Now()); f.takes(stranger) {
				t.Fatal("a full disk takes flows")
			}
			f.Run(18 * time.Second)
		}
	}
	retry(time.Minute)
	f.retire(api.FlowSource, "behind")
	retry(time.Minute)
	for _, m := range f.members { // New leaders have yet to hear the stranger.
		m.Kill()
		f.boot(m)
	}
	f.Run(15 * time.Second)
	retry(2 * time.Minute)
	if final := f.members[0].node.View().FinalBefore; final != hop.At(f.began.Add(10*time.Minute)) {
		t.Fatalf("windows are final for %v", final.UTC().Sub(f.began))
	}
	for _, m := range f.members {
		m.Disk.SetCapacity(0)
	}
	f.until(stranger)
}

func TestRetiringTheOnlyLeaseSourceSettlesOnceDisksAreFull(t *testing.T) {
	for _, files := range []int64{shortFiles, exhaustedFiles} {
		f := newFullDisks(t, -time.Minute)
		f.retire(api.LeaseSource, "leases")
		settled := func() hop.Time { f.Run(time.Minute); return f.members[0].node.View().SettledBefore }
		if settled() > hop.At(f.began) {
			t.Fatal("a cluster with room does not wait for another source")
		}
		if f.leave(files); settled() != hop.At(f.began.Add(30*time.Minute+hop.WindowLength)) {
			t.Fatalf("with %d files left, not just the stored flows have settled", files)
		}
	}
}
