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

// headBytes is how much of a file's start, and of its last line, a cursor keeps. Two files may begin alike, so only the second is proof.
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
	// Overwritten is the file's size when its start was last written over, until it has grown. Lines go where no cursor can follow meanwhile.
	Overwritten int64 `json:"overwritten,omitempty"`
	// Size is what the file had when it last grew, and Tail its last line then. A file that still has that line there has not been truncated.
	Size int64  `json:"size,omitempty"`
	Tail []byte `json:"tail,omitempty"`
	// Modified is the file's time until it is seen to grow. Only that shows that its writer is at its end.
	Modified int64 `json:"modified,omitempty"`
	// Sum is the CRC of its text at that time, or 0. It tells a file that was touched from one that was written to.
	Sum uint32 `json:"sum,omitempty"`
	// First is the time of its first request, if it is known to have one. Until then a restart can't tell it from a successor with its inode.
	First int64 `json:"first,omitempty"`
	// No request before Offset is later than Latest. Floor is set in a text that may have been read before: its
	// requests are left out until one is later than that.
	Latest int64 `json:"latest,omitempty"`
	Floor  int64 `json:"floor,omitempty"`
	accesslog.Memory
}

// A file is one generation of a log. It has no handle while it is being looked for, as after a restart.
type file struct {
	cursor
	// log is the path at which it was written, or empty if that is no longer followed. Live says that it is still there.
	log    string
	live   bool
	device uint64
	handle *os.File
	grew   time.Time
	// unread says that the file may have whole lines past the cursor.
	unread bool
	// deleted says that it had no name at the last refresh, wasLive that it was live at the scan before, and resumed that its cursor was another's.
	deleted, wasLive, resumed bool
	summing                   summing
	// seen is its time at the last refresh.
	seen int64
	// original had all the text of a waiting file, when that had the size copied.
	original *file
	copied   int64
	// wasBare says that it was live and had no request at the last scan. Its lines are then new, however long they were buffered.
	wasBare bool
	// sought counts the scans that have looked for the file in vain.
	sought int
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
		f.Modified = f.seen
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
	tail := f.Tail
	if info.Size() > f.Size {
		tail = f.lineBefore(info.Size()) // It is read before the old one is checked, so that both are of one text.
	}
	if info.Size() < f.Size || f.Size > 0 && !f.hasTailOf(f) {
		return false, nil
	}
	if f.deleted = info.Sys().(*syscall.Stat_t).Nlink == 0; !bytes.HasPrefix(head[:n], f.Head) {
		f.Head, f.Overwritten = nil, info.Size() // The rest is the old text, which must not be read again.
	}
	if n < headBytes {
		n = bytes.LastIndexByte(head[:n], '\n') + 1 // Part of a line may be the start of any file.
	}
	if n > len(f.Head) {
		f.Head = bytes.Clone(head[:n])
	}
	if f.seen = info.ModTime().UnixNano(); info.Size() > f.Size {
		f.Modified, f.Sum, f.summing = 0, 0, summing{}
		f.Size, f.Tail, f.grew, f.Finished, f.unread = info.Size(), tail, time.Now(), false, true
	}
	return true, nil
}

// lineBefore returns up to headBytes of the last whole line before an offset, with what follows it. It returns none if they can't be read.
func (f *file) lineBefore(end int64) []byte {
	text := make([]byte, min(end, headBytes))
	if _, err := f.handle.ReadAt(text, end-int64(len(text))); err != nil {
		return nil
	}
	return text[bytes.LastIndexByte(text[:max(0, bytes.LastIndexByte(text, '\n'))], '\n')+1:]
}

// hasTailOf reports whether f has the line that an earlier look found last, in the same place.
func (f *file) hasTailOf(earlier *file) bool {
	text := make([]byte, len(earlier.Tail))
	_, err := f.handle.ReadAt(text, earlier.Size-int64(len(text)))
	return err == nil && len(text) > 0 && bytes.Equal(text, earlier.Tail)
}

// continues reports whether f is proven to have the text that an earlier cursor has read. One of release 0.6.0 has only its head for that.
func (f *file) continues(earlier *file) bool {
	if earlier.Size == 0 {
		return f.sharesStart(earlier) && f.Size >= earlier.Offset
	}
	return len(earlier.Head) > 0 && f.Size >= earlier.Size && f.hasTailOf(earlier)
}

// sharedLines returns the length of the whole lines with which two open files both begin.
func (f *file) sharedLines(other *file) (shared int64) {
	const piece = 64 << 10
	ours, theirs := make([]byte, piece), make([]byte, piece)
	for at := int64(0); ; at += piece {
		n, _ := f.handle.ReadAt(ours[:min(piece, f.Size-at)], at) // Reading the log reports any failure.
		m, _ := other.handle.ReadAt(theirs, at)
		same := 0
		for same < min(n, m) && ours[same] == theirs[same] {
			same++
		}
		if i := bytes.LastIndexByte(ours[:same], '\n'); i >= 0 {
			shared = at + int64(i) + 1
		}
		if same < piece {
			return shared
		}
	}
}

// sharesStart reports whether two files begin alike, as a file and a copy of it do.
func (f *file) sharesStart(other *file) bool {
	n := min(len(f.Head), len(other.Head))
	return n > 0 && bytes.Equal(f.Head[:n], other.Head[:n])
}

// mayOverlap reports whether two files begin with the same line, or with the same part of a long one.
func (f *file) mayOverlap(other *file) bool {
	first := f.Head[:bytes.IndexByte(f.Head, '\n')+1]
	return f.sharesStart(other) || len(first) > 0 && bytes.HasPrefix(other.Head, first)
}

// resume has f go on where an earlier cursor stood in the same text.
func (f *file) resume(earlier *file) {
	if earlier.log != "" {
		f.log, f.live = earlier.log, f.live && f.log == earlier.log
	}
	f.Offset, f.Skipping, f.Memory, f.resumed = earlier.Offset, earlier.Skipping, earlier.Memory, true
	f.Latest, f.Floor = earlier.Latest, earlier.Floor
	f.Finished, f.Overwritten = earlier.Finished && f.Offset == f.Size && !f.live, earlier.Overwritten
	if f.Inode == earlier.Inode && f.Size == earlier.Size && earlier.Modified != 0 {
		f.Modified, f.Sum = earlier.Modified, earlier.Sum
	}
}

// skipAll moves the cursor to the file's end, given a time by which all was written.
func (f *file) skipAll(written time.Time) {
	var last [1]byte
	_, err := f.handle.ReadAt(last[:], f.Size-1)
	f.Offset, f.Skipping = f.Size, err == nil && last[0] != '\n'
	f.Latest, f.Finished = written.UnixNano(), !f.live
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
	lines, f.unread = buf[:bytes.LastIndexByte(buf[:n], '\n')+1], f.Offset+int64(n) < f.Size
	if len(lines) == 0 {
		if zeros := n - len(bytes.TrimLeft(buf[:n], "\x00")); n == len(buf) && zeros > 1 {
			f.Offset += int64(zeros - 1) // The last stays, to show that the next line follows a hole.
		} else if n == len(buf) {
			long, f.Offset, f.Skipping = !f.Skipping, f.Offset+int64(n), true
		}
		return nil, long, nil
	}
	if f.Offset += int64(len(lines)); f.Skipping {
		lines, f.Skipping = lines[bytes.IndexByte(lines, '\n')+1:], false
	}
	return lines, false, nil
}
