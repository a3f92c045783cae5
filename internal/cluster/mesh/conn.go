package mesh

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// smallBufferBytes gathers small frames and parts. Larger ones bypass it, so
	// they are not copied.
	smallBufferBytes = 16 << 10
	// tlsBufferBytes holds about one log entry, which TLS would otherwise move
	// 16 KiB to a system call.
	tlsBufferBytes = 256 << 10
)

// A conn is a connection, with or without TLS.
type conn struct {
	net.Conn
	under *bufferedConn // nil without TLS
	small *bufio.Writer // gathers parts into TLS records
}

// secure wraps raw in tls.Client or tls.Server, unless config is nil.
func secure(raw net.Conn, config *tls.Config, side func(net.Conn, *tls.Config) *tls.Conn) *conn {
	if config == nil {
		return &conn{Conn: raw}
	}
	under := &bufferedConn{Conn: raw}
	return &conn{Conn: side(under, config), under: under}
}

// bufferReads and bufferWrites are called after the greeting, for the direction in
// which frames go, so that strangers cost little memory.
func (c *conn) bufferReads() *bufio.Reader {
	if c.under != nil {
		c.under.reader = bufio.NewReaderSize(c.under.Conn, tlsBufferBytes)
	}
	return bufio.NewReaderSize(c.Conn, smallBufferBytes)
}

func (c *conn) bufferWrites() {
	if c.under != nil {
		c.under.writer = bufio.NewWriterSize(c.under.Conn, tlsBufferBytes)
		c.small = bufio.NewWriterSize(c.Conn, smallBufferBytes)
	}
}

// writeAll writes parts with as few system calls as it can. It may change the slice.
func (c *conn) writeAll(parts net.Buffers) error {
	if c.under == nil {
		_, err := parts.WriteTo(c.Conn)
		return err
	}
	if _, err := parts.WriteTo(c.small); err != nil {
		return err
	}
	if err := c.small.Flush(); err != nil {
		return err
	}
	return c.under.flush()
}

// A bufferedConn lies under TLS. It passes bytes straight on until given buffers.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader

	mu     sync.Mutex // TLS may write an alert while reading
	writer *bufio.Writer
}

func (c *bufferedConn) Read(p []byte) (int, error) {
	if c.reader == nil {
		return c.Conn.Read(p)
	}
	return c.reader.Read(p)
}

func (c *bufferedConn) Write(p []byte) (int, error) {
	if c.writer == nil {
		return c.Conn.Write(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writer.Write(p)
}

func (c *bufferedConn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writer.Flush()
}
