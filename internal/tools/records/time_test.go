package records

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestTimesAreReadRightOrRefusedWithTheFix(t *testing.T) {
	for _, tc := range []struct{ text, zone, order, want string }{
		{"2024-05-01T05:00:01.000000007+02:00", "", "", "2024-05-01T03:00:01.000000007Z"},
		{"2024-05-01 03:00:01z", "", "", "2024-05-01T03:00:01Z"},
		{"2024-05-01 03:00:01 UTC", "Asia/Tokyo", "", "2024-05-01T03:00:01Z"},
		{"2024-05-01 05:00:01.5 +0200 CEST", "", "", "2024-05-01T03:00:01.5Z"},
		{"2024-04-30 22:00:01-05", "", "", "2024-05-01T03:00:01Z"},
		{"Wed, 01 May 2024 03:00:01 GMT", "", "", "2024-05-01T03:00:01Z"},
		{"Wed May  1 03:00:01 UTC 2024", "", "", "2024-05-01T03:00:01Z"},
		{"Wed May  1 05:00:01 AM CEST 2024", "Europe/Paris", "", "2024-05-01T03:00:01Z"},
		{"Wed May 01 04:00:01 +0100 2024", "", "", "2024-05-01T03:00:01Z"},
		{"Wed May  1 03:00:01 2024", "UTC", "", "2024-05-01T03:00:01Z"},
		{"Wed May 01 2024 05:00:01 GMT+0200 (Central European Summer Time)", "", "", "2024-05-01T03:00:01Z"},
		{"01/May/2024:03:00:01 +0000", "", "", "2024-05-01T03:00:01Z"},
		{"October 1, 2024 12:00:01 AM", "UTC", "", "2024-10-01T00:00:01Z"},
		{"2024/5/1 5:00", "Europe/Paris", "", "2024-05-01T03:00:00Z"},
		{"01.05.2024 08:30:01", "+05:30", "", "2024-05-01T03:00:01Z"},
		{"13/05/2024 03:00:01", "UTC", "", "2024-05-13T03:00:01Z"},
		{"5/1/24 3:00:01 PM", "UTC", "mdy", "2024-05-01T15:00:01Z"},
		{"5/1/2024 03:00:01", "UTC", "DMY", "2024-01-05T03:00:01Z"},
		{"2024-05-01 11:00:01 CST", "Asia/Shanghai", "", "2024-05-01T03:00:01Z"},
		{"2024-10-27 02:30:00 CET", "Europe/Paris", "", "2024-10-27T01:30:00Z"},
		{"2024-10-27 02:30:00 cest", "Europe/Paris", "", "2024-10-27T00:30:00Z"},
		{"1714532401.000000007", "", "", "2024-05-01T03:00:01.000000007Z"},
		{"1714532401250", "", "", "2024-05-01T03:00:01.25Z"},
		{"1714532401250001", "", "", "2024-05-01T03:00:01.250001Z"},
		{"1714532401250000001", "", "", "2024-05-01T03:00:01.250000001Z"},

		{"2024-05-01 03:00:01", "", "", "has no time zone; give one, as in --timezone UTC"},
		{"2024-05-01 03:00:01 CST", "", "", "has the zone abbreviation CST, and such names are not unique"},
		{"2024-05-01 03:00:01 CET", "Europe/Paris", "", "which Europe/Paris did not use at that time"},
		{"2024-05-01", "UTC", "", "is not a date with a time of day"},
		{"5/1/2024 03:00:01", "UTC", "", "say which with --date-order"},
		{"24/05/01 03:00:01", "UTC", "", "say which with --date-order"},
		{"13/05/2024 03:00:01", "UTC", "mdy", "has no such day and month"},
		{"2024-10-27 02:30:00", "Europe/Paris", "", "came twice"},
		{"2024-03-31 02:30:00", "Europe/Paris", "", "never came"},
		{"45413.125", "UTC", "", "format the column as a date"},
		{"202405010300", "UTC", "", "is not Unix seconds"},
		{"1.71453E+09", "UTC", "", "is not a date"},
	} {
		var opts Options
		if err := opts.SetTimes(tc.zone, tc.order); err != nil {
			t.Fatal(err)
		}
		parsed, err := opts.parseTime("time", cell(tc.text))
		got := parsed.UTC().Format(time.RFC3339Nano)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, tc.want) {
			t.Errorf("%s: got %s, want %s", tc.text, got, tc.want)
		}
	}
}
