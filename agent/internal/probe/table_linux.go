package probe

import (
	"errors"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"
)

const (
	tableName = "leasemap"
	// releasedWithin is how long another socket may go on owning a table: that of release 0.6.0 as it ends, or of an nft that loads what was saved beside it.
	releasedWithin = 5 * time.Second
	// replyBytes holds the kernel's replies to a whole transaction. The library waits for ever for any that found no room.
	replyBytes = 4 << 20
)

// tables makes the probe's nftables tables.
//
// Invariant: no hook that can be used again is removed, however the probe ends, since the kernel then drops all packets that wait in
// the namespace's NFQUEUEs. So a table is only emptied.
//
// Invariant: a table has no flags, so a firewall that is saved with it loads. With an owner it would make nft refuse that file while
// the probe runs. And nft 1.0.6 saves the flag persist as a syntax error, which leaves the machine with no firewall at its next boot.
type tables struct {
	conn *nftables.Conn
	// socket is the one that conn uses.
	socket *netlink.Conn
}

func openTables() (*tables, error) {
	ts := &tables{}
	var err error
	ts.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(c *netlink.Conn) error {
		ts.socket = c
		return c.SetReadBuffer(replyBytes)
	}))
	return ts, err
}

// newTable takes a family's table, or makes one. It has nothing but the hooks of an earlier run.
func (ts *tables) newTable(family nftables.TableFamily) (table, error) {
	err := ts.change(unix.NFT_MSG_NEWTABLE, family, 0)
	for began := time.Now(); errors.Is(err, unix.EPERM) && time.Since(began) < releasedWithin; {
		time.Sleep(releasedWithin / 100)
		err = ts.change(unix.NFT_MSG_NEWTABLE, family, 0)
	}
	if errors.Is(err, unix.EOPNOTSUPP) && ts.change(unix.NFT_MSG_DELTABLE, family, 0) == nil {
		err = ts.change(unix.NFT_MSG_NEWTABLE, family, 0) // Release 0.6.0 left the flag persist, which can't be taken off.
	}
	if err == nil {
		err = ts.empty(family)
	}
	return table{Table: &nftables.Table{Family: family, Name: tableName}, conn: ts.conn}, err
}

// empty deletes all of a table but its hooks.
func (ts *tables) empty(family nftables.TableFamily) error {
	chains, err := ts.conn.ListChainsOfTableFamily(family)
	if chains = slices.DeleteFunc(chains, func(c *nftables.Chain) bool { return c.Table.Name != tableName }); len(chains) == 0 {
		return err
	}
	t := &nftables.Table{Family: family, Name: tableName}
	sets, err := ts.conn.GetSets(t)
	if err != nil {
		return err
	}
	ts.conn.FlushTable(t)
	for _, c := range chains {
		if c.Hooknum == nil {
			ts.conn.DelChain(c)
		}
	}
	for _, s := range sets {
		ts.conn.DelSet(s)
	}
	return ts.conn.Flush()
}

// change sends a transaction of one message.
func (ts *tables) change(typ netfilter.MessageType, family nftables.TableFamily, flags uint32) error {
	begin, errBegin := batchMark(unix.NFNL_MSG_BATCH_BEGIN)
	end, errEnd := batchMark(unix.NFNL_MSG_BATCH_END)
	message, err := netfilter.MarshalNetlink(
		netfilter.Header{SubsystemID: netfilter.NFSubsysNFTables, MessageType: typ, Family: netfilter.ProtoFamily(family), Flags: netlink.Request | netlink.Acknowledge},
		[]netfilter.Attribute{
			{Type: unix.NFTA_TABLE_NAME, Data: []byte(tableName + "\x00")},
			{Type: unix.NFTA_TABLE_FLAGS, Data: netfilter.Uint32Bytes(flags)},
		})
	if err := errors.Join(errBegin, errEnd, err); err != nil {
		return err
	}
	if _, err := ts.socket.SendMessages([]netlink.Message{begin, message, end}); err != nil {
		return err
	}
	_, err = ts.socket.Receive()
	return err
}

func batchMark(typ netfilter.MessageType) (netlink.Message, error) {
	return netfilter.MarshalNetlink(netfilter.Header{MessageType: typ, ResourceID: unix.NFNL_SUBSYS_NFTABLES, Flags: netlink.Request}, nil)
}

// A table queues its chains and rules in conn, until that is flushed.
type table struct {
	*nftables.Table
	conn *nftables.Conn
	// running has an element for as long as the rules should work.
	running *nftables.Set
}

func (t table) chain(name string) chain {
	return chain{t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name}), t.conn}
}

func (t table) hook(name string, hook *nftables.ChainHook, priority nftables.ChainPriority) chain {
	c := chain{t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}), t.conn}
	c.add(isEmpty(t.running), accept())
	return c
}

type chain struct {
	*nftables.Chain
	conn *nftables.Conn
}

func (c chain) add(clauses ...clause) {
	c.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: slices.Concat(clauses...)})
}
