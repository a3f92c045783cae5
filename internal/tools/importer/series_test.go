package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// lateFirewall writes half its rows up to 40 s late.
func lateFirewall(r *rand.Rand) history {
	h := history{header: firewallHeader, calls: map[trueCall]int{}}
	for n, second := 0, 0; n < 150; n, second = n+1, second+r.IntN(8) {
		h.calls[trueCall{ms: 1000 * second, port: 40000 + n}]++
		h.write(1000*(second+r.IntN(2)*r.IntN(40)), firewallRow(second, "a", 40000+n, "tcp,allow"))
	}
	return h
}

// A series is a job that exports the last minutes of a log again and again.
type series struct {
	job
	history
	// byTime says that an export is sorted by its rows' own times, and not as they were written.
	byTime bool
	last   Result
	// story has what has happened, for a failure's message.
	story []string
}

// export returns the rows that were written in some seconds.
func (s *series) export(from, to int) string {
	var rows []string
	for _, l := range s.lines {
		if 1000*from <= l.ms && l.ms < 1000*to {
			rows = append(rows, l.text)
		}
	}
	if s.byTime {
		slices.Sort(rows)
	}
	return s.header + strings.Join(rows, "")
}

// try imports an export. Only an injected fault or a refusal may stop it, and whatever counts afterwards must be true.
func (s *series) try(from, to int, opts Options) error {
	opts.Patience, opts.SkipCovered = time.Minute, true
	if earlier := s.cluster.Imports(); len(earlier.Imports)+len(earlier.Held) == 0 {
		from = min(from, 0) // Nothing could show that the first begins too late.
	}
	var err error
	s.last, err = importWith(s.t, s.cluster, opts, s.export(from, to))
	if s.story = append(s.story, fmt.Sprintf("%d to %d: %v", from, to, err)); err != nil && !errors.Is(err, errMayRepeat) && api.CodeOf(err) != api.CodeForbidden {
		s.t.Errorf("this is no refusal: %v", err)
	}
	for call, n := range s.counted() {
		if n > s.calls[call] {
			s.t.Errorf("%+v counts %d times, and happened %d times", call, n, s.calls[call])
		}
	}
	return err
}

// kill stops a command before its flows, once a batch is saved, or once all are.
func (s *series) kill(from, to int) {
	step := s.r.IntN(3)
	s.story = append(s.story, fmt.Sprint("killed at step ", step))
	s.cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if step < 2 && carriesData(a) || a.Last {
			return ingesttest.Fault{Save: step == 1, Refuse: api.CodeForbidden}
		}
		return ingesttest.Fault{}
	})
	defer s.cluster.Inject(nil)
	_ = s.try(from, to, Options{More: true})
}

// overtake runs other commands while one has planned and not begun, or has sent all and not finished.
func (s *series) overtake(from, to int, others func()) {
	atFinish := s.r.IntN(2) == 0
	s.story = append(s.story, fmt.Sprint("overtaken, at its finish: ", atFinish))
	var overtaken atomic.Bool
	s.cluster.OnImport = func(r api.ImportRequest) {
		if r.Finish == atFinish && !overtaken.Swap(true) {
			others()
		}
	}
	_ = s.try(from, to, Options{More: true})
	overtaken.Store(true)
}

// play runs the job through the whole log. It answers a refusal with an export that reaches back further, and at last with the whole log.
func (s *series) play() {
	end := s.lines[len(s.lines)-1].ms/1000 + 1
	for last, now := 0, 0; now < end && !s.t.Failed(); last = now {
		now += 10 + s.r.IntN(120)
		from := last - s.r.IntN(300) // Some runs begin too late.
		switch s.r.IntN(6) {
		case 0, 1:
			if s.kill(from, now); now < end {
				continue
			}
		case 2:
			first, later := now, now+s.r.IntN(2)*s.r.IntN(100) // It may be the same export.
			s.overtake(from, first, func() {
				if now = later; s.r.IntN(3) == 0 {
					s.kill(from, now)
				} else {
					_ = s.try(from+s.r.IntN(2)*s.r.IntN(60), now, Options{More: true})
				}
			})
			if now < end {
				continue
			}
		}
		err := s.try(from, now, Options{More: now < end})
		for ; err != nil && from > 0; err = s.try(from, now, Options{More: now < end}) {
			from -= 100
		}
		if err != nil {
			s.t.Errorf("the whole log is refused")
		}
	}
	if len(s.last.Holding) > 0 { // It has named an unfinished import from before its export.
		_ = s.try(0, end, Options{})
	}
}

func TestASeriesOfExportsEndsExactThoughItsRunsAreLateKilledAndOvertaken(t *testing.T) {
	for name, generate := range map[string]func(*rand.Rand) history{"in order": oneFirewall, "late rows": lateFirewall, "several observers": firewalls} {
		for n := range uint64(4 * *seeds) {
			seed := 100 + n // In 104, a covered instant lies among held rows.
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				s := series{job: job{t: t, r: rand.New(rand.NewPCG(seed, 1)), cluster: startCluster(t)}, byTime: seed%2 == 1}
				s.history = generate(s.r)
				slices.SortStableFunc(s.lines, func(a, b line) int { return cmp.Compare(a.ms, b.ms) })
				s.play()
				if got, broken := s.counted(), s.cluster.State().Broken; t.Failed() || !maps.Equal(got, s.calls) || len(holding(s.cluster))+len(broken) > 0 {
					t.Errorf("%d of %d calls count, %q hold, and %q are broken, after\n%s", len(got), len(s.calls), holding(s.cluster), broken, strings.Join(s.story, "\n"))
				}
			})
		}
	}
}

func TestAJobWhoseRunsAllFailLeavesFewHolds(t *testing.T) {
	s := series{job: job{t: t, r: rand.New(rand.NewPCG(1, 1)), cluster: startCluster(t)}}
	s.history = firewalls(s.r)
	slices.SortStableFunc(s.lines, func(a, b line) int { return cmp.Compare(a.ms, b.ms) })
	_ = s.try(0, 100, Options{More: true})
	s.cluster.Inject(func(ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Refuse: api.CodeForbidden} })
	for now := 150; now < 300; now += 5 {
		_ = s.try(0, now, Options{More: true})
	}
	if held := s.cluster.Imports().Held; len(held) > 10 {
		t.Errorf("%d records are held", len(held))
	}
	s.cluster.Inject(nil)
	if err := s.try(0, 1000, Options{}); err != nil || !maps.Equal(s.counted(), s.calls) || len(holding(s.cluster)) > 0 {
		t.Errorf("%d of %d calls count, and %q hold: %v", len(s.counted()), len(s.calls), holding(s.cluster), err)
	}
}
