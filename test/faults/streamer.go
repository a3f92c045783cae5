package main

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

const (
	streamerCount = 4
	streamedBatch = 2000
)

// An addition is what one call gave to the Go client: a marker, so many times over. Its entry
// runs from the call until the client has reported every copy as acknowledged.
type addition struct {
	Marker flow
	Copies int
}

// A streamer is a probe of the Go client, on streams. The record has what it was given and not
// what it sent, so the client's batching, credit, backlog and retries are all under test.
type streamer struct {
	*workload
	index int
	probe *client.Probe
	marks int

	mu      sync.Mutex
	pending map[uint16]*owed // By the marker's port.
}

type owed struct {
	entry
	copies int
}

// markers counts the addresses that send markers: those of the probes, then those of the streamers.
func (p plan) markers() int { return p.probes() + streamerCount }

// startStreamers returns once the cluster waits for each of them.
func (w *workload) startStreamers(ctx context.Context, c *client.Client) (streamers []*streamer) {
	for i := range streamerCount {
		s := &streamer{workload: w, index: w.probes() + i, pending: map[uint16]*owed{}}
		var err error
		s.probe, err = c.NewProbe(client.ProbeConfig{
			Source: w.Prefix + "streamer" + strconv.Itoa(i), Spread: 1 + i/2,
			BatchFlows: streamedBatch, BatchDelay: batchEvery / 5, OnBatch: s.note,
		})
		must(err)
		s.add(ctx, 2*streamedBatch) // A batch for each of its names.
		s.expect(s.probe.Flush(ctx))
		streamers = append(streamers, s)
	}
	return streamers
}

func (s *streamer) expect(err error) {
	if err != nil {
		s.record.broken("client-delivers", "streamer %d: %v", s.index, err)
	}
}

func (s *streamer) add(ctx context.Context, copies int) {
	s.marks++
	at, src, dst := now(), probeAddress(s.index), netip.AddrPortFrom(tallyAddress, uint16(s.marks))
	flows := make([]api.Flow, copies)
	for i := range flows {
		flows[i] = api.Flow{Time: at, Src: netip.AddrPortFrom(src, uint16(1+rand.IntN(60000))), Dst: dst}
	}
	marker := flow{Time: at, Src: endpoint(src, 1), Dst: dst.String()}
	s.mu.Lock()
	s.pending[dst.Port()] = &owed{entry{Sent: at, Added: &addition{marker, copies}}, copies}
	s.mu.Unlock()
	s.expect(s.probe.Add(ctx, flows...))
	s.probe.Advance(at)
}

// note takes a batch's fate. A streamer keeps to its progress, so none may be late or given up.
func (s *streamer) note(r client.Report) {
	if r.Count > 0 && !r.Fate.Acknowledged() {
		s.record.broken("client-delivers", "batch %s/%d was %s: %v", r.Source, r.Seq, r.Fate, r.Err)
		return
	}
	copies := map[uint16]int{}
	for _, f := range r.Flows() {
		copies[f.Dst.Port()]++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for port, n := range copies {
		o := s.pending[port]
		if o == nil || o.copies < n {
			s.record.broken("client-delivers", "batch %s/%d has more of marker %d than was added", r.Source, r.Seq, port)
		} else if o.copies -= n; o.copies == 0 {
			o.Done = now()
			s.record.add(o.entry)
			delete(s.pending, port)
		}
	}
}

func (s *streamer) play(ctx, running context.Context) {
	mean := max(1, s.Streamed/streamerCount/int(time.Second/batchEvery))
	for sleep(running, batchEvery) {
		s.add(ctx, 1+rand.IntN(2*mean))
	}
	s.finish(ctx)
}

func (s *streamer) finish(ctx context.Context) {
	s.expect(s.probe.Close(ctx))
	s.mu.Lock()
	defer s.mu.Unlock()
	for port, o := range s.pending {
		s.record.broken("client-delivers", "streamer %d never reported %d copies of marker %d", s.index, o.copies, port)
		s.record.add(o.entry)
	}
}
