package bucket

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/agent/internal/rig/seaweed"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/node/backup"
)

// An archive of small bytes goes up in one request, and one of large in two parts.
const small, large = 1 << 20, partBytes + 4<<20

var midnight = time.Date(2020, 3, 2, 0, 0, 0, 0, time.UTC)

func archiveOf(t *testing.T, size int) []byte {
	var archive, sums bytes.Buffer
	w := tar.NewWriter(&archive)
	add := func(name string, data []byte) {
		rig.Check(t, w.WriteHeader(&tar.Header{Name: name, Size: int64(len(data))}))
		_, err := w.Write(data)
		rig.Check(t, err)
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(data), name)
	}
	add("leasemap-backup.json", []byte(`{"version": 1, "shards": 1, "position": 1}`))
	add("control/state", nil)
	add("shard-0/state", make([]byte, size))
	add("SHA256SUMS", sums.Bytes())
	rig.Check(t, w.Close())
	return archive.Bytes()
}

// A node stands in for a cluster. If successor is set, that takes its place once it has given its ID.
type node struct {
	id        string
	archive   []byte
	successor *node
}

// A site has a schedule that backs up each 6 hours and keeps two.
type site struct {
	*Schedule
	t      *testing.T
	folder *seaweed.Folder
	node   atomic.Pointer[node]
	// breaks cuts the next download off.
	breaks atomic.Bool
	// meanwhile, if it is set, stands in for the time in which a round watches markers.
	meanwhile func()
}

func newSite(t *testing.T, store *seaweed.Store) *site {
	s := &site{t: t, folder: store.NewFolder(t)}
	s.serve(archiveOf(t, small))
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Nodes: []string{server.Listener.Addr().String()}, OnlyNodes: true})
	rig.Check(t, err)
	t.Cleanup(c.Close)
	b, err := Open(t.Context(), s.folder.URL)
	rig.Check(t, err)
	s.Schedule = NewSchedule(b, c, 6*time.Hour, 2, nil)
	return s
}

func (s *site) serve(archive []byte) { s.node.Store(&node{id: "a", archive: archive}) }

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch n, meant := s.node.Load(), r.Header.Get(api.ClusterHeader); {
	case meant != "" && meant != n.id:
		w.WriteHeader(http.StatusForbidden) // A real node's refusal would be retried for 10 s.
		_ = json.NewEncoder(w).Encode(api.ErrorResponse{Error: api.Errorf(api.CodeForbidden, "another cluster")})
	case r.URL.Path == api.BackupPath && s.breaks.Swap(false):
		_, _ = w.Write(n.archive[:len(n.archive)/2])
		panic(http.ErrAbortHandler)
	case r.URL.Path == api.BackupPath:
		_, _ = w.Write(n.archive)
	default:
		if n.successor != nil {
			s.node.Store(n.successor)
		}
		_ = json.NewEncoder(w).Encode(api.BackupCluster{ClusterID: n.id})
	}
}

// roundAt does a round at an hour. The folder must then list just the backups in want, each as CLUSTER@HOUR.
func (s *site) roundAt(hour int, want string) error {
	s.t.Helper()
	s.now = func() time.Time { return midnight.Add(time.Duration(hour) * time.Hour) }
	s.pause = func(context.Context, time.Duration) bool {
		if s.meanwhile != nil {
			s.meanwhile()
		}
		return true
	}
	_, err := s.Round(s.t.Context())
	if failing := testutil.ToFloat64(s.failing); (failing == 1) != (err != nil) {
		s.t.Errorf("failing is %v after the error %v", failing, err)
	}
	s.folder.SetFault(nil)
	s.wantBackups(want)
	return err
}

func (s *site) wantBackups(want string) {
	s.t.Helper()
	backups, err := s.bucket.List(s.t.Context())
	rig.Check(s.t, err)
	var got []string
	for _, b := range backups {
		got = append(got, fmt.Sprint(b.Cluster, "@", b.Time.Sub(midnight).Hours()))
	}
	if strings.Join(got, " ") != want {
		s.t.Errorf("the folder has %v, want [%s]", got, want)
	}
}

func (s *site) succeedAt(hour int, want string) {
	s.t.Helper()
	rig.Check(s.t, s.roundAt(hour, want))
}

func (s *site) failAt(hour int, want, why string) {
	s.t.Helper()
	if err := s.roundAt(hour, want); err == nil || !strings.Contains(err.Error(), why) {
		s.t.Fatalf("got the error %v, want %q", err, why)
	}
}

func (s *site) restart() { s.Schedule = NewSchedule(s.bucket, s.cluster, s.every, s.keep, nil) }

// wantReport checks whether the last round reported a cut upload, and how many markers it left.
func (s *site) wantReport(want bool, left int) {
	s.t.Helper()
	_, markers, err := s.bucket.list(s.t.Context())
	rig.Check(s.t, err)
	if got := int64(testutil.ToFloat64(s.failedUpload)) == s.now().Unix(); got != want || len(markers) != left {
		s.t.Errorf("reported: %v, with the markers %v; want %v, with %d", got, markers, want, left)
	}
}

// refuse denies the requests with a method whose path has a suffix.
func refuse(method, suffix string) seaweed.Fault {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == method && strings.HasSuffix(r.URL.Path, suffix) {
			w.WriteHeader(http.StatusForbidden)
		} else {
			store.ServeHTTP(w, r)
		}
	}
}

// cutOff returns the story of an upload that cut breaks.
func cutOff(size int, cut func(s *site, whole []byte)) func(*site) {
	return func(s *site) {
		s.keep = 1
		s.succeedAt(0, "a@0")
		whole := archiveOf(s.t, size)
		s.serve(whole)
		cut(s, whole)
		s.failAt(6, "a@0", "take leasemap-20200302T060000.000Z-a.tar")
		if newest, failed := testutil.ToFloat64(s.newest), testutil.ToFloat64(s.failedUpload); int64(newest) != midnight.Unix() || int64(failed) != s.now().Unix() {
			s.t.Errorf("the newest backup is of %.0f, and the failed upload of %.0f", newest, failed)
		}
		var sdk *s3.Client
		s.bucket.blobs.As(&sdk)
		unfinished, err := sdk.ListMultipartUploads(s.t.Context(), &s3.ListMultipartUploadsInput{Bucket: new(seaweed.Bucket)})
		rig.Check(s.t, err)
		if len(unfinished.Uploads) > 0 {
			s.t.Errorf("the parts of %s are left", *unfinished.Uploads[0].Key)
		}
		s.serve(whole)
		s.succeedAt(7, "a@7")
	}
}

func breakStoreLink(s *site, _ []byte) { s.folder.SetFault(seaweed.CutUploads(func() {})) }

func endArchiveEarly(s *site, whole []byte) { s.serve(whole[:len(whole)-4096]) }

func flipByte(s *site, whole []byte) {
	damaged := slices.Clone(whole)
	damaged[len(damaged)/2]++
	s.serve(damaged)
}

var stories = map[string]func(*site){
	"LinkBreaksInOneRequest":   cutOff(small, breakStoreLink),
	"LinkBreaksInTheLastPart":  cutOff(large, breakStoreLink),
	"ArchiveEndsInOneRequest":  cutOff(small, endArchiveEarly),
	"ArchiveEndsInTheLastPart": cutOff(large, endArchiveEarly),
	"ArchiveFailsItsChecksum":  cutOff(small, flipByte),
	"HungStoreEndsTheUpload": func(s *site) {
		s.folder.SetFault(seaweed.CutUploads(func() { <-s.t.Context().Done() }))
		s.bucket.stall = 200 * time.Millisecond
		if _, err := s.take(s.t.Context(), "a", midnight); err == nil || !strings.Contains(err.Error(), "nothing moved") {
			s.t.Errorf("got the error %v", err)
		}
		s.bucket.stall = defaultStall
		s.wantBackups("")
	},
	"CutUploadIsReportedAfterRestarts": func(s *site) {
		s.succeedAt(0, "a@0")
		s.wantReport(false, 0)
		s.folder.SetFault(refuse(http.MethodPut, ".tar"))
		s.failAt(6, "a@0", "take leasemap-")
		for hour := 7; hour <= 8; hour++ {
			s.restart()
			s.succeedAt(hour, "a@0 a@7")
			s.wantReport(true, 1)
		}
		s.succeedAt(9, "a@0 a@7")
		s.wantReport(false, 0)
	},
	"DownloadThatStartsAgainIsNotReported": func(s *site) {
		s.breaks.Store(true)
		s.succeedAt(0, "a@0")
		s.wantReport(false, 0)
	},
	"OvertakenUploadIsNotReported": func(s *site) {
		slow, _ := parseName("leasemap-20200302T000000.000Z-a.tar")
		in, out := io.Pipe()
		ended := make(chan error)
		go func() {
			ended <- (&Bucket{s.bucket.blobs, defaultStall, 100 * time.Millisecond}).write(s.t.Context(), slow, in)
		}()
		var seen []Backup
		renewed := func() {
			rig.Eventually(s.t, func() error {
				_, markers, err := s.bucket.list(s.t.Context())
				changed := len(markers) == 1 && !slices.Equal(markers, seen)
				seen = markers
				return rig.Unless(changed, "the markers are %v: %v", markers, err)
			})
		}
		renewed()
		s.meanwhile = func() {
			seen = nil
			renewed()
			renewed()
		}
		for hour := 1; hour <= 2; hour++ {
			s.succeedAt(hour, "a@1")
			s.wantReport(false, 1)
		}
		_, err := out.Write(archiveOf(s.t, small))
		rig.Check(s.t, errors.Join(err, out.Close(), <-ended))
	},
	"StoreThatRefusesChecksumsTakesBackups": func(s *site) {
		for hour, size := range map[int]int{0: small, 1: large} {
			s.serve(archiveOf(s.t, size))
			s.folder.SetFault(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
				if r.Header.Get("X-Amz-Trailer")+r.Header.Get("X-Amz-Checksum-Crc32") != "" {
					w.WriteHeader(http.StatusBadRequest)
				} else {
					store.ServeHTTP(w, r)
				}
			})
			_, err := s.take(s.t.Context(), "a", midnight.Add(time.Duration(hour)*time.Hour))
			rig.Check(s.t, err)
		}
	},
	"DamagedBackupIsReplacedAtOnceAndTakesNoWholeOnesPlace": func(s *site) {
		damage := func(hour int) {
			rig.Check(s.t, s.bucket.blobs.WriteAll(s.t.Context(), fmt.Sprintf("leasemap-20200302T%02d0000.000Z-a.tar", hour), archiveOf(s.t, small)[:small/2], nil))
		}
		s.succeedAt(0, "a@0")
		damage(1)
		s.failAt(2, "a@0 a@1", "damaged")
		s.wantReport(true, 0)
		s.succeedAt(3, "a@0 a@1 a@3")
		s.succeedAt(9, "a@3 a@9")
		damage(10)
		s.failAt(10, "a@3 a@9 a@10", "damaged")
		damage(11)
		s.failAt(11, "a@3 a@9 a@10 a@11", "damaged")
		s.folder.SetFault(refuse(http.MethodGet, ".tar"))
		s.failAt(12, "a@3 a@9 a@10 a@11", "damaged")
	},
	"BrokenReadIsNoDamage": func(s *site) {
		s.folder.SetFault(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if r.Method != http.MethodGet || !strings.HasSuffix(r.URL.Path, ".tar") {
				store.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Length", fmt.Sprint(small))
			_, _ = w.Write(archiveOf(s.t, small)[:small/2])
		})
		s.failAt(0, "a@0", "read leasemap-")
		s.succeedAt(1, "a@0")
	},
	"FinishedRunningAndOtherClustersUploadsAreNotReported": func(s *site) {
		s.folder.SetFault(refuse(http.MethodDelete, markerSuffix))
		s.failAt(1, "a@1", "delete leasemap-")
		for _, name := range []string{"leasemap-20200302T000000.000Z-b.begun", "leasemap-20200302T020000.000Z-a.begun"} {
			rig.Check(s.t, s.bucket.blobs.WriteAll(s.t.Context(), name, nil, nil))
		}
		s.succeedAt(3, "a@1")
		s.wantReport(false, 2)
	},
	"KeepsTheNewestThroughARestart": func(s *site) {
		const note = "leasemap-0-notes.tar"
		rig.Check(s.t, s.bucket.blobs.WriteAll(s.t.Context(), note, []byte("mine"), nil))
		s.succeedAt(0, "a@0")
		s.succeedAt(5, "a@0")
		s.succeedAt(6, "a@0 a@6")
		s.Schedule = NewSchedule(s.bucket, s.cluster, s.every, s.keep, nil)
		s.succeedAt(11, "a@0 a@6")
		if got := int64(testutil.ToFloat64(s.newest)); got != midnight.Add(6*time.Hour).Unix() {
			s.t.Errorf("the newest backup is of %d", got)
		}
		s.succeedAt(12, "a@6 a@12")
		_, err := s.bucket.blobs.ReadAll(s.t.Context(), note)
		rig.Check(s.t, err)
	},
	"NewClusterLeavesTheLostOnesBackups": func(s *site) {
		s.succeedAt(0, "a@0")
		s.node.Store(&node{id: "b", archive: archiveOf(s.t, 0)})
		s.succeedAt(1, "a@0 b@1")
		s.succeedAt(7, "a@0 b@1 b@7")
		s.succeedAt(13, "a@0 b@7 b@13")
	},
	"NewClustersArchiveNeverGetsTheOldName": func(s *site) {
		s.node.Store(&node{id: "a", successor: &node{id: "b", archive: archiveOf(s.t, 0)}})
		s.failAt(0, "", "another cluster")
		s.succeedAt(1, "b@1")
	},
	"FastClockPutsNoBackupOff": func(s *site) {
		s.keep = 1
		s.succeedAt(100, "a@100")
		s.succeedAt(0, "a@0 a@100")
		s.succeedAt(6, "a@6 a@100")
	},
	"DeletesNothingUntilTheNewestIsReadBack": func(s *site) {
		s.keep = 1
		s.succeedAt(0, "a@0")
		s.folder.SetFault(refuse(http.MethodGet, ".tar"))
		s.failAt(6, "a@0 a@6", "read leasemap-")
		s.folder.SetFault(refuse(http.MethodDelete, ".tar"))
		s.failAt(7, "a@0 a@6", "delete leasemap-")
		s.succeedAt(8, "a@6")
	},
	"DamagedObjectPushesNothingOut": func(s *site) {
		s.keep = 1
		s.succeedAt(0, "a@0")
		rig.Check(s.t, s.bucket.blobs.WriteAll(s.t.Context(), "leasemap-20200302T010000.000Z-a.tar", archiveOf(s.t, small)[:small/2], nil))
		if err := s.roundAt(2, "a@0 a@1"); !errors.Is(err, backup.ErrDamaged) {
			s.t.Errorf("got the error %v", err)
		}
		s.succeedAt(7, "a@7")
	},
	"BrokenListingIsNoEmptyFolder": func(s *site) {
		s.folder.SetFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
		s.failAt(0, "", "list the backups")
	},
}

func TestScheduleAgainstSeaweedFS(t *testing.T) {
	store := seaweed.Start(t)
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		t.Run(name, func(t *testing.T) { stories[name](newSite(t, store)) })
	}
}

func TestOpenRefusesOtherURLsWithoutRepeatingThem(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for _, location := range []string{"", "backups/east", "file:///backups", "s3:///east", "s3://key:secret@backups", "s3://key:secret/x@backups", "s3://127.0.0.1:8333/backups", "s3://backups/prod//east"} {
		if _, err := Open(t.Context(), location); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave the error %v", location, err)
		}
	}
}
