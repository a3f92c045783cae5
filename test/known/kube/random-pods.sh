#!/usr/bin/env bash
# Six seeds of the random pods' test, of which two give a previous tenant. CONTROL=1 takes the first six.
first=68
[[ ${CONTROL:-} != 1 ]] || first=0
out=$(go test -C "$SRC/agent" -count=1 ./internal/kube -run '^TestRandomPodsGetNoWrongOwnerOrRoute$' -first-seed "$first" 2>&1) && echo "OK: no owner is wrong" && exit 0
grep -m 1 'the truth is' <<<"$out" && exit 1
echo "$out"
exit 2
