package query

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/query/querytest"
)

func TestStraysBeforeAnOutageDoNotDateItsService(t *testing.T) {
	names := []string{"db"}
	for i := range 30 {
		names = append(names, fmt.Sprint("s", i))
	}
	for seed := range uint64(30) {
		random, n := rand.New(rand.NewPCG(seed, 0)), querytest.New(1, names...)
		for _, caller := range names[1 : 2+seed] {
			flows := 2 + random.Int64N(8)
			for at := 300; at > 0; at -= 10 {
				var failed int64
				for range flows {
					if at <= 40 || random.IntN(50) == 0 {
						failed++
					}
				}
				n.Add(0, ago(at), flows, caller, "db").Fail(failed)
			}
		}
		s := failingOf(t, n, Filter{}).Services[0]
		// A stray in the window before looks just like an outage that began as that ended.
		if early := ago(40).UTC().Sub(s.Since); early < 0 || early > 10*time.Second || s.OrEarlier {
			t.Errorf("seed %d: %+v is %v early", seed, s, early)
		}
	}
}

func TestAQuietCallersEarlierOutageKeepsItsOwnStart(t *testing.T) {
	n := newShop()
	for at := 300; at > 0; at -= 10 {
		n.Add(0, ago(at), 1000, "web", "checkout").Fail(map[bool]int64{true: 1000}[at <= 30])
		n.Add(0, ago(at), 2, "cart", "checkout").Fail(map[bool]int64{true: 2}[at <= 120])
	}
	var got []any
	for _, s := range failingOf(t, n, Filter{}).Services {
		got = append(got, s.Victims, s.Since.Sub(querytest.Now))
	}
	want(t, got, "[[web] -30s [cart] -2m0s]")
}
