package httpapi

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/leasemap/leasemap/api"
)

const goodFlow = `{"time":"2027-01-05T03:00:01.25Z","src":"10.4.0.7:51312","dst":"[2001:db8::2]:8443"}`

func batchOf(flows ...string) string {
	return `{"source":"probe","run":"r","seq":1,"flows":[` + strings.Join(flows, ",") + `]}`
}

func TestBadFlowBodyNamesRecordAndCause(t *testing.T) {
	second := func(old, bad string) string { return batchOf(goodFlow, strings.Replace(goodFlow, old, bad, 1)) }
	for body, want := range map[string]string{
		``:                        "the body is empty",
		`[]`:                      "the body: is not an object",
		`null`:                    "source is missing",
		batchOf(goodFlow)[:70]:    "flows[0].time: the JSON is cut short",
		batchOf(goodFlow) + `{}`:  "malformed JSON",
		batchOf(goodFlow, `7`):    "flows[1]: is not an object",
		batchOf(goodFlow, `{}`):   "flows[1]: time is missing",
		`{"source":"p","seq":-1}`: "seq: is not a whole number",
		`{"source":7}`:            "source: is not a string",

		`{"source":"p","flows":{}}`:                "flows: is not a list",
		`{"source":"p","flow":[` + goodFlow + `]}`: "flow: unknown",
		`{"source":"p","flows":[],"flows":[]}`:     "duplicate",
		`{"source":"p","complete_before":"noon"}`:  `complete_before: "noon" is not an RFC 3339 time`,

		second("10.4.0.7", "10.4.0.777"): "flows[1].src: ",
		second(":51312", ""):             "flows[1].src: not an ip:port",
		second("8443", "84430"):          "flows[1].dst: invalid port",
		second(".25Z", ".25"):            "flows[1].time: ",
		second("2027", "1960"):           "flows[1]: time 1960",
	} {
		if _, err := decodeFlows([]byte(body)); err == nil || err.Code != api.CodeInvalid || !strings.Contains(err.Message, want) {
			t.Errorf("%s\n got %v\nwant %s", body, err, want)
		}
	}
}

func TestBadLeaseBodyNamesRecordAndCause(t *testing.T) {
	for event, want := range map[string]string{
		`{"kind":"grab","time":"2027-01-05T03:00:00Z"}`: `events[0]: kind "grab"`,
		`{"kind":"route","port":70000}`:                 "events[0].port: is not a whole number from 0 to 65535",
		`{"kind":"acquire","address":"10.0.0"}`:         "events[0].address: ",
		`{"kind":"acquire","time":5}`:                   "events[0].time: is not a string",
	} {
		_, err := decodeLeases([]byte(`{"source":"s","events":[` + event + `]}`))
		if err == nil || err.Code != api.CodeInvalid || !strings.Contains(err.Message, want) {
			t.Errorf("%s\n got %v\nwant %s", event, err, want)
		}
	}
}

func TestBadClaimNamesItsCause(t *testing.T) {
	const pod, at = `"epoch":1,"claims":[{"address":"10.0.0.7","workload":"w","service":"s",`, `"2027-01-05T03:00:00Z"`
	for body, want := range map[string]string{
		pod + `"sure":{"from":` + at + `,"to":` + at + `}}]`:                                   "claims[0].sure.to: unknown",
		pod + `"sure":{"until":` + at + `}}]`:                                                  "claims[0]: sure.from is missing",
		pod + `"sure":{"from":` + at + `},"possible":{"from":` + at + `,"until":` + at + `}}]`: "does not lie inside",
		pod + `"yields":"always"}]`:                                                            `claims[0]: yields "always"`,
		pod + `"port":80}]`:                                                                    "either an address or a port",
		`"claims":[{"service":"s","port":80}]`:                                                 "need an epoch",
		`"open":true,"run":"1"`:                                                                "needs clock or complete_before",
		`"open":true`:                                                                          "needs a new run",
		`"ask_vacant":["10.0.0.7"],"events":[]`:                                                "upgrade the agent",
	} {
		if _, err := decodeLeases([]byte(`{"source":"s",` + body + `}`)); err == nil || err.Code != api.CodeInvalid || !strings.Contains(err.Message, want) {
			t.Errorf("%s\n got %v\nwant %s", body, err, want)
		}
	}
}

func TestFlowMayBeSpeltInAnyValidWay(t *testing.T) {
	want := api.Flow{
		Time: time.Date(2027, 1, 5, 3, 0, 1, 250e6, time.UTC),
		Src:  netip.MustParseAddrPort("10.4.0.7:51312"), Dst: netip.MustParseAddrPort("[2001:db8::2]:8443"),
	}
	for _, body := range []string{
		"\uFEFF" + batchOf(goodFlow) + "\r\n",
		batchOf(`{"dst":"[2001:db8::2]:8443", "proto":{"a":[6]}, "\u0073rc":"10.4.0.7\u003a51312", "time":"2027-01-05t05:00:01.25+02:00"}`),
	} {
		r, err := decodeFlows([]byte(body))
		if err != nil || len(r.Flows) != 1 || !r.Flows[0].Time.Equal(want.Time) || r.Flows[0].Src != want.Src || r.Flows[0].Dst != want.Dst {
			t.Errorf("%s: got %+v, %v", body, r, err)
		}
	}
}

func TestOneFlowOverTheLimitIsTooLarge(t *testing.T) {
	most := strings.Repeat(goodFlow+",", api.MaxFlows-1) + goodFlow
	if _, err := decodeFlows([]byte(batchOf(most))); err != nil {
		t.Fatal(err)
	}
	if _, err := decodeFlows([]byte(batchOf(most, goodFlow))); err == nil || err.Code != api.CodeTooLarge {
		t.Fatalf("got %v", err)
	}
}

// FuzzDecodeFlows compares the flow reader with the library's own.
func FuzzDecodeFlows(f *testing.F) {
	f.Add([]byte(batchOf(goodFlow, goodFlow)))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, refusal := decodeFlows(data)
		var want api.FlowRequest
		if refusal != nil || jsonv2.Unmarshal(data, &want) != nil || len(want.Flows) == 0 {
			return
		}
		if !reflect.DeepEqual(*got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

func FuzzDecodeLeases(f *testing.F) {
	f.Add([]byte(`{"source":"s","events":[{"kind":"release","time":"2027-01-05T03:00:00Z","address":"::1","workload":"w"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, refusal := decodeLeases(data); refusal == nil && r.Check() != nil {
			t.Fatalf("took %+v", r)
		}
	})
}

func BenchmarkDecodeFlows(b *testing.B) {
	flows := make([]string, 250)
	for i := range flows {
		flows[i] = fmt.Sprintf(`{"time":"2027-01-05T03:00:01.%09dZ","src":"10.4.%d.7:51312","dst":"10.9.3.%d:8443"}`, i*7919, i, i)
	}
	data := []byte(batchOf(flows...))
	for name, decode := range map[string]func(){
		"ours":    func() { _, _ = decodeFlows(data) },
		"json-v1": func() { _ = json.Unmarshal(data, new(api.FlowRequest)) },
		"json-v2": func() { _ = jsonv2.Unmarshal(data, new(api.FlowRequest)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				decode()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(flows)), "ns/flow")
		})
	}
}
