// Package api holds the requests and answers of leasemap's HTTP API.
package api

import (
	"errors"
	"fmt"
	"net/http"
)

// SlowHeader is on every response of a node that has given up its work for being slow, and
// has the cause. The node still answers, but another would do so sooner.
const SlowHeader = "Leasemap-Slow"

// FreshHeader is on an answer whose [Coverage] is neither stale nor final. It has the milliseconds, from when the request
// was sent, for which that surely stays true. An answer that takes longer to arrive is to be taken as stale.
// So is one whose AsOf is over 5 s old by the reader's clock, since nodes whose clocks are all behind can't tell.
const FreshHeader = "Leasemap-Fresh-Ms"

// ClusterHeader gives the [Routing.ClusterID] that a request is meant for. A node of any
// other cluster, or of none yet, answers 421 and does nothing. One of that cluster repeats the header in its answer.
const ClusterHeader = "Leasemap-Cluster"

// A Code says why a request was refused.
type Code string

// The codes. Only CodeUnavailable leaves it open whether anything was saved.
const (
	CodeInvalid         Code = "invalid"
	CodeUnauthenticated Code = "unauthenticated"
	CodeForbidden       Code = "forbidden"
	CodeNotFound        Code = "not_found"
	CodeConflict        Code = "conflict"
	CodeStaleEpoch      Code = "stale_epoch"
	CodeTooLarge        Code = "too_large"
	CodeFutureTime      Code = "future_time"
	CodeExpired         Code = "expired"
	CodeOverloaded      Code = "overloaded"
	CodeUnavailable     Code = "unavailable"
)

// Status returns the HTTP status that goes with the code.
func (c Code) Status() int {
	switch c {
	case CodeInvalid:
		return http.StatusBadRequest
	case CodeUnauthenticated:
		return http.StatusUnauthorized
	case CodeForbidden:
		return http.StatusForbidden
	case CodeNotFound:
		return http.StatusNotFound
	case CodeConflict, CodeStaleEpoch:
		return http.StatusConflict
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeFutureTime, CodeExpired:
		return http.StatusUnprocessableEntity
	case CodeOverloaded:
		return http.StatusTooManyRequests
	default:
		return http.StatusServiceUnavailable
	}
}

// An Error is a refusal.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// TicketSpent says that no copy of the order was or will be carried out, and that it may be given again with a new ticket.
	TicketSpent bool `json:"ticket_spent,omitempty"`
}

// ErrorResponse is the body of every refusal.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// Errorf returns a refusal with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// CodeOf returns the code of the refusal in err, or "" if err is none.
func CodeOf(err error) Code {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return ""
}
