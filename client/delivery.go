package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// retryRefused is how long a probe waits to try again after a refusal that time or
// an operator can cure: a time in the future, a wrong token.
const retryRefused = 5 * time.Second

// A spool file that can't be read is tried each retryUnread. After unreadFor its flows are reported as lost.
const retryUnread, unreadFor = time.Second, time.Minute

// A voice is one of a probe's source names. The cluster waits for each on its own.
type voice struct {
	name    string
	heard   int64 // The greatest progress that the cluster has taken.
	spoke   bool  // It has sent a batch since the last tick, which was not refused.
	beating bool  // A heartbeat is in flight.
	unheard loss  // What that reports, and no batch does.
}

// dispatchLocked starts a delivery for each waiting parcel, as far as InFlight allows.
func (o *outbox) dispatchLocked() {
	limit := max(1, o.cfg.InFlight/len(o.voices))
	for source, q := range o.waiting {
		for o.ctx.Err() == nil {
			claim, wanted := q.Hire(limit, time.Now().UnixNano())
			if !wanted {
				break
			}
			d := &delivery{o: o, source: source, claim: claim, sender: o.senderLocked(source)}
			o.work.Go(d.run)
		}
	}
}

// progressLocked returns the progress to put in a request.
func (o *outbox) progressLocked(sending *parcel) int64 {
	progress := o.lost.hold(o.progress(sending))
	if sending != nil && sending.run != o.run.name {
		// Progress also says how long a run watched, and this batch's run has stopped.
		if progress = min(progress, 1); sending.vouched != 0 {
			progress = max(1, o.lost.hold(min(sending.vouched, cmp.Or(o.complete, sending.vouched), o.earliestBut(sending))))
		}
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

func (o *outbox) senderLocked(source string) *Sender {
	if o.senders[source] == nil {
		o.senders[source] = o.client.NewSender(source)
	}
	return o.senders[source]
}

// A delivery waits for credit, and then takes a parcel and sends it.
type delivery struct {
	o      *outbox
	source string
	claim  wire.Claim
	sender *Sender

	parcel   *parcel // Nil until it has one.
	batch    []byte  // Nil if that could not be read.
	progress int64
	outcome  Outcome
}

func (d *delivery) run() {
	o := d.o
	if d.send(); d.parcel != nil {
		d.parcel.outcome = d.outcome
		o.settle(d.parcel, d.batch, d.progress)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting[d.source].Dismiss(d.claim.Kind, d.parcel != nil)
	o.dispatchLocked()
}

// send goes on until its parcel is stored, or refused for what it holds.
func (d *delivery) send() {
	o := d.o
	for {
		var unread error
		d.sender.send(o.ctx, errand{Claim: d.claim, again: o.persist, next: func() []byte {
			d.batch, unread = d.load()
			return d.batch
		}}, &d.outcome)
		err := cmp.Or(unread, d.outcome.Err)
		d.outcome.Err = err
		if err == nil || o.ctx.Err() != nil || d.parcel != nil && (errors.Is(err, errDamaged) || errors.Is(err, errUnread) || aboutContent(err)) {
			return
		}
		o.failed(err)
		if !wait.For(o.ctx, retryRefused) {
			return
		}
	}
}

// load returns the batch to send now, or nil if none is left of the claim's kind.
func (d *delivery) load() (batch []byte, err error) {
	if o := d.o; d.parcel == nil {
		o.mu.Lock()
		if d.parcel = o.launch(d.source, d.claim.Kind); d.parcel != nil {
			d.progress, d.outcome = o.progressLocked(d.parcel), d.parcel.outcome
			v := o.voiceOf(d.source)
			v.spoke = v.spoke || !d.parcel.refused
		}
		o.mu.Unlock()
	}
	if d.parcel == nil {
		return nil, nil
	}
	if batch = d.parcel.data; d.parcel.file != "" {
		if batch, err = d.o.spool.get(d.parcel); err != nil {
			return nil, err
		}
	}
	wire.Restamp(batch, d.progress, time.Now().UnixNano())
	return batch, nil
}

// settle reports what became of a parcel in flight.
func (o *outbox) settle(p *parcel, batch []byte, progress int64) {
	stored, damaged := p.outcome.Fate.Stored(), errors.Is(p.outcome.Err, errDamaged)
	refused := !stored && !damaged && o.ctx.Err() == nil
	if stored || damaged || refused && !p.refused {
		o.tell(p.report(batch, refused))
	}
	reported := damaged && !p.givenUp && o.reportDamage(p)
	if stored {
		o.unspool(p)
	} else if refused && !p.refused {
		o.failed(fmt.Errorf("batch %d is kept, since it was refused: %w", p.seq, p.outcome.Err))
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case stored:
		o.trouble = nil
		v := o.voiceOf(p.source)
		v.heard = max(v.heard, progress)
		if p.run == o.run.name {
			o.run.acknowledged(p.source, 0, max(progress, p.latest))
		}
	case damaged && !reported:
		if o.lost.add(p.loss()); p.source != "" {
			o.giveUp(p)
		}
	case refused:
		p.refused, p.retryAt, o.voiceOf(p.source).spoke = true, time.Now().Add(retryRefused), false
		if p.unread = errors.Is(p.outcome.Err, errUnread); p.unread {
			p.unreadSince, p.retryAt = cmp.Or(p.unreadSince, time.Now()), time.Now().Add(retryUnread)
			p.givenUp = time.Since(p.unreadSince) >= unreadFor
		} else if p.hopeless() {
			o.lost.add(loss{flows: p.lost, since: p.earliest, blind: p.blind}) // Another request must report those.
			p.retryAt, p.lost = time.Time{}, 0
		}
	}
	o.land(p, !stored && !damaged)
	o.changed.Broadcast()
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
		if (!v.spoke || o.mustBeat) && !v.beating && (o.progressLocked(nil) > v.heard || o.lost.waiting.any()) {
			h, sender := o.run.header(v.name), o.senderLocked(v.name)
			taken := o.takeLostLocked()
			h.CompleteBefore, v.beating, v.unheard = o.progressLocked(nil), true, taken.undated()
			o.work.Go(func() {
				if err := o.beat(o.ctx, v, sender, h, taken); err != nil && o.ctx.Err() == nil {
					o.failed(err)
				}
			})
		}
		v.spoke = false
	}
}

// beat sends a request without flows.
func (o *outbox) beat(ctx context.Context, v *voice, sender *Sender, h wire.Header, taken loss) error {
	h.Clock = time.Now().UnixNano()
	since := h.WatchingSince
	taken.report(&h)
	o.run.dateLoss(&h, taken.first)
	var outcome Outcome
	e := errandFor(o.run.emptyBatch(h))
	e.again = o.persist
	sender.send(ctx, e, &outcome)
	o.mu.Lock()
	defer o.mu.Unlock()
	if outcome.Err == nil {
		v.heard = max(v.heard, h.CompleteBefore)
		o.run.acknowledged(v.name, since, h.CompleteBefore)
	} else {
		o.lost.add(taken)
	}
	o.lost.reported(taken)
	v.beating, v.unheard = false, loss{}
	o.changed.Broadcast()
	return outcome.Err
}

// end says that each voice has ended, once nothing else is in flight. Flows that
// the cluster refused are reported as lost, since it will no longer wait for them.
func (o *outbox) end(ctx context.Context) error {
	var headers []wire.Header
	var senders []*Sender
	var empty []wire.Header
	err := o.await(ctx, func() bool {
		o.ending = true
		if o.busy() || slices.ContainsFunc(o.voices, func(v *voice) bool { return v.beating }) {
			return false
		}
		all := losses{waiting: o.lost.waiting}
		for _, p := range o.kept {
			all.add(p.loss())
			o.giveUp(p) // If it stays in the spool, a later run can still deliver it.
		}
		empty, o.givenUp = o.givenUp, nil
		lost := all.waiting.flows
		for _, v := range o.voices {
			h := o.run.header(v.name)
			h.CompleteBefore, h.Last, h.Lost, h.Blind = o.progress(nil), true, lost, cmp.Or(h.Blind, all.waiting.blind)
			o.run.dateLoss(&h, all.waiting.first)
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
	for _, h := range empty {
		sender := o.client.NewSender(h.Source)
		h.Clock = time.Now().UnixNano()
		sender.Send(ctx, o.run.emptyBatch(h)) // If it is refused, that name is taken and so not missing.
		sender.Close()
	}
	if h := headers[0]; (h.Lost > 0 || h.Blind != "") && o.run.isLive() {
		// A "last" marks nothing after the run's own times, and one that was stuck has missed flows until now.
		h.Last, headers[0].Lost = false, 0
		if err := o.beat(ctx, o.voices[0], senders[0], h, loss{}); err != nil {
			return err
		}
	}
	for i, v := range o.voices {
		err = errors.Join(err, o.beat(ctx, v, senders[i], headers[i], loss{}))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.ended = err == nil
	return err
}
