package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"time"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

// SetTLS replaces the TLS configuration of a network that has one.
//
// Each link dials again between two writes, and keeps its queue. So the peers see the new
// certificate long before they stop trusting the old one. A peer that is no longer trusted
// loses its connections within pulseInterval.
func (t *TCP) SetTLS(config *tls.Config) {
	t.tls.Store(config)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.links {
		l.rouse()
	}
}

// PeerChain returns the certificates that a peer last connected with, or nil.
func (t *TCP) PeerChain(addr string) []*x509.Certificate {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.chains[addr]
}

// A trust is the grounds for believing a connection's other end. Without TLS it never lapses.
type trust struct {
	config *tls.Config
	// chain leads from the other end's certificate to an authority of config.
	chain []*x509.Certificate
}

func trustIn(c *conn, config *tls.Config) trust {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		if chains := secure.ConnectionState().VerifiedChains; len(chains) > 0 {
			return trust{config, chains[0]}
		}
	}
	return trust{}
}

func (tr *trust) lapsed(current *tls.Config) bool {
	return tr.chain != nil && (tr.config != current || time.Now().After(credfile.Expiry(tr.chain)))
}

// renew returns an error if an inbound connection's peer would be refused now.
func (tr *trust) renew(current *tls.Config) (err error) {
	if tr.lapsed(current) {
		tr.config = current
		tr.chain, err = credfile.Verify(tr.chain, current.ClientCAs)
	}
	return err
}
