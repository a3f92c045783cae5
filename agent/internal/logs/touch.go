package logs

import (
	"hash"
	"hash/crc32"
	"io"
)

// sumBytes is about how much one scan reads for first sums, so that they hold up no line.
const sumBytes = 32 << 20

// A summing is a pass over a file that had some time as it began. The zero summing is none.
type summing struct {
	crc            hash.Hash32
	done, modified int64
}

// checkTouched goes on with the sums of the live files that have not been seen to grow.
func (p *pool) checkTouched() {
	left := int64(sumBytes)
	for _, f := range p.files {
		if f.live && f.handle != nil && f.Modified != 0 && (left > 0 || f.seen != f.Modified) {
			left -= f.checkUnchanged(f.seen)
		}
	}
}

// checkUnchanged sets Overwritten if a file that has not grown has a new time, unless it is seen to have its old text. It returns how much it has read.
func (f *file) checkUnchanged(modified int64) int64 {
	touched := modified != f.Modified
	switch {
	case !touched && (f.Sum != 0 || f.Overwritten != 0):
		f.summing = summing{}
		return 0
	case touched && f.Sum == 0, f.summing.crc != nil && f.summing.modified != modified:
		f.Overwritten, f.Sum, f.summing = f.Size, 0, summing{}
		return 0
	case f.summing.crc == nil:
		f.summing = summing{crc: crc32.NewIEEE(), modified: modified}
	}
	s := &f.summing
	piece := min(sumBytes, f.Size-s.done)
	n, _ := io.Copy(s.crc, io.NewSectionReader(f.handle, s.done, piece))
	if s.done += n; n == piece && s.done < f.Size {
		return n
	}
	var sum uint32
	if info, err := f.handle.Stat(); s.done == f.Size && err == nil && info.ModTime().UnixNano() == modified {
		sum = s.crc.Sum32()
	}
	switch f.summing = (summing{}); {
	case !touched:
		f.Sum = sum
	case sum == f.Sum:
		f.Modified = modified
	default:
		f.Overwritten, f.Sum = f.Size, 0
	}
	return n
}

// isBeingChecked reports whether a live file has a new time, and may yet prove to have been written over.
func (f *file) isBeingChecked() bool {
	return f.live && f.handle != nil && f.summing.crc != nil && f.Sum != 0
}
