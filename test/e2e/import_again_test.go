package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestALongerCaptureRenewsItsLeases(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	run(t, "sources", "declare", "hold", "--kind", "leases", "--to", s.Addr(0))
	var captures []string
	for minute := 1; minute <= 3; minute++ {
		captures = append(captures, fmt.Sprintf(`{"flow":{"time":"@%d","IP":{"source":"10.0.0.7","destination":"10.0.0.9"},"source":{"namespace":"shop","pod_name":"cart-0"},`+
			`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", minute, 40000+minute))
		run(t, append(s.args(captures), "--hubble-leases", "--unfiltered")...)
	}
	run(t, "sources", "retire", "hold", "--kind", "leases", "--to", s.Addr(0))
	s.want(1, 3, "[shop/cart:3] []")
}

func TestARangeIsRenewedThoughNarrowerLeasesBeginIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database+"@0,@10,10.0.0.0/24,office,office\n@0,,10.0.0.0/30,lab,lab\n@0,,10.0.0.4,gate,gate\n", callsAt(1))
	s.load(leaseTable+"@10,@20,10.0.0.0/24,office,office\n", callsAt(10, 19))
	s.want(1, 19, "[office:3] []")
}

func TestARowWhoseSettledEndIsMovedLaterIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+"@0,@10,10.0.0.7,cart-1,cart\n@15,,10.0.0.9,db-1,db\n", callsAt(1, 15))
	s.want(1, 1, "[cart:1] []")
	s.wantFailure("if the row is a renewal, start it then", leaseTable+"@0,@30,10.0.0.7,cart-1,cart\n", callsAt(20))
	if a := ok[api.EdgesAnswer](s.cluster, "/v1/edges?from="+stamp(s.at(20))+"&to="+stamp(s.at(21)), nil); a.Flows > 0 {
		t.Errorf("its flows were sent: %+v", a.Edges)
	}
}

func TestACaptureEndsNoLeaseThatAnotherCarriesOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	run(t, "sources", "declare", "hold", "--kind", "leases", "--to", s.Addr(0))
	// The second lies inside the first, and the third begins and ends earlier.
	for node, minutes := range [][]int{{2, 5, 9}, {6, 7}, {1, 3}} {
		var capture string
		for _, minute := range minutes {
			capture += fmt.Sprintf(`{"flow":{"time":"@%d","IP":{"source":"10.0.0.7","destination":"10.0.1.%d"},"source":{"namespace":"shop","pod_name":"cart-0"},`+
				`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", minute, node+1, 40000+minute)
		}
		run(t, append(s.args([]string{capture}), "--hubble-leases", "--unfiltered", "--distinct")...)
	}
	run(t, "sources", "retire", "hold", "--kind", "leases", "--to", s.Addr(0))
	s.want(1, 9, "[shop/cart:7] []")
}

func TestAnAbandonedImportsWindowsBecomeFinalWithANotice(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	ok[api.Done](s.cluster, api.ImportsPath, api.ImportRequest{Source: "import-killed", Feed: "web-1", HoldAt: s.at(5), Imports: []api.Import{
		{Name: "a", Digest: "a", Feed: "web-1", File: "access.csv", Flows: 7, From: s.at(5), First: s.at(5), Last: s.at(6), To: s.at(6)},
	}})
	s.load(leaseTable+database+"@0,,10.0.0.7,cart-1,cart\n", callsAt(1, 10))
	s.want(1, 4, "[cart:1] []")
	if out := run(t, "imports", "--to", s.Addr(0)); !regexp.MustCompile(`web-1 +open .*access.csv +import-killed`).MatchString(out) {
		t.Errorf("the list is:\n%s", out)
	}
	if status := ok[api.Status](s.cluster, "/v1/status", nil); status.FinalBefore.After(s.at(5)) || !strings.Contains(fmt.Sprint(status.HoldingBack), "import-killed") {
		t.Errorf("the status is %+v", status)
	}
	run(t, "imports", "abandon", "import-killed", "--to", s.Addr(0))
	s.want(5, 6, "[] [flows_lost:true]")
	s.want(7, 10, "[cart:1] []")
}

func TestRotatedCapturesKeepTheirOwnersIfEachSaysThatMoreFollows(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	var captures []string
	for n := range 3 {
		var capture string
		for second := 25 * n; second < 25*(n+1); second++ {
			syn := fmt.Sprintf(`{"flow":{"time":%q,"IP":{"source":"10.0.0.7","destination":"10.0.0.9"},"source":{"namespace":"shop","pod_name":"cart-0"},`+
				`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", stamp(s.start.Add(time.Duration(second)*time.Second)), 40000+second)
			capture += syn + strings.Replace(syn, "SYN", "ACK", 1)
		}
		captures = append(captures, capture)
		run(t, append(s.args(captures), "--hubble-leases", "--unfiltered", fmt.Sprint("--more=", n < 2))...)
		s.edges(s.start, s.start.Add(time.Duration(20*(n+1))*time.Second), final)
	}
	s.want(0, 1, "[shop/cart:70] []")
}

func TestAnImportThatWasPlannedForAnotherClusterIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	c := must(client.New(client.Config{Nodes: []string{s.Addr(0)}}))
	defer c.Close()
	r := api.ImportRequest{Source: "import-a", Feed: "web-1", HoldAt: s.at(5), Finish: true, ClusterID: "0123456789abcdef"}
	if err := c.Post(t.Context(), api.ImportsPath, r, nil); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("got %v", err)
	}
	r.ClusterID = must(c.Routing(t.Context())).ClusterID
	ok[api.Done](s.cluster, api.ImportsPath, r)
}

func TestFlowsThatWereHeldBackAndAreGivenUpAreMarkedLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	log := "exporter,time,src,dst\nfw,@1,10.0.0.7:1,10.0.0.9:80\nfw,@5,10.0.0.7:2,10.0.0.9:80\n"
	out := run(t, append(s.args([]string{leaseTable + database + "@0,,10.0.0.7,cart-1,cart\n", log}), "--more")...)
	source := regexp.MustCompile(`import-command-\w+`).FindString(out)
	s.wantFailure("abandon "+source, callsAt(10))
	run(t, append(s.args([]string{callsAt(10)}), "--feed", "other")...)
	s.want(1, 1, "[cart:1] []")
	if list := run(t, "imports", "--to", s.Addr(0)); !regexp.MustCompile(`held .*` + source).MatchString(list) {
		t.Errorf("the list is:\n%s", list)
	}
	if status := ok[api.Status](s.cluster, "/v1/status", nil); status.FinalBefore.After(s.at(5)) {
		t.Errorf("windows are final before %v", status.FinalBefore)
	}
	run(t, "imports", "abandon", source, "--to", s.Addr(0))
	s.want(5, 5, "[] [flows_lost:true]")
}

func TestAnImportOfFutureFlowsDoesNotBegin(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	c := must(client.New(client.Config{Nodes: []string{s.Addr(0)}}))
	defer c.Close()
	future := time.Now().AddDate(1, 0, 0)
	r := api.ImportRequest{Source: "import-a", Feed: "web-1", HoldAt: s.at(5), Imports: []api.Import{{Name: "a", Digest: "a", Feed: "web-1", Flows: 2, From: s.at(5), First: s.at(5), Last: future, To: future}}}
	if err := c.Post(t.Context(), api.ImportsPath, r, nil); api.CodeOf(err) != api.CodeFutureTime {
		t.Errorf("an import of next year's flows got %v", err)
	}
}
