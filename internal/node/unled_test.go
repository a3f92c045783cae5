package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

func TestIngestIsSaidToRefuseWhileMostDisksHang(t *testing.T) {
	for _, hung := range []int{0, 1, 3, 4} {
		j := newJobs(t, uint64(hung))
		j.play(0)
		j.Run(10 * time.Second)
		for _, m := range j.members[:hung] {
			m.HangDisk(40 * time.Second)
		}
		for _, want := range []bool{hung > 1, false} {
			for i := range 30 {
				beat := api.FlowRequest{Source: fmt.Sprint("probe-", i), Run: "1", CompleteBefore: j.Now()}
				j.members[3].node.Ingest(new(wire.Encoder).AppendRequest(nil, &beat), func(wire.Reply) {})
				j.Run(time.Second)
			}
			for _, m := range j.members {
				health := m.node.Host().Health()
				named := slices.ContainsFunc(health, func(p string) bool { return strings.Contains(p, "can't save writes") })
				if warns := j.warns(m, api.WarnIngestRefusing); warns != want || named != want {
					t.Errorf("with %d hung disks, %s warns: %v, and its problems are %q", hung, m.Addr, warns, health)
				}
			}
		}
	}
}
