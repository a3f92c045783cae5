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
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/credfile"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
	authorityLifetime = 20 * 365 * 24 * time.Hour
	// nodeLifetime is the longest that Apple's systems accept for a server.
	nodeLifetime = 825 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
	// A certificate's life is shortened by up to mostShortened, to end expiryGap from the others'.
	expiryGap, mostShortened = 30 * 24 * time.Hour, 365 * 24 * time.Hour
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
	signer, err := readSigner(dir, caKeyFile)
	if err != nil {
		return nil, err
	}
	shared, err := sharedFiles(dir)
	if err != nil {
		return nil, err
	}
	certificates, err := hostCertificates(dir)
	if err != nil {
		return nil, err
	}
	var issued []Issued
	for _, h := range hosts {
		template, files := h.template(), maps.Clone(shared)
		delete(certificates, h[0])
		template.NotAfter = apartFrom(certificates, template.NotAfter)
		certificates[h[0]] = template
		if files[nodeCertFile], files[nodeKeyFile], err = certify(template, signer); err != nil {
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

// apartFrom returns the latest expiry that is expiryGap from all the others, or else the
// furthest from them. So a missed renewal costs one node, and not the cluster.
func apartFrom(others map[string]*x509.Certificate, latest time.Time) (best time.Time) {
	widest := time.Duration(-1)
	for early := time.Duration(0); early <= mostShortened; early += 24 * time.Hour {
		expiry, gap := latest.Add(-early), expiryGap
		for _, other := range others {
			gap = min(gap, other.NotAfter.Sub(expiry).Abs())
		}
		if gap > widest {
			best, widest = expiry, gap
		}
	}
	return best
}

// Renew gives the named hosts, or else all, a new key and a certificate for the names that they have.
func Renew(dir string, names ...string) ([]Issued, error) {
	certificates, err := hostCertificates(dir)
	if err != nil {
		return nil, err
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s has no hosts: it must be the directory that was first made", dir)
	}
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(certificates))
	}
	var hosts []Host
	for _, name := range names {
		old := certificates[name]
		if old == nil {
			return nil, fmt.Errorf("%s has no host named %q", filepath.Join(dir, hostsDir), name)
		}
		h := append(Host{name}, old.DNSNames...)
		for _, ip := range old.IPAddresses {
			h = append(h, ip.String())
		}
		hosts = append(hosts, h)
	}
	return Issue(dir, hosts...)
}

// hostCertificates returns each host's certificate by the name of its directory.
func hostCertificates(dir string) (map[string]*x509.Certificate, error) {
	paths, err := fs.Glob(os.DirFS(dir), path.Join(hostsDir, "*", nodeCertFile))
	if err != nil {
		return nil, err
	}
	certificates := map[string]*x509.Certificate{}
	for _, p := range paths {
		chain, err := readCertificates(filepath.Join(dir, p))
		if err != nil {
			return nil, err
		}
		certificates[path.Base(path.Dir(p))] = chain[0]
	}
	return certificates, nil
}

func readCertificates(file string) ([]*x509.Certificate, error) {
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return credfile.Certificates(file, data)
}

// sharedFiles returns what every host gets: the authorities, and each scope's list of tokens.
func sharedFiles(dir string) (map[string][]byte, error) {
	authorities, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	shared := map[string][]byte{CAFile: authorities}
	for _, s := range allScopes {
		if names, err := tokenNames(dir, s); s.optional() && err == nil && len(names) == 0 {
			continue
		}
		tokens, err := listTokens(dir, s)
		if err != nil {
			return nil, err
		}
		shared[s.TokenFile()] = credfile.FormatTokens(tokens)
	}
	return shared, nil
}

// share brings the shared files in every host's directory up to date.
func share(dir string) error {
	shared, err := sharedFiles(dir)
	if err != nil {
		return err
	}
	hosts, err := hostCertificates(dir)
	for name := range hosts {
		err = errors.Join(err, writeFiles(filepath.Join(dir, hostsDir, name), shared))
	}
	return err
}

// found makes a cluster's authority and tokens, if dir is missing or empty.
func found(dir string) error {
	entries, err := os.ReadDir(dir)
	if len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files := map[string][]byte{}
	if files[CAFile], files[caKeyFile], err = newAuthority(); err != nil {
		return err
	}
	for _, s := range scopes {
		files[s.TokenFile()] = newToken(s)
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
	names := slices.Concat(h, Host{"localhost", "127.0.0.1", "::1"})
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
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
	return encodeCertificate(cert), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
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
