package detour

// A header goes before each frame. See docs/formats/peers.md.
type header struct {
	relayHop relayHop
	kind     kind
	// addr is the last receiver on the way to a relay, and the first sender on the way from one.
	addr string
}

// A relayHop is the part of its way that a frame is on. There is at most one relay.
type relayHop byte

const (
	direct relayHop = iota
	toRelay
	fromRelay
)

type kind byte

const (
	data kind = iota
	probe
	echo // Goes back the way that its probe came.
)

const fixedBytes = 3

// encode relies on the mesh's bound of 255 bytes for an address.
func (h header) encode() []byte {
	return append([]byte{byte(h.relayHop), byte(h.kind), byte(len(h.addr))}, h.addr...)
}

func parse(frame []byte) (h header, body []byte, ok bool) {
	if len(frame) < fixedBytes || len(frame) < fixedBytes+int(frame[2]) {
		return header{}, nil, false
	}
	end := fixedBytes + int(frame[2])
	h = header{relayHop(frame[0]), kind(frame[1]), string(frame[fixedBytes:end])}
	return h, frame[end:], h.relayHop <= fromRelay && h.kind <= echo
}
