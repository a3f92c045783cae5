package main

import (
	"net/http"
	"testing"
	"time"
)

func TestSoundSendersAreHeldToPromptAcknowledgements(t *testing.T) {
	began := now()
	for name, spoil := range map[string]func([]entry){
		"":                        func([]entry) {},
		"a slow stream":           func(e []entry) { e[0].Done = began.Add(2 * time.Second) },
		"a slow request":          func(e []entry) { e[1].Done = began.Add(2 * time.Second) },
		"a refused request":       func(e []entry) { e[1].Status = http.StatusTooManyRequests },
		"a connection that fails": func(e []entry) { e[2].Failure = "/livez: EOF" },
		"no new connection":       func(e []entry) { e[2].Waited = "" },
	} {
		entries := []entry{{Added: &addition{}}, {Batch: &batch{}, Status: http.StatusOK}, {Waited: newcomer}}
		for i := range entries {
			entries[i].Sent, entries[i].Done = began, began.Add(acknowledgedWithin/2)
		}
		spoil(entries)
		c := checker{report: report{breaches: map[string][]string{}}}
		if c.checkAcknowledgements(&entry{Sent: began, Done: began.Add(time.Minute)}, entries); (len(c.breaches) == 0) != (name == "") {
			t.Errorf("with %q the breaches are %q", name, c.breaches)
		}
	}
}
