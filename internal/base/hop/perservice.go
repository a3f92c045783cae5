package hop

import "iter"

// pageServices is how many neighbouring ids a PerService makes room for at once. Most questions use a few dozen ids, far apart.
const pageServices = 128

// A PerService has a value for each service, which starts as zero. It is nearly as quick as
// a slice, but takes memory only near the ids that are used: a cluster may have millions of
// names, and a window has few of them. The zero value is ready.
type PerService[T any] struct{ pages []*[pageServices]T }

// At returns the place of a service's value.
func (p *PerService[T]) At(s ServiceID) *T {
	page := int(s / pageServices)
	if page >= len(p.pages) || p.pages[page] == nil {
		p.add(page)
	}
	return &p.pages[page][s%pageServices]
}

func (p *PerService[T]) add(page int) {
	p.pages = append(p.pages, make([]*[pageServices]T, max(0, page+1-len(p.pages)))...)
	p.pages[page] = new([pageServices]T)
}

// Get returns a service's value. It changes nothing, so readers may share p.
func (p *PerService[T]) Get(s ServiceID) (value T) {
	if page := int(s / pageServices); page < len(p.pages) && p.pages[page] != nil {
		return p.pages[page][s%pageServices]
	}
	return value
}

// All yields, in order, every value that has been given a place, and some that are zero.
func (p *PerService[T]) All() iter.Seq2[ServiceID, T] {
	return func(yield func(ServiceID, T) bool) {
		for i, page := range p.pages {
			for k := 0; page != nil && k < len(page); k++ {
				if !yield(ServiceID(i*pageServices+k), page[k]) {
					return
				}
			}
		}
	}
}
