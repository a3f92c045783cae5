package history

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

// cachedFooters bounds the footers in memory. A question about the last minutes and
// the hour before them reads up to 20 files, and a footer with 10,000 paths takes
// 450 KB. The least recently used goes first.
const cachedFooters = 40

// The newest minutes are read by nearly every question, a block or two from each, and opening a file costs more
// than decoding those. So their rows stay in memory, at about 700 KB a minute. The last 10 minutes have up to 9 that are sealed.
const (
	heldMinutes  = 9
	maxHeldBytes = 2 << 20 // For one minute.
)

// A FileError says which file could not be read, so that it can be repaired.
type FileError struct {
	Span Span
	Err  error
}

func (e *FileError) Error() string { return fmt.Sprintf("history file %s: %v", e.Span.Name(), e.Err) }

func (e *FileError) Unwrap() error { return e.Err }

// A Store reads and writes the files in one directory. It is safe for concurrent
// use, and keeps a file open only while reading it.
type Store struct {
	fs      platform.FS
	dir     string
	footers *lru.Cache[Span, *footer]
	held    [heldMinutes]atomic.Pointer[heldFile] // The minutes take the places in turn.
}

// readers serve all stores, so that a question's shards work in memory that the first has warmed.
var readers = sync.Pool{New: func() any { return new(reader) }}

// A heldFile is a file's footer, and the blocks that it starts with.
type heldFile struct {
	*footer
	blocks bytes.Reader
}

// NewStore returns the store in dir.
func NewStore(fs platform.FS, dir string) *Store {
	footers, err := lru.New[Span, *footer](cachedFooters)
	if err != nil {
		panic(fmt.Sprintf("BUG: %v", err))
	}
	return &Store{fs: fs, dir: dir, footers: footers}
}

// Write durably stores the file that b has built.
func (s *Store) Write(b *Builder) (File, error) {
	data := b.Bytes()
	err := platform.WriteAtomic(s.fs, path.Join(s.dir, b.span.Name()), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	return File{b.span, int64(len(data))}, err
}

// Sum adds to dst the rows of the windows [from, to) that match the filter, and
// returns the totals of all rows there.
func (s *Store) Sum(dst *collapse.Sum, c *Catalog, filter collapse.Filter, from, to hop.Window) (Totals, error) {
	var totals Totals
	spans, err := c.coverApart(from, filter.UntargetedBefore, to)
	if err != nil {
		return totals, err
	}
	for i := 0; i < len(spans) && err == nil && !dst.GivenUp(); i++ {
		err = s.readRows(c, spans[i], filter.Narrow(), func(r *reader) error {
			r.addTotals(&totals, from, to)
			return r.addRows(dst, filter, from, to)
		})
	}
	return totals, err
}

// A MinuteRow has a caller's count on a path in each window from Start on.
type MinuteRow struct {
	Path   collapse.Path
	Caller hop.Party
	Start  hop.Window
	Counts [Minute]hop.Count
}

// VisitMinutes is Sum for a reader that needs each window apart, so from must not be before c.Fine. A row
// may have windows outside [from, to). It is good until use returns.
func (s *Store) VisitMinutes(c *Catalog, filter collapse.Filter, from, to hop.Window, use func(*MinuteRow)) (totals Totals, err error) {
	var row MinuteRow
	for _, span := range c.appendCover(nil, 0, from, to) {
		err := s.readRows(c, span, filter.Narrow(), func(r *reader) error {
			r.addTotals(&totals, from, to)
			row.Start = span.Start
			return r.visitMatching(filter, func(p collapse.Path) { row.Path = p }, func(caller hop.Party, e *entry, excess []byte) {
				row.Caller = caller
				e.minute(&row.Counts, excess)
				use(&row)
			})
		})
		if err != nil {
			return totals, err
		}
	}
	return totals, nil
}

func (s *Store) heldAt(span Span) *atomic.Pointer[heldFile] {
	return &s.held[uint64(span.Start/Minute)%heldMinutes]
}

// readRows lets use read a file's blocks, from memory if it wants few of a minute that is held.
func (s *Store) readRows(c *Catalog, span Span, few bool, use func(*reader) error) error {
	if !few || span.Length != Minute || span.Start < c.Sealed-heldMinutes*Minute {
		return s.each([]Span{span}, use)
	}
	if h := s.heldAt(span).Load(); h != nil && h.span == span {
		if err := withReader(h.footer, &h.blocks, use); err != nil {
			return s.failed(span, err)
		}
		return nil
	}
	return s.each([]Span{span}, func(r *reader) error {
		if r.evidence.offset <= maxHeldBytes {
			data := make([]byte, r.evidence.offset)
			if err := readAt(r.file, data, 0); err != nil {
				return err
			}
			h := &heldFile{r.footer, *bytes.NewReader(data)}
			r.file = &h.blocks
			if older := s.heldAt(span).Swap(h); older != nil && older.span != span { // Few questions go back so far.
				s.footers.Remove(older.span)
			}
		}
		return use(r)
	})
}

// AppendEvidence appends the hops that proxies made in w or, where only hours are
// kept, in its hour.
func (s *Store) AppendEvidence(dst []hop.Key, c *Catalog, w hop.Window) ([]hop.Key, error) {
	from, to := w, w+1
	if w < c.Fine {
		from, to = Floor(w, Hour), Floor(w, Hour)+Hour
	}
	hops, err := s.Evidence(c, from, to)
	return append(dst, hops...), err
}

// Evidence returns, in order, the hops that proxies made in [from, to).
func (s *Store) Evidence(c *Catalog, from, to hop.Window) ([]hop.Key, error) {
	spans, err := c.cover(from, to)
	if err != nil {
		return nil, err
	}
	hops := map[hop.Key]bool{}
	err = s.each(spans, func(r *reader) error {
		return r.visitEvidence(from, to, func(k hop.Key, _ hop.Window) { hops[k] = true })
	})
	return slices.Sorted(maps.Keys(hops)), err
}

// NoteEvidence sets, for each hop that a proxy made in [from, to), the last of those windows
// that has it. It passes over the windows that are kept only as whole hours.
func (s *Store) NoteEvidence(last map[hop.Key]hop.Window, c *Catalog, from, to hop.Window) error {
	return s.each(c.appendCover(nil, levelOf(Span{Length: Minute}), from, to), func(r *reader) error {
		return r.visitEvidence(from, to, func(k hop.Key, w hop.Window) { last[k] = w })
	})
}

// RollUp writes the file of span, from the shorter ones in it.
func (s *Store) RollUp(c *Catalog, span Span, maxRows int) (File, error) {
	b, kept := NewBuilder(span, 0), collapse.Everything
	kept.Records = collapse.RolledUp
	b.Sum.Bound(func(rows int) bool { return rows > maxRows })
	err := s.each(c.appendCover(nil, levelOf(span)-1, span.Start, span.End()), func(r *reader) error {
		r.addTotals(&b.totals[0], span.Start, span.End())
		if err := r.visitEvidence(span.Start, span.End(), func(k hop.Key, _ hop.Window) { b.evidence[k] = 1 }); err != nil {
			return err
		}
		return r.addRows(&b.Sum, kept, span.Start, span.End())
	})
	if err != nil {
		return File{}, err
	}
	if b.Sum.GivenUp() {
		return File{}, ErrTooLarge
	}
	return s.Write(b)
}

// ErrTooLarge means that a file has more rows than there is memory to build it in.
var ErrTooLarge = errors.New("it has too many different pairs of services for the memory that is free")

// Stat returns the catalog's entry for a file that came from a peer.
func (s *Store) Stat(span Span) (File, error) {
	f, err := s.fs.Open(path.Join(s.dir, span.Name()))
	if err != nil {
		return File{}, err
	}
	defer f.Close()
	size, err := f.Size()
	return File{span, size}, err
}

// Verify checks every byte of a file against its checksums.
func (s *Store) Verify(span Span) error {
	if err := s.read(span, false, (*reader).verify); err != nil {
		return &FileError{span, err}
	}
	return nil
}

// CheckFile is Verify for a file that no store has yet.
func CheckFile(fs platform.FS, dir, name string) error {
	span, _ := ParseName(name)
	return NewStore(fs, dir).Verify(span)
}

func (s *Store) each(spans []Span, use func(*reader) error) error {
	for _, span := range spans {
		if err := s.read(span, true, use); err != nil {
			return s.failed(span, err)
		}
	}
	return nil
}

// failed forgets a file that could not be read, since a repair will replace it.
func (s *Store) failed(span Span, err error) error {
	s.footers.Remove(span)
	s.heldAt(span).Store(nil)
	return &FileError{span, err}
}

func (s *Store) read(span Span, cached bool, use func(*reader) error) error {
	file, err := s.fs.Open(path.Join(s.dir, span.Name()))
	if err != nil {
		return err
	}
	defer file.Close()
	var f *footer
	if cached {
		f, _ = s.footers.Get(span)
	}
	if f == nil {
		size, err := file.Size()
		if err != nil {
			return err
		}
		if f, err = readFooter(file, size, span); err != nil {
			return err
		}
		if cached {
			s.footers.Add(span, f)
		}
	}
	return withReader(f, file, use)
}

func withReader(f *footer, file io.ReaderAt, use func(*reader) error) error {
	r := readers.Get().(*reader)
	defer readers.Put(r)
	r.footer, r.file = f, file
	return use(r)
}
