package control

import "testing"

func TestTheSumCountsTheSourcesThatTwoLogsReport(t *testing.T) {
	giver := &Report{Sources: 201, Given: Given{Move: 7, To: 1, Sources: 73}}
	for _, taker := range []*Report{{Log: 1, Adopted: 6}, {Log: 1, Adopted: 7, Sources: 73}} {
		if sum := sumOf([]*Report{giver, taker}); sum.Sources-sum.Given.Sources != 201 {
			t.Errorf("after move %d, %d of %d sources are repeats", taker.Adopted, sum.Given.Sources, sum.Sources)
		}
	}
}
