package httpapi

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// listsOf returns the JSON names of a request's lists. Those must not hold further lists, whose
// items would multiply.
func listsOf(t *testing.T, request reflect.Type) (names []string) {
	for _, f := range reflect.VisibleFields(request) {
		name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		switch kind := f.Type.Kind(); {
		case !f.IsExported() || f.Anonymous:
		case kind == reflect.Slice:
			if item := f.Type.Elem(); item.Kind() == reflect.Slice || item.Kind() == reflect.Struct && len(listsOf(t, item)) > 0 {
				t.Errorf("%v has lists within %s, and nothing counts them together", request, name)
			}
			names = append(names, name)
		case kind == reflect.Struct && len(listsOf(t, f.Type)) > 0:
			t.Errorf("%v has a list within %s, which this test must learn to fill", request, name)
		}
	}
	return names
}

func TestLongListsAreRefusedBeforeTheyTakeMemory(t *testing.T) {
	const size = 6 << 20
	var members strings.Builder
	for i := 0; members.Len() < size; i++ {
		fmt.Fprintf(&members, `"%x":0,`, i)
	}
	f := newFixture(t, nil)
	for _, rt := range f.server.routes {
		if rt.request == nil {
			continue
		}
		bodies := map[string]string{"members": "{" + members.String() + `"source":"p"}`}
		for _, list := range listsOf(t, reflect.TypeOf(rt.request)) {
			for _, item := range []string{`{}`, `""`, `null`} {
				bodies[list+" of "+item] = fmt.Sprintf(`{"source":"p","%s":[%s%s]}`, list, strings.Repeat(item+",", size/(len(item)+1)), item)
			}
		}
		for what, body := range bodies {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			f.want(413, "too_large", "POST "+rt.path, body)
			runtime.ReadMemStats(&after)
			if took := after.TotalAlloc - before.TotalAlloc; took > 5*size {
				t.Errorf("%s took %d MiB to refuse %d MiB of %s", rt.path, took>>20, size>>20, what)
			}
		}
	}
}

func TestOnlyItemsAreCounted(t *testing.T) {
	for body, want := range map[string]string{
		`{"a":[1,2],"b":[[1,2],{"c":1,"d":2,"e":3}]}`: "",
		`{"a":["1,2,3","\",,[\\"]}`:                   "",
		`]],,"`:                                       "",
		`{"a":"\`:                                     "",
		`{"a":["\\",2,3]}`:                            "a: over 2 records",
		`{"a":1,"b":[{"c":[1,2,3]}]}`:                 "b: over 2 records",
		`[1,2,3]`:                                     "the body: over 2 records",
		`{"a":` + strings.Repeat("[", maxDepth):       "a: is nested over",
	} {
		got := countItems([]byte(body), 2)
		if (got == nil) != (want == "") || got != nil && !strings.HasPrefix(got.Message, want) {
			t.Errorf("%.50s gave %v, not %q", body, got, want)
		}
	}
}

func BenchmarkCountItems(b *testing.B) {
	const flows = 1000
	data := []byte(batchOf(strings.Repeat(goodFlow+",", flows-1) + goodFlow))
	for b.Loop() {
		_ = countItems(data, api.MaxFlows)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/flows, "ns/flow")
}
