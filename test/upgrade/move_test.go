package upgrade

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// crashDuringMove adds a node, and kills all while slots are moving to its flow log. A move
// takes milliseconds and no answer shows it, so this watches what the new node writes.
func (c *cluster) crashDuringMove(stage int) {
	c.addNode()
	c.sendLeases(api.LeaseRequest{Source: scheduler, Events: []api.Event{acquire(c.Next, unleased, "mail", "")}})
	taker := c.Nodes() - 1
	marker := append(append([]byte("\x62To"), byte(taker)), "\x64From"...) // Of a slot move in CBOR.
	log := logTail{path: slices.Max(must(filepath.Glob(filepath.Join(c.DataDir(taker), "store-*/wal/*.wal"))))}
	for {
		log.read()
		before := c.slots()
		c.awaitEntries(&log, marker, stage)
		if slices.Equal(before, c.slots()) { // Otherwise it has ended, and the next must do.
			c.crash()
			return
		}
		time.Sleep(time.Second)
	}
}

// awaitEntries sends batches meanwhile, so that the last of them are not yet counted.
func (c *cluster) awaitEntries(log *logTail, marker []byte, count int) {
	var sent time.Time
	for began := time.Now(); count > 0; count -= bytes.Count(log.read(), marker) {
		if time.Since(began) > patience {
			c.t.Fatal("every slot move ended too soon, or none began; generate again")
		}
		if time.Since(sent) > 250*time.Millisecond {
			c.send(false, c.nextBatch(probeName(rand.N(probes)), flowsIn(c.Next, 2)))
			sent = time.Now()
		}
	}
}

// A logTail follows a segment of a write-ahead log, which is zeros where it is yet to be written.
type logTail struct {
	path   string
	offset int64
}

func (l *logTail) read() (written []byte) {
	file := must(os.Open(l.path))
	defer file.Close()
	for buf := make([]byte, 16<<10); ; {
		n, _ := file.ReadAt(buf, l.offset) // The segment's end reads as nothing.
		more := bytes.TrimRight(buf[:n], "\x00")
		if len(more) == 0 {
			return written
		}
		written, l.offset = append(written, more...), l.offset+int64(len(more))
	}
}
