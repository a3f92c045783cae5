package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

func ofGroup(group uint32, index uint64, size int) Record {
	r := record(index, size)
	r.Group = group
	return r
}

// pinned has records of group 1 in segments 1 and 4, and of group 2 in all. Group 2 needs only the last.
func pinned(t *testing.T) (r *rig, kept []Location, dropped Location) {
	r = newRig(t, 1)
	for i := uint64(0); r.log.Stats().Last < 9; i++ {
		at := r.save(ofGroup(2, i, 100))
		if (at.Segment == 1 && len(kept) == 0) || (at.Segment == 4 && len(kept) == 1) {
			kept = append(kept, r.save(ofGroup(1, uint64(len(kept)), 100)))
		} else if at.Segment == 5 {
			dropped = at
		}
	}
	r.log.Free(map[uint32]Segment{1: 1, 2: 9})
	r.world.Run(time.Second)
	return r, kept, dropped
}

func TestSegmentsAreFreedBehindOneThatIsNeeded(t *testing.T) {
	r, kept, dropped := pinned(t)
	for range 2 {
		if size := r.log.Stats().DiskBytes; size > 3*testSegmentBytes+testSegmentBytes/4 {
			t.Errorf("the log has %d bytes", size)
		}
		for _, at := range kept {
			_, err := r.log.Read(at, nil)
			wantError(t, err, nil)
		}
		_, err := r.log.Read(dropped, nil)
		wantError(t, err, ErrDeleted)
		wantError(t, r.log.CheckHead(5), nil)
		wantError(t, r.log.CheckHead(6), ErrDeleted)
		r.restart()
	}
	var got []string
	for _, s := range r.found.Records {
		got = append(got, fmt.Sprint(s.Group, "@", s.Segment))
	}
	if want := []string{"1@1", "1@4", "2@9"}; !slices.Equal(got, want) || len(r.found.Values) > 0 {
		t.Errorf("recovered %q and %v, want %q", got, r.found.Values, want)
	}
}

func TestASegmentThatWasNotFreedIsMissed(t *testing.T) {
	for _, lost := range []Segment{2, 4, 5} {
		r, _, _ := pinned(t)
		wantError(t, r.log.env.FS().Remove(segmentName("wal", lost)), nil)
		wantError(t, r.open(), ErrCorrupt)
	}
}

// A sharedLog has three groups, each of which lets go of its older records now and then.
type sharedLog struct {
	*rig
	saved   []Stored
	from    map[uint32]Segment
	next    uint64
	lasting []uint32
}

func (h *sharedLog) work() {
	w := h.world
	h.node.Disk.CrashAfter(w.Rand.IntN(200))
	for range 60 {
		h.next++
		rec := ofGroup(uint32(min(2, w.Rand.IntN(30))), h.next, []int{30, 9000, 30000}[w.Rand.IntN(3)])
		h.log.Append([]Record{rec}, nil, func(_ Mark, at []Location) { h.saved = append(h.saved, Stored{rec.Label, at[0]}) })
		if n := len(h.saved); n > 0 && w.Chance(0.3) {
			h.from[2] = h.saved[n-1].Segment
			if group := uint32(w.Rand.IntN(30)); group < 2 {
				h.from[group] = max(h.from[group], h.saved[w.Rand.IntN(n)].Segment)
			}
			h.log.Shrink(w.Chance(0.5), h.lasting...)
			h.log.Free(map[uint32]Segment{0: h.from[0], 1: h.from[1], 2: h.from[2]})
			h.log.DeleteBefore(min(h.from[0], h.from[1], h.from[2]))
		}
		w.Run(w.Between(0, 2*time.Millisecond))
	}
}

// check requires of each group that what is recovered is the end of what it saved, with all that it needs.
func (h *sharedLog) check() error {
	var seen [3]bool
	for _, s := range h.saved {
		found := slices.Contains(h.found.Records, s)
		if !found && (seen[s.Group] || s.Segment >= h.from[s.Group]) {
			return fmt.Errorf("%+v is lost, with %v", s, h.from)
		}
		if seen[s.Group] = found; !found {
			continue
		}
		if data, err := h.log.Read(s.Location, nil); err != nil || !bytes.Equal(data, record(s.Index, len(data)).Data) {
			return errors.Join(fmt.Errorf("%+v came back different", s), err)
		}
	}
	return nil
}

func TestNoCrashWhileFreeingLosesARecordOrLeavesAGroupAHole(t *testing.T) { crashWhileFreeing(t) }

func TestNoCrashWhileSegmentsEndEarlyLosesARecord(t *testing.T) { crashWhileFreeing(t, 0, 1) }

func crashWhileFreeing(t *testing.T, lasting ...uint32) {
	holes := 0
	for seed := range uint64(60) {
		h := &sharedLog{rig: newRig(t, seed), from: map[uint32]Segment{}, lasting: lasting}
		for round := range 6 {
			h.work()
			h.node.Crash()
			err := h.open()
			for !h.node.Up() {
				err = h.open()
			}
			if err == nil {
				holes, err = holes+len(h.log.freed.Runs), h.check()
			}
			if err != nil {
				t.Fatalf("seed %d, round %d: %v", seed, round, err)
			}
		}
	}
	if holes < 100 {
		t.Errorf("the logs had only %d holes", holes)
	}
}
