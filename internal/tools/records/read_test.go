package records

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/leasemap/leasemap/api"
)

func loadText(text string, opts Options) (*Set, error) {
	return Load(context.Background(), []string{Stdin}, strings.NewReader(text), opts)
}

func mustLoad(t testing.TB, text string, opts Options) *Set {
	t.Helper()
	set, err := loadText(text, opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(set.Close)
	return set
}

func contents(t testing.TB, set *Set) (flows []api.Flow, events []Event) {
	t.Helper()
	for _, file := range set.Files {
		for _, b := range file.Batches {
			batch, err := set.Flows(nil, b)
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range batch {
				flows = append(flows, f.API())
			}
		}
	}
	for some, err := range set.Events() {
		if err != nil {
			t.Fatal(err)
		}
		events = append(events, some...)
	}
	return flows, events
}

func gzipped(text string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	_, _ = w.Write([]byte(text))
	_ = w.Close()
	return b.String()
}

func utf16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

const (
	flowsCSV = "time,src,dst\n2024-05-01T03:00:01.25Z,10.0.0.1:51312,10.0.0.2:8443\n2024-05-01T03:00:02Z,10.0.0.1:9,[2001:db8::2]:80\n"
	flow1    = `{"time":"2024-05-01T03:00:01.25Z","src":"10.0.0.1:51312","dst":"10.0.0.2:8443"}`
	flow2    = `{"time":"2024-05-01T03:00:02Z","src":"10.0.0.1:9","dst":"[2001:db8::2]:80"}`
	request  = `{"source":"p","run":"r","seq":1,"flows":[` + flow1 + `,` + flow2 + "]}\n"
)

var sameFlows = map[string]string{
	"json lines":             flow1 + "\n\n" + flow2,
	"json array":             "[\n" + flow1 + ",\n" + flow2 + "\n]\n",
	"indented json":          strings.NewReplacer("{", "{\n  ", "}", "\n}\n").Replace(flow1 + flow2),
	"retried request":        request + `{"source":"p","complete_before":"2024-05-01T03:00:00Z"}` + "\n" + request,
	"other json names":       strings.NewReplacer(`"time"`, `"@timestamp"`, `"src"`, `"Source"`, `"dst"`, `"destination"`).Replace(flow1 + flow2),
	"other csv names":        "Date,Time,id.orig_h,sport,destIP,Port\n2024-05-01,03:00:01.25Z,10.0.0.1,51312,10.0.0.2,8443\n2024-05-01,3:00:02Z,10.0.0.1,9,2001:db8::2,80\n",
	"a rival name":           strings.ReplaceAll(flow1+flow2, `{`, `{"ts":0,"destination":{},`),
	"names of other formats": strings.ReplaceAll(flow1+flow2, `{`, `{"flow":{"bytes":1},"flows":3,"events":[],"IP":{},"l4":"tcp","verdict":"ok","type":"flow","lost_events":{},`),
	"a title in brackets":    "[staging] flows\n" + flowsCSV,
	"pasted json":            "```json\n// May\n" + flow1 + ",\n# the second\n" + flow2 + ",\n```\n",
	"pasted csv":             "```\n" + flowsCSV + "```\n",
	"gzip":                   gzipped(flowsCSV),
	"byte order mark":        "\ufeff" + flowsCSV,
	"utf-16 with tabs":       utf16(strings.NewReplacer(",", "\t", "\n", "\r\n").Replace(flowsCSV)),
	"old mac":                strings.ReplaceAll(flowsCSV, "\n", "\r"),
	"joined files":           strings.Replace(flowsCSV, "8443\n", "8443\n# the second\ntime,src,dst\n", 1),
	"spreadsheet": "sep=;\nFlows of \"May\";;\n;;\n Dst Port ;DST-IP;Note;Time;Src IP;Src Port;\n" +
		"8.443;10.0.0.2;\"two\nlines\";2024-05-01 05:00:01,25 +02:00;10.0.0.1;\"51,312\";\n;;;;;;\n" +
		"80.0;2001:DB8::2;;1714532402000;::ffff:10.0.0.1;9\n",
}

func TestEveryWayOfSavingGivesTheSameFlowsAndID(t *testing.T) {
	clean := mustLoad(t, flowsCSV, Options{})
	want, _ := contents(t, clean)
	// A cluster knows a file by this, so it must stay the same in every release.
	if id := clean.Files[0].ID; len(want) != 2 || id != "8ad4f112c12bcef264cfbc12" {
		t.Fatalf("got %v with the ID %s", want, id)
	}
	for name, text := range sameFlows {
		t.Run(name, func(t *testing.T) {
			set := mustLoad(t, text, Options{})
			if got, _ := contents(t, set); !reflect.DeepEqual(got, want) || set.Files[0].ID != clean.Files[0].ID {
				t.Fatalf("got %v, want %v", got, want)
			}
		})
	}
}

const leasesCSV = "Kind,time,address,workload,service,role,port,backend,backend_port,effective_from\n" +
	"Acquire,2024-05-01T03:00:00Z,10.0.0.2,gw-1,gw,GATEWAY\n" +
	"release,2024-05-01T03:00:09Z,10.0.0.2,gw-1,gw,gateway,,,,2024-05-01T03:01:00Z\n" +
	"route,2024-05-01T03:00:00Z,,,gw,,8443,checkout,8080\n"

func TestEventsAreTheSameInCSVAndJSON(t *testing.T) {
	_, want := contents(t, mustLoad(t, `{"source":"import","events":[
		{"kind":"acquire","time":"2024-05-01T03:00:00Z","address":"10.0.0.2","workload":"gw-1","service":"gw","role":"gateway"},
		{"kind":"release","time":"2024-05-01T03:00:09Z","address":"10.0.0.2","workload":"gw-1","effective_from":"2024-05-01T03:01:00Z"}]}
		{"kind":"route","time":"2024-05-01T03:00:00Z","service":"gw","port":8443,"backend":"checkout","backend_port":8080}`, Options{}))
	if _, got := contents(t, mustLoad(t, leasesCSV, Options{})); len(got) != 3 || got[1].EffectiveFrom.IsZero() || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestBadFileNamesItsLineAndCause(t *testing.T) {
	const at = "2024-05-01T03:00:00Z"
	manyCSV, manyJSON := flowsCSV+strings.Repeat(at+",10.0.0.1:1,10.0.0.2:2\n", 60_000), strings.Repeat(flow1+"\n", 30_000)
	for text, want := range map[string]string{
		flowsCSV + at + ",10.0.0.256:1,10.0.0.2:2\n":                                                `line 4: src "10.0.0.256:1" is not an address and port`,
		flowsCSV + at + ",10.0.0.1:1,2001:db8::2:443\n":                                             `line 4: dst "2001:db8::2:443" is not an address and port`,
		flowsCSV + at + ",10.0.0.1:1,10.0.0.2:2,x\n":                                                "line 4: the row has 4 values",
		flowsCSV + "#REF!,10.0.0.1:1,10.0.0.2:2\n":                                                  `line 4: time "#REF!" is not a date`,
		flowsCSV + "2099-01-01T00:00:00Z,10.0.0.1:1,10.0.0.2:2\n":                                   "line 4: time \"2099-01-01T00:00:00Z\" is in the future",
		flowsCSV + "\"" + at + ",10.0.0.1:1\n" + flowsCSV:                                           "line 4: extraneous or missing \"",
		"time,src,dst_ip,dst_port\n" + at + ",10.0.0.1,::1,8.000\n":                                 `line 2: dst_port "8.000" could be 8 or 8000`,
		"time,TIME,src,dst\n":                                                                       "line 1: the header has the columns time and TIME",
		"when,from,to\n":                                                                            `has no CSV header such as time,src,dst`,
		"kind,time,service,port\nroute," + at + ",gw,443\n":                                         "line 2: a route needs the column backend",
		leasesCSV + "acquire," + at + ",10.0.0.3,w,caf\xe9\n":                                       "line 5: a name is not valid UTF-8",
		leasesCSV + "acquire," + at + ",10.0.0.3,w,(x)\n":                                           "line 5: service \"(x)\" starts with",
		manyCSV + "Total,60002,\n":                                                                  `line 60004: time "Total"`,
		manyJSON + "\n" + flow2[:30]:                                                                "line 30002: the JSON is cut short",
		flow1 + "\n" + flow1[:30] + "\n" + flow1:                                                    "line 2: this is not valid JSON",
		"[" + flow1 + ",\n":                                                                         "line 2: the JSON is cut short",
		flow1 + "\n42\n":                                                                            "line 2: a record must be an object",
		flow1 + "\n{}\n":                                                                            "line 2: this is neither a flow",
		request + strings.Replace(request, ":9", ":8", 1):                                           `line 2: source "p", run "r" and seq 1 name an earlier batch`,
		strings.Replace(request, "::2", "::g", 1):                                                   "line 1: flows[1]: dst",
		gzipped(manyCSV)[:2000]:                                                                     "the file is cut short",
		"[1714532401.25]\t[NEW] udp 17 30 src=10.0.0.1 dst=10.0.0.2 sport=5 dport=53":               "the output of conntrack",
		"tcp 6 99 ESTABLISHED src=10.0.0.1 dst=10.0.0.2 sport=5 dport=80":                           "the output of conntrack",
		"03:00:01.25 IP 10.0.0.1.5 > 10.0.0.2.80: Flags [S]":                                        "the output of tcpdump",
		"May  1 03:00:01.250: a/b:5 (ID:1) -> a/c:80 (ID:2) to-endpoint FORWARDED (TCP Flags: SYN)": "-o jsonpb",
		`{"kind":"Pod","apiVersion":"v1","metadata":{}}`:                                            "Kubernetes objects",
		"apiVersion: v1\nitems: []\n":                                                               "Kubernetes objects",
		"\x28\xb5\x2f\xfd\x00":                                                                      "only gzip is read",
		`{"flow":` + flow1 + `}`:                                                                    "line 1: this is neither a flow",
		`{"source":"10.0.0.1:1","target":"10.0.0.2:2"}`:                                             `(fields not read: ["target"])`,
		`{"when":1714532401,"src":"10.0.0.1:1","dst":"10.0.0.2:2"}`:                                 `time is missing (fields not read: ["when"])`,
		`{"source":"p","flows":7}`:                                                                  "flows must be a list",
		"time,src,dst,failed\n" + at + ",10.0.0.1:1,10.0.0.2:2,maybe":                               `line 2: failed "maybe" is not true or false`,
		"time,src,dst,network\n" + at + ",10.0.0.1:1,10.0.0.2:2,east":                               `line 2: network "east" needs the ranges`,
		"time,src,dst,local\n" + at + ",10.0.0.1:1,10.0.0.2:2,10.0.0.0/8":                           "line 2: local needs a network",
		leasesCSV + "acquire," + at + ",10.0.0.3/24,w,s\n":                                          "line 5: address 10.0.0.3/24 has bits set",
		leasesCSV + "," + at + ",10.0.0.3,w,s\n":                                                    "line 5: kind is missing",
		"start,end,ip,workload,service\n" + at + ",1714532399,10.0.0.3,w,s":                         `line 2: end "1714532399" is before`,
		"PK\x03\x04...": "save it as CSV",
	} {
		if _, err := loadText(text, Options{NotAfter: time.Now()}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %s", text, err, want)
		}
	}
}

func TestRecordsSurviveTheEdgesOfBlocks(t *testing.T) {
	const n = 45_000
	var csv, json strings.Builder
	csv.WriteString("time,src,dst,note\n")
	for i := range n {
		fmt.Fprintf(&csv, "%d,10.0.0.1:%d,10.0.0.2:80,\"a\n\"\"note\"\"\n\"\n", 1714532400+i, i)
		fmt.Fprintf(&json, "{\n\"time\": %d, \"src\": \"10.0.0.1:%d\", \"dst\": \"10.0.0.2:80\", \"tags\": [\n{},\n{}\n]\n}\n", 1714532400+i, i)
	}
	a, b := mustLoad(t, csv.String(), Options{}).Files[0], mustLoad(t, json.String(), Options{}).Files[0]
	if a.Flows != n || len(a.Batches) != 3 || a.ID != b.ID {
		t.Fatalf("got %+v and %+v", a, b)
	}
}

func TestCopyOfAFileCountsOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "flows.csv")
	if err := os.WriteFile(path, []byte(flowsCSV), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := Load(t.Context(), []string{path, Stdin}, strings.NewReader(request), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if flows, _ := contents(t, set); len(flows) != 2 || !strings.Contains(set.Notes()[0], "same flows as "+path) {
		t.Fatalf("got %v, with notes %q", flows, set.Notes())
	}
}

func FuzzRead(f *testing.F) {
	for _, text := range sameFlows {
		f.Add(text)
	}
	f.Add(leasesCSV)
	f.Add(fleetCSV)
	f.Add(fleetJSON)
	f.Add(hubbleEvent(0, client, server, `"is_reply":false`, "SYN"))
	opts := Options{Zone: time.UTC, HubbleLeases: true}
	f.Fuzz(func(t *testing.T, text string) {
		_ = read(t.Context(), strings.NewReader(text), &opts, func(p parsed) error {
			for scope, flows := range p.flows {
				_, scopeErr := scope.API()
				for _, flow := range *flows {
					if err := errors.Join(scopeErr, flow.API().Check()); err != nil {
						t.Errorf("a cluster would refuse %v: %v", flow, err)
					}
				}
			}
			var c capture
			c.add(&p.hubble)
			c.flows(map[tie]bool{}, 0)
			for _, e := range p.events {
				if err := e.Event.Check(); err != nil {
					t.Errorf("a cluster would refuse %v: %v", e, err)
				}
			}
			return nil
		})
	})
}

func BenchmarkLoad(b *testing.B) {
	const n = 500_000
	for name, text := range map[string]string{
		"csv":  "time,src,dst\n" + strings.Repeat("2024-05-01T03:00:01.25Z,10.0.0.1:51312,10.0.0.2:8443\n", n),
		"json": strings.Repeat(flow1+"\n", n),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				mustLoad(b, text, Options{}).Close()
			}
			b.ReportMetric(float64(n*b.N)/b.Elapsed().Seconds(), "flows/s")
		})
	}
}
