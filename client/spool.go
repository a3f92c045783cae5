package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/wire"
)

// docs/formats/spool.md gives the bytes.
const (
	spoolMagic   = "LMSP"
	spoolVersion = 1
	// The checksum follows the magic, and covers the version and the batch.
	spoolVersionAt = len(spoolMagic) + 4
	spoolBatchAt   = spoolVersionAt + 1

	spoolName     = "%016x-%d.batch" // The file's place in the spool, and its count of flows.
	lockName      = "lock"
	partialSuffix = ".partial"
	damagedSuffix = ".damaged"
	// diskBlock is the least that a file takes on disk, and so of the spool's bound.
	diskBlock = 4 << 10
)

var (
	errDamaged = errors.New("the spool file is damaged")
	errUnread  = errors.New("the spool file can't be read")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A spool is a directory with a file for each batch that the cluster has not yet
// stored. A file holds the batch's name with its flows, so sending it again after
// a restart can only be a duplicate.
type spool struct {
	dir  string
	lock *flock.Flock
	sync func(*os.File) error
	next uint64 // Only put uses it, and puts do not overlap.
	// A disk that takes no writes may still be read.
	writes, reads diskExecutor
}

// openSpool locks a directory, and returns the parcels in it, oldest first.
func openSpool(dir string, sync func(*os.File) error) (*spool, []*parcel, error) {
	s := &spool{dir: dir, lock: flock.New(filepath.Join(dir, lockName)), sync: sync}
	s.writes.patience, s.reads.patience = diskPatience, diskPatience
	s.reads.spare = spareReads
	if err := s.makeDir(dir); err != nil {
		return nil, nil, err
	}
	if locked, err := s.lock.TryLock(); err != nil {
		return nil, nil, err
	} else if !locked {
		return nil, nil, fmt.Errorf("another probe is using %s", dir)
	}
	parcels, err := s.scan()
	if err != nil {
		return nil, nil, errors.Join(err, s.close())
	}
	return s, parcels, nil
}

// close keeps the lock for as long as a write is overdue, which could meet the next probe's files.
func (s *spool) close() error {
	if s.writes.later(s.lock.Unlock) {
		return nil
	}
	return s.lock.Unlock()
}

func (s *spool) scan() ([]*parcel, error) {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return nil, err
	}
	var parcels []*parcel
	for _, entry := range entries {
		var number uint64
		var flows uint32
		if _, err := fmt.Sscanf(entry.Name(), spoolName, &number, &flows); err != nil {
			continue
		}
		s.next = max(s.next, number+1)
		switch file := filepath.Join(s.dir, entry.Name()); filepath.Ext(file) {
		case partialSuffix:
			_ = os.Remove(file) // A disk that takes no writes may still be read.
		case filepath.Ext(spoolName):
			var p *parcel
			p, err = describe(file, int(flows))
			parcels = append(parcels, p)
		}
		if err != nil {
			return nil, err
		}
	}
	return parcels, nil
}

// describe returns the parcel for a file that an earlier run may have sent. A
// damaged or unreadable file gets one too, so that it is reported in its turn.
func describe(file string, flows int) (*parcel, error) {
	batch, parsed, err := readSpoolFile(file)
	unread := errors.Is(err, errUnread) && !errors.Is(err, fs.ErrPermission)
	if err != nil && !errors.Is(err, errDamaged) && !unread {
		return nil, err
	}
	p := newParcel(parsed, 0)
	p.vouched, p.givenUp = parsed.CompleteBefore, unread
	p.file, p.flows, p.bytes, p.outcome.Fate = file, flows, sizeOnDisk(batch), Unknown
	return p, nil
}

// put returns once the parcel's batch would outlast a power cut.
func (s *spool) put(p *parcel, batch []byte) error {
	if s.reads.isHung() { // It could not be read to be sent.
		return errHung
	}
	file := filepath.Join(s.dir, fmt.Sprintf(spoolName, s.next, p.flows)+p.label())
	s.next++
	data := encodeSpoolFile(batch)
	err := s.writes.do(func() error { return s.write(file, data) }, func() { _ = os.Remove(file) })
	if err == nil {
		p.file, p.bytes = file, sizeOnDisk(batch)
	}
	return err
}

func (s *spool) write(file string, data []byte) error {
	err := s.writeSynced(file+partialSuffix, data)
	if err == nil {
		err = os.Rename(file+partialSuffix, file)
	}
	if err == nil {
		err = s.syncDir(s.dir)
	}
	if err != nil {
		_, _ = os.Remove(file+partialSuffix), os.Remove(file)
	}
	return err
}

// get returns a parcel's batch. A file that was given up stays, for the next start to try.
func (s *spool) get(p *parcel) ([]byte, error) {
	if p.givenUp {
		return nil, fmt.Errorf("%s: %w, or can't be read", p.file, errDamaged)
	}
	var batch []byte
	file := p.file
	err := s.reads.do(func() (err error) {
		batch, _, err = readSpoolFile(file)
		return err
	}, nil)
	if errors.Is(err, errHung) {
		return nil, fmt.Errorf("%w: %w", errUnread, err)
	}
	return batch, err
}

// setAside leaves a damaged file for a person to see.
func (s *spool) setAside(p *parcel) {
	file := p.file
	_ = s.writes.surely(func() error { return os.Rename(file, file+damagedSuffix) })
}

// remove needs no sync: a file that comes back is sent again, as a duplicate.
func (s *spool) remove(p *parcel) error {
	file := p.file
	return s.writes.surely(func() error { return os.Remove(file) })
}

func sizeOnDisk(batch []byte) int64 {
	return int64(spoolBatchAt+len(batch)+diskBlock-1) / diskBlock * diskBlock
}

func encodeSpoolFile(batch []byte) []byte {
	data := make([]byte, spoolBatchAt, spoolBatchAt+len(batch))
	copy(data, spoolMagic)
	data[spoolVersionAt] = spoolVersion
	data = append(data, batch...)
	binary.LittleEndian.PutUint32(data[len(spoolMagic):], crc32.Checksum(data[spoolVersionAt:], castagnoli))
	return data
}

func decodeSpoolFile(data []byte) ([]byte, wire.Batch, error) {
	if len(data) < spoolBatchAt || string(data[:len(spoolMagic)]) != spoolMagic ||
		binary.LittleEndian.Uint32(data[len(spoolMagic):]) != crc32.Checksum(data[spoolVersionAt:], castagnoli) {
		return nil, wire.Batch{}, errDamaged
	}
	if version := data[spoolVersionAt]; version != spoolVersion {
		return nil, wire.Batch{}, fmt.Errorf("it has spool format version %d, and this release reads version %d", version, spoolVersion)
	}
	parsed, err := wire.Parse(data[spoolBatchAt:])
	return data[spoolBatchAt:], parsed, err
}

func readSpoolFile(file string) ([]byte, wire.Batch, error) {
	data, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) { // It was deleted, unless its whole volume is away.
		_, err = os.Stat(filepath.Join(filepath.Dir(file), lockName))
	}
	if err != nil {
		return nil, wire.Batch{}, fmt.Errorf("%w: %w", errUnread, err)
	}
	batch, parsed, err := decodeSpoolFile(data)
	if err != nil {
		return nil, wire.Batch{}, fmt.Errorf("%s: %w", file, err)
	}
	return batch, parsed, nil
}

func (s *spool) writeSynced(file string, data []byte) error {
	f, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, s.sync(f), f.Close())
}

func (s *spool) syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(s.sync(f), f.Close())
}

// makeDir is os.MkdirAll, with each new directory synced into its parent.
func (s *spool) makeDir(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := s.makeDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.syncDir(parent)
}
