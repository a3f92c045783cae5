package client

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// spooledWithin is how old a file's flows are taken to have been as it was written, if it has no label.
// It is the cluster's default slack.
const spooledWithin = 100 * time.Second

// labelFormat ends a spool file's name: its source's checksum, its seq, its watching_since and its run.
const labelFormat = "-%08x-%d-%d-%16s.batch"

func sourceSum(source string) uint32 { return crc32.Checksum([]byte(source), castagnoli) }

// label says which batch a file holds, in case that can't be read.
func (p *parcel) label() string {
	return fmt.Sprintf(labelFormat, sourceSum(p.source), p.seq, p.watchingSince, p.run)
}

// recall names a parcel whose file could not be read by its label, if it has one and is of one of the sources.
func (p *parcel) recall(sources []string) {
	var sum uint32
	var seq uint64
	var since int64
	var run string
	_, label, _ := strings.Cut(filepath.Base(p.file), filepath.Ext(spoolName))
	if _, err := fmt.Sscanf(label, labelFormat, &sum, &seq, &since, &run); err != nil || p.source != "" {
		return
	}
	for _, source := range sources {
		if sourceSum(source) == sum {
			p.source, p.run, p.seq, p.watchingSince = source, run, seq, since
		}
	}
}

// reportDamage tells the cluster of a damaged file, and only then sets that aside, so that a restart
// can't drop the report. It goes under the batch's own name, since an end waits for every seq. Meanwhile
// the parcel is in flight, and holds progress. It returns false if the loss has yet to be reported.
func (o *outbox) reportDamage(p *parcel) bool {
	h := wire.Header{Source: p.source, Run: p.run, Seq: p.seq, WatchingSince: p.watchingSince}
	if p.source == "" {
		h = o.run.header(o.voices[0].name)
		// A cluster that has heard no more of the source marks the time since then.
		if info, err := os.Stat(p.file); err == nil {
			h.WatchingSince = min(h.WatchingSince, max(1, info.ModTime().Add(-spooledWithin).UnixNano()))
		}
	}
	p.loss().report(&h)
	o.mu.Lock()
	sender := o.senderLocked(h.Source)
	o.mu.Unlock()
	for {
		h.Clock = time.Now().UnixNano()
		var outcome Outcome
		e := errandFor(o.run.emptyBatch(h))
		e.again = o.persist
		sender.send(o.ctx, e, &outcome)
		switch {
		case outcome.Err == nil || api.CodeOf(outcome.Err) == api.CodeConflict: // Then the cluster has the batch itself.
			o.spool.setAside(p)
			return true
		case o.ctx.Err() != nil || aboutContent(outcome.Err):
			return false
		}
		o.failed(outcome.Err)
		wait.For(o.ctx, retryRefused)
	}
}
