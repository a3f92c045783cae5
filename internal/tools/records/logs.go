package records

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/packed"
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
	all := batch.AppendRequests(dst)
	for i := len(dst); i < len(all) && s.answers != nil; i++ {
		s.answers.Settle(&all[i])
	}
	return all, err
}

// A Log tells how the lines of an access log were read.
type Log struct {
	accesslog.Tally
	// Further has, in order, the rows of the requests that release 0.6.0 did not make: a line's earlier ones, and stalled connections.
	Further []int
	// Bad is the error of the first line that could not be read.
	Bad error
}

// readLog takes a file's lines as an access log's. Those that can't be read are reported as lost.
func (c *collector) readLog(r io.Reader, opts *Options) error {
	text, err := decode(r)
	if err != nil {
		return err
	}
	parser := accesslog.Parser{Format: opts.LogFormat, Middlebox: opts.Middlebox, Check: opts.checkEnded, Answers: &accesslog.Answers{Deferred: true}}
	lines, scope, log := bufio.NewReaderSize(text, accesslog.MaxLine), opts.scope(), &c.file.Log
	var held []wire.Request // An error may come after its request.
	release := func(keep int) {
		if err := parser.Amend(held); err != nil {
			_ = parser.Lose(err)
		}
		for i := range len(held) - keep {
			c.addLogged(scope, &held[i])
		}
		held = slices.Delete(held, 0, len(held)-keep)
	}
	for n, ended := 1, false; !ended; n++ {
		line, err := lines.ReadSlice('\n')
		long := errors.Is(err, bufio.ErrBufferFull)
		for errors.Is(err, bufio.ErrBufferFull) {
			_, err = lines.ReadSlice('\n')
		}
		switch ended = errors.Is(err, io.EOF); {
		case errors.Is(err, io.ErrUnexpectedEOF):
			return errors.New("the file is cut short")
		case err != nil && !ended:
			return err
		case ended && len(line) > 0 && !opts.Whole:
			return &LineError{n, errors.New("it has no line end, so it may have been cut; leave it out, or give --whole")}
		}
		request, counts := wire.Request{}, false
		if long {
			err = parser.Lose(accesslog.ErrLong)
		} else {
			request, counts, err = parser.Parse(strings.TrimRight(string(line), "\r\n"))
		}
		switch {
		case counts:
			for n := range len(parser.Earlier) + int(packed.Bit(request.Stalled)) {
				log.Further = append(log.Further, c.rows[scope]+len(held)+n)
			}
			if held = append(append(held, parser.Earlier...), request); len(held) >= 2*accesslog.LateBy {
				release(accesslog.LateBy)
			}
		case errors.Is(err, accesslog.ErrNoMiddlebox):
			return &LineError{n, err}
		case err != nil && log.Bad == nil:
			log.Bad = &LineError{n, err}
		}
	}
	release(0)
	c.set.addAnswers(parser.Answers)
	if log.Tally = parser.Tally; log.Requests > 0 {
		c.file.Missed.Lost = uint64(log.Unreadable())
	}
	return nil
}

func (s *Set) addAnswers(a *accesslog.Answers) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.answers == nil {
		s.answers = accesslog.LastAnswers{}
	}
	s.answers.Add(a)
}

func (o *Options) checkEnded(r wire.Request) error {
	if at := time.Unix(0, r.Time); !o.NotAfter.IsZero() && at.After(o.NotAfter) {
		return fmt.Errorf("%s is in the future", at.UTC().Format(time.RFC3339))
	}
	return nil
}

// A loggedBody is the lines of an access log that one body of the HTTP API has.
type loggedBody struct {
	scope    wire.Scope
	requests []wire.Request
}

// readLogged reads a body's list of requests, which is empty text if it has none.
func (p *parser) readLogged(batch *namedBatch, list string, from origin) (err error) {
	if list == "" {
		return nil
	}
	var all []struct {
		api.Request
		Status *uint16 `json:"status"` // One that is left out must not pass for no reply.
	}
	decoder := json.NewDecoder(strings.NewReader(list))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&all); err != nil {
		return fmt.Errorf("requests: %w", err)
	}
	for i, r := range all {
		if r.Status == nil {
			return fmt.Errorf("requests[%d] has no status", i)
		}
		r.Request.Status = *r.Status
		if err = r.Check(); err == nil {
			batch.logged.requests = append(batch.logged.requests, wire.RequestFrom(r.Request))
			err = p.checkEnded(batch.logged.requests[i])
		}
		if err != nil {
			return fmt.Errorf("requests[%d]: %w", i, err)
		}
	}
	batch.logged.scope, err = p.scopeNamed(from.network, from.local)
	return err
}

// addBodies adds the requests of the file's bodies. A file is a log or it is not, so if it also has flows, it returns them as another.
func (c *collector) addBodies(opts *Options) (*File, error) {
	into := c
	if len(c.bodies) > 0 && (c.file.Flows > 0 || !c.capture.empty()) {
		into = newCollector(c.set, c.file.Name+" (its requests)")
	}
	for _, body := range c.bodies {
		for i := range body.requests {
			into.addLogged(body.scope, &body.requests[i])
		}
	}
	if c.bodies = nil; into == c {
		return nil, nil //nolint:nilnil // Most files have no other.
	}
	if err := into.finish(opts); err != nil {
		return nil, errors.Join(err, c.staging.Wait())
	}
	return into.file, nil
}

// checkLogs refuses access logs that have lines that can't be read, and no request among them all.
func checkLogs(files []*File) (err error) {
	for _, f := range files {
		if f.Log.Requests > 0 {
			return nil
		}
		if f.Log.Bad != nil && err == nil {
			err = fmt.Errorf("%s: %w", f.Name, f.Log.Bad)
		}
	}
	return err
}

func (c *collector) addLogged(scope wire.Scope, r *wire.Request) {
	s := c.stream(scope)
	s.logged = append(s.logged, *r)
	c.addFlows(scope, []wire.Flow{standIn(r)})
}
