package query

import (
	"fmt"
	"testing"
)

func TestStatusKeepsItsWatermarksWhenALaggingCopyIsRead(t *testing.T) {
	n := newShop()
	e := engineOf(n)
	before := ask(t, e.Status)
	n.Parts[2].Settled, n.Parts[2].Final = ago(200), ago(220)
	after := ask(t, e.Status)
	want(t, []any{after.SettledBefore, after.FinalBefore}, fmt.Sprint([]any{before.SettledBefore, before.FinalBefore}))
	want(t, ask(t, engineOf(n).Status).FinalBefore, fmt.Sprint(ago(220).UTC()))
}
