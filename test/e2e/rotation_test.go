package e2e

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
	"github.com/leasemap/leasemap/wire"
)

var roles = []string{"read", "flows", "leases", "admin"}

// A secured cluster gives each node, and its clients, a folder like a Kubernetes Secret's.
type secured struct {
	*cluster
	// master is the cluster's credentials directory.
	master, mounts string
}

func startSecured(t *testing.T) *secured {
	s := &secured{master: filepath.Join(t.TempDir(), "creds"), mounts: t.TempDir()}
	run(t, "credentials", s.master, "node-0", "node-1", "node-2")
	s.cluster = planCluster(t, nil)
	s.Cluster = must(local.Open(local.Options{
		Dir: s.dir, Binary: program(), Port: s.port, Attached: true, Settings: map[string]string{"outage-pause": "1s"},
		Wrap: func(node int) []string {
			return []string{"sh", "-c", `exec "$@" --credentials "$0"`, s.file(node, "")}
		},
	}))
	for node := range s.Nodes() {
		s.mount(fmt.Sprint("node-", node), filepath.Join(s.master, "hosts", fmt.Sprint("node-", node)))
		check(t, s.Start(node))
	}
	s.giveClients("")
	admin := must(client.New(s.config("admin")))
	defer admin.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, _, err := admin.Init(ctx)
	check(t, err)
	return s
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *secured) file(node int, name string) string {
	return filepath.Join(s.mounts, fmt.Sprint("node-", node), name)
}

// mount swaps a link to a copy of a folder.
func (s *secured) mount(name, from string) {
	copied := must(os.MkdirTemp(s.mounts, "data"))
	check(s.t, errors.Join(os.CopyFS(copied, os.DirFS(from)), os.Symlink(copied, copied+".link"), os.Rename(copied+".link", filepath.Join(s.mounts, name))))
}

// giveClients hands out ca.pem and each role's token of a name, or the first ones.
func (s *secured) giveClients(name string) {
	dir := s.t.TempDir()
	files := map[string]string{access.CAFile: access.CAFile}
	for _, role := range roles {
		if files[role+".token"] = role + ".token"; name != "" {
			files[role+".token"] = filepath.Join("tokens", role, name+".token")
		}
	}
	for to, from := range files {
		check(s.t, os.WriteFile(filepath.Join(dir, to), must(os.ReadFile(filepath.Join(s.master, from))), 0o600))
	}
	s.mount("clients", dir)
}

// config follows the clients' files.
func (s *secured) config(role string) client.Config {
	dir := filepath.Join(s.mounts, "clients")
	return client.Config{Nodes: s.Addrs(), TokenFile: filepath.Join(dir, role+".token"), CAFile: filepath.Join(dir, access.CAFile)}
}

func (s *secured) connect(cfg client.Config) *client.Client {
	c := must(client.New(cfg))
	s.t.Cleanup(c.Close)
	return c
}

// await waits until a node's status satisfies ready.
func (s *secured) await(node int, ready func(api.Status) bool) (status api.Status) {
	s.t.Helper()
	cfg := s.config("admin")
	cfg.Nodes, cfg.OnlyNodes = []string{s.Addr(node)}, true
	c := s.connect(cfg)
	eventually(s.t, func() (err error) {
		if status, err = c.Status(s.t.Context()); err == nil && !ready(status) {
			err = fmt.Errorf("node %d still has %+v, the problems %q and the troubles %q", node, status.Credentials, status.Problems, status.Troubles)
		}
		return err
	})
	return status
}

// roll gives the nodes their directories, one after the other. Only the first gets a signal.
func (s *secured) roll(ready func(*api.Credentials) bool) {
	s.t.Helper()
	for node := range s.Nodes() {
		s.mount(fmt.Sprint("node-", node), filepath.Join(s.master, "hosts", fmt.Sprint("node-", node)))
		if node == 0 {
			check(s.t, s.Signal(node, syscall.SIGHUP))
		}
		s.await(node, func(status api.Status) bool { return ready(status.Credentials) })
	}
}

func healthy(s api.Status) bool { return s.Healthy }

// A load sends numbered batches from many senders, and leases and questions beside them.
type load struct {
	start                  time.Time
	stop                   func()
	batches, retried, asks atomic.Int64
}

const flowsInBatch = 200

func (l *load) batch(source string, seq uint64) []byte {
	flow := wire.FlowFrom(api.Flow{Time: l.start, Src: netip.MustParseAddrPort("10.0.0.1:4000"), Dst: netip.MustParseAddrPort("10.0.0.2:5432")})
	return new(wire.Encoder).Append(nil, wire.Header{Source: source, Run: "r", Seq: seq}, slices.Repeat([]wire.Flow{flow}, flowsInBatch))
}

func (s *secured) startLoad() *load {
	l, t := &load{start: time.Now()}, s.t
	var running sync.WaitGroup
	var stopped atomic.Bool
	l.stop = func() { stopped.Store(true); running.Wait() }
	repeat := func(what string, try func(context.Context, uint64) error) {
		running.Go(func() {
			for seq := uint64(1); !stopped.Load(); seq++ {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				if err := try(ctx, seq); err != nil {
					t.Errorf("%s %d: %v", what, seq, err)
					stopped.Store(true)
				}
				cancel()
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	for _, transport := range []client.Transport{client.Stream, client.HTTP, client.JSON} {
		cfg := s.config("flows")
		cfg.Transport = transport
		c := s.connect(cfg)
		for i := range 6 {
			source := fmt.Sprint(transport, i)
			sender := c.NewSender(source)
			t.Cleanup(sender.Close)
			repeat(source, func(ctx context.Context, seq uint64) error {
				outcome := sender.Send(ctx, l.batch(source, seq))
				l.batches.Add(1)
				l.retried.Add(int64(min(1, outcome.Attempts-1)))
				return outcome.Err
			})
		}
	}
	scheduler, reader := s.connect(s.config("leases")), s.connect(s.config("read"))
	repeat("leases", func(ctx context.Context, _ uint64) error {
		_, err := scheduler.SendLeases(ctx, api.LeaseRequest{Source: "scheduler", CompleteBefore: time.Now()})
		return err
	})
	repeat("question", func(ctx context.Context, _ uint64) error {
		l.asks.Add(1)
		_, err := reader.Edges(ctx, client.Query{})
		return err
	})
	t.Cleanup(l.stop)
	return l
}

// greetPeer reports whether a node's peer port takes a certificate.
func (s *secured) greetPeer(node int, certificate tls.Certificate) error {
	config := must(client.LoadCA(s.config("read").CAFile))
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	conn, err := tls.Dial("tcp", s.Members()[node].PeerAddr, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err
}

func (s *secured) certificate(node int) tls.Certificate {
	return must(tls.LoadX509KeyPair(s.file(node, "node.pem"), s.file(node, "node.key")))
}

// awaitUse waits until each role's token of a name has been used, and all clients have had time
// to read their files. Their streams are not replaced so soon, so nodes will have to close those.
func (s *secured) awaitUse(name string) {
	began, unused := time.Now(), slices.Clone(roles)
	eventually(s.t, func() error {
		for node := range s.Nodes() {
			for _, use := range s.await(node, func(api.Status) bool { return true }).Credentials.Tokens {
				unused = slices.DeleteFunc(unused, func(role string) bool { return use.Role == role && use.Name == name && !use.LastUsed.IsZero() })
			}
		}
		if len(unused) > 0 || time.Since(began) < 3*time.Second {
			return fmt.Errorf("the new tokens of %q are not in use", unused)
		}
		return nil
	})
}

func TestEveryCredentialIsReplacedUnderLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSecured(t)
	var pids []int
	for node := range s.Nodes() {
		s.await(node, healthy)
		pid, _ := s.PID(node)
		pids = append(pids, pid)
	}
	oldCA, oldCertificate, oldTokens := must(client.LoadCA(s.config("read").CAFile)), s.certificate(0), map[string]string{}
	for _, role := range roles {
		oldTokens[role] = must(access.ReadToken(s.config(role).TokenFile))
	}
	l := s.startLoad()
	defer l.stop()

	for _, role := range roles {
		run(t, "credentials", "add-token", s.master, role, "next")
	}
	run(t, "credentials", "add-ca", s.master)
	s.roll(func(c *api.Credentials) bool { return len(c.Tokens) == 8 && len(c.Authorities) == 2 })
	s.giveClients("next")
	s.awaitUse("next")

	// This sender trusts both authorities and follows no file, so only a node can end its stream.
	straggler := s.connect(client.Config{Nodes: s.Addrs(), Token: oldTokens["flows"], TLS: must(client.LoadCA(s.config("read").CAFile))}).NewSender("straggler")
	defer straggler.Close()
	var straggled uint64
	straggle := func() error {
		outcome := straggler.Send(t.Context(), l.batch("straggler", straggled+1))
		if outcome.Err == nil {
			straggled++
		}
		return outcome.Err
	}
	check(t, straggle())

	run(t, "credentials", "switch-ca", s.master)
	s.roll(func(c *api.Credentials) bool { return c.Issuer == c.Authorities[1] })
	check(t, s.greetPeer(1, oldCertificate))
	check(t, straggle())

	run(t, "credentials", "remove-ca", s.master)
	for _, role := range roles {
		run(t, "credentials", "remove-token", s.master, role, "default")
	}
	s.roll(func(c *api.Credentials) bool { return len(c.Tokens) == 4 && len(c.Authorities) == 1 })
	s.giveClients("next")

	eventually(t, func() error {
		if err := straggle(); api.CodeOf(err) != api.CodeUnauthenticated {
			return fmt.Errorf("the open stream of a removed token got %w", err)
		}
		return nil
	})
	for node := range s.Nodes() {
		only := client.Config{Nodes: []string{s.Addr(node)}, OnlyNodes: true, CAFile: s.config("read").CAFile}
		for role, token := range oldTokens {
			only.Token = token
			if err := s.connect(only).Get(t.Context(), "/v1/routing", nil, nil); api.CodeOf(err) != api.CodeUnauthenticated {
				t.Errorf("node %d answered the old %s token with %v", node, role, err)
			}
		}
		if _, err := tls.Dial("tcp", s.Addr(node), oldCA); !errors.As(err, new(x509.UnknownAuthorityError)) {
			t.Errorf("node %d gave %v to a client of the old authority", node, err)
		}
		check(t, s.greetPeer(node, s.certificate(0)))
		if s.greetPeer(node, oldCertificate) == nil {
			t.Errorf("node %d takes a peer with an old certificate", node)
		}
		if pid, _ := s.PID(node); pid != pids[node] {
			t.Errorf("node %d has restarted", node)
		}
		s.await(node, healthy)
	}
	l.stop()

	// The straggler's last batch may have been saved as its stream was dropped.
	again := s.connect(s.config("flows")).NewSender("straggler")
	defer again.Close()
	check(t, again.Send(t.Context(), l.batch("straggler", straggled+1)).Err)
	want, reader := (l.batches.Load()+int64(straggled)+1)*flowsInBatch, s.connect(s.config("read"))
	eventually(t, func() error {
		a, err := reader.Edges(t.Context(), client.Query{From: l.start, To: l.start.Add(time.Second)})
		if err == nil && a.Flows != want {
			err = fmt.Errorf("%d flows are counted, of %d", a.Flows, want)
		}
		return err
	})
	t.Logf("in %.0f s: %d batches, of which %d were sent twice or more, and %d questions", time.Since(l.start).Seconds(), l.batches.Load(), l.retried.Load(), l.asks.Load())
}

// expireSoon gives a node a certificate that lasts for a moment.
func (s *secured) expireSoon(node int, life time.Duration) {
	signer := must(tls.LoadX509KeyPair(filepath.Join(s.master, "ca.pem"), filepath.Join(s.master, "ca.key")))
	template, key := s.certificate(node).Leaf, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template.NotAfter = time.Now().Add(life)
	for name, block := range map[string]*pem.Block{
		"node.pem": {Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey))},
		"node.key": {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))},
	} {
		check(s.t, os.WriteFile(s.file(node, name), pem.EncodeToMemory(block), 0o600))
	}
}

func TestBadFilesAndAnExpiredCertificateAreShownAndSurvived(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startSecured(t)
	s.await(0, healthy)
	l := s.startLoad()
	defer l.stop()
	// Like a kubelet's probe, this does not check certificates.
	probe := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	defer probe.CloseIdleConnections()
	shows := func(path, text string) {
		t.Helper()
		eventually(t, func() error {
			request := must(http.NewRequest(http.MethodGet, "https://"+s.Addr(0)+path, nil))
			request.Header.Set("Authorization", "Bearer "+must(access.ReadToken(s.config("read").TokenFile)))
			response, err := probe.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if got := response.Status + string(must(io.ReadAll(response.Body))); !strings.Contains(got, text) {
				return fmt.Errorf("%s lacks %q: %.500s", path, text, got)
			}
			return nil
		})
	}

	check(t, os.Truncate(s.file(0, "node.pem"), 300))
	s.await(0, func(status api.Status) bool {
		return strings.Contains(fmt.Sprint(status.Troubles), "node.pem is cut short")
	})
	shows("/metrics", "\nleasemap_credentials_reload_failed 1\n")
	s.roll(func(c *api.Credentials) bool { return c.ReloadError == "" })

	s.expireSoon(0, 10*time.Second)
	s.await(1, func(status api.Status) bool {
		return strings.Contains(fmt.Sprint(status.Problems), "node node-0 expired")
	})
	shows("/readyz", "503 Service Unavailable")
	shows("/metrics", fmt.Sprintf("\nleasemap_certificate_expiry_timestamp_seconds %g\n", float64(s.certificate(0).Leaf.NotAfter.Unix())))
	s.await(1, func(status api.Status) bool {
		return slices.ContainsFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == "node-0" && !n.Up })
	})
	cfg := s.config("read")
	if out := run(t, "sources", "--to", strings.Join(cfg.Nodes, ","), "--ca", cfg.CAFile, "--token", "@"+cfg.TokenFile); !strings.Contains(out, "scheduler") {
		t.Errorf("sources printed:\n%s", out)
	}

	run(t, "credentials", "renew", s.master, "node-0")
	s.roll(func(c *api.Credentials) bool { return time.Until(c.Expires) > time.Hour })
	s.await(0, healthy)
	shows("/readyz", "200 OK")
}
