// Package priority orders the threads of a process on a full core. Work that can wait runs on threads that
// yield the processor to all others, and reads yield it to urgent work that is overdue.
package priority
