package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// retryRefused is how long a probe waits to try again after a refusal that time or
// an operator can cure: a time in the future, a wrong token, an unreadable file.
const retryRefused = 5 * time.Second

// A voice is one of a probe's source names. The cluster waits for each on its own.
type voice struct {
	name    string
	heard   int64 // The greatest progress that the cluster has taken.
	spoke   bool  // It has sent a batch since the last tick.
	beating bool  // A heartbeat is in flight.
}

func (o *outbox) dispatchLocked() {
	for len(o.waiting) > 0 && len(o.flying) < o.cfg.InFlight && o.ctx.Err() == nil {
		p := o.launch()
		progress, sender := o.progressLocked(p), o.senderLocked(p.source)
		o.voiceOf(p.source).spoke = true
		o.work.Go(func() { o.deliver(p, sender, progress) })
	}
}

// progressLocked returns the progress to put in a request. None is stated ahead of a
// report of lost flows, or their windows could become final without a notice.
func (o *outbox) progressLocked(sending *parcel) int64 {
	if o.lost > 0 || o.reporting > 0 {
		return 0
	}
	progress := o.progress(sending)
	if sending != nil && sending.run != o.run.name {
		// Progress also says how long a run watched, and this batch's run has stopped.
		progress = min(progress, max(1, sending.earliest))
	}
	o.stated = max(o.stated, progress)
	return progress
}

// voiceOf returns a source's voice, or a spare one for a name from an earlier run.
func (o *outbox) voiceOf(source string) *voice {
	if i := slices.IndexFunc(o.voices, func(v *voice) bool { return v.name == source }); i >= 0 {
		return o.voices[i]
	}
	return &voice{}
}

// senderLocked prefers the sender that was used last, so a quiet probe needs one connection.
func (o *outbox) senderLocked(source string) *Sender {
	idle := o.idle[source]
	if len(idle) == 0 {
		return o.client.NewSender(source)
	}
	o.idle[source] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

// deliver sends a parcel in flight, and reports what became of it.
func (o *outbox) deliver(p *parcel, sender *Sender, progress int64) {
	batch := o.sendParcel(p, sender, progress)
	stored, damaged := p.outcome.Fate.Stored(), errors.Is(p.outcome.Err, errDamaged)
	refused := !stored && !damaged && o.ctx.Err() == nil
	if stored || damaged || refused && !p.refused {
		o.tell(p.report(batch, refused))
	}
	if stored {
		o.unspool(p)
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case stored:
		o.trouble = nil
		v := o.voiceOf(p.source)
		v.heard = max(v.heard, progress)
	case damaged:
		o.lost += uint64(p.flows)
	case refused:
		p.refused, p.retryAt = true, time.Now().Add(retryRefused)
		if api.CodeOf(p.outcome.Err) == api.CodeExpired {
			p.retryAt = time.Time{}
		}
	}
	o.land(p, !stored && !damaged)
	o.idle[p.source] = append(o.idle[p.source], sender)
	o.dispatchLocked()
	o.changed.Broadcast()
}

// sendParcel sends a parcel until it is stored, or refused for what it holds. It
// returns the batch, if that could be read.
func (o *outbox) sendParcel(p *parcel, sender *Sender, progress int64) []byte {
	for {
		batch, err := p.data, error(nil)
		if p.file != "" {
			batch, err = o.spool.get(p)
		}
		if p.outcome.Err = err; err == nil {
			wire.Restamp(batch, progress, time.Now().UnixNano())
			sender.send(o.ctx, batch, &p.outcome, o.persist)
		}
		if err = p.outcome.Err; err == nil || errors.Is(err, errDamaged) || aboutContent(err) || o.ctx.Err() != nil {
			return batch
		}
		o.failed(err)
		if !wait.For(o.ctx, retryRefused) {
			return batch
		}
	}
}

// persist reports a failed attempt, and always wants another.
func (o *outbox) persist(err error) bool {
	o.failed(err)
	return true
}

// tick retries kept parcels, and sends a heartbeat for each quiet voice with news.
func (o *outbox) tick() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ending || o.ctx.Err() != nil {
		return
	}
	o.retryKept(time.Now())
	o.dispatchLocked()
	for _, v := range o.voices {
		if !v.spoke && !v.beating && (o.progressLocked(nil) > v.heard || o.lost > 0 || o.run.isBlind()) {
			h, sender := o.run.header(v.name), o.senderLocked(v.name)
			h.Lost, o.lost, v.beating = o.lost, 0, true
			h.CompleteBefore = o.progressLocked(nil)
			o.reporting += h.Lost
			o.work.Go(func() {
				if err := o.beat(o.ctx, v, sender, h); err != nil && o.ctx.Err() == nil {
					o.failed(err)
				}
			})
		}
		v.spoke = false
	}
}

// beat sends a request without flows.
func (o *outbox) beat(ctx context.Context, v *voice, sender *Sender, h wire.Header) error {
	h.Clock = time.Now().UnixNano()
	var outcome Outcome
	sender.send(ctx, new(wire.Encoder).Append(nil, h, nil), &outcome, o.persist)
	o.mu.Lock()
	defer o.mu.Unlock()
	if outcome.Err == nil {
		v.heard = max(v.heard, h.CompleteBefore)
	} else {
		o.lost += h.Lost
	}
	v.beating, o.reporting = false, o.reporting-h.Lost
	o.idle[v.name] = append(o.idle[v.name], sender)
	o.changed.Broadcast()
	return outcome.Err
}

// end says that each voice has ended, once nothing else is in flight. Flows that
// the cluster refused are reported as lost, since it will no longer wait for them.
func (o *outbox) end(ctx context.Context) error {
	var headers []wire.Header
	var senders []*Sender
	err := o.await(ctx, func() bool {
		o.ending = true
		if len(o.waiting)+len(o.flying) > 0 || slices.ContainsFunc(o.voices, func(v *voice) bool { return v.beating }) {
			return false
		}
		lost := o.lost + uint64(o.refusedFlows())
		for _, v := range o.voices {
			h := o.run.header(v.name)
			h.CompleteBefore, h.Last, h.Lost = o.progress(nil), true, lost
			headers = append(headers, h)
			senders, lost = append(senders, o.senderLocked(v.name)), 0
		}
		o.work.Add(1)
		return true
	})
	if err != nil {
		return err
	}
	defer o.work.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(o.ctx, cancel)()
	for i, v := range o.voices {
		err = errors.Join(err, o.beat(ctx, v, senders[i], headers[i]))
	}
	return err
}
