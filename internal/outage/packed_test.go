package outage

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
)

// fill sets each field but those that are left out, or by chance leaves it zero.
func fill(v reflect.Value, random *rand.Rand, chance float64, leftOut []string) {
	if kind := v.Kind(); kind != reflect.Struct && kind != reflect.Array && random.Float64() >= chance {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() && !slices.Contains(leftOut, v.Type().Name()+"."+field.Name) {
				fill(value, random, chance, leftOut)
			}
		}
	case reflect.Slice:
		n := 1 + random.IntN(2)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random, chance, leftOut)
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), random, chance, leftOut)
	case reflect.String:
		v.SetString(strconv.Itoa(random.Int()))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Float32, reflect.Float64:
		v.SetFloat(random.NormFloat64())
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(random.Uint64()) >> (2 + random.IntN(62)))
	default:
		v.SetUint(random.Uint64())
	}
}

// This fails for a field that the coder lacks.
func TestPackingKeepsEveryFieldOfAState(t *testing.T) {
	var packer Packer
	for seed := range uint64(1500) {
		var s State
		hasOutage := seed >= 1000
		leftOut := []string{"detector.Open", "path.Outage", "path.Hurt"}
		if hasOutage {
			leftOut = nil
		}
		if fill(reflect.ValueOf(&s).Elem(), rand.New(rand.NewPCG(seed, 0)), []float64{0.1, 0.2, 0.5, 1}[seed%4], leftOut); hasOutage && !s.GoesOn() {
			s.Lanes[Errors].Open = []open{{ID: 1}}
		}
		rest := packer.Pack(&s)
		got := packer.Unpack(&rest)
		for kind := range got.Lanes {
			got.Lanes[kind].spare, got.Lanes[kind].arena = nil, nil
		}
		if (rest.Live != nil) != s.GoesOn() || !reflect.DeepEqual(got, s) {
			t.Fatalf("seed %d: the state was\n%.2000v\nand is\n%.2000v", seed, s, got)
		}
	}
}
