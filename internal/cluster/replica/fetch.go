package replica

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// pieceBytes is how much of a file one request fetches. A shorter piece is the last.
	pieceBytes    = 2 << 20
	pieceTimeout  = 3 * time.Second
	pieceAttempts = 3
)

var errNobodyHasIt = fmt.Errorf("no other replica has it whole: %w", fs.ErrNotExist)

// A fetchRequest asks for a piece of a snapshot, or of a file of the group's directory.
type fetchRequest struct {
	Name     string
	Snapshot bool
	Offset   int64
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

// serveFetch reads a piece at the throttle's pace. Reply is called from any lane.
func (r *replica) serveFetch(from *peer, body []byte, reply func([]byte, error)) {
	var req fetchRequest
	err := codec.Decode(body, &req)
	name, nameErr := r.pathOf(req)
	if err = errors.Join(err, nameErr); err != nil {
		reply(nil, err)
		return
	}
	if r.lead != nil {
		if s := r.follower(from.store).sending; s != nil {
			s.fetchedAt = r.host.now
		}
	}
	h := r.host
	h.throttle.do(0, func() {
		h.fileLane.Do(func() {
			piece, err := readPiece(h.env.FS(), name, req.Offset)
			h.post(func() { h.throttle.credit -= int64(len(piece)) })
			reply(piece, err)
		})
	})
}

func readPiece(fsys platform.FS, name string, offset int64) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	piece := make([]byte, max(0, min(pieceBytes, size-offset)))
	_, err = io.ReadFull(io.NewSectionReader(f, offset, size), piece)
	return piece, err
}

// otherVoters returns the group's other voters, starting from a different one for each turn.
func (r *replica) otherVoters(turn int) []roster.StoreID {
	others := slices.DeleteFunc(without(r.conf.Voters, r.host.store.id), r.host.view.Retired)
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

// fetch durably replaces a file with a peer's. Done runs on the host's lane, unless the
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

func (d *download) askForPiece() {
	h := d.host
	if len(d.sources) == 0 {
		if d.err == nil {
			d.err = errNobodyHasIt
		}
		d.fail(d.err)
		return
	}
	from := h.peer(d.sources[0])
	req := request{service: serviceFetch, group: d.id, body: codec.Append(nil, d.req)}
	h.ask(from, from.addr, req, h.env.Uptime()+pieceTimeout, func(answer reply) {
		piece, err := answer.result()
		switch d.attempts++; {
		case d.closed:
			h.removeFile(d.temp)
		case err == nil:
			d.attempts = 0
			d.save(piece)
		case errors.Is(err, ErrUnknown) && d.attempts < pieceAttempts:
			d.askForPiece()
		default:
			if d.err == nil && !errors.Is(err, fs.ErrNotExist) {
				d.err = err
			}
			d.tryNextSource()
		}
	})
}

func (d *download) tryNextSource() {
	d.sources, d.req.Offset, d.attempts = d.sources[1:], 0, 0
	d.askForPiece()
}

func (d *download) save(piece []byte) {
	offset, last := d.req.Offset, len(piece) < pieceBytes
	d.req.Offset += int64(len(piece))
	d.host.fileLane.Do(func() {
		err := writePiece(d.host.env.FS(), path.Join(d.temp, d.req.Name), offset, piece, last)
		if err == nil && last {
			err = d.accept()
		}
		d.post(func() {
			switch {
			case errors.Is(err, platform.ErrDamaged):
				d.host.warn("a peer's copy of a file is damaged", err)
				d.tryNextSource()
			case err != nil:
				d.fail(err)
			case last:
				d.host.removeFile(d.temp)
				d.done(nil)
			default:
				d.askForPiece()
			}
		})
	})
}

// accept puts the whole file in its place, unless it is damaged.
func (d *download) accept() error {
	fsys := d.host.env.FS()
	if d.checkFile != nil && !d.req.Snapshot {
		if err := d.checkFile(fsys, d.temp, d.req.Name); err != nil {
			return err
		}
	}
	return moveDurably(fsys, path.Join(d.temp, d.req.Name), d.name)
}

func (d *download) fail(err error) {
	d.host.removeFile(d.temp)
	d.done(fmt.Errorf("fetch %s: %w", d.req.Name, err))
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
