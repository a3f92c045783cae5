package flowlog

import (
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

const (
	// maxNoteBytes is how much waits for the judge, about 6 s of a Kestrel log's. Further
	// blocks are counted without notes. A reply ends at replyNoteBytes.
	maxNoteBytes, replyNoteBytes = 32 << 20, 4 << 20
	// A log whose newest flows are older than replayAge is in a replay. It reads its last
	// maxReread flows again if they lack notes.
	replayAge, maxReread = time.Minute, 40_000_000
	// judgeLimit is how long notes are taken for a judge that has stopped asking.
	judgeLimit = 10 * time.Second
	// A log is busy, and takes no notes, while a count has waited for busyCounting or corrections
	// have been behind for busyCorrecting. That is half of what stops ingest, and of what a
	// correction may take in a fault. A block without notes keeps ghosts unlabelled until it settles.
	busyCounting, busyCorrecting = maxUndelivered / 2, 5 * time.Second
)

// A NotesRequest asks for the notes on the blocks after one, or on all if that is 0.
type NotesRequest struct {
	After uint64
	// Version names the judge's Usual, which is sent only to a log that lacked it.
	Version uint64
	Usual   *baseline.Usual
	// Restless asks for fewer strays.
	Restless bool
}

// A NotesReply has the notes on the blocks up to Through.
type NotesReply struct {
	Pages   []baseline.Page `cbor:"-"`
	Through uint64
	// Behind says that flows after those have been counted, and LacksUsual that the request's is not known.
	Behind, LacksUsual bool
	// Busy says that the log is behind with its own work, and takes no notes.
	Busy bool
	// MissedBefore is after every flow of the blocks that were passed over, or 0.
	MissedBefore hop.Time
}

// encode puts the pages after the rest, so that they are copied only once.
func (r *NotesReply) encode() []byte {
	head := codec.Append(nil, r)
	data := packed.AppendString(make([]byte, 0, 2*len(head)+pageBytes(r.Pages)), string(head))
	for i := range r.Pages {
		data = r.Pages[i].Append(data)
	}
	return data
}

// Decode reads the answer to a NotesRequest, and shares its memory.
func (r *NotesReply) Decode(data []byte) error {
	in := packed.Reader{Rest: data}
	err := codec.Decode(in.Bytes(in.Count(1)), r)
	for len(in.Rest) > 0 {
		r.Pages = append(r.Pages, baseline.ReadPage(&in))
	}
	if in.Failed {
		return errors.New("the notes are cut short")
	}
	return err
}

// A notebook keeps a leader's notes until the judge has them. They are taken while a block is
// counted. A live log passes over the blocks that came before the usual hops were known, or under
// another leader or judge, since more will come. A replay reads them again on the sampler's executor.
//
// It belongs to the group's executor, but for offered.
type notebook struct {
	l *leader
	// offered is usual while the workers should take notes, and otherwise nil.
	offered  atomic.Pointer[baseline.Usual]
	usual    *baseline.Usual
	restless bool
	askedAt  time.Duration
	// pages is by block, and has only those after the judge's cursor.
	pages     map[uint64][]baseline.Page
	bytes     int
	cursor    uint64
	rereading bool
}

// open returns the notes to take on a block, or nil. It is safe from any executor.
func (n *notebook) open(k block) *baseline.Notes {
	if u := n.offered.Load(); u != nil && k.Flows > 0 && u.Covers(k.Latest) {
		return baseline.NewNotes(u, k.First)
	}
	return nil
}

// keep takes what open returned. It is safe from any executor.
func (n *notebook) keep(k block, notes *baseline.Notes) {
	if notes != nil {
		pages := notes.Pages(k.Flows)
		n.l.post(func() { n.add(k.First, pages) })
	}
}

func pageBytes(pages []baseline.Page) (bytes int) {
	for i := range pages {
		bytes += pages[i].Bytes()
	}
	return bytes
}

func (n *notebook) add(first uint64, pages []baseline.Page) {
	if _, has := n.pages[first]; !has && first > n.cursor && n.usual != nil {
		n.pages[first], n.bytes = pages, n.bytes+pageBytes(pages)
	}
	n.offer()
}

func (n *notebook) busy() bool {
	return n.l.delivery.uncountedFor() > busyCounting || n.l.corrections.lag() > busyCorrecting
}

// offer stops the workers' notes while they would not be fetched, or would hold up counts or corrections.
func (n *notebook) offer() {
	if n.l.now()-n.askedAt > judgeLimit {
		n.usual, n.pages, n.bytes = nil, nil, 0
	}
	switch {
	case n.usual == nil || n.bytes >= maxNoteBytes || n.busy():
		n.offered.Store(nil)
	case n.restless:
		n.offered.Store(n.usual.Restless())
	default:
		n.offered.Store(n.usual)
	}
}

func (n *notebook) serve(request []byte, reply func([]byte, error)) {
	var req NotesRequest
	if err := codec.Decode(request, &req); err != nil {
		reply(nil, errors.Join(err, replica.ErrUnavailable))
		return
	}
	if req.Usual != nil {
		n.usual = req.Usual
	}
	if n.pages == nil {
		n.pages = map[uint64][]baseline.Page{}
	}
	n.askedAt, n.cursor, n.restless = n.l.now(), req.After, req.Restless
	for first, pages := range n.pages {
		if first <= n.cursor {
			n.bytes -= pageBytes(pages)
			delete(n.pages, first)
		}
	}
	n.offer()
	r := NotesReply{Through: req.After, LacksUsual: n.usual == nil || n.usual.Version != req.Version, Busy: n.busy()}
	blocks, bytes := n.wanted(), 0
	passOver := len(blocks) - len(n.toReread(blocks))
	for i, k := range blocks {
		pages, has := n.pages[k.First]
		if !has && (i >= passOver || !n.counted(k)) || bytes >= replyNoteBytes {
			r.Behind = has || n.counted(k)
			break
		}
		if !has {
			r.MissedBefore = max(r.MissedBefore, k.Latest+1)
		}
		r.Pages, r.Through, bytes = append(r.Pages, pages...), k.First, bytes+pageBytes(pages)
	}
	n.reread()
	reply(r.encode(), nil)
}

func (n *notebook) inReplay() bool {
	for _, k := range slices.Backward(n.l.m.state.Blocks) {
		if k.Flows > 0 {
			return k.Latest.Add(replayAge) < hop.At(n.l.m.cfg.Env.Now())
		}
	}
	return false
}

// counted reports whether a shard may have a block's flows.
func (n *notebook) counted(k block) bool {
	d := &n.l.delivery
	o := d.find(k.Step)
	return k.Step <= max(d.delivered.Number, d.inherited) || o != nil && o.parts != nil
}

// wanted returns, in order, the blocks after the cursor that may have flows in open windows.
func (n *notebook) wanted() (blocks []block) {
	view, _ := n.l.m.cfg.Cluster.View()
	all := n.l.m.state.Blocks
	for _, k := range all[sort.Search(len(all), func(i int) bool { return all[i].First > n.cursor }):] {
		if k.Flows > 0 && (view == nil || k.Latest >= view.SettledBefore) {
			blocks = append(blocks, k)
		}
	}
	return blocks
}

// toReread returns the last of some blocks: those that are read again if they lack notes.
func (n *notebook) toReread(blocks []block) []block {
	if !n.inReplay() {
		return nil
	}
	from := len(blocks)
	for unnoted := int64(0); from > 0 && unnoted < maxReread; from-- {
		if _, has := n.pages[blocks[from-1].First]; !has {
			unnoted += blocks[from-1].Flows
		}
	}
	return blocks[from:]
}

// reread takes notes on the first block that lacks them, and goes on to the next. It rests
// as long as it works, and not at all while the log is behind.
func (n *notebook) reread() {
	if n.rereading || n.usual == nil || n.l.delivery.uncountedFor() > backlogUndelivered || n.busy() {
		return
	}
	blocks := n.toReread(n.wanted())
	i := slices.IndexFunc(blocks, func(k block) bool { _, has := n.pages[k.First]; return !has })
	if i < 0 || i > 0 && n.bytes >= maxNoteBytes || !n.counted(blocks[i]) || !n.usual.Covers(blocks[i].Latest) {
		return
	}
	n.rereading = true
	k, s, notes := blocks[i], n.l.m.sampler, baseline.NewNotes(n.usual, blocks[i].First)
	s.executor.Do(func() {
		began, joiner := n.l.now(), s.joiner()
		read := joiner != nil && joiner.Note(notes, s.reader.block(k)) == nil
		if read {
			n.keep(k, notes)
		}
		n.l.after(n.l.now()-began, func() {
			if n.rereading = false; read {
				n.reread()
			}
		})
	})
}
