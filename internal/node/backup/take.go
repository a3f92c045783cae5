package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// callTimeout covers writing a state, or checking the largest file.
	callTimeout = 45 * time.Second
	// cutTimeout is how long the parts may take to reach the cut, asked each cutRetry.
	cutTimeout = 10 * time.Second
	cutRetry   = 50 * time.Millisecond
	// repairTimeout is how long a damaged file may take to be fetched from another replica.
	repairTimeout = 20 * time.Second
	repairRetry   = 250 * time.Millisecond
)

var errShardBehind = errors.New("a shard is a moment behind the final watermark")

// Cluster is a running cluster, as one of its nodes sees it. Done may run on any executor.
type Cluster interface {
	View() *control.View
	Shards() int
	Logs() int
	// StoresOutages is false until an upgraded cluster has made their group.
	StoresOutages() bool
	// Version covers all that this node has heard from the others.
	Version() compat.Version
	// CallDonor has the Donor of a part's leader serve a request.
	CallDonor(p Part, request []byte, timeout time.Duration, done func([]byte, error))
	SubmitToControl(entry []byte, done func([]byte, error))
}

// A Backup has all parts of a cluster cut at one watermark, and kept so until Close.
type Backup struct {
	cluster  Cluster
	id       uint64
	manifest Manifest
	// The ledgers are in the backup only if the manifest says so.
	parts, ledgers []Part
	files          map[Part][]string

	stopRenewing context.CancelFunc
	renewing     sync.WaitGroup
}

// Take cuts a backup with every lease that was acknowledged before the call, and every
// window that this node knew to be final. A failure may well pass, and harms nothing.
func Take(ctx context.Context, c Cluster) (*Backup, error) {
	view := c.View()
	if view == nil {
		return nil, errors.New("this node is starting")
	}
	b := &Backup{
		cluster: c, id: rand.Uint64(), files: map[Part][]string{},
		manifest: Manifest{Shards: c.Shards(), Outages: c.StoresOutages()},
	}
	if b.manifest.Outages {
		b.parts = append(b.parts, Outages)
	}
	for p := Control; int(p) < b.manifest.Shards; p++ {
		b.parts = append(b.parts, p)
	}
	for log := range c.Logs() {
		b.ledgers = append(b.ledgers, Ledger(log))
	}
	ctx, b.stopRenewing = context.WithCancel(ctx)
	b.renewing.Go(func() { b.renew(ctx) })
	at, err := b.hold(ctx)
	if err == nil && at.Final < view.FinalBefore.Window() {
		err = errShardBehind
	}
	if err == nil {
		err = b.cut(ctx, at)
	}
	if err != nil {
		b.Close()
		return nil, err
	}
	b.manifest.Version = int(c.Version()) // Only now, since it may have risen while the states were written.
	return b, nil
}

// hold starts every loan, and returns a cut that all shards can make.
func (b *Backup) hold(ctx context.Context) (cut, error) {
	at := cut{Final: hop.Forever.Window(), Shards: b.manifest.Shards}
	var mu sync.Mutex
	resolved := at.Final
	// The outages go first, so that they are of no window that the shards lack.
	var judged reach
	if b.manifest.Outages {
		if err := b.call(ctx, Outages, request{Hold: true}, &judged); err != nil {
			return at, err
		}
	}
	err := each(b.parts, func(p Part) error {
		if p == Outages {
			return nil
		}
		var reach reach
		if err := b.call(ctx, p, request{Hold: true}, &reach); err != nil || p == Control {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		at.Final, resolved = min(at.Final, reach.Final), min(resolved, reach.Resolved)
		at.Steps = append(at.Steps, make([]uint64, max(0, len(reach.Steps)-len(at.Steps)))...)
		for log, step := range reach.Steps {
			at.Steps[log] = max(at.Steps[log], step)
		}
		return nil
	})
	if err == nil && at.Final < judged.Final {
		err = errShardBehind
	}
	if err != nil || resolved >= at.Final {
		return at, err
	}
	err = b.holdLedgers(ctx, &at)
	return at, err
}

// holdLedgers follows the shards' holds. Each log is at least as far as any shard was, and the shards are cut at its step.
func (b *Backup) holdLedgers(ctx context.Context, at *cut) error {
	if len(at.Steps) > len(b.ledgers) {
		return errors.New("flow logs have just been added")
	}
	b.manifest.Ledgers, at.Steps = len(b.ledgers), append(at.Steps, make([]uint64, len(b.ledgers)-len(at.Steps))...)
	var mu sync.Mutex
	err := each(b.ledgers, func(p Part) error {
		var reach reach
		err := b.call(ctx, p, request{Hold: true}, &reach)
		mu.Lock()
		defer mu.Unlock()
		log, _ := p.Log()
		if err == nil && reach.Step < at.Steps[log] {
			err = fmt.Errorf("%v: its leader has changed", p)
		}
		at.Steps[log], at.Caps = reach.Step, at.Caps.And(reach.Caps)
		return err
	})
	_, open := at.Caps.On(hop.Forever, at.Final.Start())
	b.manifest.OpenFrom = open.UTC()
	return err
}

// members returns the parts that the archive has.
func (b *Backup) members() []Part { return slices.Concat(b.parts, b.ledgers[:b.manifest.Ledgers]) }

// cut has every part write its state. Control's is from after the steps were made, so
// it names every service that they count.
func (b *Backup) cut(ctx context.Context, at cut) error {
	err := await(ctx, &at.Barrier, func(done func([]byte, error)) { b.cluster.SubmitToControl(control.EncodeBarrier(), done) })
	if err != nil {
		return fmt.Errorf("control: %w", err)
	}
	b.manifest.FinalBefore = at.Final.Start().UTC()
	deadline := time.Now().Add(cutTimeout)
	var mu sync.Mutex
	return each(b.members(), func(p Part) error {
		var reply cutReply
		for {
			if err := b.call(ctx, p, request{Cut: &at}, &reply); err != nil {
				return err
			}
			if !reply.Behind {
				break
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("%v is behind the others", p)
			}
			time.Sleep(cutRetry)
		}
		mu.Lock()
		defer mu.Unlock()
		if b.files[p] = reply.Files; p == Control {
			m, s := &b.manifest, reply.Settings
			m.Position, m.RetentionSeconds, m.FineRetentionSeconds = uint64(reply.Position), seconds(s.Retention), seconds(s.FineRetention)
			m.TakenAt = reply.Clock.UTC() // This node may be behind.
		}
		return nil
	})
}

func seconds(d time.Duration) int64 { return int64((d + time.Second - 1) / time.Second) }

func each(parts []Part, f func(Part) error) error {
	var all errgroup.Group
	for _, p := range parts {
		all.Go(func() error { return f(p) })
	}
	return all.Wait()
}

// renew keeps the loans of the parts that wait for their turn.
func (b *Backup) renew(ctx context.Context) {
	for wait.For(ctx, loanTimeout/4) {
		b.tellAll(request{Renew: true})
	}
}

// tellAll ignores failures: a loan that is lost fails its next read, and one that is
// left ends by itself.
func (b *Backup) tellAll(req request) {
	req.Backup = b.id
	for _, p := range slices.Concat(b.parts, b.ledgers) {
		b.cluster.CallDonor(p, codec.Append(nil, req), callTimeout, func([]byte, error) {})
	}
}

// Close lets the cluster release what it kept.
func (b *Backup) Close() {
	b.stopRenewing()
	b.renewing.Wait()
	b.tellAll(request{End: true})
}

// Write streams the archive, with one piece of one file in memory at a time.
func (b *Backup) Write(ctx context.Context, out io.Writer) error {
	w, err := newWriter(out, b.manifest)
	if err != nil {
		return err
	}
	for _, p := range b.members() {
		for _, file := range append([]string{""}, b.files[p]...) {
			item := Item{p, file}
			r := &remote{fetch: func(offset int64) (piece, error) { return b.fetch(ctx, item, offset) }}
			if err := r.next(); err != nil {
				return err
			}
			if err := w.add(item.name(), r.Size, r); err != nil {
				return err
			}
		}
	}
	return w.close()
}

// fetch reads a piece, and waits for the repair of a damaged file.
func (b *Backup) fetch(ctx context.Context, item Item, offset int64) (piece, error) {
	for deadline := time.Now().Add(repairTimeout); ; time.Sleep(repairRetry) {
		var p piece
		if err := b.call(ctx, item.Part, request{Read: &read{item.File, offset}}, &p); err != nil || p.Damage == "" {
			return p, err
		}
		if time.Now().After(deadline) {
			return p, fmt.Errorf("%v: no other replica has a whole copy: %s", item.Part, p.Damage)
		}
	}
}

// A remote reads an item piece by piece.
type remote struct {
	piece
	offset int64
	fetch  func(offset int64) (piece, error)
}

func (r *remote) next() (err error) {
	r.piece, err = r.fetch(r.offset)
	r.offset += int64(len(r.Data))
	return err
}

func (r *remote) Read(p []byte) (int, error) {
	if len(r.Data) == 0 {
		if err := r.next(); err != nil {
			return 0, err
		}
		if len(r.Data) == 0 {
			return 0, io.EOF
		}
	}
	n := copy(p, r.Data)
	r.Data = r.Data[n:]
	return n, nil
}

func (b *Backup) call(ctx context.Context, p Part, req request, reply any) error {
	req.Backup = b.id
	err := await(ctx, reply, func(done func([]byte, error)) { b.cluster.CallDonor(p, codec.Append(nil, req), callTimeout, done) })
	if err != nil {
		return fmt.Errorf("%v: %w", p, err)
	}
	return nil
}

// await starts a call, waits for it, and decodes its answer into reply.
func await(ctx context.Context, reply any, start func(done func([]byte, error))) error {
	var body []byte
	answered := make(chan error, 1)
	start(func(b []byte, err error) {
		body = b
		answered <- err
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-answered:
		if err != nil {
			return err
		}
		return codec.Decode(body, reply)
	}
}
