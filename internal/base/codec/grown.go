package codec

import (
	"bytes"
	"reflect"
	"slices"
)

const (
	// An array of up to 23 elements starts with shortArray plus their number.
	shortArray = 0x80
	maxShort   = 23
	majorType  = 0xe0
	null       = 0xf6
)

// IsArray reports whether a bare CBOR value is an array.
func IsArray(value []byte) bool { return len(value) > 0 && value[0]&majorType == shortArray }

// DecodeValue fills v from a bare CBOR value, as an UnmarshalCBOR method gets it.
func DecodeValue(value []byte, v any) error { return decoding.Unmarshal(value, v) }

// DecodeGrown is DecodeValue for a struct that is stored as an array, and has gained
// fields at its end since a release stored it. Those are left as they are. T starts with
// the blank field that has the toarray tag.
func DecodeGrown[T any](value []byte, v *T) error {
	fields := reflect.TypeFor[T]().NumField() - 1
	if IsArray(value) && int(value[0]-shortArray) < min(fields, maxShort+1) {
		missing := bytes.Repeat([]byte{null}, fields-int(value[0]-shortArray))
		header := []byte{shortArray + maxShort + 1, byte(fields)} // The count is in the next byte.
		value = slices.Concat(header, value[1:], missing)
	}
	return DecodeValue(value, v)
}
