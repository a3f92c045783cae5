package main

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// Counting is quickest in blocks that fit the cache, and storing in one block, which needs no gathering.
const countingBlock, oneBlock = 65536, math.MaxInt32

// insertsAtOnce is how many rounds may be on their way into the tables.
const insertsAtOnce = 2

// A pipeline does leasemap's job with ClickHouse. Counting and reloading the dictionaries take turns, so each
// round is counted under one edition. Inserts and one correction run beside them. The correction
// brings the rounds that were counted before its edition up to it, and ends before the next is loaded.
type pipeline struct {
	design    string
	recording *fleet.Recording
	// The spare engine keeps two more copies of the flows, and does nothing else.
	main, spare *engine
	spool       string
	ledger      *ledger

	// inserts has one element for each round that has been counted.
	inserts    []*errgroup.Group
	correcting errgroup.Group
	// The rounds before kept are dropped, and the windows before open are final. A running correction owns both.
	kept int
	open hop.Window
}

var spareTables = []string{"second_copy", "third_copy"}

// setUp makes the tables, and loads the first leases.
func (p *pipeline) setUp() error {
	start, _ := p.recording.Round(0)
	p.ledger, p.open = newLedger(), hop.At(start).Window()
	if err := p.ledger.add(p.recording.Census()); err != nil {
		return err
	}
	p.publish() // No flow has been counted under the owners before these.
	flat, stretches, err := p.spoolEdition(p.publish())
	if err != nil {
		return err
	}
	return errors.Join(
		p.main.inOrder(slices.Concat(schema(p.design), dictionaries(flat, stretches), reloads)...),
		p.spare.inOrder(plainFlowTable(spareTables[0]), plainFlowTable(spareTables[1])))
}

var reloads = []string{"SYSTEM RELOAD DICTIONARY flat", "SYSTEM RELOAD DICTIONARY stretches"}

func (p *pipeline) publish() edition {
	oldest, _ := p.recording.Round(p.kept)
	fresh, _ := p.recording.Round(len(p.inserts))
	return p.ledger.publish(max(oldest.UnixNano(), int64(p.open.Start())), fresh.UnixNano())
}

func (p *pipeline) spoolEdition(e edition) (flat, stretches string, err error) {
	var addresses []uint64
	var firsts, lasts []int64
	var owners []uint32
	for _, s := range e.stretches {
		if s.was != nobody || s.now != nobody {
			addresses, firsts, lasts = append(addresses, uint64(s.address)), append(firsts, s.from), append(lasts, s.until-1)
			owners = append(owners, uint32(s.was)<<16|uint32(s.now))
		}
	}
	flat, err = writeNative(filepath.Join(p.spool, "flat"), countingBlock, columnOf("key", "UInt64", e.keys), columnOf("value", "UInt16", e.values))
	if err != nil {
		return "", "", err
	}
	stretches, err = writeNative(filepath.Join(p.spool, "stretches"), countingBlock, columnOf("address", "UInt64", addresses),
		columnOf("first", "Int64", firsts), columnOf("last", "Int64", lasts), columnOf("owners", "UInt32", owners))
	return flat, stretches, err
}

// store counts the next round, and begins to make it durable.
func (p *pipeline) store(r round) error {
	k := len(p.inserts)
	if err := stored(p.inserts[:max(0, k+1-insertsAtOnce)]); err != nil {
		return err
	}
	inserts := new(errgroup.Group)
	p.inserts = append(p.inserts, inserts)
	p.eachTable(func(e *engine, table string) {
		inserts.Go(func() error {
			return e.inOrder(fmt.Sprintf("INSERT INTO %s SELECT toUInt16(%d), * FROM %s", table, k, r.whole))
		})
	})
	began, _ := p.recording.Round(k)
	return p.main.inOrder(countFresh(hop.At(began).Window(), unpacked(began, "0", r.inBlocks)))
}

// stored waits until rounds are durable.
func stored(inserts []*errgroup.Group) error {
	for _, round := range inserts {
		if err := round.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// idle waits for all that has been begun.
func (p *pipeline) idle() error { return errors.Join(stored(p.inserts), p.correcting.Wait()) }

func (p *pipeline) eachTable(do func(e *engine, table string)) {
	if do(p.main, "flows"); p.design == byIndex {
		do(p.main, "by_dst")
	}
	for _, table := range spareTables {
		do(p.spare, table)
	}
}

// correct applies lease events to the dictionaries, and begins to apply them to the counts. Then it calls done,
// and makes the windows that end by complete final. No flow or event from before that time may be still to come.
func (p *pipeline) correct(events []api.Event, complete time.Time, done func()) error {
	if err := errors.Join(p.correcting.Wait(), p.ledger.add(events)); err != nil {
		return err
	}
	e, counted := p.publish(), p.inserts
	if _, _, err := p.spoolEdition(e); err != nil {
		return err
	}
	if err := p.main.atOnce(reloads...); err != nil {
		return err
	}
	p.correcting.Go(func() error {
		if err := stored(counted); err != nil {
			return err
		}
		if err := p.main.atOnce(p.retractions(e.changed, len(counted))...); err != nil {
			return err
		}
		done()
		return p.finish(complete, len(counted))
	})
	return nil
}

func (p *pipeline) retractions(changed []ownerInterval, rounds int) []string {
	c := correction{base: p.open, threads: threadsFor(len(changed))}
	c.start, _ = p.recording.Round(0)
	for first := p.kept; first < rounds; first += roundsPerSearch {
		s := search{first: first, last: min(first+roundsPerSearch, rounds) - 1}
		from, _ := p.recording.Round(s.first)
		_, until := p.recording.Round(s.last)
		for _, one := range changed {
			if one.from < until.UnixNano() && from.UnixNano() < one.until {
				s.addresses = append(s.addresses, one.address)
			}
		}
		if s.addresses = slices.Compact(s.addresses); len(s.addresses) > 0 {
			c.searches = append(c.searches, s)
		}
	}
	switch {
	case len(c.searches) == 0:
		return nil
	case p.design == byIndex:
		return c.byIndex()
	case p.design == byScan:
		return []string{c.byScan()}
	}
	return []string{c.byRejoin()}
}

// finish merges the windows that end by a time, and drops the rounds that only they need.
func (p *pipeline) finish(complete time.Time, rounds int) (err error) {
	for ; err == nil && p.open.End() <= hop.At(complete); p.open++ {
		err = p.main.inOrder(fmt.Sprintf("OPTIMIZE TABLE hops PARTITION %d FINAL", p.open))
	}
	var drops errgroup.Group
	for ; err == nil && p.kept < rounds; p.kept++ {
		if _, until := p.recording.Round(p.kept); hop.At(until) > p.open.Start() {
			break
		}
		p.eachTable(func(e *engine, table string) {
			drop := fmt.Sprintf("ALTER TABLE %s DROP PARTITION %d", table, p.kept)
			drops.Go(func() error { return e.inOrder(drop) })
		})
		err = drops.Wait()
	}
	return err
}
