package main

import (
	"fmt"
	"path/filepath"
	"sync"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/wire"
)

const (
	collectors = 4
	// roundFiles is how many rounds are spooled at once: those being stored, one that waits, and the next.
	roundFiles = insertsAtOnce + 2
)

// A round is one batch of every probe, gathered for one insert.
type round struct {
	// whole and inBlocks are table expressions that read the same flows.
	whole, inBlocks string
	truth           fleet.Truth
}

type flowColumns struct {
	src, dst []uint32
	details  []uint64
}

func (c *flowColumns) add(began int64, flows []wire.Flow) {
	for i := range flows {
		f := &flows[i]
		details := uint64(f.Time-began)<<timeShift | uint64(f.SrcPort)<<sourcePortShift | uint64(f.DstPort)<<portShift | packed.Bit(f.Failed)
		c.src, c.dst, c.details = append(c.src, f.Src[3]), append(c.dst, f.Dst[3]), append(c.details, details)
	}
}

func (c *flowColumns) reset() { *c = flowColumns{c.src[:0], c.dst[:0], c.details[:0]} }

// A collector stands in for the service that would take the probes' batches and gather them.
// ClickHouse is not charged for it.
type collector struct {
	recording *fleet.Recording
	spool     string
	parts     [collectors]flowColumns
	all       flowColumns
}

func (c *collector) collect(k int) (r round, err error) {
	began, _ := c.recording.Round(k)
	var truths [collectors]fleet.Truth
	var parts sync.WaitGroup
	for i, part := range fleet.Whole.Split(collectors) {
		c.parts[i].reset()
		parts.Go(func() {
			truths[i] = c.recording.Batches(k, part, func(flows []wire.Flow) { c.parts[i].add(began.UnixNano(), flows) })
		})
	}
	parts.Wait()
	c.all.reset()
	r.truth = fleet.Truth{}
	for i, part := range c.parts {
		r.truth.Add(truths[i])
		c.all = flowColumns{append(c.all.src, part.src...), append(c.all.dst, part.dst...), append(c.all.details, part.details...)}
	}
	columns := []column{columnOf("src", "UInt32", c.all.src), columnOf("dst", "UInt32", c.all.dst), columnOf("details", "UInt64", c.all.details)}
	path := filepath.Join(c.spool, fmt.Sprint("round-", k%roundFiles))
	if r.whole, err = writeNative(path, oneBlock, columns...); err != nil {
		return r, err
	}
	r.inBlocks, err = writeNative(path+"-blocks", countingBlock, columns...)
	return r, err
}
