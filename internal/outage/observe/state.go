package observe

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"iter"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/history"
	"github.com/leasemap/leasemap/internal/outage"
)

const (
	// maxDeferred bounds the windows that screens stand in for.
	maxDeferred = 60
	// A service that has had no call for forgetAfter is forgotten, with the ports at which it has answered.
	forgetAfter = 35 * history.Day
)

// A State is what is known of all services after some window. It is immutable, and shares what has not changed. A nil State knows nothing.
type State struct {
	end hop.Window
	// services is sorted.
	services []service
	// deferred has the inputs that some service has only been screened for.
	deferred       []recalled
	recentBackends recentBackends
	trails         []trail
	tenancies      []tenancy
	ended          []outage.Record
	// lost has the rests of the hours that were rolled up when a part had been judged.
	lost [][2]hop.Window
	// bug is one that the last step met, and unshared about how many bytes that has added for outages.
	bug      string
	unshared int
}

// A service is what a state has of one.
type service struct {
	*judged
	// screen is nil unless it has shown that the state's deferred inputs, from so many on, open no outage.
	screen *outage.Screen
	from   int
}

// recalled is an input, with the calls that earlier ones add to some services.
type recalled struct {
	in   *Input
	more map[Name][]call
}

// judged is a service's state after some window, as it is stored.
type judged struct {
	Name  Name
	State outage.Packed `cbor:"Packed"`
	Trace outage.Trace  `cbor:",omitzero"`
	Many  bool          `cbor:",omitempty"`
	// Last is its latest window with calls, and CoarseBefore the end of the latest that was an hour's.
	Last, CoarseBefore hop.Window `cbor:",omitempty"`
	Doubts             []Doubt    `cbor:",omitempty"`

	once   sync.Once
	screen *outage.Screen
}

// End returns the first window that the state has not judged.
func (b *State) End() hop.Window {
	if b == nil {
		return 0
	}
	return b.end
}

// Ended returns the outages that the last step showed to have ended.
func (b *State) Ended() []outage.Record {
	if b == nil {
		return nil
	}
	return b.ended
}

// Ongoing returns the outages that go on, by service.
func (b *State) Ongoing() []outage.Record {
	records, _ := b.Report()
	return records
}

// A Withheld is a service whose open window may show an outage once it has settled.
type Withheld struct {
	Name Name
	At   hop.Window
}

// Gaps returns what has not been judged: some windows of some services, and the stretches [from, to) that never can be.
func (b *State) Gaps() (withheld []Withheld, lost [][2]hop.Window) {
	if b == nil {
		return nil, nil
	}
	for _, s := range b.services {
		if at := s.State.Withheld; at != 0 {
			withheld = append(withheld, Withheld{s.Name, at})
		}
	}
	return withheld, b.lost
}

// Step returns the state after an input, which must be the next. A step over a final one depends only on the
// final inputs so far. A step over any other leaves out the services that are plainly well, so it costs far less.
func (b *State) Step(in *Input) *State {
	if b == nil {
		b = new(State)
	}
	next, now := &State{end: in.End, recentBackends: b.recentBackends.after(in)}, recalled{in, b.recentBackends.recall(in)}
	if next.trails, next.lost = b.followTrails(in, now.more, new(stepping).lacksAddress), b.lost; in.lost {
		next.lost = append(slices.Clip(b.lost), [2]hop.Window{in.At, in.End})
	}
	next.tenancies = b.followTenancies(in, now.more)
	deferred, more := append(slices.Clip(b.deferred), now), slices.SortedFunc(maps.Keys(now.more), Name.compare)
	crowded := b.crowded()
	cuts := divide(in.count, len(in.parties), func(party int) uint32 { return in.starts[party].rows })
	for _, t := range inParts(cuts, func(from, to int) *stepping {
		t := &stepping{deferred: deferred, crowded: crowded, sums: in.hasSums(), scratch: scratches.get()}
		defer t.release()
		t.merge(among(b.services, func(s service) Name { return s.Name }, in, from, to), now.shares(from, to, among(more, func(n Name) Name { return n }, in, from, to)))
		return t
	}) {
		if next.services, next.ended = append(next.services, t.services...), append(next.ended, t.ended...); t.defers {
			next.deferred = deferred
		}
		next.bug, next.unshared = cmp.Or(next.bug, t.bug), next.unshared+t.unshared
	}
	next.boundEnded()
	next.forgetIdlest(in, b)
	return next
}

// Deferred counts the inputs that the state keeps, because some service has only been screened for them.
func (b *State) Deferred() int {
	if b == nil {
		return 0
	}
	return len(b.deferred)
}

// CaughtUp returns the same state with those judged. A step does that by itself once they are too many, and then takes as long as all their final ones.
func (b *State) CaughtUp() *State {
	if b.Deferred() == 0 {
		return b
	}
	next, last, crowded := *b, b.deferred[len(b.deferred)-1], b.crowded()
	next.services, next.deferred = nil, nil
	cuts := divide(last.in.count, len(b.services), func(service int) uint32 { return uint32(service) })
	for _, services := range inParts(cuts, func(from, to int) []service {
		t := &stepping{deferred: b.deferred, inFull: true, crowded: crowded, scratch: scratches.get()}
		defer t.release()
		for _, s := range b.services[from:to] {
			if s.screen == nil {
				t.services = append(t.services, s)
			} else {
				t.step(s, new(last.shareOf(s.Name)))
			}
		}
		return t.services
	}) {
		next.services = append(next.services, services...)
	}
	return &next
}

// among returns those of a sorted list that go with an input's parties [from, to). The first and the last party bound nothing.
func among[T any](list []T, name func(T) Name, in *Input, from, to int) []T {
	place := func(party int) int {
		return sort.Search(len(list), func(i int) bool { return name(list[i]).compare(in.parties[party].Name) >= 0 })
	}
	if to < len(in.parties) {
		list = list[:place(to)]
	}
	if from > 0 {
		list = list[place(from):]
	}
	return list
}

// merge steps some services, and those that have shares.
func (t *stepping) merge(old []service, shares iter.Seq[share]) {
	in := t.deferred[len(t.deferred)-1].in
	t.services = make([]service, 0, len(old))
	for own := range shares {
		for ; len(old) > 0 && old[0].Name != own.party.Name && old[0].Name.compare(own.party.Name) < 0; old = old[1:] {
			t.step(old[0], &share{in: in, party: party{Name: old[0].Name}})
		}
		if len(old) > 0 && old[0].Name == own.party.Name {
			t.step(old[0], &own)
			old = old[1:]
		} else {
			t.step(service{judged: &judged{Name: own.party.Name}}, &own)
		}
	}
	for _, s := range old {
		t.step(s, &share{in: in, party: party{Name: s.Name}})
	}
}

// shares yields, in order, those that have calls among the parties [from, to) and some services that have more.
func (r recalled) shares(from, to int, more []Name) iter.Seq[share] {
	return func(yield func(share) bool) {
		for i := from; i < to; i++ {
			p := r.in.parties[i]
			own := share{in: r.in, party: p, rows: r.in.rowsOf(index(i)), hits: r.in.hitsOf(index(i))}
			for ; len(more) > 0 && more[0].compare(p.Name) <= 0; more = more[1:] {
				if more[0] == p.Name {
					own.more = r.more[p.Name]
				} else if !yield(r.shareOf(more[0])) {
					return
				}
			}
			if own.hasCalls() && !yield(own) {
				return
			}
		}
		for _, name := range more {
			if !yield(r.shareOf(name)) {
				return
			}
		}
	}
}

func (r recalled) shareOf(name Name) share {
	own := r.in.shareOf(name)
	own.more = r.more[name]
	return own
}

// scratch is the memory that a part is stepped in. The largest service's takes megabytes.
type scratch struct {
	layout layout
	packer outage.Packer
}

var scratches spares[scratch]

// release keeps it for another step, unless a huge service has made it too dear to.
func (s *scratch) release() {
	const mostRows = 50_000
	if s.packer.Room()+cap(s.layout.window.Flows.Rows) <= 2*mostRows {
		scratches.put(s)
	}
}

// stepping makes a part of a state. The last deferred input is the one to take in.
type stepping struct {
	deferred []recalled
	// inFull means that no service is screened.
	inFull   bool
	services []service
	ended    []outage.Record
	*scratch
	// crowded says which counts of paths to halve, and full that the service in hand may have no new one.
	crowded func(paths int) bool
	full    bool
	// defers means that some service has a screen, and sums that the input has summed callers.
	defers, sums bool
	// bug and unshared are as in a State.
	bug      string
	unshared int
	// holding is nil until it is needed.
	holding func(hop.ServiceID, hop.Time) bool
}

// lacksAddress reports whether a party held none as an input ended.
func (t *stepping) lacksAddress(in *Input, p party) bool {
	if p.NoAddress || !p.Idle {
		return p.NoAddress
	}
	if t.holding == nil {
		t.holding = in.directory.table.Holding()
	}
	own := roster{in, p.Name}
	holdsIn := func(region string) bool {
		id, known := own.id(region)
		return known && t.holding(id, in.End.Start()-1)
	}
	if holdsIn(p.Region) {
		return false
	}
	// A route names no region. So a name that has never been leased in one stands for its namesakes.
	id, known := own.id(p.Region)
	return known && in.directory.table.HasLeased(id) || !slices.ContainsFunc(own.otherRegions(), holdsIn)
}

// tryStep adds a service as it is after its share of the input, unless it is forgotten.
func (t *stepping) tryStep(s service, own *share) {
	in, mayDefer := own.in, len(t.deferred) <= maxDeferred && !t.inFull
	if s = t.makeRoom(s); t.full && own.hasCalls() || t.sums && own.isSummed() {
		s.judged = s.doubting(Doubt{From: in.At, To: in.End})
	}
	switch {
	case s.State.Live != nil, s.screen != nil && !mayDefer:
		s = t.judge(s, own)
	case !own.hasCalls():
		if in.Finality == outage.Final && in.End-s.Last > forgetAfter {
			return
		}
	case in.Finality == outage.Final || !mayDefer:
		s = t.judge(s, own)
	default:
		before, from := s.screen, s.from
		if before == nil {
			before, from = t.screenOf(s.judged), len(t.deferred)-1
		}
		if screen := before.Step(t.layout.screened(own)); screen != nil {
			s.screen, s.from = screen, from
		} else {
			s = t.judge(s, own)
		}
	}
	t.services, t.defers = append(t.services, s), t.defers || s.screen != nil
}

func (t *stepping) screenOf(s *judged) *outage.Screen {
	s.once.Do(func() {
		state := t.packer.Unpack(&s.State)
		s.screen = state.Screen()
	})
	return s.screen
}

// judge takes a service through the windows that it has deferred, and then through a share.
func (t *stepping) judge(old service, own *share) service {
	s, state := old.with(outage.Packed{}), t.packer.Unpack(&old.State)
	for i := old.from; old.screen != nil && i < len(t.deferred)-1; i++ {
		if earlier := t.deferred[i].shareOf(s.Name); earlier.hasCalls() {
			t.judgeShare(s, &state, &earlier)
		}
	}
	if own.hasCalls() || state.GoesOn() {
		t.judgeShare(s, &state, own)
	}
	if s.State = t.packer.Pack(&state); s.State.Live == nil && own.in.Finality != outage.Final {
		s.once.Do(func() { s.screen = state.Screen() })
	}
	t.unshared += s.State.BytesBeside(&old.State)
	return service{judged: s}
}

func (t *stepping) judgeShare(s *judged, state *outage.State, own *share) {
	in := own.in
	if own.hasCalls() {
		if s.Many, s.Last = own.party.Many, in.End-1; in.End > in.At+1 {
			s.CoarseBefore = in.End
		}
	}
	w := t.layout.of(own)
	if t.full {
		state.SumNewPaths(w)
	}
	w.Dissolved = !own.hasCalls() && !s.Many && state.HasOnlyFailed() && t.lacksAddress(in, party{Name: s.Name, Idle: true})
	next, ended := outage.Step(*state, w)
	if own.party.Idle && (state.GoesOn() || next.GoesOn()) && t.lacksAddress(in, own.party) { // Only an outage takes note of that.
		w.NoAddress = true
		next, ended = outage.Step(*state, w)
	}
	s.Trace = s.Trace.Step(state, &next, w, t.layout.sorted(own.hits), roster{in, s.Name}, ended)
	*state, t.ended = next, s.appendRecords(t.ended, ended, in.Finality == outage.Final)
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

// stateHead is what is stored before the services.
type stateHead struct {
	End       hop.Window
	Services  int
	Habits    []recentBackend
	Trails    []trail         `cbor:",omitempty"`
	Lost      [][2]hop.Window `cbor:",omitempty"`
	Tenancies []tenancy       `cbor:",omitempty"`
}

// A storedService is one in a book. Release 0.6.0 reads and writes only Version8, and drops the packed state and the trace.
type storedService struct {
	*judged
	Version8 *outage.Version8 `cbor:"State,omitempty"`
}

// Encode writes a state whose last input was final, for a cluster of some version.
func (b *State) Encode(w io.Writer, v compat.Version) error {
	if b == nil {
		b = new(State)
	}
	out := bufio.NewWriter(w)
	var data bytes.Buffer
	var failure error
	write := func(v any) {
		data.Reset()
		failure = cmp.Or(failure, codec.Write(&data, v))
		_, _ = out.Write(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), uint32(data.Len()))) // Flush returns the first error.
		_, _ = out.Write(data.Bytes())
	}
	write(stateHead{b.end, len(b.services), slices.SortedFunc(maps.Values(b.recentBackends), func(g, h recentBackend) int { return g.Door.compare(h.Door) }), b.trails, b.lost, b.tenancies})
	var packer outage.Packer
	for _, s := range b.services {
		own := storedService{judged: s.judged}
		if v < compat.Second {
			state := packer.Unpack(&s.State)
			own.Version8 = state.Version8()
		}
		write(own)
	}
	return cmp.Or(failure, out.Flush())
}

// DecodeState reads what Encode wrote, and nothing after it.
func DecodeState(r io.Reader) (*State, error) {
	var data bytes.Buffer
	read := func(v any) error {
		var size uint32
		if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
			return err
		}
		data.Reset()
		if _, err := data.ReadFrom(io.LimitReader(r, int64(size))); err != nil {
			return err
		}
		return codec.Decode(data.Bytes(), v)
	}
	var head stateHead
	if err := read(&head); err != nil {
		return nil, err
	}
	b := &State{end: head.End, recentBackends: recentBackends{}, trails: head.Trails, lost: head.Lost, tenancies: head.Tenancies}
	for _, h := range head.Habits {
		b.recentBackends[h.Door] = h
	}
	var packer outage.Packer
	for range head.Services {
		s := storedService{judged: new(judged)}
		if err := read(&s); err != nil {
			return nil, err
		}
		if s.Version8 != nil && s.State.Live == nil && s.State.Data == nil {
			state := s.Version8.State(head.End)
			s.State = packer.Pack(&state)
		}
		b.services = append(b.services, service{judged: s.judged})
	}
	return b, nil
}
