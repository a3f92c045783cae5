package httpapi

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestLargeBodiesThatStallKeepNoUsualOneOut(t *testing.T) {
	f, padding := newFixture(t, nil), strings.Repeat(" ", 300_000)
	for seed := range uint64(3) {
		r := rand.New(rand.NewPCG(seed, 0))
		var stalled []*body
		for _, m := range []*room{f.server.flowRoom, f.server.leaseRoom} {
			for i := range 50 {
				b := &body{room: m}
				// Each takes an even part of the largest, so that together they leave nothing.
				if !b.grow(maxBodyBytes>>r.IntN(int(seed)*3/2+1)+freeBytes) && i == 0 {
					t.Fatal("an empty room refuses a large body")
				}
				b.data, stalled = nil, append(stalled, b)
			}
		}
		f.want(200, "saved", "POST /v1/flows", `{"source":"probe"}`+padding)
		f.want(200, "too_late", "POST /v1/leases", gzipped(`{"source":"scheduler"}`+padding[:100_000]), "Content-Encoding", "gzip")
		for _, b := range stalled {
			b.release()
		}
	}
	f.wantRoomEmpty()
}
