package wal

import (
	"fmt"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	defaultSegmentBytes = 32 << 20
	defaultFreeSegments = 8
	// behindBytes is about a second of writes at full rate. Append can't refuse,
	// since Raft can't take an append back, so callers stop admitting work instead.
	behindBytes = 64 << 20
	// maxBatchBytes is where a batch stops taking further appends. It bounds the
	// write buffer, and how long a small append waits behind large ones.
	maxBatchBytes = 4 << 20
	// maxAppendBytes bounds the payloads of one Append, so that offsets fit 32 bits.
	maxAppendBytes = 1 << 30
)

// A Log is an open write-ahead log. Its methods are safe from any executor. A failed
// write or sync calls Env.Fail, and no later append completes.
type Log struct {
	env      platform.Env
	options  Options
	executor platform.Executor

	readTimes readTimes

	busy      sync.Mutex // held by each step on executor, so that Close can wait for it
	writer    *writer
	nextBatch time.Duration // the uptime before which Pace allows no batch
	closed    bool

	freeing bool // a Free is being saved or carried out

	mu        sync.Mutex
	queue     []request
	lazy      map[string][]byte
	scheduled bool // a flush is posted or running
	mark      Mark
	stats     Stats
	diskFull  error
	reserved  int64
	shrunk    bool
	lasting   []uint32
	segments  []segment // the writer's, as last published
	freed     freed     // durable; only the executor changes it
}

// A request is one call of Append.
type request struct {
	records []Record
	values  []Value
	done    func(Mark, []Location)
	bytes   int64
}

// Open recovers the log in o.Dir, or starts an empty one. It reads only the newest
// segment and the head of each other. The error matches ErrCorrupt if what it
// reads is damaged before the tail; the files are then left as they are.
func Open(env platform.Env, o Options) (*Log, *Recovered, error) {
	if o.SegmentBytes == 0 {
		o.SegmentBytes = defaultSegmentBytes
	}
	if o.MinFreeBytes == 0 {
		o.MinFreeBytes = defaultFreeSegments * o.SegmentBytes
	}
	w, found, err := recoverLog(env.FS(), o)
	if err != nil {
		return nil, nil, fmt.Errorf("open the log in %s: %w", o.Dir, err)
	}
	l := &Log{env: env, options: o, executor: env.NewExecutor("wal"), writer: w, lazy: map[string][]byte{}}
	l.freed, _ = parseFreed(w.values[freedKey]) // Recovery has read it.
	l.publish()
	if err := l.checkDisk(); err != nil {
		l.Close()
		return nil, nil, fmt.Errorf("reserve space in %s: %w", o.Dir, err)
	}
	l.post(diskCheckInterval, l.watchDisk)
	return l, found, nil
}

// Append saves records and values together, without blocking. Once they and all
// earlier appends are synced, done (which may be nil) gets the batch's mark and
// each record's location. It runs on the log's own executor, in the order of appends,
// and must not block. With nothing to save, Append only waits for earlier appends.
// The slices must not change until done, nor a value's bytes ever.
func (l *Log) Append(records []Record, values []Value, done func(Mark, []Location)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.lazy) > 0 && len(records)+len(values) > 0 {
		values = append(sortedValues(l.lazy), values...)
		clear(l.lazy)
	}
	r := request{records: records, values: values, done: done}
	for _, record := range records {
		r.bytes += storedBytes + int64(len(record.Data))
	}
	for _, value := range values {
		r.bytes += valueBytes + int64(len(value.Key)+len(value.Data))
	}
	if r.bytes > maxAppendBytes {
		panic(fmt.Sprintf("BUG: append of %d bytes", r.bytes))
	}
	l.queue = append(l.queue, r)
	l.stats.QueuedBytes += r.bytes
	if !l.scheduled {
		l.scheduled = true
		l.post(0, l.flush)
	}
}

// SetLazily saves a value with the next append that has something to save, without
// causing a write of its own. It suits peers' marks.
func (l *Log) SetLazily(key string, data []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lazy[key] = data
}

// Mark returns the number of the last synced batch. It has risen by the time an
// append's done is called.
func (l *Log) Mark() Mark {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.mark
}

// DeleteBefore deletes the segments older than s in the background, but never the
// one being written. A crash may bring some of them back, newest first.
func (l *Log) DeleteBefore(s Segment) {
	l.post(0, func() error { return l.deleteBefore(s) })
}

// Pressure is non-nil, and says why, while callers should refuse new bulk work. It
// matches ErrDiskFull or ErrBehind. Appends go on meanwhile, in space that is
// already reserved. If that runs out too they wait for room, and nothing fails.
func (l *Log) Pressure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.diskFull != nil {
		return l.diskFull
	}
	if l.stats.QueuedBytes > behindBytes {
		return ErrBehind
	}
	return nil
}

// Reserve makes Pressure begin so many bytes sooner than Options.MinFreeBytes says.
func (l *Log) Reserve(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reserved = bytes
}

// Stats returns the log's current figures.
func (l *Log) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stats
}

// Close waits for a write in progress, and drops the appends still queued, as a
// crash would. It must not be called from an append's done.
func (l *Log) Close() {
	l.executor.Close()
	l.busy.Lock()
	defer l.busy.Unlock()
	l.closed = true
	l.writer.close()
}
