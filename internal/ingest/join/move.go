package join

import (
	"cmp"
	"errors"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
	"github.com/leasemap/leasemap/wire"
)

// errTooCoarse means that an owner or the window changed within the tick of an indexed flow.
var errTooCoarse = errors.New("the address index can't tell which side of a change a flow is on")

// A mover works out the corrections of one block.
type mover struct {
	owners *owners
	// Flows go from version was to version is, unless they are before settled.
	was, is  version
	settled  hop.Time
	suspects suspects
	sieve    sieve
	memo     memo
	// portsFrom and ipsFrom are the joiner's. See CountPortsFrom.
	portsFrom, ipsFrom hop.Time

	// found has flows that are yet to be judged. They refer to wide and book, and each one's
	// time may be up to blur later than it says.
	found []flow
	wide  wideAddresses
	book  []traits
	blur  hop.Time
	// The ith flow that moves goes from retracted[i] to asserted[i].
	retracted, asserted                 []joined
	retractedRequests, assertedRequests []joinedRequest
	// Missed has the misses that were found in version was, and missing those in version is.
	missed, missing []miss
	// Likewise for the failed flows whose callee changes.
	failed, failing []failedAt

	// These serve lookUp. It looks at the records of the touched ids, and of all from wholeFrom on.
	touched   idSet
	wholeFrom addressID
	wanted    idSet
	buckets   []int
	buffer    []byte
}

// Move adds to t the corrections for a block that was last attributed at position
// from: for each flow whose hop has changed, -1 on the old and +1 on the new. Both
// ends of a flow are judged together. After an error, t is as it was.
//
// It uses the block's index. If that is missing, damaged or too coarse, it reads the whole
// block, but joins only the flows that may have a changed address.
func (j *Joiner) Move(t *Tally, b Block, from lease.Position) error {
	m := &j.mover
	if !j.findSuspects(b, from) {
		return j.owners.err
	}
	defer func() {
		if j.owners.err != nil {
			m.memo.forget()
		}
	}()
	ix := j.index(b)
	found := false
	if ix != nil {
		err := m.lookUp(ix)
		if err == nil {
			err = m.lookUpRequests(ix)
		}
		found = err == nil
		if !found && !errors.Is(err, errTooCoarse) {
			j.dropIndex(b.ID)
		}
	}
	if !found {
		if err := m.scan(b, &j.decoder); err != nil {
			return err
		}
	}
	missed, missing := j.owners.findLastOwners(m.missed, m.was), j.owners.findLastOwners(m.missing, m.is)
	if j.owners.err == nil {
		t.addReleased(missed, -1)
		t.addReleased(missing, 1)
		t.addFailedAt(m.failed, -1)
		t.addFailedAt(m.failing, 1)
		t.add(m.retracted, -1)
		t.add(m.asserted, 1)
		t.addRequests(m.retractedRequests, -1, false, m.ipsFrom)
		t.addRequests(m.assertedRequests, 1, false, m.ipsFrom)
	}
	return j.owners.err
}

// MustRead reports whether Move is sure to read the whole block from the log.
func (j *Joiner) MustRead(b Block, from lease.Position) bool {
	return !j.Indexed(b) && j.findSuspects(b, from)
}

func (j *Joiner) findSuspects(b Block, from lease.Position) bool {
	m := &j.mover
	m.was, m.is, m.settled = j.owners.log.version(from), j.at, max(j.settled, b.Doubted)
	j.owners.need, j.owners.revised = b.reach(), b.Doubted != 0
	return m.suspects.find(m.owners, b, m.was, m.is, m.settled)
}

func (m *mover) reset() {
	m.memo.use(m.owners.table, m.was, m.is)
	m.found, m.wide, m.retracted, m.asserted = m.found[:0], m.wide[:0], m.retracted[:0], m.asserted[:0]
	m.retractedRequests, m.assertedRequests = m.retractedRequests[:0], m.assertedRequests[:0]
	m.missed, m.missing, m.failed, m.failing = m.missed[:0], m.missing[:0], m.failed[:0], m.failing[:0]
}

func (m *mover) fillSieve() {
	m.sieve.reset()
	for _, s := range m.suspects.listed {
		m.sieve.add(s.key)
	}
}

// scan finds the block's moves in the log.
func (m *mover) scan(b Block, d *decoder) error {
	m.reset()
	d.reset()
	m.fillSieve()
	// With exact times, no judgement fails.
	m.blur = 0
	err := b.Read(func(batch *wire.Batch, p Period) bool {
		for requests := range d.requests(batch, p) {
			m.judgeSuspects(requests, d.wide)
		}
		for flows := range d.chunks(batch, p) {
			for _, i := range m.sift(flows, d.wide) {
				m.found = append(m.found, m.wide.adopt(&flows[i], d.wide))
			}
			m.book = d.book.traits
			if len(m.found) >= chunkFlows {
				_ = m.judge()
			}
		}
		return true
	})
	return cmp.Or(err, m.judge())
}

// sift returns the places of those in a chunk of flows that may have a suspect at an end. No
// end has an id yet.
func (m *mover) sift(flows []flow, wide wideAddresses) []uint8 {
	places, sieve, n := &m.owners.probe.rest, m.sieve, 0
	if len(wide) == 0 && !m.suspects.all && m.suspects.ranges == nil { // The usual case needs no branch.
		for i := range flows {
			ends := &flows[i].ends
			places[uint8(n)] = uint8(i)
			n += int(oneIf(sieve.passes(slot(ends[source])<<keyAt)) | oneIf(sieve.passes(slot(ends[destination])<<keyAt)))
		}
		return places[:n]
	}
	for i := range flows {
		places[uint8(n)] = uint8(i)
		n += int(oneIf(m.mayMove(flows[i].ends[source], wide) || m.mayMove(flows[i].ends[destination], wide)))
	}
	return places[:n]
}

// judge turns the flows that were found into moves.
func (m *mover) judge() error {
	o := m.owners
	for from := 0; from < len(m.found); from += chunkFlows {
		flows := m.found[from:min(from+chunkFlows, len(m.found))]
		o.identifyRest(flows, m.wide)
		for e := range end(2) {
			if m.suspects.all { // The memo then has room for few of them.
				o.fetchHistories(flows, e, m.was)
			} else {
				o.fetchEnds(flows, e)
			}
		}
		for i := range flows {
			if err := m.judgeFlow(&flows[i]); err != nil {
				return err
			}
		}
	}
	m.found, m.wide = m.found[:0], m.wide[:0]
	return nil
}

func (m *mover) judgeFlow(f *flow) error {
	if m.settled-f.time > m.blur {
		return nil
	}
	srcWas, srcIs, srcUntil := m.ownersOf(f.ends[source], f.time)
	dstWas, dstIs, dstUntil := m.ownersOf(f.ends[destination], f.time)
	if m.blur > 0 && min(srcUntil, dstUntil, f.time.Window().End())-f.time <= m.blur {
		return errTooCoarse
	}
	if srcWas != srcIs || dstWas != dstIs {
		m.retracted, m.asserted = append(m.retracted, m.join(f, srcWas, dstWas)), append(m.asserted, m.join(f, srcIs, dstIs))
	}
	if m.book[f.code()].marks()&wire.MarkFailed != 0 {
		m.missed, m.missing = m.appendMiss(m.missed, f, srcWas, dstWas), m.appendMiss(m.missing, f, srcIs, dstIs)
		if dstWas != dstIs {
			m.failed, m.failing = m.appendFailedAt(m.failed, f, dstWas), m.appendFailedAt(m.failing, f, dstIs)
		}
	}
	return nil
}

// ownersOf returns an end's owner in each version, and a time until which both last.
func (m *mover) ownersOf(w endWord, at hop.Time) (was, is hop.Party, until hop.Time) {
	var v *verdict
	if !w.hasID() {
		v = m.onUnlisted(w, at)
	} else if t := &m.owners.tenures[w.id()]; t.isSteady(m.was, at) && at >= m.owners.horizon {
		return t.last.party(), t.last.party(), hop.Forever
	} else {
		v = m.onListed(w.id(), at)
	}
	return v.was, v.is, v.Until
}

// onListed returns a verdict that lasts until the next.
func (m *mover) onListed(id addressID, at hop.Time) *verdict {
	if v := m.memo.find(id, at); v != nil {
		return v
	}
	return m.memo.add(id, m.verdict(idSpace|endWord(id), at))
}

func (m *mover) onUnlisted(w endWord, at hop.Time) *verdict {
	var narrow address.Address
	memo, longest := &m.memo, m.owners.ranges.around(m.wide.address(w, &narrow))
	// Before the horizon, the IP may have had a lease of its own. A verdict is on one side of it.
	if longest != memo.longest || !memo.inRange.covers(at) || at < m.owners.horizon || memo.inRange.From < m.owners.horizon {
		memo.longest, memo.inRange = longest, m.verdict(w, at)
	}
	return &memo.inRange
}

func (m *mover) verdict(w endWord, at hop.Time) verdict {
	was, wasSame := m.owners.owner(w, m.wide, at, m.was)
	is, same := m.owners.owner(w, m.wide, at, m.is)
	return verdict{same.within(wasSame), was, is}
}
