package local

import "testing"

// Parallel tests were once given the same ports, which none of them had bound yet.
func TestPortsAreNeverGivenOutTwice(t *testing.T) {
	given := map[string]bool{}
	for range 20 {
		first, err := FreePort(0, MinNodes)
		single, err2 := FreeAddress()
		if err != nil || err2 != nil {
			t.Fatal(err, err2)
		}
		if reserve([]string{single}) {
			t.Fatalf("another search could take %s", single)
		}
		for _, addr := range append(clusterAddresses(first, MinNodes), single) {
			if given[addr] {
				t.Fatalf("%s is given out twice", addr)
			}
			given[addr] = true
		}
	}
}
