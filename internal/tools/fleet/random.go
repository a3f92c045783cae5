package fleet

import (
	"math"
	"math/rand/v2"
)

// mix scrambles x, for choices that must be the same wherever they are made.
func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9E3779B97F4A7C15
	x = (x ^ x>>29) * 0xD6E8FEB86659FD93
	return x ^ x>>32
}

// below maps 32 random bits to [0, n).
func below(bits, n uint32) uint32 { return uint32(uint64(bits) * uint64(n) >> 32) }

// odds returns the number that 32 random bits are below, with the given probability.
func odds(probability float64) uint64 { return uint64(probability * (1 << 32)) }

// powerLaw returns n falling weights that add up to total.
func powerLaw(n int, exponent, total float64) []float64 {
	weights, sum := make([]float64, n), 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
		sum += weights[i]
	}
	for i := range weights {
		weights[i] *= total / sum
	}
	return weights
}

// A lottery draws weighted indexes with one memory read each, by the alias method.
type lottery []ticket

// A ticket wins for its own index with the odds keep/2³², and otherwise for alias.
type ticket struct{ keep, alias uint32 }

func newLottery(weights []float64) lottery {
	total := 0.0
	for _, w := range weights {
		total += w
	}
	tickets, load := make(lottery, len(weights)), make([]float64, len(weights))
	var light, heavy []uint32
	file := func(i uint32) {
		if load[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i, w := range weights {
		tickets[i].alias, load[i] = uint32(i), w*float64(len(weights))/total
		file(uint32(i))
	}
	for len(light) > 0 && len(heavy) > 0 {
		taker, giver := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		tickets[taker] = ticket{uint32(load[taker] * math.MaxUint32), giver}
		load[giver] -= 1 - load[taker]
		file(giver)
	}
	return tickets
}

// draw has no branch on the ticket, so that a loop of draws overlaps its cache misses.
func (l lottery) draw(bits uint64) uint32 {
	i := below(uint32(bits>>32), uint32(len(l)))
	t := l[i]
	kept := uint32((int64(uint32(bits)) - int64(t.keep)) >> 63)
	return i&kept | t.alias&^kept
}

// Popularity returns a source of the services that readers ask about: checkout most
// often, and the rest by Zipf's law in an order that is unrelated to their traffic.
func (w *World) Popularity() func() string {
	random := rand.New(rand.NewPCG(w.shape.Seed, uint64(len(w.services))))
	names := []string{Checkout}
	for _, i := range random.Perm(len(w.services)) {
		if id := serviceID(i); id != outside && id != w.strangers && w.services[id].name != Checkout {
			names = append(names, w.services[id].name)
		}
	}
	ranks := newLottery(powerLaw(len(names), 1, 1))
	return func() string { return names[ranks.draw(random.Uint64())] }
}
