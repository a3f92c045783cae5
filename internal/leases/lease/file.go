package lease

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An archive file is blocks, their index and a footer. See docs/formats/lease-archive.md.
const (
	fileMagic   = "LMLEASE"
	fileVersion = 5
	// In rowsVersion a block is packed records, not columns. Before scopedVersion an
	// address is only an IP, and an acquire has no source. Version 4 adds claims and the ends of terms,
	// and version 5 zones, versions and the copies of other regions' leases.
	rowsVersion   = 1
	scopedVersion = 3
	// blockBytes of records are compressed together. A lookup unpacks one block, and
	// the index of 30 days at 300 events a second takes about 20 MB.
	blockBytes  = 64 << 10
	footerBytes = 8 + 8 + 4 + 4 + len(fileMagic) + 1
)

// A block holds the records of addresses first to last. One address may span blocks.
type block struct {
	first, last    address.Address
	offset         int64
	size, checksum uint32
	version        byte
}

var (
	// The options are constant and valid, so neither constructor can fail.
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(2*blockBytes),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true))
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(4*blockBytes))
		return d
	})
)

// encodeFile writes sorted records as an archive file.
func encodeFile(w io.Writer, cuts cutRange, records iter.Seq2[record, error]) error {
	out := bufio.NewWriterSize(w, 4*blockBytes) // It keeps its first error for Flush.
	var rows, compressed, index []byte
	var fields columns
	var first address.Address
	var last record
	flush := func() {
		if len(rows) == 0 {
			return
		}
		compressed = fields.compress(compressed[:0])
		_, _ = out.Write(compressed)
		index = appendScope(first.IP.Append(index), first)
		index = appendScope(last.addr.IP.Append(index), last.addr)
		index = binary.LittleEndian.AppendUint32(index, uint32(len(compressed)))
		index = binary.LittleEndian.AppendUint32(index, platform.Checksum(0, compressed))
		rows, fields, last = rows[:0], columns{}, record{}
	}
	for r, err := range records {
		if err != nil {
			return err
		}
		if len(rows) == 0 {
			first = r.addr
		}
		fields.add(r, last)
		last, rows = r, r.append(rows)
		if len(rows) >= blockBytes {
			flush()
		}
	}
	flush()
	tail := binary.LittleEndian.AppendUint64(index, cuts.First)
	tail = binary.LittleEndian.AppendUint64(tail, cuts.Last)
	tail = binary.LittleEndian.AppendUint32(tail, uint32(len(index)/indexEntryBytes(fileVersion)))
	tail = binary.LittleEndian.AppendUint32(tail, indexChecksum(fileVersion, tail))
	_, _ = out.Write(append(append(tail, fileMagic...), fileVersion))
	return out.Flush()
}

// indexEntryBytes is two addresses, a size and a checksum.
func indexEntryBytes(version byte) int {
	return 2*(16+4*int(bit(version >= scopedVersion))) + 4 + 4
}

// indexChecksum starts from the version, so that a file can't pass for another.
func indexChecksum(version byte, index []byte) uint32 {
	return platform.Checksum(uint32(version-rowsVersion), index)
}

// decodeIndex reads and checks the index of a file that should hold cuts.
func decodeIndex(f io.ReaderAt, size int64, cuts cutRange) ([]block, error) {
	footer, err := readAt(f, size-int64(footerBytes), int64(footerBytes))
	if err != nil {
		return nil, err
	}
	if string(footer[24:footerBytes-1]) != fileMagic {
		return nil, fmt.Errorf("%w: not a lease archive, or cut short", platform.ErrDamaged)
	}
	version := footer[footerBytes-1]
	if version < rowsVersion || version > fileVersion {
		return nil, fmt.Errorf("%w, or has format version %d, and this release reads up to version %d", platform.ErrDamaged, version, fileVersion)
	}
	count := int64(binary.LittleEndian.Uint32(footer[16:]))
	indexBytes := count * int64(indexEntryBytes(version))
	end := size - int64(footerBytes) - indexBytes
	index, err := readAt(f, end, indexBytes+20)
	if err != nil {
		return nil, err
	}
	if indexChecksum(version, index) != binary.LittleEndian.Uint32(footer[20:]) {
		return nil, fmt.Errorf("index: %w", platform.ErrDamaged)
	}
	if has := (cutRange{binary.LittleEndian.Uint64(footer), binary.LittleEndian.Uint64(footer[8:])}); has != cuts {
		return nil, fmt.Errorf("%w: it holds the records of %s", platform.ErrDamaged, has.name())
	}
	blocks, offset := make([]block, 0, count), int64(0)
	in := fieldReader{packed.Reader{Rest: index}}
	for range count {
		b := block{offset: offset, version: version}
		for _, a := range []*address.Address{&b.first, &b.last} {
			a.IP = in.ip()
			if version >= scopedVersion {
				in.scope(a)
			}
		}
		b.size, b.checksum = binary.LittleEndian.Uint32(in.fixed(4)), binary.LittleEndian.Uint32(in.fixed(4))
		blocks, offset = append(blocks, b), offset+int64(b.size)
	}
	if offset != end {
		return nil, fmt.Errorf("%w: the blocks do not fill it", platform.ErrDamaged)
	}
	return blocks, nil
}

func (b block) read(f io.ReaderAt) (rows []byte, err error) {
	compressed, err := readAt(f, b.offset, int64(b.size))
	if err != nil {
		return nil, err
	}
	if platform.Checksum(0, compressed) != b.checksum {
		return nil, fmt.Errorf("block at byte %d: %w", b.offset, platform.ErrDamaged)
	}
	data, err := decompressor().DecodeAll(compressed, make([]byte, 0, blockBytes+2*maxRecordBytes))
	if err != nil || b.version == rowsVersion {
		return data, err
	}
	return unpackColumns(data, b.version)
}

func readAt(f io.ReaderAt, offset, size int64) ([]byte, error) {
	if offset < 0 {
		return nil, fmt.Errorf("%w: it is cut short", platform.ErrDamaged)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(f, offset, size), data)
	return data, err
}

// readBlocks calls visit, until it returns false, with each block that is wanted.
func (t *Table) readBlocks(s *segment, wanted func(*block) bool, visit func(rows []byte) bool) error {
	f, err := t.fs.Open(t.path(s.cutRange))
	if err != nil {
		return err
	}
	defer f.Close()
	index, err := s.loadIndex(f)
	if err != nil {
		return err
	}
	for _, b := range index {
		if !wanted(&b) {
			continue
		}
		if rows, err := b.read(f); err != nil || !visit(rows) {
			return err
		}
	}
	return nil
}

func (s *segment) loadIndex(f platform.File) ([]block, error) {
	if index := s.index.Load(); index != nil {
		return *index, nil
	}
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	index, err := decodeIndex(f, size, s.cutRange)
	if err == nil {
		s.index.Store(&index)
	}
	return index, err
}
