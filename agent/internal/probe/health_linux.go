package probe

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// An account compares the packets that the rules copied with those that were read.
type account struct {
	// read, overflowed and tagged are what has been dealt with, of a count's numbers.
	read, overflowed, tagged uint64
	// owed says that the kernel has dropped packets that are yet to be counted as lost.
	owed bool
}

// drop notes that the kernel has dropped packets. How many is known only once the queue is
// empty, which a flood may put off for long. So it returns one, to be reported now.
func (a *account) drop() uint64 {
	a.read, a.owed = a.read+1, true
	return 1
}

// settle returns how many more calls the kernel dropped. The count must be from before a
// read that emptied the queue, and may then be a little short.
func (a *account) settle(c count) uint64 {
	missed := c.copied - min(c.copied, a.read)
	a.read, a.owed = a.read+missed, false
	return missed
}

// check keeps the rules in place, and finds out what the probe can't see.
func (p *Probe) check(sink Sink) error {
	if p.Beat != nil {
		p.Beat()
	}
	s, err := p.settings()
	if err != nil {
		return err
	}
	c, err := p.rules.count()
	if err == nil {
		err = p.rules.keepRunning()
	}
	switch {
	case errors.Is(err, errRulesGone) || errors.Is(err, errRulesIdle):
		p.Log.Warn("installing the probe's nftables rules again", "reason", err)
		// If a table is removed meanwhile, the next check finds the rules gone again.
		if err := p.rules.install(); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("install the probe's nftables rules: %w", err)
		}
		p.account, p.found.doubtBefore = account{}, time.Now()
		sink.Lost(1) // Nobody counted the calls in between.
	case err != nil:
		return fmt.Errorf("read the probe's nftables counters: %w", err)
	default:
		if c.overflowed > p.account.overflowed {
			sink.Lost(c.overflowed - p.account.overflowed)
			p.account.overflowed = c.overflowed
		}
		if c.tagged > p.account.tagged && !s.tagged {
			p.found.doubt.say("UDP and long connections that cross a bridge with a VLAN tag are missed; load br_netfilter and set net.bridge.bridge-nf-filter-vlan-tagged=1")
		}
		p.account.tagged = c.tagged
	}
	// The kernel does not say whether conntrack is on, but then calls leave entries.
	p.untracked, p.found.carried = s.entries == 0 && (p.untracked || p.found.carried), false
	if !p.untracked {
		p.checkTracking()
	}
	p.found.latest = [2]latestCalls{}
	p.stations.watch(p.survey.conn, p.machine.Load())
	p.checkTenants(p.machine.Load())
	if p.datagrams.queued = s.queued; s.holding {
		p.datagrams.held = time.Now()
	}
	p.datagrams.ipvs, p.unseen = s.ipvs, blindness(s, p.machine.Load(), p.rules.bridged, p.untracked)
	return nil
}

func (p *Probe) setBlind(sink Sink, reason string) error {
	if reason == p.blind {
		return nil
	}
	p.blind = reason
	if reason == "" {
		p.Log.Info("the probe sees all calls again")
	} else {
		p.Log.Warn("the probe is missing calls", "reason", reason)
	}
	return sink.SetBlind(reason)
}

func (p *Probe) settings() (s settings, err error) {
	err = netns.Do(p.Namespace, func() error {
		s = readSettings()
		return nil
	})
	return s, err
}

// blindness says what the probe is missing, and what would fix that. It does not turn on
// conntrack or the bridges' hooks itself, since packets would then be judged by them.
func blindness(s settings, m *machine, bridgeRules, untracked bool) string {
	for _, b := range m.bridges {
		var fixes []string
		if !s.bridged4 && !b.hooked4 {
			fixes = append(fixes, "net.bridge.bridge-nf-call-iptables=1")
		}
		if b.ipv6 && !s.bridged6 && !b.hooked6 {
			fixes = append(fixes, "net.bridge.bridge-nf-call-ip6tables=1")
		}
		if len(fixes) == 0 {
			continue
		}
		missed := "all calls"
		if bridgeRules {
			missed = "UDP and long connections"
		}
		return fmt.Sprintf("%s within the bridge %q are missed; load br_netfilter and set %s", missed, b.name, strings.Join(fixes, " and "))
	}
	switch {
	case untracked:
		return "conntrack is off, so long TCP connections show only as they open, and some UDP has no direction; any firewall rule that uses conntrack turns it on"
	case s.ipvs:
		return "IPVS is in use, so long connections to its virtual servers may show only as they open"
	case s.flowtables:
		return "a flowtable takes busy connections past netfilter, so they may show only as they open"
	}
	return ""
}
