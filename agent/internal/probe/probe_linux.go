package probe

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ti-mo/conntrack"
	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// pollEvery is how often the queue of events is emptied, and so about how late a
	// flow's time is where the kernel gives none.
	pollEvery = 10 * time.Millisecond
	// progressMargin allows for an event that the kernel has stamped but not yet queued.
	progressMargin = time.Second
)

type probe struct {
	Config
	sink   Sink
	events *events
	table  *conntrack.Conn
	// swept is the earliest time, in Unix nanoseconds, that a sweep may yet report.
	swept atomic.Int64
}

// Run reports connections to sink until ctx ends.
func Run(ctx context.Context, cfg Config, sink Sink) error {
	p := &probe{Config: cfg, sink: sink}
	if err := netns.Do(cfg.Namespace, p.open); errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%w; the probe needs CAP_NET_ADMIN, and with --netns also CAP_SYS_ADMIN", err)
	} else if err != nil {
		return err
	}
	defer p.events.close()
	defer p.table.Close()
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return p.reportOpenings(running) })
	group.Go(func() error { return p.reportBusy(running) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (p *probe) open() error {
	if err := p.checkSettings(); err != nil {
		return err
	}
	var err error
	if p.events, err = listen(p.Buffer); err != nil {
		return fmt.Errorf("listen to conntrack: %w", err)
	}
	if p.table, err = conntrack.Dial(nil); err != nil {
		p.events.close()
		return fmt.Errorf("connect to conntrack: %w", err)
	}
	return nil
}

func (p *probe) checkSettings() error {
	setting := func(name string) string {
		value, _ := os.ReadFile("/proc/sys/net/netfilter/nf_conntrack_" + name)
		return strings.TrimSpace(string(value))
	}
	switch setting("events") {
	case "":
		return errors.New("this kernel has no conntrack events; try: modprobe nf_conntrack_netlink")
	case "0":
		return errors.New("conntrack events are off; turn them on with: sysctl net.netfilter.nf_conntrack_events=1")
	}
	if setting("acct") != "1" {
		p.Log.Warn("a long UDP exchange is reported only as it starts; to fix: sysctl net.netfilter.nf_conntrack_acct=1")
	}
	if setting("timestamp") != "1" {
		p.Log.Warn("flows get the time at which they are read; for exact times (Linux 6.14 and later): sysctl net.netfilter.nf_conntrack_timestamp=1")
	}
	return nil
}

// reportOpenings reports each new connection, and states the probe's progress.
func (p *probe) reportOpenings(ctx context.Context) error {
	for {
		flows, lost, err := p.events.read()
		if err != nil {
			return fmt.Errorf("read conntrack events: %w", err)
		}
		if lost > 0 {
			p.sink.Lost(lost)
		}
		if err := p.sink.Add(ctx, flows...); err != nil {
			return err
		}
		p.sink.Advance(time.Unix(0, min(p.events.emptied.UnixNano(), p.swept.Load())).Add(-progressMargin))
		gap := pollEvery - time.Since(p.events.emptied)
		if !wait.For(ctx, gap) {
			return nil
		}
	}
}

// reportBusy reports again the connections that carried packets since the last sweep.
func (p *probe) reportBusy(ctx context.Context) error {
	var last sweep
	for first := true; first || wait.For(ctx, p.Sweep); first = false {
		began := time.Now()
		entries, err := p.table.Dump(nil)
		if err != nil {
			return fmt.Errorf("read the conntrack table: %w", err)
		}
		next := sweep{began: began, ended: time.Now()}
		if first {
			p.Log.Info("reporting connections", "tracked", len(entries))
			if len(entries) == 0 {
				p.Log.Warn("conntrack is empty; the kernel tracks connections only while a firewall or NAT rule uses it")
			}
		}
		flows, undirected := next.compare(last, entries)
		if undirected > 0 {
			p.sink.Lost(undirected)
		}
		if err := p.sink.Add(ctx, flows...); err != nil {
			return err
		}
		last = next
		p.swept.Store(last.ended.UnixNano())
	}
	return nil
}
