// Package priority runs work that can wait on threads that yield the processor to all others.
package priority
