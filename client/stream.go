package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/leasemap/leasemap/wire"
)

// replyBufferBytes takes any verdict in one read, and keeps an idle stream small.
const replyBufferBytes = 128

// maxExtensions lets a slow node have 5 s more.
const maxExtensions = 10

// frames holds buffers for the moment of a write, so that no stream owns one.
var frames = sync.Pool{New: func() any { return new([]byte) }}

// A streamLink keeps one stream open, to the node that it last used.
type streamLink struct {
	client *Client
	node   string
	conn   net.Conn
	reader *bufio.Reader
	reply  []byte
}

func (l *streamLink) exchange(ctx context.Context, node string, batch []byte, timeout time.Duration) (wire.Reply, error) {
	if l.conn == nil || l.node != node {
		l.close()
		if err := l.open(ctx, node, time.Now().Add(max(timeout, dialTimeout))); err != nil {
			l.close()
			return wire.Reply{}, unsent{err}
		}
	}
	var reply wire.Reply
	err := l.within(ctx, time.Now().Add(timeout), func() (err error) {
		reply, err = l.roundTrip(batch)
		return err
	})
	if err != nil {
		// The reply may still come, and would be taken for the next batch's.
		l.close()
		return reply, fmt.Errorf("%s: %w", node, err)
	}
	if reply.Err != nil {
		return reply, reply.Err
	}
	return reply, nil
}

// within runs talk, and makes its reads and writes fail at the deadline or when ctx ends.
func (l *streamLink) within(ctx context.Context, deadline time.Time, talk func() error) error {
	conn := l.conn
	if err := conn.SetDeadline(deadline); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	return talk()
}

func (l *streamLink) roundTrip(batch []byte) (wire.Reply, error) {
	frame := frames.Get().(*[]byte)
	*frame = wire.AppendFrame((*frame)[:0], batch)
	_, err := l.conn.Write(*frame)
	frames.Put(frame)
	if err != nil {
		return wire.Reply{}, err
	}
	if err := l.awaitReply(); err != nil {
		return wire.Reply{}, err
	}
	if l.reply, err = wire.ReadFrame(l.reader, l.reply, wire.MaxReplyBytes); err != nil {
		return wire.Reply{}, err
	}
	return wire.ParseReply(l.reply)
}

// awaitReply waits past the deadline while the node answers other senders. Leaving a
// node that is only slow would cost it, or another, a new connection.
func (l *streamLink) awaitReply() error {
	for extensions := 0; ; extensions++ {
		_, err := l.reader.Peek(1)
		if !errors.Is(err, os.ErrDeadlineExceeded) || extensions == maxExtensions || !l.client.router.isAlive(l.node) {
			return err
		}
		if err := l.conn.SetDeadline(time.Now().Add(alive)); err != nil {
			return err
		}
	}
}

func (l *streamLink) open(ctx context.Context, node string, deadline time.Time) error {
	req, err := l.client.newRequest(ctx, node, request{method: http.MethodGet, target: wire.StreamPath})
	if err != nil {
		return err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", wire.StreamProtocol)
	conn, err := l.client.dial(ctx, node, deadline)
	if err != nil {
		return err
	}
	l.node, l.conn, l.reader = node, conn, bufio.NewReaderSize(conn, replyBufferBytes)
	return l.within(ctx, deadline, func() error {
		if err := req.Write(conn); err != nil {
			return err
		}
		resp, err := http.ReadResponse(l.reader, req)
		if err != nil {
			return fmt.Errorf("%s: open a stream: %w", node, err)
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusSwitchingProtocols {
			return readRefusal(node, resp)
		}
		return nil
	})
}

func (l *streamLink) close() {
	if l.conn != nil {
		_ = l.conn.Close()
		l.conn = nil
	}
}
