package wire

import (
	"encoding/hex"
	"slices"
	"testing"
)

// Release 0.6.0 wrote it.
const requestsOf060 = "034001000100010000000000000000000000000000000000000000000000000000007072020000000500000000000000090000000000000003002000000000000000ffff0300010000000000ffff030002000000000000000000ffff03000300000bc8010070290000030007000000000000"

func TestRequestsInVersion3AreThoseOf060(t *testing.T) {
	header, requests := Header{Source: "p", Run: "r", Seq: 1}, []Request{
		{Time: 5, Src: Addr4(1), Dst: Addr4(2), Backend: Addr4(3), Status: 200, Duration: 7, Interrupted: true},
		{Time: 7, Src: Addr4(1), Dst: Addr4(2), Backend: Addr4(3), Stalled: true},
		{Time: 9, Src: Addr4(1), Dst: Addr4(2), Backend: Addr4(3), Status: 502, Sidecar: true, SilentSeconds: 4},
	}
	earlier := InVersion3(slices.Clone(requests))
	if got := hex.EncodeToString(new(Encoder).AppendLog(nil, header, earlier)); got != requestsOf060 {
		t.Errorf("got %s", got)
	}
	if hidden := []Request{{Dst: Addr4(2)}}; !hidden[0].needsVersion4() || InVersion3(hidden)[0].Src.Netip().String() != "127.0.0.1" {
		t.Errorf("a hidden client becomes %+v", hidden)
	}
	var c Columns
	for _, want := range [][]Request{requests, earlier} {
		data := new(Encoder).AppendLog(nil, header, want)
		SetClockSlow(data)
		b, err := Parse(data)
		if err != nil || c.Check(&b) != nil || b.Version4 != (len(want) == len(requests)) || !slices.Equal(c.AppendRequests(nil), want) {
			t.Errorf("%+v come back as %+v in version %d: %v", want, b.AppendRequests(nil), data[0], err)
		}
	}
}
