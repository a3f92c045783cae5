package probe

import (
	"errors"
	"testing"
	"time"

	"github.com/google/nftables"

	"github.com/leasemap/leasemap/agent/internal/netns"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestProbeGoesOnIfItsTableIsRemovedAsItPutsItBack(t *testing.T) {
	router, caller := pair(t)
	p, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	p.rules.flags = 0 // As on an older kernel.
	rig.Check(t, p.rules.install())
	s := run(t, p)
	rig.Check(t, netns.Do(router.Path, func() error {
		other, err := openTables("")
		if err != nil {
			return err
		}
		for end := time.Now().Add(3 * checkEvery); time.Now().Before(end) && err == nil; time.Sleep(100 * time.Microsecond) {
			err = other.deleteTable(nftables.TableFamilyIPv4)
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
