package driver

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A throttle paces what is read from disk to catch other nodes up.
type throttle struct {
	credit  int64
	waiting []throttled
}

type throttled struct {
	bytes int64
	run   func()
}

// do runs f once the bytes are within the rate.
func (t *throttle) do(bytes int64, f func()) {
	t.waiting = append(t.waiting, throttled{bytes, f})
	t.release()
}

func (t *throttle) refill(rate int64) {
	share := rate / int64(loop.Second)
	t.credit = min(t.credit+share, share)
	t.release()
}

func (t *throttle) release() {
	for len(t.waiting) > 0 && t.credit > 0 {
		next := t.waiting[0]
		t.waiting = t.waiting[1:]
		t.credit -= next.bytes
		next.run()
	}
}

// queueAppend sends entries in order, though some must first be read from disk.
func (r *replica) queueAppend(f *follower, m *pb.Message) {
	if len(f.queue) >= 2*inflightMessages {
		r.raft.ReportUnreachable(uint64(f.store))
		return
	}
	if f.queue = append(f.queue, m); len(f.queue) == 1 {
		r.drainQueue(f)
	}
}

func (r *replica) drainQueue(f *follower) {
	for ; len(f.queue) > 0; f.queue = f.queue[1:] {
		m := f.queue[0]
		if slices.ContainsFunc(m.Entries, store.IsPlaceholder) {
			r.driver.throttle.do(payloadBytes(m.Entries), func() { r.loadAppend(f, m) })
			return
		}
		r.transmit(m, nil, mesh.Bulk, func() { r.unreachable(f) })
		f.queue[0] = nil
	}
}

// loadAppend reads the payloads of the message at the head of a follower's queue.
func (r *replica) loadAppend(f *follower, m *pb.Message) {
	wanted := len(m.Entries)
	r.loadReadable(m.Entries, func(loaded []*pb.Entry) {
		leads := r.lead != nil && r.lead.followers[f.store] == f
		if m.Entries = loaded; len(loaded) < wanted {
			if leads && m.GetIndex()+uint64(len(loaded)) > f.match {
				r.transmit(m, nil, mesh.Bulk, nil)
			}
			f.queue = nil
			r.unreachable(f)
		} else if leads {
			r.drainQueue(f)
		}
	})
}

// load reads entries' payloads on the file executor. Done gets nil if one is gone.
func (r *replica) load(entries []*pb.Entry, done func([]*pb.Entry)) {
	r.loadReadable(entries, func(loaded []*pb.Entry) {
		if len(loaded) < len(entries) {
			loaded = nil
		}
		done(loaded)
	})
}

// loadReadable is load, but done gets those before the first that is gone.
func (r *replica) loadReadable(entries []*pb.Entry, done func([]*pb.Entry)) {
	r.driver.Files.Do(func() {
		loaded := r.Log.Prefetch(entries)
		for i, e := range loaded {
			var err error
			if loaded[i], err = r.Log.Load(e); err != nil {
				r.post(func() {
					done(loaded[:i])
					r.lost(e.GetIndex(), err)
				})
				return
			}
		}
		r.post(func() { done(loaded) })
	})
}

// unreachable has Raft start again from what a follower has acknowledged.
func (r *replica) unreachable(f *follower) {
	if !r.closed {
		r.dirty = true
		r.raft.ReportUnreachable(uint64(f.store))
	}
}

func payloadBytes(entries []*pb.Entry) int64 {
	var n int64
	for _, e := range entries {
		n += int64(len(e.Data))
	}
	return n
}
