package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// nodeLifetime is the longest that Apple's systems accept for a server.
	nodeLifetime = 825 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)

// A Host is the DNS names and IP addresses of one machine. The first names its
// directory.
type Host []string

// Issued describes a host's new directory.
type Issued struct {
	Dir     string
	Expires time.Time
}

// Issue gives each host a directory under dir/hosts, with all that Load needs. If
// dir has no authority and tokens yet, it makes them; it never replaces them. So a
// later call adds hosts to the cluster, or renews their certificates.
func Issue(dir string, hosts ...Host) ([]Issued, error) {
	for _, h := range hosts {
		if err := h.check(); err != nil {
			return nil, err
		}
	}
	if err := found(dir); err != nil {
		return nil, err
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the authority from %s, which must be the directory that was first made: %w", dir, err)
	}
	shared := map[string][]byte{CAFile: nil}
	for _, s := range scopes {
		shared[s.TokenFile()] = nil
	}
	for name := range shared {
		if shared[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return nil, err
		}
	}
	var issued []Issued
	for _, h := range hosts {
		template, files := h.template(), maps.Clone(shared)
		if files[nodeCertFile], files[nodeKeyFile], err = certify(template, &authority); err != nil {
			return nil, err
		}
		hostDir := filepath.Join(dir, hostsDir, h[0])
		if err := writeFiles(hostDir, files); err != nil {
			return nil, err
		}
		issued = append(issued, Issued{hostDir, template.NotAfter})
	}
	return issued, nil
}

// found makes a cluster's authority and tokens, if dir is missing or empty.
func found(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	template := newTemplate("leasemap cluster "+rand.Text()[:8], authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	files := map[string][]byte{}
	if files[CAFile], files[caKeyFile], err = certify(template, nil); err != nil {
		return err
	}
	for _, s := range scopes {
		files[s.TokenFile()] = fmt.Appendf(nil, "lm-%s-%s\n", s, rand.Text())
	}
	return writeFiles(dir, files)
}

func (h Host) check() error {
	if len(h) == 0 {
		return errors.New("a host needs a name or an address")
	}
	for _, name := range h {
		if net.ParseIP(name) == nil && !hostName.MatchString(name) {
			return fmt.Errorf("%q is not a host name or an IP address: leave out any scheme or port", name)
		}
	}
	return nil
}

// template covers loopback too, so that commands work on the node's own machine.
func (h Host) template() *x509.Certificate {
	t := newTemplate(h[0], nodeLifetime)
	t.KeyUsage = x509.KeyUsageDigitalSignature
	t.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	for _, name := range slices.Concat(h, Host{"localhost", "127.0.0.1", "::1"}) {
		if ip := net.ParseIP(name); ip != nil {
			t.IPAddresses = append(t.IPAddresses, ip)
		} else {
			t.DNSNames = append(t.DNSNames, name)
		}
	}
	return t
}

func newTemplate(name string, lifetime time.Duration) *x509.Certificate {
	from := time.Now().Add(-backdating)
	return &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotBefore: from, NotAfter: from.Add(lifetime), BasicConstraintsValid: true}
}

// certify makes a key and its certificate, in PEM. Without a signer it signs itself.
func certify(template *x509.Certificate, signer *tls.Certificate) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	cert, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, fmt.Errorf("make a certificate for %s: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

// writeFiles writes files that only their owner can read.
func writeFiles(dir string, files map[string][]byte) error {
	for name, data := range files {
		err := platform.WriteAtomic(platform.DirFS(dir), name, func(w io.Writer) error {
			_, err := w.Write(data)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
