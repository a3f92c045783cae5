package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// diskCheckInterval is how often free space is looked at. At full rate about
// 16 MiB is written in that time, well inside the reserve.
const diskCheckInterval = 250 * time.Millisecond

// paceBurst is how many batches may follow each other at once after a rest. The logs'
// entries come together, on a beat, and each is waited for.
const paceBurst = 3

// post runs a step on the log's executor, and stops the node if it fails.
func (l *Log) post(after time.Duration, step func() error) {
	run := func() {
		l.busy.Lock()
		var err error
		if !l.closed {
			err = step()
			l.closed = err != nil
		}
		l.busy.Unlock()
		if err != nil {
			l.env.Fail(fmt.Errorf("write-ahead log: %w", err))
		}
	}
	if after > 0 {
		l.executor.After(after, run)
	} else {
		l.executor.Do(run)
	}
}

// flush saves the oldest queued appends as one batch, and answers them.
func (l *Log) flush() error {
	start := l.env.Uptime()
	if wait := l.nextBatch - start; wait > 0 {
		l.post(wait, l.flush)
		return nil
	}
	b, segment := l.gather(), l.writer.last()
	var stored []Stored
	if b.bytes > 0 {
		var err error
		stored, err = l.writer.write(b.records, b.values, l.layout())
		if errors.Is(err, errNoRoom) {
			l.post(diskCheckInterval, l.flush)
			return l.checkDisk()
		}
		if err != nil {
			return err
		}
		if b.bytes < maxBatchBytes {
			l.nextBatch = max(l.nextBatch, start-(paceBurst-1)*l.options.Pace) + l.options.Pace
		}
	}
	l.finish(b)
	b.answer(l.writer.mark, stored)
	if l.writer.last() != segment {
		return l.checkDisk() // The batch took a spare.
	}
	return nil
}

func (b batch) answer(mark Mark, stored []Stored) {
	for _, r := range b.requests {
		if r.done != nil {
			locations := make([]Location, len(r.records))
			for i := range locations {
				locations[i] = stored[i].Location
			}
			r.done(mark, locations)
		}
		stored = stored[len(r.records):]
	}
}

// A batch is the front of the queue, and all that it saves.
type batch struct {
	requests []request
	records  []Record
	values   []Value
	bytes    int64
}

// gather leaves the queue as it is, in case there proves to be no room.
func (l *Log) gather() batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	var b batch
	for _, r := range l.queue {
		if b.bytes >= maxBatchBytes {
			break
		}
		b.requests = append(b.requests, r)
		b.records = append(b.records, r.records...)
		b.values = append(b.values, r.values...)
		b.bytes += r.bytes
	}
	return b
}

// finish takes a saved batch off the queue.
func (l *Log) finish(b batch) {
	l.publish()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.Delete(l.queue, 0, len(b.requests))
	if b.bytes > 0 {
		l.stats.QueuedBytes -= b.bytes
		l.stats.Syncs++
	}
	if l.scheduled = len(l.queue) > 0; l.scheduled {
		l.post(0, l.flush)
	}
}

// publish shows the writer's state to other executors.
func (l *Log) publish() {
	w := l.writer
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mark = w.mark
	l.stats.First, l.stats.Last, l.stats.WrittenBytes = w.first(), w.last(), w.written
	l.stats.DiskBytes, l.segments = 0, append(l.segments[:0], w.segments...)
	for _, s := range w.segments {
		l.stats.DiskBytes += s.size
	}
}

// deleteBefore deletes one segment a step, so that appends get their turns.
func (l *Log) deleteBefore(s Segment) error {
	w := l.writer
	if s = min(s, w.last()); w.first() >= s {
		return nil
	}
	if err := l.remove(0); err != nil {
		return err
	}
	l.publish()
	l.DeleteBefore(s)
	return nil
}

// remove deletes the segment at a place, which is not the last.
func (l *Log) remove(i int) error {
	w := l.writer
	l.mu.Lock()
	if i == 0 {
		l.stats.First = w.segments[1].n // Before the file goes: see Read.
	}
	reuse := len(w.spares) < minSpares || len(w.spares) < maxSpares && l.diskFull == nil
	l.mu.Unlock()
	return w.remove(i, reuse && w.segments[i].size >= w.segmentBytes)
}

func (l *Log) watchDisk() error {
	l.post(diskCheckInterval, l.watchDisk)
	return l.checkDisk()
}

// checkDisk keeps the reserve of spares, and notes whether the disk is nearly full.
func (l *Log) checkDisk() error {
	w := l.writer
	free, _, err := w.fs.Space()
	if err != nil {
		return err
	}
	l.mu.Lock()
	needed, least := l.options.MinFreeBytes+l.reserved, w.segmentBytes
	if l.shrunk {
		least *= 2 // The snapshots that free segments need room too.
	}
	l.mu.Unlock()
	for ; len(w.spares) < minSpares && free >= least; free -= w.segmentBytes {
		if err := w.addSpare(w.segmentBytes); errors.Is(err, platform.ErrNoSpace) {
			break
		} else if err != nil {
			return err
		}
	}
	for ; free < needed && len(w.spares) > minSpares; free += w.segmentBytes {
		if err := w.removeSpare(); err != nil {
			return err
		}
	}
	w.free = free
	var full error
	if free < needed {
		full = fmt.Errorf("%w: %d MiB free, and %d MiB needed", ErrDiskFull, free>>20, needed>>20)
	} else if len(w.spares) < minSpares {
		full = fmt.Errorf("%w: no room for the log's reserve", ErrDiskFull)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.diskFull = full
	return nil
}
