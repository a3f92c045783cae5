package otlp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"

	"github.com/leasemap/leasemap/api"
)

const (
	// maxBytes bounds an export, before and after it is decompressed, and maxSpans its spans of all kinds.
	maxBytes, maxSpans = 16 << 20, api.MaxRequests
	// maxValues bounds those of an export in JSON. Three bytes may decode to over 200, so its size is no bound on memory.
	maxValues = 1 << 20
)

var errLarge = tooLarge(fmt.Sprintf("an export may have %d MiB", maxBytes>>20))

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// borrowBuffer returns an empty one, which goes back to buffers.
func borrowBuffer() *bytes.Buffer {
	b := buffers.Get().(*bytes.Buffer)
	b.Reset()
	return b
}

// A format says how an export is encoded.
type format struct {
	json bool
	// compression is as in a header.
	compression string
}

// toProtobuf returns an export in that encoding. Its error is a refusal.
func (f format) toProtobuf(body []byte) (string, error) {
	if f.compression != "" && f.compression != "identity" {
		plain := borrowBuffer()
		defer buffers.Put(plain)
		if err := decompress(plain, body, f.compression); err != nil {
			return "", err
		}
		body = plain.Bytes()
	}
	switch {
	case !f.json:
		return string(body), nil
	case bytes.Count(body, []byte(",")) > maxValues:
		return "", tooLarge(fmt.Sprintf("an export in JSON may have %d values", maxValues))
	case !json.Valid(body): // This bounds its depth too.
		return "", invalid("the export is not JSON, or is nested too deeply")
	}
	request := ptraceotlp.NewExportRequest()
	err := request.UnmarshalJSON(body)
	if err == nil {
		body, err = request.MarshalProto()
	}
	if err != nil {
		return "", invalid(fmt.Sprintf("the export is not OTLP traces: %.200s", err))
	}
	return string(body), nil
}

func decompress(dst *bytes.Buffer, body []byte, compression string) error {
	if compression != "gzip" {
		return unsupported(fmt.Sprintf("the compression %.40q is not supported; use gzip or none", compression))
	}
	r, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		_, err = dst.ReadFrom(io.LimitReader(r, maxBytes+1))
	}
	switch {
	case err != nil:
		return invalid("the export is not gzip: " + err.Error())
	case dst.Len() > maxBytes:
		return errLarge
	}
	return nil
}
