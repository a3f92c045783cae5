package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/impair"
)

// A new region is given only the leases that its peer has in memory.
func TestHistoryOfANewRegionNamesItsPeersServicesOrWarns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west")
	east, west, s := all[0], all[1], newRegionScene(all)
	const end = 3000
	s.calls(1, east, "web", east.host("cart"), 0, end, false)
	for _, second := range []int{end, end + 10} { // By the second, east has archived what the first let it.
		s.send(second, east)
		east.finalEdges(during(s.start, s.at(second)))
	}
	join(all, 0)
	s.calls(1, west, "kiosk", east.host("cart"), 0, end+60, false)
	s.send(end+60, east)
	s.seq = 0
	s.send(end+60, west)
	for _, r := range all {
		a := r.finalEdges("callee=cart&" + during(s.at(end), s.at(end+60)))
		wantRows(t, "the newest calls", edgeRows(a), "kiosk@west>cart@east 60")
		a = r.finalEdges("callee=cart&region=west&" + during(s.start, s.at(60)))
		if named := slices.Contains(edgeRows(a), "kiosk@west>cart@east 60"); named != (warningOf(a.Coverage, api.WarnRegionAdded) == "") {
			t.Errorf("%s has %v and %v", r.name, edgeRows(a), a.Warnings)
		}
	}
}

func TestTwoClustersAreNeverTakenForOneRegion(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	all := startRegions(t, "east", "west", "west")
	east, west, twin := all[0], all[1], all[2]
	toTwin := must(impair.NewProxy("127.0.0.1:0", twin.Addr(0), 0))
	t.Cleanup(toTwin.Close)
	add := []string{"regions", "add", "west", "--at", west.Addr(0) + "," + toTwin.Addr(), "--to", east.Addr(0)}
	eventually(t, func() error { // Either node may not be ready yet.
		if out, err := exec.CommandContext(t.Context(), program(), add...).CombinedOutput(); err == nil || !strings.Contains(string(out), "are two clusters") {
			return fmt.Errorf("the command says: %s", out)
		}
		return nil
	})

	toTwin.Cut(true)
	run(t, add...)
	for _, answers := range []bool{true, false} {
		toTwin.Cut(!answers)
		eventually(t, func() error {
			a := ok[api.EdgesAnswer](east.cluster, "/v1/edges", nil)
			if a.Partial != answers || strings.Contains(warningOf(a.Coverage, api.WarnPartial), "are two clusters") != answers {
				return fmt.Errorf("with the twin answering %v, the warnings are %v", answers, a.Warnings)
			}
			return nil
		})
	}
}

func TestAnAddressOfAnotherAuthorityIsRefusedAmongGoodOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var at, dirs []string
	var to [][]string
	for i, name := range []string{"east", "west"} {
		dir := filepath.Join(t.TempDir(), name)
		run(t, "credentials", dir, "127.0.0.1")
		run(t, "credentials", "add-token", dir, "regions", "peer")
		c := planCluster(t, map[string]string{"credentials": filepath.Join(dir, "hosts", "127.0.0.1"), "region": name, "region-ranges": fmt.Sprintf("10.%d.0.0/16", i)})
		c.startWith(dir)
		at, dirs = append(at, c.Addr(0)), append(dirs, dir)
		to = append(to, []string{"--to", c.Addr(0), "--ca", filepath.Join(dir, "ca.pem"), "--token", "@" + filepath.Join(dir, "admin.token")})
	}
	add := func(at ...string) []string {
		return append([]string{"regions", "add", "west", "--at", strings.Join(at, ","), "--region-ca", filepath.Join(dirs[1], "ca.pem"), "--region-token", "@" + filepath.Join(dirs[1], "tokens", "regions", "peer.token")}, to[0]...)
	}
	eventually(t, func() error { return exec.CommandContext(t.Context(), program(), add(at[1])...).Run() })
	refused(t, "unknown authority", add(at...)...)
}
