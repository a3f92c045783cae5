package simulation

import (
	"fmt"
	"testing"
)

func TestRunsThatBeginWithTheFoundersWait(t *testing.T) {
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, plan{fleetSeed: seed, seed: seed, listens: true}) })
	}
}
