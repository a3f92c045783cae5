package probe

import (
	"errors"
	"os"
	"strings"

	"github.com/google/nftables"

	"github.com/leasemap/leasemap/agent/internal/netns"
)

// Whenever any hook is removed, the kernel drops all packets that wait in the namespace's NFQUEUEs.
// So while a program has a queue, the probe empties its tables and leaves their hooks. Those tables
// can have no owner, or the kernel would remove them when the probe ends.

// hasQueue reports whether a program has an NFQUEUE in the watched namespace.
func (ts *tables) hasQueue() bool { return ts.queues() != "" }

// queues returns the kernel's list, in which each line's third field is how many packets wait.
func (ts *tables) queues() string {
	var list []byte
	_ = netns.Do(ts.namespace, func() (err error) { // A namespace that is gone has none.
		list, err = os.ReadFile("/proc/thread-self/net/netfilter/nfnetlink_queue")
		return err
	})
	return string(list)
}

// disown deletes tables that have an owner once there is a queue, at a moment when no packet waits.
// It reports whether it has, and they must then be installed again.
func (ts *tables) disown() bool {
	queues := ts.queues()
	if ts.flags == 0 || queues == "" {
		return false
	}
	for queue := range strings.Lines(queues) {
		if fields := strings.Fields(queue); len(fields) < 3 || fields[2] != "0" {
			return false
		}
	}
	ts.flags = 0
	for _, family := range []nftables.TableFamily{nftables.TableFamilyIPv4, nftables.TableFamilyIPv6, nftables.TableFamilyBridge} {
		_ = ts.deleteTable(family) // Installing meets any error.
	}
	return true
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
