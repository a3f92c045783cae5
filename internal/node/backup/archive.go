// Package backup copies a running cluster's history and leases into one archive, as
// of one final watermark. docs/formats/backup.md describes the archive.
package backup

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
)

const (
	// version is the last that this build reads. An archive has its cluster's.
	version      = int(compat.Newest)
	manifestName = "leasemap-backup.json"
	sumsName     = "SHA256SUMS"
	// maxManifestBytes is far above the 300 that one takes.
	maxManifestBytes = 64 << 10
)

// ErrDamaged means that an archive is cut short, or is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// A Manifest describes an archive.
type Manifest struct {
	Version int       `json:"version"`
	TakenAt time.Time `json:"taken_at"`
	// FinalBefore ends the windows that it holds.
	FinalBefore time.Time `json:"final_before"`
	Shards      int       `json:"shards"`
	// Ledgers is how many flow logs' parked flows it has. The windows from OpenFrom on then wait for those.
	Ledgers  int       `json:"ledgers,omitempty"`
	OpenFrom time.Time `json:"open_from,omitzero"`
	// Outages says that it has those. A cluster that is restored without them judges its history again.
	Outages bool `json:"outages,omitempty"`
	// Position is the last entry of the control log that it reflects.
	Position uint64 `json:"position"`
	// The cluster's settings. Under shorter ones a restored cluster would drop history.
	RetentionSeconds     int64 `json:"retention_seconds"`
	FineRetentionSeconds int64 `json:"fine_retention_seconds"`
}

// parts counts those that an archive must have.
func (m *Manifest) parts() int {
	if m.Outages {
		return m.Shards + m.Ledgers + 2
	}
	return m.Shards + m.Ledgers + 1
}

// A Part is a group whose state is backed up: Control, Outages, a shard by its number, or a Ledger.
type Part int

// Control is the part that has the leases, the watermarks and the notices.
const Control Part = -1

// Outages is the part that has the ended outages, and the judge's state.
const Outages Part = -2

// Ledger returns the part that has a flow log's parked flows.
func Ledger(log int) Part { return Outages - 1 - Part(log) }

// Log undoes Ledger.
func (p Part) Log() (log int, ok bool) { return int(Outages - 1 - p), p < Outages }

func (p Part) String() string {
	if log, ok := p.Log(); ok {
		return fmt.Sprintf("parked-%d", log)
	}
	switch p {
	case Control:
		return "control"
	case Outages:
		return "outages"
	}
	return fmt.Sprintf("shard-%d", int(p))
}

// An Item is a part's state or, if File is set, one of the files that go with it.
type Item struct {
	Part Part
	File string
}

func (i Item) name() string {
	if i.File == "" {
		return fmt.Sprintf("%v/state", i.Part)
	}
	return fmt.Sprintf("%v/files/%s", i.Part, i.File)
}

// itemName admits no name that could lead out of a group's directory.
var itemName = regexp.MustCompile(`^(?:control|(shard|parked)-(0|[1-9]\d{0,4}))/(?:state|files/(\w[\w.-]{0,99}))$`)

func parseItem(name string, m *Manifest) (Item, bool) {
	if item := (Item{Part: Outages}); name == item.name() {
		return item, m.Outages
	}
	match := itemName.FindStringSubmatch(name)
	if match == nil {
		return Item{}, false
	}
	n, _ := strconv.Atoi(match[2])
	switch match[1] {
	case "shard":
		return Item{Part(n), match[3]}, n < m.Shards
	case "parked":
		return Item{Ledger(n), match[3]}, n < m.Ledgers
	}
	return Item{Control, match[3]}, true
}

// sums is the text of the last member, as sha256sum prints it.
type sums struct{ bytes.Buffer }

// add notes the checksum of what pass writes.
func (s *sums) add(name string, pass func(io.Writer) error) error {
	hash := sha256.New()
	if err := pass(hash); err != nil {
		return err
	}
	fmt.Fprintf(s, "%x  %s\n", hash.Sum(nil), name)
	return nil
}

// A writer makes an archive.
type writer struct {
	tar     *tar.Writer
	takenAt time.Time
	sums    sums
}

func newWriter(out io.Writer, m Manifest) (*writer, error) {
	w := &writer{tar: tar.NewWriter(out), takenAt: m.TakenAt}
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return nil, err
	}
	return w, w.addBytes(manifestName, append(data, '\n'))
}

func (w *writer) add(name string, size int64, content io.Reader) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: w.takenAt}); err != nil {
		return err
	}
	return w.sums.add(name, func(hash io.Writer) error {
		_, err := io.CopyN(io.MultiWriter(w.tar, hash), content, size)
		return err
	})
}

func (w *writer) addBytes(name string, data []byte) error {
	return w.add(name, int64(len(data)), bytes.NewReader(data))
}

func (w *writer) close() error {
	if err := w.addBytes(sumsName, w.sums.Bytes()); err != nil {
		return err
	}
	return w.tar.Close()
}

// A Summary describes an archive that has passed its checks.
type Summary struct {
	Manifest
	// ID is the SHA-256 of the list of checksums, so it stands for all the content.
	ID    string
	Bytes int64
}

// Verify checks a whole archive.
func Verify(in io.Reader) (Summary, error) {
	return Read(in, func(Item, io.Reader) error { return nil })
}

// Read passes each item to use, which need not read it. The checksums come last, so
// nothing may be trusted unless Read returns no error.
func Read(in io.Reader, use func(Item, io.Reader) error) (Summary, error) {
	r := reader{tar: tar.NewReader(in)}
	if err := r.readManifest(); err != nil {
		return Summary{}, err
	}
	for states := map[Part]bool{}; ; {
		header, err := r.tar.Next()
		if err != nil {
			return Summary{}, damaged(err)
		}
		if header.Name == sumsName && len(states) == r.parts() {
			err := r.checkSums()
			return r.Summary, err
		}
		item, ok := parseItem(header.Name, &r.Manifest)
		if !ok || states[item.Part] == (item.File == "") { // A part has one state, and then its files.
			return Summary{}, fmt.Errorf("%w: %.100q is out of place", ErrDamaged, header.Name)
		}
		states[item.Part], r.Bytes = true, r.Bytes+header.Size
		err = r.sums.add(header.Name, func(hash io.Writer) error {
			if err := use(item, io.TeeReader(r.tar, hash)); err != nil {
				return err
			}
			_, err := io.Copy(hash, r.tar)
			return damaged(err)
		})
		if err != nil {
			return Summary{}, err
		}
	}
}

type reader struct {
	Summary
	tar  *tar.Reader
	sums sums
}

// damaged explains an error that came of the archive's bytes, and passes on any other.
func damaged(err error) error {
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: it is cut short", ErrDamaged)
	case errors.Is(err, tar.ErrHeader), errors.Is(err, tar.ErrFieldTooLong):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (r *reader) readManifest() error {
	header, err := r.tar.Next()
	if err = damaged(err); err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if err != nil || header.Name != manifestName {
		return fmt.Errorf("%w at its start, or this is not a leasemap backup", ErrDamaged)
	}
	var data bytes.Buffer
	err = r.sums.add(manifestName, func(hash io.Writer) error {
		_, err := io.Copy(io.MultiWriter(&data, hash), io.LimitReader(r.tar, maxManifestBytes))
		return damaged(err)
	})
	if err != nil {
		return err
	}
	// A field of another type leaves the rest filled in, so the version is judged first.
	err = json.Unmarshal(data.Bytes(), &r.Manifest)
	switch {
	case r.Version > version:
		return fmt.Errorf("the backup has format version %d, and this release reads up to version %d; use a newer leasemap", r.Version, version)
	case err != nil || r.Version < 1 || r.Shards < 1 || max(r.Shards, r.Ledgers) > math.MaxUint16 || r.Ledgers < 0 || r.Position == 0:
		return fmt.Errorf("%w: its manifest is malformed", ErrDamaged)
	}
	return nil
}

func (r *reader) checkSums() error {
	stored, err := io.ReadAll(io.LimitReader(r.tar, int64(r.sums.Len())+1))
	if err != nil {
		return damaged(err)
	}
	r.ID = fmt.Sprintf("%x", sha256.Sum256(stored))
	for line := range bytes.Lines(r.sums.Bytes()) {
		var same bool
		if stored, same = bytes.CutPrefix(stored, line); !same {
			return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, bytes.Fields(line)[1])
		}
	}
	if len(stored) > 0 {
		return fmt.Errorf("%w: it lacks a file that it lists", ErrDamaged)
	}
	return nil
}
