package join

import "github.com/leasemap/leasemap/internal/cluster/platform"

const (
	// maxDirtyBytes is how much of the indexes may be in the page cache alone: 20 s of a
	// log's share of 5M flows a second. The kernel can't give up such pages without
	// writing them first, so a node that is short of memory would stall on them.
	maxDirtyBytes = 512 << 20
	// The rest is written in small pieces, since a sync of the log may queue behind one.
	// A piece is pieceBytes, or one pieceShare of what is overdue if that is more.
	pieceBytes = 1 << 20
	pieceShare = 32
)

// WriteBack starts to write one piece of the older indexes to the disk, if any is due.
// It reports whether it did, and should then be called again soon.
func (j *Joiner) WriteBack() bool {
	f, n := j.scratch.overdue(maxDirtyBytes)
	if f != nil {
		platform.StartWriting(f.File, f.written, n)
		f.written += n
	}
	return f != nil
}

// overdue returns the file with the oldest piece, and the piece's size, if more than
// limit bytes are unwritten.
func (s *scratch) overdue(limit int64) (oldest *scratchFile, n int64) {
	excess := -limit
	for _, f := range s.files {
		if excess += f.used - f.written; oldest == nil && f.written < f.used {
			oldest = f
		}
	}
	if excess <= 0 {
		return nil, 0
	}
	return oldest, min(max(pieceBytes, excess/pieceShare), oldest.used-oldest.written)
}
