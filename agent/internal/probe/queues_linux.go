package probe

import (
	"errors"

	"github.com/google/nftables"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// Whenever any hook is removed, the kernel drops all packets that wait in the namespace's NFQUEUEs.
// So while a program has a queue, the probe empties its tables and leaves their hooks. Those tables
// can have no owner, or the kernel would remove them when the probe ends.

// hasQueue reports whether a program has an NFQUEUE in the watched namespace.
func (ts *tables) hasQueue() (found bool) {
	_ = netns.Do(ts.namespace, func() error { // A namespace that is gone has none.
		found = len(head("/proc/thread-self/net/netfilter/nfnetlink_queue")) > 0
		return nil
	})
	return found
}

// empty deletes all of a table but its hooks, and reports whether there is such a table.
func (ts *tables) empty(family nftables.TableFamily) (found bool, _ error) {
	chains, err := ts.conn.ListChainsOfTableFamily(family)
	if err != nil {
		return false, err
	}
	t := &nftables.Table{Family: family, Name: tableName}
	var others []*nftables.Chain
	for _, c := range chains {
		if c.Table.Name != tableName {
			continue
		}
		if found = true; c.Hooknum == nil {
			others = append(others, c)
		}
	}
	if !found {
		return false, nil
	}
	sets, err := ts.conn.GetSets(t)
	if err != nil {
		return true, err
	}
	ts.conn.FlushTable(t)
	for _, c := range others {
		ts.conn.DelChain(c)
	}
	for _, s := range sets {
		ts.conn.DelSet(s)
	}
	return true, ts.conn.Flush()
}

// clearTable deletes a family's table, or only empties it if that spares queued packets.
func (ts *tables) clearTable(family nftables.TableFamily, spare bool) (left bool, _ error) {
	if spare {
		left, err := ts.empty(family)
		if left && err == nil {
			return true, nil
		} else if err != nil {
			return false, errors.Join(err, ts.deleteTable(family))
		}
	}
	return false, ts.deleteTable(family)
}
