package probe

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestProbeReplacesHooksThatAnotherReleaseLeftElsewhere(t *testing.T) {
	router, caller := pair(t)
	router.Nft(`table ip leasemap { chain in-left { type filter hook input priority 7; }; }`)
	s := watch(t, router, DefaultBuffer)
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{toCheckout: 1})
}

func TestRulesGoIdleUnlessTheyAreRenewed(t *testing.T) {
	router, caller := pair(t)
	p, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	p.rules.lifetime = 5 * time.Second
	rig.Check(t, p.rules.install())
	rig.Eventually(t, func() error {
		return rig.Unless(!strings.Contains(router.Nft("list set ip leasemap running"), "elements"), "the rules are at work")
	})
	caller.Call("10.0.0.9:8080", 1)
	if c, err := p.rules.count(); c != (count{}) || err != nil {
		t.Errorf("idle rules counted %+v, %v", c, err)
	}

	s := start(t, p) // As after a long pause.
	if flows, lost := s.take(); len(flows) > 0 || lost == 0 {
		t.Errorf("the idle time gave %v and %d lost", flows, lost)
	}
	time.Sleep(p.rules.lifetime)
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{toCheckout: 1})
}

func TestProbeGoesOnIfItsTableIsRemovedAsItPutsItBack(t *testing.T) {
	router, caller := pair(t)
	s := watch(t, router, DefaultBuffer)
	rig.Check(t, netns.Do(router.Path, func() error {
		other, err := openTables()
		if err != nil {
			return err
		}
		for end := time.Now().Add(3 * checkEvery); time.Now().Before(end) && err == nil; time.Sleep(100 * time.Microsecond) {
			if err = other.change(unix.NFT_MSG_DELTABLE, nftables.TableFamilyIPv4, 0); errors.Is(err, unix.ENOENT) {
				err = nil
			}
		}
		return errors.Join(err, other.conn.CloseLasting())
	}))
	rig.Eventually(t, func() error {
		_, lost := s.take()
		return rig.Unless(lost == 0, "the rules are not back")
	})
	caller.Call("10.0.0.9:8080", 1)
	s.want(map[string]int{toCheckout: 1})
}
