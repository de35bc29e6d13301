//go:build !linux

package server

import "time"

func selectBBR(uintptr) {}

func measureMinRoundTrip(uintptr) time.Duration { return 0 }
