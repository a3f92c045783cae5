package otlp

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// The conventions have a client's span fail for a 404, a missing key or a broken constraint. None of those is the
// callee's fault, so a reply's own code decides where it can, and the span's status only where it can't.
const (
	good         = http.StatusOK
	callersFault = http.StatusBadRequest
	calleesFault = http.StatusInternalServerError
	noReply      = 0
)

// status returns the HTTP status that stands for a call's outcome.
func (s *span) status() uint16 {
	a, failed := &s.attributes, s.failed
	if a[rpcStatus] != "" && slices.Contains([]string{"", "grpc", "connectrpc", "connect_rpc"}, a[rpcSystem]) {
		return grpcStatus(a[rpcStatus])
	}
	if code, ok := parseStatus(a[httpStatus]); ok && (!failed || code >= callersFault) {
		return code
	}
	if !failed {
		return good
	}
	if a[errorType] == "context.Canceled" || strings.HasSuffix(s.why, "context canceled") { // Go's caller left by its own choice, and not for a timeout.
		return callersFault
	}
	if a[dbStatus] == "" {
		return noReply
	}
	if isDatabasesFault(a[dbSystem], a[dbStatus]) {
		return calleesFault
	}
	return callersFault
}

func parseStatus(text string) (uint16, bool) {
	if text == "" {
		return 0, false
	}
	code, err := strconv.ParseUint(text, 10, 16)
	return uint16(code), err == nil && code >= http.StatusContinue && code <= api.MaxStatus
}

// grpcStatus takes a number or a name. The faults are those that the conventions count against a server.
func grpcStatus(code string) uint16 {
	switch strings.ToUpper(code) {
	case "0", "OK":
		return good
	case "2", "UNKNOWN", "4", "DEADLINE_EXCEEDED", "12", "UNIMPLEMENTED", "13", "INTERNAL", "14", "UNAVAILABLE", "15", "DATA_LOSS":
		return calleesFault
	}
	return callersFault
}

// isDatabasesFault reports whether an error's code says that the server can't serve. It does for any that is not known.
func isDatabasesFault(system, code string) bool {
	switch system {
	case "postgresql", "cockroachdb": // The classes of connections, resources, shutdowns and timeouts, I/O, and corruption; and a read-only server.
		return len(code) != 5 || code == "25006" || slices.Contains([]string{"08", "53", "57", "58", "XX"}, code[:2])
	case "mysql", "mariadb": // Errors of storage and memory, limits on connections, shutdowns and read-only servers; and the client library's.
		n, err := strconv.Atoi(code)
		return err != nil || n/1000 == 2 || slices.Contains([]int{1021, 1030, 1037, 1040, 1041, 1047, 1053, 1114, 1203, 1290, 1836, 3024}, n)
	case "redis":
		return slices.Contains([]string{"BUSY", "CLUSTERDOWN", "LOADING", "MASTERDOWN", "MISCONF", "NOREPLICAS", "OOM", "READONLY", "TRYAGAIN"}, code)
	case "mongodb": // A duplicate key, or a document that fails validation.
		return code != "11000" && code != "121"
	case "elasticsearch", "opensearch", "couchdb", "cosmosdb", "azure.cosmosdb":
		return !strings.HasPrefix(code, "4")
	}
	return true
}
