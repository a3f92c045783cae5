package hubble

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const settingsEvery = 10 * time.Second

// A hiding is a setting with which any number of events may be missing. The zero hiding is none.
type hiding struct {
	Setting string `json:"setting"`
	// Answers says that a SYN may have an event, and its answer none.
	Answers bool `json:"answers,omitempty"`
}

func (h hiding) worse(other hiding) hiding {
	if h.Setting == "" || other.Answers && !h.Answers {
		return other
	}
	return h
}

// A hidingSpan is the last time for which the settings hid events. A Cilium agent reads them only as it starts.
type hidingSpan struct {
	hiding
	// They did not at from, and last did at until. Lasts says that they have not been read since.
	from, until int64
	lasts       bool
}

// of returns what is hidden on a node that started at some time. That is known for good only if it is no later than until.
func (s *hidingSpan) of(started int64) hiding {
	if started > s.from && (s.lasts || started <= s.until) {
		return s.hiding
	}
	return hiding{}
}

// limitOf returns the least that any node may have, and what else may be hidden on some.
func limitOf(settings Settings) (least limit, hidden hiding) {
	const rateKey, filterKey = "bpf-events-default-rate-limit", "hubble-monitor-events"
	hide := func(key, value string, answers bool) {
		hidden = hidden.worse(hiding{fmt.Sprintf("%s is %.20q", key, value), answers})
	}
	for _, kind := range [...]string{"trace", "drop"} {
		key := "bpf-events-" + kind + "-enabled"
		for _, value := range settings[key] {
			if on, _ := strconv.ParseBool(value); !on && value != "" {
				hide(key, value, kind == "trace")
			}
		}
		for _, value := range settings[filterKey] {
			if kinds := strings.Fields(strings.ReplaceAll(value, ",", " ")); len(kinds) > 0 && !slices.Contains(kinds, kind) {
				hide(filterKey, value, kind == "trace")
			}
		}
	}
	for _, value := range settings[rateKey] {
		rate, err := strconv.ParseUint(value, 0, 64)
		if err != nil && value != "" {
			hide(rateKey, value, false)
		}
		least = least.tighter(limit(rate))
	}
	return least, hidden
}

// balancesAtSocket reports whether some pod's call to a Service with no backend may be refused before it makes a packet.
func balancesAtSocket(settings Settings) bool {
	isOff := func(value string) bool {
		return slices.Contains([]string{"false", "disabled", "partial"}, strings.ToLower(value))
	}
	mayBeOn := func(key string) bool {
		return slices.ContainsFunc(settings[key], func(value string) bool { return !isOff(value) })
	}
	const sparesPods = "bpf-lb-sock-hostns-only"
	return (mayBeOn("bpf-lb-sock") || mayBeOn("kube-proxy-replacement")) && (!mayBeOn(sparesPods) || slices.ContainsFunc(settings[sparesPods], isOff))
}

// takeSettings takes those that were asked for at some time.
func (p *progress) takeSettings(settings Settings, asked int64) {
	var hidden hiding
	p.limit, hidden = limitOf(settings)
	switch p.atSocket, p.unread = balancesAtSocket(settings), false; {
	case hidden.Setting == "":
		p.hidden.lasts, p.clearAt = false, asked
	case p.hidden.lasts:
		p.hidden.hiding, p.hidden.until = p.hidden.worse(hidden), asked
	default:
		p.hidden = hidingSpan{hidden, p.clearAt, asked, true}
	}
}

// settingsNotice says why the settings may leave any call with no event.
func (p *progress) settingsNotice() string {
	if p.unread {
		return "Cilium's settings can't be read, so it may drop events with no report"
	} else if p.hidden.lasts {
		return fmt.Sprintf("Cilium's setting %s on some nodes, so Hubble may miss calls", p.hidden.Setting)
	}
	var kept string
	for _, n := range p.nodes {
		kept = max(kept, n.Hiding.Setting)
	}
	if kept != "" {
		return fmt.Sprintf("Cilium's setting %s on some nodes until their agents restart, so Hubble may miss calls", kept)
	}
	return ""
}

// readSettings follows Cilium's settings until ctx ends, and reads them at once when a node has started. The last that were read stand while they can't be.
func (f *follower) readSettings(ctx context.Context, now func() int64) {
	for known := false; f.Settings != nil && ctx.Err() == nil; {
		asking, cancel := context.WithTimeout(ctx, answerTimeout)
		asked := now()
		settings, err := f.Settings(asking)
		if cancel(); err != nil && ctx.Err() == nil {
			f.Log.Warn("can't read Cilium's settings", "reason", err)
		}
		f.mu.Lock()
		if known = known || err == nil; err == nil {
			f.progress.takeSettings(settings, asked)
		}
		f.progress.unread = !known
		f.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-f.nodeStarted:
		case <-time.After(settingsEvery):
		}
	}
}
