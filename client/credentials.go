package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/credfile"
)

// distrustAfter is how long a connection may outlast the trust in its node. It leaves each
// sender the time to replace its streams unhurried.
const distrustAfter = 6 * standbyDelay

// credentials are a token and the roots of TLS, as they were at one time.
type credentials struct {
	token string
	tls   *tls.Config
	// refusals has a refusal by node.
	refusals sync.Map
}

// A refusal of a token stands in for the node's answer for a while, so that a fleet whose
// token was removed does not make a handshake for each batch and heartbeat.
type refusal struct {
	err   error
	until time.Time
}

func (c *credentials) noteRefusal(node string, err error) {
	if api.CodeOf(err) == api.CodeUnauthenticated {
		c.refusals.Store(node, refusal{err, time.Now().Add(retryRefused + rand.N(retryRefused))})
	}
}

func (c *credentials) recentRefusal(node string) error {
	if r, ok := c.refusals.Load(node); ok && time.Now().Before(r.(refusal).until) {
		return r.(refusal).err
	}
	return nil
}

// A keyring keeps a client's credentials in step with their files. Whether there is a token,
// and whether there is TLS, never changes.
type keyring struct {
	cfg   Config
	files credfile.Files
	now   atomic.Pointer[credentials]
	stop  context.CancelFunc
	// open has the certificates of each *trackedConn.
	open sync.Map
}

func newKeyring(cfg Config) (k *keyring, err error) {
	if cfg.Token != "" && cfg.TokenFile != "" {
		return nil, errors.New("both a token and a token file were given")
	}
	k = &keyring{cfg: cfg, stop: func() {}}
	paths := slices.DeleteFunc([]string{cfg.TokenFile, cfg.CAFile}, func(path string) bool { return path == "" })
	if k.files, err = credfile.Read(paths...); err != nil {
		return nil, fmt.Errorf("read the token or CA certificate: %w", err)
	}
	return k, k.take(k.files)
}

func (k *keyring) take(files credfile.Files) (err error) {
	next := &credentials{token: k.cfg.Token, tls: k.cfg.TLS}
	if path := k.cfg.TokenFile; path != "" {
		tokens, err := credfile.Tokens(path, files[path])
		if err != nil {
			return err
		}
		next.token = tokens[0].Secret
	}
	if path := k.cfg.CAFile; path != "" {
		if next.tls, err = withRoots(k.cfg.TLS, path, files[path]); err != nil {
			return err
		}
	}
	k.now.Store(next)
	return nil
}

// withRoots returns a copy of config, which may be nil, that trusts a PEM file's certificates.
func withRoots(config *tls.Config, path string, pem []byte) (*tls.Config, error) {
	roots, err := credfile.Certificates(path, pem)
	if err != nil {
		return nil, err
	}
	if config = config.Clone(); config == nil {
		config = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	config.RootCAs = credfile.Pool(roots)
	return config, nil
}

func (k *keyring) follow(log *slog.Logger) {
	if len(k.files) == 0 {
		return
	}
	var ctx context.Context
	ctx, k.stop = context.WithCancel(context.Background())
	go k.files.Follow(ctx, nil, func(files credfile.Files, err error) {
		if err == nil {
			err = k.take(files)
		}
		if err != nil {
			log.Error("can't use the changed token or CA file, so the old ones stay in use", "error", err)
			return
		}
		log.Info("reloaded the token and CA files")
		time.AfterFunc(distrustAfter, k.closeUntrusted)
	})
}

func (k *keyring) closeUntrusted() {
	for conn, chain := range k.open.Range {
		if _, err := credfile.Verify(chain.([]*x509.Certificate), k.now.Load().tls.RootCAs); err != nil {
			_ = conn.(net.Conn).Close()
		}
	}
}

// A trackedConn lies under TLS, and is in its keyring until it is closed.
type trackedConn struct {
	net.Conn
	keyring *keyring
}

func (c *trackedConn) Close() error {
	c.keyring.open.Delete(c)
	return c.Conn.Close()
}

// secure shakes hands with node on raw, or closes it.
func (k *keyring) secure(ctx context.Context, raw net.Conn, node string) (net.Conn, error) {
	config, under := k.now.Load().tls.Clone(), &trackedConn{raw, k}
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(node)
	}
	conn := tls.Client(under, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	if k.cfg.CAFile != "" {
		k.open.Store(under, conn.ConnectionState().PeerCertificates)
	}
	return conn, nil
}
