// Package codec encodes the messages and snapshots that are off the path of a
// flow: one version byte, then deterministic CBOR.
package codec

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"
)

const version = 1

var (
	encoding = must(cbor.EncOptions{Sort: cbor.SortBytewiseLexical, Time: cbor.TimeRFC3339Nano}.EncMode())
	decoding = must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

// Append appends the encoding of v to dst.
func Append(dst []byte, v any) []byte {
	return append(append(dst, version), must(encoding.Marshal(v))...)
}

// Write is Append for a large value, which it does not copy.
func Write(w io.Writer, v any) error {
	if _, err := w.Write([]byte{version}); err != nil {
		return err
	}
	return encoding.NewEncoder(w).Encode(v)
}

// Decode fills v from what Append wrote.
func Decode(data []byte, v any) error {
	if len(data) == 0 {
		return errors.New("empty message")
	}
	if data[0] != version {
		return fmt.Errorf("message has format version %d, and this release reads version %d", data[0], version)
	}
	return decoding.Unmarshal(data[1:], v)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("BUG: %v", err))
	}
	return v
}
