package probe

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/api"
)

const (
	// reportEvery is the time between looks at the calls that wait, unless reportAfter
	// packets come sooner.
	reportEvery = 100 * time.Millisecond
	reportAfter = maxWaiting / 4
	checkEvery  = time.Second
	// progressMargin allows for a packet that the kernel has stamped but not yet queued.
	progressMargin = maxDoubt
	// finishWithin is how long a probe that is stopping follows the attempts that are under way.
	finishWithin = handshakeWait + 2*time.Second
)

// A Probe watches a machine.
type Probe struct {
	Config
	// Since is when it began to watch.
	Since time.Time

	log     *packetLog
	rules   *rules
	tracker *tracker
	survey  *survey
	closers []func() error

	// These are Run's own.
	batch    batch
	account  account
	found    findings
	attempts *attempts
	repeats  *repeats
	flows    []api.Flow
	blind    string
	// until is when it stopped watching, or zero.
	until time.Time

	mu    sync.Mutex
	peers *peers
}

// Open starts to watch. Packets wait in the kernel until Run reads them. The caller
// must call Close.
func Open(cfg Config) (*Probe, error) {
	p := &Probe{Config: cfg}
	err := netns.Do(cfg.Namespace, p.open)
	if errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("%w; the probe needs CAP_NET_ADMIN, with --netns also CAP_SYS_ADMIN, and no other probe on the machine", err)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Probe) open() error {
	var err error
	// Only one process can have the group, so the rules that are replaced below are not in use.
	p.log, err = listen(p.Buffer)
	if err != nil {
		return fmt.Errorf("listen to NFLOG group %d: %w", logGroup, err)
	}
	p.closers = append(p.closers, p.log.conn.Close)
	p.tracker, err = openTracker()
	if err != nil {
		return fmt.Errorf("connect to conntrack: %w", err)
	}
	p.closers = append(p.closers, p.tracker.close)
	p.survey, err = openSurvey()
	if err != nil {
		return fmt.Errorf("connect to the routing table: %w", err)
	}
	p.closers = append(p.closers, p.survey.close)
	m, err := p.survey.read()
	if err != nil {
		return fmt.Errorf("read this machine's routes: %w", err)
	}
	ts, err := openTables()
	if err != nil {
		return fmt.Errorf("connect to nftables: %w", err)
	}
	p.rules = &rules{tables: ts, sweep: p.Sweep}
	p.closers = append(p.closers, ts.conn.CloseLasting, p.rules.remove)
	if err := p.rules.install(readSettings().allowTracking(true)); err != nil {
		return fmt.Errorf("install the probe's nftables rules, which need the modules nf_tables, nft_ct, nft_log and nfnetlink_log: %w", err)
	}

	p.Since = time.Now().Round(0)
	p.attempts, p.repeats = newAttempts(&p.found), newRepeats(&p.found, p.tracker.lookUp, p.Sweep)
	p.peers = newPeers(p.Config, m, p.tracker.lookUp, p.Since)
	return nil
}

// Close removes the probe's rules.
func (p *Probe) Close() error {
	var errs []error
	for _, closer := range slices.Backward(p.closers) {
		errs = append(errs, closer())
	}
	return errors.Join(errs...)
}

// Run reports calls to sink until ctx ends, and then those that were under way.
func (p *Probe) Run(ctx context.Context, sink Sink, board Board) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stop()
	// A full spool must not keep the probe from stopping.
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishWithin+time.Second, stop) })()
	helpers.Go(func() { p.keepAnnouncing(running, board) })
	helpers.Go(func() { p.keepSurveying(running) })

	var checked time.Time
	for done := false; !done; {
		if ctx.Err() != nil && p.until.IsZero() {
			p.stopWatching()
		}
		if time.Since(checked) >= checkEvery {
			checked = time.Now()
			if err := p.check(sink); err != nil {
				return err
			}
		}
		if err := p.readAWhile(); err != nil {
			return fmt.Errorf("read packets: %w", err)
		}
		var err error
		done, err = p.report(running, sink)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Probe) stopWatching() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.until = time.Now().Round(0)
	p.peers.stop(p.until)
}

// readAWhile takes packets until it is time to report.
func (p *Probe) readAWhile() error {
	for end, taken := time.Now().Add(reportEvery), 0; time.Now().Before(end) && taken < reportAfter; taken += len(p.batch.packets) {
		p.log.await(time.Until(end))
		if err := p.read(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Probe) read() error {
	var before count
	owed := p.account.owed
	if owed {
		before, _ = p.rules.count() // The next check deals with a failure.
	}
	if err := p.log.read(&p.batch); err != nil {
		return err
	}
	p.account.read += p.batch.counted
	if p.batch.dropped {
		p.found.lost += p.account.drop()
		p.attempts.doubtBefore = time.Now()
	} else if owed && p.batch.emptied {
		p.found.lost += p.account.settle(before)
	}
	for i := range p.batch.packets {
		switch packet := &p.batch.packets[i]; packet.kind {
		case opening:
			p.attempts.open(packet)
		case translated:
			p.attempts.translate(packet)
		case answer:
			p.attempts.answer(packet)
		case fromOpener:
			p.repeats.fromOpener(packet)
		case fromCallee:
			p.repeats.fromCallee(packet)
		}
	}
	return nil
}

// report passes on what has been concluded, and then states the probe's progress.
// It returns true once the probe has stopped watching, and has nothing more to say.
func (p *Probe) report(ctx context.Context, sink Sink) (done bool, err error) {
	now, stopping := time.Now(), !p.until.IsZero()
	overdue := stopping && now.Sub(p.until) > finishWithin
	complete := earlier(p.log.through.Add(-progressMargin), p.attempts.expire(p.log.through))
	if unpaired := p.repeats.expire(p.log.through); !stopping {
		complete = earlier(complete, unpaired)
	}

	p.mu.Lock()
	for _, c := range p.found.calls {
		if at := c.time(); !at.Before(p.Since) && (!stopping || at.Before(p.until)) {
			p.peers.hold(c, now)
		}
	}
	flows, lost, released := p.peers.release(p.flows[:0], now, overdue)
	complete = earlier(complete, released)
	p.peers.forget(complete, now)
	posted := p.peers.posted == p.peers.version
	p.mu.Unlock()

	lost += p.found.lost
	if overdue && complete.Before(p.until) {
		lost++ // It leaves packets unread.
	}
	p.flows, p.found = flows, findings{calls: p.found.calls[:0]}
	if lost > 0 {
		sink.Lost(lost)
	}
	if err := p.add(ctx, sink, flows); err != nil {
		return false, err
	}
	if stopping {
		complete = earlier(complete, p.until)
	}
	if complete.After(p.Since) {
		sink.Advance(complete)
	}
	return overdue || stopping && posted && complete.Equal(p.until), nil
}

// add waits while the sink is full, and goes on checking, since the rules stay at work.
func (p *Probe) add(ctx context.Context, sink Sink, flows []api.Flow) error {
	for {
		try, cancel := context.WithTimeout(ctx, checkEvery)
		err := sink.Add(try, flows...)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
		if err := p.check(sink); err != nil {
			return err
		}
	}
}
