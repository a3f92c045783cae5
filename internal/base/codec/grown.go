package codec

import (
	"bytes"
	"reflect"
	"slices"
)

const (
	// An array of up to 23 elements starts with shortArray plus their number, and one of up
	// to 255 with longArray and then their number.
	shortArray = 0x80
	longArray  = shortArray + 24
	majorType  = 0xe0
	null       = 0xf6
)

// IsArray reports whether a bare CBOR value is an array.
func IsArray(value []byte) bool { return len(value) > 0 && value[0]&majorType == shortArray }

// EncodeValue returns a bare CBOR value, as a MarshalCBOR method does.
func EncodeValue(v any) ([]byte, error) { return encoding.Marshal(v) }

// DecodeValue fills v from a bare CBOR value, as an UnmarshalCBOR method gets it.
func DecodeValue(value []byte, v any) error { return decoding.Unmarshal(value, v) }

// DecodeGrown is DecodeValue for a struct that is stored as an array, and has gained
// fields at its end since a release stored it. Those are left as they are. T starts with
// the blank field that has the toarray tag.
func DecodeGrown[T any](value []byte, v *T) error {
	fields := reflect.TypeFor[T]().NumField() - 1
	if stored, elements, ok := cutArray(value); ok && stored < fields {
		value = slices.Concat([]byte{longArray, byte(fields)}, elements, bytes.Repeat([]byte{null}, fields-stored))
	}
	return DecodeValue(value, v)
}

// cutArray takes the header off an array of up to 255 elements.
func cutArray(value []byte) (count int, elements []byte, ok bool) {
	switch {
	case IsArray(value) && value[0] < longArray:
		return int(value[0] - shortArray), value[1:], true
	case len(value) > 1 && value[0] == longArray:
		return int(value[1]), value[2:], true
	}
	return 0, nil, false
}

// EncodeGrown is for the MarshalCBOR method of such a struct. It leaves out the zero fields at the end, beyond the
// first so many, so that a release which has only those can read it for as long as the later ones are not used.
func EncodeGrown[T any](v *T, least int) ([]byte, error) {
	all := reflect.ValueOf(v).Elem()
	count := all.NumField() - 1
	for count > least && all.Field(count).IsZero() {
		count--
	}
	fields := make([]any, count)
	for i := range fields {
		fields[i] = all.Field(i + 1).Addr().Interface()
	}
	return encoding.Marshal(fields)
}
