package stream

import (
	"context"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

func TestQueriesShareAProbesStreamAndHoldUpNoBatch(t *testing.T) {
	t.Parallel()
	at := time.Unix(1_800_000_000, 1).UTC()
	largest := api.ProbedAnswer{
		AgeSeconds: 1.5, EverySeconds: 80,
		Left:     slices.Repeat([]api.ProbedAddress{{Address: netip.MustParseAddr("fd00::1"), Since: at, Until: at.Add(1)}}, api.MaxProbedExceptions),
		Reported: slices.Repeat([]api.ProbedAddress{{Address: netip.MustParseAddr("fd00::2"), Since: at}}, api.MaxProbedExceptions),
	}
	usual := api.ProbedAnswer{Left: []api.ProbedAddress{{Address: netip.MustParseAddr("10.0.0.1")}}}
	r, arrived, release := record(t), make(chan struct{}), make(chan struct{})
	r.probed = func(data []byte, done func(api.ProbedAnswer, *api.Error)) {
		switch q, _ := wire.ParseProbedQuery(data); q.Source {
		case "slow":
			close(arrived)
			<-release
			done(api.ProbedAnswer{}, nil)
		case "largest":
			done(largest, nil)
		case "usual":
			done(usual, nil)
		default:
			done(api.ProbedAnswer{}, api.Errorf(api.CodeInvalid, "no"))
		}
	}
	probe, err := r.client.NewProbe(client.ProbeConfig{Source: "probe"})
	if err != nil {
		t.Fatal(err)
	}
	ask := func(ctx context.Context, source string) (api.ProbedAnswer, error) {
		return probe.Probed(ctx, &wire.ProbedQuery{Source: source, WatchingSince: 1, Machine: wire.NewMachine("", nil)})
	}
	if got, err := ask(t.Context(), "largest"); err != nil || !reflect.DeepEqual(got, largest) {
		t.Fatalf("while the log has no room, got %v and %.200v", err, got)
	}
	if _, err := ask(t.Context(), "other"); api.CodeOf(err) != api.CodeInvalid {
		t.Fatalf("a refusal gave %v", err)
	}

	ctx, giveUp := context.WithCancel(t.Context())
	go func() { <-arrived; time.Sleep(100 * time.Millisecond); giveUp() }()
	if _, err := ask(ctx, "slow"); !errors.Is(err, context.Canceled) {
		t.Fatalf("giving up gave %v", err)
	}
	r.setRoom(flowlog.FullRoom)
	if err := errors.Join(probe.Add(t.Context(), flowAt(time.Now())), probe.Flush(t.Context())); err != nil {
		t.Fatal(err)
	}
	close(release)
	if got, err := ask(t.Context(), "usual"); err != nil || !reflect.DeepEqual(got, usual) {
		t.Fatalf("after one that was given up, got %+v, %v", got, err)
	}
	if err := probe.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := ask(t.Context(), "usual"); !errors.Is(err, client.ErrStopped) {
		t.Errorf("a closed probe gave %v", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.connections != 1 || len(r.headers) != 1 {
		t.Errorf("the node read %d batches on %d connections", len(r.headers), r.connections)
	}
}

func TestQueriesPastTheBoundAreRefusedAndTheRestAnswered(t *testing.T) {
	n, release := echo(), make(chan struct{})
	n.probed = func(_ []byte, done func(api.ProbedAnswer, *api.Error)) {
		<-release
		done(api.ProbedAnswer{}, nil)
	}
	dial := serve(t, n, false, wire.CreditProtocol)
	conn, other := dial(), dial()
	const size, count = 1 << 20, maxQueryBytes>>20 + 1
	for range count {
		_, _ = conn.Write(wire.AppendBatchFrame(nil, wire.Query, make([]byte, size)))
	}
	refused := 0
	for last := uint64(0); last < count; refused++ {
		got := readNotice(t, conn)
		if last = got.Batch; got.Reply.Err == nil || got.Reply.Err.Code != api.CodeOverloaded {
			t.Fatalf("got %+v", got)
		}
	}
	_, _ = other.Write(wire.AppendBatchFrame(nil, wire.Query, make([]byte, size)))
	time.AfterFunc(200*time.Millisecond, func() { close(release) })
	if got := readNotice(t, other); got.Reply.Err != nil {
		t.Errorf("another sender's one query got %v", got.Reply.Err)
	}
	for number := range uint64(count - refused) {
		if got := readNotice(t, conn); got.Batch != number+1 || got.Reply.Answer == nil {
			t.Fatalf("query %d got %+v", number+1, got)
		}
	}
	if refused > count/2 {
		t.Errorf("%d of %d were refused", refused, count)
	}
}
