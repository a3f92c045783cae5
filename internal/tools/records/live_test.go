package records

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/wire"
)

const oneSecond = int64(time.Second)

// A traffic is a generated capture, with each shape of connection that the reduction knows.
type liveTraffic struct {
	*rand.Rand
	strings.Builder
}

func (g *liveTraffic) event(at time.Duration, from, to side, extra string, flags ...string) string {
	when := time.Date(2024, 5, 1, 3, 0, 0, 0, time.UTC)
	line := strings.Replace(hubbleEvent(0, from, to, extra, flags...), when.Format(time.RFC3339), when.Add(at).Format(time.RFC3339Nano), 1)
	for _, s := range []side{from, to} {
		label := "reserved:world"
		if strings.HasPrefix(s.address, "10.9.") {
			label = "reserved:host"
		}
		if s.pod == "" {
			line = strings.Replace(line, `"k8s:app="`, `"`+label+`"`, 1)
		}
	}
	return line
}

// view writes one view of a connection that opens at once.
func (g *liveTraffic) view(at, lasts time.Duration, from, to side, extra, mask string) {
	g.WriteString(masked(g.event(at, from, to, call+extra, "SYN"), mask))
	for t := at + 2*time.Millisecond; t < at+lasts; t += 4*time.Second + time.Duration(g.Int64N(2*oneSecond)) {
		g.WriteString(masked(g.event(t, from, to, call+extra, "ACK"), mask))
	}
	g.WriteString(masked(g.event(at+lasts, from, to, call+extra, "FIN"), mask))
}

func (g *liveTraffic) connection(n int) {
	const ms, service = time.Millisecond, `,"destination_service":{"name":"checkout"}`
	at, lasts := time.Duration(g.Int64N(60*oneSecond)), []time.Duration{5 * ms, 12 * time.Second, 100 * time.Second}[g.IntN(3)]
	if g.IntN(4) == 0 { // Its views begin in different windows.
		at = at.Truncate(10*time.Second) + 10*time.Second - ms/2
	}
	from, to := side{fmt.Sprintf("10.0.1.%d:%d", n, 40000+n), "cart-1"}, side{fmt.Sprintf("10.0.2.%d:8080", n), "checkout-1"}
	node := side{fmt.Sprintf("10.9.0.1:%d", 40000+n), ""}
	switch g.IntN(10) {
	case 0:
		g.view(at, lasts, from, to, "", "")
	case 1:
		g.view(at, lasts, from, clusterIP, service, "")
		g.view(at+ms, lasts, from, to, "", "")
	case 2:
		g.view(at, lasts, from, to, "", "")
		g.view(at+ms, lasts, node, to, "", "")
	case 3:
		g.view(at, lasts, from, to, "", "")
		g.view(at+ms, lasts, side{fmt.Sprintf("10.0.1.%d:61000", n), from.pod}, to, "", "10.9.0.1")
	case 4:
		g.view(at, lasts, from, side{"10.9.0.1:30080", ""}, "", "")
		g.view(at+ms, lasts, node, to, "", "")
	case 5:
		g.WriteString(g.event(at, from, to, call, "SYN") + g.event(at+ms, to, from, reply, "RST"))
	case 6:
		waits := []time.Duration{0, 1, 3, 7, 15, 31, 63, 127}[:1+g.IntN(8)]
		for _, wait := range waits {
			g.WriteString(g.event(at+wait*(time.Second-ms), from, to, call, "SYN"))
		}
		if g.IntN(2) == 0 {
			g.WriteString(g.event(at+waits[len(waits)-1]*(time.Second-ms)+ms/4, from, to, call, "ACK"))
		}
	case 7:
		answer := []string{g.event(at+ms, to, from, reply), g.event(at+2*time.Second, from, to, call+`,"verdict":"DROPPED"`), ""}[g.IntN(3)]
		g.WriteString(strings.ReplaceAll(g.event(at, from, to, call)+answer, "TCP", "UDP"))
	case 8:
		g.WriteString(g.event(at, from, to, unknown, "ACK"))
	case 9:
		g.WriteString(g.event(at, side{fmt.Sprintf("10.0.1.%d:0", n), from.pod}, clusterIP, `"sock_xlate_point":"`+beforeTranslation+`"`+service))
	}
}

func generatedTraffic(seed uint64) string {
	g := liveTraffic{Rand: rand.New(rand.NewPCG(seed, 0))}
	for n := range 60 {
		g.connection(n)
	}
	return g.String()
}

// A timedEvent is one event, and when it reaches a reducer.
type timedEvent struct {
	RelayMessage
	arrives int64
}

// eventsOf returns a capture's events one by one, and the flows that an import makes of them, if it has every answer.
func eventsOf(t *testing.T, text string) (events []timedEvent, imported []wire.Flow) {
	var whole capture
	err := read(t.Context(), strings.NewReader(text), &Options{Zone: time.UTC}, func(p parsed) error {
		whole.add(&p.hubble)
		for _, e := range p.hubble.packets {
			events = append(events, timedEvent{RelayMessage{Time: e.Time, events: hubbleEvents{packets: []packet{e}}}, e.Time})
		}
		for _, e := range p.hubble.sockets {
			events = append(events, timedEvent{RelayMessage{Time: e.Time, events: hubbleEvents{sockets: []socketEvent{e}}}, e.Time})
		}
		for _, e := range p.hubble.errors {
			events = append(events, timedEvent{RelayMessage{Time: e.Time, events: hubbleEvents{errors: []icmpError{e}}}, e.Time})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	whole.tieErrors()
	_, imported = whole.rows(map[tie]bool{}, math.MaxInt64)
	return events, imported
}

// reduceLive gives events to a reducer second by second, repeats some, and now and then goes on from what it saved.
// It returns the flows in order, and when each was returned.
func reduceLive(t *testing.T, events []timedEvent, random *rand.Rand) (flows []wire.Flow, sentAt map[wire.Flow]int64) {
	for _, e := range events {
		if e.arrives += random.Int64N(10 * oneSecond); random.IntN(3) == 0 {
			events = append(events, e)
		}
	}
	slices.SortFunc(events, func(a, b timedEvent) int { return cmp.Compare(a.arrives, b.arrives) })
	r, sentAt := new(Reducer), map[wire.Flow]int64{}
	var saves [][]byte
	for now, end := events[0].arrives, events[len(events)-1].arrives+200*oneSecond; now < end && len(events)+r.Len() > 0; now += oneSecond {
		var fresh Events
		for ; len(events) > 0 && events[0].arrives < now; events = events[1:] {
			if events[0].Time >= r.Closed {
				fresh.Add(&events[0].RelayMessage)
			}
		}
		var some []wire.Flow
		if random.IntN(2) == 0 {
			some, _ = r.Glance(&fresh, now)
		} else {
			some, _ = r.Reduce(&fresh, now, now-12*oneSecond)
		}
		for _, f := range some {
			flows, sentAt[f] = append(flows, f), now
		}
		saves = saveAndRestart(t, r, saves, random)
	}
	if r.Len() > 0 {
		t.Errorf("%d connections are held for ever", r.Len())
	}
	slices.SortFunc(flows, compareFlows)
	return flows, sentAt
}

func saveAndRestart(t *testing.T, r *Reducer, saves [][]byte, random *rand.Rand) [][]byte {
	all := random.IntN(10) == 0
	if all {
		saves = nil
	}
	data, err := r.Save(all)
	if saves = append(saves, data); random.IntN(10) == 0 {
		*r = Reducer{Closed: r.Closed}
		for _, data := range saves {
			err = cmp.Or(err, r.Load(data))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return saves
}

func TestAStreamGivesTheFlowsOfAnImport(t *testing.T) {
	captures := map[string]string{}
	for seed := range uint64(12) {
		captures[fmt.Sprint("seed ", seed)] = generatedTraffic(seed)
	}
	captures["an error that fits two calls"] = datagramTo(53, 499) + datagramTo(54, 500) + refusalAt(501, atEndpoint)
	paths, _ := filepath.Glob("testdata/hubble-*.jsonl")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		captures[path] = string(text)
	}
	for name, text := range captures {
		events, want := eventsOf(t, text)
		got, _ := reduceLive(t, events, rand.New(rand.NewPCG(uint64(len(text)), 1)))
		excess := map[wire.Flow]int{}
		for _, f := range got {
			excess[f]++
		}
		for _, f := range want {
			excess[f]--
		}
		for f, n := range excess {
			if n != 0 {
				t.Errorf("%s: the stream has %+d of %+v", name, n, f.API())
			}
		}
	}
}

// A story is what happened on a connection, as events, and the calls that it truly had.
type story struct {
	liveTraffic
	from, to side
	// viaService says that the caller's packets are seen before a Service's translation too.
	viaService bool
	truth      []string
}

func (s *story) send(at time.Duration, extra string, flags ...string) {
	if s.viaService {
		s.WriteString(s.event(at, s.from, clusterIP, call+`,"destination_service":{"name":"checkout"}`, slices.Clone(flags)...))
	}
	s.WriteString(s.event(at, s.from, s.to, extra, flags...))
}

func (s *story) answer(at time.Duration, flags ...string) {
	s.WriteString(s.event(at, s.to, s.from, reply, flags...))
}

func (s *story) had(at time.Duration, failed bool) {
	s.truth = append(s.truth, fmt.Sprint(s.from.address, " in ", int(at/time.Second/10), " failed ", failed))
}

// tell plays a call that is refused or ignored, or one that works for a while and is then closed, cut off or left to a next tenant.
func (s *story) tell(n int) {
	const ms, dropped = time.Millisecond, `"verdict":"DROPPED"`
	s.from, s.to = side{fmt.Sprintf("10.0.1.%d:%d", n, 40000+n), "cart-1"}, side{fmt.Sprintf("10.0.2.%d:8080", n), "checkout-1"}
	at, kind := time.Duration(s.IntN(3)*10_000+s.IntN(5000))*ms, s.IntN(7)
	s.viaService = kind == 6
	s.send(at, call, "SYN")
	if s.had(at, kind < 2); kind == 0 {
		s.WriteString(tcpLayer.ReplaceAllString(s.event(at+900*ms, s.to, s.from, unknown), `"l4":{"ICMPv4":{"type":3,"code":3}}`))
	}
	if kind < 2 {
		return
	}
	s.answer(at+ms, "SYN", "ACK")
	s.send(at+2*ms, call, "ACK")
	for range s.IntN(5) {
		at += 10 * time.Second
		s.send(at, call, "ACK")
		s.answer(at+ms, "ACK")
		s.had(at, false)
	}
	if kind == 2 {
		s.answer(at+3*ms, "FIN", "ACK")
	}
	replaced := kind == 3 || kind == 6 && s.IntN(2) == 0
	if replaced {
		s.to.pod = "mail-1"
	}
	for range 1 + s.IntN(5) {
		at += time.Duration(1+s.IntN(2)*s.IntN(6)) * 10 * time.Second
		switch kind {
		case 2, 4:
			s.send(at, call, "ACK")
			s.answer(at+4*time.Second, "RST")
		case 3:
			s.send(at, call, "ACK")
		default:
			s.send(at, dropped, "ACK")
		}
		if kind != 2 && !replaced {
			s.had(at, true)
		}
	}
}

var tcpLayer = regexp.MustCompile(`"l4":.*?}}}`)

func TestAStreamCountsNoStrayAndFailsWhatWasRefused(t *testing.T) {
	for seed := range uint64(10) {
		s := story{liveTraffic: liveTraffic{Rand: rand.New(rand.NewPCG(seed, 0))}}
		for n := range 40 {
			s.tell(n)
		}
		events, _ := eventsOf(t, s.String())
		flows, _ := reduceLive(t, events, s.Rand)
		excess := map[string]int{}
		for _, f := range flows {
			c := f.API()
			excess[fmt.Sprint(c.Src, " in ", c.Time.Minute()*6+c.Time.Second()/10, " failed ", c.Failed)]++
			if !f.Counts() || !strings.HasPrefix(c.Dst.String(), "10.0.2.") {
				t.Errorf("seed %d: %+v is no call to a backend", seed, c)
			}
		}
		for _, had := range s.truth {
			excess[had]--
		}
		if maps.DeleteFunc(excess, func(_ string, n int) bool { return n == 0 }); len(excess) > 0 {
			t.Errorf("seed %d: the stream has %v", seed, excess)
		}
	}
}

func TestAStreamFailsARefusedDatagram(t *testing.T) {
	text := strings.Replace(hubbleEvent(1, client, server, call), "TCP", "UDP", 1) +
		tcpLayer.ReplaceAllString(hubbleEvent(1, server, client, unknown), `"l4":{"ICMPv6":{"type":1,"code":4}}`)
	for seed := range uint64(20) {
		events, _ := eventsOf(t, text)
		if flows, _ := reduceLive(t, events, rand.New(rand.NewPCG(seed, 0))); len(flows) != 1 || !flows[0].Failed {
			t.Errorf("seed %d: got %+v", seed, flows)
		}
	}
}

func TestALoneSYNOfNoNamedNodeDoesNotFailWhileEventsAreMissing(t *testing.T) {
	events, _ := eventsOf(t, hubbleEvent(1, client, server, call, "SYN"))
	var fresh Events
	fresh.Add(&events[0].RelayMessage)
	r := Reducer{Unsure: events[0].Time + oneSecond}
	if flows, _ := r.Reduce(&fresh, events[0].Time+30*oneSecond, events[0].Time+18*oneSecond); len(flows) != 1 || flows[0].Failed {
		t.Errorf("got %+v", flows)
	}
}

func TestALoneSYNFailsWhileEventsAreMissingOnlyIfItsNodeLacksNone(t *testing.T) {
	events, _ := eventsOf(t, hubbleEvent(1, client, server, call+`,"node_name":"default/own"`, "SYN"))
	for sound, failed := range map[string]bool{"own": true, "other": false} {
		var fresh Events
		fresh.Add(&events[0].RelayMessage)
		r := Reducer{Unsure: events[0].Time + oneSecond, Sound: map[string]bool{sound: true}}
		if flows, _ := r.Reduce(&fresh, events[0].Time+30*oneSecond, events[0].Time+18*oneSecond); len(flows) != 1 || flows[0].Failed != failed || flows[0].Witness == failed {
			t.Errorf("if %s is sound, got %+v", sound, flows)
		}
	}
}

func TestLateViewsNeverCountAConnectionTwice(t *testing.T) {
	for seed := range uint64(20) {
		g := liveTraffic{Rand: rand.New(rand.NewPCG(seed, 0))}
		g.view(time.Second, 45*time.Second, client, clusterIP, `,"destination_service":{"name":"checkout"}`, "")
		g.view(time.Second+time.Millisecond, 45*time.Second, client, server, "", "")
		events, want := eventsOf(t, g.String())
		delay := g.Int64N(10 * oneSecond)
		for i, e := range events {
			if e.events.packets[0].atService == (seed%2 == 0) {
				events[i].arrives += delay
			}
		}
		if got, _ := reduceLive(t, events, g.Rand); len(got) != len(want) {
			t.Errorf("seed %d: got %d flows, want %d", seed, len(got), len(want))
		}
	}
}

func TestAFlowIsSentAsSoonAsItIsDecided(t *testing.T) {
	syn := hubbleEvent(1, client, server, call, "SYN")
	for text, within := range map[string]time.Duration{
		syn + hubbleEvent(1, client, server, call, "ACK"):  2 * time.Second,
		syn + hubbleEvent(1, server, client, reply, "RST"): 2 * time.Second,
		syn + hubbleEvent(4, client, server, call, "SYN"):  4 * time.Second,
	} {
		events, want := eventsOf(t, text)
		if _, sentAt := reduceLive(t, events, rand.New(rand.NewPCG(1, 1))); sentAt[want[0]] != want[0].Time+int64(within) {
			t.Errorf("sent %v, want %v after %v, from\n%s", sentAt, want, within, text)
		}
	}
}

func TestADroppedHandshakeFailsOnlyIfItsRepeatsDo(t *testing.T) {
	const dropped = `,"verdict":"DROPPED"`
	for began := range 10 {
		lostAnswer := hubbleEvent(began, client, server, call, "SYN") + hubbleEvent(began, server, client, reply+dropped, "SYN", "ACK")
		for _, drop := range []string{hubbleEvent(began, client, server, call+dropped, "SYN"), lostAnswer} {
			for wait := range 4 { // With no wait, there is no repeat.
				text := drop
				if wait > 0 {
					text += hubbleEvent(began+wait, client, server, call, "SYN") + hubbleEvent(began+wait, client, server, call, "ACK")
				}
				events, want := eventsOf(t, text)
				got, sentAt := reduceLive(t, events, rand.New(rand.NewPCG(1, 1)))
				if !slices.Equal(got, want) || wait == 0 && (!got[0].Failed || sentAt[got[0]] > got[0].Time+6*oneSecond) {
					t.Errorf("sent %v, want %v, from\n%s", sentAt, want, text)
				}
			}
		}
	}
}

func FuzzRelayMessage(f *testing.F) {
	f.Add([]byte("\x0a\x20\x2a\x14\x0a\x0810.0.0.1\x12\x0810.0.0.2\x32\x08\x0a\x06\x08\xd0\x86\x03\x10\x50\xca\x3e\x06\x08\x80\x80\x80\x80\x06"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = RelayNodes(data)
		var m RelayMessage
		if m.Unmarshal(data) != nil || m.Record.Time == 0 {
			return
		}
		var fresh Events
		fresh.Add(&m)
		flows, _ := new(Reducer).Reduce(&fresh, m.Time+1, m.Time+1)
		for _, flow := range append(flows, m.Record) {
			if err := flow.API().Check(); err != nil {
				t.Errorf("a cluster would refuse %v: %v", flow, err)
			}
		}
	})
}
