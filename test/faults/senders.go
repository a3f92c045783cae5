package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// These faults are the clients' own. They go on beside the workload, which must not notice.

const (
	faultySenders span = "senders" // Some clients misbehaved. Every node must serve, and acknowledge promptly.
	newcomer      wait = "newcomer"

	acknowledgedWithin = time.Second
	largeBatch         = 2 << 20
)

func senderFaults() []fault {
	return []fault{
		{"idle-credit", false, misbehave(30, 100*time.Millisecond, "send nothing", takeCredit)},
		{"half-batches", false, misbehave(300, time.Second, "middle of a large batch", stopHalfWay)},
		{"idle-connections", false, misbehave(12_000, time.Second, "make way", sitIdle)},
	}
}

// A visit is one connection to a node, for a source in a slot that it leads.
type visit struct {
	net.Conn
	reader *bufio.Reader
	token  string
	slot   int
}

// misbehave makes a fault of so many clients, each of which comes back after a pause. Status must name the cause.
func misbehave(clients int, pause time.Duration, cause string, act func(visit) error) func(*trial, *node) {
	return func(t *trial, _ *node) {
		routing, _ := t.routing(t.anyNode())
		ctx, stop := context.WithTimeout(context.Background(), t.length())
		defer stop()
		span := entry{Sent: now(), Span: faultySenders, MustName: cause}
		var all sync.WaitGroup
		for range clients {
			all.Go(func() {
				slot := rand.IntN(slotCount)
				for wait := rand.N(pause); sleep(ctx, wait); wait = pause {
					_ = t.visit(ctx, routing.Leaders[routing.Slots[slot]], slot, act)
				}
			})
		}
		for _, n := range t.nodes {
			all.Go(func() { t.greet(ctx, n.address) })
		}
		span.Reply.Troubles = t.watchTroubles(ctx, t.nodes[0])
		all.Wait()
		span.Done = now()
		t.log.add(span)
	}
}

func (t *trial) visit(ctx context.Context, node string, slot int, act func(visit) error) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", node)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	v := visit{Conn: conn, token: t.caller.token, slot: slot}
	if host, _, _ := net.SplitHostPort(node); t.tls != nil {
		v.Conn = tls.Client(conn, &tls.Config{RootCAs: t.tls.RootCAs, ServerName: host})
	}
	v.reader = bufio.NewReaderSize(v.Conn, 256)
	return act(v)
}

// greet records, again and again, how long a new connection takes to get through /livez and get a small batch's credit.
func (t *trial) greet(ctx context.Context, node string) {
	for sleep(ctx, canaryEvery) {
		patient, stop := context.WithTimeout(context.Background(), quickly)
		e := entry{Sent: now(), Node: node, Waited: newcomer}
		err := t.visit(patient, node, rand.IntN(slotCount), func(v visit) error {
			if err := v.get("/livez", "", http.StatusOK); err != nil {
				return err
			}
			return v.ask(4<<10, 1)
		})
		if stop(); err != nil {
			e.Failure = err.Error()
		}
		e.Done = now()
		t.log.add(e)
	}
}

func (v visit) get(path, headers string, want int) error {
	fmt.Fprintf(v, "GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n", path, v.token, headers)
	response, err := http.ReadResponse(v.reader, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err = io.Copy(io.Discard, response.Body); response.StatusCode != want {
		err = fmt.Errorf("%s: %s", path, response.Status)
	}
	return errors.Join(err, response.Body.Close())
}

// ask opens a stream, and waits for the credit of some live batches.
func (v visit) ask(bytes int, batches uint64) error {
	err := v.get(wire.StreamPath, "Connection: Upgrade\r\nUpgrade: "+wire.CreditProtocol+"\r\n", http.StatusSwitchingProtocols)
	if err == nil {
		_, err = v.Write(wire.Ask{Slot: v.slot, Bytes: bytes, Earliest: now().UnixNano(), Total: wire.Credits{wire.Live: batches}}.AppendFrame(nil))
	}
	for notice := (wire.Notice{}); err == nil && notice.Total[wire.Live] < batches; {
		var frame []byte
		if frame, err = wire.ReadFrame(v.reader, nil, wire.MaxReplyBytes); err == nil {
			notice, err = wire.ParseNotice(frame)
		}
	}
	return err
}

// linger waits until the node hangs up, unless there was an error.
func (v visit) linger(err error) error {
	if err == nil {
		_, err = io.Copy(io.Discard, v.reader)
	}
	return err
}

// takeCredit takes all that a stream can have, and keeps it for up to 5 s.
func takeCredit(v visit) error {
	return v.linger(errors.Join(v.ask(largeBatch, wire.MaxInFlight), v.SetDeadline(time.Now().Add(rand.N(5*time.Second)))))
}

var largeFrame = wire.AppendBatchFrame(nil, wire.Live, make([]byte, largeBatch))

func stopHalfWay(v visit) error {
	err := v.ask(largeBatch, 1)
	if err == nil {
		_, err = v.Write(largeFrame[:largeBatch/4+rand.IntN(largeBatch/2)])
	}
	return v.linger(err)
}

func sitIdle(v visit) error { return v.linger(v.get("/livez", "", http.StatusOK)) }

// checkAcknowledgements holds every sound sender in a span to acknowledgedWithin.
func (c *checker) checkAcknowledgements(s *entry, entries []entry) {
	waits := map[string][]time.Duration{}
	for i := range entries {
		e, who := &entries[i], ""
		switch {
		case e.Sent.Before(s.Sent) || e.Sent.After(s.Done):
			continue
		case e.Added != nil:
			who = "the Go client"
		case e.Batch != nil && e.Intent == "":
			who = "HTTP senders"
		case e.Waited == newcomer:
			who = "new connections"
		default:
			continue
		}
		took := e.Done.Sub(e.Sent)
		refused := e.Status == http.StatusTooManyRequests || e.Status == neverSent || e.Waited == newcomer && e.Failure != ""
		if waits[who] = append(waits[who], took); took > acknowledgedWithin || refused {
			c.breach("acknowledgements", e, "%s: status %d after %v: %s%s", who, e.Status, took, e.Reply.Error.Message, e.Failure)
		}
	}
	for _, who := range []string{"the Go client", "HTTP senders", "new connections"} {
		p99, worst := percentiles(waits[who])
		c.figures = append(c.figures, fmt.Sprintf("%s   %s: %d waits, %.2f s at p99 and %.2f s at worst", stamp(s.Sent), who, len(waits[who]), p99.Seconds(), worst.Seconds()))
		if len(waits[who]) == 0 {
			c.breach("acknowledgements", s, "%s sent nothing", who)
		}
	}
}
