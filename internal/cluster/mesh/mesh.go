// Package mesh carries frames between the nodes of a cluster. It promises only
// that a frame which arrives is whole and unchanged: frames may be lost, repeated
// or reordered, and the protocols above it retry. See docs/formats/peers.md.
package mesh

// A Class is a kind of traffic. Each has its own connection and queue to a peer,
// so that one never waits behind another.
type Class uint8

// The classes of traffic.
const (
	Control  Class = iota // heartbeats, votes, acknowledgements and small calls
	Bulk                  // log entries and large calls
	Transfer              // pieces of snapshots and files
	classes
)

func (c Class) String() string { return [classes]string{"control", "bulk", "transfer"}[c] }

// MaxFrameBytes bounds a frame, and so what one length field can make a node
// allocate. Send refuses larger frames: split them.
const MaxFrameBytes = 64 << 20

// A Receiver is given each frame that arrives, with the sender's peer address. It
// owns the frame. It runs on any goroutine, maybe several at once, and should only
// hand the frame to an executor. While it blocks, that connection is not read.
type Receiver func(from string, class Class, frame []byte)

// A Network is one node's link to the others, which it names by peer address. All
// methods are safe from any goroutine.
type Network interface {
	// Addr is the peer address at which others reach this node.
	Addr() string
	// Receive sets the receiver. Frames that arrive before then are dropped.
	Receive(Receiver)
	// Send queues the concatenation of parts as one frame, and never blocks. The
	// bytes are not copied, so they must never change afterwards. False means that
	// the frame was dropped: it is too large, the queue is full, or the peer is
	// known to be unreachable. True does not mean that it will arrive.
	Send(to string, class Class, parts ...[]byte) bool
	// Recycle gives back a frame that arrived, or its end. Nothing may read it afterwards.
	Recycle(frame []byte)
	// Close drops all connections and queued frames.
	Close() error
}
