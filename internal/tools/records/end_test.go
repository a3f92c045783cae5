package records

import (
	"strings"
	"testing"
)

func TestALastRowThatMayHaveBeenCutIsRefusedUnlessTheFileIsCalledWhole(t *testing.T) {
	const table = "start,address,workload,service,end\n1714532400,10.0.0.1,w,check"
	const row = "\n1714532401,10.0.0.1:1,"
	for text, refused := range map[string]bool{
		table:                                                                  true,
		table + "\n":                                                           false,
		table + "\n# done":                                                     false,
		table + "\n  ":                                                         false,
		"time,src,dst" + row + "10.0.0.2:44":                                   true,
		"time,src,dst" + row + "10.0.0.2:44\n":                                 false,
		"time,src,dst" + row + `"10.0.0.2:44"`:                                 false,
		"time,src,dst,failed" + row + "10.0.0.2:44":                            true,
		"time,src,dst,failed" + row + "10.0.0.2:44,":                           true,
		"time,src,dst,failed" + row + "10.0.0.2:44,true":                       false,
		"time,src,dst,bytes" + row + "10.0.0.2:44,10":                          false,
		"src,dst,time\n10.0.0.1:1,10.0.0.2:44,1714532401":                      true,
		"src,dst,time\n10.0.0.1:1,10.0.0.2:44,2024-05-01T03:00:01Z":            false,
		"start,address,workload,service\n1714532400,10.0.0.1,checkout-1,check": true,
	} {
		set, err := Load(t.Context(), []string{Stdin}, strings.NewReader(text), Options{})
		if err == nil {
			set.Close()
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "line 2: the file seems cut short") {
			t.Errorf("%q gave %v", text, err)
		}
		if flows, events := mustLoad(t, text, Options{Whole: true}).Totals(); flows+events != 1 {
			t.Errorf("%q has %d flows and %d events", text, flows, events)
		}
	}
}

func TestAFlowsStartIsFoundInsideAMember(t *testing.T) {
	const flow = `{"timestamp":1714532409,"src":"10.0.0.1:1","dst":"10.0.0.2:2",`
	wantReadings(t, map[string]string{
		flow + `"flow":{"start":1714532401}}`:    "timestamp and flow.start differ",
		flow + `"event":{"start":1714532401}}`:   "timestamp and event.start differ",
		flow + `"flow.start":1714532401}`:        "timestamp and flow.start differ",
		flow + `"flow":{"start":1714532409}}`:    "flow 9 false.",
		flow + `"process":{"start":1714532401}}`: "flow 9 false.",
	})
}

func TestOnlyALeaseHasAnEnd(t *testing.T) {
	const header, route = "kind,start,end,service,port,backend\n", `{"kind":"route","time":1714532400,"service":"gw","port":443`
	wantReadings(t, map[string]string{
		header + "route,1714532400,1714532405,gw,443,db\n": "end can't be part of a row of the kind route",
		header + "unready,1714532400,1714532405,gw,,\n":    "end can't be part of a row of the kind unready",
		header + "route,1714532400,,gw,443,db\n":           "route 0 .",
		route + `,"target":"db"}`:                          "a route needs a backend",
		route + `}`:                                        "route 0 .",
	})
}

func TestTheEarliestEndOfARowCounts(t *testing.T) {
	const lease, values = "start,address,workload,service,", "\n1714532400,10.0.0.1,w,s,1714532409,1714532405"
	wantReadings(t, map[string]string{
		lease + "until,released_at" + values:     "acquire 0 w until 5.",
		lease + "deleted_at,expires_at" + values: "acquire 0 w until 5.",
	})
}

func TestAReleaseIsDatedByItsEnd(t *testing.T) {
	const release, values = "kind,address,workload,", "\nrelease,10.0.0.1,w,1714532401,1714532405"
	wantReadings(t, map[string]string{
		release + "started_at,released_at" + values: "release 5 w.",
		release + "time,expires_at" + values:        "release 1 w.",
		release + "started_at,expires_at" + values:  "nothing that says when it took place",
		release + "time,released_at" + values:       "time and released_at differ",
	})
}

func TestALeaseWithTwoEndsIsRefused(t *testing.T) {
	const table = "start,address,workload,service,expires_at,released_at\n1714532400,10.0.0.1,w,s,1714532409,\n"
	wantReadings(t, map[string]string{
		table + "1714532400,10.0.0.1,w,s,1714532405,":        "has two ends",
		table + "1714532400,10.0.0.1,w,s,1714532409,":        "acquire 0 w until 9; acquire 0 w until 9.",
		table + "1714532400,10.0.0.1,w,s,,1714532405":        "acquire 0 w until 5.",
		table + "1714532405,10.0.0.1/32,w,s,,":               "acquire 0 w until 9; acquire 5 w.",
		table + "1714532405,::ffff:10.0.0.1,w,s,1714532420,": "acquire 0 w until 9; acquire 5 w until 20.",
	})
}

func TestRequestBodiesAreReadWithAllTheirStatements(t *testing.T) {
	wantReadings(t, map[string]string{
		`{"source":"s","cluster_id":"c","listed":"2024-05-01T03:00:00Z","relist":true,"ask_vacant":["10.0.0.1"],"events":null}`: ".",
		`{"source":"p","lost":3}`: "it has no flows to show when that was",
	})
}

func TestASightingIsReadAndMayBeExtended(t *testing.T) {
	set := mustLoad(t, "start,address,workload,service,end,sighted\n1714532400,10.0.0.1,w,s,1714532405,true\n1714532400,10.0.0.1,w,s,1714532409,true\n", Options{})
	if _, events := contents(t, set); len(events) != 2 || !events[0].Event.Sighted || !events[1].Event.Sighted {
		t.Errorf("the events are %+v", events)
	}
}
