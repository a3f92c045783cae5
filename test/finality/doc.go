// Package finality tests how probes and schedulers that come, go, lag and stall move the
// watermarks and the notices. Whole clusters run in virtual time, with the default settings.
package finality
