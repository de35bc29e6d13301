// Package cpuidle measures the CPU that the host leaves unused. The whole host is
// measured, because the kernel or a tunnel bears much of the cost of a packet.
package cpuidle
