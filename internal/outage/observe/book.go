package observe

import (
	"bufio"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

const (
	// maxDeferred bounds the windows that a service's screen stands in for.
	maxDeferred = 60
	// A service that has had no call for forgetAfter is forgotten, with the ports at which it has answered.
	forgetAfter = 35 * history.Day
)

// A Book is all services' state after some window. It is immutable, and shares what has not changed. A nil Book knows nothing.
type Book struct {
	end hop.Window
	// services is sorted.
	services []*service
	habits   habits
	trails   []trail
	ended    []outage.Record
}

// A service is what a book has of one.
type service struct {
	*judged
	// deferred has the later windows that are not final, and that screen has shown to open no outage.
	deferred *deferred
	screen   *outage.Screen
}

// judged is a service's state after some window, as it is stored.
type judged struct {
	Name  Name
	State outage.State
	Many  bool `cbor:",omitempty"`
	// Last is its latest window with calls, and CoarseBefore the end of the latest that was an hour's.
	Last, CoarseBefore hop.Window `cbor:",omitempty"`

	once   sync.Once
	screen *outage.Screen
}

type deferred struct {
	share
	earlier *deferred
	n       int
}

// End returns the first window that the book has not judged.
func (b *Book) End() hop.Window {
	if b == nil {
		return 0
	}
	return b.end
}

// Ended returns the outages that the last step showed to have ended.
func (b *Book) Ended() []outage.Record {
	if b == nil {
		return nil
	}
	return b.ended
}

// Ongoing returns the outages that go on, by service.
func (b *Book) Ongoing() (records []outage.Record) {
	for i := 0; b != nil && i < len(b.services); i++ {
		records = b.services[i].appendRecords(records, b.services[i].State.Ongoing(), false)
	}
	return records
}

// Step returns the book after an input, which must be the next. A step over a final one depends only on the
// final inputs so far. A step over any other leaves out the services that are plainly well, so it costs far less.
func (b *Book) Step(in *Input) *Book {
	if b == nil {
		b = new(Book)
	}
	next, more := &Book{end: in.End, habits: b.habits.after(in), services: make([]*service, 0, len(b.services))}, b.habits.recall(in)
	next.trails = b.followTrails(in, more)
	var (
		old    = b.services
		layout layout
	)
	step := func(s *service, own share) {
		if s = next.step(s, own, &layout); s != nil {
			next.services = append(next.services, s)
		}
	}
	for _, own := range sharesOf(in, more) {
		for ; len(old) > 0 && old[0].Name.compare(own.party.Name) < 0; old = old[1:] {
			step(old[0], share{in: in, party: party{Name: old[0].Name}})
		}
		s := &service{judged: &judged{Name: own.party.Name}}
		if len(old) > 0 && old[0].Name == own.party.Name {
			s, old = old[0], old[1:]
		}
		step(s, own)
	}
	for _, s := range old {
		step(s, share{in: in, party: party{Name: s.Name}})
	}
	return next
}

// sharesOf returns, in order, those of the services that have calls.
func sharesOf(in *Input, more map[Name][]call) (shares []share) {
	for i, p := range in.parties {
		if s := (share{in, p, in.rowsOf(index(i)), more[p.Name]}); len(s.rows)+len(s.more) > 0 {
			shares = append(shares, s)
			delete(more, p.Name)
		}
	}
	for name, calls := range more {
		shares = append(shares, share{in: in, party: in.factsOf(name), more: calls})
	}
	if len(more) > 0 {
		slices.SortFunc(shares, func(a, b share) int { return a.party.compare(b.party.Name) })
	}
	return shares
}

// step returns a service after its share of an input, or nil if it is forgotten.
func (b *Book) step(s *service, own share, l *layout) *service {
	in := own.in
	if len(own.rows)+len(own.more) == 0 && !s.State.GoesOn() {
		if in.Finality == outage.Final && in.End-s.Last > forgetAfter {
			return nil
		}
		return s
	}
	if in.Finality != outage.Final && (s.deferred == nil || s.deferred.n < maxDeferred) {
		if screen := s.screenSoFar().Step(&s.State, l.of(&own)); screen != nil {
			d := &deferred{own, s.deferred, 1}
			if s.deferred != nil {
				d.n += s.deferred.n
			}
			return &service{s.judged, d, screen}
		}
	}
	next := &judged{Name: s.Name, State: s.State, Many: s.Many, Last: s.Last, CoarseBefore: s.CoarseBefore}
	b.judge(next, &deferred{share: own, earlier: s.deferred}, l)
	return &service{judged: next}
}

func (s *service) screenSoFar() *outage.Screen {
	if s.screen != nil {
		return s.screen
	}
	s.once.Do(func() { s.judged.screen = s.State.Screen() })
	return s.judged.screen
}

// judge takes a service through some windows, the earliest first.
func (b *Book) judge(s *judged, d *deferred, l *layout) {
	if d.earlier != nil {
		b.judge(s, d.earlier, l)
	}
	in := d.in
	if len(d.rows)+len(d.more) > 0 {
		if s.Many, s.Last = d.party.Many, in.End-1; in.End > in.At+1 {
			s.CoarseBefore = in.End
		}
	}
	var ended []outage.Outage
	s.State, ended = outage.Step(s.State, l.of(&d.share))
	b.ended = s.appendRecords(b.ended, ended, in.Finality == outage.Final)
}

func (s *judged) appendRecords(dst []outage.Record, outages []outage.Outage, final bool) []outage.Record {
	for _, o := range outages {
		r := outage.Record{Service: s.Name.Service, Region: s.Name.Region, Outage: o, Many: s.Many, Coarse: o.Since < s.CoarseBefore, Final: final}
		if r.Coarse { // An hour is judged as its first window.
			r.Until = s.wholeHour(r.Until)
			for i := range r.Victims {
				r.Victims[i].Until = s.wholeHour(r.Victims[i].Until)
			}
		}
		dst = append(dst, r)
	}
	return dst
}

func (s *judged) wholeHour(until hop.Window) hop.Window {
	if until < s.CoarseBefore {
		return history.Ceil(until, history.Hour)
	}
	return until
}

// bookHead is what is stored before the services.
type bookHead struct {
	End      hop.Window
	Services int
	Habits   []habit
	Trails   []trail `cbor:",omitempty"`
}

// Encode writes a book whose last input was final.
func (b *Book) Encode(w io.Writer) error {
	if b == nil {
		b = new(Book)
	}
	out := bufio.NewWriter(w)
	write := func(v any) {
		data := codec.Append(nil, v)
		_, _ = out.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)) // Flush returns the first error.
	}
	write(bookHead{b.end, len(b.services), slices.SortedFunc(maps.Values(b.habits), func(g, h habit) int { return g.Door.compare(h.Door) }), b.trails})
	for _, s := range b.services {
		write(s.judged)
	}
	return out.Flush()
}

// DecodeBook reads what Encode wrote, and nothing after it.
func DecodeBook(r io.Reader) (*Book, error) {
	read := func(v any) error {
		var size uint32
		if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
			return err
		}
		data, err := io.ReadAll(io.LimitReader(r, int64(size)))
		if err != nil {
			return err
		}
		return codec.Decode(data, v)
	}
	var head bookHead
	if err := read(&head); err != nil {
		return nil, err
	}
	b := &Book{end: head.End, habits: habits{}, trails: head.Trails}
	for _, h := range head.Habits {
		b.habits[h.Door] = h
	}
	for range head.Services {
		s := new(judged)
		if err := read(s); err != nil {
			return nil, err
		}
		b.services = append(b.services, &service{judged: s})
	}
	return b, nil
}
