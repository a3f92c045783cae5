package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

// A series imports files in turn. In their text, @N stands for N minutes after its start.
type series struct {
	*cluster
	start time.Time
}

const (
	leaseTable = "start,end,address,workload,service\n"
	database   = "@0,,10.0.0.9,db-1,db\n"
	longAgo    = "1714532400"
)

func startSeries(t *testing.T) series { return series{startCluster(t), hoursAgo(3)} }

func (s series) at(minute int) time.Time { return s.start.Add(time.Duration(minute) * time.Minute) }

func (s series) args(texts []string) []string {
	args := []string{"import", "--to", s.Addr(0)}
	for _, text := range texts {
		for minute := 99; minute >= 0; minute-- {
			text = strings.ReplaceAll(text, fmt.Sprint("@", minute), stamp(s.at(minute)))
		}
		args = append(args, writeFile(s.t, filepath.Join(s.t.TempDir(), "file"), text))
	}
	return args
}

func (s series) load(texts ...string) {
	s.t.Helper()
	if out := run(s.t, s.args(texts)...); strings.Contains(out, "LATE") {
		s.t.Error(out)
	}
}

func (s series) wantFailure(want string, texts ...string) {
	s.t.Helper()
	if out, err := exec.CommandContext(s.t.Context(), program(), s.args(texts)...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
		s.t.Fatalf("got %v, and no %q in:\n%s", err, want, out)
	}
}

func callsAt(minutes ...int) string {
	text := "time,src,dst\n"
	for _, minute := range minutes {
		text += fmt.Sprintf("@%d,10.0.0.7:40000,10.0.0.9:80\n", minute)
	}
	return text
}

// want checks the final callers, and then the codes of the notices, from one minute to the first window of another.
func (s series) want(from, to int, want string) {
	s.t.Helper()
	a := s.edges(s.at(from), s.at(to).Add(10*time.Second), final)
	callers, codes := map[string]int64{}, map[string]bool{}
	for _, e := range a.Edges {
		callers[e.Caller] += e.Flows
	}
	for _, w := range a.Windows {
		for _, n := range w.Notices {
			codes[string(n.Code)] = true
		}
	}
	if got := strings.ReplaceAll(fmt.Sprint(callers, codes), "map", ""); got != want {
		s.t.Errorf("minutes %d to %d have %s, want %s", from, to, got, want)
	}
}

func TestALaterImportTakesOverALeaseThatIsUntilReleased(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database, "start,address,workload,service,until_released\n@0,10.0.0.7,cart-1,cart,true\n", callsAt(1))
	s.load(leaseTable+"@10,,10.0.0.7,search-1,search\n", callsAt(11))
	s.want(1, 11, "[cart:1 search:1] []")
}

func TestALaterImportRenewsATerm(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database+"@0,@10,10.0.0.7,cart-1,cart\n@0,@10,10.0.0.0/24,office,office\n", callsAt(1))
	for range 2 {
		s.load(leaseTable+"@10,@20,10.0.0.7,cart-1,cart\n", callsAt(10, 19))
	}
	s.load(leaseTable+"@20,,10.0.0.7,cart-1,cart\n", callsAt(20, 25))
	s.want(1, 25, "[cart:5] []")
}

func TestARowMayRenewATermBeforeItsEnd(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database+"@0,@10,10.0.0.7,cart-1,cart\n", callsAt(1))
	s.load(leaseTable+"@5,@20,10.0.0.7,cart-1,cart\n", callsAt(10, 19, 20))
	s.want(1, 20, "[(unattributed):1 cart:3] []")
}

func TestATermThatIsUntilReleasedEndsNoRenewalThatCameFirst(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	const table = "start,end,address,workload,service,until_released\n"
	s.load(table + "@10,@20,10.0.0.7,cart-1,cart,true\n")
	s.load(table+"@0,@10,10.0.0.7,cart-1,cart,true\n", callsAt(1, 10, 19))
	s.want(1, 19, "[cart:3] []")
}

func TestATermThatIsImportedAfterItsRenewalEndsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for renewal, want := range map[string]string{"@10": "[cart:3] []", "@5": "[cart:3] []", "@15": "[(unattributed):1 cart:2] []"} {
		t.Run(renewal, func(t *testing.T) {
			t.Parallel()
			s := startSeries(t)
			run(t, "sources", "declare", "hold", "--kind", "leases", "--to", s.Addr(0))
			s.load(leaseTable + database + renewal + ",@20,10.0.0.7,cart-1,cart\n")
			s.load(leaseTable+"@0,@10,10.0.0.7,cart-1,cart\n", callsAt(1, 10, 19))
			run(t, "sources", "retire", "hold", "--kind", "leases", "--to", s.Addr(0))
			s.want(1, 19, want)
		})
	}
}

func TestALaterImportRenewsTheTermOfARange(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	const first = leaseTable + database + "@0,@10,10.0.0.0/24,office,office\n"
	s.load(first, callsAt(1))
	s.load(first+"@10,@20,10.0.0.0/24,office,office\n", callsAt(10, 19, 20))
	s.want(1, 20, "[(unattributed):1 office:3] []")
}

func TestTheEndOfARowSettlesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load(leaseTable+database+"@0,,10.0.0.7,cart-1,cart\n@0,@50,10.0.0.50,job-1,job\n", callsAt(1))
	s.want(1, 1, "[cart:1] []")
	s.load(leaseTable+"@10,,10.0.0.7,search-1,search\n", callsAt(11))
	s.want(1, 11, "[cart:1 search:1] []")
}

func TestAnImportThatIsRefusedTouchesNoSource(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	const leases = leaseTable + database + longAgo + ",,10.0.0.7,cart-1,cart\n"
	s.load(leases, callsAt(1))
	s.want(1, 1, "[cart:1] []")
	names := func() (names []string) {
		for _, source := range ok[api.SourcesAnswer](s.cluster, "/v1/sources", nil).Sources {
			names = append(names, source.Name+" "+string(source.State))
		}
		return names
	}
	before := names()
	// The oldest event is one that the cluster has.
	s.wantFailure("Nothing was imported", leases+"1714532500,,10.0.0.50,job-1,job\n", callsAt(11))
	if after := names(); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the sources were %q, and are %q", before, after)
	}
	s.load(leases, callsAt(11))
	s.want(1, 11, "[cart:2] []")
}

func TestWhatAnImportLacksIsMarkedOnItsWindowsAlone(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	const leases = leaseTable + database + "@0,,10.0.0.7,cart-1,cart\n"
	s.load(leases, callsAt(1))
	s.want(1, 1, "[cart:1] []")
	s.load(leases, `{"source":"p","run":"r","seq":1,"lost":5,"blind":"no conntrack","flows":[{"time":"@10","src":"10.0.0.7:1","dst":"10.0.0.9:80"}]}`)
	s.wantFailure("REFUSED: 1 flows", callsAt(20, 21)+longAgo+",10.0.0.7:40000,10.0.0.9:80\n")
	s.load(callsAt(30))
	s.want(1, 9, "[cart:1] []")
	s.want(10, 10, "[cart:1] [flows_lost:true probe_blind:true]")
	s.want(20, 21, "[cart:2] []")
	s.want(22, 30, "[cart:1] []")
}

func TestTheTermsOfOneTableEndAsItsLatestRowSays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	table, calls, host := leaseTable+database, "time,src,dst\n", 0
	// Each workload calls once a minute for 40 minutes, and has its address for so many of them.
	want := map[string]int64{"0-10 10-20": 20, "5-20 0-10": 20, "0-30 10-20": 20, "0-10 10-": 40, "0-10 10-20 20-30": 30, "0-10 11-20": 19, "0- 0-10": 10, "0- 5-10": 10}
	for terms := range want {
		host++
		for term := range strings.FieldsSeq(terms) {
			table += fmt.Sprintf("@%s,10.0.1.%d,w,%s\n", strings.TrimSuffix(strings.Replace(term, "-", ",@", 1), "@"), host, terms)
		}
		for minute := range 40 {
			calls += fmt.Sprintf("@%d,10.0.1.%d:1,10.0.0.9:80\n", minute, host)
		}
	}
	s.load(table, calls)
	for _, e := range s.edges(s.start, s.at(39).Add(10*time.Second), final).Edges {
		if e.Flows == want[e.Caller] {
			delete(want, e.Caller)
		}
	}
	if len(want) > 0 {
		t.Errorf("these terms have other counts than %v", want)
	}
}

func TestARowWithNoEndRenewsATermThatAnEarlierReleaseImported(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSeries(t)
	s.load("kind,time,address,workload,service\nacquire,"+longAgo+",10.0.0.1,gate,gate\nacquire,@0,10.0.0.9,db-1,db\nacquire,@0,10.0.0.7,cart-1,cart\nrelease,@10,10.0.0.7,cart-1,\n", callsAt(1))
	s.want(1, 1, "[cart:1] []")
	s.load(leaseTable+database+longAgo+",,10.0.0.1,gate,gate\n@0,@10,10.0.0.7,cart-1,cart\n@10,,10.0.0.7,cart-1,cart\n", callsAt(10, 19))
	s.want(1, 19, "[cart:3] []")
}
