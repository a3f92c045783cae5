package platform

import (
	"os"
	"runtime"
)

// shareOneCore gives a process with one core two threads, unless GOMAXPROCS is set. With
// one, every hop between executors waits for a busy executor's 10 ms turn to end.
func shareOneCore() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
}
