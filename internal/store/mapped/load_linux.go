package mapped

import "golang.org/x/sys/unix"

// Load reads and maps the whole region. Unlike page faults, that lets other
// goroutines use the processor while the disk works.
func (r *Region) Load() {
	r.StartReadahead()
	r.advise(r.Data, unix.MADV_POPULATE_READ)
}
