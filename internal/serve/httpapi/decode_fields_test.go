package httpapi

import (
	"encoding/json"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// setAll gives every field under v a value that is not its zero.
func setAll(t *testing.T, v reflect.Value) {
	t.Helper()
	when := time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC)
	switch into := v.Addr().Interface().(type) {
	case *time.Time:
		*into = when
	case *netip.Prefix:
		*into = netip.MustParsePrefix("10.4.0.0/16")
	case *netip.Addr:
		*into = netip.MustParseAddr("10.4.0.7")
	case *api.Event: // These two are checked as they are read.
		*into = api.Event{Kind: api.Release, Time: when, Address: netip.MustParseAddr("10.4.0.7"), Workload: "w"}
	case *api.Claim:
		*into = api.Claim{Address: netip.MustParsePrefix("10.4.0.0/16"), Workload: "w", Service: "s", Sure: api.Period{From: when}}
	case *bool:
		*into = true
	default:
		switch {
		case v.Kind() == reflect.String:
			v.SetString("x")
		case v.CanUint():
			v.SetUint(1)
		case v.Kind() == reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			setAll(t, v.Index(0))
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				setAll(t, v.Field(i))
			}
		default:
			t.Fatalf("setAll has no value for a %v", v.Type())
		}
	}
}

func TestEveryFieldOfALeaseRequestIsDecoded(t *testing.T) {
	var sent api.LeaseRequest
	setAll(t, reflect.ValueOf(&sent).Elem())
	body, err := json.Marshal(sent)
	if err != nil {
		t.Fatal(err)
	}
	// No valid request has all fields, but one that is refused for that has been read whole.
	got, refusal := decodeLeases(body)
	if got == nil {
		t.Fatal(refusal)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(sent)) {
		want, have := reflect.ValueOf(sent).FieldByIndex(field.Index).Interface(), reflect.ValueOf(*got).FieldByIndex(field.Index).Interface()
		if !field.Anonymous && !reflect.DeepEqual(have, want) {
			t.Errorf("%s is %v, want %v", field.Name, have, want)
		}
	}
}

func TestScopeReservedNeedsAScope(t *testing.T) {
	if _, refusal := decodeLeases([]byte(`{"source":"a","events":[],"scope_reserved":true}`)); refusal == nil {
		t.Error("it was taken, and would do nothing")
	}
}
