// Package e2e tests the built program from outside: three real nodes, reached through
// the HTTP API, the commands and the Go client. See docs/testing.md.
package e2e
