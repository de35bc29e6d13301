//go:build !linux

package congestion

func selectAlgorithm(uintptr, string) (isSelected bool) { return false }

func readState(uintptr) socketState { return socketState{} }
