package driver

import (
	"errors"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A leader offers a snapshot by its description, and the follower fetches the files.
// To Raft the snapshot stands at its Base, so the kept entries after that follow by
// ordinary replication, with its flow control, while new ones keep arriving.

const (
	// offerFor is how long a snapshot stays fresh enough to offer.
	offerFor = 10 * loop.Second
	// abandonAfter is how long a leader keeps an offer open while nothing is fetched.
	abandonAfter = 5 * loop.Second
)

// sending is a snapshot on offer to a follower.
type sending struct {
	info      store.Snapshot
	fetchedAt loop.Tick
	unasked   bool // Raft would have sent entries.
}

// receiving is a snapshot that is being fetched.
type receiving struct {
	offer  *pb.Message
	remote string         // The file's name on the leader.
	local  store.Snapshot // With its name here.
}

func forRaft(s store.Snapshot) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &s.Base.Index, Term: &s.Base.Term, ConfState: confState(s.Conf)}}
}

// offer gives Raft a snapshot to send. It must name the follower, so it is taken
// anew after a change of configuration.
func (r *replica) offer() (*pb.Snapshot, error) {
	s := &r.snapshots
	if s.offerable && r.driver.Now-s.takenAt < offerFor && r.Snapshot.Conf.Index == r.conf.Index && r.Snapshot.Base.Index > 0 {
		s.offered = r.Snapshot
		return forRaft(r.Snapshot), nil
	}
	if r.driver.Now-s.takenAt >= loop.Second/2 {
		r.takeSnapshot()
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (r *replica) startSending(f *follower) {
	f.sending = &sending{info: r.snapshots.offered, fetchedAt: r.driver.Now}
	r.sendOffer(f)
}

// unpin offers a snapshot to a follower that has no room for entries, once that would release all that it keeps.
func (r *replica) unpin(f *follower) {
	if r.Snapshot.Base.Index <= f.match && r.driver.Now-r.snapshots.takenAt < refreshEvery {
		return
	}
	if _, err := r.offer(); err == nil && r.snapshots.offered.Base.Index > f.match {
		r.startSending(f)
		f.sending.unasked = true
	}
}

func (r *replica) sendOffer(f *follower) {
	m := &pb.Message{Type: pb.MsgSnap.Enum(), To: new(uint64(f.store)), Term: new(r.lead.term)}
	r.transmit(m, codec.Append(nil, f.sending.info), mesh.Transfer, nil)
}

func (r *replica) tickSending(f *follower, snapshotting bool) {
	switch {
	case !snapshotting && (!f.sending.unasked || f.match >= f.sending.info.Base.Index):
		f.sending = nil
	case r.driver.Now-f.sending.fetchedAt > abandonAfter || f.sending.info.Base.Index < r.Log.Base.Index:
		// The file may be damaged, so the next offer is of a new one.
		f.sending, r.snapshots.offerable = nil, false
		r.raft.ReportSnapshot(uint64(f.store), raft.SnapshotFailure)
	case r.driver.Every(loop.Second):
		r.sendOffer(f) // The offer, or the answer to it, may have been lost.
	}
}

func (r *replica) receiveOffer(from *calls.Peer, m *pb.Message, note []byte) {
	r.advance()
	var info store.Snapshot
	if err := codec.Decode(note, &info); err != nil {
		r.driver.Warn("refusing a snapshot", err)
		return
	}
	s := &r.snapshots
	m.Snapshot = forRaft(info)
	switch term, _ := r.Log.Term(info.Base.Index); {
	case r.closed || m.GetTerm() < r.Hard.Term || s.receiving != nil || info.File == s.damaged:
	case info.Base.Index <= r.Hard.Commit || term == info.Base.Term:
		r.step(m) // Raft answers that it has no need of it.
	default:
		s.receiving = &receiving{offer: m, remote: info.File, local: info}
		s.receiving.local.File = r.newSnapshotName(info.Index)
		r.fetchAttached(from, without(info.Files, slices.Concat(s.fetched, r.Snapshot.Files)...))
	}
}

// fetchAttached fetches the files that go with a snapshot, and then the snapshot. They
// are remembered, so a transfer that outlasts its offer goes on where it was.
func (r *replica) fetchAttached(from *calls.Peer, files []string) {
	s := &r.snapshots
	if len(files) == 0 {
		r.fetch(fetchRequest{Name: s.receiving.remote, Snapshot: true}, []roster.StoreID{from.Store}, r.verifyReceived)
		return
	}
	sources := append([]roster.StoreID{from.Store}, without(s.receiving.local.Conf.Voters, from.Store, r.driver.Store.ID)...)
	sources = slices.DeleteFunc(sources, r.driver.View.Retired)
	r.fetch(fetchRequest{Name: files[0]}, sources, func(err error) {
		switch {
		case errors.Is(err, ErrNobodyHasIt):
			// Waiting would not bring it back. The machine finds it missing, as the others do.
			r.driver.Log.Error("no replica has a file that a snapshot lists", "group", r.driver.View.Name(r.ID), "file", files[0])
		case err != nil:
			r.finishReceiving(err)
			return
		default:
			s.fetched = append(s.fetched, files[0])
		}
		r.fetchAttached(from, files[1:])
	})
}

func (r *replica) verifyReceived(err error) {
	if err != nil {
		r.finishReceiving(err)
		return
	}
	name := r.snapshotPath(r.snapshots.receiving.local.File)
	r.driver.Files.Do(func() {
		err := platform.Verify(r.driver.Env.FS(), name)
		r.post(func() { r.finishReceiving(err) })
	})
}

func (r *replica) finishReceiving(err error) {
	s := &r.snapshots
	if err == nil {
		r.step(s.receiving.offer)
		r.advance() // If Raft takes it in, this installs it.
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.driver.NoteDiskError("fetch a snapshot", err)
	}
	if s.receiving != nil {
		r.driver.RemoveFile(r.snapshotPath(s.receiving.local.File))
		if errors.Is(err, platform.ErrDamaged) {
			s.damaged = s.receiving.remote
		}
		s.receiving = nil
	}
}
