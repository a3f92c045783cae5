package logs

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/wire"
)

// newest returns the last batch in the spool.
func (s *scene) newest() wire.Batch {
	batches, err := s.f.spool.Waiting()
	rig.Check(s, err)
	batch, err := wire.Parse(batches[len(batches)-1])
	rig.Check(s, err)
	return batch
}

func TestLinkThatMovesWhileItIsNotFollowedIsReported(t *testing.T) {
	for _, moves := range []bool{false, true} {
		inBubble(t, func(t *testing.T) {
			s := newScene(t)
			link := filepath.Join(t.TempDir(), "current")
			point := func(to string) {
				_ = os.Remove(link)
				rig.Check(t, os.Symlink(to, link))
				now := unix.NsecToTimeval(time.Now().UnixNano())
				for _, path := range []string{link, filepath.Dir(s.path)} {
					rig.Check(t, unix.Lutimes(path, []unix.Timeval{now, now}))
				}
			}
			s.cfg.Patterns, s.pauses = []string{link}, true
			point(s.path)
			s.step()
			s.write(1)
			s.want(1, false)
			s.crash()
			if time.Sleep(time.Minute); moves {
				point(s.path) // It may have been anywhere meanwhile.
			}
			s.want(1, moves)
		})
	}
}

// Root may enter any directory, so a loop of links stands in for a closed one.
func TestPathThatCannotBeSearchedIsNotTakenForAbsent(t *testing.T) {
	for pattern, blind := range map[string]bool{"loop/access.log": true, "*/access.log": true, "absent/access.log": false, "access.log/*": false} {
		s := newScene(t, pattern)
		rig.Check(t, os.Symlink("loop", filepath.Join(filepath.Dir(s.path), "loop")))
		if s.step(); s.f.blind != "" != blind {
			t.Errorf("%s gives the notice %q", pattern, s.f.blind)
		}
	}
}

func TestRelativePatternMatchesInADirectoryThatIsNamedLikeOne(t *testing.T) {
	s := newScene(t)
	dir := filepath.Join(t.TempDir(), "[a]*")
	rig.Check(t, os.Mkdir(dir, 0o700))
	t.Chdir(dir)
	s.path, s.cfg.Patterns = filepath.Join(dir, "access.log"), []string{"./*.log"}
	s.reopen()
	s.step()
	s.write(2)
	s.want(2, false)
}

func TestLogThatIsMovedWithItsNameGoesOnWhereItStood(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(2)
	s.step()
	s.crash()
	s.write(3)
	s.cfg.Patterns = []string{filepath.Join(t.TempDir(), "moved.log")}
	rig.Check(t, os.Rename(s.path, s.cfg.Patterns[0]))
	s.want(5, false)
}

func TestCursorOfRelease060GoesOnWhereItStood(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(30)
	s.step()
	old := checkpoint{Checkpoint: spool.Checkpoint{Watched: s.f.watched}, Logs: map[string][]cursor{}}
	for _, f := range s.f.files {
		old.Logs[f.log] = []cursor{{Head: f.Head, Inode: f.Inode, Offset: f.Offset}}
	}
	rig.Check(t, s.f.spool.Add(&old, new(wire.Encoder).AppendLog(nil, wire.Header{Source: s.f.Source, Run: s.f.run, Seq: s.f.seq + 1}, nil)))
	s.crash()
	s.write(5)
	s.rename()
	s.reopen()
	s.write(5)
	s.want(40, false)
}

func TestProgressAdvancesFromTheFirstStartOn(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s, began := newScene(t), time.Now()
		s.cfg.Delay = 10 * time.Minute
		for range 3 {
			s.step()
			s.write(1)
			s.step()
			if b := s.newest(); b.WatchingSince != began.UnixNano() || b.CompleteBefore != time.Now().Add(-s.cfg.Delay).UnixNano() {
				t.Errorf("after %v it has watched since %d, and is complete before %d", time.Since(began), b.WatchingSince, b.CompleteBefore)
			}
			s.crash()
			time.Sleep(time.Second)
		}
	})
}

func TestClientCannotMakeALineLookTorn(t *testing.T) {
	s := newScene(t)
	s.step()
	s.append(`"GET /?leasemap=" "leasemap=" ` + s.line())
	s.want(1, false)
}

func BenchmarkScanOfManyLogs(b *testing.B) {
	s := newScene(b, "*.log")
	for i := range 1000 {
		for _, suffix := range strings.Split(",.1,.2.gz,.3.gz,.4.gz,.5.gz,.6.gz,.7.gz,.8.gz,.9.gz,.10.gz,.11.gz,.12.gz,.13.gz,.14.gz", ",") {
			s.add(fmt.Sprintf("site-%d.log%s", i, suffix), s.line())
		}
	}
	s.step()
	for b.Loop() {
		s.step()
	}
}

func TestLinesOfANewLogCountThoughTheyWereBufferedForLongerThanTheDelay(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newScene(t, "*.log")
		s.step()
		s.add("new.log", "")
		line := s.line()
		time.Sleep(time.Minute)
		s.step()
		s.add("new.log", line)
		s.want(1, false)
	})
}

func TestLinesOfANewLogCountThoughTheClockWasSetBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newScene(t, "*.log")
		s.step()
		s.f.watched = time.Now().Add(time.Minute)
		s.add("new.log", s.line())
		s.want(1, false)
	})
}

func TestNewLogThatAppearsWithOldLinesCountsUnlessTheyHaveBeenRead(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newScene(t, "*.log")
		history := s.line()
		time.Sleep(time.Second)
		s.step()
		read := s.line()
		s.append(read)
		s.step()
		s.rename()
		s.reopen()
		time.Sleep(time.Second)
		buffered := s.line()
		rig.Check(t, os.Remove(s.generation(1)))
		for range 3 {
			time.Sleep(time.Minute)
			s.step()
		}
		s.crash()
		s.add("unpacked.log", read)
		s.add("history.log", history)
		s.want(1, false)
		s.add("new.log", buffered)
		s.want(2, false)
	})
}

func TestCopyThatOutlastsItsOriginalIsNotParsedAgain(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newScene(t)
		s.step()
		s.write(5)
		s.step()
		s.copyOut()
		rig.Check(t, os.Remove(s.path))
		s.reopen()
		s.step()
		time.Sleep(time.Minute)
		s.step()
		s.step()
		if s.f.scan(time.Now()); len(s.f.files) != 2 || s.f.files[1].Offset != s.f.files[1].Size {
			t.Errorf("the cursors are %+v", s.f.cursors())
		}
		s.want(5, false)
	})
}
