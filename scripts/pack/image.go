package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// writeImage writes the image that deploy/Dockerfile builds, in the archive that "docker load" reads.
func (r release) writeImage(path string) error {
	tag, err := name.NewTag("leasemap:" + r.version)
	if err != nil {
		return err
	}
	root, err := r.filesystem()
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(root)), nil }, tarball.WithCompressedCaching)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: r.arch, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{User: "65532:65532", Entrypoint: []string{"/leasemap"}, ExposedPorts: map[string]struct{}{"7400/tcp": {}, "7500/tcp": {}}},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	return tarball.WriteToFile(path, tag, image)
}

// filesystem returns the image's files as a tar archive. They have no times, so the same programs give the same image.
func (r release) filesystem() ([]byte, error) {
	type entry struct {
		name string
		mode int64
		data []byte
	}
	entries := []entry{
		{"tmp/", 0o1777, nil}, // The commands import, recompute and demo need it.
		{"etc/", 0o755, nil}, {"etc/ssl/", 0o755, nil}, {"etc/ssl/certs/", 0o755, nil},
		{"etc/ssl/certs/ca-certificates.crt", 0o644, authorities()},
	}
	for _, program := range r.programs {
		data, err := os.ReadFile(program)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry{filepath.Base(program), 0o755, data})
	}
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, e := range entries {
		if err := w.WriteHeader(&tar.Header{Name: e.name, Mode: e.mode, Size: int64(len(e.data))}); err != nil {
			return nil, err
		}
		if _, err := w.Write(e.data); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return out.Bytes(), err
}

// authorities returns Mozilla's, for sign-in and S3. The building machine's own may include private ones.
func authorities() (list []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil { // PEM can't say that one is trusted only up to a date.
			list = append(list, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return list
}
