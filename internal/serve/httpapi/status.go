package httpapi

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/credfile"
)

// expiryNotice is how long before a certificate expires the status says so, as the alert does.
const expiryNotice = 30 * 24 * time.Hour

// status is the engine's, with what this node knows of credentials.
func (s *server) status(done func(*api.Status, *api.Error)) {
	s.engine.Status(func(status *api.Status, refusal *api.Error) {
		if status != nil && s.Credentials != nil {
			s.addCredentials(status)
		}
		if status != nil {
			status.ClusterVersion = s.Node.Routing().ClusterVersion
			s.addRegions(status)
			s.Refusals.addTo(status)
		}
		done(status, refusal)
	})
}

func (s *server) addCredentials(status *api.Status) {
	own := s.Credentials.Status()
	status.Credentials = own
	if own.ReloadError != "" {
		status.Troubles = append(status.Troubles, fmt.Sprintf("node %s keeps its old credentials, and could not start with its files: %s", status.Node, own.ReloadError))
	}
	members := s.Host.Roster()
	for i := range status.Nodes {
		n := &status.Nodes[i]
		if n.Name == status.Node {
			n.CertificateExpires, n.CertificateIssuer = own.Expires, own.Issuer
		} else if members != nil && s.PeerChain != nil {
			member, _ := members.Named(n.Name)
			// A node that is up has renewed any expired certificate, though it may not have shown this node.
			if chain := s.PeerChain(member.PeerAddr); chain != nil && (!n.Up || time.Now().Before(credfile.Expiry(chain))) {
				n.CertificateExpires, n.CertificateIssuer = credfile.Expiry(chain), chain[0].Issuer.CommonName
			}
		}
		switch left, when := time.Until(n.CertificateExpires), n.CertificateExpires.Format(time.RFC3339); {
		case n.CertificateExpires.IsZero():
		case left < 0:
			status.Problems, status.Healthy = append(status.Problems, fmt.Sprintf("the certificate of node %s expired at %s", n.Name, when)), false
		case left < expiryNotice:
			status.Troubles = append(status.Troubles, fmt.Sprintf("the certificate of node %s expires at %s: renew it", n.Name, when))
		}
	}
}
