package flowlog

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/baseline"
)

// notedLog is a new leader with three blocks that have no notes, whose last flow is of an age.
func notedLog(t *testing.T, age time.Duration) (*leader, []block) {
	c := takeOver(t)
	c.world.Run(time.Millisecond)
	blocks := c.machine.state.Blocks
	for i := range blocks {
		blocks[i].Latest = hop.At(c.Now()).Add(-age - time.Duration(len(blocks)-1-i)*time.Second)
	}
	return c.machine.leader.Load(), blocks
}

func askNotes(t *testing.T, l *leader) (r NotesReply) {
	u := baseline.NewUsual(nil, hop.At(l.m.cfg.Env.Now()), 1, 1)
	l.notebook.serve(codec.Append(nil, NotesRequest{Version: u.Version, Usual: u}), func(reply []byte, err error) {
		if err != nil || r.Decode(reply) != nil {
			t.Fatal("no notes:", err)
		}
	})
	return r
}

func TestReplayOwnsUpToTheBlocksThatItWillNotReadAgain(t *testing.T) {
	l, blocks := notedLog(t, time.Hour)
	blocks[1].Flows = maxReread
	if r := askNotes(t, l); r.MissedBefore != blocks[0].Latest+1 || r.Through != blocks[0].First || !r.Behind {
		t.Errorf("the reply is %+v, and the first block %+v", r, blocks[0])
	}
}

func TestBlockWithoutNotesIsMissedThoughOneShardLacksIt(t *testing.T) {
	l, blocks := notedLog(t, 0)
	l.delivery.inherited = 0
	l.delivery.queue = []outgoing{{parts: [][][]byte{nil}}, {}, {}} // Only the first has been counted.
	if r := askNotes(t, l); r.MissedBefore != blocks[0].Latest+1 || r.Behind {
		t.Errorf("the reply is %+v, and the first block %+v", r, blocks[0])
	}
}

func TestLogThatIsBehindTakesNoNotes(t *testing.T) {
	for name, fallBehind := range map[string]func(*leader){
		"counts":      func(l *leader) { l.delivery.queue = []outgoing{{since: l.now() - maxUndelivered}} },
		"corrections": func(l *leader) { l.corrections.behind, l.corrections.behindSince = true, l.now()-10*time.Second },
	} {
		l, blocks := notedLog(t, 0)
		if r := askNotes(t, l); r.Busy || l.notebook.open(blocks[2]) == nil {
			t.Errorf("%s: it takes no notes while it keeps up", name)
		}
		fallBehind(l)
		if r := askNotes(t, l); !r.Busy || l.notebook.open(blocks[2]) != nil {
			t.Errorf("it takes notes while %s are behind", name)
		}
	}
}
