package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// file saves text, in which T stands for the morning's date and hour.
func (s *site) file(text string) string {
	path := filepath.Join(s.t.TempDir(), "records")
	if err := os.WriteFile(path, []byte(strings.ReplaceAll(text, "T:", morning.Format("2006-01-02T15:"))), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// mustSay runs a command against the cluster, and checks that it prints each text.
func (s *site) mustSay(args []string, texts ...string) {
	s.t.Helper()
	out, err := s.run(append(args, "--to", s.Addrs()[0])...)
	if err != nil || slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(out, text) }) {
		s.t.Fatalf("%s: %v; want %q in:\n%s", args[0], err, texts, out)
	}
}

func edgeLines(a api.EdgesAnswer) (lines []string) {
	for _, e := range a.Edges {
		lines = append(lines, fmt.Sprint(e.Caller, " -> ", e.Callee, " ", e.Flows, " ", e.Failed))
	}
	slices.Sort(lines)
	return lines
}

func TestImportCarriesFailuresRangesNetworksAndRivals(t *testing.T) {
	t.Parallel()
	s := planSite(t, 3).up()
	files := []string{"--local", "10.244.0.0/16", s.file(`kind,time,end,address,workload,service,until_released,source,network
acquire,T:00:00Z,,10.244.0.7,u1,cart,true,kube-east,east
acquire,T:00:01Z,,10.244.0.7,u2,ads,true,kube-west,west
acquire,T:00:00Z,,203.0.113.0/24,pay,pay
acquire,T:00:00Z,,10.0.0.9,db-1,db,true,kube-east
acquire,T:00:10Z,T:00:20Z,10.0.0.9,rival-1,rival,,kube-west
`), s.file(`time,src,dst,failed,network
T:00:05Z,10.244.0.7:1,203.0.113.9:443,true,east
T:00:05Z,10.244.0.7:1,203.0.113.9:443,,west
T:00:06Z,10.244.0.7:2,203.0.113.9:443,,east
T:00:15Z,10.244.0.7:3,10.0.0.9:5432,,east
T:00:25Z,10.244.0.7:3,10.0.0.9:5432,,east
`)}
	s.mustSay(append([]string{"import", "--timeout", "30s"}, files...), "Imported 5 flows and 5 lease events")
	s.mustSay(append([]string{"recompute", "--wait", "1m"}, files...), "with 5 flows. Rows that differ: 0")
	want := []string{"ads -> pay 1 0", "cart -> (unattributed) 1 0", "cart -> db 1 0", "cart -> pay 2 1"}
	if got := edgeLines(s.edges(morning, minutes(0.5))); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	s.mustSay(append([]string{"import", "--timeout", "30s"}, files...), "5 of the flows were there already")
}

func TestRecomputeListsOutagesAndComparesTheFinalOnes(t *testing.T) {
	t.Parallel()
	s := planSite(t, 3).up()
	flows := func(fromSecond int) string {
		text := "time,src,dst,failed\n"
		for second := fromSecond; second < 150; second++ {
			text += fmt.Sprintf("T:%02d:%02dZ,10.0.0.1:%d,10.0.0.9:5432,%v\n", second/60, second%60, 1+second, second/20 == 2)
		}
		return s.file(text)
	}
	leases := s.file("kind,time,address,workload,service\nacquire,T:00:00Z,10.0.0.1,w,web\nacquire,T:00:00Z,10.0.0.9,d,db\n")
	for flag, want := range map[string]string{"--windows=false": "20 of 20 flows failed", "--json": `"victims":[{"caller":"web"`} {
		if out, err := s.run("recompute", flag, leases, flows(0)); err != nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v\n%s", flag, err, out)
		}
	}
	s.mustSay([]string{"import", "--timeout", "30s", leases, flows(0)}, "Imported 150 flows")
	s.mustSay([]string{"recompute", "--wait", "1m", leases, flows(0)}, "Final outages compared: 1. Lines that differ: 0.")
	s.mustSay([]string{"recompute", leases, flows(50)}, "Outages were not compared, since the cluster has judged earlier flows")
}

func TestOfTheNextFileOnlyFlowsInClosedWindowsAreLate(t *testing.T) {
	t.Parallel()
	s := planSite(t, 3).up()
	capture := func(seconds ...int) []string {
		var b strings.Builder
		for _, second := range seconds {
			fmt.Fprintf(&b, `{"flow":{"time":"T:00:%dZ","IP":{"source":"10.0.0.1","destination":"10.0.0.2"},"source":{"pod_name":"web"},`+
				`"destination":{"pod_name":"db"},"l4":{"TCP":{"source_port":400%[1]d,"destination_port":5432,"flags":{"SYN":true}}}}}`+"\n", second)
		}
		return []string{"import", "--hubble-leases", s.file(b.String())}
	}
	s.mustSay(capture(14), "Imported 1 flows")
	s.untilFinal(morning.Add(20 * time.Second))
	for range 2 {
		s.mustSay(capture(15, 35, 55), "Imported 2 flows", "LATE: 1 more flows")
	}
	s.untilFinal(minutes(1))
	a := s.edges(morning.Add(10*time.Second), minutes(1))
	if got := edgeLines(a); !slices.Equal(got, []string{"web -> db 3 0"}) {
		t.Errorf("got %q", got)
	}
	for _, w := range a.Warnings {
		if w.Code == "flows_lost" || w.Code == "not_observed" {
			t.Errorf("the files cover the range, but: %v", w)
		}
	}
}

func TestImportUnderAnAgentsNameLeavesItsProgressAlone(t *testing.T) {
	t.Parallel()
	s := planSite(t, 3).up()
	s.leases(minutes(1))
	s.mustSay([]string{"import", s.file(`kind,time,address,workload,service,source
acquire,T:05:00Z,10.0.0.1,web-1,web,scheduler
acquire,T:05:00Z,10.0.0.2,db-1,db,elsewhere
`)}, "2 lease events")
	var sources []api.Source
	s.until("the import's sources to be listed as ended", func() bool {
		sources = must(s.client.Sources(t.Context(), api.LeaseSource, "", client.All)).Sources
		sources = slices.DeleteFunc(sources, func(source api.Source) bool { return source.State == api.SourceEnded && source.Name != "scheduler" })
		return len(sources) == 1
	})
	if got := sources[0]; got.State != api.SourceActive || !got.Progress.Equal(minutes(1)) {
		t.Fatalf("got %+v", got)
	}
}
