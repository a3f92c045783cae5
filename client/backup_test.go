package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestTheTimeThatSavingABackupTakesIsNoStallOfItsNode(t *testing.T) {
	d := &download{resp: &http.Response{Body: io.NopCloser(strings.NewReader("ab"))}, stall: time.NewTimer(backupStall)}
	_, err := d.Read(make([]byte, 1))
	if check(t, err); d.stall.Stop() {
		t.Error("the node's time runs between reads")
	}
}
