package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/semaphore"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/control"
)

const (
	// maxBodyBytes fits api.MaxFlows IPv6 flows in indented JSON, at 300 bytes each.
	// It bounds a body both as sent and after gzip.
	maxBodyBytes = 32 << 20
	// maxAdminCommandBytes bounds an operator's admin command. The largest has api.MaxRegionRanges of IPv6, at up to 64 bytes each in
	// indented JSON, and again in its ticket. Most are a name and a verb, which need no room.
	maxAdminCommandBytes  = 160 << 10
	adminCommandRoomBytes = 16 * maxAdminCommandBytes
	// freeBytes of each body need no room, so a heartbeat always gets in. It is
	// what net/http already spends on a connection's read buffer.
	freeBytes = 4 << 10
	// flowRoomBytes and leaseRoomBytes bound the bodies in flight: four of the
	// largest flow bodies, and two of the largest lease bodies, and the part that those can't take.
	// Once the room is taken, further bodies get 429.
	flowRoomBytes  = 4 * maxBodyBytes / (usualShare - 1) * usualShare
	leaseRoomBytes = flowRoomBytes / 2
	// Bodies over usualBytes leave one part in usualShare of a room, so that a few which stall keep no usual one out.
	usualBytes, usualShare = 4 << 20, 17
	// growth is how much larger than the bytes received a buffer may be, so that
	// room is paid for by sending and can't be reserved by a Content-Length.
	growth = 8
)

// patience says how long a body may take.
type patience struct {
	// stall is the longest gap between reads, and the head start that a body gets.
	stall time.Duration
	// perByte is the time that each byte buys.
	perByte time.Duration
}

// defaultPatience takes bodies that arrive at 100 kB/s or more.
var defaultPatience = patience{stall: 5 * time.Second, perByte: 10 * time.Microsecond}

// A room is the memory for one kind of request's bodies.
type room struct {
	// large is the part of bytes that bodies over usualBytes may hold.
	bytes, large *semaphore.Weighted
	// smallGzips is the memory for unpacking bodies that need no room.
	smallGzips *semaphore.Weighted
	maxBody    int
	patience   patience
	// crowding is what control is told of its refusals, if anything.
	crowding control.Crowding
	// spared is how much the oldest bodies may hold and lose to no other.
	spared int64

	mu sync.Mutex
	// idle has the bodies that wait for bytes, and when each counts as stalled. The room owns them meanwhile.
	idle map[*body]time.Time
}

func newRoom(size int64, maxBody int, p patience) *room {
	large := size - size/usualShare
	large = max(min(large, int64(maxBody)), int64(platform.ProcessMemory().Scale(int(large))))
	size = large + large/(usualShare-1)
	return &room{
		bytes: semaphore.NewWeighted(size), large: semaphore.NewWeighted(large), smallGzips: semaphore.NewWeighted(smallGzipsMax * gzipBytes),
		maxBody: maxBody, patience: p, spared: large / 2, idle: map[*body]time.Time{},
	}
}

func (m *room) of(kind control.Crowding) *room {
	m.crowding = kind
	return m
}

// A body holds its share of a room until it is released.
type body struct {
	data  []byte
	room  *room
	held  int64
	large int64 // What it holds of the room's large part.
	began time.Time

	longestPause time.Duration
}

// arrived moves a sender's clock on by the time taken to read and decode its body, which
// must not pass for a slow clock.
func (b *body) arrived(clock time.Time) time.Time { return clock.Add(time.Since(b.began)) }

func (b *body) release() {
	if b.held > 0 {
		b.room.bytes.Release(b.held)
	}
	if b.large > 0 {
		b.room.large.Release(b.large)
	}
	recycle(b.data)
	b.data, b.held, b.large = nil, 0, 0
}

// The first two sizes of a body's buffer hold a probe's usual batch, and are used again.
const firstBytes, secondBytes = freeBytes + 1, growth*(freeBytes+1) + 1

var (
	firstBuffers  = sync.Pool{New: func() any { return new([firstBytes]byte) }}
	secondBuffers = sync.Pool{New: func() any { return new([secondBytes]byte) }}
)

// newBuffer returns one with room for size bytes, or for up to twice that.
func newBuffer(size int) []byte {
	switch {
	case size == firstBytes:
		return firstBuffers.Get().(*[firstBytes]byte)[:0]
	case size > secondBytes/2 && size <= secondBytes:
		return secondBuffers.Get().(*[secondBytes]byte)[:0]
	}
	return make([]byte, 0, size)
}

func recycle(buffer []byte) {
	switch cap(buffer) {
	case firstBytes:
		firstBuffers.Put((*[firstBytes]byte)(buffer[:firstBytes]))
	case secondBytes:
		secondBuffers.Put((*[secondBytes]byte)(buffer[:secondBytes]))
	}
}

// grow makes the buffer hold size bytes, if the room has them.
func (b *body) grow(size int) bool {
	need := int64(size - freeBytes - 1)
	if size > usualBytes && !b.room.holdOf(b.room.large, &b.large, need) || !b.room.holdOf(b.room.bytes, &b.held, need) {
		return false
	}
	old := b.data
	b.data = append(newBuffer(size), old...)
	recycle(old)
	return true
}

// holdOf raises what is held of a pool to need, if the pool has that.
func (m *room) holdOf(pool *semaphore.Weighted, held *int64, need int64) bool {
	if need > *held && m.take(pool, need-*held) {
		*held = need
	}
	return need <= *held
}

// read returns the request's body, without its gzip. The caller releases it.
func (m *room) read(w http.ResponseWriter, r *http.Request) (*body, *api.Error) {
	if r.ContentLength > int64(m.maxBody) {
		return nil, m.tooLarge()
	}
	paced := &pacedReader{from: r.Body, conn: http.NewResponseController(w), patience: m.patience, start: time.Now()}
	b := &body{room: m, began: paced.start}
	var refusal *api.Error
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); {
	case encoding == "gzip":
		refusal = b.fillGzip(http.MaxBytesReader(w, io.NopCloser(paced), int64(m.maxBody)), r.ContentLength)
	case encoding != "" && encoding != "identity":
		refusal = api.Errorf(api.CodeInvalid, "Content-Encoding %q is not supported; send gzip or none", encoding)
	case r.ContentLength >= 0:
		refusal = b.fill(paced, int(r.ContentLength))
	default:
		refusal = b.fill(paced, m.maxBody)
	}
	if refusal == nil {
		return b, nil
	}
	if b.release(); refusal == errNoRoom && m.crowding != 0 && paced.stalls() {
		refusal = m.unreadable(os.ErrDeadlineExceeded)
	}
	return nil, refusal
}

const (
	// gzipBytes is about what a decompressor's window and tables take.
	gzipBytes = 64 << 10
	// smallGzipsMax bounds the decompressors of bodies within freeBytes, which need no room.
	smallGzipsMax = 64
)

func (b *body) fillGzip(compressed io.Reader, length int64) *api.Error {
	pool := b.room.bytes
	if 0 <= length && length <= freeBytes {
		// It is read first, so that a slow sender holds no decompressor.
		small, err := io.ReadAll(compressed)
		if err != nil {
			return b.room.unreadable(err)
		}
		compressed, pool = bytes.NewReader(small), b.room.smallGzips
	}
	if !b.room.take(pool, gzipBytes) {
		return errNoRoom
	}
	defer pool.Release(gzipBytes)
	plain, err := gzip.NewReader(compressed)
	if err != nil {
		return b.room.unreadable(err)
	}
	return b.fill(plain, b.room.maxBody)
}

// fill reads to the end of a body of at most limit bytes.
func (b *body) fill(from io.Reader, limit int) *api.Error {
	for {
		// One spare byte lets the last read see the end, or that there is too much.
		size := min(limit, max(freeBytes, growth*len(b.data))) + 1
		switch unknownLength := limit == b.room.maxBody; {
		case unknownLength && len(b.data) < usualBytes:
			size = min(size, usualBytes)
		case unknownLength:
			size = min(size, 2*len(b.data)+1)
		}
		if len(b.data) == cap(b.data) && !b.grow(size) {
			return errNoRoom
		}
		switch kept, err := b.readMore(from); {
		case !kept && (err == nil || errors.Is(err, io.EOF)):
			return errNoRoom
		case len(b.data) > limit:
			return b.room.tooLarge()
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return b.room.unreadable(err)
		}
	}
}

var errNoRoom = api.Errorf(api.CodeOverloaded, "this node's memory for request bodies is taken; nothing was saved")

func (m *room) tooLarge() *api.Error {
	return api.Errorf(api.CodeTooLarge, "the body is over %d bytes; split it", m.maxBody)
}

func (m *room) unreadable(err error) *api.Error {
	if _, over := errors.AsType[*http.MaxBytesError](err); over {
		return m.tooLarge()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// Not invalid: the sender may only have been paused, and must not drop the batch.
		return api.Errorf(api.CodeOverloaded, "the body arrived too slowly; nothing was saved")
	}
	return api.Errorf(api.CodeInvalid, "the body can't be read: %v", err)
}

// A pacedReader fails a body that stalls or trickles.
type pacedReader struct {
	from     io.Reader
	conn     *http.ResponseController
	patience patience
	start    time.Time
	received int
}

func (p *pacedReader) Read(buf []byte) (int, error) {
	now := time.Now()
	behind := max(0, now.Sub(p.start)-time.Duration(p.received)*p.patience.perByte)
	// Only a ResponseWriter without a connection can't take a deadline.
	_ = p.conn.SetReadDeadline(now.Add(p.patience.stall - behind))
	n, err := p.from.Read(buf)
	p.received += n
	if err == io.EOF {
		_ = p.conn.SetReadDeadline(time.Time{})
	}
	return n, err
}

// dropFor is how long the rest of a body that found no room is dropped, to see whether it comes.
const dropFor = time.Second

// stalls drops the rest of the body for a moment, and reports whether it stops coming. Such a body would not
// have been stored with any room, so its refusal is no outage, and its sender can't hold finality that way.
func (p *pacedReader) stalls() bool {
	buf := newBuffer(secondBytes)
	defer recycle(buf)
	for began := time.Now(); time.Since(began) < dropFor; {
		_ = p.conn.SetReadDeadline(time.Now().Add(dropFor))
		if _, err := p.from.Read(buf[:cap(buf)]); err != nil {
			return errors.Is(err, os.ErrDeadlineExceeded)
		}
	}
	return false
}
