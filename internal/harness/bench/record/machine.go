package record

import "time"

// TickDuration is the length of the kernel's clock tick in the files of proc(5).
const TickDuration = 10 * time.Millisecond

// Ticks is time of all the cores of a machine, in the kernel's clock ticks.
type Ticks struct {
	Total int64 `json:"total"`
	// Busy is Total without the idle time and the waits for I/O. It includes Nice and Hypervisor.
	Busy int64 `json:"busy"`
	// Nice is the user time of threads with a positive nice value.
	Nice int64 `json:"nice"`
	// Hypervisor is the time that the cores waited for one, which Linux calls steal time.
	Hypervisor int64 `json:"hypervisor"`
	// IOWait is the idle time during which a task waited for a disk.
	IOWait int64 `json:"io_wait"`
	// CPUPressure and IOPressure are the time in which at least one task waited on a run queue, or for
	// a disk. They overlap the other fields, and are 0 if the kernel has no pressure stall information.
	CPUPressure int64 `json:"cpu_pressure"`
	IOPressure  int64 `json:"io_pressure"`
}

// Add returns the sum of t and other.
func (t Ticks) Add(other Ticks) Ticks { return t.addMultiple(other, 1) }

// Subtract returns t minus other.
func (t Ticks) Subtract(other Ticks) Ticks { return t.addMultiple(other, -1) }

func (t Ticks) addMultiple(other Ticks, factor int64) Ticks {
	return Ticks{
		t.Total + factor*other.Total, t.Busy + factor*other.Busy, t.Nice + factor*other.Nice,
		t.Hypervisor + factor*other.Hypervisor, t.IOWait + factor*other.IOWait,
		t.CPUPressure + factor*other.CPUPressure, t.IOPressure + factor*other.IOPressure,
	}
}

// LoadInterval is the period that one Load covers.
const LoadInterval = 500 * time.Millisecond

// Load holds fields of Ticks, in percent of a period.
type Load struct{ Busy, Hypervisor, CPUPressure, IOPressure int64 }

// ComputeLoad returns the load of the period that t covers.
func (t Ticks) ComputeLoad() Load {
	total := max(1, t.Total)
	return Load{
		100 * t.Busy / total, 100 * t.Hypervisor / total, 100 * t.CPUPressure / total, 100 * t.IOPressure / total,
	}
}

// MachineUsage is the CPU use of a whole machine in one window.
type MachineUsage struct {
	All Ticks `json:"all"`
	// OutsideSteals omits the periods of the plan's Steal faults.
	OutsideSteals Ticks `json:"outside_steals"`
	// Link is the traffic of the host's network interfaces, without loopback.
	Link LinkBytes `json:"link"`
	// ObserverCPU is the CPU time of the benchmark's own process, which includes its Steal faults.
	ObserverCPU time.Duration `json:"observer_cpu"`
}

// LinkBytes counts whole packets, with their headers and retransmissions.
type LinkBytes struct {
	Received int64 `json:"received"`
	Sent     int64 `json:"sent"`
}
