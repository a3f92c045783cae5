package shard

import (
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A list that Rename passed over would show one region's services under another's names.
func TestRenamingKnowsEveryListOfAPart(t *testing.T) {
	unshared := []string{"Moves", "Unrelated", "Hours", "Habits", "Parties", "Points", "PairPoints", "Windows", "Relayed"}
	for field := range reflect.TypeFor[Part]().Fields() {
		if field.Type.Kind() != reflect.Slice || slices.Contains(unshared, field.Name) || field.Type == reflect.TypeFor[[]hop.Count]() {
			continue
		}
		var part, joined Part
		reflect.ValueOf(&part).Elem().FieldByIndex(field.Index).Set(reflect.MakeSlice(field.Type, 1, 1))
		joined.Join(&part)
		joined.Rename(func(hop.ServiceID) hop.ServiceID { return 7 })
		if list := reflect.ValueOf(joined).FieldByIndex(field.Index); list.Len() != 1 || list.Index(0).IsZero() {
			t.Errorf("Join or Rename passes over %s", field.Name)
		}
	}
}
