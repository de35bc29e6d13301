package record

// Ticks is time of all the cores of a machine, in the kernel's clock ticks.
type Ticks struct {
	Total int64 `json:"total"`
	// Busy is Total without the idle time and the waits for I/O. It includes Nice and Hypervisor.
	Busy int64 `json:"busy"`
	// Nice is the user time of threads with a positive nice value.
	Nice int64 `json:"nice"`
	// Hypervisor is the time that the cores waited for one, which Linux calls steal time.
	Hypervisor int64 `json:"hypervisor"`
}

// Add returns the sum of t and other.
func (t Ticks) Add(other Ticks) Ticks {
	return Ticks{t.Total + other.Total, t.Busy + other.Busy, t.Nice + other.Nice, t.Hypervisor + other.Hypervisor}
}

// Subtract returns t minus other.
func (t Ticks) Subtract(other Ticks) Ticks {
	return Ticks{t.Total - other.Total, t.Busy - other.Busy, t.Nice - other.Nice, t.Hypervisor - other.Hypervisor}
}

// MachineUsage is the CPU use of a whole machine in one window.
type MachineUsage struct {
	All Ticks `json:"all"`
	// OutsideSteals omits the periods of the plan's Steal faults.
	OutsideSteals Ticks `json:"outside_steals"`
	// Link is the traffic of the host's network interfaces, without loopback.
	Link LinkBytes `json:"link"`
}

// LinkBytes counts whole packets, with their headers and retransmissions.
type LinkBytes struct {
	Received int64 `json:"received"`
	Sent     int64 `json:"sent"`
}
