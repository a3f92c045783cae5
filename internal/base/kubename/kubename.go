// Package kubename has the rules for naming services that the Kubernetes source and the Hubble reader share.
package kubename

import (
	"regexp"
	"strings"
)

// scheduledRun matches the name that an Argo CronWorkflow gives each Workflow: its own, and the Unix second.
var scheduledRun = regexp.MustCompile(`^(.+)-\d{10}$`)

// Program returns the name that a pod's controller shares with the other runs of one schedule.
func Program(kind, name string) string {
	if kind == "Workflow" {
		if m := scheduledRun.FindStringSubmatch(name); m != nil {
			return m[1]
		}
	}
	return name
}

// Service returns the name of a Service's own addresses. Its suffix keeps it apart from a controller of the same name.
func Service(name string) string { return name + ".svc" }

// Node returns the service of a node's addresses.
func Node(name string) string { return "node:" + name }

// IsNode reports whether a service is a node's, under any prefix.
func IsNode(service string) bool { return strings.Contains(service, Node("")) }
