package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

const (
	testDelay = 10 * time.Second
	address   = "10.0.0.7"
)

func second(n float64) time.Time {
	return time.Unix(1_800_000_000, 0).Add(time.Duration(n * float64(time.Second)))
}

func holder(name string, from time.Time) Holder {
	return Holder{Workload: name, Owner: Owner{Service: name}, Addresses: []netip.Addr{netip.MustParseAddr(address)}, From: from}
}

// A bench steps a source by hand.
type bench struct {
	rig.Recorder
	t      *testing.T
	source source
}

func newBench(t *testing.T) *bench {
	b := &bench{t: t}
	b.source = source{Config: Config{Delay: testDelay, Sink: b.Send, Log: slog.New(slog.DiscardHandler)}, store: store{t.TempDir(), "test"}}
	b.restart()
	return b
}

func (b *bench) restart() {
	var err error
	b.source.book, err = b.source.store.load()
	rig.Check(b.t, err)
}

func (b *bench) try(at time.Time, holders ...Holder) error {
	b.source.look = func() (Snapshot, error) { return Snapshot{Known: at, Taken: at, Holders: holders}, nil }
	return b.source.step(b.t.Context())
}

func (b *bench) see(at time.Time, holders ...Holder) { rig.Check(b.t, b.try(at, holders...)) }

func (b *bench) want(at time.Time, service string) {
	b.t.Helper()
	if got := b.Owner(address, at).Service; got != service {
		b.t.Errorf("at %v the owner is %s, want %s", at.Sub(second(0)), got, service)
	}
}

func TestClaimsThatCannotBeOrderedLeaveTheAddressUnattributed(t *testing.T) {
	b, cart, search := newBench(t), holder("cart", second(0)), holder("search", time.Time{})
	b.see(second(100), cart)
	b.see(second(101), cart, search)
	b.see(second(102), search)
	b.want(second(89), "cart")
	b.want(second(101.5), api.Unattributed)
	b.want(second(102), "search")
}

func TestEventsSurviveACrashBeforeTheyAreAcknowledged(t *testing.T) {
	b := newBench(t)
	b.see(second(10), holder("cart", second(0)))
	b.source.Sink = func(context.Context, []api.Event, time.Time) ([]client.TooLate, error) {
		return nil, errors.New("the cluster is away")
	}
	if b.try(second(20)) == nil {
		t.Fatal("the failure was not reported")
	}
	b.source.Sink = b.Send
	b.restart()
	b.see(second(30))
	b.want(second(9), "cart")
	b.want(second(10), api.Unattributed)
}

func TestLeaseOlderThanAllHistoryStartsLater(t *testing.T) {
	b, cart := newBench(t), holder("cart", second(-1e6))
	b.source.Sink = func(ctx context.Context, events []api.Event, complete time.Time) ([]client.TooLate, error) {
		if len(events) > 0 && events[0].Time.Before(second(0)) {
			return nil, api.Errorf(api.CodeExpired, "too old")
		}
		return b.Send(ctx, events, complete)
	}
	for tries := 0; b.try(second(1000), cart) != nil; tries++ {
		if tries == 64 {
			t.Fatal("the source is stuck")
		}
	}
	b.want(second(990), "cart")
	cart.Until = second(-1) // Before its new start.
	b.see(second(1001), cart)
	b.want(second(1001), api.Unattributed)
}

// A life is the truth about one tenant, and how late the scheduler learns it.
type life struct {
	name        string
	start, end  time.Time
	lag         time.Duration
	forceDelete bool
}

// shown returns what the scheduler says of l at a time, in whole seconds.
func (l life) shown(at time.Time) (Holder, bool) {
	h := holder(l.name, l.start.Truncate(time.Second).Add(time.Second))
	if at.After(l.end.Add(l.lag)) {
		h.Until = l.end.Truncate(time.Second)
	}
	return h, at.After(l.start.Add(l.lag)) && (!l.forceDelete || at.Before(l.end))
}

func TestNoTenantIsChargedForTimeThatWasNotItsOwn(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			var lives []life
			end := second(0)
			for i := range 15 {
				start := end.Add(upTo(2 * time.Second))
				end = start.Add(upTo(25 * time.Second))
				lives = append(lives, life{fmt.Sprint("tenant-", i), start, end, upTo(testDelay - time.Second), random.IntN(3) == 0})
			}
			checkLives(replay(t, lives, upTo), lives)
		})
	}
}

// replay shows lives to a source that now and then crashes and stays away for a while.
func replay(t *testing.T, lives []life, upTo func(time.Duration) time.Duration) *bench {
	b := newBench(t)
	for now := second(0); b.Progress().Before(lives[len(lives)-1].end); now = now.Add(upTo(4 * time.Second)) {
		if upTo(20) == 0 {
			now = now.Add(upTo(40 * time.Second))
			b.restart()
		}
		var holders []Holder
		for _, l := range lives {
			if h, ok := l.shown(now); ok {
				holders = append(holders, h)
			}
		}
		b.see(now, holders...)
	}
	return b
}

func checkLives(b *bench, lives []life) {
	for i, l := range lives {
		from := second(0)
		if i > 0 {
			from = lives[i-1].end
		}
		for at := from; at.Before(l.end); at = at.Add(250 * time.Millisecond) {
			got := b.Owner(address, at).Service
			if got != api.Unattributed && (got != l.name || at.Before(l.start)) {
				b.t.Fatalf("at %v the owner is %s; the truth is %+v", at, got, l)
			}
		}
		// Nor may the source give up on a tenant that it could see.
		if sure := l.start.Add(time.Second); !l.forceDelete && l.end.Sub(sure) > testDelay+5*time.Second {
			b.want(sure, l.name)
		}
	}
}

func TestStateThatIsNotThisSourcesIsRefused(t *testing.T) {
	for content, want := range map[string]string{
		`{"version":2,"state":7}`:        "format version 2",
		`{"version":1,"source":"other"}`: `belongs to the source "other"`,
		`{"version":1,"sour`:             "damaged",
	} {
		s := store{t.TempDir(), "test"}
		rig.Check(t, os.WriteFile(filepath.Join(s.dir, leasesFile), []byte(content), 0o600))
		if _, err := s.load(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", content, err, want)
		}
	}
}

// BenchmarkRound compares a snapshot of Kubernetes' greatest supported size, in which
// one pod is new, and saves the result.
func BenchmarkRound(b *testing.B) {
	holders := make([]Holder, 150_000)
	for i := range holders {
		holders[i] = holder(fmt.Sprintf("%036d", i), second(0))
		holders[i].Addresses[0] = netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)})
	}
	s := store{b.TempDir(), "test"}
	book := &book{leases: map[string][]lease{}}
	book.update(Snapshot{Known: second(1), Taken: second(1), Holders: holders}, testDelay)
	for b.Loop() {
		book.pending, holders[0].Workload = nil, holders[0].Workload+"x"
		book.update(Snapshot{Known: second(2), Taken: second(2), Holders: holders}, testDelay)
		if err := s.save(book); err != nil {
			b.Fatal(err)
		}
	}
}
