package records

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// A log's requests are cut, named and compared as the flows that stand in for them.

// standIn returns the flow that stands for a request. No real flow has its marks. Its callee is a hash of the middlebox
// and the backend, so that two middleboxes' logs never pass for one. Clusters keep its hash, so it may not change.
func standIn(r *wire.Request) wire.Flow {
	f := wire.Flow{Time: r.Time, Src: r.Src, SrcPort: r.SrcPort, DstPort: r.Status, Undirected: true, Translated: true}
	var buf [96]byte
	way := AppendForHash(buf[:0], []wire.Flow{{Time: int64(r.Upstream), Src: r.Dst, SrcPort: r.DstPort, Dst: r.Backend, DstPort: r.BackendPort, Failed: r.Sidecar}})
	sum := xxhash.Sum64(way)
	f.Dst[2], f.Dst[3] = uint32(sum>>32), uint32(sum)
	return f
}

// Requests appends the requests of a batch of a log to dst. It is safe for concurrent use.
func (s *Set) Requests(dst []wire.Request, b *Batch) ([]wire.Request, error) {
	data, err := s.get(b.extent)
	if err != nil {
		return nil, err
	}
	batch, err := wire.Parse(data)
	return batch.AppendRequests(dst), err
}

// readLog takes a file's lines as an access log's.
func (c *collector) readLog(r io.Reader, opts *Options) error {
	text, err := decode(r)
	if err != nil {
		return err
	}
	parser, lines, scope := accesslog.Parser{Format: opts.LogFormat, Middlebox: opts.Middlebox}, bufio.NewReaderSize(text, accesslog.MaxLine), opts.scope()
	for n := 1; ; n++ {
		line, err := lines.ReadSlice('\n')
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			return &LineError{n, accesslog.ErrLong}
		case errors.Is(err, io.ErrUnexpectedEOF):
			return errors.New("the file is cut short")
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case len(line) == 0:
			return nil
		case err != nil && !opts.Whole:
			return &LineError{n, errors.New("it has no line end, so it may have been cut; leave it out, or give --whole")}
		}
		request, counts, err := parser.Parse(strings.TrimRight(string(line), "\r\n"))
		if at := time.Unix(0, request.Time); counts && !opts.NotAfter.IsZero() && at.After(opts.NotAfter) {
			err = fmt.Errorf("%s is in the future", at.UTC().Format(time.RFC3339))
		}
		if err != nil {
			return &LineError{n, err}
		}
		if counts {
			c.addLogged(scope, &request)
		}
	}
}

func (c *collector) addLogged(scope wire.Scope, r *wire.Request) {
	s := c.stream(scope)
	s.logged = append(s.logged, *r)
	c.addFlows(scope, []wire.Flow{standIn(r)})
}
