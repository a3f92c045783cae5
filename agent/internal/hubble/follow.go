// Package hubble follows Hubble Relay, and has a cluster count each connection once in each window.
package hubble

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const (
	// interval is the time between two steps, two lists of nodes, or two tries to reach Relay.
	interval = time.Second
	// answerTimeout bounds the wait for a list of nodes, or for a stream's first message.
	answerTimeout  = 10 * time.Second
	maxClosingWait = 8 * time.Second
	logEvery       = 30 * time.Second
)

// Config says which Relay to follow.
type Config struct {
	Client *client.Client
	// Source is the name to send under. If it is empty, Dir keeps the one that it has, and a new Dir takes NewName.
	Source, NewName string
	Scope           api.Scope
	Dir             string
	SpoolBytes      int64
	Relay           Relay
	// CiliumCluster is the cluster whose nodes to follow. If it is empty, that is the only one, or else the one called Cluster.
	CiliumCluster, Cluster string
	// Settings, unless nil, returns Cilium's. Without it they are declared to be the defaults.
	Settings func(context.Context) (Settings, error)
	// Patience is how long the other nodes' flows wait for one that is silent.
	Patience time.Duration
	// Connections bounds those in memory, with the socket events. Beyond it, events are lost.
	Connections int
	// Beat is called after each batch.
	Beat func()
	Log  *slog.Logger
}

// A follower turns Relay's stream into spooled batches. One goroutine reads the stream, three ask about the nodes and their settings, and one steps.
type follower struct {
	Config
	spool *spool.Spool

	// These belong to the goroutine that steps.
	memory  memory
	reducer records.Reducer
	saved   checkpoint
	run     string
	seq     uint64
	encoder wire.Encoder

	mu       sync.Mutex
	mesh     mesh
	progress progress
	// fresh are the events since the last step, and held is the reducer's Len after it.
	fresh *records.Events
	held  int
	// hangUp ends the present stream.
	hangUp context.CancelCauseFunc
	// nodeStarted has the settings read again.
	nodeStarted chan struct{}
}

// Run follows Relay until ctx ends. The source does not end then, so that windows wait for what the next run replays.
func Run(ctx context.Context, cfg Config) error {
	if _, err := cfg.Relay.connect(); err != nil {
		return err
	}
	lock, err := spool.Lock(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	f, err := open(cfg, time.Now().UnixNano())
	if err != nil {
		return err
	}
	return f.spool.Deliver(ctx, f.Client, f.Log, f.follow)
}

func open(cfg Config, now int64) (_ *follower, err error) {
	f := &follower{Config: cfg, memory: memory{dir: filepath.Join(cfg.Dir, "memory")}, fresh: new(records.Events), hangUp: func(error) {}}
	if f.spool, err = spool.Open(cfg.Dir, cfg.Source, cfg.NewName, &f.saved); err != nil {
		return nil, err
	}
	f.mesh = mesh{given: cfg.CiliumCluster, likely: cfg.Cluster, own: cfg.CiliumCluster}
	f.nodeStarted = make(chan struct{}, 1)
	f.run = f.spool.NextRun(time.Unix(0, now))
	f.progress = progress{patience: int64(cfg.Patience), log: cfg.Log, started: now, lost: f.saved.Unsent}
	if !f.saved.Watched.IsZero() {
		if f.saved.Last == 0 {
			return nil, fmt.Errorf("%s belongs to the source %q, which does not follow Hubble", cfg.Dir, f.spool.Source)
		}
		f.progress.closed = f.saved.Watched.UnixNano()
	}
	if f.reducer, f.progress.nodes, err = f.memory.load(f.saved); err != nil {
		f.Log.Error("it is unknown which flows were sent last, so the time until now gets a notice", "reason", err)
		f.progress.closed, f.progress.lost = max(f.progress.closed, nextWindow(now)), true
	}
	return f, os.MkdirAll(f.memory.dir, 0o700)
}

func (f *follower) follow(ctx context.Context) error {
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	reading.Go(func() { f.read(ctx) })
	reading.Go(func() { f.readSettings(ctx, func() int64 { return time.Now().UnixNano() }) })
	var nextClosing time.Time
	for pause, running := interval, true; running; {
		running = wait.For(ctx, pause)
		began := time.Now()
		closing := began.After(nextClosing)
		if err := f.step(began.UnixNano(), closing); err != nil {
			return fmt.Errorf("spool a batch: %w", err)
		}
		if err := f.refusal(); err != nil {
			return err
		}
		f.Beat()
		// Closing costs by what is held, not by what is new. So under load it gets rarer, and takes a tenth of the time if it can.
		took := time.Since(began)
		if pause = max(interval-took, interval/10); closing {
			nextClosing = began.Add(min(10*took, maxClosingWait))
		}
	}
	return nil
}

func (f *follower) refusal() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.mesh.err
}

func (f *follower) full() bool { return f.spool.Size() >= f.SpoolBytes }

// read opens one stream after another.
func (f *follower) read(ctx context.Context) {
	complaints := rate.Sometimes{Interval: logEvery}
	for running := true; running; running = wait.For(ctx, interval) {
		if f.full() {
			continue
		}
		if err := f.stream(ctx); ctx.Err() == nil {
			complaints.Do(func() { f.Log.Warn("Hubble Relay is not being followed", "relay", f.Relay.Address, "reason", err) })
		}
	}
}

// stream returns why a stream ended.
func (f *follower) stream(ctx context.Context) error {
	relay, err := f.Relay.connect()
	if err != nil {
		return err
	}
	defer relay.CloseIdleConnections()
	var listing sync.WaitGroup
	defer listing.Wait()
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	unanswered := time.AfterFunc(answerTimeout, func() { hangUp(errors.New("it does not answer")) })
	defer unanswered.Stop()
	f.mu.Lock()
	f.hangUp = hangUp
	since := time.Unix(0, f.progress.since(time.Now().UnixNano()))
	f.mu.Unlock()

	var m records.RelayMessage
	opened := false
	err = relay.call(ctx, "GetFlows", records.FollowRequest(since), func(data []byte) error {
		if f.take(&m, data, time.Now().UnixNano()); !opened {
			opened = true
			unanswered.Stop()
			listing.Go(func() { f.list(ctx, relay) })
			listing.Go(func() { f.checkClocks(ctx, relay) })
			f.Log.Info("following Hubble Relay", "source", f.spool.Source, "since", since)
		}
		return nil
	})
	f.mu.Lock()
	f.progress.following = false
	f.mu.Unlock()
	return cmp.Or(context.Cause(ctx), err, errors.New("it reaches no node"))
}

// take takes a message of the stream, and decodes it into m.
func (f *follower) take(m *records.RelayMessage, data []byte, now int64) {
	err := m.Unmarshal(data)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mesh.own == "" { // Only a list has all the nodes, but events may overtake the first.
		f.mesh.learn(m.Nodes)
	}
	if m.Nodes = slices.DeleteFunc(m.Nodes, f.mesh.isForeign); !f.progress.following {
		f.progress.open(m.Nodes, now)
	}
	switch {
	case m.State == 0 && f.mesh.isForeign(m.Node):
		f.progress.hear(now)
	case err != nil:
		f.progress.lose(m.Node, wire.Flow{}, "one is unreadable: "+err.Error(), now)
	case !f.progress.take(m, now):
	case f.held+f.fresh.Len() >= f.Connections:
		f.progress.lose(m.Node, wire.Flow{}, "there are more connections than --connections", now)
	default:
		f.fresh.Add(m)
	}
}

// list asks for the nodes until ctx ends.
func (f *follower) list(ctx context.Context, relay *connection) {
	complaints := rate.Sometimes{Interval: logEvery}
	for running := true; running; running = wait.For(ctx, interval) {
		var nodes []records.RelayNode
		asking, cancel := context.WithTimeout(ctx, answerTimeout)
		asked := time.Now().UnixNano()
		err := relay.call(asking, "GetNodes", nil, func(data []byte) (err error) {
			nodes, err = records.RelayNodes(data)
			return err
		})
		if cancel(); err != nil {
			if nodes = nil; ctx.Err() == nil {
				complaints.Do(func() {
					f.Log.Warn("Hubble Relay does not list its nodes, so a quiet one counts as missing", "reason", err)
				})
			}
		}
		f.takeList(nodes, asked, time.Now().UnixNano())
	}
}

func (f *follower) takeList(nodes []records.RelayNode, asked, now int64) {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mesh.learn(names)
	if f.progress.takeList(slices.DeleteFunc(nodes, func(n records.RelayNode) bool { return f.mesh.isForeign(n.Name) }), asked, now) {
		select {
		case f.nodeStarted <- struct{}{}:
		default:
		}
	}
}

// step spools the flows that have been decided. Unless it is closing, those are only the newest handshakes.
func (f *follower) step(now int64, closing bool) error {
	f.mu.Lock()
	if f.full() {
		f.hangUp(errors.New("the spool is full, so events wait in the nodes' buffers"))
	}
	if f.full() || f.progress.closed == 0 {
		f.mu.Unlock()
		return nil
	}
	watched, fresh := f.progress.closed, f.fresh
	f.reducer.HeldBack = f.progress.heldSeconds()
	v := f.progress.judge(now, closing)
	if f.fresh, f.held = new(records.Events), f.held+fresh.Len(); v.stalled {
		f.hangUp(errors.New("a node's events have stopped coming"))
	}
	nodes, err := json.Marshal(f.progress.nodes)
	f.reducer.Nodes = f.progress.addresses
	f.mu.Unlock()

	f.reducer.Closed, f.reducer.Unsure, f.reducer.Sound = watched, v.unsure, v.sound
	var flows []wire.Flow
	var missed records.Missed
	if closing {
		flows, missed = f.reducer.Reduce(fresh, v.complete, v.closed)
	} else {
		flows, missed = f.reducer.Glance(fresh, v.complete)
	}
	f.mu.Lock()
	f.held = f.reducer.Len()
	f.mu.Unlock()
	if err := errors.Join(err, f.memory.save(&f.saved, &f.reducer, nodes)); err != nil {
		return err
	}
	if v.dating.Time != 0 {
		flows = append([]wire.Flow{v.dating}, flows...)
	}
	if v.Lost, v.Blind = v.Lost+missed.Lost, cmp.Or(v.Blind, missed.Blind); v.atSocket {
		v.Blind = cmp.Or(v.Blind, api.BlindToRefusals)
	}
	return f.commit(flows, watched, v)
}

// commit spools a step's batches. The first has its notices, and the last its progress.
func (f *follower) commit(flows []wire.Flow, watched int64, v verdict) error {
	header := wire.Header{
		Source: f.spool.Source, Run: f.run, Scope: wire.ScopeFrom(f.Scope), WatchingSince: watched, CompleteBefore: watched, Lost: v.Lost, Blind: v.Blind,
	}
	for f.saved.Watched, f.saved.Unsent = time.Unix(0, v.closed), true; f.saved.Unsent; header.Lost = 0 {
		n := min(len(flows), api.MaxFlows)
		if f.saved.Unsent = n < len(flows); !f.saved.Unsent {
			header.CompleteBefore = v.closed
		}
		f.seq++
		header.Seq = f.seq
		if err := f.spool.Add(&f.saved, f.encoder.Append(nil, header, flows[:n])); err != nil {
			return err
		}
		flows = flows[n:]
	}
	if f.saved.First == f.saved.Last {
		f.memory.trim(f.saved)
	}
	return nil
}
