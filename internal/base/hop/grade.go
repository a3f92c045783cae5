package hop

// A Grade divides the rows of Request, so that each request is in one. The zero Grade has the whole replies,
// which are most. Stored data has these numbers.
type Grade uint8

// Interrupted is the grade of a request that either end may have broken off.
const Interrupted Grade = 14
