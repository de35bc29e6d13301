// A build with cgo resolves names as the release does, which has no cgo.

//go:debug netdns=go

package main
