package otlp

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
)

func plainText(v pcommon.Value, mayList bool) string {
	switch t := v.Type(); {
	case t == pcommon.ValueTypeStr || t == pcommon.ValueTypeInt:
		return v.AsString()
	case t == pcommon.ValueTypeDouble:
		return strconv.FormatFloat(v.Double(), 'g', -1, 64)
	case t == pcommon.ValueTypeSlice && mayList && v.Slice().Len() > 0:
		return plainText(v.Slice().At(0), false)
	}
	return ""
}

func plainAttributes(m pcommon.Map) (a attributes) {
	for key, value := range m.All() {
		if f := fieldOf(key); f != fields && (a[f] == "" || key != "client.address") {
			a[f] = plainText(value, true)
		}
	}
	return a
}

type spanOf struct {
	resource attributes
	span
}

// plainSpans returns what readExport should, by way of pdata.
func plainSpans(traces ptrace.Traces) (all []spanOf) {
	for _, r := range traces.ResourceSpans().All() {
		for _, scope := range r.ScopeSpans().All() {
			for _, s := range scope.Spans().All() {
				all = append(all, spanOf{plainAttributes(r.Resource().Attributes()), plainSpan(s)})
			}
		}
	}
	return all
}

func plainSpan(s ptrace.Span) span {
	if s.Kind() != ptrace.SpanKindClient {
		return span{}
	}
	own := span{
		client: true, failed: s.Status().Code() == ptrace.StatusCodeError, name: s.Name(), why: s.Status().Message(),
		start: uint64(s.StartTimestamp()), end: uint64(s.EndTimestamp()), attributes: plainAttributes(s.Attributes()),
	}
	if id := s.TraceID(); !id.IsEmpty() {
		own.traceID = string(id[:])
	}
	if id := s.SpanID(); !id.IsEmpty() {
		own.id = string(id[:])
	}
	for _, e := range s.Events().All() {
		if e.Name() == "message" || e.Name() == "rpc.message" {
			own.messages++
		}
	}
	return own
}

func FuzzExport(f *testing.F) {
	now := time.Unix(1e9, 0)
	traces, spans := newTraces(fromCart)
	addSpan(spans, 1, now, typicalSpan(1)).Events().AppendEmpty().SetName("message")
	addSpan(spans, 2, now, typicalSpan(2)).SetKind(ptrace.SpanKindServer)
	failed := addSpan(spans, 3, now, attrs{"server.address": []any{"10.0.0.2", true}, "server.port": 80.0, "db.system": attrs{"a": []byte{1}}})
	failed.Status().SetCode(ptrace.StatusCodeError)
	failed.Status().SetMessage("no")
	failed.Links().AppendEmpty().SetFlags(1)
	text, _ := ptraceotlp.NewExportRequestFromTraces(traces).MarshalJSON()
	f.Add(encoded(traces), false)
	f.Add(text, true)
	f.Fuzz(func(t *testing.T, body []byte, asJSON bool) {
		export, _ := format{json: asJSON}.toProtobuf(body)
		c := converter{now: now}
		_ = c.convert(export) // The calls before a fault are held to the same.
		for _, call := range c.calls {
			if err := call.API().Check(); err != nil {
				t.Errorf("a cluster would refuse %+v: %v", call, err)
			}
		}
		request := ptraceotlp.NewExportRequest()
		if request.UnmarshalProto([]byte(export)) != nil {
			return
		}
		// It is encoded again, since the two may differ on a field that is repeated and should not be.
		var got []spanOf
		ok := readExport(string(encoded(request.Traces())), func(resource *attributes, s *span) bool {
			got = append(got, spanOf{*resource, *s})
			return true
		})
		if want := plainSpans(request.Traces()); !ok || !slices.Equal(got, want) {
			t.Errorf("read %+v, %v; want %+v", got, ok, want)
		}
	})
}
