// Package records reads files of flows and lease events: JSON Lines, CSV and
// Hubble's JSON, gzipped or not, as programs and spreadsheets save them. It reads access logs too.
package records

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// Options settle what a file leaves open.
type Options struct {
	// Zone is the zone of times that name none. If it is nil, they are refused.
	Zone *time.Location
	// DateOrder says how to read 01/02/2027. If it is empty, such a date is refused.
	DateOrder DateOrder
	// HubbleLeases takes leases from the names in Hubble's events.
	HubbleLeases bool
	// LeaseScopes reads the scopes that lease requests state. Otherwise they are ignored.
	LeaseScopes bool
	// Scope is that of the records that name no network. Its Local also serves those
	// that name only a network.
	Scope api.Scope
	// Whole says that a CSV file whose last row has no line end was not cut short. Otherwise it is refused.
	Whole bool
	// Unfiltered says that the captures have all the events of every node, so a SYN that has no answer in them got none.
	Unfiltered bool
	// Logs are the paths of access logs, which have LogFormat. Middlebox stands in where a line lacks its proxy's own address.
	Logs      []string
	LogFormat accesslog.Format
	Middlebox netip.Addr
	// NotAfter, if set, refuses later times.
	NotAfter time.Time
	// OnRead, if set, is told of each so many bytes read, from several goroutines.
	OnRead func(bytes int)
}

// An Event is a lease event, with what its request would say about it.
type Event struct {
	Event  api.Event
	Source string
	Scope  wire.Scope
	// EffectiveFrom is what a cluster answered, if the event came too late.
	EffectiveFrom time.Time
	// Actual says that the name of its End is one for what has happened, and never for a plan.
	Actual bool
}

// A LineError says what is wrong with a file, and where.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

const (
	// blockBytes is the text that one goroutine parses at a time.
	blockBytes = 1 << 20
	// maxRecordBytes fits a request of api.MaxFlows flows, indented.
	maxRecordBytes = 64 << 20
	// maxParsers is about what one goroutine can keep fed from a gzipped file.
	maxParsers = 8
)

// A block is whole records of a file's text.
type block struct {
	text []byte
	line int // The number of its first line.
}

// parsed is what a block holds.
type parsed struct {
	flows    scopedFlows
	events   []Event
	requests []namedBatch
	scoped   []api.LeaseRequest
	apart    map[wire.Scope]*rowsApart
	hubble   hubbleEvents
	ignored  ignored
	icmpRows int
	// portless repeats those of the flows that name their observer, and have no source port.
	portless map[wire.Scope][]report
	// missed is what the bodies without flows say.
	missed Missed
}

// rowsApart has a block's rows of one scope that are not just flows.
type rowsApart struct {
	reports []report
	former  []formerRow
	// unlisted has the numbers of those that are not among the block's flows.
	unlisted []int
}

// A parser reads one block.
type parser struct {
	*Options
	parsed
	scopes map[[2]cell]wire.Scope // By network and local, as written.
}

// A namedBatch is the flows of one request body, which a file may repeat.
type namedBatch struct {
	name   batchName
	line   int
	flows  scopedFlows
	logged loggedBody
	missed Missed
}

type batchName struct {
	source, run string
	seq         uint64
}

// A format cuts text into blocks and parses them. Both are safe for concurrent use.
type format interface {
	// cut returns the length of a run of whole records at the start of text, or 0.
	cut(text []byte) int
	parse(block) (parsed, error)
}

// read parses a file in parallel, and gives its blocks to take in order.
func read(ctx context.Context, r io.Reader, opts *Options, take func(parsed) error) error {
	text, err := decode(r)
	if err != nil {
		return err
	}
	type result struct {
		parsed
		err error
	}
	results := make(chan chan result, min(runtime.GOMAXPROCS(0), maxParsers))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for next := range results {
			got := <-next
			if got.err == nil {
				got.err = take(got.parsed)
			}
			if got.err != nil {
				return got.err
			}
		}
		return nil
	})
	err = split(text, opts, func(f format, b block) error {
		next := make(chan result, 1)
		select {
		case results <- next:
		case <-ctx.Done():
			return ctx.Err()
		}
		go func() {
			p, err := f.parse(b)
			next <- result{p, err}
		}()
		return ctx.Err()
	})
	close(results)
	if earlier := group.Wait(); earlier != nil {
		return earlier
	}
	return err
}

// decode returns a file's text as UTF-8.
func decode(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(r, 64<<10)
	r = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		var err error
		if r, err = gzip.NewReader(buffered); err != nil {
			return nil, fmt.Errorf("the gzip header is damaged: %w", err)
		}
	}
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop)), nil
}

// split finds the format of text, and gives it to each with one block at a time.
func split(text io.Reader, opts *Options, each func(format, block) error) error {
	var f format
	var onlyCR bool
	for rest := (block{line: 1}); ; {
		b, end, err := extend(text, rest)
		if err != nil {
			return err
		}
		if f == nil {
			onlyCR = !bytes.Contains(b.text, newline)
		}
		if onlyCR {
			b.text = bytes.ReplaceAll(b.text, []byte("\r"), newline)
		}
		if f == nil {
			if f, b, err = detect(b, opts); err != nil {
				return err
			}
		}
		if end {
			return each(f, b)
		}
		n := f.cut(b.text)
		if n == 0 && len(b.text) > maxRecordBytes {
			return &LineError{b.line, fmt.Errorf("no record ends within %d MiB; put one on each line, and close each quote", maxRecordBytes>>20)}
		}
		rest = block{b.text[n:], b.line + bytes.Count(b.text[:n], newline)}
		if err := each(f, block{b.text[:n], b.line}); err != nil {
			return err
		}
	}
}

var newline = []byte("\n")

// extend returns a copy of b with more text, and whether that is all there is.
func extend(text io.Reader, b block) (_ block, end bool, err error) {
	more := int64(max(blockBytes, len(b.text)))
	buf := bytes.NewBuffer(append(make([]byte, 0, len(b.text)+int(more)+bytes.MinRead), b.text...))
	_, err = io.CopyN(buf, text, more)
	switch b.text = buf.Bytes(); {
	case errors.Is(err, io.ErrUnexpectedEOF):
		return b, false, errors.New("the file is cut short")
	case errors.Is(err, io.EOF):
		return b, true, nil
	}
	return b, false, err
}
