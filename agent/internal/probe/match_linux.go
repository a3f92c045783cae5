package probe

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A clause is part of a rule. Each of these says what nft would print for it.
type clause = []expr.Any

func native(v uint32) []byte { return binary.NativeEndian.AppendUint32(nil, v) }

func equals(value ...byte) clause {
	return clause{&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: value}}
}

func masked(mask ...byte) clause {
	return clause{&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}}
}

func payload(base expr.PayloadBase, offset, size, register uint32) clause {
	return clause{&expr.Payload{Base: base, Offset: offset, Len: size, DestRegister: register}}
}

// meta l4proto PROTOCOL
func protocolIs(protocol byte) clause {
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1}}, equals(protocol))
}

// iif lo
func fromLoopback() clause {
	const loopbackIndex = 1
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyIIF, Register: 1}}, equals(native(loopbackIndex)...))
}

// tcp flags & MASK == WANT
func tcpFlags(mask, want byte) clause {
	const flagsOffset = 13
	return slices.Concat(protocolIs(protoTCP), payload(expr.PayloadBaseTransportHeader, flagsOffset, 1, 1), masked(mask), equals(want))
}

// udp sport PORT, or dport
func udpPort(offset uint32, op expr.CmpOp, port uint16) clause {
	return slices.Concat(protocolIs(protoUDP), payload(expr.PayloadBaseTransportHeader, offset, 2, 1),
		clause{&expr.Cmp{Op: op, Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)}})
}

// log prefix KIND group logGroup
func logAs(k kind) clause {
	return clause{&expr.Log{Key: 1<<unix.NFTA_LOG_GROUP | 1<<unix.NFTA_LOG_PREFIX, Group: logGroup, Data: []byte(k)}}
}

func counter() clause { return clause{&expr.Counter{}} }

// accept ends a packet's way through this table. Other tables still have their say.
func accept() clause { return clause{&expr.Verdict{Kind: expr.VerdictAccept}} }

func jump(chain string) clause { return clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }

func goTo(chain string) clause { return clause{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain}} }

// An ipVersion has what differs between the rules for IPv4 and IPv6.
type ipVersion struct {
	family      nftables.TableFamily
	addressType nftables.SetDatatype
	// srcOffset is where the source address is. The destination follows it.
	srcOffset uint32
	// loopback is how a loopback address starts.
	loopback          []byte
	icmp, unreachable byte
}

var ipVersions = []ipVersion{
	{nftables.TableFamilyIPv4, nftables.TypeIPAddr, 12, []byte{127}, protoICMP, icmpUnreachable},
	{nftables.TableFamilyIPv6, nftables.TypeIP6Addr, 8, []byte{15: 1}, protoICMPv6, icmpv6Unreachable},
}

// ip saddr 127.0.0.0/8
func (v ipVersion) loopbackSource() clause {
	return slices.Concat(payload(expr.PayloadBaseNetworkHeader, v.srcOffset, uint32(len(v.loopback)), 1), equals(v.loopback...))
}

// icmp type destination-unreachable
func (v ipVersion) icmpUnreachable() clause {
	return slices.Concat(protocolIs(v.icmp), payload(expr.PayloadBaseTransportHeader, 0, 1, 1), equals(v.unreachable))
}

func (v ipVersion) endsType() nftables.SetDatatype {
	return nftables.MustConcatSetType(v.addressType, v.addressType, nftables.TypeInetService, nftables.TypeInetService, nftables.TypeInetProto)
}

// ip saddr . ip daddr . th sport . th dport . meta l4proto, followed by what uses that key.
func (v ipVersion) withEnds(use expr.Any) clause {
	size := v.addressType.Bytes
	ports := unix.NFT_REG32_00 + 2*size/4
	return slices.Concat(
		payload(expr.PayloadBaseNetworkHeader, v.srcOffset, size, unix.NFT_REG32_00),
		payload(expr.PayloadBaseNetworkHeader, v.srcOffset+size, size, unix.NFT_REG32_00+size/4),
		payload(expr.PayloadBaseTransportHeader, 0, 2, ports),
		payload(expr.PayloadBaseTransportHeader, 2, 2, ports+1),
		clause{&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: ports + 2}, use})
}
