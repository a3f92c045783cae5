package upgrade

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
)

// A fixture is a tar file in zstd, with these members.
const (
	fixtureSuffix = ".tar.zst"
	recordFile    = "record.json"
	clusterDir    = "cluster"
	spoolDir      = "spool"
	backupFile    = "backup.tar"
)

// pack writes dir as a fixture. Its window is long enough to see that the nodes' logs are alike.
func (c *cluster) pack(dir, fixture string) {
	c.check(os.WriteFile(filepath.Join(dir, recordFile), must(json.Marshal(c.record)), 0o644))
	var packed bytes.Buffer
	compressor := must(zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(128<<20)))
	archive := tar.NewWriter(compressor)
	c.check(errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close(), compressor.Close()))
	c.check(os.MkdirAll(filepath.Dir(fixture), 0o755))
	c.check(os.WriteFile(fixture, packed.Bytes(), 0o644))
}

// unpack writes a fixture's files under dir, and returns its record.
func unpack(fixture, dir string) (*record, error) {
	decompressor := must(zstd.NewReader(bytes.NewReader(must(os.ReadFile(fixture)))))
	defer decompressor.Close()
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			r := new(record)
			return r, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, recordFile))), r)
		case err != nil:
		case header.FileInfo().IsDir():
			err = os.MkdirAll(filepath.Join(dir, header.Name), 0o755)
		default:
			err = writeSparse(filepath.Join(dir, header.Name), must(io.ReadAll(archive)))
		}
		if err != nil {
			return nil, err
		}
	}
}

// writeSparse leaves a hole for the zeros at the end, which are most of a log's segment.
func writeSparse(path string, content []byte) error {
	return errors.Join(os.WriteFile(path, bytes.TrimRight(content, "\x00"), 0o644), os.Truncate(path, int64(len(content))))
}
