//go:build !linux

package server

func selectBBR(uintptr) {}
