package probe

import (
	"errors"
	"slices"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"
)

const (
	tableName = "leasemap"
	// tableOwned is the kernel's NFT_TABLE_F_OWNER, from Linux 5.12. Only the socket that made
	// such a table can change it, and the table goes when that closes, however the probe ends.
	tableOwned = 2
	// replyBytes holds the kernel's replies to a whole transaction. The library waits for ever for any that found no room.
	replyBytes = 4 << 20
)

// tables makes and deletes the probe's nftables tables, since the library can't give one flags.
type tables struct {
	conn *nftables.Conn
	// socket is the one that conn uses.
	socket *netlink.Conn
	flags  uint32
	// namespace is as in a Config.
	namespace string
}

func openTables(namespace string) (*tables, error) {
	ts := &tables{flags: tableOwned, namespace: namespace}
	if ts.hasQueue() {
		ts.flags = 0
	}
	var err error
	ts.conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(c *netlink.Conn) error {
		ts.socket = c
		return c.SetReadBuffer(replyBytes)
	}))
	return ts, err
}

// newTable replaces a family's table with an empty one, at once. To spare queued packets, it keeps that one's hooks.
func (ts *tables) newTable(family nftables.TableFamily, spare bool) (table, error) {
	t := table{&nftables.Table{Family: family, Name: tableName}, ts.conn}
	if left, err := ts.clearTable(family, spare); left || err != nil {
		return t, err
	}
	err := ts.change(unix.NFT_MSG_NEWTABLE, family, ts.flags)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EOPNOTSUPP) {
		err = ts.change(unix.NFT_MSG_NEWTABLE, family, 0) // An older kernel.
	}
	return t, err
}

func (ts *tables) deleteTable(family nftables.TableFamily) error {
	if err := ts.change(unix.NFT_MSG_DELTABLE, family, 0); !errors.Is(err, unix.ENOENT) {
		return err
	}
	return nil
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
}

func (t table) chain(name string) chain {
	return chain{t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name}), t.conn}
}

func (t table) hook(name string, hook *nftables.ChainHook, priority nftables.ChainPriority) chain {
	return chain{t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority}), t.conn}
}

type chain struct {
	*nftables.Chain
	conn *nftables.Conn
}

func (c chain) add(clauses ...clause) {
	c.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: slices.Concat(clauses...)})
}
