// Package codec encodes the messages and snapshots that are off the path of a
// flow: one version byte, then deterministic CBOR.
package codec

import (
	"bufio"
	"encoding/binary"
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

// WriteWithList is Write for a struct that has left out one field, a long list. Only one of its elements is encoded at a time.
func WriteWithList[T any](w io.Writer, rest any, field string, list []T) error {
	const shortMap, mapOf8Bits, listOf32Bits = 0xa0, 0xb8, 0x9a // RFC 8949, section 3.
	data := must(encoding.Marshal(rest))
	fields, pairs := data[0]-shortMap, data[1:]
	if data[0] == mapOf8Bits {
		fields, pairs = data[1], data[2:]
	}
	if data[0] < shortMap || data[0] > mapOf8Bits || fields == math.MaxUint8 {
		panic(fmt.Sprintf("BUG: %T is no struct with a few named fields", rest))
	}
	out := bufio.NewWriter(w)
	_, _ = out.Write([]byte{version, mapOf8Bits, fields + 1}) // Later calls return the first error.
	_, _ = out.Write(pairs)
	_, _ = out.Write(binary.BigEndian.AppendUint32(append(must(encoding.Marshal(field)), listOf32Bits), uint32(len(list))))
	encoder := encoding.NewEncoder(out)
	for _, element := range list {
		if err := encoder.Encode(element); err != nil {
			return err
		}
	}
	return out.Flush()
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
