package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

const (
	questionVersion = 2
	partVersion     = 2
)

// Append appends the question's encoding to dst.
func (q Question) Append(dst []byte) []byte {
	dst = packed.Append(append(slices.Grow(dst, 48+4*len(q.Moves)), questionVersion), uint64(q.Kind), uint64(q.Caller), uint64(q.Callee),
		uint64(q.From), uint64(q.To), uint64(q.Settled), uint64(q.Final), uint64(q.Step), packed.Bit(q.PerEdge))
	return appendNumbers(dst, q.Moves, false)
}

// DecodeQuestion reads what Question.Append wrote.
func DecodeQuestion(data []byte) (Question, error) {
	if len(data) > 0 && data[0] != questionVersion {
		return Question{}, fmt.Errorf("a question has format version %d, and this release reads version %d", data[0], questionVersion)
	}
	r := &packed.Reader{Rest: data}
	r.Bytes(1)
	q := Question{
		Kind: Kind(r.Uint()), Caller: hop.ServiceID(r.Uint()), Callee: hop.ServiceID(r.Uint()),
		From: hop.Window(r.Uint()), To: hop.Window(r.Uint()), Settled: hop.Window(r.Uint()), Final: hop.Window(r.Uint()),
		Step: hop.Window(r.Uint()), PerEdge: r.Uint() == 1, Moves: readMoves(r),
	}
	if !r.Done() {
		return Question{}, errors.New("a question to a shard is malformed")
	}
	return q, nil
}

func readMoves(r *packed.Reader) Moves {
	if moves := readNumbers[uint64](r, false); len(moves) > 0 {
		return moves
	}
	return nil
}

// The flags of an encoded row.
const (
	flagUnresolved = 1 << iota
	flagRelay
	flagConfirmed
	flagNewVia // Otherwise the row has the last Via that was not empty, or none.
	flagNoVia
)

// Append appends the part's encoding to dst. A row takes about 8 bytes.
func (p *Part) Append(dst []byte) []byte {
	dst = packed.Append(append(dst, partVersion), uint64(p.AsOf), uint64(p.Settled), uint64(p.Final),
		uint64(p.HistoryStart), packed.Bit(p.OverBudget), uint64(p.Totals.Flows), uint64(p.Totals.Unattributed))
	for _, edges := range [][]Edge{p.Edges, p.Through, p.Relays, p.Late} {
		dst = packed.Append(dst, uint64(len(edges)))
		var last rowCoder
		for _, e := range edges {
			flags := packed.Bit(e.Unresolved)*flagUnresolved | packed.Bit(e.Relay)*flagRelay | packed.Bit(e.Confirmed)*flagConfirmed
			dst = last.append(dst, uint64(e.Pair), e.Via, flags, e.Counts)
		}
	}
	for _, hops := range [][]Hop{p.Hops, p.LateHops} {
		dst = packed.Append(dst, uint64(len(hops)))
		var last rowCoder
		for _, h := range hops {
			dst = last.append(dst, uint64(h.Key), h.Via, packed.Bit(h.Unresolved)*flagUnresolved, h.Counts)
		}
	}
	dst = appendNumbers(appendLinks(dst, p.Links), p.Moves, false)
	dst = appendNumbers(appendNumbers(dst, p.Vouched, true), p.Relayers, true)
	return appendNumbers(appendNumbers(dst, p.Series, false), p.EdgeSeries, false)
}

// DecodePart reads what Part.Append wrote.
func DecodePart(data []byte) (Part, error) {
	if len(data) > 0 && data[0] != partVersion {
		return Part{}, fmt.Errorf("a shard's answer has format version %d, and this release reads version %d", data[0], partVersion)
	}
	r := &packed.Reader{Rest: data}
	r.Bytes(1)
	p := Part{
		AsOf: hop.Time(r.Uint()), Settled: hop.Window(r.Uint()), Final: hop.Window(r.Uint()),
		HistoryStart: hop.Window(r.Uint()), OverBudget: r.Uint() == 1,
		Totals: history.Totals{Flows: int64(r.Uint()), Unattributed: int64(r.Uint())},
	}
	for _, edges := range []*[]Edge{&p.Edges, &p.Through, &p.Relays, &p.Late} {
		*edges = make([]Edge, r.Count(minRowBytes))
		var last rowCoder
		for i := range *edges {
			key, via, flags, counts := last.read(r)
			(*edges)[i] = Edge{Pair(key), via, counts, flags&flagUnresolved != 0, flags&flagRelay != 0, flags&flagConfirmed != 0}
		}
	}
	for _, hops := range []*[]Hop{&p.Hops, &p.LateHops} {
		*hops = make([]Hop, r.Count(minRowBytes))
		var last rowCoder
		for i := range *hops {
			key, via, flags, counts := last.read(r)
			(*hops)[i] = Hop{hop.Key(key), via, counts, flags&flagUnresolved != 0}
		}
	}
	p.Links, p.Moves = readLinks(r), readMoves(r)
	p.Vouched, p.Relayers = readNumbers[Pair](r, true), readNumbers[hop.ServiceID](r, true)
	p.Series, p.EdgeSeries = readNumbers[int64](r, false), readNumbers[int64](r, false)
	if !r.Done() {
		return Part{}, errors.New("a shard's answer is malformed")
	}
	return p, nil
}

const (
	minRowBytes  = 6
	minLinkBytes = 3
	markBits     = 4
)

func appendLinks(dst []byte, links []Link) []byte {
	dst = packed.Append(slices.Grow(dst, 2*minLinkBytes*len(links)), uint64(len(links)))
	var callee hop.ServiceID
	for _, l := range links {
		dst, callee = packed.Append(dst, uint64(l.Callee-callee)<<markBits|uint64(l.Marks), uint64(l.Caller), uint64(l.Flows)), l.Callee
	}
	return dst
}

func readLinks(r *packed.Reader) []Link {
	links, callee := make([]Link, r.Count(minLinkBytes)), uint64(0)
	for i := range links {
		head, caller := r.Uint(), r.Uint()
		if callee += head >> markBits; max(callee, caller) >= hop.MaxServices {
			r.Fail()
		}
		links[i] = Link{hop.ServiceID(callee), hop.ServiceID(caller), int64(r.Uint()), 0, Marks(head % (1 << markBits)), 0}
	}
	return links
}

// A rowCoder codes each row of a list against the one before.
type rowCoder struct {
	key  uint64
	via  collapse.Via
	last hop.Window
}

func (c *rowCoder) append(dst []byte, key uint64, via collapse.Via, flags uint64, counts Counts) []byte {
	if via == "" {
		flags |= flagNoVia
	} else if via != c.via {
		flags, c.via = flags|flagNewVia, via
	}
	dst = packed.Append(dst, flags, key-c.key, uint64(counts.Flows), uint64(counts.Provisional),
		uint64(counts.Last^c.last), uint64(counts.Last-counts.First))
	if flags&flagNewVia != 0 {
		dst = packed.AppendString(dst, string(via))
	}
	c.key, c.last = key, counts.Last
	return dst
}

func (c *rowCoder) read(r *packed.Reader) (key uint64, via collapse.Via, flags uint64, counts Counts) {
	flags = r.Uint()
	c.key += r.Uint()
	counts.Flows, counts.Provisional = int64(r.Uint()), int64(r.Uint())
	c.last ^= hop.Window(r.Uint())
	counts.First, counts.Last = c.last-hop.Window(r.Uint()), c.last
	if flags&flagNewVia != 0 {
		c.via = collapse.Via(r.Text())
	}
	if flags&flagNoVia == 0 {
		via = c.via
	}
	return c.key, via, flags, counts
}

type number interface{ ~uint32 | ~uint64 | ~int64 }

// appendNumbers codes a list. One that is rising is coded by its differences.
func appendNumbers[N number](dst []byte, numbers []N, rising bool) []byte {
	dst = packed.Append(dst, uint64(len(numbers)))
	var base N
	for _, n := range numbers {
		if dst = packed.Append(dst, uint64(n-base)); rising {
			base = n
		}
	}
	return dst
}

func readNumbers[N number](r *packed.Reader, rising bool) []N {
	numbers := make([]N, r.Count(1))
	var base N
	for i := range numbers {
		if numbers[i] = base + N(r.Uint()); rising {
			base = numbers[i]
		}
	}
	return numbers
}
