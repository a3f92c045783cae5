package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// A file ends with its footer's length and CRC-32C, the magic and the version.
const (
	magic = "LMH"
	// Up to version 3 none is a draft or has requests. Up to 2 they have no targets or kinds, and 1 differs in its blocks and its evidence.
	version      = 4
	trailerBytes = 4 + 4 + len(magic) + 1
)

// parkedFlag is added to the kind of a path that is Parked.
const parkedFlag = 64

var errFooter = fmt.Errorf("%w: its footer is malformed", platform.ErrDamaged)

// An extent is a checksummed piece of a file.
type extent struct {
	offset    int64
	size, sum uint32
}

// A block is up to blockRows rows, from key first on.
type block struct {
	first hop.Key
	extent
}

// A footer describes a file. It is immutable.
type footer struct {
	old    bool // Of version 1.
	span   Span
	totals []Totals // One for each window of a minute, and one in all for a roll-up.
	paths
	byCallee, byCaller []block
	evidence           extent
	source             extent // Only a draft has the rows that it was made from.
}

// appendTo appends the footer and the trailer.
func (f *footer) appendTo(file []byte) []byte {
	start := len(file)
	file = append(file, version) // Again, where the checksum covers it.
	file = packed.Append(file, uint64(f.span.Start), uint64(f.span.Length))
	for _, t := range f.totals {
		file = packed.Append(file, uint64(t.Flows), uint64(t.Unattributed))
	}
	file = packed.Append(file, uint64(len(f.ports)))
	var last collapse.Path
	for p := range f.all() {
		sameWay := p.Via == last.Via && p.Entry == last.Entry && p.Target == last.Target && p.Kind == last.Kind && p.Parked == last.Parked
		file = packed.Append(file, uint64(p.Callee-last.Callee)<<2|packed.Bit(sameWay)<<1|packed.Bit(p.Unresolved), uint64(p.Port))
		if !sameWay {
			file = packed.AppendString(packed.Append(file, uint64(p.Entry)), string(p.Via))
			file = packed.Append(packed.AppendString(file, string(p.Target)), packed.Bit(p.Parked)*parkedFlag|uint64(p.Kind))
		}
		last = p
	}
	for _, index := range [][]block{f.byCallee, f.byCaller} {
		file = packed.Append(file, uint64(len(index)))
		var first hop.Key
		for _, b := range index {
			file = packed.Append(file, uint64(b.first-first), uint64(b.size), uint64(b.sum))
			first = b.first
		}
	}
	file = packed.Append(file, uint64(f.evidence.size), uint64(f.evidence.sum))
	if f.span.Draft != 0 {
		file = packed.Append(file, uint64(f.source.size), uint64(f.source.sum))
	}
	body := file[start:]
	file = binary.LittleEndian.AppendUint32(file, uint32(len(body)))
	file = binary.LittleEndian.AppendUint32(file, platform.Checksum(0, body))
	return append(append(file, magic...), version)
}

// readFooter reads the footer of a file of the given size, which must cover span.
func readFooter(file io.ReaderAt, size int64, span Span) (*footer, error) {
	trailer := make([]byte, trailerBytes)
	end := size - int64(trailerBytes)
	if err := readAt(file, trailer, end); err != nil {
		return nil, err
	}
	if string(trailer[8:8+len(magic)]) != magic {
		return nil, errFooter
	}
	v := trailer[trailerBytes-1]
	if v == 0 || v > version {
		return nil, fmt.Errorf("%w, or has format version %d, and this release reads up to version %d", platform.ErrDamaged, v, version)
	}
	at := extent{size: binary.LittleEndian.Uint32(trailer), sum: binary.LittleEndian.Uint32(trailer[4:])}
	if at.offset = end - int64(at.size); at.offset < 0 {
		return nil, errFooter
	}
	body, err := at.read(file, nil)
	if err != nil {
		return nil, err
	}
	return parseFooter(body, span, at.offset, v)
}

// parseFooter decodes a footer that follows dataBytes of blocks and evidence.
func parseFooter(body []byte, span Span, dataBytes int64, v byte) (*footer, error) {
	r := &packed.Reader{Rest: body}
	if v > 1 && r.Byte() != v {
		return nil, errFooter
	}
	f := &footer{old: v == 1, span: Span{hop.Window(r.Uint()), hop.Window(r.Uint()), span.Draft}, totals: make([]Totals, span.cells())}
	for i := range f.totals {
		f.totals[i] = Totals{int64(r.Uint()), int64(r.Uint())}
	}
	f.parsePaths(r, v)
	var offset int64
	next := func() extent {
		e := extent{offset, uint32(r.Uint()), uint32(r.Uint())}
		offset += int64(e.size)
		return e
	}
	for _, index := range []*[]block{&f.byCallee, &f.byCaller} {
		*index = make([]block, r.Count(3))
		var first hop.Key
		for i := range *index {
			first += hop.Key(r.Uint())
			(*index)[i] = block{first, next()}
		}
	}
	if f.evidence = next(); span.Draft != 0 {
		f.source = next()
	}
	if !r.Done() || f.span != span || offset != dataBytes {
		return nil, errFooter
	}
	return f, nil
}

func (f *footer) parsePaths(r *packed.Reader, v byte) {
	n := r.Count(2)
	f.ports = make([]uint16, 0, n)
	var p collapse.Path
	for range n {
		tag := r.Uint()
		p.Callee, p.Unresolved, p.Port = p.Callee+hop.ServiceID(tag>>2), tag&1 == 1, uint16(r.Uint())
		if tag&2 == 0 {
			p.Entry, p.Via = hop.Party(r.Uint()), collapse.Via(r.Text())
			if v > 2 {
				p.Target, p.Kind = collapse.Target(r.Text()), hop.Kind(r.Byte())
				p.Kind, p.Parked = p.Kind&^parkedFlag, p.Kind&parkedFlag != 0
			}
		}
		r.Failed = r.Failed || p.Callee > maxNumber || !p.Kind.Known()
		f.add(p)
	}
	f.ways, f.meetings = slices.Clone(f.ways), sync.OnceValue(f.listMeetings)
}

// read returns the extent's verified bytes, in buf's memory.
func (e extent) read(file io.ReaderAt, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], int(e.size))[:e.size]
	if err := readAt(file, buf, e.offset); err != nil {
		return nil, err
	}
	return buf, e.verify(buf)
}

func (e extent) verify(data []byte) error {
	if platform.Checksum(0, data) != e.sum {
		return fmt.Errorf("%w: the %d bytes at offset %d fail their checksum", platform.ErrDamaged, e.size, e.offset)
	}
	return nil
}

func readAt(file io.ReaderAt, buf []byte, offset int64) error {
	if offset >= 0 {
		n, err := file.ReadAt(buf, offset)
		if n == len(buf) {
			return nil
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
	return fmt.Errorf("%w: it is cut short", platform.ErrDamaged)
}
