package records

import (
	"fmt"
	"strings"
	"testing"
)

const flowRow = "1714532401,10.0.0.1:1,10.0.0.2:2"

// reading gives a line for each record of a file, or its error.
func reading(t *testing.T, text string) string {
	t.Helper()
	set, err := loadText(text, Options{Whole: true})
	if err != nil {
		return err.Error()
	}
	defer set.Close()
	var lines []string
	flows, events := contents(t, set)
	for _, f := range flows {
		lines = append(lines, fmt.Sprint("flow ", f.Time.Second(), " ", f.Failed))
	}
	for _, e := range events {
		lines = append(lines, fmt.Sprint(e.Event.Kind, " ", e.Event.Time.Second(), " ", e.Event.Workload))
		if !e.Event.End.IsZero() && !e.Event.End.Equal(Endless) {
			lines[len(lines)-1] += fmt.Sprint(" until ", e.Event.End.Second())
		}
	}
	return strings.Join(lines, "; ") + "."
}

func wantReadings(t *testing.T, cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		if got := reading(t, text); !strings.Contains(got, want) || strings.HasSuffix(want, ".") && got != want {
			t.Errorf("%.200q\n got %.200s\nwant %.200s", text, got, want)
		}
	}
}

func TestRecordsAboveTheHeaderAreRefused(t *testing.T) {
	const table = "time,src,dst\n" + flowRow
	wantReadings(t, map[string]string{
		"Flows\n" + flowRow + "\n" + table:                                                "line 2: this record is above the first header",
		"10.0.0.1;10.0.0.2;443;yesterday\n" + table:                                       "line 1: this record is above the first header",
		"unready,1714532400,cart\nkind,time,service\nready,1714532401,cart":               "line 1: this record is above the first header",
		"Host,10.0.0.1,\nFlows of 10.0.0.1, in May, by port\n# " + flowRow + "\n" + table: "flow 1 false.",
	})
}

func TestACommentedRowIsNeverARecord(t *testing.T) {
	const leases = "workload,service,address,start\nc1,cart,10.0.0.1,1714532400\n"
	wantReadings(t, map[string]string{
		leases + "# s1,search,10.0.0.1,1714532405":                    "acquire 0 c1.",
		leases + "# the \"prod cluster\nc2,cart,10.0.0.2,1714532401":  "acquire 0 c1; acquire 1 c2.",
		leases + `"# the ""prod"" cluster",,,`:                        "acquire 0 c1.",
		leases + `"# s1","search","10.0.0.1","1714532405"`:            "line 3: this may be a record or a comment",
		leases + "#s1,search,10.0.0.1,1714532405":                     "line 3: this may be a record or a comment",
		"id,time,src,dst\n# 1," + flowRow + "\n#2," + flowRow:         "flow 1 false.",
		"note,time,src,dst\n\"a\n# b\"," + flowRow + "\n# c\nx":       "line 5",
		"# time,src,dst\n" + flowRow + "\n# time,src,dst\n" + flowRow: "flow 1 false; flow 1 false.",
		"# time,src,dst\n" + flowRow + "\n# time,dst,src\n" + flowRow: "line 3: this is a header with other columns",
	})
	// Its quote must not move the ends of the blocks either.
	const rows = 3 * blockBytes / len(flowRow)
	if got := mustLoad(t, "note,time,src,dst\n# 3.5\" disks\n"+strings.Repeat("\"a\nb\","+flowRow+"\n", rows), Options{}).Files[0].Flows; got != rows {
		t.Errorf("%d of %d rows were read", got, rows)
	}
}

func TestNoNameOfAFieldHidesAnother(t *testing.T) {
	const flow, lease = "time,src,dst,", "start,address,workload,service,"
	const jsonFlow, jsonLease = `{"time":1714532401,"src":"10.0.0.1:1","dst":"10.0.0.2:2",`, `{"start":1714532400,"ip":"10.0.0.0","workload":"w","service":"s",`
	const flowValues, leaseValues = "\n" + flowRow + ",", "\n1714532400,10.0.0.0,w,s,"
	wantReadings(t, map[string]string{
		flow + "type,action" + flowValues + "TRAFFIC,deny" + flowValues + "TRAFFIC,allow":                      "flow 1 true; flow 1 false.",
		jsonFlow + `"type":"TRAFFIC","action":"deny"}`:                                                         "flow 1 true.",
		jsonFlow + `"action":"deny","type":"TRAFFIC"}`:                                                         "flow 1 true.",
		flow + "type,action" + flowValues + "TRAFFIC,reset-both":                                               `action "reset-both" may mean that the call failed`,
		flow + "verdict,conn_state" + flowValues + "allow,REJ":                                                 "flow 1 true.",
		flow + "conn_state,protocol,proto" + flowValues + "S0,,tcp":                                            "flow 1 true.",
		flow + "is_reply,reply" + flowValues + ",true":                                                         "reply marks a reply",
		flow + "is_reply,reply" + flowValues + "false,250 OK":                                                  "flow 1 false.",
		lease + "expires_at,released_at" + leaseValues + "1714532409," + leaseValues + "1714532409,1714532405": "acquire 0 w until 5.",
		jsonLease + `"expires_at":1714532409,"released_at":""}`:                                                "acquire 0 w until 9.",
		lease + "ports,netmask" + leaseValues + ",255.0.0.0":                                                   "netmask can't be part of a lease",
		lease + "end,duration,netmask" + leaseValues + "1714532409,9,255.0.0.0":                                "netmask can't be part of a lease",
		jsonLease + `"prefix":24}`:                                                                             "prefix can't be part of a lease",
		jsonLease + `"cidr":"10.0.0.0/24"}`:                                                                    "acquire 0 w.",
		lease + "kind,action" + leaseValues + "acquire,release":                                                `action says "release"`,
	})
}

func TestARowWithTwoTimesIsRefused(t *testing.T) {
	wantReadings(t, map[string]string{
		"time,src,dst,start\n" + flowRow + ",1714532000":                                     "time and start differ",
		"time,src,dst,start\n" + flowRow + ",2024-05-01T03:00:01Z":                           "flow 1 false.",
		"ts,started_at,ip,workload,service,kind\n1714532409,1714532400,10.0.0.1,w,s,acquire": "ts and started_at differ",
		"ts,started_at,ip,workload,service,kind\n1714532409,1714532400,10.0.0.1,w,s,release": "release 9 w.",
	})
}

func TestNoReplyIsAFailureByItsProtocol(t *testing.T) {
	const header, row = "time,src,dst,conn_state", "\n" + flowRow + ",S0"
	wantReadings(t, map[string]string{
		header + ",proto" + row + ",6" + row + ",udp": "flow 1 true; flow 1 false.",
		header + row:                     "is a failure only for TCP",
		header + ",proto" + row + ",6.0": "is a failure only for TCP",
	})
}
