package report

import "testing"

func TestALongForecastIsInDays(t *testing.T) {
	for seconds, want := range map[float64]string{1287: "21m27s", 47 * 3600: "47h0m0s", 48 * 3600: "2 days", 175200 * 3600: "7,300 days"} {
		if got := forecast(seconds); got != want {
			t.Errorf("%v s: got %q, want %q", seconds, got, want)
		}
	}
}
