package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Read returns the payload at a location, in buf if that is large enough. It blocks
// the calling lane and bypasses the page cache. The error matches ErrDeleted or
// ErrCorrupt where those are the cause.
func (l *Log) Read(at Location, buf []byte) ([]byte, error) {
	data, err := l.read(at, buf)
	if err == nil {
		return data, nil
	}
	// The check comes last, since the file may be deleted or reused during the read.
	if at.Segment < l.Stats().First {
		return nil, ErrDeleted
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("read %s at offset %d: %w", segmentName(l.options.Dir, at.Segment), at.Offset, err)
}

func (l *Log) read(at Location, buf []byte) ([]byte, error) {
	if at.Size == 0 {
		return buf[:0], nil
	}
	f, err := l.env.FS().OpenDirect(segmentName(l.options.Dir, at.Segment))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	skip := int64(at.Offset % platform.BlockBytes)
	blocks := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(blocks)
	*blocks = platform.AlignedBuffer(*blocks, platform.WholeBlocks(skip+int64(at.Size)))
	if _, err := f.ReadAt(*blocks, int64(at.Offset)-skip); err != nil {
		return nil, err
	}
	data := (*blocks)[skip:][:at.Size]
	if platform.Checksum(0, data) != at.Sum {
		return nil, ErrCorrupt
	}
	return append(buf[:0], data...), nil
}
