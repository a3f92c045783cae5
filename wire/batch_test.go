package wire

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

var east = ScopeFrom(api.Scope{Network: "east", Local: []netip.Prefix{
	netip.MustParsePrefix("2001:db8::/32"), netip.MustParsePrefix("::ffff:10.244.0.0/112"),
}})

// randomFlows mixes the shapes that pick different column forms.
func randomFlows(r *rand.Rand, n int) []Flow {
	span, addresses, v6 := int64(1)<<r.IntN(60), uint32(1)<<r.IntN(32), r.IntN(3)
	address := func() Addr {
		if word := r.Uint32N(addresses) * 2654435761; r.IntN(2) >= v6 {
			return Addr4(word)
		}
		return Addr{0x20010db8, r.Uint32N(addresses), r.Uint32(), r.Uint32()}
	}
	failures, uncounted := []int{0, 1, 10}[r.IntN(3)], []int{0, 3, 10}[r.IntN(3)]
	flows := make([]Flow, n)
	for i := range flows {
		witness := r.IntN(10) < uncounted
		flows[i] = Flow{
			1e18 + r.Int64N(span), address(), address(), uint16(r.Uint32()), uint16(r.Uint32N(addresses) * 443),
			r.IntN(10) < failures, witness, r.IntN(20) < uncounted, witness && r.IntN(3) == 0,
		}
	}
	return flows
}

func TestBatchesKeepEveryFieldOfEveryFlow(t *testing.T) {
	var e Encoder
	var c Columns
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		flows := randomFlows(r, r.IntN(1<<r.IntN(12)))
		h := Header{"probe", "run", seed + 1, 7, 8, seed%2 == 0, seed%4 == 1, 9, int64(seed % 3), "no rule"[:seed%5], ""}
		if seed%7 < 3 && len(flows) > 0 {
			h.Scope = east
		}
		b, err := Parse(slices.Clip(e.Append(nil, h, flows)))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if refusal := c.Check(&b); refusal != nil {
			t.Fatalf("seed %d: %v", seed, refusal)
		}
		slices.SortStableFunc(flows, func(a, b Flow) int { return cmp.Compare(a.Time, b.Time) })
		if b.Header() != h || !slices.Equal(b.AppendFlows(nil), flows) {
			t.Fatalf("seed %d: the batch came back changed", seed)
		}
	}
}

func TestABatchOfVersion1IsARetryOfItsFormInVersion2(t *testing.T) {
	old, _ := hex.DecodeString("010001000100010000000000000000000000000000000000000000000000000000007072020000000500000000000000090000000000000003002000000000000000ffff030201080000000000ffff03000203003807005000")
	before, err := Parse(old)
	flows := []Flow{{Time: 5, Src: Addr4(1), Dst: Addr4(2), DstPort: 80}, {Time: 9, Src: Addr4(3), Dst: Addr4(2), SrcPort: 7}}
	if err != nil || !slices.Equal(before.AppendFlows(nil), flows) {
		t.Fatalf("got %+v, %v", before, err)
	}
	checksum := func(h Header) uint32 {
		b, _ := Parse(new(Encoder).Append(nil, h, flows))
		return b.Checksum()
	}
	if checksum(Header{Source: "p", Run: "r", Seq: 1, WatchingSince: 3, Blind: "no rule"}) != before.Checksum() {
		t.Error("the same flows have another checksum")
	}
	if checksum(Header{Scope: east}) == before.Checksum() {
		t.Error("flows of another network have the same checksum")
	}
	flows[1].Failed = true
	if checksum(Header{}) == before.Checksum() {
		t.Error("failed flows have the same checksum")
	}
}

func TestBatchesKeepEveryFieldOfEveryRequest(t *testing.T) {
	requests := []Request{
		{Time: 9, Src: Addr4(1), Dst: Addr4(2), SrcPort: 3, DstPort: 4, Backend: Addr{5, 6, 7, 8}, BackendPort: 9, Status: 503, Upstream: 1 << 31, Duration: 3600e9, Precision: 60e9},
		{Time: 10, Src: Addr4(1), Dst: Addr4(2), Backend: Addr4(3), Interrupted: true, Stalled: true, SilentSeconds: 1 << 20},
		{Time: 5, Src: Addr4(3), Dst: Addr4(2), DstPort: 80, Precision: 1e6, Sidecar: true},
	}
	b, err := Parse(new(Encoder).AppendLog(nil, Header{Source: "p", Run: "r", Seq: 1, Scope: east}, requests))
	if got := b.AppendRequests(nil); err != nil || !slices.Equal(got, []Request{requests[2], requests[0], requests[1]}) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if refusal := new(Columns).Check(&b); refusal != nil || b.Uncounted != len(requests) || len(b.AppendFlows(nil)) > 0 {
		t.Errorf("got the refusal %v, and %d uncounted records", refusal, b.Uncounted)
	}
	for _, r := range requests {
		if again := RequestFrom(r.API()); again != r || r.API().Check() != nil {
			t.Errorf("%+v came back from JSON's form as %+v", r, again)
		}
	}
	for _, bad := range []Request{{Duration: -1}, {Precision: -1}, {Duration: 1 << 62}, {Status: 1 << 13}} {
		if b, err := Parse(new(Encoder).AppendLog(nil, Header{Source: "p", Run: "r", Seq: 1}, append(requests, bad))); err != nil || new(Columns).Check(&b) == nil {
			t.Errorf("%+v is not refused: %v", bad, err)
		}
	}
}

func TestMarksMustFitEachOtherAndTheHeader(t *testing.T) {
	h := Header{Source: "p", Run: "r", Seq: 1}
	miscounted := new(Encoder).Append(nil, h, []Flow{{Time: 5, Witness: true}})
	miscounted[namesAt+len("pr")] = 0
	for name, data := range map[string][]byte{
		"a witness that the header leaves out": miscounted,
		"a translated flow":                    new(Encoder).Append(nil, h, []Flow{{Time: 5, Translated: true}}),
	} {
		if b, err := Parse(data); err != nil || new(Columns).Check(&b) == nil {
			t.Errorf("%s was not refused by its check: %v", name, err)
		}
	}
}

func TestScopesKeepTheirRanges(t *testing.T) {
	got, err := east.API()
	if err != nil || fmt.Sprint(got) != "{east [10.244.0.0/16 2001:db8::/32]}" {
		t.Fatalf("got %v, %v", got, err)
	}
	if _, err := east[:len(east)-1].API(); err == nil {
		t.Error("a scope that is cut short was read")
	}
}

func TestRestampingLeavesTheContentAlone(t *testing.T) {
	data := new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1}, []Flow{{Time: 5}})
	before, _ := Parse(slices.Clone(data))
	Restamp(data, 3, 4)
	after, _ := Parse(data)
	if after.CompleteBefore != 3 || after.Clock != 4 || after.Checksum() != before.Checksum() {
		t.Fatalf("got %+v", after)
	}
}

func TestRepliesSurviveTheStream(t *testing.T) {
	for _, want := range []Reply{{Status: api.Late, Forwarded: true, ClosedBefore: 1e18}, {Err: api.Errorf(api.CodeOverloaded, "the disk is full")}} {
		if got, err := ParseReply(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

// The flow log trusts the header's count and times of any batch that passes Check.
func FuzzCheckedBatchesMatchTheirHeaders(f *testing.F) {
	for seed := range uint64(8) {
		flows := randomFlows(rand.New(rand.NewPCG(seed, 0)), int(seed*seed))
		f.Add(new(Encoder).Append(nil, Header{Source: "p", Run: "r", Seq: 1, Scope: east}, flows))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseReply(data)
		b, err := Parse(data)
		if err != nil || new(Columns).Check(&b) != nil {
			return
		}
		flows := b.AppendFlows(nil)
		outside := func(f Flow) bool { return f.Time < b.Earliest || f.Time > b.Latest }
		if len(flows) != b.Flows || slices.ContainsFunc(flows, outside) {
			t.Fatalf("header %+v does not describe %v", b, flows)
		}
	})
}

func FuzzStreamMessages(f *testing.F) {
	f.Add(Ask{Slot: 7, Total: Credits{1, 2, 3}, Bytes: 3000, Earliest: 1 << 60}.AppendFrame(nil)[FrameHeaderBytes:])
	f.Add((&Notice{Total: Credits{1, 2, 3}, Quiet: MaxQuiet, Batch: 9, Reply: Reply{Status: "saved"}}).AppendFrame(nil)[FrameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := ParseMessage(data); err == nil && m.IsAsk {
			if again, err := ParseMessage(m.Ask.AppendFrame(nil)[FrameHeaderBytes:]); err != nil || again.Ask != m.Ask {
				t.Fatalf("%+v became %+v", m, again)
			}
		}
		if n, err := ParseNotice(data); err == nil {
			again, err := ParseNotice(n.AppendFrame(nil)[FrameHeaderBytes:])
			if err != nil || again.Total != n.Total || again.Quiet != n.Quiet || again.Batch != n.Batch || again.Reply.Status != n.Reply.Status {
				t.Fatalf("%+v became %+v", n, again)
			}
		}
	})
}

func TestTranslatedWitnessOfRelease051HasNotFailed(t *testing.T) {
	sent := Flow{Time: 5, Witness: true, Translated: true, Failed: true}
	if sent.marks() != MarkTranslated|MarkFailed {
		t.Fatalf("it has the marks %b", sent.marks())
	}
	for marks, failed := range map[uint32]bool{sent.marks(): true, sent.marks() | MarkWitness: false} {
		if got := (Flow{Time: 5}).withMarks(marks); got != (Flow{Time: 5, Witness: true, Translated: true, Failed: failed}) {
			t.Errorf("the marks %b give %+v", marks, got)
		}
	}
}
