package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// log has a row for each number from first up to end, ten a second.
func log(first, end int, row func(int) string) []string {
	var rows []string
	for i := first; i < end; i++ {
		rows = append(rows, fmt.Sprintf("%d,%s,10.0.0.2,443\n", start+i/10, row(i)))
	}
	return rows
}

func withPort(i int) string { return fmt.Sprint("10.0.0.1,", 40000+i) }

func noPort(i int) string { return fmt.Sprintf("10.0.1.%d,", i%3) }

func onePort(int) string { return "10.0.0.1,514" }

// fractional gives each row a tenth of its second.
func fractional(rows []string, first int) []string {
	for i := range rows {
		rows[i] = strings.Replace(rows[i], ",", fmt.Sprintf(".%d5,", (first+i)%10), 1)
	}
	return rows
}

func file(rows ...[]string) string {
	return "time,src_ip,src_port,dst_ip,dst_port\n" + strings.Join(slices.Concat(rows...), "")
}

// amidPorts is for other calls than those of withPort, from among its first 100 ports.
func amidPorts(i int) string { return withPort((i + 50) % 100) }

// capture has a SYN from each port from first up to end, a millisecond apart, as a node saw it so much later.
func capture(first, end int, later time.Duration) string {
	var b strings.Builder
	for port := first; port < end; port++ {
		fmt.Fprintf(&b, `{"flow":{"time":%q,"verdict":"FORWARDED","IP":{"source":"10.0.0.1","destination":"10.0.0.2"},`+
			`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}},"is_reply":false}}`+"\n",
			time.Unix(start, int64(port)*1e6).Add(later).UTC().Format(time.RFC3339Nano), 40000+port)
	}
	return b.String()
}

// rotation returns captures in turn, each of which goes on with the last connection of the one before.
func rotation() (a, b, c string) {
	goesOn := func(port int) string {
		return strings.Replace(capture(port, port+1, time.Microsecond), "SYN", "ACK", 1)
	}
	return capture(0, 300, 0), goesOn(299) + capture(300, 600, 0), goesOn(599) + capture(600, 900, 0)
}

// pooled has the events of some connections, one a second. Only their first shows who called.
func pooled(first, end, connections int) (text string) {
	for second := first; second < end; second++ {
		events := capture(0, connections, time.Duration(second)*time.Second)
		if second > 0 {
			events = strings.ReplaceAll(events, "SYN", "ACK")
		}
		text += events
	}
	return text
}

func mustImport(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	if _, err := importTexts(t, cluster, texts...); err != nil {
		t.Fatal(err)
	}
}

func wantRefused(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	if _, err := importTexts(t, cluster, texts...); err == nil || !strings.Contains(err.Error(), "would count twice") {
		t.Fatalf("got %v", err)
	}
}

// interrupt stops an import at its first request with data.
func interrupt(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if carriesData(a) {
			f.Refuse = api.CodeForbidden
		}
		return f
	})
	if _, err := importTexts(t, cluster, texts...); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
}

func mustImportWith(t *testing.T, cluster *ingesttest.Cluster, opts Options, texts ...string) Result {
	t.Helper()
	opts.Patience = time.Minute
	result, err := importWith(t, cluster, opts, texts...)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// holding names the sources that hold the watermarks.
func holding(cluster *ingesttest.Cluster) (names []string) {
	for _, s := range cluster.Imports().Sources {
		if holds(s) {
			names = append(names, s.Name)
		}
	}
	return names
}

func startCluster(t *testing.T) *ingesttest.Cluster {
	cluster := ingesttest.Start(t)
	cluster.Finalize()
	return cluster
}
