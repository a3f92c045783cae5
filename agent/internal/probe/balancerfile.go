package probe

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const samplesVersion = 1

// The kinds of savedSample.
const (
	savedSent = iota
	savedTaken
	savedBalanced
)

// A savedSample is an entry of one of balancers' maps, as its file has it.
type savedSample struct {
	Kind                    uint8
	Opener, Socket, StandIn [16]byte
	OpenerPort, SocketPort  uint16
	Nanos                   int64
}

func (b *balancers) list() (all []savedSample) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for kind, samples := range []map[sampleKey]handshakeSample{savedSent: b.sent, savedTaken: b.taken} {
		for at, s := range samples {
			all = append(all, savedSample{uint8(kind), at.opener.As16(), at.socket.Addr().As16(), s.standIn.As16(), s.port, at.socket.Port(), s.nanos})
		}
	}
	for e, used := range b.balanced {
		all = append(all, savedSample{savedBalanced, e.src.Addr().As16(), e.dst.Addr().As16(), [16]byte{}, e.src.Port(), e.dst.Port(), used.UnixNano()})
	}
	return all
}

// save keeps the samples in a file, if one is named, since a check takes longer than a restart. Calls must not overlap.
func (b *balancers) save(file string) error {
	if file == "" {
		return nil
	}
	all := b.list()
	if len(all) == 0 && !b.saved {
		return nil
	}
	data, err := binary.Append([]byte{samplesVersion}, binary.LittleEndian, all)
	if err == nil {
		err = maybe.WriteFile(file, binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0o600)
	}
	b.saved = len(all) > 0 || err != nil
	return err
}

// resume takes up the recent samples that the last run saved.
func (b *balancers) resume(file string, now time.Time) error {
	data, err := os.ReadFile(file)
	if file == "" || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	b.saved = true
	size, end := binary.Size(savedSample{}), len(data)-crc32.Size
	if end < 1 || data[0] != samplesVersion || (end-1)%size != 0 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return errors.New(file + " is damaged, or from another release")
	}
	for record := range slices.Chunk(data[1:end], size) {
		var s savedSample
		if _, err := binary.Decode(record, binary.LittleEndian, &s); err != nil {
			return err
		}
		opener, socket := netip.AddrFrom16(s.Opener).Unmap(), netip.AddrPortFrom(netip.AddrFrom16(s.Socket).Unmap(), s.SocketPort)
		window, sample := hop.Time(s.Nanos).Window(), handshakeSample{netip.AddrFrom16(s.StandIn), s.Nanos, s.OpenerPort}
		switch at := time.Unix(0, s.Nanos); {
		case now.Sub(at).Abs() > balancedFor:
		case s.Kind == savedSent:
			b.sent[sampleKey{window: window, socket: socket}] = sample
		case s.Kind == savedTaken:
			b.taken[sampleKey{window, opener, socket}] = sample
		case s.Kind == savedBalanced:
			b.balanced[ends{protoTCP, netip.AddrPortFrom(opener, s.OpenerPort), socket}] = at
		}
	}
	return nil
}

// saveSamples complains once of a spell of failures. The check goes on in memory.
func (a *audit) saveSamples() {
	err := a.balancers.save(a.SamplesFile)
	if err != nil && !a.unsaved {
		a.Log.Warn("can't save the handshakes that are being checked for a load balancer", "reason", err)
	}
	a.unsaved = err != nil
}
