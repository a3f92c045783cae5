package records

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// DefaultSource is the source of the lease events that name none.
const DefaultSource = "import"

// parallelFiles is how many files are read at once, each by several goroutines.
const parallelFiles = 4

// A Set is the checked records of some files. They wait in a temporary file, so a
// set of any size takes little memory.
type Set struct {
	Files []*File
	// HubbleLeases counts the leases taken from Hubble's names, and Disputed the names
	// that got none because another was seen at their address meanwhile.
	HubbleLeases, Disputed int
	// Untied says where two rows may be of one call, which both count for want of a source port.
	Untied string

	stage *os.File

	mu           sync.Mutex
	staged       int64
	events       []extent
	earliest     int64
	tenures      tenures
	ties         map[tie]bool
	callers      map[wire.Addr]bool // Those in captures.
	nodes        map[string]bool    // Those that report in captures, or are said to be down.
	reporters    reporters
	crowds       crowds
	ways         addrPairs
	portless     map[uint64]bool       // By a hash of the sender and the receiver's port, the rows with no source port.
	hubbleEvents int                   // The events of Hubble's leases, and of their routes.
	earlyEnds    map[term]time.Time    // Of the terms that have several.
	leased       map[wire.Scope]bool   // The scopes that events have.
	answers      accesslog.LastAnswers // Nil unless there are access logs.
}

// A File describes one file of a set.
type File struct {
	Name          string
	Flows, Events int
	// Scoped has the bodies that Options.LeaseScopes asks for, in order.
	Scoped []ScopedBody
	// Strays counts the flows that are such, and StraySum adds up their hashes; see Position.
	Strays   int
	StraySum uint64
	// Fractions says that some flow's time is no whole second.
	Fractions bool
	// ID depends only on the file's flows, their scopes and their order, not on its name
	// or format. It is empty if there are none.
	ID string
	// SameAs names an earlier file with the same flows. If it is set, this one has no batches.
	SameAs  string
	Batches []*Batch
	// RepeatedRequests counts request bodies left out because their batch came earlier.
	RepeatedRequests int
	// RepeatedRows counts the rows left out because another observer reported their connection.
	RepeatedRows int
	// Observers is a hash of the one that the reports name, or SeveralObservers. It is empty if there are no reports.
	Observers string
	// Handshakes names those that may go on after a capture's last window; see Resumes.
	Handshakes string
	// Pending has the calls that were still waiting for an answer when the capture ended.
	Pending []Pending
	// Own tells of the Hubble events that are in this very file, even if it is joined to another.
	Own Packets
	// ICMPRows counts the rows that were left out for being ICMP.
	ICMPRows int
	// Ignored names the fields that had no effect.
	Ignored ignored
	// Mirrored names a connection that has rows in both directions, if a few have.
	Mirrored string
	Hubble   Capture
	Log      Log
	// Missed is what Hubble or the request bodies say that the file lacks.
	Missed Missed
	// Gaps are the further losses whose times are known, in a fixed order.
	Gaps []Gap
	// FirstSeen and LastSeen bound the Hubble events that may date a flow, if LastSeen is not 0.
	FirstSeen, LastSeen int64
	// JoinedTo names the file that has this one's Hubble events, since they share windows.
	JoinedTo string

	requests map[batchName]uint64 // The checksum of each request body, while the set loads.
	// opened has the time of each handshake that may have begun before a capture did.
	opened map[uint32]int64
	// former has the rows that earlier releases read otherwise.
	former map[wire.Scope][]*extent
	// lacksOpeners says that Release060 did so too.
	lacksOpeners bool
}

// Packets identify a capture, however it has grown: by a hash of its first packet, or else of its first socket event,
// and by how many of both it has at least.
type Packets struct {
	First, FirstSocket uint64
	Count              int
	// Last is the time of the latest.
	Last int64
}

func (p *Packets) add(flow *wire.Flow, first *uint64) {
	if p.Count, p.Last = p.Count+1, max(p.Last, flow.Time); *first == 0 {
		*first = Position{}.Sum(flow)
	}
}

// Missed tells of calls that a probe did not record: how many, or why it could not count them.
type Missed struct {
	Lost  uint64
	Blind string
}

// A Gap is a time in which calls may have gone unrecorded. First and Last are Unix nanoseconds, and both are included.
type Gap struct {
	First, Last int64
	Missed
}

func (m *Missed) add(other Missed) {
	// A sum that overflowed could be 0.
	m.Lost, m.Blind = max(m.Lost+other.Lost, m.Lost, other.Lost), cmp.Or(m.Blind, other.Blind)
}

// A Batch is a run of a file's flows. The same flows are always cut the same way.
type Batch struct {
	Scope wire.Scope
	// Logged says that its flows stand in for the requests of an access log.
	Logged bool
	extent
	earliest, latest int64
	// places has the place in the file of each flow, unless that is the order of their times, in which they are staged.
	places extent
	rows   Rows
	// positions has that of each flow in the file's order, unless they are all of rows.
	positions extent
	// calls has the flows that are no strays, unless those are all.
	calls extent
}

type extent struct{ offset, size int64 }

// Load reads and checks every record of the files. Its error names the first bad
// line of each bad file. The caller closes the set.
func Load(ctx context.Context, paths []string, stdin io.Reader, opts Options) (*Set, error) {
	stage, err := os.CreateTemp("", "leasemap-records-")
	if err != nil {
		return nil, err
	}
	// Where an open file can be removed, nothing is left behind by a kill.
	_ = os.Remove(stage.Name())
	s := &Set{Files: make([]*File, len(paths)), stage: stage, earliest: math.MaxInt64, leased: map[wire.Scope]bool{}, nodes: map[string]bool{},
		reporters: reporters{}, crowds: crowds{}, ways: addrPairs{}, portless: map[uint64]bool{}, ties: map[tie]bool{}, callers: map[wire.Addr]bool{}}
	failures, captures := make([]error, len(paths)), make([]shelved, len(paths))
	apart := make([]*File, len(paths))
	var group errgroup.Group
	group.SetLimit(parallelFiles)
	for i, path := range paths {
		input := io.Reader(nil)
		if path == Stdin {
			input, stdin = stdin, nil
		}
		group.Go(func() error {
			c, err := s.load(ctx, path, input, &opts)
			if err == nil {
				apart[i], err = c.addBodies(&opts)
			}
			switch {
			case err != nil:
				failures[i] = err
			case c.capture.empty() || len(paths) == 1:
				s.Files[i], failures[i] = c.file, c.finish(&opts)
			default:
				s.Files[i] = c.file
				captures[i], failures[i] = c.shelve()
			}
			return nil
		})
	}
	_ = group.Wait()
	s.Files = append(s.Files, slices.DeleteFunc(apart, func(f *File) bool { return f == nil })...)
	captures = slices.DeleteFunc(captures, func(c shelved) bool { return c.at.size == 0 })
	failures = append(failures, finishCaptures(captures, &opts)...)
	if err = ctx.Err(); err == nil {
		err = errors.Join(failures...)
	}
	if err == nil {
		err = s.finish(&opts)
	}
	if err == nil {
		err = errors.Join(s.findEarlyEnds(), s.findReplies(ctx))
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close frees the set's temporary file.
func (s *Set) Close() {
	_ = s.stage.Close()
	_ = os.Remove(s.stage.Name())
}

func (s *Set) load(ctx context.Context, path string, input io.Reader, opts *Options) (*collector, error) {
	if path != Stdin {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		input = f
	} else if path = "standard input"; input == nil {
		return nil, errors.New("standard input can be read only once")
	}
	c := newCollector(s, path)
	if input = (&meteredReader{ctx, input, opts.OnRead}); slices.Contains(opts.Logs, path) {
		if err := c.readLog(input, opts); err != nil {
			return nil, c.end(err)
		}
		return c, nil
	}
	if err := read(ctx, input, opts, c.take); err != nil {
		return nil, c.end(err)
	}
	if err := c.addReports(); err != nil {
		return nil, c.end(err)
	}
	return c, nil
}

func (s *Set) finish(opts *Options) error {
	s.crowds, s.ways = nil, nil
	first := map[string]*File{}
	for _, f := range s.Files {
		if same := first[f.ID]; same != nil {
			f.SameAs, f.Batches = same.Name, nil
			same.Missed = Missed{max(same.Missed.Lost, f.Missed.Lost), cmp.Or(same.Missed.Blind, f.Missed.Blind)}
		} else if f.Flows > 0 {
			first[f.ID] = f
		}
	}
	if err := cmp.Or(checkLogs(s.Files), checkRequests(s.Files)); err != nil {
		return err
	}
	terms, disputed := s.tenures.terms()
	routes := findRoutes(terms, s.ties, s.callers)
	leases := append(leaseEvents(terms), routes.events()...)
	s.HubbleLeases, s.Disputed, s.hubbleEvents = len(terms), disputed, len(leases)
	events, scope := make([]Event, len(leases)), opts.scope()
	for i, e := range leases {
		events[i] = Event{Event: e, Scope: scope}
	}
	return s.addEvents(events)
}

// Earliest returns the time of the set's earliest record, in Unix nanoseconds.
func (s *Set) Earliest() int64 { return s.earliest }

// FlowSpan returns the times of the first and last flows of files that have some.
func FlowSpan(files ...*File) (first, last time.Time) {
	earliest, latest := int64(math.MaxInt64), int64(0)
	for _, f := range files {
		for _, b := range f.Batches {
			earliest, latest = min(earliest, b.earliest), max(latest, b.latest)
		}
	}
	return time.Unix(0, earliest), time.Unix(0, latest)
}

// Totals returns the number of flows in the set's batches, and of its events.
func (s *Set) Totals() (flows, events int) {
	for _, f := range s.Files {
		if events += f.Events; f.SameAs == "" {
			flows += f.Flows
		}
	}
	return flows, events + s.hubbleEvents
}

// Flows appends the flows of a batch to dst, without its strays. It is safe for concurrent use.
func (s *Set) Flows(dst []wire.Flow, b *Batch) ([]wire.Flow, error) {
	return s.flowsAt(dst, cmp.Or(b.calls, b.extent))
}

func (s *Set) flowsAt(dst []wire.Flow, at extent) ([]wire.Flow, error) {
	data, err := s.get(at)
	if err != nil {
		return nil, err
	}
	batch, err := wire.Parse(data)
	for _, r := range batch.AppendRequests(nil) {
		dst = append(dst, standIn(&r))
	}
	return batch.AppendFlows(dst), err
}

// Events yields the set's events, some at a time.
func (s *Set) Events() iter.Seq2[[]Event, error] {
	return func(yield func([]Event, error) bool) {
		for events, err := range s.allEvents() {
			events = slices.DeleteFunc(events, func(e Event) bool { return s.isCutShort(&e) })
			if !yield(events, err) {
				return
			}
		}
	}
}

func (s *Set) allEvents() iter.Seq2[[]Event, error] {
	return func(yield func([]Event, error) bool) {
		for _, at := range s.events {
			var events []Event
			data, err := s.get(at)
			if err == nil {
				err = gob.NewDecoder(bytes.NewReader(data)).Decode(&events)
			}
			if !yield(events, err) {
				return
			}
		}
	}
}

// addLeases takes what a block says about leases.
func (s *Set) addLeases(p *parsed) error {
	s.mu.Lock()
	s.tenures.merge(p.hubble.tenures)
	for name, n := range p.hubble.coverage.nodes {
		if len(n.windows)+len(n.down) > 0 {
			s.nodes[name] = true
		}
	}
	s.mu.Unlock()
	return s.addEvents(p.events)
}

func (s *Set) addCalls(ties map[tie]bool, flows []wire.Flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(s.ties, ties)
	for _, f := range flows {
		if f.Counts() {
			s.callers[f.Src] = true
		}
	}
}

func (s *Set) compareReports(file *File, scope wire.Scope, reports []report) error {
	if len(s.Files) == 1 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reporters.add(file, scope, reports)
}

func (s *Set) nodeNames() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.nodes))
}

func (s *Set) addEvents(events []Event) error {
	if len(events) == 0 {
		return nil
	}
	earliest := int64(math.MaxInt64)
	for i := range events {
		e := &events[i]
		e.Event.Time, e.EffectiveFrom, e.Source = e.Event.Time.UTC(), e.EffectiveFrom.UTC(), cmp.Or(e.Source, DefaultSource)
		earliest = min(earliest, e.Event.Time.UnixNano())
	}
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(events); err != nil {
		return err
	}
	at, err := s.put(data.Bytes(), earliest)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, at)
	for i := range events {
		s.leased[events[i].Scope] = true
	}
	return err
}

func (s *Set) put(data []byte, earliest int64) (extent, error) {
	s.mu.Lock()
	at := extent{s.staged, int64(len(data))}
	s.staged, s.earliest = s.staged+at.size, min(s.earliest, earliest)
	s.mu.Unlock()
	if _, err := s.stage.WriteAt(data, at.offset); err != nil {
		return at, fmt.Errorf("keep the checked records (TMPDIR says where): %w", err)
	}
	return at, nil
}

func (s *Set) get(at extent) ([]byte, error) {
	data := make([]byte, at.size)
	_, err := s.stage.ReadAt(data, at.offset)
	return data, err
}

// A meteredReader tells of each read, and gives up waiting for one when ctx ends,
// since a terminal or a pipe may never answer.
type meteredReader struct {
	ctx    context.Context
	reader io.Reader
	onRead func(int)
}

func (m *meteredReader) Read(p []byte) (int, error) {
	var n int
	buf, done := make([]byte, len(p)), make(chan error, 1)
	go func() {
		var err error
		n, err = m.reader.Read(buf)
		done <- err
	}()
	select {
	case <-m.ctx.Done():
		return 0, m.ctx.Err()
	case err := <-done:
		if m.onRead != nil {
			m.onRead(n)
		}
		return copy(p, buf[:n]), err
	}
}
