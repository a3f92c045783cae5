package httpapi

import (
	"context"
	"time"
)

// halfCloseWithin is how soon after its request a client shuts its sending side, if it is one that does.
const halfCloseWithin = 250 * time.Millisecond

// presence returns a context that ends when a request's client has left. The request's own also ends
// when the client only shuts its sending side, as nc -N does, and nothing but the time tells the two apart.
func presence(request context.Context) (asker context.Context, forget func() bool) {
	began := time.Now()
	asker, left := context.WithCancel(context.WithoutCancel(request))
	stop := context.AfterFunc(request, func() {
		if time.Since(began) > halfCloseWithin {
			left()
		}
	})
	return asker, stop
}
