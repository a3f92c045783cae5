// Package release checks that the programs do the main job wherever a user may get them from.
// It installs nothing on the machine. CI's release step runs it on what scripts/release built.
package release
