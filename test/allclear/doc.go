// Package allclear tests that an answer is never a false all-clear. It runs whole
// clusters with their default settings on a simulated clock, knows every call that was
// really made, and asks about ranges of every kind while senders and nodes misbehave.
package allclear
