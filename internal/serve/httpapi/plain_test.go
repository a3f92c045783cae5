package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

var plainBodies = []string{
	batchOf(goodFlow, goodFlow),
	"\uFEFF" + batchOf(goodFlow) + "\r\n",
	"{\"flows\" : [\n\t{ \"failed\": true, \"dst\": \"0.0.0.0:0\", \"src\": \"255.20.3.100:65535\",\r\n \"time\": \"2199-12-31T23:59:59.999999999Z\" } ],\n" +
		`"source": "p", "run": "r", "seq": 2, "network": "east", "local": ["10.0.0.0/8"], "lost": 3}`,
	batchOf(`{"time":"2027-01-05T03:00:01+02:00","src":"1.2.3.4:080","dst":"[::ffff:1.2.3.4]:1","failed":false}`,
		`{"time":"2027-01-05T03:00:01.5+02:00","src":"1.2.3.4:5","dst":"1.2.3.4:6"}`,
		`{"time":"2027-01-05T03:00:01.05-02:00","src":"1.2.3.4:5","dst":"1.2.3.4:6"}`),
}

// checkTranscoding compares the transcoder with decodeFlows, and with encoding/json if it
// scanned the body, which it reports.
func checkTranscoding(t *testing.T, tc *flowTranscoder, body []byte) (scanned bool) {
	t.Helper()
	got, gotRefusal := tc.appendBatch(nil, body)
	var want []byte
	request, wantRefusal := decodeFlows(body)
	if wantRefusal == nil {
		want = new(wire.Encoder).AppendRequest(nil, request)
	}
	if !bytes.Equal(got, want) || !reflect.DeepEqual(gotRefusal, wantRefusal) {
		t.Fatalf("%q\n got %x, %v\nwant %x, %v", body, got, gotRefusal, want, wantRefusal)
	}
	_, scanned = tc.scan(body)
	var members map[string]json.RawMessage
	var flows []api.Flow
	if !scanned || json.Unmarshal(bytes.TrimPrefix(body, byteOrderMark), &members) != nil || json.Unmarshal(members["flows"], &flows) != nil {
		return scanned
	}
	for i, f := range flows {
		if len(flows) != len(tc.flows) || wire.FlowFrom(f) != tc.flows[i] {
			t.Fatalf("%q: got %v, and encoding/json %v", body, tc.flows, flows)
		}
	}
	return true
}

func TestPlainListsAreScanned(t *testing.T) {
	for _, body := range plainBodies {
		if !checkTranscoding(t, new(flowTranscoder), []byte(body)) {
			t.Errorf("not scanned: %s", body)
		}
	}
}

func TestOtherBodiesAreLeftToTheDecoder(t *testing.T) {
	list := `"flows":[` + goodFlow + `]`
	second := func(old, other string) string { return batchOf(goodFlow, strings.Replace(goodFlow, old, other, 1)) }
	for _, body := range []string{
		`{"source":"p","run":"r","seq":1,"old":{` + list + `},"flows":[]}`,
		`{"source":"p","run":"r","seq":1,"x\` + list + `,"flows":[]}`,
		`{"source":"p","run":"r","seq":1,` + list + `,"flows":[]}`,
		`{"source":"p",` + list + `}`,
		second(`.25Z`, `.2500000001Z`), second(`.25Z`, `,25Z`), second(`.25Z`, `.Z`), second("2027", "2200"),
		second(`::2]`, `::2%eth0]`), second(".0.", ".00."), second("10.", "4294967306."), second("51312", "4294967297"),
		second(`"src"`, `"dst":"1.1.1.1:1","src"`), second(`"src"`, `"failed":tfalse,"src"`), second(`"}`, `",}`),
		batchOf(strings.Repeat(goodFlow+",", api.MaxFlows) + goodFlow),
	} {
		if checkTranscoding(t, new(flowTranscoder), []byte(body)) {
			t.Errorf("scanned: %.300s", body)
		}
	}
}

func TestDamagedBodiesFareAsWithTheDecoder(t *testing.T) {
	const alphabet = `0123456789.,:"\[]{}Zz+- tf%`
	random, tc := rand.New(rand.NewPCG(1, 2)), new(flowTranscoder)
	for _, body := range plainBodies {
		for at := range len(body) {
			checkTranscoding(t, tc, []byte(body[:at]))
			checkTranscoding(t, tc, []byte(body[:at]+body[at+1:]))
			for range 8 {
				c := string(alphabet[random.IntN(len(alphabet))])
				checkTranscoding(t, tc, []byte(body[:at]+c+body[at+random.IntN(2):]))
			}
		}
	}
}

func FuzzTranscodeFlows(f *testing.F) {
	for _, body := range plainBodies {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) { checkTranscoding(t, new(flowTranscoder), body) })
}

func BenchmarkTranscodeFlows(b *testing.B) {
	random, flows := rand.New(rand.NewPCG(1, 2)), make([]string, 250)
	end := func() string {
		return fmt.Sprintf("10.%d.%d.%d:%d", random.IntN(256), random.IntN(256), random.IntN(256), random.IntN(65536))
	}
	for i := range flows {
		flows[i] = fmt.Sprintf(`{"time":"2027-01-05T03:00:01.%09dZ","src":%q,"dst":%q}`, i*3_999_991, end(), end())
	}
	body, tc := []byte(batchOf(flows...)), new(flowTranscoder)
	var batch []byte
	b.ReportAllocs()
	for b.Loop() {
		batch, _ = tc.appendBatch(batch[:0], body)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(flows)), "ns/flow")
}
