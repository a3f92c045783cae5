package httpapi

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnAnswerThatBeganLongBeforeAQuestionIsNotGivenToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shared{keepFor: shareFor, answers: map[string]*sharedAnswer{}}
		var computed byte
		compute := func() reply {
			computed++
			r := reply{status: http.StatusOK, body: []byte{computed}}
			time.Sleep(8 * time.Second)
			return r
		}
		var askers sync.WaitGroup
		for after, want := range map[time.Duration]byte{0: 1, shareFor / 2: 1, 6 * time.Second: 2, 7 * time.Second: 2} {
			askers.Go(func() {
				time.Sleep(after)
				if a, _ := s.get("key", compute); a.plain.body[0] != want {
					t.Errorf("a question after %v got answer %d, not %d", after, a.plain.body[0], want)
				}
			})
		}
		askers.Wait()
	})
}
