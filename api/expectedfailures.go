package api

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// ExpectedFailuresPath lists the expected failures, and takes an ExpectedFailureChange.
	ExpectedFailuresPath = "/v1/expected"
	// MaxExpectedFailures bounds a cluster's list, which every victim of an outage is matched against.
	MaxExpectedFailures = 1000
)

// An ExpectedFailure declares some failed calls harmless. They are still shown, but
// never page, explain another outage or count as a use of the callee.
type ExpectedFailure struct {
	// Caller and Callee are names or patterns. With Port, which is 0 for any, they identify it.
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	Port   uint16 `json:"port,omitempty"`
	Why    string `json:"why,omitempty"`
	// Until is absent if it stands until it is removed.
	Until time.Time `json:"until,omitzero"`
}

// Calls names the calls that it is about.
func (e ExpectedFailure) Calls() string {
	if e.Port == 0 {
		return fmt.Sprintf("calls from %q to %q", e.Caller, e.Callee)
	}
	return fmt.Sprintf("calls from %q to port %d of %q", e.Caller, e.Port, e.Callee)
}

// ExpectedFailuresAnswer is the answer to GET /v1/expected. It leaves out those that have run out.
type ExpectedFailuresAnswer struct {
	Expected []ExpectedFailure `json:"expected"`
}

// An ExpectedAction says what to do with an expected failure.
type ExpectedAction string

// Adding one replaces any other with its caller, callee and port.
const (
	AddExpected    ExpectedAction = "add"
	RemoveExpected ExpectedAction = "remove"
)

// ExpectedFailureChange is the body of POST /v1/expected.
type ExpectedFailureChange struct {
	Action ExpectedAction `json:"action"`
	ExpectedFailure
	// Ticket, from POST /v1/tickets, makes the order safe to repeat.
	Ticket string `json:"ticket,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (c ExpectedFailureChange) Check() *Error {
	err := cmp.Or(checkOptionalLabel("caller", c.Caller), checkOptionalLabel("callee", c.Callee),
		checkOptionalLabel("why", c.Why), checkOptionalTime("until", c.Until))
	switch {
	case err != nil:
		return Errorf(CodeInvalid, "%v", err)
	case c.Action != AddExpected && c.Action != RemoveExpected:
		return Errorf(CodeInvalid, "action must be %q or %q", AddExpected, RemoveExpected)
	case c.Caller == "" || c.Callee == "":
		return Errorf(CodeInvalid, "an expected failure needs a caller and a callee; %q stands for any", Wildcard)
	case c.Action == AddExpected && c.Why == "":
		return Errorf(CodeInvalid, "why is missing: say why these failures are harmless, for whoever is on call")
	}
	return nil
}
