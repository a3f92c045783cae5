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
	// defaultLooseWindows is 11 hours. A pile takes 500 bytes however few rows it has, so
	// a month of them would take 750 MB in six shards.
	defaultLooseWindows = 4096
	// The newest piles are the ones in use, so one in newestShare of the bound is never packed.
	newestShare = 8
	// A larger pile than smallRows is mostly rows, and is spilled by itself.
	smallRows = 1024
	// A crate is read whole, so these bound what it costs to read or change one of its windows.
	crateWindows = 360
	crateRows    = 32 << 10
)

// A crate is a run of small piles in one scratch file, which one pile stands for. That has
// none of their rows, totals or evidence: piles.each gives those. It is immutable.
type crate struct {
	// The file has a snapshot's frames, as one block. Those before its pile's window are dropped.
	file          *spill
	block         spillBlock
	last          hop.Window
	windows, rows int
	proxied       bool      // Whether any window has hops from proxies.
	samples       []hop.Key // One for every history.SampleRows rows.
}

// last returns the last window that p stands for.
func (p *pile) last() hop.Window {
	if p.crate != nil {
		return p.crate.last
	}
	return p.window
}

// windows returns about how many the piles stand for.
func (ps piles) windows() (n int) {
	for _, p := range ps {
		if n++; p.crate != nil {
			n += p.crate.windows - 1
		}
	}
	return n
}

// crated reports whether a window lies within a crate.
func (ps piles) crated(w hop.Window) bool {
	found := ps.in(w, w+1)
	return len(found) > 0 && found[0].crate != nil
}

// each passes on the pile of every window in [from, to), in order. Those that come out
// of a crate are the caller's own, and are never released.
func (ps piles) each(from, to hop.Window, use func(*pile) error) error {
	for _, p := range ps.in(from, to) {
		own := piles{p}
		if p.crate != nil {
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

// A frameSpace is the memory that a pile's frame is made in.
type frameSpace struct {
	counts
	frame []byte
}

// frames passes on the frame of each of p's windows in [from, to). A crate needs no spare.
func (p *pile) frames(from, to hop.Window, spare *frameSpace, use func(frame []byte) error) (err error) {
	if p.crate == nil {
		if spare.counts, err = p.load(spare.counts); err != nil {
			return err
		}
		spare.frame = hop.AppendRows(hop.AppendRows(packed.Append(spare.frame[:0], uint64(p.window)), spare.rows), spare.proxied)
		return use(spare.frame)
	}
	r := packed.Reader{}
	if r.Rest, err = p.crate.read(); err != nil {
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

func (c *crate) write(data []byte) error {
	file, err := c.file.dir.fs.Create(c.file.name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

func (c *crate) read() ([]byte, error) {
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

// unpack returns a crate's piles in [from, to).
func (p *pile) unpack(from, to hop.Window) (ps piles, _ error) {
	m := merger{cheap: cheapRows}
	err := p.frames(from, to, nil, func(frame []byte) error {
		w, c, err := decodePile(frame, hop.ReadRows)
		if err != nil {
			return p.crate.file.failed(err)
		}
		one := newPile(w)
		one.restamp(p.stamp)
		one.unpacked, ps = true, append(ps, one)
		return one.add(c, &m)
	})
	return ps, err
}

// restamp makes all of p seem to have changed, so that nothing cached is taken for it.
func (p *pile) restamp(stamp uint64) { p.stamp, p.countStamp, p.evidenceStamp = stamp, stamp, stamp }

// clipped returns a version of a crate's pile that starts at w.
func (p *pile) clipped(w hop.Window) *pile {
	next := p.successor()
	next.window, next.crate = w, p.crate
	p.crate.file.versions.Add(1)
	return next
}

// uncrateLocked replaces the crate at a place in a list by its piles.
func (s *state) uncrateLocked(list *piles, at int) error {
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

// uncrateFirst sees to it that the first live pile from a window on is no crate, if it is before end.
func (s *state) uncrateFirst(from, end hop.Window) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.live.search(from); at < len(s.live) && s.live[at].crate != nil && s.live[at].window < end {
		return s.uncrateLocked(&s.live, at)
	}
	return nil
}

// packLocked moves small piles into crates each time that limit have been made, from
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

// packListLocked packs a list's small piles, but for some of the newest.
func (s *state) packListLocked(list *piles, newest int) (err error) {
	rest, kept := *list, (*list)[:0]
	for len(rest) > newest {
		n, first := rest[:len(rest)-newest].packable(), rest[0]
		if n > 1 {
			if first, err = s.crateLocked(rest[:n]); err != nil {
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

// packable returns how many of the first piles fit in a crate.
func (ps piles) packable() int {
	windows, rows := 0, 0
	for n, p := range ps {
		length := ps[n : n+1].length()
		windows, rows = windows+ps[n:n+1].windows(), rows+length
		if windows > crateWindows || rows > crateRows || p.crate == nil && length > smallRows {
			return n
		}
	}
	return len(ps)
}

// crateLocked returns a pile that stands for a run, which it releases unless it fails.
func (s *state) crateLocked(run piles) (*pile, error) {
	var (
		data  []byte
		spare frameSpace
	)
	c := &crate{last: run[len(run)-1].last()}
	for i, p := range run {
		err := p.frames(0, c.last+1, &spare, func(frame []byte) error {
			data = append(packed.Append(data, uint64(len(frame))), frame...)
			c.windows++
			return nil
		})
		if err != nil {
			return nil, err
		}
		if p.crate != nil {
			c.proxied, c.samples = c.proxied || p.crate.proxied, append(c.samples, p.crate.samples...)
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
	p := newPile(run[0].window)
	p.restamp(s.stamp)
	p.crate = c
	for _, old := range run {
		s.resident -= old.weight()
	}
	run.release()
	return p, nil
}

// An evidenceFinder keeps the last crate that it read, since windows are mostly asked for in order.
type evidenceFinder struct {
	crate *crate
	piles piles
}

// of returns the evidence that a list has for a window.
func (f *evidenceFinder) of(list piles, w hop.Window) (_ collapse.Evidence, err error) {
	found := list.in(w, w+1)
	if len(found) > 0 && found[0].crate != nil && found[0].crate.proxied {
		if f.crate != found[0].crate {
			if f.piles, err = found[0].unpack(0, allWindows); err != nil {
				*f = evidenceFinder{}
				return collapse.Evidence{}, err
			}
			f.crate = found[0].crate
		}
		found = f.piles.in(w, w+1)
	}
	if len(found) == 0 {
		return collapse.Evidence{}, nil
	}
	return found[0].evidence, nil
}
