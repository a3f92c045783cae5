package probe

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

// saveFirewall writes a machine's rules to a file, after some commands.
func saveFirewall(t *testing.T, m *rig.Machine, commands string) (path string) {
	path = filepath.Join(t.TempDir(), "nftables.conf")
	rig.Check(t, os.WriteFile(path, []byte(commands+"\n"+m.Nft("list ruleset")), 0o600))
	return path
}

// wantFirewallToLoad saves a router's rules, and loads them on a machine that has just booted, and on the router.
func wantFirewallToLoad(t *testing.T, router *rig.Machine) {
	t.Helper()
	saved := saveFirewall(t, router, "flush ruleset")
	for _, m := range []*rig.Machine{rig.NewMachine(t), router} {
		if out, err := exec.Command("ip", "netns", "exec", filepath.Base(m.Path), "nft", "-f", saved).CombinedOutput(); err != nil {
			t.Fatalf("the saved firewall does not load: %v\n%s", err, out)
		}
		if tables := m.Nft("list tables"); !strings.Contains(tables, "table inet test\n") {
			t.Errorf("the saved firewall gave %q", tables)
		}
	}
}

// kill closes a probe's sockets, and leaves its rules.
func kill(p *Probe) error {
	p.closers = p.closers[:len(p.closers)-1]
	return p.Close()
}

func TestASavedFirewallLoadsHoweverTheProbeHasEnded(t *testing.T) {
	for name, end := range map[string]func(*Probe) error{"running": nil, "stopped": (*Probe).Close, "killed": kill} {
		t.Run(name, func(t *testing.T) {
			router, caller := pair(t)
			cfg := configFor(router, DefaultBuffer)
			cfg.Sweep = idleAfter // The gates keep their elements, which are saved too.
			p, err := Open(cfg)
			rig.Check(t, err)
			caller.Call("10.0.0.9:8080", 1)
			caller.Datagram("10.0.0.9:9000")
			caller.Query("10.0.0.9:53")
			if end == nil {
				defer p.Close()
			} else {
				rig.Check(t, end(p))
			}
			wantFirewallToLoad(t, router)
		})
	}
}

func TestProbeReplacesTablesThatOutlastTheirOwner(t *testing.T) {
	rig.NeedKernel(t, 6, 9, "for a table to outlast its owner")
	router, caller := pair(t)
	rig.Check(t, netns.Do(router.Path, func() error { // As release 0.6.0 did.
		const ownedAndPersistent = 2 | 4
		earlier, err := openTables()
		if err != nil {
			return err
		}
		for _, family := range []nftables.TableFamily{nftables.TableFamilyIPv4, nftables.TableFamilyIPv6, nftables.TableFamilyBridge} {
			err = errors.Join(err, earlier.change(unix.NFT_MSG_NEWTABLE, family, ownedAndPersistent))
		}
		return errors.Join(err, earlier.conn.CloseLasting())
	}))
	t.Run("the next release", func(t *testing.T) {
		s := watch(t, router, DefaultBuffer)
		caller.Call("10.0.0.9:8080", 1)
		s.want(map[string]int{toCheckout: 1})
	})
	if left := router.Nft("list ruleset"); strings.Count(left, " leasemap {") != 3 || strings.Contains(left, "flags") {
		t.Errorf("it left\n%s", left)
	}
	wantFirewallToLoad(t, router)
}

// A saved copy may be another release's, and has counters of its own.
func TestRulesComeBackAfterAFirewallReload(t *testing.T) {
	for name, reload := range map[string]func(*testing.T, *rig.Machine){
		"without them":      func(_ *testing.T, m *rig.Machine) { m.Nft("flush ruleset") },
		"with a saved copy": func(t *testing.T, m *rig.Machine) { m.Run("nft -f " + saveFirewall(t, m, "flush ruleset")) },
		"on top of them":    func(t *testing.T, m *rig.Machine) { m.Run("nft -f " + saveFirewall(t, m, "")) },
	} {
		t.Run(name, func(t *testing.T) {
			router, caller := pair(t)
			s := watch(t, router, DefaultBuffer)
			copying := strings.Count(router.Nft("list ruleset"), " log ")
			reload(t, router)
			rig.Eventually(t, func() error {
				_, lost := s.take()
				return rig.Unless(lost > 0, "the time with other rules has no notice")
			})
			caller.Call("10.0.0.9:8080", 1)
			s.want(map[string]int{toCheckout: 1})
			if now := strings.Count(router.Nft("list ruleset"), " log "); now != copying {
				t.Errorf("%d rules copy packets, and %d did before", now, copying)
			}
		})
	}
}
