package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/otlp"
	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestExportersAreShownARenewedCertificate(t *testing.T) {
	dir := t.TempDir()
	f := otlpFlags{otlp.Config{SpoolBytes: 1, Rate: 1, Remember: 1}, []string{"127.0.0.1:0"}, filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")}
	issue := func(serial int64) {
		public, private, err := ed25519.GenerateKey(nil)
		rig.Check(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		rig.Check(t, err)
		key, err := x509.MarshalPKCS8PrivateKey(private)
		rig.Check(t, err)
		rig.Check(t, os.WriteFile(f.certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
		rig.Check(t, os.WriteFile(f.key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	}
	issue(1)
	rig.Check(t, f.prepare(t.Context()))
	defer f.Listeners[0].Close()
	issue(2)
	rig.Eventually(t, func() error {
		shown, err := f.TLS.GetCertificate(new(tls.ClientHelloInfo))
		rig.Check(t, err)
		return rig.Unless(shown.Leaf.SerialNumber.Int64() == 2, "the old certificate is shown")
	})
}
