package main

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"
)

//go:embed scripts.txt
var scriptList string

//go:embed fixed.txt
var fixedList string

// A script shows one bug. Its name is the bug's id, with a suffix if that has several.
type script struct {
	name    string
	command []string
}

func (s script) bug() string {
	id, _, _ := strings.Cut(s.name, "/")
	return id
}

func (s script) isLarge() bool { return s.command[0] == "LARGE=1" }

func allScripts() []script { return parse(scriptList) }

func parse(list string) (all []script) {
	for line := range strings.Lines(list) {
		if words := strings.Fields(line); len(words) > 0 && !strings.HasPrefix(line, "#") {
			all = append(all, script{words[0], words[1:]})
		}
	}
	return all
}

// choose returns the scripts of some bugs, or all if none is named.
func choose(ids []string, fixed bool) ([]script, error) {
	all := allScripts()
	if fixed {
		all = parse(fixedList)
	}
	for _, id := range ids {
		if !slices.ContainsFunc(all, func(s script) bool { return s.bug() == id }) {
			return nil, fmt.Errorf("no script shows a bug named %q", id)
		}
	}
	return slices.DeleteFunc(all, func(s script) bool { return len(ids) > 0 && !slices.Contains(ids, s.bug()) }), nil
}
