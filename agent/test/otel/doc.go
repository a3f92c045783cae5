// Package otel tests the agent against OpenTelemetry's own SDK and Collector. It is a module of its own, so that nothing else depends on them.
package otel
