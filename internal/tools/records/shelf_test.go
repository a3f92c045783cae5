package records

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAShelvedCaptureComesBackAsItWas(t *testing.T) {
	text := masked(hubbleEvent(1, client, server, call, "SYN"), "10.9.0.1") + hubbleEvent(12, server, client, reply+`,"node_name":"b"`, "RST") +
		datagram(3, server, clusterIP, toCheckout+","+call) + hubbleEvent(4, side{"10.97.0.1:40000", "web-1"}, server, call, "SYN") +
		hubbleEvent(5, side{"10.0.0.1:0", client.pod}, clusterIP, toCheckout+`,"socket_cookie":7,"sock_xlate_point":"`+afterTranslation+`"`)
	set := mustLoad(t, text, Options{})
	var twins [2]*collector
	for i := range twins {
		var err error
		if twins[i], err = set.load(t.Context(), Stdin, strings.NewReader(text), &Options{}); err != nil {
			t.Fatal(err)
		}
	}
	s, err := twins[0].shelve()
	if err != nil || !s.capture.empty() {
		t.Fatalf("got %v, or it is still in memory", err)
	}
	if err := s.fetch(); err != nil || !reflect.DeepEqual(s.capture, twins[1].capture) {
		t.Errorf("got %+v and %v, want %+v", s.capture, err, twins[1].capture)
	}
}

func TestCapturesOfDifferentTimesAreNotInMemoryTogether(t *testing.T) {
	// Up to parallelFiles are being read at the count, with some ten objects for each connection.
	const files, connections = 20 * parallelFiles, 1500
	var paths []string
	for n := range files {
		var text strings.Builder
		for port := range connections {
			text.WriteString(hubbleEvent(1, side{fmt.Sprint("10.0.0.1:", 40000+port), ""}, server, call, "SYN"))
		}
		paths = append(paths, filepath.Join(t.TempDir(), "capture"))
		if err := os.WriteFile(paths[n], []byte(strings.ReplaceAll(text.String(), "T03:00", fmt.Sprintf("T%02d:%02d", 3+n/60, n%60))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	objects := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapObjects)
	}
	// Standard input is opened last, when all but a few of the files have been read.
	var held atomic.Int64
	before := objects()
	set, err := Load(t.Context(), append(paths, Stdin), onRead(func() { held.Store(objects() - before) }), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if flows, _ := set.Totals(); flows != files*connections || held.Load() > files*connections {
		t.Errorf("%d objects were held for %d connections", held.Load(), flows)
	}
}

// onRead is an empty file that tells when it is read.
type onRead func()

func (r onRead) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}
