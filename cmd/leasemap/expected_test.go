package main

import (
	"fmt"
	"testing"
)

func TestACalleesPortIsToldFromAColonInItsName(t *testing.T) {
	for text, want := range map[string]string{
		"db": "db 0 false", "db:5432": "db 5432 false", "node:m1": "node:m1 0 false", "node:*": "node:* 0 false",
		"node:m1:22": "node:m1 22 false", "node:7:0": "node:7 0 false", "8080": "8080 0 false", "db:70000": " 0 true",
	} {
		name, port, err := cutPort(text)
		if got := fmt.Sprint(name, " ", port, err != nil); got != want {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}
