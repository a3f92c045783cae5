package main

import "runtime/debug"

// version is set by the linker in a release.
var version string

// buildVersion returns the release's version, or else the one that Go derived from git.
func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}
