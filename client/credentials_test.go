package client

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

type lines chan string

func (l lines) Write(p []byte) (int, error) { l <- string(p); return len(p), nil }

// follow returns a client, and a function that writes its file and returns what it logs about that.
func follow(t *testing.T, cfg Config, file string) (*Client, func(string) string) {
	logged := make(lines, 10)
	cfg.Log = slog.New(slog.NewTextHandler(logged, nil))
	return connect(t, cfg), func(text string) string {
		check(t, os.WriteFile(file+".new", []byte(text), 0o600))
		check(t, os.Rename(file+".new", file))
		return <-logged
	}
}

func TestStreamsMoveToANewTokenAndStayWithABadOne(t *testing.T) {
	t.Parallel()
	const first, second = "the-first-of-two-tokens", "the-second-of-two-tokens"
	file := filepath.Join(t.TempDir(), "token")
	check(t, os.WriteFile(file, []byte(first), 0o600))
	c, write := follow(t, Config{Nodes: ingesttest.Start(t).Nodes, TokenFile: file}, file)
	c.standbyDelay = 5 * time.Millisecond
	s := c.NewSender("probe")
	defer s.Close()
	seq := 0
	sendsWith := func(token string) func() bool {
		return func() bool {
			seq++
			check(t, s.Send(t.Context(), batchOf("probe", seq)).Err)
			l := s.link.(*streamLink)
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.current.credentials.token == token && l.standby.stream.isReady() && l.standby.stream.credentials.token == token
		}
	}
	if said := write("the-sec"); !strings.Contains(said, "shorter than") {
		t.Errorf("it logged %s", said)
	}
	eventually(t, "both streams have the first token", sendsWith(first))
	write(second)
	eventually(t, "both streams have the second token", sendsWith(second))
}

func TestRefusedTokenDoesNotConnectForEachBatch(t *testing.T) {
	var upgrades atomic.Int64
	s := newSender(t, Config{OnlyNodes: true, Token: "t", Nodes: []string{node(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == wire.StreamPath {
			upgrades.Add(1)
		}
		refusing(api.CodeUnauthenticated)(w, r)
	})}})
	for seq := range 10 {
		if err := s.Send(t.Context(), batchOf("probe", seq+1)).Err; api.CodeOf(err) != api.CodeUnauthenticated {
			t.Fatalf("got %v", err)
		}
	}
	if n := upgrades.Load(); n != 1 {
		t.Errorf("it connected %d times", n)
	}
}

func TestOpenConnectionEndsWithTheTrustInItsNode(t *testing.T) {
	t.Parallel()
	var hosts [2]string
	for i := range hosts {
		issued, err := access.Issue(t.TempDir(), access.Host{"127.0.0.1"})
		check(t, err)
		hosts[i] = issued[0].Dir
	}
	credentials, err := access.Load(hosts[0])
	check(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(echo))
	server.TLS = &tls.Config{Certificates: credentials.PeerTLS().Certificates}
	server.StartTLS()
	t.Cleanup(server.Close)
	file := filepath.Join(hosts[0], access.CAFile)
	c, write := follow(t, Config{Nodes: []string{server.URL}, CAFile: file, OnlyNodes: true}, file)
	check(t, c.Get(t.Context(), "/", nil, nil))
	other, err := os.ReadFile(filepath.Join(hosts[1], access.CAFile))
	check(t, err)
	write(string(other))
	check(t, c.Get(t.Context(), "/", nil, nil))
	c.keyring.closeUntrusted()
	eventually(t, "the node is refused", func() bool { return untrusted(c.Get(t.Context(), "/", nil, nil)) })
}
