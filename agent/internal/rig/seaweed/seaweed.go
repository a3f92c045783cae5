// Package seaweed starts an object store for tests. It is apart from rig so that only its users link the S3 SDK.
package seaweed

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/blob/s3blob"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// Bucket is the name of a store's only bucket.
const Bucket = "backups"

// A Store is SeaweedFS on loopback.
type Store struct{ gateway *url.URL }

// Start starts SeaweedFS. It leaves the SDK, in this process and its children, only static keys for that.
func Start(t *testing.T) *Store {
	t.Helper()
	rig.Need(t, "weed")
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret", // SeaweedFS takes them as its administrator's.
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	args := []string{
		"server", "-s3", "-dir=" + t.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-s3.port.iceberg=0", "-volume.max=64", "-volume.minFreeSpace=0", "-master.volumeSizeLimitMB=1024",
	}
	addresses := map[string]string{}
	for _, server := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{server + ".port", server + ".port.grpc"} {
			addresses[flag] = rig.FreeAddress(t)
			_, port, _ := net.SplitHostPort(addresses[flag])
			args = append(args, fmt.Sprintf("-%s=%s", flag, port))
			t.Cleanup(func() { // A kill leaves its sockets.
				sockets, _ := filepath.Glob(fmt.Sprintf("/tmp/seaweedfs-%s*-%s.sock", server, port))
				for _, socket := range sockets {
					_ = os.Remove(socket)
				}
			})
		}
	}
	rig.Start(t, "weed", args...)
	s := &Store{&url.URL{Scheme: "http", Host: addresses["s3.port"]}}
	bucket, err := blob.OpenBucket(t.Context(), folderURL("", s.gateway.String()))
	rig.Check(t, err)
	defer bucket.Close()
	var sdk *s3.Client
	bucket.As(&sdk)
	for range 2 { // The first write makes volumes, and a new master that has any refuses writes until it has warmed up.
		rig.Eventually(t, func() error {
			_, _ = sdk.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(Bucket)}) // It may be there from the last try.
			return bucket.WriteAll(t.Context(), "ready", make([]byte, 1<<20), nil)
		})
	}
	return s
}

func folderURL(folder, endpoint string) string {
	return fmt.Sprintf("%s://%s/%s?region=us-east-1&use_path_style=true&endpoint=%s", s3blob.Scheme, Bucket, folder, endpoint)
}

// A Fault serves a request in place of the store, and may pass it on.
type Fault func(w http.ResponseWriter, r *http.Request, store http.Handler)

// A Folder is one test's part of the bucket, behind a proxy that can fail.
type Folder struct {
	URL   string
	fault atomic.Value
}

// NewFolder returns an empty folder.
func (s *Store) NewFolder(t *testing.T) *Folder {
	store := httputil.NewSingleHostReverseProxy(s.gateway)
	store.ErrorLog = log.New(io.Discard, "", 0)
	f := new(Folder)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault, _ := f.fault.Load().(Fault); fault != nil {
			fault(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	f.URL = folderURL(t.Name(), proxy.URL)
	return f
}

// SetFault applies to the requests from now on. Nil ends a fault.
func (f *Folder) SetFault(fault Fault) { f.fault.Store(fault) }

// CutUploads lets the store have only half of an archive's upload, or of each part but its first. It then calls meanwhile, and drops both connections.
func CutUploads(meanwhile func()) Fault {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method != http.MethodPut || !strings.HasSuffix(r.URL.Path, ".tar") || r.URL.Query().Get("partNumber") == "1" {
			store.ServeHTTP(w, r)
			return
		}
		r = r.Clone(r.Context())
		r.Body = io.NopCloser(io.LimitReader(r.Body, r.ContentLength/2))
		store.ServeHTTP(httptest.NewRecorder(), r)
		meanwhile()
		panic(http.ErrAbortHandler)
	}
}
