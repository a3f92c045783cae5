package logs

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/wire"
)

// A scene is a log's writer, and a follower that is stepped by hand. Each line has its number as its duration.
type scene struct {
	testing.TB
	cfg     Config
	f       *follower
	path    string
	out     *os.File
	written int
	// rotated counts the generations that have been rotated away.
	rotated int
	// naming is the format of a generation's name, which has its number.
	naming string
	// pauses says that the time between two steps counts, which is only so on a clock of the test's own.
	pauses bool
}

func newScene(t testing.TB, patterns ...string) *scene {
	dir := t.TempDir()
	s := &scene{TB: t, path: filepath.Join(dir, "access.log"), naming: "access.log.%d"}
	s.cfg = Config{NewName: "logs", Dir: t.TempDir(), SpoolBytes: 1 << 30, Format: "nginx", Log: slog.New(slog.DiscardHandler)}
	for _, pattern := range append(patterns, "access.log") {
		s.cfg.Patterns = append(s.cfg.Patterns, filepath.Join(dir, pattern))
	}
	s.reopen()
	t.Cleanup(func() {
		s.crash()
		_ = s.out.Close()
	})
	return s
}

func (s *scene) reopen() {
	_ = s.out.Close()
	var err error
	s.out, err = os.OpenFile(s.path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	rig.Check(s, err)
}

func (s *scene) append(text string) {
	_, err := s.out.WriteString(text)
	rig.Check(s, err)
}

func (s *scene) line() string {
	s.written++
	return fmt.Sprintf("leasemap=\"%.3f %d 10.0.0.7 10.0.0.2 80 200 checkout 10.0.0.9:8080\"\n", float64(time.Now().UnixMilli())/1000, s.written)
}

func (s *scene) write(lines int) {
	var text strings.Builder
	for range lines {
		text.WriteString(s.line())
	}
	s.append(text.String())
}

func (s *scene) generation(n int) string {
	return filepath.Join(filepath.Dir(s.path), fmt.Sprintf(s.naming, n))
}

// shift frees the name of generation 1.
func (s *scene) shift() {
	for n := s.rotated; n > 0; n-- {
		_ = os.Rename(s.generation(n), s.generation(n+1)) // Some have been deleted.
	}
	s.rotated++
}

func (s *scene) rename() {
	s.shift()
	rig.Check(s, os.Rename(s.path, s.generation(1)))
}

func (s *scene) copyOut() {
	s.shift()
	text, err := os.ReadFile(s.path)
	rig.Check(s, err)
	rig.Check(s, os.WriteFile(s.generation(1), text, 0o600))
}

func (s *scene) truncate() { rig.Check(s, os.Truncate(s.path, 0)) }

func (s *scene) crash() {
	if s.f != nil {
		s.f.close()
	}
	s.f = nil
}

func (s *scene) tryStep() (err error) {
	if s.f == nil {
		s.f, err = open(s.cfg)
	}
	for more := true; more && err == nil; {
		if !s.pauses && !s.f.looked.IsZero() {
			s.f.looked = time.Now()
		}
		more, err = s.f.step(false)
	}
	return err
}

func (s *scene) step() {
	s.Helper()
	rig.Check(s, s.tryStep())
}

// spooled returns how often each line is in the spool, and how many losses are.
func (s *scene) spooled() (counts map[int]int, lost uint64) {
	counts = map[int]int{}
	batches, err := s.f.spool.Waiting()
	rig.Check(s, err)
	for _, data := range batches {
		batch, err := wire.Parse(data)
		rig.Check(s, err)
		lost += batch.Lost
		for _, r := range batch.AppendRequests(nil) {
			counts[int(time.Duration(r.Duration)/time.Second)]++
		}
	}
	return counts, lost
}

func (s *scene) want(lines int, loss bool) {
	s.Helper()
	s.step()
	counts, lost := s.spooled()
	for line, n := range counts {
		if n > 1 {
			s.Fatalf("line %d counts %d times", line, n)
		}
	}
	if len(counts) != lines || lost > 0 != loss {
		s.Fatalf("%d lines and %d losses; want %d lines, and a loss: %v", len(counts), lost, lines, loss)
	}
}

// rotationOf returns the pattern that a seed's scene follows, and the naming of its generations.
func rotationOf(seed uint64) (pattern, naming string) {
	if seed < 60 {
		return []string{"access.log", "access.log*"}[seed/2%2], "access.log.%d"
	}
	if pattern = "*.log"; seed >= 120 && seed/2%4 < 2 {
		pattern = "access.log"
	}
	return pattern, []string{"access-202701%02d.log", "access.%d.log", "old-%d.log", "access-%d.log"}[seed/2%4]
}

// With renaming alone every line counts, and nothing is reported. With truncation and deletion too, a line that is missed is reported.
func TestEachLineCountsOnceThroughRotationsAndCrashes(t *testing.T) {
	for seed := range uint64(140) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, harsh := rand.New(rand.NewPCG(seed, 1)), seed%2 == 1
			pattern, naming := rotationOf(seed)
			s := newScene(t, pattern)
			s.cfg.Delay, s.naming = time.Minute, naming
			s.step()
			sometimes := func() {
				if random.IntN(2) == 0 {
					s.step()
				}
			}
			for range 30 {
				switch choice := random.IntN(10); {
				case choice < 3:
					s.write(1 + random.IntN(20))
				case choice == 3:
					line := s.line()
					cut := random.IntN(len(line))
					s.append(line[:cut])
					sometimes()
					s.append(line[cut:])
				case choice == 4:
					s.rename()
					sometimes()
					s.write(random.IntN(3))
					s.reopen()
				case choice == 5:
					s.crash()
				case choice == 6 && harsh:
					s.copyOut()
					sometimes()
					s.truncate()
				case choice == 7 && harsh && s.rotated > 1:
					sometimes()
					if s.f != nil {
						s.step() // A generation that comes and goes between two looks leaves no trace.
					}
					_ = os.Remove(s.generation(s.rotated))
				default:
					s.step()
				}
			}
			s.step()
			if counts, lost := s.spooled(); harsh && lost > 0 {
				s.want(len(counts), true)
			} else {
				s.want(s.written, false)
			}
		})
	}
}

func TestFirstStartBeginsAtTheEnd(t *testing.T) {
	for lines, fromStart := range map[int]bool{2: false, 8: true} {
		s := newScene(t)
		s.cfg.FromStart = fromStart
		s.write(3)
		s.rename()
		s.reopen()
		s.write(2)
		line := s.line()
		s.append(line[:20])
		s.step()
		s.append(line[20:])
		s.write(2)
		s.want(lines, false)
	}
}

func TestLinesBeforeACopyAndATruncationAreReadFromTheCopy(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		s := newScene(t)
		s.step()
		s.write(5)
		if s.step(); crashes {
			s.crash()
		}
		s.write(4)
		s.copyOut()
		s.truncate()
		s.write(30)
		s.want(39, true)
	}
}

func TestLinesCountOnceIfALogIsCopiedAndDeleted(t *testing.T) {
	for _, pattern := range []string{"access.log", "*"} {
		s := newScene(t, pattern)
		s.step()
		for range 3 {
			s.write(5)
			s.step()
			s.write(3)
			s.copyOut()
			s.write(2) // Only the deleted file has these.
			rig.Check(t, os.Remove(s.path))
			s.reopen()
			s.write(1)
			for range 4 {
				s.want(s.written, false)
			}
		}
	}
}

func TestCopyWithTheInodeOfAnEmptyFileIsStillACopy(t *testing.T) {
	s := newScene(t)
	s.step()
	s.crash()
	rig.Check(t, os.Rename(s.path, s.path+"~"))
	s.reopen()
	s.write(5)
	rig.Check(t, os.Rename(s.path+"~", s.generation(2)))
	text, err := os.ReadFile(s.path)
	rig.Check(t, err)
	rig.Check(t, os.WriteFile(s.generation(2), text, 0o600))
	s.want(5, true)
}

func TestFileThatWentWhileItWasNotFollowedIsReported(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(5)
	s.step()
	s.crash()
	s.write(4)
	rig.Check(t, os.Remove(s.path))
	s.reopen()
	s.write(30)
	s.want(35, true)
}

func TestDeletedFileIsReadToItsEndAndLetGo(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		s := newScene(t)
		s.step()
		s.write(5)
		rig.Check(t, os.Remove(s.path))
		s.want(5, false)
		time.Sleep(timeRounding + time.Millisecond) // A file is kept while a copy of its lines could pass for new.
		s.step()
		if s.want(5, false); len(s.f.logs) > 0 || s.f.blind == "" {
			t.Errorf("%d logs are followed, and the blindness is %q", len(s.f.logs), s.f.blind)
		}
	})
}

func TestFileThatAnEditorReplacedIsNotReadAgain(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(5)
	s.step()
	s.copyOut()
	rig.Check(t, os.Rename(s.generation(1), s.path))
	s.reopen()
	s.write(1)
	s.want(6, false)
}

func TestUnreadableLinesAreReportedAndTheRestCount(t *testing.T) {
	for name, line := range map[string]string{
		"long":   strings.Repeat("x", 5*accesslog.MaxLine),
		"future": `leasemap="4000000000.000 0 10.0.0.7 10.0.0.2 80 200 - -"`,
		"old":    `leasemap="1100000000.000 0 10.0.0.7 10.0.0.2 80 200 - -"`,
		"cut":    `leasemap="1799394121.290 0.04`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.step()
			s.write(1)
			s.append(line + "\n")
			s.write(1)
			s.want(2, true)
		})
	}
}

func TestFormatThatLacksAFieldIsRefusedWithItsRemedy(t *testing.T) {
	for _, before := range []bool{true, false} {
		s := newScene(t)
		if !before {
			s.step()
		}
		s.append(`10.0.0.7 - - [08/Jan/2027:07:42:01 +0000] "GET / HTTP/1.1" 200 2 "-" "curl"` + "\n")
		if err := s.tryStep(); err == nil || !strings.Contains(err.Error(), s.cfg.Format.Remedy()) {
			t.Errorf("got %v", err)
		}
		s.crash()
		s.write(1)
		s.step()
	}
}

func TestAnAccessLogOnStandardErrorIsRefusedOrReported(t *testing.T) {
	const combined = `10.0.0.7 - - [08/Jan/2027:07:42:01 +0000] "GET / HTTP/1.1" 200 2 "-" "curl"` + "\n"
	for _, line := range []string{newScene(t).line(), combined} {
		s := newScene(t)
		s.append("T stderr F " + line)
		if err := s.tryStep(); err == nil || !strings.Contains(err.Error(), "send the access log to standard output") {
			t.Errorf("%s gives %v", line, err)
		}
	}

	s := newScene(t)
	s.step()
	s.append("T stderr F " + combined)
	s.step()
	s.append("T stdout F " + s.line())
	s.want(1, false)
	s.append("T stderr F " + s.line())
	s.want(1, true)
}

// add writes lines to another log in the scene's directory.
func (s *scene) add(name, text string) {
	out, err := os.OpenFile(filepath.Join(filepath.Dir(s.path), name), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	rig.Check(s, err)
	defer out.Close()
	_, err = out.WriteString(text)
	rig.Check(s, err)
}

func TestOneBadFileStopsNoOther(t *testing.T) {
	const combined = `10.0.0.7 - - [08/Jan/2027:07:42:01 +0000] "GET / HTTP/1.1" 200 2 "-" "curl"` + "\n"
	s := newScene(t, "*.log")
	var said strings.Builder
	s.cfg.Log = slog.New(slog.NewTextHandler(&said, nil))
	s.add("a.log", combined)
	rig.Check(t, os.Mkdir(filepath.Join(filepath.Dir(s.path), "b.log"), 0o700))
	s.step()
	s.add("a.log", combined)
	s.write(3)
	s.rename()
	s.reopen()
	s.write(2)
	if s.want(5, true); s.f.blind == "" || !strings.Contains(said.String(), "log_format leasemap") {
		t.Errorf("the blindness is %q, and it said %s", s.f.blind, &said)
	}
}

func TestLogThatIsNamedLikeAnotherIsNoGenerationOfIt(t *testing.T) {
	s := newScene(t)
	s.step()
	s.add("access-8080.log", s.line())
	s.write(1)
	s.want(1, false)
}

func TestLinesThatAreLeftOutAreToldByReason(t *testing.T) {
	s := newScene(t)
	var said strings.Builder
	s.cfg.Log = slog.New(slog.NewTextHandler(&said, nil))
	s.step()
	s.append("starting\n" + strings.Repeat(`leasemap="1799394121.290 0.040 unix: unix: - 200 - -"`+"\n", 3))
	s.want(0, false)
	for _, want := range []string{"level=WARN", "access.log requests=0", "such as diagnostics, left out: 1", "have no client, left out: 3"} {
		if !strings.Contains(said.String(), want) {
			t.Errorf("it said %s, without %q", &said, want)
		}
	}
}

func TestSidecarsPodIsKnownFromBeforeTheStartAndARotation(t *testing.T) {
	s := newScene(t)
	s.cfg.Format = "istio"
	line := func(seconds int, outcome, ends string) string {
		return fmt.Sprintf(`[%s] "GET / HTTP/1.1" %s - "-" 0 0 %d000 - "203.0.113.9" "curl" "7c1e" "db" %s 10.96.0.9:80 203.0.113.9:0 - default`+"\n",
			time.Now().Add(-time.Duration(seconds)*time.Second).UTC().Format(time.RFC3339), outcome, seconds, ends)
	}
	s.append(line(1, "200 - via_upstream", `"10.0.0.9:80" outbound|80||db 10.0.0.7:5000`))
	s.step()
	s.append(line(2, "503 UH no_healthy_upstream", `"-" outbound|80||db -`))
	s.rename()
	s.reopen()
	s.append(line(3, "503 UH no_healthy_upstream", `"-" outbound|80||db -`))
	s.want(2, false)
}

func TestFullSpoolLeavesLinesInTheirFilesAndHoldsProgress(t *testing.T) {
	s := newScene(t)
	s.cfg.SpoolBytes = 1
	s.step()
	watched := s.f.watched
	s.write(5)
	s.step()
	rig.Check(t, os.Remove(s.path))
	if s.want(0, false); !s.f.watched.Equal(watched) {
		t.Error("progress has passed lines that were not read")
	}
	s.f.SpoolBytes = 1 << 30
	s.want(5, false)
}

func BenchmarkFollow(b *testing.B) {
	s := newScene(b)
	s.step()
	for left := b.N; left > 0; left -= 10_000 {
		s.write(min(left, 10_000))
	}
	b.ReportAllocs()
	b.ResetTimer()
	s.step()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lines/s")
}

func TestABackendsLastAnswerOutlastsACrashAndARotation(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(1)
	s.step()
	s.crash()
	s.rename()
	s.reopen()
	s.append(fmt.Sprintf("leasemap=\"%d.000 0 10.0.0.7 10.0.0.2 80 502 checkout 10.0.0.9:8080\"\n", time.Now().Unix()+20))
	s.step()
	batches, err := s.f.spool.Waiting()
	rig.Check(t, err)
	batch, err := wire.Parse(batches[len(batches)-1])
	if got := batch.AppendRequests(nil); err != nil || len(got) != 1 || got[0].SilentSeconds < 20 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnAnswerFromBeforeTheFirstStartIsKnownFromAnyGeneration(t *testing.T) {
	for _, rotates := range []bool{false, true} {
		s, now := newScene(t), time.Now().Unix()
		line := func(ago int64, status int) string {
			return fmt.Sprintf("leasemap=\"%d.000 0 10.0.0.7 10.0.0.2 80 %d checkout 10.0.0.9:8080\"\n", now-ago, status)
		}
		s.append(line(900, 200))
		rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Unix(now-900, 0)))
		s.rename()
		s.reopen()
		if s.append(line(600, 200)); rotates {
			s.rename()
			s.reopen()
		}
		s.append(strings.Repeat(line(300, 502), 20_000))
		s.step()
		s.append(line(0, 502))
		s.step()
		batches, err := s.f.spool.Waiting()
		rig.Check(t, err)
		batch, err := wire.Parse(batches[len(batches)-1])
		if got := batch.AppendRequests(nil); err != nil || len(got) != 1 || got[0].SilentSeconds != 601 {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

// HAProxy clears O_APPEND on its standard output, so a second one writes from the file's start.
func TestLogThatIsWrittenOverCountsNoLineTwiceAndIsBlindUntilItGrows(t *testing.T) {
	s := newScene(t)
	s.step()
	s.write(100)
	s.want(100, false)
	_ = s.out.Close()
	var err error
	s.out, err = os.OpenFile(s.path, os.O_WRONLY, 0)
	rig.Check(t, err)
	for i := range 30 {
		if s.write(3); i == 20 {
			s.crash()
		}
		if s.want(100, false); s.f.blind == "" {
			t.Fatalf("%d lines are missed with no notice", s.written-100)
		}
	}
	s.write(20)
	s.step()
	s.write(1)
	s.step()
	if counts, _ := s.spooled(); s.f.blind != "" || counts[s.written] != 1 {
		t.Fatalf("a line past the old end counts %d times, with the notice %q", counts[s.written], s.f.blind)
	}
}

// The second writer begins at any time, and the reader stops at any time.
func TestLogThatIsWrittenOverWhileItIsNotFollowedCountsNoLineTwiceAndMissesNoneInSilence(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newScene(t), rand.New(rand.NewPCG(seed, 2))
		s.step()
		s.write(30)
		if s.step(); seed%4 > 0 {
			s.crash()
		}
		s.write(random.IntN(20))
		_ = s.out.Close()
		var err error
		s.out, err = os.OpenFile(s.path, os.O_WRONLY, 0)
		rig.Check(t, err)
		for i, told := 1, uint64(0); i < 5; i++ {
			s.write(1 + random.IntN(12))
			rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Duration(i)*time.Second))) // Two writes may fall in one tick.
			s.step()
			blind := s.f.blind != ""
			counts, lost := s.spooled()
			s.want(len(counts), lost > 0)
			if counts[s.written] == 0 && !blind && lost == told {
				t.Fatalf("seed %d: line %d is missed with no notice", seed, s.written)
			}
			if told = lost; random.IntN(2) == 0 {
				s.crash()
			}
		}
	}
}

func TestLogThatIsBeingWrittenOverWhenItIsFirstFollowedIsBlind(t *testing.T) {
	s := newScene(t)
	s.write(100)
	_ = s.out.Close()
	var err error
	s.out, err = os.OpenFile(s.path, os.O_WRONLY, 0)
	rig.Check(t, err)
	s.write(50)
	if s.step(); s.f.blind != "" {
		t.Fatal("an idle log is blind")
	}
	s.write(1)
	rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Second)))
	if s.want(0, false); s.f.blind == "" {
		t.Error("a line is missed with no notice")
	}
}

func TestQuietLogThatIsTouchedIsNotBlind(t *testing.T) {
	s := newScene(t)
	s.write(100)
	s.step()
	for i := range 4 {
		if s.step(); i%2 == 1 {
			s.crash()
		}
		rig.Check(t, os.Chtimes(s.path, time.Time{}, time.Now().Add(time.Duration(i+1)*time.Second)))
		s.step()
		if s.want(0, false); s.f.blind != "" {
			t.Fatalf("touch %d gives the notice %q", i, s.f.blind)
		}
	}
}

// A container runtime writes each error up to three lines before or after its request's. The reader looks at any time.
func TestEachReplyThatBrokeOffIsOneErrorOrIsReported(t *testing.T) {
	for seed := range uint64(48) {
		s, random := newScene(t), rand.New(rand.NewPCG(seed, 3))
		s.cfg.Middlebox = netip.MustParseAddr("10.0.0.2")
		s.step()
		now, want := time.Now().In(time.FixedZone("", 19800)), map[string]int{}
		lines := make([]string, 70)
		for i := range 60 {
			client := fmt.Sprint("10.0.1.", random.IntN(40))
			line := fmt.Sprintf(`%s - - [%s] "GET / HTTP/1.1" 200 9 "-" "curl" 80 0.002 [pool] [] 10.0.0.9:80 9 0.002 200 7c1e`, client, now.Format("02/Jan/2006:15:04:05 -0700"))
			if seed%2 == 0 {
				line = fmt.Sprintf(`leasemap="%d.000 0 %s 10.0.0.2 80 200 pool 10.0.0.9:80 | 200 | - - - - *%d"`, now.Unix(), client, i)
			}
			if lines[3+i] += "T stdout F " + line + "\n"; random.IntN(5) == 0 {
				want[client]++
				lines[i+random.IntN(7)] += fmt.Sprintf("T stderr F %s [error] 8#8: *%d upstream prematurely closed connection while reading upstream, "+
					`client: %s, server: , request: "GET / HTTP/1.1", upstream: "http://10.0.0.9:80/"`+"\n", now.Format("2006/01/02 15:04:05"), i, client)
			}
		}
		looks := seed%4 < 2
		for _, line := range lines {
			if s.append(line); looks && random.IntN(20) == 0 {
				s.step()
			}
		}
		s.step()
		batches, err := s.f.spool.Waiting()
		rig.Check(t, err)
		got := map[string]int{}
		for _, data := range batches {
			batch, err := wire.Parse(data)
			rig.Check(t, err)
			for _, r := range batch.AppendRequests(nil) {
				if wire.IsError(r.Status) {
					got[r.Src.Netip().String()]++
				}
			}
		}
		if _, lost := s.spooled(); !maps.Equal(got, want) && lost == 0 || !looks && lost > 0 {
			t.Errorf("seed %d: the errors are %v, with %d losses; want %v", seed, got, lost, want)
		}
	}
}
