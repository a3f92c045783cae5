package probe

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// The probe's rules turn conntrack on, and a full table makes the kernel drop packets. So they
// stop using it at crowdedPercent of its size, and start again at roomyPercent.
const (
	crowdedPercent = 90
	roomyPercent   = 80
)

// An account compares the packets that the rules copied with those that were read.
type account struct {
	// read and overflowed are what has been dealt with, of a count's two numbers.
	read, overflowed uint64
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

// check keeps the rules in place, and tells the sink what the probe can't see.
func (p *Probe) check(sink Sink) error {
	s, err := p.settings()
	if err != nil {
		return err
	}
	c, err := p.rules.count()
	if err != nil && !errors.Is(err, errRulesGone) {
		return fmt.Errorf("read the probe's nftables counters: %w", err)
	}
	if err == nil && c.overflowed > p.account.overflowed {
		sink.Lost(c.overflowed - p.account.overflowed)
		p.account.overflowed = c.overflowed
	}
	if tracking := s.allowTracking(p.rules.tracking); err != nil || tracking != p.rules.tracking {
		p.Log.Warn("installing the probe's nftables rules again", "removed", err != nil, "conntrack", tracking)
		if err := p.rules.install(tracking); err != nil {
			return fmt.Errorf("install the probe's nftables rules: %w", err)
		}
		p.account, p.attempts.doubtBefore = account{}, time.Now()
		sink.Lost(1) // Nobody counted the calls in between.
	}
	p.mu.Lock()
	reason := blindness(s, p.peers.machine, p.rules)
	if reason == "" && p.peers.outOfTouch(time.Now()) {
		reason = "it is out of touch with the other probes, so a call across machines may be missed or counted twice"
	}
	p.mu.Unlock()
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

func (s settings) allowTracking(tracking bool) bool {
	percent := roomyPercent
	if tracking {
		percent = crowdedPercent
	}
	return s.maxEntries == 0 || s.entries*100 < s.maxEntries*percent
}

// blindness says what the probe is missing, and what would fix that. It does not turn on the
// bridges' hooks itself, since the firewall would then start to judge their packets.
func blindness(s settings, m *machine, r *rules) string {
	if !r.tracking {
		return "conntrack is nearly full, so UDP and long connections are missed; raise net.netfilter.nf_conntrack_max"
	}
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
		if r.bridged {
			missed = "UDP and long connections"
		}
		return fmt.Sprintf("%s within the bridge %q are missed; load br_netfilter and set %s", missed, b.name, strings.Join(fixes, " and "))
	}
	return ""
}
