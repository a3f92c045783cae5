package observe

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// Release 0.6.0 wrote the book after 30 windows of newFleet(t, 10, 2) with faults. The
// other file has the outages that then went on, and how that release went on to end them.
const bookOf060, outagesOf060 = "testdata/book-0.6.0.gz", "testdata/outages-0.6.0.txt"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// listed has all that an outage's id is made from, and its counts.
func listed(records []outage.Record) (text string) {
	for _, r := range records {
		text += fmt.Sprintln(r.Service, r.Kind, r.Since-first, max(r.Until-first, 0), r.Found-first, r.Count, len(r.Victims))
	}
	return text
}

func encoded(t *testing.T, state *State, v compat.Version) []byte {
	var data bytes.Buffer
	if err := state.Encode(&data, v); err != nil {
		t.Fatal(err)
	}
	return data.Bytes()
}

// asVersion8 returns a book as release 0.6.0 would store it again, with only the fields that it knows.
func asVersion8(t *testing.T, book []byte) (again []byte) {
	for len(book) > 0 {
		end := 4 + binary.LittleEndian.Uint32(book)
		var message map[string]any
		if err := codec.Decode(book[4:end], &message); err != nil {
			t.Fatal(err)
		}
		delete(message, "Packed")
		delete(message, "Trace")
		data := codec.Append(nil, message)
		again, book = append(binary.LittleEndian.AppendUint32(again, uint32(len(data))), data...), book[end:]
	}
	return again
}

func TestTheOutagesInABookOf060GoOnAsTheyWouldHave(t *testing.T) {
	golden := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(bookOf060)))))))
	for name, keep := range map[string]func(*State) []byte{
		"finalized":     func(s *State) []byte { return encoded(t, s, compat.Second) },
		"not finalized": func(s *State) []byte { return encoded(t, s, compat.First) },
		"by old nodes":  func(s *State) []byte { return asVersion8(t, encoded(t, s, compat.First)) },
	} {
		f, state := newFleet(t, 10, 2), must(DecodeState(bytes.NewReader(golden)))
		f.share = faults
		got := listed(state.Ongoing()) + "\n"
		for at := state.End(); at < first+50; at++ {
			state = must(DecodeState(bytes.NewReader(keep(state)))).Step(f.input(t, at, outage.Final))
			got += listed(state.Ended())
		}
		if want := string(must(os.ReadFile(outagesOf060))); got != want {
			t.Errorf("%s: got\n%s\nwant\n%s", name, got, want)
		}
	}
}

func TestABookLosesNothingBeforeTheUpgradeIsFinalized(t *testing.T) {
	f := losingAZone(t, 6)
	for _, windows := range []hop.Window{8, 16} {
		state := f.state(t, windows)
		again := must(DecodeState(bytes.NewReader(encoded(t, state, compat.First))))
		if !bytes.Equal(encoded(t, again, compat.Second), encoded(t, state, compat.Second)) || !reflect.DeepEqual(again.Ongoing(), state.Ongoing()) {
			t.Errorf("after %d windows it comes back changed", windows)
		}
	}
}
