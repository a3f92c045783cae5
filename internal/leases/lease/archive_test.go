package lease

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// churn gives the pod a new tenant, and the gateway a new route, every 3 minutes.
func (s *scenario) churn(rounds int, retention int) {
	for range rounds {
		now := int(s.fixed/second) + 180
		s.send(acquired(now-1, pod, fmt.Sprint("job-", now-1)), routed(now, "gw", 80, someServices[now/180%2]))
		s.Expire(sec(now - retention))
		s.archive(now)
	}
}

func TestMemoryAndFilesStayFlatPastRetention(t *testing.T) {
	slowtest.SkipIfShort(t)
	const day = 86400
	s := newScenario(t)
	s.churn(4*day/180, day)
	_, listed := s.Snapshot()
	if _, events, _ := s.Size(); events != 1 || len(s.routes.records) > (day+int(forgetGrace.Seconds()))/180+10 || len(listed) > 4+2*mergeWidth || len(s.disk.Files()) != len(listed) {
		t.Errorf("%d events and %d routes in memory; %d files listed of %d", events, len(s.routes.records), len(listed), len(s.disk.Files()))
	}
	addr := shared(pod)
	if h, err := s.Holder(addr, sec(3*day)); err != nil || h.Workload != fmt.Sprint("job-", 3*day-1) {
		t.Errorf("at the start of retention: %+v, %v", h, err)
	}
	if h, err := s.Holder(addr, sec(day)); err != nil || h.Reason != Forgotten {
		t.Errorf("long before retention: %+v, %v", h, err)
	}
	if backend, _ := s.Routes(sec(3*day).Window()).backend(2, 80); s.Name(backend) != "a" {
		t.Errorf("at the start of retention the route goes to %s", s.Name(backend))
	}
}

func TestAddressThatSpansBlocksIsFoundWhole(t *testing.T) {
	s := newScenario(t)
	var events []api.Event
	for i := range 9000 {
		events = append(events, acquired(1+i/3, fmt.Sprint("10.0.0.", i%3), fmt.Sprintf("job-%060d", i)))
	}
	s.send(events...)
	s.archive(4000)
	s.wantVerdicts(s.send(events...))
	if holders, err := s.Holders(shared("10.0.0.1"), sec(1), hop.Forever); err != nil || len(holders) != 3000 {
		t.Errorf("got %d holders, %v; want 3000", len(holders), err)
	}
}

func TestEveryFlippedBitOfAFileIsNoticed(t *testing.T) {
	s := newScenario(t)
	s.churn(2, 1e6)
	whole, name := s.disk.Clone(), s.disk.Files()[0]
	for offset := range uint64(whole.Used()) {
		s.disk = whole.Clone()
		s.disk.Corrupt(name, offset)
		s.restart()
		if _, err := s.prepare(acquired(179, pod, "job-179")); err == nil || len(s.Repairs()) != 1 {
			t.Fatalf("byte %d: got error %v and %d repairs", offset, err, len(s.Repairs()))
		}
	}
}

func TestFileOfAnotherVersionIsRefusedByName(t *testing.T) {
	var file bytes.Buffer
	s := newScenario(t)
	s.must(encodeFile(&file, cutRange{1, 1}, func(func(record, error) bool) {}))
	file.Bytes()[file.Len()-1] = 9
	if _, err := decodeIndex(bytes.NewReader(file.Bytes()), int64(file.Len()), cutRange{1, 1}); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("got %v", err)
	}
}

func TestDamagedFileIsMendedByTheOneThatAPeerMergedItInto(t *testing.T) {
	s, peer := newScenario(t), newScenario(t)
	peer.churn(mergeWidth+1, 1e6)
	s.churn(mergeWidth, 1e6)
	s.disk.Corrupt(s.disk.Files()[3], 5)
	s.send(acquired(int(peer.fixed/second)-1, pod, fmt.Sprint("job-", int(peer.fixed/second)-1)))
	s.Archive(peer.fixed, s.at)
	s.chore()
	if err := s.NextWrite().Run(); err == nil || s.NextWrite() != nil {
		t.Fatalf("merging a damaged file gave %v", err)
	}

	choices := s.Repairs()[0]
	_, has := peer.Snapshot()
	if len(choices) != 2 || slices.Contains(has, choices[0].File()) || !slices.Contains(has, choices[1].File()) {
		t.Fatalf("the peer has %v", has)
	}
	s.disk = peer.disk.Clone()
	s.fs = s.disk
	s.must(choices[1].Run())
	choices[1].Finish()
	got, err := s.Holders(shared(pod), 0, hop.Forever)
	want, _ := peer.Holders(shared(pod), 0, hop.Forever)
	if err != nil || !slices.Equal(got, want) || len(s.Repairs()) > 0 {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestSnapshotIsOfTheMomentThatItWasTaken(t *testing.T) {
	s := newScenario(t)
	s.churn(3, 1e6)
	want := s.snapshot()
	write, _ := s.Snapshot()
	s.send(acquired(0, "10.0.0.8", "job-0"))
	s.churn(20, 100)
	var got bytes.Buffer
	if s.must(write(&got)); !bytes.Equal(got.Bytes(), want) {
		t.Error("later events leaked into the snapshot")
	}
}

func FuzzRestore(f *testing.F) {
	s := newScenario(f)
	s.churn(2, 1e6)
	s.send(released(5, "2001:db8::1", "web-1"))
	s.Archive(sec(1000), s.at)
	f.Add(s.snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newScenario(t)
		if s.Restore(bytes.NewReader(data)) != nil {
			return
		}
		for _, c := range s.Changes(nil, 0, ^Position(0)) {
			_, _ = s.Holder(c.Address, 0)
		}
		s.Routes(20)
		s.Repairs()
		first := s.snapshot()
		if s.restart(); !bytes.Equal(first, s.snapshot()) {
			t.Error("the snapshot changed on a second round trip")
		}
	})
}

func FuzzArchiveFile(f *testing.F) {
	s := newScenario(f)
	var file bytes.Buffer
	sample := record{fact: fact{time: 1, from: 2, party: 4, source: 1, flags: harmless}, workload: []byte("cart-1"), details: packLabels(workloadLabels{"a", "b", "", ""})}
	segment := &segment{segmentInfo: segmentInfo{cutRange{1, 1}, sec(9), sample.append(nil), nil}}
	s.must(encodeFile(&file, segment.cutRange, s.records(segment, nil)))
	f.Add(file.Bytes())
	f.Add(segment.Packed)
	var fields columns
	fields.add(sample, record{})
	plain, err := decompressor().DecodeAll(fields.compress(nil), nil)
	s.must(err)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, _, err := parseRecord(data); err == nil {
			if again, _, err := parseRecord(r.append(nil)); err != nil || again.fact != r.fact || again.compare(r) != 0 {
				t.Errorf("%+v came back as %+v, %v", r, again, err)
			}
		}
		_, _ = unpackColumns(data, fileVersion-1)
		_, _ = unpackColumns(data, fileVersion)
		_, _ = decoded(data)
	})
}
