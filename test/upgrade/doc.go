// Package upgrade starts today's program on what earlier releases stored, and checks
// that nothing is lost and the cluster carries on. docs/testing.md says how a release
// adds its fixtures.
package upgrade
