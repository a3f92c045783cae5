package shard

import (
	"iter"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

// A class says which list of segments a delta adds to. The zero class has the flows that came in time.
type class struct {
	Kind  hop.Kind
	Late  bool
	Via   hop.Party
	Shelf hop.Shelf `cbor:",omitempty"`
	Grade hop.Grade `cbor:",omitempty"`
}

var lateFlows = class{Late: true}

func classOf(d hop.Delta) class { return class{d.Kind, d.Late, d.Via, d.Shelf, d.Grade} }

// cutAt returns where the class's windows end in a snapshot that is cut at end. Late rows are never cut.
func (c class) cutAt(end hop.Window) hop.Window {
	if c.Late {
		return allWindows
	}
	return end
}

// keptFrom returns the first window whose segments stay beside a catalog. Earlier ones are in its files, or have expired.
func (c class) keptFrom(catalog *history.Catalog) hop.Window {
	switch {
	case c.Late:
		return catalog.Start
	case c.Shelf != hop.Main:
		return catalog.ExactBefore()
	}
	return catalog.Sealed
}

// classSegments are the segments of one class.
type classSegments struct {
	class
	segments
}

// classes has the segments of several classes, each class once.
type classes []classSegments

// of returns the list of a class, which it adds if it must. The pointer is good until the next call.
func (cs *classes) of(c class) *segments {
	for i := range *cs {
		if list := &(*cs)[i]; list.class == c {
			return &list.segments
		}
	}
	*cs = append(*cs, classSegments{class: c})
	return &(*cs)[len(*cs)-1].segments
}

// find returns the segments of a class, if it has any.
func (cs classes) find(c class) segments {
	for _, list := range cs {
		if list.class == c {
			return list.segments
		}
	}
	return nil
}

// pin is segments.pin for the windows [from, to) of each class that has any, and may bear on some records.
func (cs classes) pin(of collapse.Records, from, to hop.Window) (pinned classes) {
	for _, list := range cs {
		if of != collapse.AllRecords && (of.Logged() != list.Kind.Logged() || list.Kind.ByPort() && of != collapse.ByPort) {
			continue
		}
		if within := list.in(from, to); len(within) > 0 {
			pinned = append(pinned, classSegments{list.class, within.pin()})
		}
	}
	return pinned
}

func (cs classes) release() {
	for _, list := range cs {
		list.release()
	}
}

// stamp is segments.stamp for the windows [from, to) of the classes that are late, or of the others.
func (cs classes) stamp(late bool, from, to hop.Window) (newest uint64) {
	for _, list := range cs {
		if list.Late == late {
			newest = max(newest, list.in(from, to).stamp())
		}
	}
	return newest
}

// lateEnd returns the window after the last that has late rows, or 0.
func (cs classes) lateEnd() (end hop.Window) {
	for _, list := range cs {
		if n := len(list.segments); list.Late && n > 0 {
			end = max(end, list.segments[n-1].last()+1)
		}
	}
	return end
}

// firstToSeal returns the first window from a given one on that may have rows which are not late, or allWindows.
func (cs classes) firstToSeal(from hop.Window) hop.Window {
	first := allWindows
	for _, list := range cs {
		if rest := list.segments[list.search(from):]; !list.Late && len(rest) > 0 {
			first = min(first, max(from, rest[0].window))
		}
	}
	return first
}

// segments returns the list of a class. The pointer is good until the next call.
func (s *state) segments(c class) *segments {
	switch c {
	case class{}:
		return &s.live
	case lateFlows:
		return &s.late
	}
	if c.Shelf != hop.Main {
		return s.aside.of(c)
	}
	return s.uncounted.of(c)
}

// lists yields the list of every class.
func (s *state) lists() iter.Seq2[class, *segments] {
	return func(yield func(class, *segments) bool) {
		more := yield(class{}, &s.live) && yield(lateFlows, &s.late)
		for _, others := range [...]classes{s.uncounted, s.aside} {
			for i := 0; more && i < len(others); i++ {
				more = yield(others[i].class, &others[i].segments)
			}
		}
	}
}

// pinLocked pins what a snapshot needs: the late segments, and the others before end.
func (s *state) pinLocked(end hop.Window) (all classes) {
	for c, list := range s.lists() {
		all = append(all, classSegments{c, list.in(0, c.cutAt(end)).pin()})
	}
	return all
}
