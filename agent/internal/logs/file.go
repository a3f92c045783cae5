package logs

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
)

// headBytes is how much of a file's start identifies it. Any line has a time, so two files differ within that.
const headBytes = 1024

// errTruncated says that a file must be scanned again before it is read.
var errTruncated = errors.New("the file has been truncated")

// A cursor is how far a file has been read.
//
// Invariant: each line before Offset is in exactly one spooled batch, or has been reported as lost, or
// is from before the log was first followed.
type cursor struct {
	// Head is the file's start, which stays the same when it is renamed or copied. Inode tells it from its copy.
	Head   []byte `json:"head"`
	Inode  uint64 `json:"inode"`
	Offset int64  `json:"offset"`
	// Skipping says that Offset is inside a line, whose rest is to be left out.
	Skipping bool `json:"skipping,omitempty"`
	// Finished says that the file has been rotated and read to its end, and has then been quiet.
	Finished bool `json:"finished,omitempty"`
	accesslog.Memory
}

// A file is one generation of a log. It has no handle while it is being looked for, as after a restart.
type file struct {
	cursor
	// log is the path at which it was written, and live says that it is still there.
	log    string
	live   bool
	device uint64
	handle *os.File
	// size is what the file had when it last grew, at grew.
	size int64
	grew time.Time
	// unread says that the file may have whole lines past the cursor.
	unread bool
	// sought says that one scan has looked for the file in vain.
	sought bool
}

// openFile returns a regular file with a cursor at its start.
func openFile(path string) (*file, error) {
	handle, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // A pipe must not hold the reader up.
	if err != nil {
		return nil, err
	}
	f := &file{handle: handle, grew: time.Now()}
	info, err := handle.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = &os.PathError{Op: "follow", Path: path, Err: errors.New("not a regular file")}
	}
	if err == nil {
		id := identify(info)
		f.device, f.Inode = id.device, id.inode
		_, err = f.refresh()
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// A fileID names a file for as long as it is open.
type fileID struct{ device, inode uint64 }

func identify(info os.FileInfo) fileID {
	stat := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Its type differs between systems.
}

func (f *file) id() fileID { return fileID{f.device, f.Inode} }

func (f *file) close() {
	_ = f.handle.Close() // It was only read.
	f.handle = nil
}

// refresh reports whether the file still has all that has been seen of it, and if so notes what it has gained.
func (f *file) refresh() (intact bool, err error) {
	info, err := f.handle.Stat()
	if err != nil {
		return false, err
	}
	var head [headBytes]byte
	n, err := f.handle.ReadAt(head[:], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if info.Size() < f.size || !bytes.HasPrefix(head[:n], f.Head) {
		return false, nil
	}
	if n < headBytes {
		n = bytes.LastIndexByte(head[:n], '\n') + 1 // Part of a line may be the start of any file.
	}
	if n > len(f.Head) {
		f.Head = bytes.Clone(head[:n])
	}
	if info.Size() > f.size {
		f.size, f.grew, f.Finished, f.unread = info.Size(), time.Now(), false, true
	}
	return true, nil
}

func (f *file) isDeleted() bool {
	info, err := f.handle.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
}

// sharesStart reports whether two files begin alike, as a file and a copy of it do.
func (f *file) sharesStart(other *file) bool {
	n := min(len(f.Head), len(other.Head))
	return n > 0 && bytes.Equal(f.Head[:n], other.Head[:n])
}

// resume has f go on where an earlier cursor stood in the same text.
func (f *file) resume(earlier *file) {
	f.log, f.Offset, f.Skipping, f.Memory = earlier.log, min(earlier.Offset, f.size), earlier.Skipping, earlier.Memory
	f.Finished = earlier.Finished && f.Offset == f.size
}

// skipAll moves the cursor to the file's end.
func (f *file) skipAll() {
	var last [1]byte
	_, err := f.handle.ReadAt(last[:], f.size-1)
	f.Offset, f.Skipping = f.size, err == nil && last[0] != '\n'
}

// next returns the whole lines that follow the cursor and fit buf, and moves the cursor past them.
// Long says that it has come to a line that fits no buf.
func (f *file) next(buf []byte) (lines []byte, long bool, err error) {
	n, err := f.handle.ReadAt(buf, f.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	// The text is that of the cursor's file only if no truncation came first.
	if intact, err := f.refresh(); !intact {
		return nil, false, cmp.Or(err, errTruncated)
	}
	lines, f.unread = buf[:bytes.LastIndexByte(buf[:n], '\n')+1], f.Offset+int64(n) < f.size
	if len(lines) == 0 {
		if n == len(buf) {
			long, f.Offset, f.Skipping = !f.Skipping, f.Offset+int64(n), true
		}
		return nil, long, nil
	}
	if f.Offset += int64(len(lines)); f.Skipping {
		lines, f.Skipping = lines[bytes.IndexByte(lines, '\n')+1:], false
	}
	return lines, false, nil
}
