package impair

import (
	"bytes"
	"errors"
	"io"
	"time"
)

// maxHeld bounds a delay line to about 600 MB of full packets. Beyond it the kernel drops them.
const maxHeld = 1 << 16

// Delay makes all that the host sends take d longer, until end is called. Not every kernel has
// netem, so the packets leave by a tunnel device, wait in this process, and come in by another.
func (h *Host) Delay(d time.Duration) (end func() error, err error) {
	inName, outName := h.name+"-in", h.name+"-out"
	in, err := openTunnel(inName)
	if err != nil {
		return nil, err
	}
	out, err := openTunnel(outName)
	if err != nil {
		return nil, errors.Join(err, in.Close())
	}
	err = run(`ip link set $4 mtu $6 up; ip link set $3 mtu $6 txqueuelen 10000 netns $1; ip -n $1 link set $3 up
		ip -n $1 route add $5 dev $3 src $2 metric 1`, h.name, h.address, inName, outName, subnet, mtu)
	if err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	drained := make(chan error, 1)
	go func() { drained <- delayLine(in, out, d) }()
	return func() error {
		closed := in.Close() // The device and its route go with it.
		return errors.Join(closed, <-drained, out.Close())
	}, nil
}

// delayLine writes each packet d after it was read. It returns once reads fail and all are written.
func delayLine(in io.Reader, out io.Writer, d time.Duration) (err error) {
	type packet struct {
		due  time.Time
		data []byte
	}
	held := make(chan packet, maxHeld)
	go func() {
		defer close(held)
		buffer := make([]byte, 1<<16)
		for {
			n, err := in.Read(buffer)
			if err != nil {
				return
			}
			held <- packet{time.Now().Add(d), bytes.Clone(buffer[:n])}
		}
	}()
	for p := range held {
		time.Sleep(time.Until(p.due))
		if err == nil {
			_, err = out.Write(p.data)
		}
	}
	return err
}
