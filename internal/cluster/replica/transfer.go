package replica

import (
	"errors"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// A leader offers a snapshot by its description, and the follower fetches the files.
// To Raft the snapshot stands at its Base, so the kept entries after that follow by
// ordinary replication, with its flow control, while new ones keep arriving.

const (
	// offerFor is how long a snapshot stays fresh enough to offer.
	offerFor = 10 * second
	// abandonAfter is how long a leader keeps an offer open while nothing is fetched.
	abandonAfter = 5 * second
)

// sending is a snapshot on offer to a follower.
type sending struct {
	info      snapshotInfo
	fetchedAt tick
}

// receiving is a snapshot that is being fetched.
type receiving struct {
	offer  *pb.Message
	remote string       // The file's name on the leader.
	local  snapshotInfo // With its name here.
}

func (s snapshotInfo) forRaft() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &s.Base.Index, Term: &s.Base.Term, ConfState: s.Conf.state()}}
}

// offer gives Raft a snapshot to send. It must name the follower, so it is taken
// anew after a change of configuration.
func (r *replica) offer() (*pb.Snapshot, error) {
	s := &r.snapshots
	if s.offerable && r.host.now-s.takenAt < offerFor && r.snapshot.Conf.Index == r.conf.Index && r.snapshot.Base.Index > 0 {
		s.offered = r.snapshot
		return r.snapshot.forRaft(), nil
	}
	if r.host.now-s.takenAt >= second/2 {
		r.takeSnapshot()
	}
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func (r *replica) startSending(f *follower) {
	f.sending = &sending{info: r.snapshots.offered, fetchedAt: r.host.now}
	r.sendOffer(f)
}

func (r *replica) sendOffer(f *follower) {
	m := &pb.Message{Type: pb.MsgSnap.Enum(), To: new(uint64(f.store)), Term: new(r.lead.term), Context: codec.Append(nil, f.sending.info)}
	r.transmit(m, mesh.Transfer, nil)
}

func (r *replica) tickSending(f *follower, snapshotting bool) {
	switch {
	case !snapshotting:
		f.sending = nil
	case r.host.now-f.sending.fetchedAt > abandonAfter || f.sending.info.Base.Index < r.log.base.Index:
		// The file may be damaged, so the next offer is of a new one.
		f.sending, r.snapshots.offerable = nil, false
		r.raft.ReportSnapshot(uint64(f.store), raft.SnapshotFailure)
	case r.host.every(second):
		r.sendOffer(f) // The offer, or the answer to it, may have been lost.
	}
}

func (r *replica) receiveOffer(from *peer, m *pb.Message) {
	r.advance()
	var info snapshotInfo
	if err := codec.Decode(m.Context, &info); err != nil {
		r.host.warn("refusing a snapshot", err)
		return
	}
	s := &r.snapshots
	m.Context, m.Snapshot = nil, info.forRaft()
	switch term, _ := r.log.Term(info.Base.Index); {
	case r.closed || m.GetTerm() < r.hard.term || s.receiving != nil || info.File == s.damaged:
	case info.Base.Index <= r.hard.commit || term == info.Base.Term:
		r.step(m) // Raft answers that it has no need of it.
	default:
		s.receiving = &receiving{offer: m, remote: info.File, local: info}
		s.receiving.local.File = r.newSnapshotName(info.Index)
		r.fetchAttached(from, without(info.Files, slices.Concat(s.fetched, r.snapshot.Files)...))
	}
}

// fetchAttached fetches the files that go with a snapshot, and then the snapshot. They
// are remembered, so a transfer that outlasts its offer goes on where it was.
func (r *replica) fetchAttached(from *peer, files []string) {
	s := &r.snapshots
	if len(files) == 0 {
		r.fetch(fetchRequest{Name: s.receiving.remote, Snapshot: true}, []roster.StoreID{from.store}, r.verifyReceived)
		return
	}
	sources := append([]roster.StoreID{from.store}, without(s.receiving.local.Conf.Voters, from.store, r.host.store.id)...)
	sources = slices.DeleteFunc(sources, r.host.view.Retired)
	r.fetch(fetchRequest{Name: files[0]}, sources, func(err error) {
		switch {
		case errors.Is(err, errNobodyHasIt):
			// Waiting would not bring it back. The machine finds it missing, as the others do.
			r.host.log.Error("no replica has a file that a snapshot lists", "group", r.host.view.Name(r.id), "file", files[0])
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
	r.host.fileLane.Do(func() {
		f, err := platform.OpenChecked(r.host.env.FS(), name)
		if err == nil {
			err = f.Close()
		}
		r.post(func() { r.finishReceiving(err) })
	})
}

func (r *replica) finishReceiving(err error) {
	s := &r.snapshots
	if err == nil {
		r.step(s.receiving.offer)
		r.advance() // If Raft takes it in, this installs it.
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.host.noteDiskError("fetch a snapshot", err)
	}
	if s.receiving != nil {
		r.host.removeFile(r.snapshotPath(s.receiving.local.File))
		if errors.Is(err, platform.ErrDamaged) {
			s.damaged = s.receiving.remote
		}
		s.receiving = nil
	}
}
