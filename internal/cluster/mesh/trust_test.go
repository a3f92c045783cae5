package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/leasemap/leasemap/internal/base/credfile"
)

func TestOpenConnectionEndsWhenItsAuthorityIsRemoved(t *testing.T) {
	t.Parallel()
	old, next := newClusterTLS(t), newClusterTLS(t)
	a, b := newPeer(t, anyPort, old), newPeer(t, anyPort, old)
	a.Send(b.Addr(), Control, []byte("hello"))
	b.next(t)
	b.Receive(func(string, Class, []byte) {})
	next.Certificates = old.Certificates // So only b has a reason to refuse.
	b.SetTLS(next)
	eventually(t, "sends are refused", func() bool { return !a.Send(b.Addr(), Control, []byte("again")) })
}

func TestLinkShowsANewCertificateWithoutLosingAFrame(t *testing.T) {
	t.Parallel()
	old, next := newClusterTLS(t), newClusterTLS(t)
	both := old.Clone()
	both.ClientCAs = credfile.Pool([]*x509.Certificate{old.Certificates[0].Leaf, next.Certificates[0].Leaf})
	a, b := newPeer(t, anyPort, old), newPeer(t, anyPort, both)
	renewed := old.Clone()
	renewed.Certificates = nil
	renewed.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &next.Certificates[0], nil }
	old.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &old.Certificates[0], nil }
	for i := range 100 {
		if i == 50 {
			a.SetTLS(renewed)
		}
		if !a.Send(b.Addr(), Control, []byte{byte(i)}) || b.next(t).frame[0] != byte(i) {
			t.Fatalf("frame %d was lost", i)
		}
	}
	if !b.PeerChain(a.Addr())[0].Equal(next.Certificates[0].Leaf) {
		t.Error("the link still has its first certificate")
	}
}
