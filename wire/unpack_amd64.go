package wire

import "golang.org/x/sys/cpu"

// An unpackPlan places eight values of one width, which take that many bytes. The first four
// lie in the 16 bytes from the start, and the others in the 16 from half the width on.
type unpackPlan struct {
	// bytes has the places of each value's first four bytes, and shifts the bit that it starts at.
	bytes  [32]byte
	shifts [8]uint32
}

var unpackPlans = func() (plans [33]unpackPlan) {
	for width := range plans {
		for i := range 8 {
			bit := i*width - i/4*(width/2)*8
			plans[width].shifts[i] = uint32(bit % 8)
			for b := range 4 {
				plans[width].bytes[4*i+b] = byte(bit/8 + b)
			}
		}
	}
	return plans
}()

// unpackVectors fills as much of dst as it can eight values at a time, and returns how much.
func unpackVectors(dst []uint32, data []byte, base uint32, width uint) int {
	const reach = 32 // A round reads no more than this.
	if !cpu.X86.HasAVX2 || len(dst) < 8 || len(data) < reach {
		return 0
	}
	rounds := len(dst) / 8
	if (rounds-1)*int(width)+reach > len(data) {
		rounds = (len(data)-reach)/int(width) + 1
	}
	unpackAVX2(&dst[0], &data[0], &unpackPlans[width], rounds, int(width), base, uint32(uint64(1)<<width-1))
	return 8 * rounds
}

//go:noescape
func unpackAVX2(dst *uint32, data *byte, plan *unpackPlan, rounds, width int, base, mask uint32)
