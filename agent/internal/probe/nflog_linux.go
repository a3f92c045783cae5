package probe

import (
	"bytes"
	"cmp"
	"errors"
	"syscall"
	"time"
	"unsafe"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"
)

const (
	// logGroup is the NFLOG group that the rules copy packets to.
	logGroup = 7400
	// copyBytes reaches the TCP header inside an ICMPv6 error.
	copyBytes = 128
	// The kernel hands over flushPackets at a time, or what it has after flushAfter. That is
	// about how late a flow's time is where the kernel gives none.
	flushPackets = 64
	flushAfter   = 10 * time.Millisecond
	// maxRead bounds the packets of one read, so that a flood can't hold flows back.
	maxRead = 4096
)

// From the kernel's nfnetlink_log.h.
const (
	logMessageConfig = 1

	logConfigCommand   = 1
	logConfigMode      = 2
	logConfigTimeout   = 4
	logConfigThreshold = 5
	logCommandBind     = 1
	logCommandUnbind   = 2
	logModePacket      = 2

	logTimestamp = 3
	logInLink    = 4
	logOutLink   = 5
	logInPort    = 6
	logOutPort   = 7
	logPayload   = 9
	logPrefix    = 10
	logFrame     = 16
)

// A packetLog reads the packets that the rules copy. It reads the socket itself, since it
// must know when the queue was last empty, and go on after an overflow.
type packetLog struct {
	conn   *netlink.Conn
	raw    syscall.RawConn
	buffer []byte
	// through is a time before which every packet has been read.
	through time.Time
	drops   uint32
	// ticking says that the last tick had a stamp, and overflowed that a later one may have been dropped.
	ticking, overflowed bool
}

// A batch is the result of one read.
type batch struct {
	packets []packet
	// counted is how many packets were read of the kinds that the rules count.
	counted uint64
	// emptied says that nothing is left, and dropped that the kernel had no room for some.
	emptied, dropped bool
}

func listen(bufferBytes int) (*packetLog, error) {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	l := &packetLog{conn: conn, buffer: make([]byte, 1<<16), through: time.Now()}
	l.raw, err = conn.SyscallConn()
	if err = cmp.Or(err, conn.SetReadBuffer(bufferBytes), l.bind()); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return l, nil
}

func (l *packetLog) bind() error {
	const tick = 10 * time.Millisecond
	request, err := netfilter.MarshalNetlink(
		netfilter.Header{SubsystemID: netfilter.NFSubsysULOG, MessageType: logMessageConfig, ResourceID: logGroup, Flags: netlink.Request | netlink.Acknowledge},
		[]netfilter.Attribute{
			{Type: logConfigCommand, Data: []byte{logCommandBind}},
			{Type: logConfigMode, Data: append(netfilter.Uint32Bytes(copyBytes), logModePacket, 0)},
			{Type: logConfigTimeout, Data: netfilter.Uint32Bytes(uint32(flushAfter / tick))},
			{Type: logConfigThreshold, Data: netfilter.Uint32Bytes(flushPackets)},
		})
	if err != nil {
		return err
	}
	_, err = l.conn.Execute(request)
	return err
}

// close gives up the group itself, since a child that has yet to exec keeps the socket open.
func (l *packetLog) close() error {
	request, err := netfilter.MarshalNetlink(
		netfilter.Header{SubsystemID: netfilter.NFSubsysULOG, MessageType: logMessageConfig, ResourceID: logGroup, Flags: netlink.Request},
		[]netfilter.Attribute{{Type: logConfigCommand, Data: []byte{logCommandUnbind}}})
	if err == nil {
		_, err = l.conn.Send(request)
	}
	return errors.Join(err, l.conn.Close())
}

// await returns when a packet is queued, or after d.
func (l *packetLog) await(d time.Duration) {
	_ = l.raw.Control(func(fd uintptr) { // The next read meets any error.
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(max(0, d.Milliseconds()+1)))
	})
}

// read fills b with what is queued.
func (l *packetLog) read(b *batch) error {
	*b = batch{packets: b.packets[:0]}
	var err error
	control := l.raw.Control(func(fd uintptr) {
		if err = l.drain(int(fd), b); err != nil {
			return
		}
		before := l.drops
		l.drops, err = socketDrops(fd)
		b.dropped = l.drops != before
	})
	return cmp.Or(control, err)
}

func (l *packetLog) drain(fd int, b *batch) error {
	for len(b.packets) < maxRead {
		before := time.Now()
		n, _, err := unix.Recvfrom(fd, l.buffer, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.EAGAIN):
			// The timer that flushes may take one tick more. If the clock was set back, so is this.
			l.through = before.Add(-2 * flushAfter).Round(0)
			b.emptied, l.overflowed = true, false
			return nil
		case errors.Is(err, unix.ENOBUFS):
			l.overflowed = true // The socket counts its drops.
			continue
		case errors.Is(err, unix.EINTR):
			continue
		case err != nil:
			return err
		}
		messages, err := syscall.ParseNetlinkMessage(l.buffer[:n])
		if err != nil {
			return err
		}
		now := time.Now()
		for _, m := range messages {
			if m.Header.Type>>8 == uint16(netfilter.NFSubsysULOG) {
				l.decode(m.Data, now, b)
			}
		}
	}
	return nil
}

func (l *packetLog) decode(message []byte, now time.Time, b *batch) {
	var (
		p      packet
		parsed bool
	)
	for typ, value := range attributes(message[min(netfilterHeaderBytes, len(message)):]) {
		switch {
		case typ == logPrefix:
			p.kind = kind(bytes.TrimRight(value, "\x00"))
		case typ == logInPort, typ == logInLink && p.link == 0: // A bridge's port says more than the bridge.
			p.link = uint32(number(value))
		case typ == logOutPort, typ == logOutLink && p.outLink == 0:
			p.outLink = uint32(number(value))
		case typ == logFrame && len(value) >= 2*len(p.sentTo):
			p.sentTo, p.sentFrom = [6]byte(value), [6]byte(value[len(p.sentTo):])
		case typ == logPayload && (p.kind == solicited || p.kind == advertised): // The prefix comes first.
			parsed = p.parseSolicitation(value)
		case typ == logPayload:
			parsed = p.parse(value)
		case typ == logTimestamp && len(value) == 16:
			p.at = time.UnixMicro(int64(number(value[:8])*1e6 + number(value[8:])))
		}
	}
	stamped := !p.at.IsZero() && !p.at.After(now) && l.through.Sub(p.at) <= maxDoubt
	switch {
	case stamped:
		l.through = p.at
	case now.Sub(l.through) <= maxDoubt:
		p.at = now
	default:
		p.at, p.vague = l.through, true
	}
	if p.kind == opening || p.kind == sample {
		b.counted++
	}
	if p.kind == passedQuery {
		p.kind, p.query = passed, true
	}
	if p.kind == tick {
		l.ticking = stamped
	} else if parsed {
		p.after, p.ticked = l.through, l.ticking && !l.overflowed
		b.packets = append(b.packets, p)
	}
}

// socketDrops returns how many times the kernel has dropped messages for want of room.
func socketDrops(fd uintptr) (uint32, error) {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return 0, errno
	}
	return info[unix.SK_MEMINFO_DROPS], nil
}
