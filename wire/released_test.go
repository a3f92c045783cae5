package wire

// Programs that were written for release 0.6.0 must go on compiling.
var _ func([]Sighting) string = PackSightings
