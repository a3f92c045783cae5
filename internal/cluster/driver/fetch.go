package driver

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// pieceBytes is the most of a file that one request fetches, and leastPieceBytes what it fetches once a piece
	// has timed out. A piece that is shorter than was asked for is the last.
	pieceBytes, leastPieceBytes = 2 << 20, 32 << 10
	// piecesAtOnce bounds what a node has asked for, so that all of it fits a peer's queue. The least
	// pieces cross a link of 35 kbit/s within pieceTimeout. A lost frame or a dead peer is noticed sooner.
	piecesAtOnce  = 4
	pieceTimeout  = 30 * time.Second
	pieceAttempts = 3
)

// ErrNobodyHasIt means that a file is missing or damaged on every other replica.
var ErrNobodyHasIt = fmt.Errorf("no other replica has it whole: %w", fs.ErrNotExist)

// A fetchRequest asks for a piece of a snapshot, or of a file of the group's directory.
type fetchRequest struct {
	Name     string
	Snapshot bool
	Offset   int64
	Bytes    int
}

func (r *replica) pathOf(req fetchRequest) (string, error) {
	if !fs.ValidPath(req.Name) {
		return "", fmt.Errorf("%q is not the name of a file", req.Name)
	}
	if req.Snapshot {
		return r.snapshotPath(req.Name), nil
	}
	return path.Join(r.group.dir, req.Name), nil
}

// serveFetch reads a piece at the throttle's pace. Reply is called from any executor.
func (r *replica) serveFetch(from *calls.Peer, body []byte, reply func([]byte, error)) {
	var req fetchRequest
	err := codec.Decode(body, &req)
	name, nameErr := r.pathOf(req)
	if err = errors.Join(err, nameErr); err != nil {
		reply(nil, err)
		return
	}
	if r.lead != nil {
		if s := r.follower(from.Store).sending; s != nil {
			s.fetchedAt = r.driver.Now
		}
	}
	d := r.driver
	d.throttle.do(0, func() {
		d.Files.Do(func() {
			piece, _, err := platform.ReadPiece(d.Env.FS(), name, req.Offset, int64(min(max(req.Bytes, leastPieceBytes), pieceBytes)))
			if errors.Is(err, platform.ErrDamaged) { // To the asker that is as good as gone.
				err = fmt.Errorf("%w: %w", fs.ErrNotExist, err)
			}
			d.Post(func() { d.throttle.credit -= int64(len(piece)) })
			reply(piece, err)
		})
	})
}

// otherVoters returns the group's other voters, starting from a different one for each turn.
func (r *replica) otherVoters(turn int) []roster.StoreID {
	others := slices.DeleteFunc(without(r.conf.Voters, r.driver.Store.ID), r.driver.View.Retired)
	turn %= max(1, len(others))
	return slices.Concat(others[turn:], others[:turn])
}

// A download copies one file from the first source that has it.
type download struct {
	*replica
	req fetchRequest
	// The file grows in the directory temp, and is moved to name once it is checked.
	name, temp string
	sources    []roster.StoreID
	attempts   int
	err        error // The first failure other than a missing or damaged file.
	done       func(error)
}

// fetch durably replaces a file with a peer's. Done runs on the loop's executor, unless the
// replica is closed by then.
func (r *replica) fetch(req fetchRequest, sources []roster.StoreID, done func(error)) {
	name, err := r.pathOf(req)
	if err != nil {
		done(err)
		return
	}
	if req.Snapshot {
		name = r.snapshotPath(r.snapshots.receiving.local.File)
	}
	// Beside the snapshots, where the machine won't trip on it and a restart clears it away.
	temp := r.snapshotPath(r.newSnapshotName(0) + platform.TempSuffix)
	(&download{replica: r, req: req, name: name, temp: temp, sources: sources, done: done}).askForPiece()
}

// A pieceQueue has the downloads that wait for their turn to ask.
type pieceQueue struct {
	asked   int
	waiting []*download
	// bytes is the size of the next piece, or 0 for pieceBytes.
	bytes int
}

// pace follows a request for some bytes. Pieces double again while whole ones come quickly.
func (q *pieceQueue) pace(asked, got int, took time.Duration) {
	if took > pieceTimeout*9/10 {
		q.bytes = leastPieceBytes
	} else if got == asked && took < pieceTimeout/8 {
		q.bytes = min(2*asked, pieceBytes)
	}
}

func (q *pieceQueue) release() {
	for len(q.waiting) > 0 && q.asked < piecesAtOnce {
		next := q.waiting[0]
		q.waiting = q.waiting[1:]
		if next.closed {
			next.driver.RemoveFile(next.temp)
			continue
		}
		q.asked++
		next.ask()
	}
}

func (dl *download) askForPiece() {
	if len(dl.sources) == 0 {
		if dl.err == nil {
			dl.err = ErrNobodyHasIt
		}
		dl.fail(dl.err)
		return
	}
	q := &dl.driver.pieces
	q.waiting = append(q.waiting, dl)
	q.release()
}

func (dl *download) ask() {
	d := dl.driver
	from, began := d.peers.Get(dl.sources[0]), d.Env.Uptime()
	dl.req.Bytes = cmp.Or(d.pieces.bytes, pieceBytes)
	req := calls.Request{Service: calls.Fetch, Group: dl.ID, Body: codec.Append(nil, dl.req)}
	d.peers.Ask(from, from.Addr, req, pieceTimeout, func(piece []byte, err error) {
		d.pieces.asked--
		d.pieces.pace(dl.req.Bytes, len(piece), d.Env.Uptime()-began)
		d.pieces.release()
		switch dl.attempts++; {
		case dl.closed:
			d.RemoveFile(dl.temp)
		case err == nil:
			dl.attempts = 0
			dl.save(piece)
		case errors.Is(err, calls.ErrUnknown) && dl.attempts < pieceAttempts:
			dl.askForPiece()
		default:
			if dl.err == nil && !errors.Is(err, fs.ErrNotExist) {
				dl.err = err
			}
			dl.tryNextSource()
		}
	})
}

func (dl *download) tryNextSource() {
	dl.sources, dl.req.Offset, dl.attempts = dl.sources[1:], 0, 0
	dl.askForPiece()
}

func (dl *download) save(piece []byte) {
	offset, last := dl.req.Offset, len(piece) < dl.req.Bytes
	dl.req.Offset += int64(len(piece))
	dl.driver.Files.Do(func() {
		err := writePiece(dl.driver.Env.FS(), path.Join(dl.temp, dl.req.Name), offset, piece, last)
		if err == nil && last {
			err = dl.accept()
		}
		dl.post(func() {
			switch {
			case errors.Is(err, platform.ErrDamaged):
				dl.driver.Warn("a peer's copy of a file is damaged", err)
				dl.tryNextSource()
			case err != nil:
				dl.fail(err)
			case last:
				dl.driver.RemoveFile(dl.temp)
				dl.done(nil)
			default:
				dl.askForPiece()
			}
		})
	})
}

// accept puts the whole file in its place, unless it is damaged.
func (dl *download) accept() error {
	fsys := dl.driver.Env.FS()
	if dl.kind.CheckFile != nil && !dl.req.Snapshot {
		if err := dl.kind.CheckFile(fsys, dl.temp, dl.req.Name); err != nil {
			return err
		}
	}
	return moveDurably(fsys, path.Join(dl.temp, dl.req.Name), dl.name)
}

func (dl *download) fail(err error) {
	dl.driver.RemoveFile(dl.temp)
	dl.done(fmt.Errorf("fetch %s: %w", dl.req.Name, err))
}

func writePiece(fsys platform.FS, name string, offset int64, piece []byte, last bool) error {
	open := fsys.Open
	if offset == 0 {
		open = fsys.Create
	}
	f, err := open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.WriteAt(piece, offset); err != nil || !last {
		return err
	}
	if err := f.Sync(); err != nil {
		return fmt.Errorf("%w: %w", platform.ErrSync, err)
	}
	return nil
}

func moveDurably(fsys platform.FS, from, to string) error {
	// Creating a file is the one way to make its directory.
	placeholder := to + ".dir" + platform.TempSuffix
	f, err := fsys.Create(placeholder)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Close(), fsys.Remove(placeholder), fsys.Rename(from, to)); err != nil {
		return err
	}
	if err := fsys.SyncDir(path.Dir(to)); err != nil {
		return fmt.Errorf("%w: %w", platform.ErrSync, err)
	}
	return nil
}
