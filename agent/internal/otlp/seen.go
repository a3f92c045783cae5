package otlp

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/agent/internal/spool"
)

const (
	idsSuffix = ".ids"
	// A record in such a file has the second in which a span ended, and its id.
	idBytes = 4 + 8
)

// seen has the ids of the spans that have been taken.
//
// Invariant: it has every one that ended in the second floor or later, and no span that ended earlier is taken. So
// forgetting costs late spans, and never counts one twice.
type seen struct {
	bySecond map[int64]map[uint64]struct{}
	size     int
	floor    int64
}

func secondOf(nanos int64) int64 { return nanos / int64(time.Second) }

func (s *seen) add(second int64, id uint64) outcome {
	if second < s.floor {
		return tooOld
	}
	ids := s.bySecond[second]
	if ids == nil {
		ids = map[uint64]struct{}{}
		s.bySecond[second] = ids
	}
	before := len(ids)
	if ids[id] = struct{}{}; len(ids) == before {
		return repeated
	}
	s.size++
	return counted
}

// trim forgets the seconds that are over maxAge old, and then the oldest until it has no more than so many ids.
func (s *seen) trim(now time.Time, most int) {
	for _, second := range slices.Sorted(maps.Keys(s.bySecond)) {
		if s.size <= most && second >= now.Add(-maxAge).Unix() {
			return
		}
		s.size, s.floor = s.size-len(s.bySecond[second]), max(s.floor, second+1)
		delete(s.bySecond, second)
	}
}

// idFiles keeps the ids of each batch for longer than the spool keeps the batch.
//
// Invariant: a file is on disk before the checkpoint that has its number. One with a later number than the
// newest checkpoint's is of spans that were never spooled, and is dropped.
type idFiles struct {
	dir string
	// newest has the latest second in each file.
	newest map[uint64]int64
}

func (f *idFiles) path(n uint64) string {
	return filepath.Join(f.dir, fmt.Sprintf("%016x", n)+idsSuffix)
}

// load adds to s the ids in the files up to a number. The spans of one that is damaged can't be told from new ones, so it returns an error for each.
func (f *idFiles) load(s *seen, last uint64) (damage []error, _ error) {
	entries, err := os.ReadDir(f.dir)
	for _, e := range entries {
		if !strings.Contains(e.Name(), idsSuffix) {
			continue
		}
		n, malformed := strconv.ParseUint(strings.TrimSuffix(e.Name(), idsSuffix), 16, 64)
		if malformed != nil || n > last {
			if err := os.Remove(filepath.Join(f.dir, e.Name())); err != nil {
				return nil, err
			}
			continue
		}
		data, _, unread := spool.ReadFile(f.path(n))
		if f.newest[n] = newestOf(data); unread != nil {
			damage = append(damage, unread)
		}
		for ; len(data) >= idBytes; data = data[idBytes:] {
			s.add(int64(binary.LittleEndian.Uint32(data)), binary.LittleEndian.Uint64(data[4:]))
		}
	}
	return damage, err
}

func appendID(dst []byte, second int64, id uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(dst, uint32(second)), id)
}

func newestOf(ids []byte) (second int64) {
	for ; len(ids) >= idBytes; ids = ids[idBytes:] {
		second = max(second, int64(binary.LittleEndian.Uint32(ids)))
	}
	return second
}

func (f *idFiles) write(n uint64, ids []byte) error {
	f.newest[n] = newestOf(ids)
	_, err := spool.WriteFile(f.path(n), ids)
	return err
}

// dropBefore removes the files that have only earlier seconds. A checkpoint with that floor must be on disk.
func (f *idFiles) dropBefore(floor int64) {
	maps.DeleteFunc(f.newest, func(n uint64, newest int64) bool { return newest < floor && os.Remove(f.path(n)) == nil })
}
