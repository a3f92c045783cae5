package local

import (
	"os/exec"
	"sync"
	"testing"
)

func TestAPortThatWasTriedIsFreeWhileProgramsStart(t *testing.T) {
	address, err := FreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	var starting sync.WaitGroup
	starting.Go(func() {
		for range 200 {
			_ = exec.Command("true").Run()
		}
	})
	defer starting.Wait()
	for range 5000 {
		if err := tryListening([]string{address}); err != nil {
			t.Fatal(err)
		}
	}
}
