package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/count/collapse"
	"github.com/leasemap/leasemap/internal/count/history"
)

const (
	// defaultLooseWindows is 11 hours. A segment takes 500 bytes however few rows it has, so
	// a month of them would take 750 MB in six shards.
	defaultLooseWindows = 4096
	// The newest segments are the ones in use, so one in newestShare of the bound is never packed.
	newestShare = 8
	// A larger segment than smallRows is mostly rows, and is spilled by itself.
	smallRows = 1024
	// A spill file is read whole, so these bound what it costs to read or change one of its windows.
	spillFileWindows = 360
	spillFileRows    = 32 << 10
)

// A spillFile is a run of small segments in one scratch file, which one segment stands for. That has
// none of their rows, totals or evidence: segments.each gives those. It is immutable.
type spillFile struct {
	// The file has a snapshot's frames, as one block. Those before its segment's window are dropped.
	file          *spill
	block         spillBlock
	last          hop.Window
	windows, rows int
	proxied       bool      // Whether any window has hops from proxies.
	samples       []hop.Key // One for every history.SampleRows rows.
}

// last returns the last window that p stands for.
func (p *segment) last() hop.Window {
	if p.spillFile != nil {
		return p.spillFile.last
	}
	return p.window
}

// windows returns about how many the segments stand for.
func (ps segments) windows() (n int) {
	for _, p := range ps {
		if n++; p.spillFile != nil {
			n += p.spillFile.windows - 1
		}
	}
	return n
}

// spilled reports whether a window lies within a spill file.
func (ps segments) spilled(w hop.Window) bool {
	found := ps.in(w, w+1)
	return len(found) > 0 && found[0].spillFile != nil
}

// each passes on the segment of every window in [from, to), in order. Those that come out
// of a spill file are the caller's own, and are never released.
func (ps segments) each(from, to hop.Window, use func(*segment) error) error {
	for _, p := range ps.in(from, to) {
		own := segments{p}
		if p.spillFile != nil {
			var err error
			if own, err = p.unpack(from, to); err != nil {
				return err
			}
		}
		for _, p := range own {
			if err := use(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// A frameSpace is the memory that a segment's frame is made in.
type frameSpace struct {
	counts
	frame []byte
}

// frames passes on the frame of each of p's windows in [from, to). A spill file needs no spare.
func (p *segment) frames(from, to hop.Window, spare *frameSpace, use func(frame []byte) error) (err error) {
	if p.spillFile == nil {
		if spare.counts, err = p.load(spare.counts); err != nil {
			return err
		}
		spare.frame = hop.AppendRows(hop.AppendRows(packed.Append(spare.frame[:0], uint64(p.window)), spare.rows), spare.proxied)
		return use(spare.frame)
	}
	r := packed.Reader{}
	if r.Rest, err = p.spillFile.read(); err != nil {
		return err
	}
	for len(r.Rest) > 0 && err == nil {
		frame := r.Bytes(int(r.Uint()))
		if w := hop.Window((&packed.Reader{Rest: frame}).Uint()); max(from, p.window) <= w && w < to {
			err = use(frame)
		}
	}
	return err
}

func (c *spillFile) write(data []byte) error {
	file, err := c.file.dir.fs.Create(c.file.name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func (c *spillFile) read() ([]byte, error) {
	file, err := c.file.open()
	if err != nil {
		return nil, c.file.failed(err)
	}
	defer c.file.done(file)
	data := make([]byte, c.block.size)
	if n, err := file.ReadAt(data, 0); n < len(data) {
		return nil, c.file.failed(err)
	}
	if platform.Checksum(0, data) != c.block.sum {
		return nil, c.file.failed(platform.ErrDamaged)
	}
	return data, nil
}

// unpack returns a spill file's segments in [from, to).
func (p *segment) unpack(from, to hop.Window) (ps segments, _ error) {
	m := merger{cheap: cheapRows}
	err := p.frames(from, to, nil, func(frame []byte) error {
		w, c, err := decodeSegment(frame, hop.ReadRows)
		if err != nil {
			return p.spillFile.file.failed(err)
		}
		one := newSegment(w)
		one.restamp(p.stamp)
		one.unpacked, ps = true, append(ps, one)
		return one.add(c, &m)
	})
	return ps, err
}

// restamp makes all of p seem to have changed, so that nothing cached is taken for it.
func (p *segment) restamp(stamp uint64) { p.stamp, p.countStamp, p.evidenceStamp = stamp, stamp, stamp }

// clipped returns a version of a spill file's segment that starts at w.
func (p *segment) clipped(w hop.Window) *segment {
	next := p.successor()
	next.window, next.spillFile = w, p.spillFile
	p.spillFile.file.versions.Add(1)
	return next
}

// uncrateLocked replaces the spill file at a place in a list by its segments.
func (s *state) uncrateLocked(list *segments, at int) error {
	p := (*list)[at]
	ps, err := p.unpack(p.window, p.last()+1)
	if err != nil {
		return err
	}
	for _, one := range ps {
		s.stamp++
		one.restamp(s.stamp)
		one.unpacked, s.resident = false, s.resident+one.weight()
	}
	*list, s.loosened = slices.Replace(*list, at, at+1, ps...), s.loosened+len(ps)
	p.release()
	return nil
}

// uncrateFirst sees to it that the first live segment from a window on is no spill file, if it is before end.
func (s *state) uncrateFirst(from, end hop.Window) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.live.search(from); at < len(s.live) && s.live[at].spillFile != nil && s.live[at].window < end {
		return s.uncrateLocked(&s.live, at)
	}
	return nil
}

// packLocked moves small segments into spill files each time that limit have been made, from
// the lists that have as many.
func (s *state) packLocked(limit int) error {
	if s.loosened < limit {
		return nil
	}
	s.loosened = 0
	for _, list := range s.lists() {
		if len(*list) < limit {
			continue
		}
		if err := s.packListLocked(list, limit/newestShare); err != nil {
			return err
		}
	}
	return nil
}

// packListLocked packs a list's small segments, but for some of the newest.
func (s *state) packListLocked(list *segments, newest int) (err error) {
	rest, kept := *list, (*list)[:0]
	for len(rest) > newest {
		n, first := rest[:len(rest)-newest].packable(), rest[0]
		if n > 1 {
			if first, err = s.spillLocked(rest[:n]); err != nil {
				break
			}
		}
		kept, rest = append(kept, first), rest[max(1, n):]
	}
	kept = append(kept, rest...)
	clear((*list)[len(kept):])
	*list = kept
	return err
}

// packable returns how many of the first segments fit in a spill file.
func (ps segments) packable() int {
	windows, rows := 0, 0
	for n, p := range ps {
		length := ps[n : n+1].length()
		windows, rows = windows+ps[n:n+1].windows(), rows+length
		if windows > spillFileWindows || rows > spillFileRows || p.spillFile == nil && length > smallRows {
			return n
		}
	}
	return len(ps)
}

// spillLocked returns a segment that stands for a run, which it releases unless it fails.
func (s *state) spillLocked(run segments) (*segment, error) {
	var (
		data  []byte
		spare frameSpace
	)
	c := &spillFile{last: run[len(run)-1].last()}
	for i, p := range run {
		err := p.frames(0, c.last+1, &spare, func(frame []byte) error {
			data = append(packed.Append(data, uint64(len(frame))), frame...)
			c.windows++
			return nil
		})
		if err != nil {
			return nil, err
		}
		if p.spillFile != nil {
			c.proxied, c.samples = c.proxied || p.spillFile.proxied, append(c.samples, p.spillFile.samples...)
		} else {
			c.proxied = c.proxied || len(spare.proxied) > 0
			for at := history.SampleRows - 1 - c.rows%history.SampleRows; at < len(spare.rows); at += history.SampleRows {
				c.samples = append(c.samples, spare.rows[at].Key)
			}
		}
		c.rows += run[i : i+1].length()
	}
	s.stamp++
	c.file = &spill{dir: s.spills, name: fmt.Sprintf("%s-%d", s.spills.prefix, s.stamp)}
	c.file.versions.Store(1)
	c.block = spillBlock{size: uint32(len(data)), sum: platform.Checksum(0, data)}
	if err := c.write(data); err != nil {
		c.file.release()
		return nil, err
	}
	p := newSegment(run[0].window)
	p.restamp(s.stamp)
	p.spillFile = c
	for _, old := range run {
		s.resident -= old.weight()
	}
	run.release()
	return p, nil
}

// An evidenceFinder keeps the last spill file that it read, since windows are mostly asked for in order.
type evidenceFinder struct {
	spillFile *spillFile
	segments  segments
}

// of returns the evidence that a list has for a window.
func (f *evidenceFinder) of(list segments, w hop.Window) (_ collapse.Evidence, err error) {
	found := list.in(w, w+1)
	if len(found) > 0 && found[0].spillFile != nil && found[0].spillFile.proxied {
		if f.spillFile != found[0].spillFile {
			if f.segments, err = found[0].unpack(0, allWindows); err != nil {
				*f = evidenceFinder{}
				return collapse.Evidence{}, err
			}
			f.spillFile = found[0].spillFile
		}
		found = f.segments.in(w, w+1)
	}
	if len(found) == 0 {
		return collapse.Evidence{}, nil
	}
	return found[0].evidence, nil
}
