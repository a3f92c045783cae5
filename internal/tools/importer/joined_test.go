package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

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

func TestCapturesThatShareNoConnectionCountOnceInAnyCompany(t *testing.T) {
	a, b, c := capture(0, 500, 0), capture(500, 503, 0), capture(503, 900, 0)
	cluster := ingesttest.Start(t)
	for _, texts := range [][]string{{a}, {a, b, c}, {b}, {c, b}} {
		if _, err := importTexts(t, cluster, texts...); err != nil {
			t.Fatal(err)
		}
	}
	wantAllEnded(t, cluster.State(), 900)
}

func TestACaptureThatWasJoinedIsRefusedInOtherCompany(t *testing.T) {
	a, b, c := capture(0, 500, 0)+capture(510, 900, 0), capture(498, 503, time.Microsecond), capture(502, 505, time.Millisecond)
	cluster := ingesttest.Start(t)
	for range 2 {
		if _, err := importTexts(t, cluster, a, b); err != nil {
			t.Fatal(err)
		}
	}
	for _, texts := range [][]string{{a}, {b}, {b, c}, {a, b, c}} {
		if _, err := importTexts(t, cluster, texts...); err == nil || !strings.Contains(err.Error(), "would count twice") {
			t.Errorf("got %v", err)
		}
	}
	wantAllEnded(t, cluster.State(), 893)
}

func TestCapturesThatWereBegunOneByOneAreFinishedSo(t *testing.T) {
	a, b := capture(0, 500, 0), capture(498, 503, time.Microsecond)
	cluster := ingesttest.Start(t)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// As 0.4.0 left them: held, with no marks.
	for i, text := range []string{a, b} {
		if i == 1 {
			if _, err := importTexts(t, cluster, a, b); err == nil || !strings.Contains(err.Error(), "was imported before") {
				t.Fatalf("with one of the two known, got %v", err)
			}
		}
		alone := ingesttest.Start(t)
		if _, err := importTexts(t, alone, text); err != nil {
			t.Fatal(err)
		}
		for name := range alone.State().Sources {
			if _, isMark := parseMark(name); !isMark {
				sender := c.NewSender(name)
				o := sender.Send(t.Context(), new(wire.Encoder).Append(nil, wire.Header{Source: name, Run: run, CompleteBefore: start * 1e9}, nil))
				if sender.Close(); o.Err != nil {
					t.Fatal(o.Err)
				}
			}
		}
	}
	if _, err := importTexts(t, cluster, a, b); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster.State(), 505)
}

func TestAMarkIsEndedThoughHistoryHasMovedOn(t *testing.T) {
	cluster, text := ingesttest.Start(t), flows(20_005, 80)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) > 0 {
			return ingesttest.Fault{Refuse: api.CodeUnavailable}
		}
		return ingesttest.Fault{}
	})
	if _, err := importWith(t, cluster, Options{Patience: time.Second}, text); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
	cluster.ExpiredBefore = time.Unix(start+1, 0)
	if _, err := importTexts(t, cluster, text); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster.State(), 20_005)
}

func TestAQuestionThatHangsIsAskedAgain(t *testing.T) {
	t.Parallel()
	im, tries := &importer{Options: Options{Patience: 30 * time.Second}}, 0
	if err := im.insist(t.Context(), "ask", func(ctx context.Context) error {
		if tries++; tries == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}); err != nil {
		t.Fatal(err)
	}
}
