package importer

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// One call may have rows on both sides of the cut between two files, whose times or feeds then don't show it. So an
// import's origin says what may go on beyond it, and a file that may have the rest is refused unless both are at hand.

// checkCuts refuses a new piece that may go on with a call of an import that is not at hand.
func (p *planner) checkCuts() error {
	for _, c := range p.pieces {
		reach := reachOf(c)
		for n := 0; !c.known && !c.Distinct && n < len(p.imports); n++ {
			switch other := &p.imports[n]; {
			case !c.SameObserver(other) || p.named[other.Name]:
			case p.mayShareReports(c, other):
				return fmt.Errorf("%s has rows within a minute of other observers' rows in %s, and %w; give both to one command, or join them into one file. "+
					"If no call passes two observers, give --distinct", c.file.Name, title(other), errMayRepeat)
			case c.file.Resumes(other.Origin.Handshakes, reach.first, reach.last) && !stretchAt(p.captured, other.Last.UnixNano()).covered && !c.Last.Before(p.earlier.FinalBefore):
				return fmt.Errorf("%s may go on with a handshake of %s, and %w; give that capture to this command too, with --skip-covered", c.file.Name, title(other), errMayRepeat)
			}
		}
	}
	return nil
}

// checkUntied refuses to begin an import if the files seem to have several rows for a call, which nothing ties together.
func (im *importer) checkUntied(context.Context) error {
	if im.rowsDiffer || im.set.Untied == "" || !slices.ContainsFunc(im.pieces, func(c *piece) bool { return !c.begun }) {
		return nil
	}
	word := "give --distinct"
	if im.SkipCovered {
		word = "keep --skip-covered and add --distinct"
	}
	return fmt.Errorf("%s; %w, so export the source ports, or keep one row of each call, or %s if the rows are different calls", im.set.Untied, errMayRepeat, word)
}

// observersMayDiffer reports whether a row of a file and one of an import may be from two observers.
func observersMayDiffer(file *records.File, other *api.Import) bool {
	ours, theirs := file.Observers, other.Origin.Observers
	if other.Origin.Rows == 0 { // Its release did not record them.
		theirs = ours
	}
	return ours != "" && theirs != "" && (ours != theirs || ours == records.SeveralObservers)
}

// mayShareReports reports whether one observer's row of a call may be in a piece, and another's in an import but not in the piece's file.
func (p *planner) mayShareReports(c *piece, other *api.Import) bool {
	if !observersMayDiffer(c.file, other) {
		return false
	}
	own, its, file := timesOf(&c.Import), timesOf(other), spanOf(c.file)
	own.first = max(own.first, p.finalBefore()) // Earlier ones add to no total.
	near := span{max(its.first, own.first-records.ObserverSkew), min(its.last, own.last+records.ObserverSkew)}
	repeated := p.SkipCovered && file.first <= near.first && near.last <= file.last
	return own.first <= own.last && near.first <= near.last && !repeated
}

// checkSkippedWitnesses refuses a new flow if another observer's row of it is skipped, since the covering import has counted that row.
func (p *planner) checkSkippedWitnesses(ctx context.Context) (err error) {
	type fileRow struct {
		file  *records.File
		scope wire.Scope
		row   int
	}
	counted, final := map[fileRow]bool{}, p.finalBefore()
	for _, c := range p.skipped {
		if c.file.RepeatedRows > 0 && err == nil {
			err = p.set.EachRow(ctx, c.flows, func(flow *wire.Flow, scope wire.Scope, at records.Position) {
				if at.Back > 0 && min(flow.Time-c.First.UnixNano(), c.Last.UnixNano()-flow.Time) <= records.ObserverSkew {
					counted[fileRow{c.file, scope, at.Row - at.Back}] = true
				}
			})
		}
	}
	for _, c := range p.pieces {
		twice := false
		if len(counted) > 0 && !c.known && err == nil {
			err = p.set.EachRow(ctx, c.flows, func(flow *wire.Flow, scope wire.Scope, at records.Position) {
				twice = twice || flow.Time >= final && counted[fileRow{c.file, scope, at.Row}]
			})
		}
		if twice {
			return fmt.Errorf("%s has a call whose first row is new, while another observer's row of it lies at a covered time, and %w; "+
				"sort the rows by time, and import files oldest first", c.file.Name, errMayRepeat)
		}
	}
	return err
}

func (im *importer) finalBefore() int64 { return max(0, im.earlier.FinalBefore.Unix()) * 1e9 }

// eachPair visits a hash of each two flows in a row that have two source ports, or else two times. No other observer has
// the first kind by chance, and the next file of a log that is in order of time has neither.
func (im *importer) eachPair(ctx context.Context, flows *records.File, scope api.Scope, visit func(sum uint64, ports bool)) error {
	var pair [2]wire.Flow
	var data []byte
	return im.set.EachFlow(ctx, flows, func(flow *wire.Flow, _ wire.Scope) {
		pair = [2]wire.Flow{pair[1], *flow}
		ports := pair[0].SrcPort != 0 && pair[1].SrcPort != 0 && pair[0].SrcPort != pair[1].SrcPort
		if ports || pair[0].Time != 0 && pair[0].Time != pair[1].Time {
			data = append(records.AppendForHash(data[:0], pair[:]), cmp.Or(networkOf(&pair[0], scope), networkOf(&pair[1], scope))...)
			visit(xxhash.Sum64(data), ports)
		}
	})
}

// endsOf returns the first batch of some flows, and their last two.
func endsOf(flows *records.File) *records.File {
	all := flows.Batches
	return &records.File{Batches: slices.Concat(all[:1], all[max(1, len(all)-2):])}
}

// noteEnds gives each new piece the first pair of its first batch, and the last of its last two, with ports if it has any.
func (p *planner) noteEnds(ctx context.Context) error {
	for _, c := range p.pieces {
		if earlier := p.byDigest[c.Digest]; c.Origin.Rows == 0 || earlier != nil && earlier.Origin.Rows > 0 {
			c.Origin = api.ImportOrigin{} // The cluster keeps its own, and a long log's request stays small.
			continue
		}
		var head, tail, bareHead, bareTail uint64
		if err := p.eachPair(ctx, endsOf(c.flows), c.scope, func(sum uint64, ports bool) {
			if bareHead, bareTail = cmp.Or(bareHead, sum), sum; ports {
				head, tail = cmp.Or(head, sum), sum
			}
		}); err != nil {
			return err
		}
		if head, tail = cmp.Or(head, bareHead), cmp.Or(tail, bareTail); head != 0 {
			c.Origin.Head, c.Origin.Tail = strconv.FormatUint(head, 16), strconv.FormatUint(tail, 16)
		}
		if err := p.noteMiddle(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// middlePairs take 128 bytes of an import. One of them lies in any tenth of its flows, give or take a batch.
const middlePairs = 12

// spaced returns middlePairs of a list's items at even distances, or all if it has no more.
func spaced[T any](all []T) []T {
	if len(all) <= middlePairs {
		return all
	}
	some := make([]T, middlePairs)
	for i := range some {
		some[i] = all[(i+1)*len(all)/(middlePairs+1)]
	}
	return some
}

func (p *planner) noteMiddle(ctx context.Context, c *piece) error {
	var sums []uint64
	err := p.eachPair(ctx, &records.File{Batches: spaced(c.flows.Batches)}, c.scope, func(sum uint64, ports bool) {
		if ports {
			sums = append(sums, sum)
		}
	})
	c.Origin.Middle = middleText(spaced(sums))
	return err
}

func middleText(sums []uint64) string {
	var data []byte
	for _, sum := range sums {
		data = binary.LittleEndian.AppendUint64(data, sum)
	}
	return base64.RawStdEncoding.EncodeToString(data)
}

func middleOf(o *api.ImportOrigin) (sums []uint64) {
	for data, _ := base64.RawStdEncoding.DecodeString(o.Middle); len(data) >= 8; data = data[8:] {
		sums = append(sums, binary.LittleEndian.Uint64(data))
	}
	return sums
}

// pairsOf returns the hashes that an origin has of its import's pairs.
func pairsOf(o *api.ImportOrigin) (sums []uint64) {
	for _, text := range []string{o.Head, o.Tail} {
		if sum, err := strconv.ParseUint(text, 16, 64); err == nil {
			sums = append(sums, sum)
		}
	}
	return append(sums, middleOf(o)...)
}

// checkEnds refuses a file that has a pair of flows that an import's origin names: one of another
// feed or, if the file is called distinct, one from its own path that is not at hand.
func (p *planner) checkEnds(ctx context.Context, c *piece) error {
	ends := map[uint64]*api.Import{}
	for n := range p.imports {
		other := &p.imports[n]
		suspect := other.Feed != c.Feed
		if p.Distinct {
			suspect = !p.named[other.Name] && c.Overlaps(other) && readFrom(other, c.file)
		}
		if !suspect || !timesOf(other).meets(timesOf(&c.Import)) {
			continue
		}
		for _, sum := range pairsOf(&other.Origin) {
			ends[sum] = other
		}
	}
	if len(ends) == 0 {
		return nil
	}
	var same *api.Import
	if err := p.eachPair(ctx, c.flows, c.scope, func(sum uint64, ports bool) {
		if ports || p.Distinct {
			same = cmp.Or(same, ends[sum])
		}
	}); same == nil {
		return err
	}
	if p.Distinct {
		return errReadAgain(c, same)
	}
	return fmt.Errorf("%s has flows that the feed %q has from %s, and %w; give that --feed, or --distinct if they are different calls",
		c.file.Name, same.Feed, title(same), errMayRepeat)
}
