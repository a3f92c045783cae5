package httpapi

import "time"

const (
	// An answer from all regions is slow from slowAnswer on, which leaves a fifth of a second for the way to its reader.
	slowAnswer = 800 * time.Millisecond
	// The limit is reviewed after so many answers. It is set if over half were slow. It then falls if over a quarter were, and rises if at most an eighth.
	reviewAnswers = 16
	// leastInside keeps some answers coming, also if they are slow for another reason than their number.
	leastInside = 4
	// throttledWait is how long a question waits at a gate that is throttled.
	throttledWait = 500 * time.Millisecond
)

// A throttle takes slots from a gate while the answers of all regions are slow. Nearly all the work for such an answer is
// other nodes', so the gate's turns don't bound it, and a node that refuses its part wastes all the others'. Like TCP's
// window, the limit falls once in a round trip. The zero value takes no slot. journal/what-a-question-costs.md has the figures.
type throttle struct {
	// limit is 0 while the gate has all its slots. Only the questions that entered since it last fell tell how that has worked.
	limit int
	fell  time.Time
	// These are since the last review. Most is the most that were inside.
	answers, slow, most int
}

func (t *throttle) admits(inside int) bool { return t.limit == 0 || inside < t.limit }

// note is told of a question that has its answer, while so many are inside a gate with so many slots.
func (t *throttle) note(entered, now time.Time, inside, slots int) {
	if entered.Before(t.fell) {
		return
	}
	if t.answers, t.most = t.answers+1, max(t.most, inside); now.Sub(entered) >= slowAnswer {
		t.slow++
	}
	switch {
	case t.slow > reviewAnswers/2, t.limit > 0 && t.slow > reviewAnswers/4:
		t.limit, t.fell = max(leastInside, t.most*2/3), now
	case t.answers < reviewAnswers:
		return
	case t.limit > 0 && t.slow <= reviewAnswers/8:
		t.limit += t.limit / leastInside
	}
	if t.answers, t.slow, t.most = 0, 0, 0; t.limit >= slots {
		t.limit = 0
	}
}
