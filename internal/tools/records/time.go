package records

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// DateOrder says whether the day or the month comes first in a date of numbers.
type DateOrder string

// The orders.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

var (
	unixNumber = regexp.MustCompile(`^(\d+)(?:[.,](\d+))?$`)
	// spelledTime matches a date, a time of day, AM or PM, and a zone.
	spelledTime = regexp.MustCompile(`^(?:(?:MON|TUE|WED|THU|FRI|SAT|SUN)[A-Z]*,? )?(.+?)(?:T|,? | AT |_|:)` +
		`(\d{1,2}:\d\d(?::\d\d(?:[.,]\d+)?)?) ?(AM|PM)? ?(Z|UTC|GMT|(?:UTC|GMT)?[+-]\d\d(?::?\d\d)?(?: [A-Z]{3,5})?|[A-Z]{3,5})?$`)
	// yearLast matches what the date command prints, and zoneInWords the end of what JavaScript does.
	yearLast    = regexp.MustCompile(`^(.*[A-Z] \d{1,2}) (\d{1,2}:.*) (\d{4})$`)
	zoneInWords = regexp.MustCompile(` \([A-Z ]+\)$`)
	numericDate = regexp.MustCompile(`^(\d{1,2})([/.-])(\d{1,2})[/.-](\d\d|\d{4})$`)

	dateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2 Jan 2006", "2 January 2006", "2-Jan-2006", "2-Jan-06",
		"2/Jan/2006", "Jan 2, 2006", "January 2, 2006", "Jan 2 2006", "January 2 2006",
	}
	errNotATime = errors.New("is not a date with a time of day, such as 2027-01-05T03:00:01Z")
)

// SetTimes sets Zone and DateOrder from their names. Either may be empty. A zone
// is a name from the time zone database, or an offset such as +02:00.
func (o *Options) SetTimes(zone, dateOrder string) error {
	if o.DateOrder = DateOrder(strings.ToLower(dateOrder)); dateOrder != "" && o.DateOrder != DayFirst && o.DateOrder != MonthFirst {
		return fmt.Errorf("--date-order %q is not dmy or mdy", dateOrder)
	}
	var err error
	if seconds, ok := parseOffset(zone); !ok {
		o.Zone, err = time.LoadLocation(zone)
	} else if zone != "" {
		o.Zone = time.FixedZone(zone, seconds)
	}
	if err != nil {
		return fmt.Errorf("--timezone %q is not a zone such as UTC, Europe/Paris or +02:00", zone)
	}
	return nil
}

// parseOffset returns the seconds east of UTC. An empty offset is UTC.
func parseOffset(s string) (int, bool) {
	t, ok := parseAny(s, "", "-07:00", "-0700", "-07")
	_, seconds := t.Zone()
	return seconds, ok
}

func (o *Options) parseTime(field string, c cell) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, string(c))
	switch {
	case err == nil:
		return t, nil
	case c == "":
		return t, fmt.Errorf("%s is missing", field)
	}
	if m := unixNumber.FindStringSubmatch(string(c)); m != nil {
		t, err = parseUnix(m[1], m[2])
	} else {
		t, err = o.parseSpelled(strings.ToUpper(strings.Join(strings.Fields(string(c)), " ")))
	}
	if err != nil {
		return t, fmt.Errorf("%s %q %w", field, c, err)
	}
	return t, nil
}

// parseUnix tells the unit from the number of digits, which is sure from 2001 on.
func parseUnix(whole, fraction string) (time.Time, error) {
	const secondDigits, nanoDigits = 10, 19
	if len(whole) >= secondDigits && len(whole) <= nanoDigits && (len(whole)-secondDigits)%3 == 0 && whole[0] != '0' {
		if nanos, err := strconv.ParseInt((whole + fraction + "000000000")[:nanoDigits], 10, 64); err == nil {
			return time.Unix(0, nanos).UTC(), nil
		}
	}
	return time.Time{}, errors.New("is not Unix seconds, milliseconds, microseconds or nanoseconds from 2001 on; " +
		"if it is a spreadsheet's day number, format the column as a date and time")
}

func (o *Options) parseSpelled(s string) (time.Time, error) {
	m := spelledTime.FindStringSubmatch(yearLast.ReplaceAllString(zoneInWords.ReplaceAllString(s, ""), "$1 $3 $2"))
	if m == nil {
		return time.Time{}, errNotATime
	}
	day, err := o.parseDate(m[1])
	if err != nil {
		return day, err
	}
	clock, ok := parseAny(m[2]+m[3], "15:04:05", "15:04", "3:04:05PM", "3:04PM")
	if !ok {
		return day, errNotATime
	}
	wall := time.Date(day.Year(), day.Month(), day.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), time.UTC)
	switch {
	case m[4] == "":
		return inZone(wall, o.Zone)
	case m[4] != "Z" && m[4] != "UTC" && m[4] != "GMT" && !strings.ContainsAny(m[4], "+-"):
		return inAbbreviatedZone(wall, m[4], o.Zone)
	}
	offset, _, _ := strings.Cut(strings.TrimLeft(m[4], "ZUTCGM"), " ")
	seconds, ok := parseOffset(offset)
	if !ok {
		return day, errNotATime
	}
	return wall.Add(-time.Duration(seconds) * time.Second), nil
}

func parseAny(s string, layouts ...string) (time.Time, bool) {
	for _, layout := range layouts {
		if t, err := time.ParseInLocation(layout, s, time.UTC); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

func (o *Options) parseDate(s string) (time.Time, error) {
	m := numericDate.FindStringSubmatch(s)
	if m == nil {
		if day, ok := parseAny(s, dateLayouts...); ok {
			return day, nil
		}
		return time.Time{}, errNotATime
	}
	numbers := m[1] + "/" + m[3] + "/" + m[4]
	dayFirst, dayOK := parseAny(numbers, "2/1/2006", "2/1/06")
	monthFirst, monthOK := parseAny(numbers, "1/2/2006", "1/2/06")
	switch {
	case o.DateOrder == DayFirst && dayOK:
		return dayFirst, nil
	case o.DateOrder == MonthFirst && monthOK:
		return monthFirst, nil
	case o.DateOrder != "" || !dayOK && !monthOK:
		return time.Time{}, errors.New("has no such day and month; check --date-order")
	case len(m[4]) == 2 || m[2] == "." && !dayOK || dayOK && monthOK && m[2] != "." && !dayFirst.Equal(monthFirst):
		// Dots stand for the day first, so a file that has it otherwise must say so. A short year could itself be first.
		return time.Time{}, errors.New("could have the day or the month first; say which with --date-order dmy or --date-order mdy")
	case dayOK:
		return dayFirst, nil
	}
	return monthFirst, nil
}

// inZone returns the one instant at which the zone's clocks show wall.
func inZone(wall time.Time, zone *time.Location) (time.Time, error) {
	if zone == nil {
		return wall, errors.New("has no time zone; give one, as in --timezone UTC or --timezone Europe/Paris")
	}
	switch found := instants(wall, zone); len(found) {
	case 0:
		return wall, fmt.Errorf("never came in %s, since the clocks went forward; check --timezone", zone)
	case 1:
		return found[0], nil
	}
	return wall, fmt.Errorf("came twice in %s, when the clocks went back; write it with its offset", zone)
}

// inAbbreviatedZone reads a time such as 04:00 CET. Places share abbreviations, so it
// needs a zone that was called that at the time.
func inAbbreviatedZone(wall time.Time, abbreviation string, zone *time.Location) (time.Time, error) {
	if zone == nil {
		return wall, fmt.Errorf("has the zone abbreviation %s, and such names are not unique; name its place, as in --timezone Europe/Paris", abbreviation)
	}
	for _, t := range instants(wall, zone) {
		if name, _ := t.In(zone).Zone(); strings.EqualFold(name, abbreviation) {
			return t, nil
		}
	}
	return wall, fmt.Errorf("has the zone abbreviation %s, which %s did not use at that time; give --timezone a place that did", abbreviation, zone)
}

// instants returns those at which the zone's clocks show wall.
func instants(wall time.Time, zone *time.Location) (found []time.Time) {
	// The offsets of a day before and a day after are all that it can have.
	for _, near := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(near).In(zone).Zone()
		t := wall.Add(-time.Duration(offset) * time.Second)
		if _, then := t.In(zone).Zone(); then == offset && !slices.ContainsFunc(found, t.Equal) {
			found = append(found, t)
		}
	}
	return found
}
