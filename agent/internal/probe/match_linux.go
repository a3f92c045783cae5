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
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyIIF, Register: 1}}, equals(native(loopbackIndex)...))
}

// iif != 0
func wasReceived() clause {
	return clause{&expr.Meta{Key: expr.MetaKeyIIF, Register: 1}, &expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: native(0)}}
}

// meta iiftype ether
func fromEthernet() clause {
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyIIFTYPE, Register: 1}}, equals(binary.NativeEndian.AppendUint16(nil, unix.ARPHRD_ETHER)...))
}

// ether saddr != 00:00:00:00:00:00
func hasHardwareSource() clause {
	return slices.Concat(fromEthernet(), hardwareSource.load(1), clause{&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: make([]byte, hardwareSource.datatype.Bytes)}})
}

// meta pkttype broadcast
func isBroadcast() clause {
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyPKTTYPE, Register: 1}}, equals(unix.PACKET_BROADCAST))
}

// meta pkttype other
func isForAnother() clause {
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyPKTTYPE, Register: 1}}, equals(unix.PACKET_OTHERHOST))
}

// ether type TYPE
func etherTypeIs(typ uint16) clause {
	const typeOffset = 12
	return slices.Concat(payload(expr.PayloadBaseLLHeader, typeOffset, 2, 1), equals(binary.BigEndian.AppendUint16(nil, typ)...))
}

// ether daddr & 01:00:00:00:00:00 == 01:00:00:00:00:00
func isForMany() clause {
	return slices.Concat(payload(expr.PayloadBaseLLHeader, 0, 1, 1), masked(1), equals(1))
}

// arp operation OPERATION
func arpOperation(operation byte) clause {
	const operationOffset = 6
	return slices.Concat(etherTypeIs(unix.ETH_P_ARP), payload(expr.PayloadBaseNetworkHeader, operationOffset, 2, 1), equals(0, operation))
}

// tcp flags & MASK == WANT
func tcpFlags(mask, want byte) clause {
	const flagsOffset = 13
	return slices.Concat(protocolIs(protoTCP), payload(expr.PayloadBaseTransportHeader, flagsOffset, 1, 1), masked(mask), equals(want))
}

// Where a transport header has its ports.
const sourcePort, destinationPort = 0, 2

// udp sport PORT, or dport
func udpPort(offset uint32, op expr.CmpOp, port uint16) clause {
	return slices.Concat(protocolIs(protoUDP), payload(expr.PayloadBaseTransportHeader, offset, 2, 1),
		clause{&expr.Cmp{Op: op, Register: 1, Data: binary.BigEndian.AppendUint16(nil, port)}})
}

func isQuery() clause {
	return slices.Concat(udpPort(destinationPort, expr.CmpOpEq, dnsPort), hasQueryHeader())
}

// udp length >= 20 @th,80,8 & 0x80 == 0
func hasQueryHeader() clause {
	const lengthOffset, udpHeaderBytes, flagsOffset = 4, 8, 2
	return slices.Concat(
		payload(expr.PayloadBaseTransportHeader, lengthOffset, 2, 1), clause{&expr.Cmp{Op: expr.CmpOpGte, Register: 1, Data: []byte{0, udpHeaderBytes + dnsHeaderBytes}}},
		payload(expr.PayloadBaseTransportHeader, udpHeaderBytes+flagsOffset, 1, 1), masked(dnsResponse), equals(0))
}

// log prefix KIND group logGroup
func logAs(k kind) clause {
	return clause{&expr.Log{Key: 1<<unix.NFTA_LOG_GROUP | 1<<unix.NFTA_LOG_PREFIX, Group: logGroup, Data: []byte(k)}}
}

// meta mark & 0 != @SET, for a set whose only element is 0
func isEmpty(set *nftables.Set) clause {
	return slices.Concat(clause{&expr.Meta{Key: expr.MetaKeyMARK, Register: 1}}, masked(0, 0, 0, 0),
		clause{&expr.Lookup{SourceRegister: 1, SetName: set.Name, SetID: set.ID, Invert: true}})
}

func counter() clause { return clause{&expr.Counter{}} }

// accept ends a packet's way through this table. Other tables still have their say.
func accept() clause { return clause{&expr.Verdict{Kind: expr.VerdictAccept}} }

func leave() clause { return clause{&expr.Verdict{Kind: expr.VerdictReturn}} }

func jump(chain string) clause { return clause{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }

func goTo(chain string) clause { return clause{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain}} }

// An ipVersion has what differs between the rules for IPv4 and IPv6.
type ipVersion struct {
	family      nftables.TableFamily
	addressType nftables.SetDatatype
	// srcOffset is where the source address is. The destination follows it.
	srcOffset uint32
	// loopback is how a loopback address starts.
	loopback []byte
	// discarded has the types of icmp that say that a packet did not arrive.
	icmp      byte
	discarded []byte
}

var ipVersions = []ipVersion{
	{nftables.TableFamilyIPv4, nftables.TypeIPAddr, 12, []byte{127}, protoICMP, []byte{icmpUnreachable, icmpExceeded, icmpMalformed}},
	{nftables.TableFamilyIPv6, nftables.TypeIP6Addr, 8, []byte{15: 1}, protoICMPv6, []byte{icmpv6Unreachable, icmpv6Exceeded, icmpv6Malformed}},
}

// ip saddr 127.0.0.0/8
func (v ipVersion) loopbackSource() clause {
	return slices.Concat(payload(expr.PayloadBaseNetworkHeader, v.srcOffset, uint32(len(v.loopback)), 1), equals(v.loopback...))
}

// ip frag-off & 0x1fff != 0, or frag frag-off != 0
func (v ipVersion) isLaterFragment() clause {
	nonzero := clause{&expr.Cmp{Op: expr.CmpOpNeq, Register: 1, Data: []byte{0, 0}}}
	if v.family == nftables.TableFamilyIPv4 {
		return slices.Concat(payload(expr.PayloadBaseNetworkHeader, 6, 2, 1), masked(0x1f, 0xff), nonzero)
	}
	offset := &expr.Exthdr{Op: expr.ExthdrOpIpv6, Type: fragmentHeader, Offset: 2, Len: 2, DestRegister: 1}
	return slices.Concat(clause{offset}, masked(0xff, 0xf8), nonzero)
}

// icmp type TYPE, or icmpv6 type
func icmpType(protocol, typ byte) clause {
	return slices.Concat(protocolIs(protocol), payload(expr.PayloadBaseTransportHeader, 0, 1, 1), equals(typ))
}

// A field is one part of a set's key. Only those with a type of their own will do, or
// nft could not load a firewall that was saved with the set in it.
type field struct {
	datatype nftables.SetDatatype
	load     func(register uint32) clause
}

func payloadField(datatype nftables.SetDatatype, base expr.PayloadBase, offset uint32) field {
	return field{datatype, func(register uint32) clause { return payload(base, offset, datatype.Bytes, register) }}
}

func metaField(datatype nftables.SetDatatype, key expr.MetaKey) field {
	return field{datatype, func(register uint32) clause { return clause{&expr.Meta{Key: key, Register: register}} }}
}

var (
	fromPort       = payloadField(nftables.TypeInetService, expr.PayloadBaseTransportHeader, 0) // th sport
	toPort         = payloadField(nftables.TypeInetService, expr.PayloadBaseTransportHeader, 2) // th dport
	hardwareSource = payloadField(nftables.TypeEtherAddr, expr.PayloadBaseLLHeader, 6)          // ether saddr
	transport      = metaField(nftables.TypeInetProto, expr.MetaKeyL4PROTO)                     // meta l4proto
)

// A setKey has at most five fields.
type setKey []field

func (v ipVersion) address(offset uint32) field {
	return payloadField(v.addressType, expr.PayloadBaseNetworkHeader, v.srcOffset+offset)
}

// ip saddr . ip daddr . th sport . th dport
func (v ipVersion) sockets() setKey {
	return setKey{v.address(0), v.address(v.addressType.Bytes), fromPort, toPort}
}

// ip saddr . th sport
func (v ipVersion) sender() setKey { return setKey{v.address(0), fromPort} }

// ip daddr . th dport
func (v ipVersion) receiver() setKey { return setKey{v.address(v.addressType.Bytes), toPort} }

func (v ipVersion) ends() setKey { return append(v.sockets(), transport) }

func (k setKey) datatype() nftables.SetDatatype {
	var types []nftables.SetDatatype
	for _, f := range k {
		types = append(types, f.datatype)
	}
	return nftables.MustConcatSetType(types...)
}

// with loads the key, and follows that with what uses it.
func (k setKey) with(use expr.Any) (c clause) {
	register := uint32(unix.NFT_REG32_00)
	for _, f := range k {
		c = append(c, f.load(register)...)
		register += (f.datatype.Bytes + 3) / 4
	}
	return append(c, use)
}
