package records

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

const (
	fleetCSV = `kind,time,end,address,workload,service,until_released,name,node,source,network,local,src,dst,failed
acquire,1714532400,1714532460,10.244.0.7,u1,cart,TRUE,cart-7f9c,n1,kube-east,east,10.244.0.0/16 fd00::/8
acquire,1714532400,,203.0.113.0/24,pay,pay
,1714532401,,,,,,,,,east,"fd00::/8,10.244.0.0/16",10.244.0.7:1,203.0.113.9:443,yes
,1714532402,,,,,,,,,,,10.0.0.1:1,203.0.113.9:443,0
`
	fleetJSON = `{"source":"kube-east","network":"east","local":["10.244.0.0/16","fd00::/8"],"events":[
	{"kind":"acquire","time":1714532400,"address":"10.244.0.7","workload":"u1","service":"cart","until_released":true,"name":"cart-7f9c","node":"n1","end":1714532460}]}
{"kind":"acquire","time":1714532400,"address":"203.0.113.0\/24","workload":"pay","service":"pay","end":null}
{"time":1714532402,"src":"10.0.0.1:1","dst":"203.0.113.9:443","failed":false}
{"time":1714532401,"src":"10.244.0.7:1","dst":"203.0.113.9:443","failed":true,"network":"east","local":["10.244.0.0/16","fd00::/8"]}
`
)

// scopesOf lists each batch's scope, then each event's.
func scopesOf(t *testing.T, set *Set) string {
	t.Helper()
	var all []string
	add := func(scope any, err error) {
		all = append(all, fmt.Sprint(scope))
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, b := range set.Files[0].Batches {
		add(b.Scope.API())
	}
	_, events := contents(t, set)
	for _, e := range events {
		add(e.Scope.API())
	}
	return strings.Join(all, "")
}

func TestFailuresRangesNetworksAndSourcesAreTheSameInCSVAndJSON(t *testing.T) {
	fromCSV, fromJSON := mustLoad(t, fleetCSV, Options{}), mustLoad(t, fleetJSON, Options{})
	flows, events := contents(t, fromCSV)
	if otherFlows, otherEvents := contents(t, fromJSON); !reflect.DeepEqual(flows, otherFlows) || !reflect.DeepEqual(events, otherEvents) {
		t.Fatalf("CSV gave %v and %v, and JSON %v and %v", flows, events, otherFlows, otherEvents)
	}
	if len(flows) != 2 || flows[0].Failed || !flows[1].Failed || fromCSV.Files[0].ID != fromJSON.Files[0].ID {
		t.Errorf("got %v", flows)
	}
	var got []string
	for _, record := range events {
		e := record.Event
		got = append(got, fmt.Sprintf("%s %s %d %v %v %q %q", record.Source, e.Kind, e.Time.Minute(), e.Range(), e.UntilReleased, e.Name, e.Node))
	}
	want := []string{`kube-east acquire 0 10.244.0.7/32 true "cart-7f9c" "n1"`, `import acquire 0 203.0.113.0/24 false "" ""`}
	if !slices.Equal(got, want) || events[0].Event.End.Unix() != 1714532460 || len(fromCSV.Notes())+len(fromJSON.Notes()) > 0 {
		t.Errorf("got %q, with the notes %q and %q", got, fromCSV.Notes(), fromJSON.Notes())
	}
	const shared, east = "{ []}", "{east [10.244.0.0/16 fd00::/8]}"
	if got := scopesOf(t, fromCSV); got != shared+east+east+shared {
		t.Errorf("got the scopes %s", got)
	}
}

func TestOptionsGiveTheScopeOfRowsThatNameNone(t *testing.T) {
	var opts Options
	if err := opts.SetScope("west", []string{"10.244.0.0/17", "10.244.128.0/17"}); err != nil {
		t.Fatal(err)
	}
	opts.HubbleLeases = true
	const west, east = "{west [10.244.0.0/16]}", "{east [10.244.0.0/16]}"
	for text, want := range map[string]string{
		flowsCSV:  west,
		leasesCSV: west + west + west,
		strings.Replace(flow1, "{", `{"network":"east",`, 1): east,
		hubbleEvent(1, client, server, call, "SYN"):          strings.Repeat(west, 3),
	} {
		if got := scopesOf(t, mustLoad(t, text, opts)); got != want {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
	if opts.SetScope("west", nil) == nil || opts.SetScope("west", []string{"10.0.0.1"}) == nil {
		t.Error("a network without good ranges was taken")
	}
}

// Otherwise the second of two such files would be taken for a repeat of the first.
func TestFailuresAndNetworksArePartOfAFilesID(t *testing.T) {
	ids := map[string]bool{}
	for _, more := range []string{"", `"failed":true,`, `"network":"east","local":"10.0.0.0/8",`, `"network":"west","local":"10.0.0.0/8",`} {
		ids[mustLoad(t, strings.Replace(flow1, "{", "{"+more, 1), Options{}).Files[0].ID] = true
	}
	if len(ids) != 4 {
		t.Fatalf("got %v", ids)
	}
}

func TestAMisspeltNetworkIsNoted(t *testing.T) {
	notes := mustLoad(t, strings.Replace(fleetCSV, ",,east,", ",,East,", 1), Options{}).Notes()
	if len(notes) != 1 || !strings.Contains(notes[0], `["East"]`) {
		t.Fatalf("got %q", notes)
	}
}

func TestATableOfWholeLeasesNeedsNoKind(t *testing.T) {
	_, events := contents(t, mustLoad(t, "Start,End,IP,Workload,Service\n1714532400,1714532409,10.0.0.7,j1,job\n1714532410,,10.0.0.7,c1,cart\n", Options{}))
	var got []string
	for _, e := range events {
		got = append(got, fmt.Sprint(e.Event.Kind, " ", e.Event.Time.Second(), " ", e.Event.Workload))
	}
	if want := []string{"acquire 0 j1", "acquire 10 c1"}; !slices.Equal(got, want) || events[0].Event.End.Second() != 9 || !events[1].Event.End.Equal(Endless) {
		t.Fatalf("got %q", got)
	}
}

func TestEveryFieldWithNoEffectIsNoted(t *testing.T) {
	for text, want := range map[string]ignored{
		`{"ts":1,"Bytes":9,"service":"x","end":1714532409,"meta":{},` + flow1[1:]:          {"end", "service", "Bytes", "meta", "ts"},
		"ts,Bytes,service,time,src,dst\n1,9,x,1714532401,10.0.0.1:1,10.0.0.2:2":            {"ts", "Bytes", "service"},
		`{"source":"p","instance":"i","flows":[{"proto":"tcp",` + flow1[1:] + `]}`:         {"proto", "instance"},
		`{"kind":"release","time":1714532401,"address":"::1","workload":"w","why":"OOM"}`:  {"why"},
		`{"kind":"release","time":1714532401,"address":"::1","workload":"w","service":""}`: nil,
	} {
		if got := mustLoad(t, text, Options{Whole: true}).Files[0].Ignored; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
}

func TestAKindThatSaysFlowIsNotNotedAsIgnored(t *testing.T) {
	const mixed = "kind,time,address,workload,service,src,dst\nacquire,1714532400,10.0.0.1,w,s,,\n%s,1714532401,,,,10.0.0.1:1,10.0.0.2:2\n"
	for kind, want := range map[string]ignored{"flow": nil, "Flow": nil, "": nil, "netflow": {"kind"}} {
		if file := mustLoad(t, fmt.Sprintf(mixed, kind), Options{}).Files[0]; file.Flows != 1 || !slices.Equal(file.Ignored, want) {
			t.Errorf("kind %q: %d flows, ignored %q; want 1 and %q", kind, file.Flows, file.Ignored, want)
		}
	}
}

func TestAFileWithBothDirectionsIsRefused(t *testing.T) {
	rows := func(n int, format string) string {
		var b strings.Builder
		for i := range n {
			fmt.Fprintf(&b, "1714532401,"+format+"\n", fmt.Sprintf("10.0.%d.1:%d", i/1000, 40000+i%1000))
		}
		return b.String()
	}
	const header, call, answer = "time,src,dst\n", "%s,10.1.0.2:5432", "10.1.0.2:5432,%s"
	for name, tc := range map[string]struct {
		text           string
		refused, noted bool
	}{
		"one connection":         {text: rows(1, call) + rows(1, answer), refused: true},
		"far apart":              {text: rows(3*maxSampled, call) + rows(3*maxSampled, answer), refused: true},
		"one among many":         {text: rows(100, call) + rows(1, answer), noted: true},
		"sampled packets":        {text: rows(1, call) + "1714532401,10.1.0.2:5432,10.0.0.9:40001\n", refused: true},
		"calls from a low port":  {text: "1714532401,10.0.0.1:900,10.0.0.2:2049\n1714532401,10.0.0.1:20,10.0.0.2:40000\n"},
		"peers on one port":      {text: "1714532401,10.0.0.1:123,10.0.0.2:123\n1714532401,10.0.0.2:123,10.0.0.1:123\n"},
		"each calls the other":   {text: "1714532401,10.0.0.1:40000,10.0.0.2:80\n1714532401,10.0.0.2:40000,10.0.0.1:80\n"},
		"one reported ten times": {text: strings.Repeat(rows(1, call), 10)},
	} {
		set, err := loadText(header+tc.text, Options{})
		if (err != nil) != tc.refused || err != nil && !strings.Contains(err.Error(), "both directions") {
			t.Errorf("%s: got %v", name, err)
		}
		if err == nil {
			if (len(set.Notes()) > 0) != tc.noted {
				t.Errorf("%s: got the notes %q", name, set.Notes())
			}
			set.Close()
		}
	}
}

func TestAFieldThatChangesARowsMeaningIsReadOrRefused(t *testing.T) {
	const flow, lease = "1714532401,10.0.0.1:40000,10.0.0.2:80,", "acquire,1714532401,10.0.0.1,w,cart,"
	const flows, leases = "time,src,dst,", "kind,time,address,workload,service,"
	for text, want := range map[string]string{
		flows + "action\n" + flow + "deny":                 "1 failed, 0 events",
		flows + "Action\n" + flow + "ACCEPT":               "0 failed, 0 events",
		flows + "type,verdict\n" + flow + "ipv4,DROPPED":   "1 failed, 0 events",
		flows + "conn_state,proto\n" + flow + "S0,tcp":     "1 failed, 0 events",
		flows + "conn_state,proto\n" + flow + "S0,udp":     "0 failed, 0 events",
		flows + "action\n" + flow + "quarantine":           `action "quarantine" may mean that the call failed`,
		flows + "action,failed\n" + flow + "quarantine,no": "0 failed, 0 events",
		flows + "is_reply\n" + flow + "true":               "is_reply marks a reply",
		flows + "duration,failed\n" + flow + "3,NaN":       "0 failed, 0 events",
		leases + "port\n" + lease + "32768":                "port can't be part of a lease",
		leases + "netmask\n" + lease + "255.0.0.0":         "netmask can't be part of a lease",
		leases + "ttl\n" + lease + "60":                    "ttl can't be part of a lease",
		leases + "expires_at\n" + lease + "1714532461":     "0 failed, 1 events",
		leases + "end,port\n" + lease + `NULL,\N`:          "0 failed, 1 events",
		leases + "end\n" + lease + "infinity":              "0 failed, 1 events",
	} {
		set, err := loadText(text, Options{Whole: true})
		got := fmt.Sprint(err)
		if err == nil {
			read, events := contents(t, set)
			got = fmt.Sprintf("%d failed, %d events", len(slices.DeleteFunc(read, func(f api.Flow) bool { return !f.Failed })), len(events))
			set.Close()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gave %s", text, got)
		}
	}
}

func TestRowsThatShowNoOpenerAreDrawnAsNoCall(t *testing.T) {
	for row, want := range map[string]string{
		"10.0.0.3:3,10.0.0.1:3,icmp,OTH,":                                                         "",
		"10.0.0.3:3,10.0.0.1:3,58,,":                                                              "",
		"10.0.0.2:26257,10.0.0.4:45000,tcp,OTH,":                                                  "undirected",
		"10.0.0.2:7946,10.0.0.4:8301,tcp,OTH,":                                                    "undirected",
		"10.0.0.4:45000,10.0.0.2:26257,tcp,OTH,":                                                  "call",
		"10.0.0.2:26257,10.0.0.4:45000,tcp,SF,":                                                   "call",
		"10.0.0.1:7946,10.0.0.2:8301,udp,,true\n1714532401,10.0.0.2:8301,10.0.0.1:7946,udp,,true": "undirected undirected",
	} {
		set := mustLoad(t, "time,src,dst,proto,conn_state,undirected\n1714532400,"+row+"\n", Options{})
		flows, _ := contents(t, set)
		var got []string
		for _, f := range flows {
			got = append(got, map[bool]string{true: "undirected", false: "call"}[f.Undirected])
		}
		if noted := strings.Contains(fmt.Sprint(set.Notes()), "ICMP"); strings.Join(got, " ") != want || noted != (want == "") {
			t.Errorf("%s gives %q, with the notes %q; want %q", row, got, set.Notes(), want)
		}
	}
}

func TestZeeksRowsOfNoHandshakeAreNoFailedCalls(t *testing.T) {
	const out, back = "10.0.0.4:45000,10.0.0.2:8080,", "10.0.0.2:8080,10.0.0.4:45000,"
	for row, want := range map[string]string{
		out + "tcp,SH,F,": "witness", out + ",SH,F,": "witness", out + "tcp,RSTOS0,R,": "witness", out + "tcp,SHR,^f,": "witness", out + "tcp,REJ,Rr,": "witness",
		back + "tcp,SH,F,": "undirected", back + "tcp,SF,DadFf,": "undirected", out + "tcp,SF,DadFf,": "good",
		out + "tcp,SH,SF,": "failed", out + "tcp,REJ,Sr,": "failed", out + "tcp,SH,-,": "failed", out + "tcp,SH,F,true": "failed",
		back + "tcp,SF,hADadFf,": "good", back + "udp,SF,Dd,": "good", back + ",SF,Dd,": "good",
	} {
		flows, _ := contents(t, mustLoad(t, "time,src,dst,proto,conn_state,history,failed\n1714532400,"+row+"\n", Options{}))
		f := flows[0]
		if got := map[string]bool{"witness": f.Kind == api.KindWitness, "undirected": f.Undirected, "good": f.Counts()}; f.Failed != (want == "failed") || !f.Failed && !got[want] {
			t.Errorf("%s gives %+v, want it %s", row, f, want)
		}
	}
}

func TestWhatWouldSilentlyChangeOrHideARowIsRefused(t *testing.T) {
	const lease, flow = `"address":"10.0.0.1","workload":"w","service":"s","start":1714532400`, `"time":1714532400,"src":"10.0.0.1:1","dst":"10.0.0.2:80"`
	const table, call = "time\tsrc\tdst\tnote\n", "1714532400\t10.0.0.1:1\t10.0.0.2:80\t"
	for text, want := range map[string]string{
		`{` + lease + `,"End":{"Time":"2024-05-01T03:01:00Z","Valid":true}}`:                                     "End has an object",
		`{` + flow + `,"failed":{"Bool":true}}`:                                                                  "failed has an object",
		`{` + flow + `,"action":{"type":"deny"}}`:                                                                "action has an object",
		`{` + lease + `,"valid_to":"9999-12-31"}`:                                                                "",
		`{"kind":"route","time":1714532400,"service":"gw","port":80,"upstream":"checkout"}`:                      "needs a backend",
		"start,address,team,workload,service\n1714532400,10.0.0.1,\",w,cart\n1714532400,10.0.0.2,\",v,billing\n": "looks like a record",
		`{` + flow + `,"is_reply":[true]}`:                                                                       "is_reply has an object",
		`{` + flow + `,"end":{"reason":"idle"},"reply":{"bytes":7}}`:                                             "",
		"time,src,dst\n02.28.2024 03:00:00Z,10.0.0.1:1,10.0.0.2:80\n":                                            "--date-order",
		"time,src,dst\n28.02.2024 03:00:00Z,10.0.0.1:1,10.0.0.2:80\n":                                            "",
		table + call + "\"\n" + call + "x\n" + call + "\"\n":                                                     "looks like a record",
		table + call + "\"\n" + call + "\"\n":                                                                    "looks like a record",
		table + call + "\"two\nlines\"\n":                                                                        "",
	} {
		set, err := loadText(text, Options{})
		if err == nil {
			set.Close()
		}
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestALeaseRowKeepsItsZoneAndVersion(t *testing.T) {
	for _, text := range []string{
		"kind,time,address,workload,service,zone,version\nacquire,1714532400,10.0.0.7,u1,cart,b,1.10\n",
		`{"@version":"1","kind":"acquire","time":1714532400,"address":"10.0.0.7","workload":"u1","service":"cart","zone":"b","version":"1.10"}`,
	} {
		if _, events := contents(t, mustLoad(t, text, Options{})); len(events) != 1 || events[0].Event.Zone != "b" || events[0].Event.Version != "1.10" {
			t.Errorf("%s gave %+v", text, events)
		}
	}
}
