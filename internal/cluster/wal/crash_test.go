package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"
)

// A history is what a user of the log may rely on. Append i has one record, with
// index i, and sets the value "count" to i+1.
type history struct {
	*rig
	appended []Record
	saved    int // appends that were answered, or found by a recovery
	mark     Mark
	deleted  Segment // segments before this may be gone
	segments []Segment
}

func (h *history) append() {
	i := len(h.appended)
	rec := record(uint64(i), []int{0, 30, 3000, 9000, 70000}[h.world.Rand.IntN(5)])
	for j := 0; j < len(rec.Data); j += 100 {
		rec.Data[j] = byte(h.world.Rand.Uint32()) // So that a lost append differs from its successor.
	}
	h.appended = append(h.appended, rec)
	h.log.Append([]Record{rec}, []Value{{"count", []byte(strconv.Itoa(i + 1))}}, func(m Mark, at []Location) {
		if i != h.saved || m < h.mark {
			h.Errorf("append %d was answered with mark %d, after %d appends and mark %d", i, m, h.saved, h.mark)
		}
		h.saved, h.mark, h.segments = i+1, m, append(h.segments, at[0].Segment)
	})
}

// check compares a recovery with what was promised, then makes it the promise.
func (h *history) check() error {
	count, _ := strconv.Atoi(string(h.found.Values["count"]))
	if count < h.saved || count > len(h.appended) || h.found.Mark < h.mark {
		return fmt.Errorf("recovered %d appends and mark %d, but had saved %d and mark %d", count, h.found.Mark, h.saved, h.mark)
	}
	first := count - len(h.found.Records)
	if first < 0 || first > h.saved || first > 0 && h.segments[first-1] >= h.deleted {
		return fmt.Errorf("%d records are left of %d, with deletion before segment %d", len(h.found.Records), count, h.deleted)
	}
	h.segments = slices.Clone(h.segments[:first])
	for i, got := range h.found.Records {
		want := h.appended[first+i]
		data, err := h.log.Read(got.Location, nil)
		if err != nil || got.Label != want.Label || !bytes.Equal(data, want.Data) {
			return errors.Join(fmt.Errorf("record %d came back different, as %+v", want.Index, got), err)
		}
		h.segments = append(h.segments, got.Segment)
	}
	h.appended, h.saved, h.mark = h.appended[:count], count, h.found.Mark
	return nil
}

// work appends and deletes, and meets a fault on the way.
func (h *history) work() {
	w, disk := h.world, h.node.Disk
	switch w.Rand.IntN(4) {
	case 0:
		w.After(w.Between(0, 10*time.Millisecond), func() { disk.FailSyncs(errors.New("input/output error")) })
	case 1:
		disk.SetCapacity(disk.Used() + w.Rand.Int64N(2*testSegmentBytes))
	default:
		disk.CrashAfter(w.Rand.IntN(40))
	}
	for range 20 {
		h.append()
		if w.Chance(0.2) && h.saved > 0 {
			h.deleted = max(h.deleted, h.segments[w.Rand.IntN(h.saved)])
			h.log.DeleteBefore(h.deleted)
		}
		w.Run(w.Between(0, time.Millisecond))
	}
	h.node.Kill()
	w.Run(10 * time.Millisecond)
	disk.FailSyncs(nil)
	disk.SetCapacity(0)
	if w.Chance(0.5) {
		h.node.Crash()
	}
}

func crashRepeatedly(t *testing.T, seed uint64, ignoreSyncs bool) error {
	h := &history{rig: newRig(t, seed)}
	h.node.Disk.IgnoreSyncs(ignoreSyncs)
	for round := range 8 {
		h.work()
		if h.world.Chance(0.3) {
			h.node.Disk.CrashAfter(h.world.Rand.IntN(5))
		}
		err := h.open()
		for !h.node.Up() { // The power went during the recovery.
			err = h.open()
		}
		if err == nil {
			err = h.check()
		}
		if err != nil {
			return fmt.Errorf("seed %d, round %d: %w", seed, round, err)
		}
	}
	return nil
}

func TestNoFaultLosesASavedAppendOrLooksLikeDamage(t *testing.T) {
	for seed := range uint64(150) {
		if err := crashRepeatedly(t, seed, false); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCrashTestNoticesADiskThatIgnoresSyncs(t *testing.T) {
	for seed := range uint64(20) {
		if crashRepeatedly(t, seed, true) != nil {
			return
		}
	}
	t.Fatal("no loss was noticed")
}
