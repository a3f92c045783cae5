package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

const testSegmentBytes = 16 * platform.BlockBytes

// A rig is a log on a simulated node.
type rig struct {
	*testing.T
	world   *sim.World
	node    *sim.Node
	options Options
	log     *Log
	found   *Recovered
}

func newRig(t *testing.T, seed uint64) *rig {
	w := sim.NewWorld(seed)
	r := &rig{T: t, world: w, node: w.Node("a"), options: Options{Dir: "wal", SegmentBytes: testSegmentBytes}}
	r.restart()
	return r
}

func (r *rig) open() (err error) {
	r.node.Kill()
	env, _ := r.node.Boot()
	r.log, r.found, err = Open(env, r.options)
	return err
}

func (r *rig) restart() {
	r.Helper()
	r.node.Crash()
	if err := r.open(); err != nil {
		r.Fatal(err)
	}
}

func record(index uint64, size int) Record {
	return Record{Label{Group: 7, Type: 1, Index: index, Term: 3}, bytes.Repeat([]byte{byte(index) | 1}, size)}
}

// start appends a record, and returns where its location will be put.
func (r *rig) start(rec Record, values ...Value) *Location {
	at := new(Location)
	r.log.Append([]Record{rec}, values, func(_ Mark, l []Location) { *at = l[0] })
	return at
}

func (r *rig) save(rec Record, values ...Value) Location {
	r.Helper()
	at := r.start(rec, values...)
	if !r.world.RunUntil(time.Second, func() bool { return at.Segment != 0 }) {
		r.Fatalf("record %d was not saved; failure: %v", rec.Index, r.node.Failure())
	}
	return *at
}

// fill saves n records, a block each, with indexes from 0.
func (r *rig) fill(n int) (at []Location) {
	for i := range n {
		at = append(at, r.save(record(uint64(i), 100)))
	}
	return at
}

func (r *rig) corrupt(s Segment, offset uint32) {
	if !r.node.Disk.Corrupt(segmentName("wal", s), uint64(offset)) {
		r.Fatalf("segment %d does not exist", s)
	}
}

func wantError(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func TestAppendsThatWaitTogetherShareOneSync(t *testing.T) {
	r := newRig(t, 1)
	var marks []Mark
	for i := range 5 {
		r.log.Append([]Record{record(uint64(i), 10)}, nil, func(m Mark, _ []Location) { marks = append(marks, m) })
	}
	r.world.Run(time.Second)
	r.log.Append(nil, nil, func(m Mark, _ []Location) { marks = append(marks, m) })
	r.world.Run(time.Second)
	if stats := r.log.Stats(); !slices.Equal(marks, []Mark{1, 1, 1, 1, 1, 1}) || stats.Syncs != 1 {
		t.Fatalf("marks %v after %d syncs, want six of mark 1 after one", marks, stats.Syncs)
	}
}

func TestPaceLimitsSyncs(t *testing.T) {
	r := newRig(t, 1)
	r.options.Pace = 10 * time.Millisecond
	r.restart()
	for i := range 100 {
		r.start(record(uint64(i), 10))
		r.world.Run(time.Millisecond)
	}
	r.world.Run(time.Second)
	if stats := r.log.Stats(); stats.Syncs > 11 || stats.QueuedBytes != 0 {
		t.Fatalf("100 ms of appends left %+v", stats)
	}
}

func TestPaceAllowsABurstAfterARest(t *testing.T) {
	r := newRig(t, 1)
	r.options.Pace = time.Second
	r.restart()
	r.world.Run(time.Minute)
	for i := range 2 * paceBurst {
		r.start(record(uint64(i), 10))
		r.world.Run(100 * time.Millisecond)
	}
	if stats := r.log.Stats(); stats.Syncs != paceBurst {
		t.Fatalf("appends within one pace left %+v, want %d syncs", stats, paceBurst)
	}
}

func TestValuesOutliveTheirSegments(t *testing.T) {
	r := newRig(t, 1)
	first := r.save(record(0, 100), Value{"vote", []byte("b")}, Value{"gone", []byte("x")})
	r.log.SetLazily("mark", []byte("9"))
	r.save(record(1, 100), Value{Key: "gone"})
	r.fill(50)
	r.log.DeleteBefore(1000)
	r.world.Run(time.Second)
	_, err := r.log.Read(first, nil)
	wantError(t, err, ErrDeleted)
	r.restart()
	if got := fmt.Sprintf("%s", r.found.Values); got != "map[mark:9 vote:b]" || r.found.Mark != 52 || len(r.found.Records) != 4 {
		t.Fatalf("recovered %s, mark %d and %d records", got, r.found.Mark, len(r.found.Records))
	}
}

func TestDamageBeforeTheTailIsNotTakenForATornWrite(t *testing.T) {
	for name, damage := range map[string]func(*rig, []Location){
		"a payload in the last segment": func(r *rig, at []Location) { r.corrupt(4, at[50].Offset) },
		"a header in the last segment":  func(r *rig, _ []Location) { r.corrupt(4, platform.BlockBytes+5) },
		"the last segment's head":       func(r *rig, _ []Location) { r.corrupt(4, headerBytes+20) },
		"an older segment's head":       func(r *rig, _ []Location) { r.corrupt(2, headerBytes+20) },
		"a missing segment":             func(r *rig, _ []Location) { _ = r.node.Disk.Remove(segmentName("wal", 2)) },
		"an emptied segment":            func(r *rig, _ []Location) { _, _ = r.node.Disk.Create(segmentName("wal", 3)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			damage(r, r.fill(53))
			files := r.node.Disk.Files()
			wantError(t, r.open(), ErrCorrupt)
			if after := r.node.Disk.Files(); !slices.Equal(after, files) {
				t.Fatalf("files changed from %v to %v", files, after)
			}
		})
	}
}

func TestDamageToTheLastBatchLowersTheMark(t *testing.T) {
	r := newRig(t, 1)
	r.corrupt(1, r.fill(3)[2].Offset)
	r.restart()
	if r.found.Mark != 2 || len(r.found.Records) != 2 {
		t.Fatalf("recovered %+v, want two batches", r.found)
	}
}

func TestDamageToAnOldRecordIsFoundWhenItIsRead(t *testing.T) {
	r := newRig(t, 1)
	at := r.fill(40)
	r.corrupt(at[5].Segment, at[5].Offset+50)
	r.restart()
	_, err := r.log.Read(at[5], nil)
	wantError(t, err, ErrCorrupt)
	if data, err := r.log.Read(at[6], nil); err != nil || !bytes.Equal(data, record(6, 100).Data) {
		t.Fatalf("its neighbour reads as %v, %v", data, err)
	}
}

func TestNewerFormatIsRefusedAndNotCalledDamage(t *testing.T) {
	r := newRig(t, 1)
	r.fill(1)
	b := make([]byte, headerBytes)
	header{segment: 1, mark: 1}.put(b)
	b[len(magic)] = version + 1
	le.PutUint32(b[headerBytes-4:], platform.Checksum(0, b[:headerBytes-4]))
	f, _ := r.node.Disk.Open(segmentName("wal", 1))
	_, _ = f.WriteAt(b, 0)
	if err := r.open(); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "version 2") {
		t.Fatalf("got %v, want a refusal that names the version", err)
	}
}

func TestFailedSyncStopsTheNodeAndTheRestartRewritesTheBatch(t *testing.T) {
	r := newRig(t, 1)
	r.fill(2)
	broken := errors.New("input/output error")
	r.node.Disk.FailSyncs(broken)
	at := r.start(record(2, 100))
	r.world.Run(time.Second)
	wantError(t, r.node.Failure(), broken)
	if at.Segment != 0 {
		t.Fatal("the append was answered")
	}
	r.node.Disk.FailSyncs(nil)
	if err := r.open(); err != nil || r.found.Mark != 3 { // It reads batch 3 from the cache.
		t.Fatalf("recovered %+v, %v", r.found, err)
	}
	r.restart()
	if r.found.Mark != 3 {
		t.Fatalf("the mark fell to %d in a power cut", r.found.Mark)
	}
}

func TestFullDiskIsPressureThenAWaitButNeverAFailure(t *testing.T) {
	r := newRig(t, 1)
	r.fill(1)
	r.node.Disk.SetCapacity(r.node.Disk.Used())
	r.world.Run(time.Second)
	wantError(t, r.log.Pressure(), ErrDiskFull)
	r.fill(31)
	r.restart()
	wantError(t, r.log.Pressure(), ErrDiskFull)
	r.fill(16) // The last of the reserve.
	at := r.start(record(99, 100))
	r.world.Run(time.Minute)
	if at.Segment != 0 || !r.node.Up() {
		t.Fatalf("with no room: saved at %+v, failure %v", at, r.node.Failure())
	}
	r.log.DeleteBefore(2)
	r.world.Run(time.Second)
	if at.Segment != 4 {
		t.Fatalf("after a deletion made room: saved at %+v", at)
	}
	r.node.Disk.SetCapacity(0)
	r.world.Run(time.Second)
	wantError(t, r.log.Pressure(), nil)
}

func TestSpareLeftEmptyByACrashDoesNotHideTheRealReserve(t *testing.T) {
	for _, empty := range []string{"wal/1.spare", "wal/2.spare"} {
		r := newRig(t, 1)
		_, _ = r.node.Disk.Create(empty)
		r.node.Disk.SetCapacity(r.node.Disk.Used())
		wantError(t, r.open(), nil)
		r.fill(16)
	}
}

func TestBacklogIsPressureUntilItIsWritten(t *testing.T) {
	r := newRig(t, 1)
	big := record(1, 1<<20)
	for range behindBytes>>20 + 1 {
		r.start(big)
	}
	wantError(t, r.log.Pressure(), ErrBehind)
	if !r.world.RunUntil(time.Second, func() bool { return r.log.Pressure() == nil }) {
		t.Fatal("the pressure stayed")
	}
}

func FuzzScan(f *testing.F) {
	f.Add((&table{records: []Stored{{}}, values: []Value{{"k", []byte("v")}}}).append(nil), uint32(200))
	f.Add([]byte{255, 255, 255, 255}, uint32(1<<31))
	f.Fuzz(func(t *testing.T, tableBytes []byte, end uint32) {
		// The checksums are made right, or no input would get past them.
		image := make([]byte, platform.WholeBlocks(int64(headerBytes+len(tableBytes))))
		copy(image[headerBytes:], tableBytes)
		header{segment: 1, mark: 1, tableEnd: uint32(headerBytes + len(tableBytes)), end: end, tableSum: platform.Checksum(0, tableBytes)}.put(image)
		found, err := scan(image, 1)
		if err == nil && len(found.tables) > 0 && !bytes.Equal(found.tables[0].append(nil), tableBytes) {
			t.Fatalf("table %x was read as %+v", tableBytes, found.tables[0])
		}
	})
}
