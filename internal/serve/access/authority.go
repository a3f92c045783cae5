package access

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// An authority is replaced in three steps, so that whoever is one step behind still trusts and
// is trusted by the others. Each step may be run again if it was cut short.
//
//	                  ca.pem    ca.key  ca.next.key  the hosts' certificates
//	AddAuthority      old, new  old     new          old
//	SwitchAuthority   old, new  new                  new
//	RemoveAuthority   new       new                  new

func newAuthority() (certPEM, keyPEM []byte, err error) {
	template := newTemplate("leasemap cluster "+rand.Text()[:8], authorityLifetime)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return certify(template, nil)
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// readSigner returns the authority in CAFile that a key belongs to.
func readSigner(dir, keyFile string) (*tls.Certificate, error) {
	key, keyErr := os.ReadFile(filepath.Join(dir, keyFile))
	authorities, err := readCertificates(filepath.Join(dir, CAFile))
	for _, a := range authorities {
		var signer tls.Certificate
		if signer, err = tls.X509KeyPair(encodeCertificate(a.Raw), key); err == nil {
			return &signer, nil
		}
	}
	return nil, fmt.Errorf("load the authority from %s, which must be the directory that was first made: %w", dir, cmp.Or(keyErr, err))
}

// HasNextAuthority reports whether one was added, and not yet switched to.
func HasNextAuthority(dir string) bool {
	_, err := readSigner(dir, nextKeyFile)
	return err == nil
}

// AddAuthority makes the next authority unless there is one, and has CAFile trust it as well.
func AddAuthority(dir string) error {
	if _, err := readSigner(dir, caKeyFile); err != nil {
		return err
	}
	if HasNextAuthority(dir) {
		return share(dir)
	}
	trusted, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return err
	}
	certificate, key, err := newAuthority()
	if err != nil {
		return err
	}
	if err := writeFiles(dir, map[string][]byte{nextKeyFile: key}); err != nil {
		return err
	}
	if err := writeFiles(dir, map[string][]byte{CAFile: fmt.Appendf(nil, "%s\n%s", bytes.TrimSpace(trusted), certificate)}); err != nil {
		return err
	}
	return share(dir)
}

// SwitchAuthority signs with the next authority from now on, and renews every host.
func SwitchAuthority(dir string) ([]Issued, error) {
	authorities, err := readCertificates(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	if len(authorities) == 1 {
		return nil, errors.New("there is no new authority to switch to: run add-ca first")
	}
	if _, err = readSigner(dir, nextKeyFile); err == nil {
		err = os.Rename(filepath.Join(dir, nextKeyFile), filepath.Join(dir, caKeyFile))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return Renew(dir)
}

// RemoveAuthority leaves only the authority that signs in CAFile.
func RemoveAuthority(dir string) error {
	signer, err := readSigner(dir, caKeyFile)
	if err != nil {
		return err
	}
	if _, err := readSigner(dir, nextKeyFile); err == nil {
		return errors.New("the hosts still depend on the old authority: run switch-ca first")
	}
	hosts, err := hostCertificates(dir)
	if err != nil {
		return err
	}
	for name, certificate := range hosts {
		if certificate.CheckSignatureFrom(signer.Leaf) != nil {
			return fmt.Errorf("%s still depends on the old authority: run switch-ca again", name)
		}
	}
	if err := writeFiles(dir, map[string][]byte{CAFile: encodeCertificate(signer.Leaf.Raw)}); err != nil {
		return err
	}
	return share(dir)
}
