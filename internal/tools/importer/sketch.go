package importer

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// A sketch shows whether some rows are all among others, which no sum of them can. It has the first bits of each row's hash:
// 32 if they fit in api.MaxSketchBytes, as 16,000 rows do, and 16 or more up to a million. A missing row goes unnoticed only
// if a row that the sketch lacks has the same bits.
//
// It is base64 of deflate of a byte with the number of bits, and a varint for each rise between the sorted values.

// sketchText returns the sketch of some hashes, which it sorts.
func sketchText(sums []uint64) string {
	slices.Sort(sums)
	for bits := 32; len(sums) > 0; bits -= 2 {
		data, last := []byte{byte(bits)}, uint64(0)
		for _, sum := range sums {
			data, last = binary.AppendUvarint(data, sum>>(64-bits)-last), sum>>(64-bits)
		}
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.DefaultCompression) // A buffer takes every write.
		if _, _ = w.Write(data); w.Close() == nil && base64.RawStdEncoding.EncodedLen(packed.Len()) <= api.MaxSketchBytes || bits == 0 {
			return base64.RawStdEncoding.EncodeToString(packed.Bytes())
		}
	}
	return ""
}

// sketchIsAmong reports whether each row of a sketch has a hash of its own among some, which it sorts.
func sketchIsAmong(text string, sums []uint64) bool {
	if text == "" {
		return true
	}
	slices.Sort(sums)
	r := bufio.NewReader(flate.NewReader(base64.NewDecoder(base64.RawStdEncoding, strings.NewReader(text))))
	bits, err := r.ReadByte()
	for value := uint64(0); err == nil; sums = sums[1:] {
		rise, err := binary.ReadUvarint(r)
		if err != nil {
			return errors.Is(err, io.EOF)
		}
		for value += rise; len(sums) > 0 && sums[0]>>(64-bits) < value; {
			sums = sums[1:]
		}
		if len(sums) == 0 || sums[0]>>(64-bits) != value {
			break
		}
	}
	return false
}
