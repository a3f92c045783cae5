package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/wire"
)

// A recorder is a node that saves every batch, and a client of it.
type recorder struct {
	node
	client  *client.Client
	headers []wire.Header
	// connections counts the streams that were opened.
	connections int
}

func record(t *testing.T) *recorder {
	r := new(recorder)
	r.ingest = func(batch []byte, done func(wire.Reply)) {
		b, _ := wire.Parse(batch)
		r.mu.Lock()
		if b.Flows > 0 {
			r.headers = append(r.headers, b.Header())
		}
		r.mu.Unlock()
		done(wire.Reply{Status: api.Saved})
	}
	server := start(t, &r.node, false, func(_ net.Conn, state http.ConnState) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if state == http.StateHijacked {
			r.connections++
		}
	})
	var err error
	if r.client, err = client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.client.Close)
	return r
}

// await waits for a condition, which is checked under the node's lock.
func (r *recorder) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(5 * time.Millisecond) {
		r.mu.Lock()
		held := holds()
		r.mu.Unlock()
		if held {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func flowAt(t time.Time) api.Flow {
	return api.Flow{Time: t, Src: netip.MustParseAddrPort("10.0.0.1:50000"), Dst: netip.MustParseAddrPort("10.0.0.2:443")}
}

func batchAt(source string, t time.Time) []byte {
	return new(wire.Encoder).Append(nil, wire.Header{Source: source, Run: "r", Seq: 1}, []wire.Flow{wire.FlowFrom(flowAt(t))})
}

func readNotice(t *testing.T, conn net.Conn) wire.Notice {
	frame, err := wire.ReadFrame(conn, nil, wire.MaxReplyBytes)
	n, malformed := wire.ParseNotice(frame)
	if err != nil || malformed != nil {
		t.Fatal(err, malformed)
	}
	return n
}

func TestBatchesInFlightTogetherEachGetTheirOwnAnswer(t *testing.T) {
	for _, secure := range []bool{false, true} {
		conn, source := serve(t, echo(), secure, wire.CreditProtocol)(), rand.NewChaCha8([32]byte{})
		r := rand.New(source)
		_, _ = conn.Write(wire.Ask{Total: wire.Credits{wire.Live: 1000}}.AppendFrame(nil))
		if got := readNotice(t, conn).Total; got != (wire.Credits{wire.Live: wire.MaxInFlight}) {
			t.Fatalf("the credit is %v", got)
		}
		var frames []byte
		want := map[uint64]string{}
		for number := range uint64(wire.MaxInFlight) {
			batch := make([]byte, r.IntN(1<<r.IntN(21)))
			_, _ = source.Read(batch)
			frames, want[number+1] = wire.AppendBatchFrame(frames, wire.Live, batch), fmt.Sprint(crc32.ChecksumIEEE(batch))
		}
		for rest := bytes.NewReader(frames); rest.Len() > 0; {
			_, _ = io.CopyN(conn, rest, 1+r.Int64N(int64(rest.Len())))
		}
		for len(want) > 0 {
			n := readNotice(t, conn)
			if n.Reply.Err == nil || n.Reply.Err.Message != want[n.Batch] {
				t.Fatalf("TLS %v: batch %d was answered %+v", secure, n.Batch, n.Reply)
			}
			delete(want, n.Batch)
		}
	}
}

func TestBadFrameEndsTheStreamWithAReason(t *testing.T) {
	dial := serve(t, echo(), false, wire.CreditProtocol)
	for frame, want := range map[string]api.Code{
		string(wire.AppendBatchFrame(nil, wire.Live, []byte("no credit"))): api.CodeUnavailable,
		string(wire.Ask{Slot: wire.Slots}.AppendFrame(nil)):                api.CodeInvalid,
		"\x00\x00\x00\x00": api.CodeInvalid,
		"\xff\xff\xff\x7f": api.CodeTooLarge,
	} {
		conn := dial()
		_, _ = io.WriteString(conn, frame)
		if n := readNotice(t, conn); n.Reply.Err == nil || n.Reply.Err.Code != want {
			t.Errorf("%q was answered %+v", frame, n)
		}
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Errorf("the stream goes on after %q", frame)
		}
	}
}

func TestSenderWaitsForRoomAndSendsNothingMeanwhile(t *testing.T) {
	t.Parallel()
	r := record(t)
	sender := r.client.NewSender("probe")
	defer sender.Close()
	if got := sender.Offer(t.Context(), batchAt("probe", time.Now())); got.Fate != client.Refused || got.Overloads != 1 {
		t.Fatalf("an offer without room gave %+v", got)
	}
	r.await(t, "the log is told of the wait", r.withheld)
	time.AfterFunc(minQuiet, func() { r.setRoom(flowlog.FullRoom) })
	got := sender.Send(t.Context(), batchAt("probe", time.Now()))
	r.mu.Lock()
	defer r.mu.Unlock()
	if got.Fate != client.Saved || got.Overloads > 0 || len(r.headers) != 1 || r.connections != got.Attempts {
		t.Fatalf("got %+v; the node read %d batches on %d connections", got, len(r.headers), r.connections)
	}
}

func TestCreditThatIsNotUsedCostsOnlyItsOwnSender(t *testing.T) {
	t.Parallel()
	n := echo()
	dial := serve(t, n, false, wire.CreditProtocol)
	ask := func(bytes int, total uint64) net.Conn {
		conn := dial()
		_, _ = conn.Write(wire.Ask{Bytes: bytes, Total: wire.Credits{wire.Live: total}}.AppendFrame(nil))
		return conn
	}
	n.setRoom(flowlog.Room{Live: 64 << 10}) // The idle senders' credit would take it half an hour to give.
	for range 30 {
		readNotice(t, ask(2<<20, wire.MaxInFlight))
	}
	sound := ask(1000, 1)
	_ = sound.SetDeadline(time.Now().Add(30 * time.Second))
	for credit := uint64(0); credit == 0; {
		credit = readNotice(t, sound).Total[wire.Live]
	}
	for sent := range uint64(5) {
		_, _ = sound.Write(wire.AppendBatchFrame(nil, wire.Live, make([]byte, 1000)))
		if got := readNotice(t, sound); got.Batch != sent+1 || got.Total[wire.Live] != sent+2 {
			t.Fatalf("a sound probe's credit was not renewed: %+v", got)
		}
	}
	n.setRoom(flowlog.Room{Live: 1 << 30})
	awaitTrouble(t, n, "30 senders have taken the credit for 960 MiB")
}

func TestStreamsThatWaitGetEqualBytesAtTheRoomsRate(t *testing.T) {
	const room, rounds = 1 << 20, 500
	s, now := &Server{node: &node{room: flowlog.Room{Live: room}}, gates: map[int]*gate{}}, time.Now()
	sizes := []int{3 << 10, 3 << 10, 100 << 10, 2 << 20}
	var streams []*stream
	for _, size := range sizes {
		streams = append(streams, &stream{server: s, conn: discard{}, account: new(account)})
		s.takeAsk(streams[len(streams)-1], wire.Ask{Bytes: size}, now)
	}
	s.gateOf(0).servedAt = now
	for range rounds * 100 {
		for i, st := range streams { // Each spends its credit at once, and wants one more.
			st.account.spent, st.account.answered = st.account.granted, st.account.granted
			s.takeAsk(st, wire.Ask{Bytes: sizes[i], Total: wire.Credits{wire.Live: st.account.granted[wire.Live] + 1}}, now)
		}
		now = now.Add(flowlog.RoomLasts / 500)
		s.giveCredit(now)
	}
	for i, st := range streams {
		if got, want := int(st.account.granted[wire.Live])*sizes[i], room*rounds/5/len(sizes); got < want*8/10 || got > want*12/10 {
			t.Errorf("batches of %d bytes got %d in all, want about %d", sizes[i], got, want)
		}
	}
}

type discard struct{ net.Conn }

func (discard) Write(p []byte) (int, error) { return len(p), nil }

func TestLiveBatchesPassABacklogWhichHoldsProgress(t *testing.T) {
	t.Parallel()
	r, began := record(t), time.Now().Add(-time.Minute)
	probe, err := r.client.NewProbe(client.ProbeConfig{Source: "probe", BatchFlows: 1, InFlight: 1, SpoolDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	// The last three are ahead of the clock, so that they stay live on a slow machine.
	for _, second := range []time.Duration{0, 1, 2, 81, 82, 83} {
		_ = probe.Add(t.Context(), flowAt(began.Add(second*time.Second)))
	}
	probe.Advance(time.Now())
	_ = probe.Sync(t.Context())
	r.setRoom(flowlog.Room{Live: 1 << 20})
	r.await(t, "the live ones are in", func() bool { return len(r.headers) == 3 })
	r.setRoom(flowlog.FullRoom)
	if err := probe.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var seqs []uint64
	for i, h := range r.headers {
		if seqs = append(seqs, h.Seq); i < 5 && h.CompleteBefore > began.Add(time.Duration(max(0, i-2))*time.Second).UnixNano() {
			t.Errorf("seq %d states progress past a batch that is not stored", h.Seq)
		}
	}
	if !slices.Equal(seqs, []uint64{6, 5, 4, 1, 2, 3}) {
		t.Errorf("the batches came in the order %v", seqs)
	}
}

func TestFullDiskStillTakesWhatASettledWindowWaitsFor(t *testing.T) {
	t.Parallel()
	r, settled := record(t), time.Now().Add(-time.Minute)
	ctx, cancel := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	later, holder := r.client.NewSender("later"), r.client.NewSender("holder")
	defer later.Close()
	defer holder.Close()
	waiting.Go(func() { later.Send(ctx, batchAt("later", settled.Add(time.Second))) })
	r.await(t, "the first is in the queue", r.withheld)
	r.setRoom(flowlog.Room{Holders: 1 << 20, Settled: hop.At(settled)})
	got := holder.Send(ctx, batchAt("holder", settled.Add(-time.Second)))
	cancel()
	waiting.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if got.Fate != client.Saved || len(r.headers) != 1 {
		t.Fatalf("got %+v, and the node read %+v", got, r.headers)
	}
}

// A batch that was live when the disk filled is the first that a window waits for.
func TestFullDiskTakesAHolderThatBeganItsWaitLive(t *testing.T) {
	t.Parallel()
	for _, through := range []string{"sender", "probe"} {
		t.Run(through, func(t *testing.T) {
			t.Parallel()
			r, at := record(t), time.Now().Add(-wire.LiveFor/2)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var filled sync.Once
			save := r.ingest
			r.ingest = func(batch []byte, done func(wire.Reply)) {
				take := save
				filled.Do(func() {
					r.setRoom(flowlog.Room{Holders: 1 << 20, Settled: hop.At(at.Add(time.Second))})
					take = func(_ []byte, done func(wire.Reply)) {
						done(wire.Reply{Err: api.Errorf(api.CodeOverloaded, "the disk is full")})
					}
				})
				take(batch, done)
			}
			r.setRoom(flowlog.Room{Live: 200, Backlog: 200})
			var err error
			if through == "sender" {
				sender := r.client.NewSender("holder")
				defer sender.Close()
				err = sender.Send(ctx, batchAt("holder", at)).Err
			} else {
				probe, _ := r.client.NewProbe(client.ProbeConfig{Source: "holder", BatchFlows: 1})
				err = errors.Join(probe.Add(ctx, flowAt(at)), probe.Close(ctx))
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestFullDiskTakesAHolderWhoseSenderAlsoHasLaterBatches(t *testing.T) {
	t.Parallel()
	r, settled := record(t), time.Now().Add(-time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer cancel()
	sender := r.client.NewSender("probe")
	defer sender.Close()
	held := make(chan client.Outcome, 1)
	waiting.Go(func() { held <- sender.Send(ctx, batchAt("probe", settled.Add(-time.Second))) })
	r.await(t, "the first is in the queue", r.withheld)
	sender.Offer(ctx, batchAt("probe", settled.Add(time.Second)))
	r.setRoom(flowlog.Room{Holders: 1 << 20, Settled: hop.At(settled)})
	if got := <-held; got.Fate != client.Saved {
		t.Fatalf("got %+v", got)
	}
}

func TestNoBatchIsLeftWaitingHoweverRoomComesAndGoes(t *testing.T) {
	t.Parallel()
	const probes, batches = 20, 40
	r := record(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var sending, changing sync.WaitGroup
	changing.Go(func() {
		for wait.For(ctx, rand.N(30*time.Millisecond)) {
			live := rand.N(3) * 20_000
			r.setRoom(flowlog.Room{Live: live, Backlog: rand.N(2) * live})
		}
	})
	for n := range probes {
		sending.Go(func() {
			probe, _ := r.client.NewProbe(client.ProbeConfig{Source: fmt.Sprint(n), BatchFlows: 1, BatchDelay: 10 * time.Millisecond, InFlight: 1 + n})
			for range batches {
				probe.Lost(rand.N[uint64](2))
				_ = probe.Add(ctx, flowAt(time.Now().Add(-rand.N(2*wire.LiveFor))))
				time.Sleep(rand.N(10 * time.Millisecond))
			}
			if err := probe.Close(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	sending.Wait()
	cancel()
	changing.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.headers) < probes*batches {
		t.Errorf("the node has %d batches", len(r.headers))
	}
}

// On a node or a fleet that is short of CPU, a batch comes long after its credit.
func TestCreditThatIsSlowToComeBackDoesNotOverdrawTheRoom(t *testing.T) {
	const size, lag, drained = 12 << 10, 50, 200 << 10 // The last two are in rounds, and for each.
	n := &node{room: flowlog.FullRoom}
	n.ingest = func(batch []byte, done func(wire.Reply)) {
		n.room.Live -= len(batch)
		done(wire.Reply{Status: api.Saved})
	}
	s, streams, now := &Server{node: n, pace: pace{beat: flowlog.Beat}, gates: map[int]*gate{}}, make([]*stream, 20_000), time.Now()
	ask := func(st *stream) {
		s.takeAsk(st, wire.Ask{Bytes: size, Total: wire.Credits{wire.Live: st.account.spent[wire.Live] + 1}}, now)
	}
	for i := range streams {
		streams[i] = &stream{server: s, conn: discard{}, account: &account{bytes: size}, working: true}
		ask(streams[i])
	}
	frame, due, least, taken := make([]byte, 1+size), make([]int, len(streams)), 0, 0
	for round := 1; round <= 10*lag; round++ {
		now, n.room.Live = now.Add(flowlog.Beat), min(n.room.Live+drained, flowlog.FullRoom.Live)
		for i, st := range streams {
			if due[i] == round {
				s.takeMessage(st, frame, now)
				ask(st)
				taken += size
			} else if due[i] < round && st.account.granted != st.account.spent {
				due[i] = round + lag
			}
		}
		if s.giveCredit(now); round%50 == 0 {
			s.review(now)
		}
		least = min(least, n.room.Live)
	}
	if t.Logf("overdrawn by %d MiB; took %d MiB", -least>>20, taken>>20); -least > flowlog.FullRoom.Live || taken < 9*lag*drained {
		t.Fail()
	}
}

// A batch that was live when its credit was asked for goes as a backlog, and the ask stays.
func TestAStreamHoldsNoWindowBehindItsBacklogWhileOnlyThoseHaveRoom(t *testing.T) {
	t.Parallel()
	r := &recorder{node: node{room: flowlog.Room{Backlog: flowlog.FullRoom.Backlog}}}
	r.ingest = func(_ []byte, done func(wire.Reply)) { done(wire.Reply{Status: api.Saved}) }
	conn, sent := serve(t, &r.node, false, wire.CreditProtocol)(), time.Now().Add(-time.Minute)
	_ = conn.SetDeadline(time.Now().Add(2 * time.Minute))
	awaitCredit := func(kind wire.Kind) {
		for total := uint64(0); total == 0; {
			total = readNotice(t, conn).Total[kind]
		}
	}
	_, _ = conn.Write(wire.Ask{Total: wire.Credits{wire.Live: 1, wire.Backlog: 1}, Earliest: sent.Add(-time.Hour).UnixNano()}.AppendFrame(nil))
	awaitCredit(wire.Backlog)
	_, _ = conn.Write(wire.AppendBatchFrame(nil, wire.Backlog, batchAt("probe", sent)))
	r.await(t, "it holds only the windows from its batch on", func() bool { return r.waiting.Earliest == hop.At(sent) })
	awaitCredit(wire.Live)
}
