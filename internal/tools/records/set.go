package records

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/wire"
)

// Stdin is the path that stands for standard input.
const Stdin = "-"

// parallelFiles is how many files are read at once, each by several goroutines.
const parallelFiles = 4

// A Set is the checked records of some files. They wait in a temporary file, so a
// set of any size takes little memory.
type Set struct {
	Files []*File
	// PodLeases counts the leases taken from Hubble's pod names, and DisputedPods the
	// pods that got none because another was seen at their address meanwhile.
	PodLeases, DisputedPods int

	stage *os.File

	mu       sync.Mutex
	staged   int64
	events   []extent
	earliest int64
	tenures  tenures
}

// A File describes one file of a set.
type File struct {
	Name          string
	Flows, Events int
	// ID depends only on the file's flows and their order, not on its name or format.
	ID string
	// SameAs names an earlier file with the same flows. If it is set, this one has no batches.
	SameAs  string
	Batches []*Batch
	// RepeatedRequests counts request bodies left out because their batch came earlier.
	RepeatedRequests int
	IgnoredColumns   []string
	Hubble           Capture
}

// A Batch is a run of a file's flows. The same flows are always cut the same way.
type Batch struct {
	Flows int
	extent
	earliest, latest int64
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
	s := &Set{Files: make([]*File, len(paths)), stage: stage, earliest: math.MaxInt64, tenures: tenures{}}
	failures := make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(parallelFiles)
	for i, path := range paths {
		input := io.Reader(nil)
		if path == Stdin {
			input, stdin = stdin, nil
		}
		group.Go(func() error {
			s.Files[i], failures[i] = s.load(ctx, path, input, &opts)
			return nil
		})
	}
	_ = group.Wait()
	if err = ctx.Err(); err == nil {
		err = errors.Join(failures...)
	}
	if err == nil {
		err = s.finish()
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

func (s *Set) load(ctx context.Context, path string, input io.Reader, opts *Options) (*File, error) {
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
	err := read(ctx, &meteredReader{ctx, input, opts.OnRead}, opts, c.take)
	if err = errors.Join(err, c.finish(err == nil)); err == nil {
		return c.file, nil
	}
	if _, named := errors.AsType[*fs.PathError](err); named {
		return nil, err
	}
	return nil, fmt.Errorf("%s: %w", path, err)
}

func (s *Set) finish() error {
	first := map[string]string{}
	for _, f := range s.Files {
		if f.SameAs = first[f.ID]; f.SameAs != "" {
			f.Batches = nil
		} else if f.Flows > 0 {
			first[f.ID] = f.Name
		}
	}
	events, disputed := s.tenures.leases()
	s.PodLeases, s.DisputedPods = len(events)/2, disputed
	return s.addEvents(events)
}

// Earliest returns the time of the set's earliest record, in Unix nanoseconds.
func (s *Set) Earliest() int64 { return s.earliest }

// FlowSpan returns the times of the first and last flows, if the set has any.
func (s *Set) FlowSpan() (first, last time.Time) {
	earliest, latest := int64(math.MaxInt64), int64(0)
	for _, f := range s.Files {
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
	return flows, events + 2*s.PodLeases
}

// Flows appends the flows of a batch to dst. It is safe for concurrent use.
func (s *Set) Flows(dst []wire.Flow, b *Batch) ([]wire.Flow, error) {
	data, err := s.get(b.extent)
	if err != nil {
		return nil, err
	}
	batch, err := wire.Parse(data)
	return batch.AppendFlows(dst), err
}

// Events yields the set's events, some at a time.
func (s *Set) Events() iter.Seq2[[]Event, error] {
	return func(yield func([]Event, error) bool) {
		for _, at := range s.events {
			var events []Event
			data, err := s.get(at)
			if err == nil {
				err = json.Unmarshal(data, &events)
			}
			if !yield(events, err) {
				return
			}
		}
	}
}

func (s *Set) addEvents(events []Event) error {
	if len(events) == 0 {
		return nil
	}
	earliest := int64(math.MaxInt64)
	for i := range events {
		e := &events[i]
		e.Time, e.EffectiveFrom = e.Time.UTC(), e.EffectiveFrom.UTC()
		earliest = min(earliest, e.Time.UnixNano())
	}
	data, err := json.Marshal(events)
	if err != nil {
		return err
	}
	at, err := s.put(data, earliest)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.events = append(s.events, at)
	return err
}

func (s *Set) addSightings(sightings []sighting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sighted := range sightings {
		s.tenures.add(sighted)
	}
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
