package probe

import (
	"cmp"
	"encoding/binary"
	"errors"
	"syscall"
	"time"
	"unsafe"

	"github.com/mdlayher/netlink"
	"github.com/ti-mo/conntrack"
	"github.com/ti-mo/netfilter"
	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/api"
)

const (
	// maxDoubt is how uncertain a flow's time may be. An event that waited longer in
	// the kernel's queue may fall in another tenant's lease, so it counts as lost.
	maxDoubt = time.Second
	// maxRead bounds the events of one read, so that a flood can't hold flows back.
	maxRead = 10_000
	// attributeEventTime is CTA_TIMESTAMP_EVENT, which the library does not decode.
	attributeEventTime = 27
)

// events reads the kernel's notices of new connections. It reads the socket itself,
// as the library's listener can't tell when the queue was last empty, and ends at
// the first overflow.
type events struct {
	conn   *netlink.Conn
	raw    syscall.RawConn
	buffer []byte
	// emptied is a time at which the queue was empty, so all that is in it is newer.
	emptied time.Time
	drops   uint32
}

func listen(bufferBytes int) (*events, error) {
	e := &events{buffer: make([]byte, 1<<16), emptied: time.Now()}
	var err error
	if e.conn, err = netlink.Dial(unix.NETLINK_NETFILTER, nil); err != nil {
		return nil, err
	}
	e.raw, err = e.conn.SyscallConn()
	if err = cmp.Or(err, e.conn.SetReadBuffer(bufferBytes), e.conn.JoinGroup(uint32(netfilter.GroupCTNew))); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *events) close() { _ = e.conn.Close() }

// read returns the flows that are queued, and how many were lost since the last call.
func (e *events) read() (flows []api.Flow, lost uint64, err error) {
	control := e.raw.Control(func(fd uintptr) {
		if flows, lost, err = e.drain(int(fd)); err == nil {
			var drops uint32
			drops, err = socketDrops(fd)
			lost, e.drops = lost+uint64(drops-e.drops), drops
		}
	})
	return flows, lost, cmp.Or(control, err)
}

func (e *events) drain(fd int) (flows []api.Flow, lost uint64, err error) {
	for range maxRead {
		before := time.Now()
		n, _, err := unix.Recvfrom(fd, e.buffer, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.EAGAIN):
			e.emptied = before
			return flows, lost, nil
		case errors.Is(err, unix.ENOBUFS), errors.Is(err, unix.EINTR):
			continue // The socket counts its drops.
		case err != nil:
			return nil, 0, err
		}
		flow, wanted, err := decodeOpening(e.buffer[:n])
		if now := time.Now(); flow.Time.IsZero() && now.Sub(e.emptied) <= maxDoubt {
			flow.Time = now
		}
		if err != nil || wanted && flow.Time.IsZero() {
			lost++
		} else if wanted {
			flows = append(flows, flow)
		}
	}
	return flows, lost, nil
}

// decodeOpening reads one event. The flow's time is zero unless the kernel gave one.
func decodeOpening(datagram []byte) (flow api.Flow, wanted bool, err error) {
	var (
		message netlink.Message
		event   conntrack.Event
	)
	if err := message.UnmarshalBinary(datagram); err != nil {
		return flow, false, err
	}
	if err := event.Unmarshal(message); err != nil || event.Type != conntrack.EventNew {
		return flow, false, err
	}
	if flow, wanted = flowOf(event.Flow); !wanted || joinedMidway(event.Flow) {
		return flow, false, nil
	}
	_, attributes, err := netfilter.DecodeNetlink(message)
	if err != nil {
		return flow, false, err
	}
	for attributes.Next() {
		if attributes.Type() == attributeEventTime {
			if value := attributes.Bytes(); len(value) == 8 {
				flow.Time = time.Unix(0, int64(binary.BigEndian.Uint64(value)))
			}
		}
	}
	return flow, true, nil
}

// socketDrops returns how many messages the kernel has dropped for want of room.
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
