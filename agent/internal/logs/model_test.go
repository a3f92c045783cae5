package logs

import (
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/wire"
)

// A site is one proxy and its log.
type site struct {
	path string
	out  *os.File
	// appends is false for a writer that keeps its own offset, as HAProxy does.
	appends bool
	// archives has the texts of the generations that have been compressed.
	archives []string
	rotated  int
	// opened is how often the reader had looked when the writer last opened its file.
	opened int
}

// A logged is one line of a history. It is owed unless its log was not named when it was written, or ceased to be before it was read.
type logged struct {
	at   time.Time
	site *site
	owed bool
}

// A history is what happens to some sites and their reader, on a clock of its own.
type history struct {
	*testing.T
	random *rand.Rand
	root   string
	cfg    Config
	f      *follower
	sites  []*site
	lines  []logged
	// read is how many lines there were at the last of the reader's looks.
	read, looks int
	// made has the time at which each batch was made.
	made []time.Time
	// blind has the times at which it said that it can't read some log.
	blind []time.Time
	// deleted is when a generation was last deleted.
	deleted time.Time
}

// inBubble runs a test on a clock that only sleeping moves.
func inBubble(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)))
		test(t)
	})
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{T: t, random: rand.New(rand.NewPCG(seed, 4)), root: t.TempDir()}
	h.cfg = Config{NewName: "logs", Dir: t.TempDir(), SpoolBytes: 1 << 30, Format: "nginx", Delay: 5 * time.Second}
	h.cfg.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	for _, name := range []string{"a", "b", "c"} {
		h.addSite(name)
	}
	t.Cleanup(func() {
		h.kill()
		for _, s := range h.sites {
			_ = s.out.Close()
		}
	})
	return h
}

func (h *history) addSite(name string) *site {
	s := &site{path: filepath.Join(h.root, name, "access.log"), appends: h.random.IntN(3) > 0}
	rig.Check(h, os.Mkdir(filepath.Dir(s.path), 0o700))
	h.sites = append(h.sites, s)
	h.reopen(s)
	return s
}

// reopen has a site write to its path. Any log may begin with the same kilobyte.
func (h *history) reopen(s *site) {
	_ = s.out.Close()
	s.opened = h.looks
	flags := os.O_CREATE | os.O_WRONLY
	if s.appends {
		flags |= os.O_APPEND
	}
	var err error
	s.out, err = os.OpenFile(s.path, flags, 0o600)
	if rig.Check(h, err); h.random.IntN(2) == 0 {
		h.append(s, strings.Repeat("starting\n", 150))
	}
}

func (h *history) append(s *site, text string) {
	_, err := s.out.WriteString(text)
	rig.Check(h, err)
}

// stamp gives the history's time to whatever has been changed since the last call, and so has a real one.
func (h *history) stamp() {
	now := unix.NsecToTimeval(time.Now().UnixNano())
	rig.Check(h, filepath.Walk(h.root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.ModTime().After(time.Now()) {
			err = unix.Lutimes(path, []unix.Timeval{now, now})
		}
		return err
	}))
}

func (h *history) pass(d time.Duration) {
	h.stamp()
	time.Sleep(d)
}

func (h *history) isNamed(s *site) bool {
	return slices.ContainsFunc(h.cfg.Patterns, func(pattern string) bool { is, _ := filepath.Match(pattern, s.path); return is })
}

func (h *history) line(s *site) string {
	h.pass(time.Duration(1+h.random.IntN(20)) * time.Millisecond)
	h.lines = append(h.lines, logged{time.Now(), s, h.isNamed(s)})
	ms := time.Now().UnixMilli()
	return fmt.Sprintf("leasemap=\"%d.%03d %d 10.0.0.7 10.0.0.2 80 200 checkout 10.0.0.9:8080\"\n", ms/1000, ms%1000, len(h.lines))
}

func (h *history) write(s *site) {
	for range 1 + h.random.IntN(8) {
		h.append(s, h.line(s))
	}
}

func (h *history) look(stopping bool) {
	h.stamp()
	var err error
	if h.f == nil {
		h.f, err = open(h.cfg)
	}
	for more := true; more && err == nil; {
		seq := h.f.seq
		if more, err = h.f.step(stopping); h.f.seq > seq {
			h.made = append(h.made, time.Now())
		}
	}
	rig.Check(h, err)
	if h.read, h.looks = len(h.lines), h.looks+1; h.f.blind != "" {
		h.blind = append(h.blind, time.Now())
	}
}

// glance has a running reader look, or not.
func (h *history) glance() {
	if h.f != nil && h.random.IntN(2) == 0 {
		h.look(false)
	}
}

func (h *history) kill() {
	if h.f != nil {
		h.f.close()
	}
	h.f = nil
}

// run lets some seconds pass with a reader that looks twice in each.
func (h *history) run(seconds int) {
	for range 2 * seconds {
		h.look(false)
		h.pass(time.Second / 2)
	}
	h.look(false)
}

// shift frees the name of a site's generation 1, and returns it.
func (h *history) shift(s *site) string {
	for n := s.rotated; n > 0; n-- {
		_ = os.Rename(fmt.Sprint(s.path, ".", n), fmt.Sprint(s.path, ".", n+1)) // Some have been compressed.
	}
	s.rotated++
	return s.path + ".1"
}

func (h *history) rename(s *site) {
	rig.Check(h, os.Rename(s.path, h.shift(s)))
	h.glance()
	h.write(s)
	h.reopen(s)
}

func (h *history) text(path string) string {
	text, err := os.ReadFile(path)
	rig.Check(h, err)
	return string(text)
}

// compress takes a site's generations out of the reader's reach.
func (h *history) compress(s *site) {
	for n := s.rotated; n > 0; n-- {
		s.archives = append(s.archives, h.text(fmt.Sprint(s.path, ".", n)))
		rig.Check(h, os.Remove(fmt.Sprint(s.path, ".", n)))
	}
	s.rotated, h.deleted = 0, time.Now()
}

// settle waits until no writer can still be writing to a deleted file, which a reader that stops would miss.
func (h *history) settle() {
	if h.run(0); time.Since(h.deleted) <= h.cfg.Delay {
		h.run(int(h.cfg.Delay/time.Second) + 1)
	}
}

// unpack brings a compressed generation back, as the oldest.
func (h *history) unpack(s *site) {
	if len(s.archives) > 0 {
		s.rotated++
		rig.Check(h, os.WriteFile(fmt.Sprint(s.path, ".", s.rotated), []byte(s.archives[h.random.IntN(len(s.archives))]), 0o600))
	}
}

// name gives the next run some of the sites, or a pattern for all.
func (h *history) name() {
	h.cfg.Patterns = []string{filepath.Join(h.root, "*", "access.log")}
	if chosen := h.random.IntN(10); chosen%8 > 0 {
		h.cfg.Patterns = nil
		for i, s := range h.sites[:3] {
			if chosen%8>>i&1 == 1 {
				h.cfg.Patterns = append(h.cfg.Patterns, s.path)
			}
		}
	}
	for i := h.read; i < len(h.lines); i++ {
		h.lines[i].owed = h.isNamed(h.lines[i].site)
	}
}

// An event is something that happens. A reader that runs looks at least every two seconds, unless a fault has stalled it.
type event struct {
	name  string
	fault bool
	play  func(h *history, s *site)
}

var events = []event{
	{"write", false, (*history).write},
	{"write", false, (*history).write},
	{"write in two", false, func(h *history, s *site) {
		line := h.line(s)
		cut := h.random.IntN(len(line))
		h.append(s, line[:cut])
		h.glance()
		h.append(s, line[cut:])
	}},
	{"rename", false, (*history).rename},
	{"rename and compress", false, func(h *history, s *site) {
		h.run(2)
		h.rename(s)
		h.glance()
		h.compress(s)
		h.run(1)
	}},
	{"unpack", false, func(h *history, s *site) { h.run(0); h.unpack(s) }},
	{"copy beside it", false, func(h *history, s *site) {
		h.run(0)
		s.archives = append(s.archives, h.text(s.path))
		h.unpack(s)
	}},
	{"wait", false, func(h *history, _ *site) { h.run(h.random.IntN(12)) }},
	{"kill and start", false, func(h *history, s *site) {
		h.settle()
		h.kill()
		h.write(s)
		h.pass(time.Duration(h.random.IntN(30)) * time.Second)
		h.run(0)
	}},
	{"stop, rename and start", false, func(h *history, s *site) {
		h.settle()
		h.write(s)
		h.look(true)
		h.kill()
		h.pass(time.Duration(h.random.IntN(30)) * time.Second)
		h.rename(s)
		h.write(s)
		h.run(0)
	}},
	{"change flags when quiet", false, func(h *history, _ *site) {
		h.settle()
		h.run(3)
		h.look(true)
		h.kill()
		h.name()
		h.run(0)
	}},

	{"kill", true, func(h *history, _ *site) { h.kill() }},
	{"stall", true, func(h *history, _ *site) { h.pass(time.Duration(h.random.IntN(20)) * time.Second) }},
	{"change flags", true, func(h *history, s *site) {
		h.look(true)
		h.kill()
		h.write(s)
		h.name()
		h.run(0)
	}},
	{"rotate twice unseen", true, func(h *history, s *site) {
		for range 2 {
			f := h.f
			h.f = nil
			h.rename(s)
			h.f = f
			h.compress(s)
			h.write(s)
			h.pass(3 * time.Second)
		}
	}},
	{"a pod comes and goes", true, func(h *history, _ *site) {
		s := h.addSite(fmt.Sprint("pod-", len(h.lines)))
		h.write(s)
		h.pass(3 * time.Second)
		h.sites = h.sites[:3]
		rig.Check(h, s.out.Close())
		rig.Check(h, os.RemoveAll(filepath.Dir(s.path)))
	}},
	{"copy and truncate", true, func(h *history, s *site) {
		if s.opened >= h.looks { // A file that is new and has been truncated looks like the second of two that are new.
			h.run(0)
		}
		h.write(s)
		rig.Check(h, os.WriteFile(h.shift(s), []byte(h.text(s.path)), 0o600))
		h.glance()
		h.write(s)
		h.glance()
		rig.Check(h, os.Truncate(s.path, 0))
		h.glance()
		h.write(s)
	}},
	{"power cut", true, func(h *history, s *site) {
		h.write(s)
		h.run(0)
		h.kill()
		text := h.text(s.path)
		rig.Check(h, os.Truncate(s.path, int64(strings.LastIndexByte(text[:h.random.IntN(len(text))], '\n')+1)))
		s.appends = true
		h.reopen(s)
		h.write(s)
	}},
	{"full disk", true, func(h *history, s *site) {
		line := h.line(s)
		h.append(s, line[:1+h.random.IntN(len(line)-1)])
		h.glance()
		h.write(s)
	}},
}

// check holds the spool to the promise. As in the cluster, a loss marks the time from the progress before it to its batch's making.
func (h *history) check(faulty bool) {
	if !faulty && len(h.blind) > 0 {
		h.Fatalf("it is blind with no fault at %v", h.blind)
	}
	batches, err := h.f.spool.Waiting()
	rig.Check(h, err)
	counts, marked := make([]int, len(h.lines)), make([]bool, len(h.lines))
	for n, data := range batches {
		batch, err := wire.Parse(data)
		rig.Check(h, err)
		for _, r := range batch.AppendRequests(nil) {
			counts[time.Duration(r.Duration)/time.Second-1]++
		}
		if batch.Lost > 0 && !faulty {
			h.Fatal("there is a notice with no fault")
		}
		for i, l := range h.lines {
			marked[i] = marked[i] || batch.Lost > 0 && l.at.UnixNano() >= batch.WatchingSince && !l.at.After(h.made[n])
		}
	}
	for i, l := range h.lines {
		if counts[i] > 1 || counts[i] == 0 && l.owed && !marked[i] || counts[i] == 1 && !l.owed && !faulty {
			h.Fatalf("line %d, of %s at %s, counts %d times, and is owed: %v", i+1, l.site.path, l.at.UTC(), counts[i], l.owed)
		}
	}
}

// Odd seeds have faults. LEASEMAP_SEEDS raises their number.
func TestEachLineCountsOnceOrItsTimeHasANotice(t *testing.T) {
	seeds, _ := strconv.ParseUint(os.Getenv("LEASEMAP_SEEDS"), 10, 64)
	for seed := range max(seeds, 100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T) {
				h, faulty := newHistory(t, seed), seed%2 == 1
				h.write(h.sites[0])
				h.read = len(h.lines)
				h.name()
				h.run(0)
				for range 25 {
					e, s := events[h.random.IntN(len(events))], h.sites[h.random.IntN(3)]
					if faulty || !e.fault {
						t.Log(time.Now().UTC().Format(time.StampMilli), e.name, s.path)
						e.play(h, s)
					}
					if !faulty {
						h.look(false)
					}
				}
				h.run(8)
				h.check(faulty)
			})
		})
	}
}
