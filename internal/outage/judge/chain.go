package judge

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/outage"
	"github.com/leasemap/leasemap/internal/outage/observe"
)

const (
	// A chain keeps keptLinks inputs and their states: the 19 windows that a healthy cluster has yet to make final,
	// and some slack. So hours of open windows take no more memory than minutes do.
	keptLinks = 32
	// So many large windows take a minute to read, and pages can't wait for that. A first view has firstLargeLinks, and says that it lacks the rest.
	firstLargeLinks = 6
	// While no window becomes final, a deep pass judges those that have left the chain once they are mostUnjudged.
	// They would otherwise be kept until a step judged them all at once, which may be the head's.
	mostUnjudged = 8
	smallRows    = 50_000
	// Nearly all flows are counted within countedIn of their time. A window is read at every chance until then,
	// and after that each time that it has grown olderBy times as old, or largeOlderBy times if it is large.
	countedIn, olderBy, largeOlderBy = 3 * time.Second, 3, 9
)

// A chain is the judge's results from one checkpoint on. Copies may be read, and only what upTo returns may be added to.
type chain struct {
	stored *store
	// first is the link before links, and has the oldest state that is kept.
	first link
	links []link
	// ended has, in order, the outages that have ended since the checkpoint.
	ended []ending
	// The windows before exact were judged as final, each in turn, and so may be stored.
	exact hop.Window
	// The chain has skipped the windows [gapFrom, gapTo), or has not read them for long.
	gapFrom, gapTo hop.Window
	// skipped means that its states have not seen some of those at all, or not as final though they are.
	skipped         bool
	asOf, wholeAsOf hop.Time
}

// A link has the results up to the end of one input. If the next is large or its state is dear, it keeps that only while a head pass may go on from there.
type link struct {
	reading
	state               *observe.State
	end, settled, final hop.Window
	// fixed is the end of the last input that showed paths.
	fixed hop.Window
}

// A reading is an input, with the control state that it was read under.
type reading struct {
	in             *observe.Input
	clock, settled hop.Time
	// large means that it has over aloneRows, or so many victims that it is as slow to judge.
	large bool
}

// outdated reports whether an input has changed its finality, or is likely to have changed its counts. In a hurry its age is no reason.
func (r reading) outdated(view *control.View, hurried bool) bool {
	at, end := r.in.At.Start(), r.in.End.Start()
	settled, final := view.Published()
	by := hop.Time(olderBy)
	if r.large {
		by = largeOlderBy
	}
	return r.in.Finality < outage.Final && at < final || r.in.Finality < outage.Settled && at < settled || r.settled <= at && at < view.SettledBefore ||
		r.filling() || !hurried && (view.Clock-end)/by >= r.clock-end
}

// filling reports whether flows were still coming to an input.
func (r reading) filling() bool { return r.clock < r.in.End.Start().Add(countedIn) }

// An ending is an outage that the input before shown showed to have ended.
type ending struct {
	shown hop.Window
	outage.Record
}

// chainFrom starts a chain at a checkpoint, which has that state.
func chainFrom(s *store, state *observe.State) chain {
	return chain{stored: s, first: link{state: state, end: s.End, settled: s.End, final: s.End, fixed: s.End}, exact: s.End}
}

func (c *chain) tip() link {
	if len(c.links) == 0 {
		return c.first
	}
	return c.links[len(c.links)-1]
}

// whole reports whether the chain has a link for every window that it has not judged as final.
func (c *chain) whole() bool { return c.first.end == c.exact }

// small reports whether a whole pass has so few rows that an idle core takes well under slowPass, at a few microseconds each.
func (c *chain) small() bool {
	rows := 0
	for _, l := range c.links {
		rows += l.in.Rows()
	}
	return c.whole() && rows <= smallRows
}

// add judges one more input.
func (c *chain) add(r reading) {
	in, tip := r.in, c.tip()
	next := link{r, tip.state.Step(in), in.End, tip.settled, tip.final, tip.fixed}
	if next.large = next.large || next.state.IsDear(); in.Fixed() {
		next.fixed = in.End
	}
	if in.Finality >= outage.Settled && tip.settled == tip.end {
		next.settled = in.End
	}
	if in.Finality == outage.Final && tip.final == tip.end {
		next.final = in.End
	}
	for _, r := range next.state.Ended() {
		r.Final = false // Until it is stored.
		c.ended = append(c.ended, ending{in.End, r})
	}
	if in.Finality == outage.Final && c.exact == tip.end {
		c.exact, c.first = in.End, next
	} else if c.links = append(c.links, next); len(c.links) > keptLinks {
		oldest := c.links[0]
		if oldest.state == nil {
			oldest.state = c.first.state.Step(oldest.in)
		}
		c.first, c.links = oldest, slices.Delete(c.links, 0, 1)
	}
	if n := len(c.links); n > 2 && (c.links[n-2].large || c.links[n-3].state.IsDear()) && !c.links[n-2].filling() {
		c.links[n-3].state = nil
	}
	c.first.in = nil
}

// before counts the links that a pass may keep: up to the last with a state before the first that must be read again. The newest always must.
func (c *chain) before(again func(reading) bool) int {
	n := slices.IndexFunc(c.links, func(l link) bool { return again(l.reading) })
	if n < 0 {
		n = max(0, len(c.links)-1)
	}
	for n > 0 && c.links[n-1].state == nil {
		n--
	}
	return n
}

// stoppedShort reports whether the chain ends before the present of its pass, with a window that need not be read again.
func (c *chain) stoppedShort() bool {
	return len(c.links) > 0 && c.asOf == c.tip().end.Start() && !c.tip().filling()
}

// headFrom returns the first window that a head pass would read.
func (c *chain) headFrom() hop.Window {
	if c.stoppedShort() {
		return c.tip().end
	}
	if n := c.before(reading.filling); n > 0 {
		return c.links[n-1].end
	}
	return c.first.end
}

// large reports whether some input is.
func (c *chain) large() bool {
	return c != nil && slices.ContainsFunc(c.links, func(l link) bool { return l.large })
}

// upTo returns a chain with only the first so many links, which may be added to.
func (c chain) upTo(links int) chain {
	c.links = slices.Clone(c.links[:links])
	c.ended = slices.Clip(c.ended[:c.shownBy(c.tip().end)])
	return c
}

// shownBy counts the endings that the windows before one showed.
func (c *chain) shownBy(w hop.Window) int {
	i, _ := slices.BinarySearchFunc(c.ended, w+1, func(e ending, w hop.Window) int { return cmp.Compare(e.shown, w) })
	return i
}

// over returns the chain with a later checkpoint's outages in place of its own, if it has judged the same windows as final.
func (c chain) over(s *store) chain {
	if s.End <= c.exact {
		c.stored, c.ended = s, c.ended[c.shownBy(s.End):]
	}
	return c
}

// skipTo has a chain with no links go on from a later window. It keeps its state, however old:
// open windows show no path by themselves, and only good calls may end an outage.
func (c *chain) skipTo(w hop.Window, view *control.View) {
	c.first.end, c.skipped = w, true
	c.giveUpBeforeLinks(view)
	for _, r := range c.first.state.Ongoing() {
		c.gapFrom = min(c.gapFrom, r.Since)
	}
}

// giveUpBeforeLinks puts the windows that have no link in the gap, so that the watermarks may pass them.
func (c *chain) giveUpBeforeLinks(view *control.View) {
	if c.gapTo == 0 {
		c.gapFrom = c.exact
	}
	c.gapTo, c.skipped = c.first.end, c.skipped || c.exact < view.PublishedFinal().Window()
	pass := func(l *link) {
		l.settled, l.final = max(l.settled, min(c.gapTo, view.PublishedSettled().Window())), max(l.final, min(c.gapTo, view.PublishedFinal().Window()))
	}
	pass(&c.first)
	for i := range c.links {
		pass(&c.links[i])
	}
}

func (c *chain) view(start hop.Window, serial uint64) *View {
	tip := c.tip()
	v := &View{volumes: c.stored.Volumes, header: header{
		AsOf: c.asOf, WholeAsOf: c.wholeAsOf, Settled: tip.settled, Final: tip.final, Based: c.stored.End,
		Start: start, Dropped: c.stored.Dropped, GapFrom: c.gapFrom, GapTo: c.gapTo, Skipped: c.skipped, Serial: serial,
	}}
	for _, l := range c.links {
		v.Rows = max(v.Rows, l.in.Rows())
	}
	if v.Withheld, v.Lost = tip.state.Gaps(); c.shownBy(c.exact) > 0 {
		v.Unsaved = c.ended[0].shown - 1
	}
	for i := range c.ended {
		v.recent = append(v.recent, c.ended[i].Record)
	}
	ongoing, doubted := tip.state.Report()
	v.recent, v.Doubted = append(v.recent, ongoing...), doubted
	return v
}
