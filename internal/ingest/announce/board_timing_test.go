package announce

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// BenchmarkTellingANewcomer times what each probe costs a new board: all others' announcements.
func BenchmarkTellingANewcomer(b *testing.B) {
	const probes, each = 100, 100
	board, now := NewBoard(1), time.Now()
	for i := range byte(probes) {
		r := api.AnnounceRequest{Source: fmt.Sprint("probe-east-worker-", i), Version: 1}
		for j := range byte(each) {
			r.Announcements = append(r.Announcements, api.Announcement{Range: api.Range(netip.AddrFrom4([4]byte{10, 0, i, j})), Since: now})
		}
		if _, refusal := board.Exchange(r, now); refusal != nil {
			b.Fatal(refusal)
		}
	}
	var text []byte
	for b.Loop() {
		answer, _ := board.Exchange(api.AnnounceRequest{Source: "new"}, now)
		text, _ = json.Marshal(answer)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*probes*each), "ns/announcement")
	b.ReportMetric(float64(len(text))/(probes*each), "B/announcement")
}
