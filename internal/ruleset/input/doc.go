// Package input reads rule sets from files.
package input
