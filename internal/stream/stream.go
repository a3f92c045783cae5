// Package stream serves the long-lived connections on which probes send binary batches.
package stream

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

const (
	// idleTimeout is how long a stream may go without a whole batch.
	idleTimeout = 2 * time.Minute
	// writeTimeout is how long a probe may leave its reply unread.
	writeTimeout = 5 * time.Second
)

// Ingest stores a batch, which it must not keep, and calls done once from anywhere.
type Ingest func(batch []byte, done func(wire.Reply))

// A Server turns requests for wire.StreamPath into streams.
type Server struct{ ingest Ingest }

// NewServer returns a Server that gives each batch to ingest.
func NewServer(ingest Ingest) *Server { return &Server{ingest} }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), wire.StreamProtocol) {
		w.Header().Set("Upgrade", wire.StreamProtocol)
		http.Error(w, "a stream needs the header Upgrade: "+wire.StreamProtocol, http.StatusUpgradeRequired)
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		http.Error(w, "a stream needs HTTP/1.1", http.StatusHTTPVersionNotSupported)
		return
	}
	go s.serve(conn, buffered.Reader)
}

func (s *Server) serve(conn net.Conn, in *bufio.Reader) {
	defer conn.Close()
	out := []byte("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + wire.StreamProtocol + "\r\n\r\n")
	replies := make(chan wire.Reply, 1)
	var batch []byte
	for readErr := error(nil); ; {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := conn.Write(out); err != nil || readErr != nil {
			return
		}
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout))
		switch batch, readErr = wire.ReadFrame(in, batch, wire.MaxBatchBytes); {
		case readErr == nil:
			s.ingest(batch, func(r wire.Reply) { replies <- r })
		case errors.Is(readErr, wire.ErrFrameTooLarge):
			replies <- wire.Reply{Err: api.Errorf(api.CodeTooLarge, "%v", readErr)}
		default:
			return
		}
		out = wire.AppendFrame(out[:0], (<-replies).Append(nil))
	}
}
