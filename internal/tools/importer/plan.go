package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// Equal rows may be different calls, so rows can't show what a file repeats. A plan uses two facts instead:
//
//  1. A run of flows with the digest of an earlier import of the feed is that import. So are the
//     rows that an import's origin names, in a file that begins as the import's did.
//  2. Any other flow is new only if no earlier import of the feed covers its time, apart
//     from those of the first kind, whose rows are at hand for checkEqualRows.

var errMayRepeat = errors.New("a call that is in both would count twice")

// A piece is the flows of one import.
type piece struct {
	api.Import
	// flows are some or all of file's. They have one scope, unless an earlier release imported them.
	file, flows *records.File
	scope       api.Scope
	// watched is the time in which the file shows all calls.
	watched span
	// known says that the cluster has accepted the import before, and counted that all its flows are in.
	known, counted bool
	// begun says that some release may have sent its batches.
	begun bool
	// began is the origin with which the import was first begun, or now is.
	began api.ImportOrigin
	// handled says that a command which had these rows has finished.
	handled bool
	// resumes says that it has held rows of covered times, which the covering imports lack.
	resumes bool
	// before has the digests of the file's other imports, the last of which this one's is chained to.
	before []string
}

// A planner cuts the files of a command into pieces.
type planner struct {
	*importer
	// imports has the cluster's, and those of earlier releases. The next two are of the feed's alone.
	imports  []api.Import
	byDigest map[string]*api.Import
	lengths  map[int]bool
	// named has the pieces' names.
	named map[string]bool
	// captured has the times that the command's captures show, joined where they share a window.
	captured []span
	// skipped has what SkipCovered leaves out.
	skipped []*piece
	// unproven has the imports of one second with no source ports, and a file that begins like each.
	unproven map[*api.Import]*records.File
	// heldFrom has the first row of each stream that is held back.
	heldFrom map[stream]int
	// resumed names the held flows that were found among a file's rows.
	resumed map[string]bool
	// unlike has the imports whose only row no row of a file can have been rounded to.
	unlike map[fileAndImport]bool
}

// plan fills in pieces, or refuses the files.
func (im *importer) plan(ctx context.Context) error {
	im.pieces, im.gaps, im.tooOld, im.result.Expired, im.result.Skipped, im.result.Marked = nil, im.gapsOfFiles(), 0, 0, 0, false
	im.held, im.settles = nil, nil
	p := im.newPlanner()
	if err := cmp.Or(im.checkLegacyHolds(), p.findUnsure(ctx)); err != nil {
		return err
	}
	var unknown []*piece
	for _, f := range im.set.Files {
		streams, err := p.streamsOf(ctx, f)
		for i := 0; i < len(streams) && err == nil; i++ {
			var rest []*piece
			rest, err = p.recognizeStream(ctx, f, streams[i])
			if unknown = append(unknown, rest...); len(rest) == 1 && rest[0].flows == streams[i] && err == nil {
				err = p.checkOtherObservers(ctx, rest[0])
			}
		}
		if err != nil {
			return err
		}
	}
	if err := p.checkUnproven(); err != nil {
		return err
	}
	for _, rest := range unknown {
		if err := p.place(ctx, rest); err != nil {
			return err
		}
	}
	for _, whole := range slices.DeleteFunc(unknown, func(c *piece) bool { return len(c.before) > 0 }) {
		if err := p.checkEnds(ctx, whole); err != nil {
			return err
		}
	}
	return cmp.Or(p.checkRepeatedSeconds(ctx), p.checkUnfinished(), p.checkHeld(ctx), p.checkReadAgain(), p.checkCuts(), p.checkSkippedWitnesses(ctx), p.noteEnds(ctx))
}

func (im *importer) newPlanner() *planner {
	legacy, lengths := legacyImports(&im.earlier)
	p := &planner{importer: im, imports: slices.Concat(im.earlier.Imports, legacy), byDigest: map[string]*api.Import{}, lengths: lengths, named: map[string]bool{}}
	p.unlike, p.unproven, p.resumed = map[fileAndImport]bool{}, map[*api.Import]*records.File{}, map[string]bool{}
	for n := range p.imports {
		if i := &p.imports[n]; i.Feed == im.Feed {
			p.byDigest[i.Digest], p.lengths[i.Flows] = i, true
		}
	}
	for _, f := range im.set.Files {
		if f.LastSeen != 0 {
			p.captured = append(p.captured, span{f.FirstSeen, f.LastSeen})
		}
	}
	p.captured = merged(p.captured, func(last int64) int64 { return windowOf(last).last })
	return p
}

// streamsOf parts a file's flows by scope, since each such stream grows only at its end when the file does.
// Releases up to 0.4.1 imported a file whole.
func (p *planner) streamsOf(ctx context.Context, f *records.File) ([]*records.File, error) {
	switch {
	case len(f.Batches) == 0:
		return nil, nil
	case f.Batches[0].Scope == f.Batches[len(f.Batches)-1].Scope || p.byDigest[f.ID] != nil:
		return []*records.File{f}, nil
	}
	_, streams, err := records.Split(ctx, p.set, f, func(_ *wire.Flow, scope wire.Scope, _ records.Position) wire.Scope { return scope })
	return streams, err
}

func (p *planner) newPiece(file, flows *records.File, digest string) *piece {
	place, _ := locate(file)
	if file.LastSeen != 0 && slices.ContainsFunc(p.set.Files, func(f *records.File) bool { return f.JoinedTo == file.Name }) {
		place += " and the captures that came with it"
	}
	i := api.Import{Name: importName(p.Feed, digest), Feed: p.Feed, Digest: digest, Flows: flows.Flows, File: label(place), Distinct: p.Distinct}
	i.First, i.Last = records.FlowSpan(flows)
	i.From, i.To = i.First, i.Last
	scope, _ := flows.Batches[0].Scope.API()
	if flows.Batches[0].Scope == flows.Batches[len(flows.Batches)-1].Scope {
		i.Network, i.Origin = scope.Network, originOf(file, flows)
		i.Origin.More = p.More
	}
	watched := spanOf(file)
	if watched.first < p.expiredBefore() {
		watched.first = i.First.UnixNano()
	}
	return &piece{Import: i, file: file, flows: flows, scope: scope, watched: watched}
}

func (p *planner) add(c *piece) {
	if earlier := p.byDigest[c.Digest]; earlier != nil && isLegacy(earlier) {
		c.known = earlier.State == api.ImportDone
		c.Distinct = c.Distinct || c.known // It has counted, whatever it shares time with.
	} else if earlier != nil {
		expiring := c.First.UnixNano() < p.expiredBefore() // The cluster would refuse batches that it has counted.
		c.known, c.counted = true, earlier.State == api.ImportDone && (earlier.Uncounted == 0 || expiring)
		if c.began = earlier.Origin; earlier.State == api.ImportDone && !c.counted && c.First.Before(p.earlier.FinalBefore) {
			c.counted, c.Uncounted = true, min(earlier.Uncounted, c.Flows) // After a restore or an upgrade, the cluster may not know its final batches again.
		}
	} else {
		c.noteAmendments()
	}
	if c.begun = p.byDigest[c.Digest] != nil; p.named[c.Name] {
		return
	}
	p.named[c.Name], p.pieces = true, append(p.pieces, c)
}

// recognize adds the earlier imports that some of a file's flows begin with, one after another. It returns the rest, if any.
// The file's other flows have the imports with the digests before.
func (p *planner) recognize(ctx context.Context, file, flows *records.File, before []string) (*piece, error) {
	parts := []*records.File{flows}
	ends, digests, err := p.leadingImports(ctx, file, flows, before)
	if len(ends) > 0 && ends[0] < flows.Flows && err == nil {
		n := 0
		_, parts, err = records.Split(ctx, p.set, flows, func(*wire.Flow, wire.Scope, records.Position) int {
			n++
			part, _ := slices.BinarySearch(ends, n)
			return part
		})
	}
	if err != nil {
		return nil, err
	}
	for i, digest := range digests {
		p.add(p.newPiece(file, parts[i], digest))
	}
	if len(parts) == len(digests) {
		return nil, nil
	}
	flows, before = parts[len(digests)], slices.Concat(before, digests)
	digest := chained(flows.ID, before)
	for slices.Contains(before, digest) { // Equal rows of one file are different calls.
		digest = nameAfter(digest, flows.ID)
	}
	rest := p.newPiece(file, flows, digest)
	rest.before = before
	return rest, nil
}

// chained returns the digest of the flows with an ID, as they go on from the first list of imports that has any. A file may grow twice by equal rows.
func chained(id string, lists ...[]string) string {
	for _, before := range lists {
		if len(before) > 0 && before[len(before)-1] != unchained {
			return nameAfter(before[len(before)-1], id)
		}
	}
	return id
}

// unchained ends a list of digests, for flows that go on from none of them.
const unchained = ""

// leadingImports returns the digests of those imports, and after how many flows each ends.
func (p *planner) leadingImports(ctx context.Context, file, flows *records.File, before []string) (ends []int, digests []string, err error) {
	switch {
	case len(p.byDigest) == 0:
		return nil, nil, nil
	case p.isOtherImport(flows.ID, before):
		return []int{flows.Flows}, []string{flows.ID}, nil
	}
	// whole is of the flows from the start, so that a longer import takes the place of shorter ones that it begins with.
	whole, longest := new(records.Digest), slices.Max(slices.Collect(maps.Keys(p.lengths)))
	run, n, proven, oneSecond := whole, 0, 0, true
	var began, runBegan int64
	err = p.set.EachFlow(ctx, flows, func(flow *wire.Flow, scope wire.Scope) {
		if n++; run.Flows == 0 {
			began, runBegan, oneSecond = cmp.Or(began, flow.Time), flow.Time, flow.Time%1e9 == 0
		}
		oneSecond = oneSecond && flow.Time == runBegan && flow.SrcPort == 0
		if run.Add(flow); run != whole && n <= longest {
			if whole.Add(flow); p.lengths[n] && p.isOtherImport(whole.ID(scope), before) {
				ends, digests, proven, run, runBegan = nil, nil, 0, whole, began
				oneSecond = oneSecond && flow.Time == began
			}
		}
		if !p.lengths[run.Flows] {
			return
		}
		id := run.ID(scope)
		for _, digest := range []string{chained(id, digests, before), id} { // The second is of a run that came as a file of its own.
			if p.isOtherImport(digest, before) && !slices.Contains(digests, digest) {
				ends, digests, run = append(ends, n), append(digests, digest), new(records.Digest)
				// A log that was cut within a second may begin with other calls that look like all of that second's.
				if !oneSecond || p.SkipCovered || digest != id && (runBegan != began || n == flows.Flows) {
					proven = len(ends)
				}
				return
			}
		}
	})
	if proven < len(digests) {
		p.unproven[p.byDigest[digests[proven]]] = file
	}
	return ends[:proven], digests[:proven], err
}

// isOtherImport reports whether a digest is that of an import of the feed, other than some.
func (p *planner) isOtherImport(digest string, than []string) bool {
	return p.byDigest[digest] != nil && !slices.Contains(than, digest)
}

// checkUnproven refuses a file that may have grown from an import, or been truncated and begun alike, unless that one is at hand.
func (p *planner) checkUnproven() error {
	for other, file := range p.unproven {
		if !p.named[other.Name] {
			return fmt.Errorf("%s begins with the rows of %s, which are too few to show whether it is that file, and %w; "+
				"if it is, give --skip-covered, and otherwise give --distinct with that file too, or with another --feed", file.Name, title(other), errMayRepeat)
		}
	}
	return nil
}

// checkRepeatedSeconds refuses a file that is one whole second with no source ports, and equals another file or a finished import of a log
// that went on. The next log may have the very same rows. Beside another file of that second, it has been given as the earlier one.
func (p *planner) checkRepeatedSeconds(ctx context.Context) error {
	for _, c := range p.pieces {
		twin := slices.IndexFunc(p.set.Files, func(f *records.File) bool { return f.SameAs == c.file.Name })
		second, earlier := spanOf(c.file), p.byDigest[c.Digest]
		if p.SkipCovered || second.first != second.last || second.first%1e9 != 0 || twin < 0 && (earlier == nil || earlier.State != api.ImportDone || !earlier.Origin.More) ||
			twin < 0 && slices.ContainsFunc(p.pieces, func(other *piece) bool { return other.file != c.file && timesOf(&other.Import).meets(second) }) {
			continue
		}
		ports := false
		if err := p.set.EachFlow(ctx, c.file, func(flow *wire.Flow, _ wire.Scope) { ports = ports || flow.SrcPort != 0 }); err != nil {
			return err
		} else if !ports {
			return fmt.Errorf("%s has the very rows of another file or an import, which are too few to show whether they are the same calls, and %w; "+
				"if they are, give --skip-covered, and otherwise give --distinct with another --feed", c.file.Name, errMayRepeat)
		}
	}
	return nil
}

// readFrom reports whether an import was read from the path that a file has now.
func readFrom(i *api.Import, file *records.File) bool {
	place, lasting := locate(file)
	return lasting && i.File == label(place)
}

// place cuts unknown flows at the bounds of the imports that are not at hand, and adds those that lie between them.
func (p *planner) place(ctx context.Context, c *piece) error {
	type key struct {
		interval
		tooOld bool
	}
	if err := p.compareLoneRows(ctx, c); err != nil {
		return err
	}
	others, covered := p.covering(c)
	history := p.historyStart()
	keyAt := func(t int64) key {
		if t < history {
			return key{tooOld: true}
		}
		return key{interval: stretchAt(covered, t)}
	}
	resumed, err := p.findHeldRuns(ctx, c)
	resumed = slices.DeleteFunc(resumed, func(run heldRun) bool { return keyAt(run.began).covered })
	for _, run := range resumed {
		p.resumed[run.name] = true
	}
	keys, parts := []key{keyAt(c.First.UnixNano())}, []*records.File{c.flows}
	if (keys[0] != keyAt(c.Last.UnixNano()) || len(resumed) > 0) && err == nil {
		keys, parts, err = records.Split(ctx, p.set, c.flows, func(flow *wire.Flow, _ wire.Scope, at records.Position) key {
			k := keyAt(flow.Time)
			for _, run := range resumed {
				if !k.tooOld && run.Start <= at.Row && at.Row < run.End { // They stay together, since one may date another's call.
					return keyAt(run.began)
				}
			}
			return k
		})
	}
	for i := 0; i < len(keys) && err == nil; i++ {
		rest, named := c, len(p.named)
		if len(parts) > 1 { // An earlier command may have cut the file alike.
			rest, err = p.recognize(ctx, c.file, parts[i], append(slices.Clip(c.before), unchained))
		}
		switch {
		case rest == nil:
		case rest.flows != parts[i] && len(p.named) > named: // The imports that it begins with are at hand, and cover nothing.
			err = p.place(ctx, rest)
		case keys[i].tooOld && c.handled:
			p.result.Expired += rest.Flows
		case keys[i].tooOld:
			p.tooOld += rest.Flows
		case !keys[i].covered:
			reach := reachOf(rest)
			rest.From, rest.To = time.Unix(0, max(reach.first, keys[i].first)), time.Unix(0, min(reach.last, keys[i].last))
			if rest.resumes = rest.First.Before(rest.From); rest.resumes {
				rest.From = rest.First
			}
			err = p.addSure(ctx, rest)
		case p.SkipCovered:
			err = p.skip(rest, keys[i].span, others)
		case rest.Last.Before(p.earlier.FinalBefore): // They can only be late, which adds to no total.
			p.add(rest)
		default:
			err = errCovered(rest, others[slices.IndexFunc(others, func(o *api.Import) bool { return timesOf(o).meets(keys[i].span) })])
		}
	}
	return err
}

// skip leaves out covered flows, and marks their windows if some may be in no import. That is so if they are
// more than the imports that cover them have, or if a capture's lie before those imports' own times.
// A capture's flows after those times can be counted, given the capture before them, so they are refused.
func (p *planner) skip(c *piece, covered span, others []*api.Import) error {
	p.result.Skipped, p.skipped = p.result.Skipped+c.Flows, append(p.skipped, c)
	lost, times, known := c.Flows, timesOf(&c.Import), span{covered.last, covered.first}
	var latest *api.Import
	for _, other := range others {
		if o := timesOf(other); o.meets(covered) {
			if latest == nil || o.last > known.last {
				latest = other
			}
			lost, known = lost-other.Flows, span{min(known.first, o.first), max(known.last, o.last)}
		}
	}
	if latest != nil && p.mayBeRounded(c, latest) && !c.Last.Before(latest.Last.Truncate(time.Second)) {
		return fmt.Errorf("%s has the last second of %s, and one's times may be rounded, so %w; give both files times of one precision", c.file.Name, title(latest), errMayRepeat)
	}
	if latest != nil && times.last > known.last {
		return fmt.Errorf("%s goes on in the last window of %s, and %w; give that capture to this command too", c.file.Name, title(latest), errMayRepeat)
	}
	mark := func(when bool, s span, lost int) {
		if when {
			p.result.Marked = true
			p.gaps = append(p.gaps, newGap(c.Name, records.Gap{First: s.first, Last: s.last, Missed: records.Missed{Lost: uint64(lost)}}))
		}
	}
	mark(lost > 0, times, lost)
	mark(times.first < known.first, windowOf(times.first), 1)
	return nil
}

func timesOf(i *api.Import) span { return span{i.First.UnixNano(), i.Last.UnixNano()} }

// historyStart returns the time before which flows are left out. An open import stays as it was cut.
func (p *planner) historyStart() int64 {
	start := p.expiredBefore()
	for _, i := range p.byDigest {
		if i.State == api.ImportOpen && i.Flows > 0 {
			start = min(start, i.First.UnixNano())
		}
	}
	return start
}

// reachOf returns the times that another file may give one of a piece's calls. A capture
// has one flow for each connection and window, which it dates by its own first event there.
func reachOf(c *piece) span {
	reach := timesOf(&c.Import)
	if c.file.LastSeen != 0 {
		reach = span{windowOf(reach.first).first, windowOf(reach.last).last}
	}
	if c.file.Observers == records.SeveralObservers && !c.Distinct {
		reach = span{reach.first - records.ObserverSkew, reach.last + records.ObserverSkew}
	}
	return reach
}

// covering returns the imports that are over, are not at hand and may have a piece's calls, and the times that the piece may give those.
func (p *planner) covering(c *piece) (others []*api.Import, covered []span) {
	for n := range p.imports {
		other := &p.imports[n]
		if p.Distinct || other.State == api.ImportOpen || p.named[other.Name] || !c.SameObserver(other) {
			continue
		}
		times := timesOf(other)
		if c.file.LastSeen != 0 {
			// Captures that repeat all the other's events of its last window date none of its connections later than it does.
			if repeated := stretchAt(p.captured, c.file.FirstSeen); !p.SkipCovered || repeated.first > max(times.first, windowStart(times.last)) {
				times.last = windowOf(times.last).last
			}
			times.first = windowStart(times.first)
		} else if p.mayBeRounded(c, other) {
			times = span{other.First.Truncate(time.Second).UnixNano(), other.Last.Truncate(time.Second).Add(time.Second - 1).UnixNano()}
		}
		others, covered = append(others, other), append(covered, times)
	}
	return others, merged(covered, func(last int64) int64 { return last })
}

func errCovered(c *piece, other *api.Import) error {
	return fmt.Errorf("%s has flows at times that the feed %q has from %s, and %w.\n"+
		"  If it goes on from that file, give both to one command, and their rows are compared.\n"+
		"  If it repeats that file's calls, --skip-covered leaves out its flows of those times.\n"+
		"  If another machine recorded it, name that with --feed", c.file.Name, c.Feed, title(other), errMayRepeat)
}

// checkOtherObservers refuses a file that begins with the very flows of an import of another feed or network.
// That is more likely a slip than another observer, unless all those flows are local to their networks.
func (p *planner) checkOtherObservers(ctx context.Context, c *piece) error {
	others := map[int][]*api.Import{} // By length.
	var same *api.Import
	for n := range p.imports {
		if other := &p.imports[n]; !p.Distinct && other.Flows > 0 && !c.SameObserver(other) && timesOf(other).meets(timesOf(&c.Import)) {
			if others[other.Flows] = append(others[other.Flows], other); other.Digest == c.Digest {
				same = other
			}
		}
	}
	if len(others) == 0 {
		return nil
	}
	var run records.Digest
	shared := false
	err := p.set.EachFlow(ctx, c.flows, func(flow *wire.Flow, _ wire.Scope) {
		run.Add(flow)
		shared = shared || networkOf(flow, c.scope) == ""
		for _, other := range others[run.Flows] {
			if (shared || other.Network == c.Network) && other.Digest == run.ID(wire.ScopeFrom(api.Scope{Network: other.Network, Local: c.scope.Local})) {
				same = other
			}
		}
	})
	if same == nil {
		return err
	}
	return fmt.Errorf("%s begins with the flows that the feed %q has from %s, and %w; give the --feed and --network that it had then, "+
		"with any other files of its time in that feed, or --distinct if they are different calls", c.file.Name, same.Feed, title(same), errMayRepeat)
}

// checkUnfinished refuses a piece that overlaps an open import. That may lack any of its flows, so it covers nothing yet.
func (p *planner) checkUnfinished() error {
	for n := range p.imports {
		other := &p.imports[n]
		if other.State != api.ImportOpen || p.named[other.Name] {
			continue
		}
		if i := slices.IndexFunc(p.pieces, func(c *piece) bool { return !c.known && !c.Distinct && c.Overlaps(other) }); i >= 0 {
			return fmt.Errorf("%s shares time with an unfinished import of %s, and %w; finish that one first, or give both files to one command. "+
				"If another machine recorded it, name that with --feed", p.pieces[i].file.Name, title(other), errMayRepeat)
		}
	}
	return nil
}

// checkReadAgain refuses a piece that may be another reading of an import from its own path: a shorter one, as when two runs
// of a job overtake each other, or one with the same start. Distinct is a word on different files, and not on one file read twice.
func (p *planner) checkReadAgain() error {
	for _, c := range p.pieces {
		for n := 0; c.Distinct && !c.known && n < len(p.imports); n++ {
			other := &p.imports[n]
			within := other.Flows > c.Flows && !c.First.Before(other.First) && !c.Last.After(other.Last)
			if (within || other.First.Equal(c.First)) && c.SameObserver(other) && !p.named[other.Name] && readFrom(other, c.file) {
				return errReadAgain(c, other)
			}
		}
	}
	return nil
}

func errReadAgain(c *piece, other *api.Import) error {
	return fmt.Errorf("%s may repeat %s, and %w; if it is an older copy, run the command again with the whole file, "+
		"and if it has changed, give --skip-covered in place of --distinct", c.file.Name, title(other), errMayRepeat)
}
