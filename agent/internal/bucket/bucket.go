// Package bucket keeps a cluster's backups in object storage. journal/scheduled-backups.md has the design.
package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"
	"gocloud.dev/gcerrors"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/node/backup"
)

const (
	// S3 takes 10,000 parts, so the upload of a backup over 167 GB fails.
	partBytes = 16 << 20
	// parallelParts are in memory at once, beside the part that is being filled.
	parallelParts = 3
	// defaultStall outlasts the minute that the client gives each of several hung nodes.
	defaultStall = 5 * time.Minute
	timeLayout   = "20060102T150405.000Z"
	backupSuffix = ".tar"
	markerSuffix = ".begun"
	// defaultRenewal is how often an upload writes its marker again.
	defaultRenewal = time.Minute
	checksumOption = "request_checksum_calculation"
)

var backupName = regexp.MustCompile(`^leasemap-([0-9T.]+Z)-([0-9a-f]+)\.(?:tar|begun)$`)

// A Backup is an object whose name says when its upload began, and which cluster it is of.
type Backup struct {
	Name    string
	Time    time.Time
	Cluster string
	Bytes   int64
	// written is when it was last written, by the store's clock.
	written time.Time
}

// marker names the empty object that is there from before the backup's upload begins until after it has finished.
func (b Backup) marker() string { return strings.TrimSuffix(b.Name, backupSuffix) + markerSuffix }

// parseName takes the name of a backup or of its marker.
func parseName(name string) (Backup, bool) {
	match := backupName.FindStringSubmatch(name)
	if match == nil {
		return Backup{}, false
	}
	at, err := time.Parse(timeLayout, match[1])
	return Backup{Name: name, Time: at, Cluster: match[2]}, err == nil
}

// A Bucket is one folder of an S3 bucket. An object appears under a backup's name only once the whole
// archive has passed its checks. Objects with other names are left alone.
type Bucket struct {
	blobs *blob.Bucket
	// stall is how long an operation may make no progress before it fails.
	stall   time.Duration
	renewal time.Duration
}

// Open takes s3://BUCKET/FOLDER, with the options of s3blob as its query. It does not reach the store.
func Open(ctx context.Context, location string) (*Bucket, error) {
	u, err := url.Parse(location)
	if err != nil || u.Scheme != s3blob.Scheme || u.Host == "" || u.User != nil || u.Port() != "" {
		return nil, errors.New("the URL is not s3://BUCKET/FOLDER; keys go in the environment, and another store than AWS in ?endpoint=URL")
	}
	folder := strings.Trim(u.Path, "/")
	if strings.Contains(folder, "//") { // s3blob would write there, and list nothing.
		return nil, errors.New("the URL's folder has two slashes in a row")
	}
	if options := u.Query(); options.Has("endpoint") && !options.Has(checksumOption) { // Several stores refuse the SDK's trailer.
		options.Set(checksumOption, "when_required")
		u.RawQuery = options.Encode()
	}
	blobs, err := blob.OpenBucket(ctx, u.String())
	if err != nil {
		return nil, err
	}
	if folder != "" { // s3blob ignores the path.
		blobs = blob.PrefixedBucket(blobs, folder+"/")
	}
	return &Bucket{blobs, defaultStall, defaultRenewal}, nil
}

// Close releases the bucket.
func (b *Bucket) Close() error { return b.blobs.Close() }

// unlessStalled runs an operation, and cancels it if it stops calling moved. The SDK would wait for ever.
func (b *Bucket) unlessStalled(ctx context.Context, operation func(ctx context.Context, moved progress) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(b.stall, func() { cancel(fmt.Errorf("nothing moved for %v", b.stall)) })
	defer timer.Stop()
	if err := operation(ctx, func() { timer.Reset(b.stall) }); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// A progress is called at each write to it.
type progress func()

func (moved progress) Write(p []byte) (int, error) {
	moved()
	return len(p), nil
}

// List returns the backups of all clusters, oldest first.
func (b *Bucket) List(ctx context.Context) ([]Backup, error) {
	backups, _, err := b.list(ctx)
	return backups, err
}

func (b *Bucket) list(ctx context.Context) (backups, markers []Backup, _ error) {
	err := b.unlessStalled(ctx, func(ctx context.Context, moved progress) error {
		for objects := b.blobs.List(&blob.ListOptions{Prefix: "leasemap-", Delimiter: "/"}); ; moved() {
			object, err := objects.Next(ctx)
			if err == io.EOF { //nolint:errorlint // A broken connection's error wraps io.EOF, and is not the list's end.
				return nil
			} else if err != nil {
				return err
			}
			if found, ok := parseName(object.Key); ok && strings.HasSuffix(found.Name, markerSuffix) {
				found.written = object.ModTime
				markers = append(markers, found)
			} else if ok {
				found.Bytes, found.written = object.Size, object.ModTime
				backups = append(backups, found)
			}
		}
	})
	if err != nil {
		return nil, nil, fmt.Errorf("list the backups: %w", err)
	}
	slices.SortFunc(backups, func(x, y Backup) int { return strings.Compare(x.Name, y.Name) })
	return backups, markers, nil
}

// Read passes a backup's bytes to use, which must check them.
func (b *Bucket) Read(ctx context.Context, name string, use func(io.Reader) (backup.Summary, error)) (summary backup.Summary, _ error) {
	err := b.unlessStalled(ctx, func(ctx context.Context, moved progress) error {
		object, err := b.blobs.NewReader(ctx, name, &blob.ReaderOptions{BeforeRead: hushChecksums})
		if err != nil {
			return err
		}
		defer object.Close()
		in := &download{Reader: io.TeeReader(object, moved)}
		if summary, err = use(in); in.err != nil { // A broken link is no damage.
			return in.err
		}
		return err
	})
	if err != nil {
		return summary, fmt.Errorf("read %s: %w", name, err)
	}
	return summary, nil
}

// A download remembers why it broke off.
type download struct {
	io.Reader
	err error
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.Reader.Read(p)
	if err != io.EOF { //nolint:errorlint // A broken connection's error wraps io.EOF.
		d.err = cmp.Or(d.err, err)
	}
	return n, err
}

// hushChecksums keeps the SDK from logging that a store gave no checksum. An archive has its own.
func hushChecksums(as func(any) bool) error {
	var options *[]func(*s3.Options)
	if as(&options) {
		*options = append(*options, func(o *s3.Options) { o.DisableLogOutputChecksumValidationSkipped = true })
	}
	return nil
}

// write uploads an archive as it checks it. The upload sees its input end only if the archive is whole. On any other end
// s3blob aborts, and deletes the parts, which it could not if ctx were cancelled. Other drivers would commit what they had.
func (b *Bucket) write(ctx context.Context, to Backup, archive io.Reader) error {
	if err := b.blobs.WriteAll(ctx, to.marker(), nil, nil); err != nil {
		return err
	}
	defer b.keepRenewing(ctx, to.marker())()
	in, out := io.Pipe()
	uploaded := make(chan error)
	go func() {
		err := b.blobs.Upload(ctx, to.Name, in, &blob.WriterOptions{ContentType: "application/x-tar", BufferSize: partBytes, MaxConcurrency: parallelParts})
		in.CloseWithError(err)
		uploaded <- err
	}()
	_, err := backup.Copy(out, archive)
	out.CloseWithError(err)
	return cmp.Or(err, <-uploaded)
}

// keepRenewing shows other processes that a marker's upload goes on. No write is under way once stop has returned.
func (b *Bucket) keepRenewing(ctx context.Context, marker string) (stop func()) {
	var renewing sync.WaitGroup
	going, cancel := context.WithCancel(ctx)
	renewing.Go(func() {
		for wait.For(going, b.renewal) {
			_ = b.blobs.WriteAll(ctx, marker, nil, nil) // At worst a sound upload is reported.
		}
	})
	return func() {
		cancel()
		renewing.Wait()
	}
}

func (b *Bucket) delete(ctx context.Context, name string) error {
	if err := b.unlessStalled(ctx, func(ctx context.Context, _ progress) error { return b.blobs.Delete(ctx, name) }); err != nil && gcerrors.Code(err) != gcerrors.NotFound {
		return fmt.Errorf("delete %s: %w", name, err)
	}
	return nil
}
