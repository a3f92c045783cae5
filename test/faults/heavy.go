package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// With -heavy each probe has a twin in its slot, whose batches are a marker alone. The twins that
// one node leads send it many times over. That node is then too busy, so the slots that move are
// the ones whose every batch is checked, even while their own probes are cut off.

const (
	slotCount    = 1024
	heavyCopies  = 100_000 // The most that a batch may have: 400,000 flows a second from a twin.
	routingEvery = 200 * time.Millisecond
)

func slotOf(source string) int { return int(xxhash.Sum64String(source) % slotCount) }

func (p plan) probes() int {
	if p.Heavy {
		return 2 * probeCount
	}
	return probeCount
}

func (p plan) probeName(index int) string {
	if index < probeCount {
		return fmt.Sprintf("%sprobe%d", p.Prefix, index)
	}
	slot := slotOf(p.probeName(index - probeCount))
	for try := 0; ; try++ {
		if name := fmt.Sprintf("%stwin%d-%d", p.Prefix, index, try); slotOf(name) == slot {
			return name
		}
	}
}

// logOf gives the log of a probe and its twin.
func (w *workload) logOf(r reply, probe int) int { return r.Slots[slotOf(w.probeName(probe))] }

// leaderOf gives the address of the node that leads a probe's log, or "".
func (w *workload) leaderOf(r reply, probe int) string {
	if log := w.logOf(r, probe); log < len(r.Leaders) {
		return r.Leaders[log]
	}
	return ""
}

// byLeader groups the probes by the node that leads their log, if one does.
func (w *workload) byLeader(r reply) map[string][]int {
	led := map[string][]int{}
	for i := range probeCount {
		if leader := w.leaderOf(r, i); leader != "" {
			led[leader] = append(led[leader], i)
		}
	}
	return led
}

func (c *caller) routing(node string) (reply, bool) {
	e := c.do(node, "/v1/routing", nil, time.Second)
	return e.Reply, e.Status == http.StatusOK && len(e.Reply.Slots) == slotCount
}

// followSlots records the moves of the probes' slots and of the logs' leads, and keeps the weight on the node that leads
// most of them. It keeps to one node while that answers, since another may be behind.
func (w *workload) followSlots(ctx context.Context) {
	var last reply
	leaders := map[int]string{}
	for node := w.anyNode(); sleep(ctx, routingEvery); {
		r, ok := w.routing(node)
		if !ok {
			node = w.anyNode()
			continue
		}
		for i := range probeCount {
			if last.Slots != nil && w.logOf(last, i) != w.logOf(r, i) {
				w.record.add(entry{Sent: now(), Moved: fmt.Sprintf("probe %d from log %d to %d", i, w.logOf(last, i), w.logOf(r, i))})
			}
		}
		for log, leader := range r.Leaders {
			if leader != "" && leader != leaders[log] {
				w.record.add(entry{Sent: now(), Led: fmt.Sprint("log ", log), Node: leader})
				leaders[log] = leader
			}
		}
		last = r
		var busiest []int
		led := w.byLeader(r)
		for _, leader := range r.Leaders {
			if len(led[leader]) > len(busiest) {
				busiest = led[leader]
			}
		}
		for i := range w.weighted {
			w.weighted[i].Store(slices.Contains(busiest, i))
		}
	}
}

// packed gives a batch of copies in the binary form, where a column that is constant takes no bits.
func (b batch) packed() []byte {
	le, f := binary.LittleEndian, b.Flows[0]
	nanos := func(out []byte, t time.Time) []byte {
		if t.IsZero() {
			return le.AppendUint64(out, 0)
		}
		return le.AppendUint64(out, uint64(t.UnixNano()))
	}
	out := le.AppendUint16(le.AppendUint16([]byte{1, 0}, uint16(len(b.Source))), uint16(len(b.Run)))
	out = nanos(nanos(le.AppendUint64(out, uint64(b.Seq)), b.CompleteBefore), b.Clock)
	out = append(le.AppendUint32(out, uint32(b.Lost)), b.Source+b.Run...)
	out = nanos(nanos(le.AppendUint32(out, uint32(b.Copies)), f.Time), f.Time)

	src, dst := netip.MustParseAddrPort(f.Src), netip.MustParseAddrPort(f.Dst)
	columns := []uint32{0, 0}
	for _, address := range [][16]byte{src.Addr().As16(), dst.Addr().As16()} {
		for word := range slices.Chunk(address[:], 4) {
			columns = append(columns, binary.BigEndian.Uint32(word))
		}
	}
	for _, value := range append(columns, uint32(src.Port())) {
		out = binary.AppendUvarint(append(out, 0), uint64(value))
	}
	if !b.Scan {
		return binary.AppendUvarint(append(out, 0), uint64(dst.Port()))
	}
	out = binary.AppendUvarint(append(out, 16), uint64(dst.Port()))
	for i := range uint16(b.Copies) {
		out = le.AppendUint16(out, i)
	}
	return out
}
